//! The bodies of events that have just been posted, from memory alone. Those that it cannot give are [read](super::bodies).

use trellis_books::Id;
use trellis_books::records::{Answer, Cursor, Status};
use trellis_books::rows::{Event, Events};
use trellis_ledger::{AssetId, Hash};

use super::Run;
use super::bodies::{Body, kind_of_entry, kind_of_payment, text_of};
use crate::books::entries::{Described, EntryRow, Remittance};
use crate::books::news::News;
use crate::books::payments::assets_of;
use crate::books::{Books, Happenings};
use crate::clock::{now_ms, timestamp};
use crate::model::{Entry, Particulars, Payment};

/// A payee's name that comes long after its ledger must be left out, and only the database knows of that.
const FRESH_MS: u64 = 5_000;
/// For this long the payee's name is expected here. After that, a twin may have fetched it.
const NAMING_MS: u64 = 2_000;

impl Books {
    /// One for each event of the run.
    pub(super) fn fresh_bodies(&self, run: &Run, happenings: &Happenings) -> Vec<Option<Body>> {
        let found = Events::cursor_of(&run.id).and_then(|Cursor { ledger, index }| {
            let news = happenings.0.get(&ledger)?;
            let events = (news.events.events.get(index as usize..)?).get(..run.events as usize)?;
            let is_fresh = news.events.close_time_ms.abs_diff(now_ms()) < FRESH_MS;
            (is_fresh && run.body.is_none() && happenings.has(run, &self.address())?)
                .then_some((news, events))
        });
        let Some((news, events)) = found else {
            return (0..run.events).map(|_| None).collect();
        };
        let time = timestamp(news.events.close_time_ms);
        Vec::from_iter(events.iter().map(|it| self.fresh_body(news, it, &time)))
    }

    /// Whether this gateway has written those details, and has yet to add their payee.
    pub fn awaits_payee(&self, details: Hash) -> bool {
        self.details.cache.awaits_payee(details)
    }

    fn fresh_body(&self, news: &News, event: &Event, time: &str) -> Option<Body> {
        Some(Body::Whole(match event {
            Event::Entry { place, .. } => {
                let entry = self.fresh_entry(news, *place)?;
                text_of(kind_of_entry(entry.kind), time, entry)
            }
            Event::Payment(id) => {
                let Some(payment) = self.fresh_payment(news, *id) else {
                    return self.unnamed(news, *id).map(Body::Unnamed);
                };
                text_of(kind_of_payment(payment.status)?, time, payment)
            }
            Event::Payout(payout) => {
                self.can_name([payout.order.total.asset])?;
                let payout = self.show_payout(payout);
                text_of(payout.status.event(), time, payout)
            }
            _ => return None,
        }))
    }

    fn fresh_payment(&self, news: &News, id: Id) -> Option<Payment> {
        let answered = news.answers.get(&id)?;
        self.can_name(assets_of(&answered.answer))?;
        self.show_payment(answered, self.fresh_details(answered.answer.details())?)
    }

    fn fresh_entry(&self, news: &News, place: u32) -> Option<Entry> {
        let entry = news.entries.get(&place)?;
        self.can_name([entry.asset])?;
        let row = EntryRow::of(entry)?;
        let order = match row.order_id() {
            Some(id) => Some(self.fresh_payment(news, id)?),
            None => None,
        };
        let remittance = match row.remittance_id() {
            Some(id) => {
                let received = news.received.get(&id)?;
                Remittance::of(received, self.fresh_details(received.credit.details)?)
            }
            None => Remittance::default(),
        };
        Some(self.show_entry(&row, order.as_ref(), remittance, Described::Received))
    }

    /// The inner `None` is for a record that has no details.
    fn fresh_details(&self, hash: Option<Hash>) -> Option<Option<Particulars>> {
        let Some(hash) = hash else { return Some(None) };
        serde_json::from_str(&self.details.cache.get(hash)?)
            .ok()
            .map(Some)
    }

    /// The details of a remittance that has just paid, and whose payee's firm is about to name the payee.
    fn unnamed(&self, news: &News, id: Id) -> Option<Hash> {
        let Answer::Order(order, progress) = &news.answers.get(&id)?.answer else {
            return None;
        };
        let is_soon = news.events.close_time_ms.abs_diff(now_ms()) < NAMING_MS;
        let has_paid = matches!(progress.status, Status::Confirmed { .. });
        (order.details).filter(|it| is_soon && has_paid && self.awaits_payee(*it))
    }

    fn can_name(&self, assets: impl IntoIterator<Item = AssetId>) -> Option<()> {
        (assets.into_iter().all(|it| self.assets().has(it))).then_some(())
    }
}
