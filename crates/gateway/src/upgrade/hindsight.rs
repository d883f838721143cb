//! What a base tells a backup about the time between the two. The old gateway went on after the backup, with customers and payments
//! that this lacks, and the ledgers alone would make those look like a stranger's.

use std::collections::{HashMap, HashSet};

use trellis_books::records::{Answer, Carried, Progress, Received, Source, Status};
use trellis_books::{Id, Money, Text};
use trellis_client::api::Address;
use trellis_ledger::{Hash, PaymentView, PublicKey};

use super::rows::{self, Amount, Announcement, Entry, Holder, Payment, all};
use crate::books::{kind_of, payee_in};
use crate::database::{Result, Session};
use crate::model::{PaymentKind, PaymentStatus};

#[derive(Default)]
pub struct Hindsight {
    pub holders: HashMap<PublicKey, Holder>,
    /// The confirmed ones, by their ids on the ledger.
    pub payments: HashMap<Hash, Vec<Payment>>,
    /// Those that were announced after the backup.
    received: HashMap<Id, Received>,
}

impl Hindsight {
    pub async fn new(session: &mut Session, base: Vec<Carried>) -> Result<Hindsight> {
        let announced: Vec<(String,)> =
            all(session, "SELECT reference FROM old_announcements").await?;
        let announced =
            Result::<HashSet<Id>>::from_iter(announced.iter().map(|(it,)| rows::id(it)))?;
        let mut it = Hindsight::default();
        for item in base {
            match item {
                Carried::Customer(profile, _) => {
                    it.add_holder(&profile.id, profile.address, profile.seed)
                }
                Carried::FormerAddress {
                    customer,
                    address,
                    seed,
                } => it.add_holder(&customer, address, seed),
                Carried::Answer(id, answer) => {
                    if let Some(payment) = payment_of(id, *answer) {
                        it.payments
                            .entry(payment.ledger_payment)
                            .or_default()
                            .push(payment);
                    }
                }
                Carried::Received(credit) if !announced.contains(&credit.reference) => {
                    it.received.insert(credit.reference, credit);
                }
                _ => {}
            }
        }
        Ok(it)
    }

    fn add_holder(&mut self, id: &Text, key: PublicKey, seed: u32) {
        let (id, address) = (id.to_string(), Address(key));
        self.holders.insert(key, Holder { id, address, seed });
    }

    /// If the credit is a remittance that the base has.
    pub fn take_announcement(
        &mut self,
        payment: PaymentView,
        entry: &Entry,
    ) -> Option<Announcement> {
        let (id, payer) = (rows::id(&entry.reference).ok()?, payment.signers().next()?);
        let found = self
            .received
            .get(&id)
            .filter(|it| it.payer == Some(payer))?;
        let Money { asset, amount } = found.credit.money;
        if (found.credit.customer.key().as_str(), asset, amount.into())
            != (&*entry.customer, entry.asset, entry.amount)
        {
            return None;
        }
        let credit = self.received.remove(&id)?.credit;
        Some(Announcement {
            reference: entry.reference.clone(),
            firm: credit.firm.to_string(),
            payer: Address(payer),
            senders_id: None,
            refund_of: match credit.source {
                Source::Refund { of, .. } => Some(format!("pay_{of}")),
                _ => None,
            },
            customer: entry.customer.clone(),
            money: Amount { asset, amount },
            particulars: None,
            expires_ms: entry.close_time_ms,
            review: None,
        })
    }
}

fn payment_of(id: Id, answer: Answer) -> Option<Payment> {
    Some(match answer {
        Answer::Order(order, progress) => {
            let (kind, firm, refund_of) = kind_of(&order.to);
            Payment {
                idempotency_key: Some(order.key.text.to_string()),
                kind,
                payee: payee_in(&order.to).unwrap_or_default(),
                firm: firm.map(ToString::to_string),
                refund_of: refund_of.map(ToString::to_string),
                ..sweep(
                    id,
                    &order.payer.customer,
                    [order.paid, order.received],
                    &progress,
                )?
            }
        }
        Answer::Keyless(it, progress) => Payment {
            kind: it
                .firm
                .as_ref()
                .map_or(PaymentKind::Sweep, |_| PaymentKind::Exchange),
            payee: it.to.to_string(),
            firm: it.firm.as_ref().map(Text::to_string),
            ..sweep(id, &it.payer, [it.paid, it.received], &progress)?
        },
        _ => return None,
    })
}

/// The plainest of payments, if it was confirmed.
fn sweep(
    id: Id,
    payer: &Text,
    [Money { asset, amount }, received]: [Money; 2],
    progress: &Progress,
) -> Option<Payment> {
    let Status::Confirmed { ledger } = progress.status else {
        return None;
    };
    Some(Payment {
        id: format!("pay_{id}"),
        idempotency_key: None,
        request_hash: Hash::default(),
        kind: PaymentKind::Sweep,
        status: PaymentStatus::Confirmed,
        customer: payer.to_string(),
        paid: Amount { asset, amount },
        payee: String::new(),
        firm: None,
        refund_of: None,
        received_asset: received.asset,
        received_amount: received.amount,
        ledger_payment: progress.ledger_payment,
        created_ms: progress.created_ms,
        expires_ms: progress.expires_ms,
        ledger: Some(ledger),
        particulars: None,
    })
}
