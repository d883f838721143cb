//! One payout, from when it is due until it is completed.

use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout_at;

use super::BackEnd;
use super::api::{Call, Failure};
use super::bodies::person;
use crate::clock::Clock;
use crate::gateways::record::PayoutAnswer;
use crate::gateways::script::Order;
use crate::gateways::terms::{Customer, OrderNumber, decimal, key_of, money, payout_with_id};

#[derive(Deserialize)]
struct Payout {
    id: String,
    status: String,
    paid_amount: String,
    asset: String,
    rows: Counts,
    #[serde(default)]
    details_lost: bool,
}

#[derive(Deserialize)]
struct Counts {
    paid: u32,
}

impl BackEnd {
    /// `first` is the number of the first of its `rows`.
    pub async fn pay_out(&self, first: OrderNumber, rows: &[Order], clock: Clock) {
        let row = |it: &Order| {
            let firm = &self.firms[usize::from(it.payee.firm)];
            json!({"to": it.payee.phone(), "firm": firm, "amount": decimal(it.cents)})
        };
        let mut body = json!({"from": rows[0].payer.id(), "asset": "USD", "rows": Vec::from_iter(rows.iter().map(row))});
        if self.accounts.is_some() {
            body["from_account"] = body["from"].take();
            body["from"] = Customer::pool(self.firm).id().into();
            body["originator"] = person(rows[0].payer);
        }
        let order = Call::post("/v1/payouts", Some(key_of(first)), body.to_string());
        let errand = self.insist(|| async {
            let mut running = self.learn_progress(first, &order).await?;
            while let Some(id) = running {
                let progress = Call::get(format!("/v1/payouts/{id}?wait_ms=2000"));
                running = self.learn_progress(first, &progress).await?;
            }
            Ok(())
        });
        _ = timeout_at(clock.instant(rows[0].due + self.give_up_after), errand).await;
    }

    /// Returns the payout's id, if it is still running.
    async fn learn_progress(
        &self,
        first: OrderNumber,
        call: &Call,
    ) -> Result<Option<String>, Failure> {
        let body = self.api.send(call).await?;
        let payout: Payout = serde_json::from_slice(&body).map_err(Failure::senseless)?;
        let read = payout_with_id(&payout.id).zip(money(&payout.paid_amount, &payout.asset));
        let (id, paid) = read.ok_or_else(|| Failure::senseless(String::from_utf8_lossy(&body)))?;
        let completed = (payout.status == "completed").then_some((payout.rows.paid, paid.amount));
        self.record.lock().payouts.push(PayoutAnswer {
            first,
            id,
            completed,
        });
        if payout.details_lost {
            return Err(Failure::passing(
                "details_lost",
                "a payout must be sent again",
            ));
        }
        Ok((payout.status == "running").then_some(payout.id))
    }
}
