//! Everything that waits for the replica's thread. [`Intake`] decides when that is woken, and what it gets first.
//!
//! The inbox has no bound of its own: whatever a peer or a client sends comes with a place in that sender's budget, and
//! keeps it until it has been handled.

use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::timeout_at;
use trellis_replica::{Input, Intake, Source, Urgency};

use crate::clock::Clock;
use crate::command::Command;

pub(crate) struct Entry {
    pub item: Item,
    /// Its place in its sender's budget.
    pub _place: Option<OwnedSemaphorePermit>,
}

// Nearly every item is an input, so a box would only add an allocation to each.
#[allow(clippy::large_enum_variant)]
pub(crate) enum Item {
    Input(Input),
    Command(Command),
}

impl Item {
    pub fn source(&self) -> Source {
        match self {
            Item::Input(input) => Source::of(input),
            Item::Command(
                Command::Screen { .. } | Command::Submit { .. } | Command::SubmitEdit(..),
            ) => Source::Payments,
            Item::Command(_) => Source::Read,
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    woken: Notify,
    clock: Clock,
}

#[derive(Default)]
struct State {
    intake: Intake<Entry>,
    closed: bool,
}

impl State {
    fn is_ready(&self, now_ms: u64) -> bool {
        self.intake.ready_ms().is_some_and(|ms| ms <= now_ms)
    }
}

impl Inbox {
    pub fn push(&self, item: Item, place: Option<OwnedSemaphorePermit>) {
        self.push_without_waking(item, place);
        self.wake_if_ready();
    }

    /// For a thread that may have more to add. It must call [`Inbox::wake_if_ready`] before it waits.
    pub fn push_without_waking(&self, item: Item, place: Option<OwnedSemaphorePermit>) {
        let urgency = match &item {
            Item::Input(input) => Urgency::of(input),
            Item::Command(_) => Urgency::Soon,
        };
        let entry = Entry {
            item,
            _place: place,
        };
        let mut state = self.state.lock();
        if !state.closed {
            state.intake.push(entry, urgency);
        }
        if state.intake.is_full() {
            self.woken.notify_one();
        }
    }

    pub fn wake_if_ready(&self) {
        if self.state.lock().is_ready(self.clock.steady_ms()) {
            self.woken.notify_one();
        }
    }

    /// Waits until there is work or until `deadline`, and moves all that waits into `entries`, the urgent first.
    /// It is false once the inbox is closed.
    pub async fn take(&self, deadline: Instant, entries: &mut Vec<Entry>) -> bool {
        loop {
            let until = {
                let (mut state, now_ms) = (self.state.lock(), self.clock.steady_ms());
                if state.closed || state.is_ready(now_ms) || Instant::now() >= deadline {
                    state.intake.take(now_ms, entries);
                    return !state.closed;
                }
                // Whatever is deferred meanwhile wakes nobody.
                match state.intake.defer_until_ms() {
                    ms if ms > now_ms => deadline.min(self.clock.instant(ms)),
                    _ => deadline,
                }
            };
            let _ = timeout_at(until.into(), self.woken.notified()).await;
        }
    }

    /// Drops all that waits, and all that comes later.
    pub fn close(&self) {
        *self.state.lock() = State {
            closed: true,
            ..State::default()
        };
        self.woken.notify_one();
    }
}
