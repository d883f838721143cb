//! Proved ledgers that wait to be posted.

use std::collections::VecDeque;
use std::sync::Arc;

use self_cell::self_cell;
use trellis_books::rows::Head;
use trellis_books::{Extract, Reader};
use trellis_ledger::Ledger;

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
    pub fn next(&self, promised: u64) -> Option<&ReadLedger> {
        (self.waiting.front()).filter(|it| it.extract().is_empty() || it.sequence() <= promised)
    }

    /// The last one that concerns the firm.
    pub fn to_promise(&self) -> u64 {
        let concerning = self.waiting.iter().rfind(|it| !it.extract().is_empty());
        concerning.map_or(0, ReadLedger::sequence)
    }

    /// After a posting, which may have failed, or have taken the books back.
    pub fn go_on_from(&mut self, head: &Head) {
        self.waiting.pop_front();
        if (self.waiting.front()).is_some_and(|it| it.sequence() != head.last.sequence + 1) {
            self.waiting.clear();
        }
    }
}
