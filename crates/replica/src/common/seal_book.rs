//! The seals on the ledgers around the tip, and on the few others that we have asked about.
//!
//! The seals component owns the book and alone changes it. Consensus and recovery are lent it to read.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

use crate::context::View;

/// How many windows to either side of the tip seals are kept for without our having asked.
pub(crate) const KEPT_WINDOWS: u64 = 3;
/// How many other ledgers we collect seals for at once.
pub(crate) const MAX_WANTED_LEDGERS: usize = 32;

struct Entry {
    header: Hash,
    seal: Seal,
    saved: bool,
}

/// The seals of one sequence: one for each signer, so that it is as bounded as the map.
#[derive(Default)]
struct Page {
    headers: BTreeMap<Hash, Header>,
    entries: BTreeMap<PublicKey, Entry>,
}

struct Wanted {
    sequence: u64,
    /// The map that the ledger was agreed under, where that is known.
    roster: Option<Arc<Roster>>,
}

#[derive(Default)]
pub(crate) struct SealBook {
    pages: BTreeMap<u64, Page>,
    /// Ledgers away from the tip whose seals we have asked for, the latest request first.
    wanted: VecDeque<Wanted>,
    /// The ledgers that catching up has lately tried to prove, the latest first. They are kept apart, since peers and
    /// clients can push others out of `wanted`.
    proving: Vec<u64>,
}

impl SealBook {
    pub fn proving(&self) -> &[u64] {
        &self.proving
    }

    pub fn add_proving(&mut self, sequence: u64) {
        self.proving.retain(|it| *it != sequence);
        self.proving.insert(0, sequence);
        self.proving.truncate(MAX_WANTED_LEDGERS);
    }

    pub fn want(&mut self, sequence: u64) {
        self.want_under(sequence, self.roster_of(sequence).cloned());
    }

    pub fn want_under(&mut self, sequence: u64, roster: Option<Arc<Roster>>) {
        self.wanted.retain(|wanted| wanted.sequence != sequence);
        self.wanted.push_front(Wanted { sequence, roster });
        self.wanted.truncate(MAX_WANTED_LEDGERS);
    }

    pub fn roster_of(&self, sequence: u64) -> Option<&Arc<Roster>> {
        self.wanted
            .iter()
            .find(|wanted| wanted.sequence == sequence)?
            .roster
            .as_ref()
    }

    pub fn accepts(&self, view: &View, sequence: u64) -> bool {
        self.needs(view, sequence) || self.wanted.iter().any(|wanted| wanted.sequence == sequence)
    }

    /// Whether our own progress may depend on this ledger's seals. The others are wanted for a peer's or a client's sake.
    pub fn needs(&self, view: &View, sequence: u64) -> bool {
        sequence.abs_diff(view.tip()) <= view.windows(KEPT_WINDOWS)
            || self.proving.contains(&sequence)
    }

    pub fn held(&self, sequence: u64, signer: &PublicKey) -> Option<(&Header, Seal)> {
        let page = self.pages.get(&sequence)?;
        page.entries
            .get(signer)
            .map(|entry| (&page.headers[&entry.header], entry.seal))
    }

    pub fn insert(&mut self, header: &Header, hash: Hash, seal: Seal) {
        let Page { headers, entries } = self.pages.entry(header.sequence).or_default();
        headers.entry(hash).or_insert_with(|| header.clone());
        let entry = Entry {
            header: hash,
            seal,
            saved: false,
        };
        if entries.insert(seal.signer, entry).is_some() {
            headers.retain(|hash, _| entries.values().any(|entry| entry.header == *hash));
        }
    }

    /// How many have sealed `header`.
    pub fn count(&self, header: &Header) -> usize {
        let seals = self.on(header.sequence);
        seals.filter(|(sealed, _)| *sealed == header).count()
    }

    /// Every seal on any header of this sequence.
    pub fn on(&self, sequence: u64) -> impl Iterator<Item = (&Header, Seal)> {
        let page = self.pages.get(&sequence).into_iter();
        page.flat_map(|page| {
            page.entries
                .values()
                .map(|entry| (&page.headers[&entry.header], entry.seal))
        })
    }

    pub fn sealers(&self, header: &Header, roster: &Roster) -> NodeSet {
        let agreeing = self
            .on(header.sequence)
            .filter(|(sealed, _)| *sealed == header);
        agreeing
            .filter_map(|(_, seal)| roster.validator(&seal.signer))
            .collect()
    }

    pub fn sealers_of_value(&self, sequence: u64, value: Hash, roster: &Roster) -> NodeSet {
        let agreeing = self
            .on(sequence)
            .filter(|(sealed, _)| sealed.value == value);
        agreeing
            .filter_map(|(_, seal)| roster.validator(&seal.signer))
            .collect()
    }

    /// The headers of this sequence that someone sealed.
    pub fn headers(&self, sequence: u64) -> impl Iterator<Item = &Header> {
        self.pages
            .get(&sequence)
            .into_iter()
            .flat_map(|page| page.headers.values())
    }

    pub fn unsaved_up_to(&self, tip: u64) -> Vec<u64> {
        let pages = self
            .pages
            .range(..=tip)
            .filter(|(_, page)| page.entries.values().any(|entry| !entry.saved));
        pages.map(|(sequence, _)| *sequence).collect()
    }

    /// The seals on `header` that are not in the log yet. Seals on its rivals never go there.
    pub fn take_unsaved(&mut self, header: &Header) -> Vec<Seal> {
        let hash = header.hash();
        let entries = self
            .pages
            .get_mut(&header.sequence)
            .into_iter()
            .flat_map(|page| page.entries.values_mut());
        let unsaved = entries
            .filter_map(|entry| (!std::mem::replace(&mut entry.saved, true)).then_some(entry));
        unsaved
            .filter(|entry| entry.header == hash)
            .map(|entry| entry.seal)
            .collect()
    }

    /// Drops the seals after `tip` that name `map`.
    pub fn forget_after(&mut self, tip: u64, map: Hash) {
        for Page { headers, entries } in self.pages.range_mut(tip + 1..).map(|(_, page)| page) {
            headers.retain(|_, header| header.trust_map != map);
            entries.retain(|_, entry| headers.contains_key(&entry.header));
        }
    }

    pub fn prune(&mut self, view: &View) {
        let pages = std::mem::take(&mut self.pages);
        self.pages = pages
            .into_iter()
            .filter(|(sequence, _)| self.accepts(view, *sequence))
            .collect();
    }
}
