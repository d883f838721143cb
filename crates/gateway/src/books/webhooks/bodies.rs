//! From a posted event to the body of its webhook, which is the same in every copy of the books that has its personal details.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::Serialize;
use serde_json::json;
use trellis_books::records::Controls;
use trellis_books::rows::{Answered, Event, Events};
use trellis_client::api::Address;

use super::Webhook;
use crate::books::Books;
use crate::books::tables::{decode, find};
use crate::clock::timestamp;
use crate::database::{Key, Result, Session};
use crate::model::{self, EntryKind, FreezeEvent, PaymentStatus, ReviewState};

const LEDGER: Key = Key {
    table: "posted_events",
    column: "ledger",
};

struct Happened<'a> {
    id: String,
    ledger: u64,
    time_ms: u64,
    event: &'a Event,
}

impl Happened<'_> {
    /// Its id, and its body.
    fn told_as(&self, kind: &'static str, data: impl Serialize) -> (String, String) {
        let event = model::Event {
            kind,
            timestamp: timestamp(self.time_ms),
            data,
        };
        let body = serde_json::to_string(&event).expect("an event has only strings for keys");
        (self.id.clone(), body)
    }
}

impl Books {
    /// Leaves out any whose event the books do not have, as after a restart of the network that gave up its ledger.
    pub(super) async fn write_bodies(&self, webhooks: &mut Vec<Webhook>) -> Result<()> {
        let ids = HashSet::<&String>::from_iter(
            webhooks
                .iter()
                .filter(|it| it.body.is_none())
                .map(|it| &it.id),
        );
        if ids.is_empty() {
            return Ok(());
        }
        let ledgers = BTreeSet::from_iter(
            ids.iter()
                .filter_map(|id| Some(Events::cursor_of(id)?.ledger)),
        );
        let (mut session, account) = (self.database.read().await?, self.address());
        let rows: Vec<(String,)> = session
            .query_by("SELECT body", LEDGER, Vec::from_iter(ledgers), "")
            .await?;
        let ledgers: Vec<Events> = rows
            .iter()
            .map(|(body,)| decode(body))
            .collect::<Result<_>>()?;
        let mut happened = Vec::new();
        for it in &ledgers {
            let (ledger, time_ms) = (it.ledger.sequence, it.close_time_ms);
            let wanted = it.numbered(&account).filter(|(_, id, _)| ids.contains(id));
            happened.extend(wanted.map(|(_, id, event)| Happened {
                id,
                ledger,
                time_ms,
                event,
            }));
        }
        let mut bodies = self.tell(&mut session, &happened).await?;
        webhooks.retain_mut(|it| {
            it.body = it.body.take().or_else(|| bodies.remove(&it.id));
            it.body.is_some()
        });
        Ok(())
    }

    /// A few queries, however many events there are.
    async fn tell(
        &self,
        session: &mut Session,
        happened: &[Happened<'_>],
    ) -> Result<HashMap<String, String>> {
        let assets = happened.iter().flat_map(|it| match it.event {
            Event::Controls(controls) => {
                Vec::from_iter(controls.daily_limits.iter().map(|it| it.asset))
            }
            Event::Payout(payout) => vec![payout.order.total.asset],
            Event::Freeze { asset, .. } => vec![*asset],
            _ => Vec::new(),
        });
        self.load_names(session, Vec::from_iter(assets)).await?;
        let mut bodies = HashMap::new();
        let (mut entries, mut payments, mut reviews) = (Vec::new(), HashMap::new(), Vec::new());
        for it in happened {
            match it.event {
                Event::Entry { customer, place } => {
                    entries.push((it, (customer.clone(), it.ledger, *place)))
                }
                Event::Payment(id) => _ = payments.insert(format!("pay_{id}"), (*id, it)),
                Event::Payout(payout) => {
                    let payout = self.show_payout(payout);
                    bodies.extend([it.told_as(payout.status.event(), payout)]);
                }
                Event::Review(review) => reviews.push((it, (**review).clone())),
                Event::Controls(controls) => {
                    bodies.extend([it.told_as("controls.changed", self.change(controls))])
                }
                &Event::Freeze {
                    ref customer,
                    address,
                    asset,
                    frozen,
                    ledger_payment,
                } => {
                    let data = FreezeEvent {
                        customer: customer.to_string(),
                        address: Address(address),
                        asset: self.assets().code(asset),
                        ledger: it.ledger,
                        ledger_payment,
                    };
                    let kind = if frozen {
                        "address.frozen"
                    } else {
                        "address.thawed"
                    };
                    bodies.extend([it.told_as(kind, data)]);
                }
            }
        }
        let (about, places): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        for (entry, it) in self
            .entries_at(session, &places)
            .await?
            .into_iter()
            .zip(about)
        {
            bodies.extend(entry.map(|entry| it.told_as(kind_of(entry.kind), entry)));
        }
        let answers: Vec<Answered> =
            find(session, &Vec::from_iter(payments.values().map(|it| it.0))).await?;
        for payment in self.show_payments(session, &answers).await? {
            let (_, it) = payments[&payment.id];
            let kind = match payment.status {
                PaymentStatus::Confirmed => "payment.confirmed",
                PaymentStatus::Expired => "payment.expired",
                // The database has just gone back.
                PaymentStatus::Pending => continue,
            };
            bodies.extend([it.told_as(kind, payment)]);
        }
        let (about, reviews): (Vec<_>, Vec<_>) = reviews.into_iter().unzip();
        for (review, it) in self
            .show_reviews(session, &reviews)
            .await?
            .into_iter()
            .zip(about)
        {
            let kind = match review.state {
                ReviewState::Screening => "review.screening",
                ReviewState::Held => "review.held",
                ReviewState::Allowed => "review.allowed",
                ReviewState::Refused => "review.refused",
            };
            bodies.extend([it.told_as(kind, review)]);
        }
        Ok(bodies)
    }

    fn change(&self, controls: &Controls) -> serde_json::Value {
        let limits = self.show_controls(controls).daily_limits;
        json!({ "customer": controls.customer, "blocked": controls.blocked, "daily_limits": limits })
    }
}

fn kind_of(entry: EntryKind) -> &'static str {
    match entry {
        EntryKind::Deposit => "deposit.received",
        EntryKind::TransferReceived => "transfer.received",
        EntryKind::RemittanceReceived => "remittance.received",
        EntryKind::RefundReceived => "refund.received",
        EntryKind::Suspense => "suspense.changed",
        // The firm's own orders and trades are reported as payments, and not as entries.
        _ => "spend.unknown",
    }
}
