//! Telling a back end of a payment to several addresses of one customer.
//!
//! Books that lack the later seeds see only the first of those addresses, and a rescan only the rest. Each must give the same
//! events as books that see them all. So the credit is told in *parts*, one for each address, both when it arrives and when
//! its review is allowed. The first part has the id of a whole credit, which is what the former take it for.
//!
//! Version 0.1.0 told such a payment whole, and restored books cannot know which version posted a ledger. But they can know
//! which seeds it may have had, since later ones are stamped. All addresses under those *inherited* seeds are one part.
//!
//! Books that lack one of those would tell too little of that part, under another id, and no event can be taken back. So books
//! in doubt *withhold* the event of a credit that a missing seed could add to. They do not resume while a sweep shows that they
//! lack one, and the rescan replaces the event.

use std::collections::BTreeMap;

use super::{Applied, Posting, subject_of};
use crate::books::compliance::reviews::{Part, REVIEW_ID, ReviewRow};
use crate::books::rows::{EVENT_ID, EntryRow, EventRow, OutputRow, WITHHELD};
use crate::database::{Result, Session};

impl Posting<'_> {
    /// The number of the last inherited seed, as far as it matters for `created`.
    pub(super) async fn read_last_inherited(
        session: &mut Session,
        created: &[OutputRow],
    ) -> Result<u32> {
        if created.iter().all(|row| row.seed == 0) {
            return Ok(0);
        }
        let sql = "SELECT COALESCE(MAX(seed), 0) FROM seeds WHERE is_inherited = 1";
        let (seed,): (i64,) = session.one(sql, vec![]).await?;
        Ok(seed as u32)
    }

    /// The parts that this posting adds to the credit of a customer who did not sign. `is_first` says that the books had none.
    pub(super) fn new_parts(
        &self,
        entry: &EntryRow,
        applied: &Applied,
        is_first: bool,
    ) -> Vec<Part> {
        let mut by_seed = BTreeMap::<u32, i128>::new();
        for row in applied.outputs().filter_map(|it| self.created.get(&it)) {
            if row.customer == entry.customer && row.asset == entry.asset {
                let is_together = is_first && row.seed <= self.last_inherited;
                let seed = if is_together { 0 } else { row.seed };
                *by_seed.entry(seed).or_default() += i128::from(row.amount);
            }
        }
        let part = |(place, (seed, units))| {
            self.part(entry, (!is_first || place > 0).then_some(seed), units)
        };
        by_seed.into_iter().enumerate().map(part).collect()
    }

    pub(super) fn part(&self, entry: &EntryRow, seed: Option<u32>, units: i128) -> Part {
        Part {
            seed,
            units,
            amount: self.books.assets.format(entry.asset, units),
        }
    }

    /// Whether `parts` are the whole credit as far as the books can see, and an inherited seed that they lack could add to it.
    pub(super) fn may_grow(&self, entry: &EntryRow, applied: &Applied, parts: &[Part]) -> bool {
        let payment = applied.payment.view();
        let given = (payment.outputs())
            .filter(|it| it.asset == entry.asset && !payment.lists_signer(&it.owner));
        !self.books.keys.is_stamped()
            && matches!(parts, [Part { seed: None, .. }])
            && given.map(|it| i128::from(it.amount)).sum::<i128>() > entry.amount
    }

    /// For a rescan. Those that it does not replace are written back.
    pub(super) async fn take_withheld(
        &mut self,
        session: &mut Session,
        partial: &[EntryRow],
    ) -> Result<()> {
        let ids = Vec::from_iter(partial.iter().map(|entry| self.event_id(entry)));
        let tail = format!("AND due_ms = {WITHHELD} RETURNING *");
        let rows: Vec<EventRow> = session.query_by("DELETE", EVENT_ID, ids, &tail).await?;
        (self.withheld).extend(rows.into_iter().map(|row| (row.id.clone(), row)));
        Ok(())
    }

    /// The parts to tell of. If nobody has heard of `earlier`, that and the `new` ones under inherited seeds are the first.
    pub(super) fn join_withheld(
        &mut self,
        earlier: Option<&EntryRow>,
        new: Vec<Part>,
    ) -> Vec<Part> {
        let Some(earlier) = earlier.filter(|it| self.withheld.remove(&self.event_id(it)).is_some())
        else {
            return new;
        };
        let is_inherited = |part: &Part| part.seed <= Some(self.last_inherited);
        let (inherited, mut parts): (Vec<_>, Vec<_>) = new.into_iter().partition(is_inherited);
        let units = earlier.amount + inherited.iter().map(|it| it.units).sum::<i128>();
        parts.insert(0, self.part(earlier, None, units));
        parts
    }

    fn event_id(&self, entry: &EntryRow) -> String {
        self.books.event_id(&subject_of(entry))
    }

    /// For a rescan, which opens the reviews of `partial` anew, and must keep the parts that they have.
    pub(super) async fn load_reviewed_parts(
        &mut self,
        session: &mut Session,
        partial: &[EntryRow],
    ) -> Result<()> {
        for entry in partial {
            let ids = Vec::from_iter(&entry.review);
            for row in session.select::<ReviewRow>(REVIEW_ID, ids).await? {
                let parts = match row.parts {
                    Some(text) => serde_json::from_str(&text)?,
                    None => vec![self.part(entry, None, entry.amount)],
                };
                self.reviewed_parts.insert(row.id, parts);
            }
        }
        Ok(())
    }

    /// What allowing the review of `entry` tells of, unless that is just the entry.
    pub(super) fn parts_of_review(&self, entry: &EntryRow, new: &[Part]) -> Option<Vec<Part>> {
        let earlier = self.reviewed_parts.get(entry.review.as_ref()?);
        let mut by_seed = BTreeMap::<Option<u32>, i128>::new();
        for part in earlier.into_iter().flatten().chain(new) {
            // Cash may have been paid for the whole already, so a late part under an inherited seed gets no id of its own.
            let seed = part.seed.filter(|seed| *seed > self.last_inherited);
            *by_seed.entry(seed).or_default() += part.units;
        }
        let is_whole = by_seed.get(&None) == Some(&entry.amount);
        let part = |(seed, units)| self.part(entry, seed, units);
        (!is_whole).then(|| by_seed.into_iter().map(part).collect())
    }
}
