//! Proved ledgers that wait to be posted.

use std::collections::VecDeque;
use std::sync::Arc;

use self_cell::self_cell;
use trellis_books::rows::Head;
use trellis_books::{Extract, Reader};
use trellis_ledger::Ledger;
use trellis_pages::Epoch;

use crate::memory::Awaited;

self_cell!(
    struct Read {
        owner: Arc<Ledger>,
        #[covariant]
        dependent: Extract,
    }
);

/// A ledger with the part of it that concerns the firm. Reading hashes every firm's payments, so it is done on another thread.
pub struct ReadLedger(Read);

impl ReadLedger {
    /// `ledger` must be proved, and its body checked. The `reader` must [read ahead](Reader::read_ahead_from).
    pub fn new(ledger: Arc<Ledger>, reader: &mut Reader) -> ReadLedger {
        ReadLedger(Read::new(ledger, |it| reader.read(it)))
    }

    fn sequence(&self) -> u64 {
        self.0.borrow_owner().header.sequence
    }

    fn epoch(&self) -> Epoch {
        let header = &self.0.borrow_owner().header;
        Epoch {
            close_time_ms: header.close_time_ms,
            ledger: header.sequence,
        }
    }

    /// Whether a restart of the network has given up the `promised` ledger, and this is one of those that took its place.
    pub(crate) fn replaces(&self, promised: Epoch) -> bool {
        self.sequence() <= promised.ledger && self.epoch() > promised
    }

    pub(crate) fn extract(&self) -> &Extract<'_> {
        self.0.borrow_dependent()
    }
}

#[derive(Default)]
pub struct Ledgers {
    waiting: VecDeque<ReadLedger>,
    pub rows: Awaited,
}

impl Ledgers {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn wanted(&self, head: &Head) -> u64 {
        head.last.sequence + self.waiting.len() as u64 + 1
    }

    pub fn add(&mut self, ledger: ReadLedger, head: &Head) {
        if ledger.sequence() == self.wanted(head) {
            self.waiting.push_back(ledger);
        }
    }

    /// One that concerns the firm must be `promised` first.
    pub fn next(&self, promised: Epoch) -> Option<&ReadLedger> {
        let first = self.waiting.front();
        first.filter(|it| it.extract().is_empty() || it.sequence() <= promised.ledger)
    }

    /// The last one that concerns the firm, unless that would hide what was `promised` on another chain.
    pub fn to_promise(&self, promised: Epoch) -> Epoch {
        let sound = self.waiting.iter().take_while(|it| !it.replaces(promised));
        let concerning = sound.filter(|it| !it.extract().is_empty());
        concerning.map(ReadLedger::epoch).fold(promised, Epoch::max)
    }

    /// After a posting, which may have failed, or have taken the books back.
    pub fn go_on_from(&mut self, head: &Head) {
        self.waiting.pop_front();
        if (self.waiting.front()).is_some_and(|it| it.sequence() != head.last.sequence + 1) {
            self.waiting.clear();
        }
    }
}
