//! The way from the replica's thread to the waiting room.
//!
//! Waking the API's thread is a good part of what a request costs. The usual first word, "pending" to a client who
//! waits for more, is news to nobody. So it lies here until something else wakes that thread: mostly the ledger that
//! confirms the payment.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use trellis_ledger::Hash;
use trellis_replica::Answer;

use super::{Asker, Word};
use crate::Observer;

/// This many first words are worth a waking, whatever they say.
const MAX_LYING_WORDS: usize = 1_024;

pub(super) enum Event {
    /// What the replica said at once of payments that were `submitted`, or else asked about by id.
    First {
        words: Vec<(Hash, Word, Asker)>,
        submitted: Option<Instant>,
    },
    Last(Vec<(Hash, Answer)>),
}

#[derive(Default)]
pub(super) struct Door {
    /// In the replica's order, with a count of the first words among them.
    events: Mutex<(Vec<Event>, usize)>,
    bell: Notify,
}

impl Door {
    pub fn first_words(&self, words: Vec<(Hash, Word, Asker)>, submitted: Option<Instant>) {
        let (events, lying) = &mut *self.events.lock();
        // An inquiry rings when its wait is over. With the clock read under the lock, either that finds these words,
        // or we find that it is over.
        let now = Some(Instant::now());
        let can_lie =
            |(_, word, asker): &(Hash, Word, Asker)| word.is_pending() && asker.waits_until > now;
        *lying += words.len();
        if *lying >= MAX_LYING_WORDS || !words.iter().all(can_lie) {
            self.ring();
        }
        events.push(Event::First { words, submitted });
    }

    pub fn ring(&self) {
        self.bell.notify_one();
    }

    /// Waits for the bell, and gives all that lies here.
    pub async fn open(&self) -> Vec<Event> {
        self.bell.notified().await;
        std::mem::take(&mut *self.events.lock()).0
    }
}

impl Observer for Arc<Door> {
    fn answers(&mut self, answers: Vec<(Hash, Answer)>) {
        self.events.lock().0.push(Event::Last(answers));
        self.ring();
    }
}
