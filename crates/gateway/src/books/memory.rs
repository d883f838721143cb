//! What a gateway keeps in memory beside its books. It can read all of it again.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::watch;
use trellis_books::rows::{Head, Stage};
use trellis_books::{Reader, Uncredited};
use trellis_ledger::Rulebook;
use trellis_ledger::trust::{Roster, TrustMap};

use crate::database::Freshness;
use crate::money::{AssetName, Assets};

/// A trust map that has been verified.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Trust {
    /// A ledger that left it in force.
    pub ledger: u64,
    pub map: TrustMap,
}

pub struct Proven {
    pub roster: RwLock<Arc<Roster>>,
    pub rulebook: RwLock<Arc<Rulebook>>,
    pub assets: Assets,
}

impl Proven {
    pub fn new(trust: Trust, rulebook: Rulebook) -> Proven {
        Proven {
            roster: RwLock::new(Roster::new(trust.map).into()),
            assets: Assets::new(AssetName::all_of(&rulebook)),
            rulebook: RwLock::new(rulebook.into()),
        }
    }

    pub fn set_rulebook(&self, rulebook: Rulebook) {
        self.assets.extend_to(AssetName::all_of(&rulebook));
        *self.rulebook.write() = rulebook.into();
    }
}

pub struct Progress {
    pub saving_seconds: Histogram,
    pub postings: watch::Sender<Arc<Head>>,
    /// The last ledger of books that cannot post the next, and why not.
    pub stop: Mutex<Option<(u64, String)>>,
    pub uncredited: watch::Sender<Arc<Uncredited>>,
}

impl Progress {
    pub fn new(head: Arc<Head>) -> Progress {
        let uncredited = Uncredited {
            unsearched: Some(0),
            ..Uncredited::default()
        };
        Progress {
            saving_seconds: crate::metrics::seconds(),
            postings: watch::Sender::new(head),
            stop: Mutex::default(),
            uncredited: watch::Sender::new(uncredited.into()),
        }
    }

    /// `head` must have been committed.
    pub fn announce(&self, head: &Arc<Head>, freshness: &Freshness) {
        let mut stop = self.stop.lock();
        stop.take_if(|(last, _)| *last != head.last.sequence);
        if head.stage == Stage::Live && stop.is_none() {
            freshness.note_posting(head.last.sequence, head.close_time_ms);
        }
        if *self.postings.borrow() != *head {
            self.postings.send_replace(head.clone());
        }
    }
}

/// A reader, with how many addresses it has room for and how many seeds it knows.
pub struct Sieve {
    pub reader: Reader,
    pub room: u64,
    pub seeds: usize,
}
