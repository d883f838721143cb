//! One order, from when it is due until its back end has nothing more to ask about it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout_at};

use super::BackEnd;
use super::api::{Call, Failure};
use super::bodies::{Balances, Data, History, request};
use super::bulk::Bulk;
use crate::clock::Clock;
use crate::gateways::record::{Answer, BalanceRead, Fate};
use crate::gateways::script::Order;
use crate::gateways::terms::{Customer, OrderNumber};
use crate::workload::OrderKind;

/// Copies and status checks come this long after the answer, so that some have a fault in between.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Entries of history, as on one screen.
const PAGE: usize = 20;

impl BackEnd {
    pub async fn carry_out(&self, number: OrderNumber, mut order: Order, clock: Clock) {
        if self.accounts.is_some() {
            // The core has those itself.
            (order.balance_reads, order.history_reads) = (0, 0);
        }
        let errand = async {
            let deadline_ms = clock.start_unix_ms + (order.due + self.give_up_after) / 1_000;
            let call = request(
                number,
                &order,
                &self.firms,
                self.accounts.and(Some(deadline_ms)),
            );
            let bulk = self.bulk_for(&order);
            let answer = self.learn_fate(number, &call, bulk).await;
            for _ in 0..order.balance_reads {
                self.read_balances(order.payer).await;
            }
            if let Some((_, Fate::Paid(paid))) = &answer {
                for _ in 0..order.history_reads {
                    self.read_history(order.payer, paid.ledger).await;
                }
            }
            if order.duplicates > 0 || order.status_reads > 0 {
                sleep(ASK_AGAIN_AFTER).await;
            }
            for _ in 0..order.duplicates {
                self.learn_fate(number, &call, bulk).await;
            }
            for (id, _) in (0..order.status_reads).flat_map(|_| &answer) {
                self.learn_fate(number, &Call::get(format!("/v1/payments/{id}")), None)
                    .await;
            }
        };
        _ = timeout_at(clock.instant(order.due + self.give_up_after), errand).await;
    }

    fn bulk_for(&self, order: &Order) -> Option<&Bulk> {
        let ways = &self.bulks[usize::from(order.payee.firm)];
        let (way, gather) = (
            &ways[usize::from(order.kind == OrderKind::Exchange)],
            self.gather?,
        );
        Some(way.get_or_init(|| Bulk::start(self.api.clone(), gather)))
    }

    /// Asks until the answer is final, and records it. Returns it with the payment's id, unless it was refused.
    async fn learn_fate(
        &self,
        order: OrderNumber,
        call: &Call,
        bulk: Option<&Bulk>,
    ) -> Option<(String, Fate)> {
        let outcome = self.insist(|| async {
            let body = match bulk {
                Some(bulk) => bulk.send(call).await?,
                None => self.api.send(call).await?,
            };
            let payment: Data = serde_json::from_slice(&body).unwrap_or_default();
            if payment.status == "pending" {
                return Err(Failure::passing("pending", "it is not settled yet"));
            }
            let fate = payment.fate(self.firm);
            if fate.is_none() {
                self.note_nonsense("an answer", &body);
            }
            Ok((fate, Some(payment.id.to_owned())))
        });
        let (fate, id) = outcome
            .await
            .unwrap_or_else(|failure| (failure.fate(), None));
        let (fate, heard) = (fate?, self.now());
        if let Fate::Paid(paid) = fate {
            self.known_ledger.fetch_max(paid.ledger, Ordering::Relaxed);
        }
        self.record
            .lock()
            .answers
            .push(Answer { order, heard, fate });
        Some((id?, fate))
    }

    /// The customer has paid in that `ledger`.
    async fn read_history(&self, customer: Customer, ledger: u64) {
        let due = self.now();
        let call = Call::get(format!(
            "/v1/customers/{}/history?limit={PAGE}",
            customer.id()
        ));
        let Ok(body) = self.insist(|| self.api.send(&call)).await else {
            return;
        };
        match serde_json::from_slice::<History>(&body).is_ok_and(|it| it.is_sound(customer, ledger))
        {
            true => self.record.lock().history_waits.push(self.now() - due),
            false => self.note_nonsense(&format!("a history after ledger {ledger}"), &body),
        }
    }

    async fn read_balances(&self, customer: Customer) {
        let (due, known_ledger) = (self.now(), self.known_ledger.load(Ordering::Relaxed));
        let call = Call::get(format!("/v1/customers/{}/balances", customer.id()));
        let Ok(body) = self.insist(|| self.api.send(&call)).await else {
            return;
        };
        let balances = serde_json::from_slice::<Balances>(&body).ok();
        let Some(holdings) = balances.and_then(|it| it.holdings()) else {
            return self.note_nonsense("a balance", &body);
        };
        let read = BalanceRead {
            customer,
            known_ledger,
            due,
            heard: self.now(),
            holdings,
        };
        self.record.lock().balance_reads.push(read);
    }
}
