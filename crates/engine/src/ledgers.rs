//! A proved ledger that waits to be posted.

use std::sync::Arc;

use self_cell::self_cell;
use trellis_books::rows::Head;
use trellis_books::{Extract, Reader, Stop};
use trellis_ledger::Ledger;

use crate::exchanges::Epoch;
use crate::phones::Contacts;
use crate::trail::Place;

self_cell!(
    struct Read {
        owner: Arc<Ledger>,
        #[covariant]
        dependent: Extract,
    }
);

/// A ledger with the part of it that concerns the firm. Reading hashes every firm's payments, so it is done on another thread.
pub struct ReadLedger {
    read: Read,
    pub(crate) after: Place,
    /// It is promised in this ledger's place. Give the last that is proved, and books that catch up make few promises.
    pub promise: Epoch,
    /// Look up the [details](Extract::new_details) that it gives to profiles.
    pub contacts: Contacts,
}

#[derive(Debug)]
pub enum Unposted {
    /// Memory is no longer at the head that it was read for. Go on from the new one.
    Moved,
    /// An exchange or a fetch has failed.
    Failed,
    Stopped(Stop),
}

impl ReadLedger {
    /// `ledger` must be proved, and its body checked. The `reader` must have all addresses of the books at the head `after`.
    pub fn new(ledger: Arc<Ledger>, after: &Head, reader: &mut Reader) -> ReadLedger {
        ReadLedger {
            promise: Epoch::of(&ledger.header),
            read: Read::new(ledger, |it| reader.read(it)),
            after: Place::of(after),
            contacts: Contacts::default(),
        }
    }

    pub fn extract(&self) -> &Extract<'_> {
        self.read.borrow_dependent()
    }

    /// One that concerns the firm must be promised first.
    pub(crate) fn needs_more_than(&self, promised: Epoch) -> bool {
        !self.extract().is_empty() && Epoch::of(&self.read.borrow_owner().header) > promised
    }
}
