//! The old books as the items of a base, and the personal details that those name.

use std::collections::{BTreeMap, HashMap};

use serde_json::json;
use trellis_books::records::{
    Answer, Carried, Claim, Controls, Credit, Deposit, Destination, Key, Keyless, Order, Profile,
    Progress, Reason, Received, Refusal, Setting, Source, Status,
};
use trellis_books::{DAY_MS, Money, Text};
use trellis_client::api::Address;
use trellis_ledger::{Hash, encode};

use super::events::{Told, subject_of};
use super::losses::Losses;
use super::rows::{self, Announcement, Payment, all, id, label, text};
use super::tail::Tail;
use crate::books::{Contact, DetailsRow};
use crate::database::{Result, Session};
use crate::model::{Amounts, EntryKind, Particulars, PaymentKind};

const CUSTOMERS: &str = "SELECT * FROM old_customers LEFT JOIN old_controls ON customer = id";
const RECEIVED: &str = "SELECT paid.*, particulars,
    (SELECT MAX(review) FROM old_entries AS it WHERE (it.customer, it.ledger, it.reference, it.firm) = (paid.customer, paid.ledger, paid.reference, paid.firm)) AS review
    FROM old_announcements AS paid LEFT JOIN old_particulars USING (reference) WHERE ledger IS NOT NULL";
/// The old books kept a payee as the request named it, and only its entry says which customer that was.
const PAYEES: &str =
    "SELECT ledger_payment, customer FROM old_entries WHERE kind = 'transfer_received'";
/// The old program counted them toward limits only as it resumed.
const UNKNOWN_SPENDS: &str = "SELECT ledger_payment, customer, asset, amount, close_time_ms, reference,
    COALESCE(ledger > (SELECT doubted_ledger FROM old_progress), false) AS is_uncounted FROM old_entries WHERE kind = 'unknown_spend'";
/// Restored books entered a refund as a deposit. Anyone can copy its reference, so the money must fit too.
const RETURNED: &str = "SELECT paid.id FROM old_entries AS back
    JOIN old_entries AS sent ON (sent.customer, sent.kind, sent.reference) = (back.customer, 'remittance_sent', substr(back.reference, 33))
    JOIN old_payments AS paid ON paid.id = sent.payment
    WHERE back.kind = 'deposit' AND length(back.reference) = 64 AND CASE back.asset
        WHEN paid.received_asset THEN back.amount = paid.received_amount
        WHEN paid.asset THEN 10 * abs(back.amount - paid.amount) <= paid.amount + 0 END";

pub struct Export<'a> {
    pub tail: &'a Tail<'a>,
    pub items: Vec<Carried>,
    pub details: Vec<DetailsRow>,
    pub losses: Losses,
    /// Of the payments within the firm, by their ids on the ledger.
    payees: HashMap<String, String>,
}

impl<'a> Export<'a> {
    pub async fn read(session: &mut Session, tail: &'a Tail<'a>) -> Result<Export<'a>> {
        let mut payees = HashMap::from_iter(all(session, PAYEES).await?);
        let added = (tail.added.entries.iter()).filter(|it| it.kind == EntryKind::TransferReceived);
        payees.extend(added.map(|it| (it.ledger_payment.to_string(), it.customer.clone())));
        let mut export = Export {
            payees,
            tail,
            items: Vec::new(),
            details: Vec::new(),
            losses: Losses::read(session).await?,
        };
        let mut others = BTreeMap::from_iter(&tail.holders);
        for customer in all::<rows::Customer>(session, CUSTOMERS).await? {
            others.remove(&customer.holder.address.0);
            export.add_customer(customer)?;
        }
        for (&address, holder) in others {
            export.items.push(Carried::FormerAddress {
                customer: text(&holder.id)?,
                address,
                seed: holder.seed,
            });
        }
        export.add_money()?;
        let payments = all(
            session,
            "SELECT * FROM old_payments WHERE status <> 'pending' AND is_void = 0",
        )
        .await?;
        payments
            .into_iter()
            .chain(tail.added.payments.clone())
            .try_for_each(|it| export.add_payment(it))?;
        for refusal in all(session, "SELECT * FROM old_refusals").await? {
            export.add_refusal(refusal)?;
        }
        let received = all(session, RECEIVED).await?;
        received
            .into_iter()
            .chain(tail.added.received.clone())
            .try_for_each(|it| export.add_received(it))?;
        for (reference,) in
            all::<(String,)>(session, "SELECT reference FROM old_seen_refunds").await?
        {
            export
                .items
                .push(Carried::Claim(Claim::RefundSent(id(&reference)?)));
        }
        for (payment,) in all::<(String,)>(session, RETURNED).await? {
            let claim = Claim::RefundReceived(id(&payment)?);
            export.items.push(Carried::Claim(claim));
        }
        export.add_reviews(session).await?;
        export.add_spending(session).await?;
        export.add_unknown_spends(session).await?;
        export.add_settings(session).await?;
        Ok(export)
    }

    /// The salt comes from the seed, so that any backup of the old books gives the hashes that the base has.
    pub fn keep(&mut self, customer: &Text, details: String, phone: Option<String>) -> Hash {
        let salt = self
            .tail
            .upgrade
            .seeds
            .first()
            .tag("carried details", &encode(&(customer, &details)));
        let mut row = DetailsRow::new(customer, salt, details, 0);
        row.phone = phone;
        let hash = row.id;
        self.details.push(row);
        hash
    }

    fn add_customer(&mut self, row: rows::Customer) -> Result<()> {
        let (id, contact) = (
            text(&row.holder.id)?,
            Contact {
                phone: row.phone,
                name: row.name,
                ..Contact::default()
            },
        );
        let limits: Amounts = serde_json::from_str(row.daily_limits.as_deref().unwrap_or("{}"))?;
        let controls = Controls {
            customer: id.clone(),
            blocked: row.blocked == Some(1),
            daily_limits: limits
                .iter()
                .map(|(code, amount)| self.tail.money(amount, code))
                .collect::<Result<_>>()?,
            written: limits
                .values()
                .map(|it| text(it))
                .collect::<Result<_>>()
                .unwrap_or_default(),
        };
        let profile = Profile {
            details: (contact != Contact::default())
                .then(|| self.keep(&id, json!(contact).to_string(), contact.phone.clone())),
            id,
            address: row.holder.address.0,
            seed: row.holder.seed,
            accepts_remittances: row.accepts_remittances == 1,
        };
        self.items.push(Carried::Customer(profile, controls));
        Ok(())
    }

    fn add_money(&mut self) -> Result<()> {
        let Tail {
            holders,
            outputs,
            frozen,
            swept,
            ..
        } = self.tail;
        let mut balances: BTreeMap<_, u64> = swept.clone();
        for it in outputs.values() {
            let (customer, money) = (&holders[&it.address.0].id, Money::from(it.money));
            *balances.entry((customer.clone(), money.asset)).or_default() += money.amount;
            self.items.push(Carried::Deposit(Deposit {
                number: it.number,
                customer: text(customer)?,
                address: it.address.0,
                money,
            }));
        }
        for ((customer, asset), amount) in balances {
            self.items.push(Carried::Balance {
                customer: text(&customer)?,
                money: Money { asset, amount },
            });
        }
        for &(asset, address) in frozen {
            if let Some(holder) = holders.get(&address) {
                self.items.push(Carried::Frozen {
                    customer: text(&holder.id)?,
                    address,
                    asset,
                });
            }
        }
        Ok(())
    }

    fn add_payment(&mut self, row: Payment) -> Result<()> {
        if row.ledger.is_none() && self.losses.void.contains(&row.id) {
            let webhook = self.tail.event_id(&subject_of("payment.expired", &row));
            self.losses.void.insert(webhook);
            return Ok(());
        }
        let (payment, payer) = (id(&row.id)?, text(&row.customer)?);
        let (paid, received) = (
            row.paid.into(),
            Money {
                asset: row.received_asset,
                amount: row.received_amount,
            },
        );
        let progress = Progress {
            status: row
                .ledger
                .map_or(Status::Expired, |ledger| Status::Confirmed { ledger }),
            ledger_payment: row.ledger_payment,
            record: 0,
            created_ms: row.created_ms,
            expires_ms: row.expires_ms,
        };
        let Some(key) = &row.idempotency_key else {
            let (to, firm) = (
                text(&row.payee)?,
                row.firm.as_deref().map(text).transpose()?,
            );
            let answer = Answer::Keyless(
                Keyless {
                    payer,
                    paid,
                    to,
                    firm,
                    received,
                },
                progress,
            );
            self.items.push(Carried::Answer(payment, answer.into()));
            return Ok(());
        };
        let (to, Told { particulars, fee }) = (
            destination(&row, self.payees.get(&row.ledger_payment.to_string()))?,
            Told::read(row.particulars.as_ref()),
        );
        if let (Destination::Refund { of, .. }, Some(_)) = (&to, row.ledger) {
            self.items.push(Carried::Claim(Claim::RefundSent(*of)));
        }
        let is_personal = crate::books::payee_in(&to).as_ref() != Some(&row.payee);
        let told = json!(Particulars {
            to: Some(row.payee),
            ..particulars
        });
        let order = Order {
            key: Key {
                id: payment,
                text: label(Some(key)),
                request: row.request_hash,
                token: label(None),
            },
            details: is_personal.then(|| self.keep(&payer, told.to_string(), None)),
            payer: payer.into(),
            paid,
            to,
            received,
            fee: fee.unwrap_or(0),
            quote: None,
            reference: Vec::new(),
            purpose: None,
        };
        self.items.push(Carried::Answer(
            payment,
            Answer::Order(order, progress).into(),
        ));
        Ok(())
    }

    fn add_refusal(&mut self, row: rows::Refusal) -> Result<()> {
        if self.losses.void.contains(&row.id) {
            return Ok(());
        }
        let id = id(&row.id)?;
        let refusal = Refusal {
            key: Key {
                id,
                text: label(None),
                request: row.request_hash,
                token: label(None),
            },
            reason: row.code.reason().unwrap_or(Reason::Declined),
            details: Some(self.keep(&label(None), row.message, None)),
            attempt: None,
        };
        self.items
            .push(Carried::Answer(id, Answer::Refused(refusal).into()));
        Ok(())
    }

    fn add_received(&mut self, row: Announcement) -> Result<()> {
        let senders_id = row
            .senders_id
            .and_then(|it| id(&it).ok())
            .unwrap_or_default();
        let source = match &row.refund_of {
            Some(of) => Source::Refund {
                of: id(of)?,
                senders_id,
                part: row.money.amount,
            },
            None => Source::Remittance { senders_id },
        };
        if let Source::Refund { of, .. } = source {
            self.items.push(Carried::Claim(Claim::RefundReceived(of)));
        }
        let (customer, told) = (text(&row.customer)?, Told::read(row.particulars.as_ref()));
        let credit = Credit {
            details: Some(self.keep(&customer, json!(told.particulars).to_string(), None)),
            customer: customer.into(),
            money: row.money.into(),
            firm: text(&row.firm)?,
            source,
            request: None,
        };
        let (reference, review) = (
            id(&row.reference)?,
            row.review.as_deref().map(text).transpose()?,
        );
        self.items.push(Carried::Received(Received {
            payer: Some(row.payer.0),
            reference,
            credit,
            review,
        }));
        Ok(())
    }

    async fn add_spending(&mut self, session: &mut Session) -> Result<()> {
        for row in all::<rows::Spending>(session, "SELECT * FROM old_spending").await? {
            let (day, money) = (row.day.span_ms().start / DAY_MS, row.money.into());
            self.items
                .push(match row.spender.split_once(' ').unwrap_or_default() {
                    _ if day < self.tail.close_time_ms / DAY_MS => continue,
                    ("token", name) => Carried::TokenSpent {
                        token: label(Some(name)),
                        day,
                        money,
                    },
                    (_, id) => Carried::CustomerSpent {
                        customer: text(id)?,
                        day,
                        money,
                    },
                });
        }
        Ok(())
    }

    /// What lost books paid. The ledger shows which were refunds, and not which token asked, so they count for every one.
    async fn add_unknown_spends(&mut self, session: &mut Session) -> Result<()> {
        let tail = self.tail;
        let (day, rules) = (
            tail.close_time_ms / DAY_MS,
            &tail.upgrade.network.config.compliance,
        );
        let added = tail
            .added
            .entries
            .iter()
            .filter(|it| it.kind == EntryKind::UnknownSpend);
        let mut known = all::<rows::UnknownSpend>(session, UNKNOWN_SPENDS).await?;
        let false_spends = &tail.misread.false_spends;
        known.retain(|it| !false_spends.contains(&(it.ledger_payment, it.customer.clone())));
        for it in known.into_iter().chain(added.map(Into::into)) {
            if let Some(Ok(returned)) = it.reference.get(32..).map(id) {
                self.items.push(Carried::Claim(Claim::RefundSent(returned)));
            }
            if it.is_uncounted
                && it.close_time_ms / DAY_MS == day
                && let Ok(amount) = u64::try_from(-it.amount)
            {
                let (customer, money) = (
                    text(&it.customer)?,
                    Money {
                        asset: it.asset,
                        amount,
                    },
                );
                self.items.push(Carried::CustomerSpent {
                    customer,
                    day,
                    money,
                });
                for name in rules.iter().flat_map(|it| it.token_daily_limits.keys()) {
                    let token = label(Some(name));
                    self.items.push(Carried::TokenSpent { token, day, money });
                }
            }
        }
        Ok(())
    }

    async fn add_settings(&mut self, session: &mut Session) -> Result<()> {
        let rates: Vec<(i64, i64, i64, i64)> =
            all(session, "SELECT buys, sells, rate, fee FROM old_rates").await?;
        let (prefix,): (Option<String>,) = session
            .one("SELECT key_prefix FROM old_progress", vec![])
            .await?;
        let rates = rates
            .into_iter()
            .map(|(buys, sells, rate, fee)| Setting::Rate {
                buys: buys as u16,
                sells: sells as u16,
                rate: rate.unsigned_abs(),
                fee: fee.unsigned_abs(),
            });
        let prefix = prefix
            .as_deref()
            .map(text)
            .transpose()?
            .map(Setting::KeyPrefix);
        self.items.extend(rates.chain(prefix).map(Carried::Setting));
        Ok(())
    }
}

/// A phone number goes in the details, and in no record.
fn destination(row: &Payment, payee: Option<&String>) -> Result<Destination> {
    if let (PaymentKind::Payment, Some(customer)) = (row.kind, payee) {
        return Ok(Destination::Customer(text(customer)?.into()));
    }
    let (firm, address) = (
        label(row.firm.as_deref()),
        row.payee.parse::<Address>().ok().map(|it| it.0),
    );
    Ok(match (row.kind, &row.refund_of, address) {
        (_, Some(of), _) => Destination::Refund { firm, of: id(of)? },
        (PaymentKind::Remittance, ..) => Destination::Remittance { firm },
        (kind @ (PaymentKind::Freeze | PaymentKind::Thaw), ..) => Destination::Freeze {
            owner: address.unwrap_or_default(),
            frozen: kind == PaymentKind::Freeze,
        },
        (.., Some(address)) => Destination::Address(address),
        _ => {
            Destination::Customer(label(Some(&*row.payee).filter(|it| !it.starts_with('+'))).into())
        }
    })
}
