//! From a posted event to the body of its webhook, which is the same in every copy of the books that has its personal details.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use serde::Serialize;
use serde_json::json;
use trellis_books::records::{Controls, Cursor};
use trellis_books::rows::{Event, Events};
use trellis_client::api::Address;
use trellis_ledger::{Hash, PublicKey};

use super::Run;
use crate::books::remittances::{being_recalled, named_late};
use crate::books::tables::decode;
use crate::books::{Books, Happenings, read_head, recalling_spares};
use crate::clock::timestamp;
use crate::database::{Key, Result, Session};
use crate::model::{self, EntryKind, FreezeEvent, PaymentStatus, ReviewState};

const LEDGER: Key = Key {
    table: "posted_events",
    column: "ledger",
};
/// Room for the body of a remittance's event.
const USUAL_BYTES: usize = 1_536;

/// What there is to send for one event.
pub enum Body {
    Whole(String),
    /// It lacks details of that transfer, which a partner is being asked for. With no transfer, the twins are.
    Early(String, Option<Hash>),
    /// It is a remittance's with those details, whose payee this gateway is about to learn.
    Unnamed(Hash),
    /// The books do not have its event, as when the database has just gone back.
    Missing,
}

impl Body {
    pub(super) fn text(self) -> Option<String> {
        match self {
            Body::Whole(text) | Body::Early(text, _) => Some(text),
            Body::Unnamed(_) | Body::Missing => None,
        }
    }
}

/// The events whose details are not whole, by their ids.
#[derive(Default)]
struct Lacking {
    /// The transfer of each that a partner may have details of.
    transfers: HashMap<String, Hash>,
    /// The ledger of each that a restore has taken details from.
    lost: HashMap<String, u64>,
}

struct Happened<'a> {
    id: String,
    ledger: u64,
    time_ms: u64,
    event: &'a Event,
}

impl Happenings {
    fn find(&self, id: String) -> Option<Happened<'_>> {
        let Cursor { ledger, index } = Events::cursor_of(&id)?;
        let events = &self.0.get(&ledger)?.events;
        Some(Happened {
            id,
            ledger,
            time_ms: events.close_time_ms,
            event: events.events.get(index as usize)?,
        })
    }

    /// A ledger of the same number on another chain has other ids.
    pub(super) fn has(&self, run: &Run, account: &PublicKey) -> Option<bool> {
        let Cursor { ledger, index } = Events::cursor_of(&run.id)?;
        let (_, first, _) = self.0.get(&ledger)?.events.numbered(account).next()?;
        Some(Events::id_after(&first, index)? == run.id)
    }
}

impl Happened<'_> {
    /// Its id, and its body.
    fn told_as(&self, kind: &'static str, data: impl Serialize) -> (String, String) {
        (
            self.id.clone(),
            text_of(kind, &timestamp(self.time_ms), data),
        )
    }
}

impl Books {
    pub async fn happenings(&self, runs: &[Run]) -> Result<Happenings> {
        let posted = runs.iter().filter(|it| it.body.is_none());
        let ledgers =
            BTreeSet::from_iter(posted.filter_map(|it| Some(Events::cursor_of(&it.id)?.ledger)));
        let (mut found, mut older) = (HashMap::new(), Vec::new());
        for ledger in ledgers {
            match self.working.news.of(ledger) {
                Some(news) => _ = found.insert(ledger, news),
                None => older.push(ledger),
            }
        }
        if !older.is_empty() {
            let mut session = self.database.as_saved().read().await?;
            for (body,) in session
                .query_by::<(String,)>("SELECT body", LEDGER, older, "")
                .await?
            {
                let events: Events = decode(&body)?;
                found.insert(events.ledger.sequence, Arc::new(events.into()));
            }
        }
        Ok(Happenings(found))
    }

    /// For each event of each of the `runs`.
    pub async fn write_bodies(
        &self,
        runs: &[Run],
        happenings: &Happenings,
    ) -> Result<Vec<Vec<Body>>> {
        let fresh = Vec::from_iter(runs.iter().map(|it| self.fresh_bodies(it, happenings)));
        let mut rest = Vec::new();
        for (run, bodies) in runs.iter().zip(&fresh) {
            let are_lacking = Vec::from_iter(bodies.iter().map(Option::is_none));
            rest.extend((run.split_by(&are_lacking)).filter_map(|(part, it)| it.then_some(part)));
        }
        let read = match rest.is_empty() {
            true => Vec::new(),
            false => self.read_bodies(&rest, happenings).await?,
        };
        let mut read = read.into_iter().flatten();
        let mut fill = |it: Option<Body>| it.or_else(|| read.next()).expect("each has been read");
        Ok(Vec::from_iter(
            fresh
                .into_iter()
                .map(|it| it.into_iter().map(&mut fill).collect()),
        ))
    }

    /// The same, with the details that the database has.
    pub(super) async fn read_bodies(
        &self,
        runs: &[Run],
        happenings: &Happenings,
    ) -> Result<Vec<Vec<Body>>> {
        let ids = Vec::from_iter(
            runs.iter()
                .map(|run| Vec::from_iter((0..run.events as usize).map(|place| run.id_at(place)))),
        );
        let posted = (runs.iter().zip(&ids))
            .filter(|(run, _)| happenings.has(run, &self.address()) == Some(true));
        let happened = posted
            .flat_map(|(_, ids)| ids)
            .filter_map(|id| happenings.find(id.clone()));
        let (happened, mut lacking) = (Vec::from_iter(happened), Lacking::default());
        let are_at_hand = happened
            .iter()
            .all(|it| matches!(it.event, Event::Entry { .. } | Event::Payment(_)));
        let mut session = match are_at_hand {
            true => self.database.as_saved().read().await?,
            false => self.database.read().await?,
        };
        let mut texts = self
            .tell(&mut session, &happened, happenings, &mut lacking)
            .await?;
        let Lacking {
            transfers: lacking,
            mut lost,
        } = lacking;
        // In the same read, or details that came between the two would be neither in a body nor waited for.
        let mut awaited = being_recalled(&mut session, lacking.values().copied().collect()).await?;
        if !lacking.is_empty() {
            // Only a ledger's save finds out what must be recalled.
            let saved = read_head(&mut session).await?.last.sequence;
            let unsaved = happened.iter().filter(|it| it.ledger > saved);
            awaited.extend(unsaved.filter_map(|it| lacking.get(&it.id)));
        }
        match lost.values().copied().max() {
            Some(ledger) if recalling_spares::are_awaited(&mut session, ledger).await? => {
                drop(session);
                recalling_spares::ask(&self.database, ledger).await?
            }
            _ => lost.clear(),
        }
        let mut body = |run: &Run, id: &String| match run.body.clone().or_else(|| texts.remove(id))
        {
            None => Body::Missing,
            Some(text) if lacking.get(id).is_some_and(|it| awaited.contains(it)) => {
                Body::Early(text, Some(lacking[id]))
            }
            Some(text) if lost.contains_key(id) => Body::Early(text, None),
            Some(text) => Body::Whole(text),
        };
        let bodies =
            |(run, ids): (&Run, &Vec<String>)| ids.iter().map(|id| body(run, id)).collect();
        Ok(runs.iter().zip(&ids).map(bodies).collect())
    }

    /// A few queries, however many events there are.
    async fn tell(
        &self,
        session: &mut Session,
        happened: &[Happened<'_>],
        at_hand: &Happenings,
        lacking: &mut Lacking,
    ) -> Result<HashMap<String, String>> {
        let assets = happened.iter().flat_map(|it| match it.event {
            Event::Controls(controls) => {
                Vec::from_iter(controls.daily_limits.iter().map(|it| it.asset))
            }
            Event::Payout(payout) => vec![payout.order.total.asset],
            Event::Freeze { asset, .. } => vec![*asset],
            Event::Intent(row) => vec![row.intent.money.asset],
            Event::Case(row) => vec![row.opening.money.asset],
            Event::Treasury(row) => vec![row.money.asset],
            Event::LowBalance { threshold, .. } => vec![threshold.below.asset],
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
                Event::Intent(row) => {
                    let (kind, data) = self.intent_event(row);
                    bodies.extend([it.told_as(kind, data)])
                }
                Event::Case(row) => {
                    let recall = self.show_case(row);
                    bodies.extend([it.told_as(recall.status.event(), recall)]);
                }
                Event::Treasury(row) => {
                    let order = self.show_treasury_order(row);
                    bodies.extend([it.told_as(order.status.event(), order)]);
                }
                Event::LowBalance { threshold, balance } => bodies
                    .extend([it.told_as("balance.low", self.show_threshold(threshold, *balance))]),
                Event::PartnerAdded(pin) => {
                    let (firm, account) = (pin.firm.to_string(), Address(pin.account));
                    bodies.extend([
                        it.told_as("partner.added", model::PartnerEvent { firm, account })
                    ])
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
            .entries_at(session, &places, at_hand)
            .await?
            .into_iter()
            .zip(about)
        {
            if let Some(entry) = entry.as_ref().filter(|entry| entry.details_lost) {
                lacking
                    .transfers
                    .insert(it.id.clone(), entry.ledger_payment);
                lacking.lost.insert(it.id.clone(), it.ledger);
            }
            bodies.extend(entry.map(|entry| it.told_as(kind_of_entry(entry.kind), entry)));
        }
        let answers = at_hand
            .answers(session, payments.values().map(|it| it.0).collect())
            .await?;
        let shown = self.show_payments(session, &answers).await?;
        let remittances = shown.iter().filter(|it| it.ivms101.is_some());
        let late = named_late(session, remittances.map(|it| it.ledger_payment).collect()).await?;
        for mut payment in shown {
            if let Some(record) = &mut payment.ivms101
                && late.contains(&payment.ledger_payment)
            {
                record.beneficiary = None;
            }
            let (_, it) = payments[&payment.id];
            let Some(kind) = kind_of_payment(payment.status) else {
                continue;
            };
            if payment.details_lost || payment.ivms101.iter().any(|it| it.beneficiary.is_none()) {
                lacking
                    .transfers
                    .insert(it.id.clone(), payment.ledger_payment);
            }
            if payment.details_lost {
                lacking.lost.insert(it.id.clone(), it.ledger);
            }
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
            if review.proposal.subject.is_null() {
                lacking.lost.insert(it.id.clone(), it.ledger);
            }
            bodies.extend([it.told_as(kind, review)]);
        }
        Ok(bodies)
    }

    fn change(&self, controls: &Controls) -> serde_json::Value {
        let limits = self.show_controls(controls).daily_limits;
        json!(model::ControlsEvent {
            customer: controls.customer.to_string(),
            blocked: controls.blocked,
            daily_limits: limits
        })
    }
}

pub(super) fn text_of(kind: &'static str, time: &str, data: impl Serialize) -> String {
    let (timestamp, mut text) = (time.into(), Vec::with_capacity(USUAL_BYTES));
    let event = model::Event {
        kind,
        timestamp,
        data,
    };
    serde_json::to_writer(&mut text, &event).expect("an event has only strings for keys");
    String::from_utf8(text).expect("JSON is UTF-8")
}

/// `None` means that the database has just gone back.
pub(super) fn kind_of_payment(status: PaymentStatus) -> Option<&'static str> {
    match status {
        PaymentStatus::Confirmed => Some("payment.confirmed"),
        PaymentStatus::Expired => Some("payment.expired"),
        PaymentStatus::Pending => None,
    }
}

pub(super) fn kind_of_entry(entry: EntryKind) -> &'static str {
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
