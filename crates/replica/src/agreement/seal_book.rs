//! The seals on the ledgers around the tip, and on the few others that we have asked about.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

/// How far to either side of the tip seals are kept.
pub(super) const WINDOW: u64 = 3;
const MOST_WANTED: usize = 32;

struct Entry {
    header: Hash,
    seal: Seal,
    saved: bool,
}

/// One seal for each signer, so a page is as bounded as the map.
#[derive(Default)]
struct Page {
    headers: BTreeMap<Hash, Header>,
    entries: BTreeMap<PublicKey, Entry>,
}

#[derive(Default)]
pub(crate) struct SealBook {
    pages: BTreeMap<u64, Page>,
    /// With the map that the ledger was agreed under, where that is known.
    wanted: VecDeque<(u64, Option<Arc<Roster>>)>,
    /// The ledgers that catching up waits for. They are kept apart, since peers and clients can push others out of `wanted`.
    pub proving: Vec<u64>,
    pub(super) saved_ms: u64,
    pub(super) next_asking_ms: u64,
}

impl SealBook {
    pub fn want(&mut self, sequence: u64) {
        self.want_under(sequence, self.roster_of(sequence).cloned());
    }

    pub fn want_under(&mut self, sequence: u64, roster: Option<Arc<Roster>>) {
        self.wanted.retain(|(wanted, _)| *wanted != sequence);
        self.wanted.push_front((sequence, roster));
        self.wanted.truncate(MOST_WANTED);
    }

    pub(super) fn roster_of(&self, sequence: u64) -> Option<&Arc<Roster>> {
        self.wanted
            .iter()
            .find(|(wanted, _)| *wanted == sequence)?
            .1
            .as_ref()
    }

    pub fn takes(&self, tip: u64, sequence: u64) -> bool {
        sequence.abs_diff(tip) <= WINDOW
            || self.proving.contains(&sequence)
            || self.wanted.iter().any(|(wanted, _)| *wanted == sequence)
    }

    pub(super) fn held(&self, sequence: u64, signer: &PublicKey) -> Option<(&Header, Seal)> {
        let page = self.pages.get(&sequence)?;
        page.entries
            .get(signer)
            .map(|entry| (&page.headers[&entry.header], entry.seal))
    }

    pub(super) fn insert(&mut self, header: &Header, hash: Hash, seal: Seal) {
        let page = self.pages.entry(header.sequence).or_default();
        page.headers.entry(hash).or_insert_with(|| header.clone());
        page.entries.insert(
            seal.signer,
            Entry {
                header: hash,
                seal,
                saved: false,
            },
        );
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

    pub(super) fn unsaved_up_to(&self, tip: u64) -> Vec<u64> {
        let pages = self
            .pages
            .range(..=tip)
            .filter(|(_, page)| page.entries.values().any(|entry| !entry.saved));
        pages.map(|(sequence, _)| *sequence).collect()
    }

    /// The seals on `header` that are not in the log yet. Seals on its rivals never go there.
    pub(super) fn take_unsaved(&mut self, header: &Header) -> Vec<Seal> {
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

    pub(super) fn prune(&mut self, tip: u64) {
        let pages = std::mem::take(&mut self.pages);
        self.pages = pages
            .into_iter()
            .filter(|(sequence, _)| self.takes(tip, *sequence))
            .collect();
    }
}
