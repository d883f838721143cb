//! Whether the database's promise is enough to go by.
//!
//! A restore or a failover can lose a promise, which only the twin that made it knew. So after a start, and whenever the database
//! may have lost commits, the engine sends an append of its own. The ledger that takes it closed after every lost promise.

use trellis_books::Stamp;

#[derive(Default, PartialEq, Eq)]
pub enum Freshness {
    #[default]
    Doubted,
    /// The request with this stamp waits for its witness.
    Asked(Stamp),
    Fresh,
}

impl Freshness {
    pub fn is_fresh(&self) -> bool {
        *self == Freshness::Fresh
    }

    pub fn doubt(&mut self) {
        *self = Freshness::Doubted;
    }

    /// Returns whether a request with that stamp is to be made.
    pub fn ask(&mut self, stamp: Stamp) -> bool {
        let is_needed = *self == Freshness::Doubted;
        if is_needed {
            *self = Freshness::Asked(stamp);
        }
        is_needed
    }

    /// One that was asked for before the last doubt shows nothing.
    pub fn note_witness(&mut self, stamp: Stamp) {
        if *self == Freshness::Asked(stamp) {
            *self = Freshness::Fresh;
        }
    }
}
