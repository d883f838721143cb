//! Everything that waits for the replica's thread.
//!
//! Waking that thread costs more than handling most messages, so wake-ups are coalesced. Urgent items, such as votes,
//! wake it at once. Others do too after a quiet spell, but while they keep coming they are collected at intervals.
//!
//! The inbox has no bound of its own: whatever a peer or a client sends comes with a place in that sender's budget, and
//! keeps it until it has been handled.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::timeout_at;
use trellis_replica::{Channel, Input};

use crate::command::Command;

/// After items that were not urgent have been collected, further ones wait this long.
const COALESCING_INTERVAL: Duration = Duration::from_millis(10);
/// This many items wake the thread, urgent or not.
const MAX_COALESCED: usize = 64;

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    Now,
    /// It can wait for the end of the [`COALESCING_INTERVAL`].
    Soon,
}

impl Urgency {
    pub fn of(channel: Channel) -> Urgency {
        if channel == Channel::Lanes {
            Urgency::Soon
        } else {
            Urgency::Now
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    woken: Notify,
}

#[derive(Default)]
struct State {
    urgent: Vec<Entry>,
    deferred: Vec<Entry>,
    defer_until: Option<Instant>,
    closed: bool,
}

impl State {
    fn is_full(&self) -> bool {
        self.urgent.len() + self.deferred.len() >= MAX_COALESCED
    }

    fn is_ready(&self) -> bool {
        !self.urgent.is_empty()
            || self.is_full()
            || (!self.deferred.is_empty() && self.defer_until.is_none())
    }

    fn move_to(&mut self, entries: &mut Vec<Entry>, now: Instant) {
        if !self.deferred.is_empty() {
            self.defer_until = Some(now + COALESCING_INTERVAL);
        }
        entries.append(&mut self.urgent);
        entries.append(&mut self.deferred);
    }
}

impl Inbox {
    pub fn push(&self, item: Item, place: Option<OwnedSemaphorePermit>, urgency: Urgency) {
        self.push_without_waking(item, place, urgency);
        self.wake_if_ready();
    }

    /// For a thread that may have more to add. It must call [`Inbox::wake_if_ready`] before it waits.
    pub fn push_without_waking(
        &self,
        item: Item,
        place: Option<OwnedSemaphorePermit>,
        urgency: Urgency,
    ) {
        let entry = Entry {
            item,
            _place: place,
        };
        let mut state = self.state.lock();
        match urgency {
            _ if state.closed => {}
            Urgency::Now => state.urgent.push(entry),
            Urgency::Soon => state.deferred.push(entry),
        }
        if state.is_full() {
            self.woken.notify_one();
        }
    }

    pub fn wake_if_ready(&self) {
        if self.state.lock().is_ready() {
            self.woken.notify_one();
        }
    }

    /// Waits until there is work or until `deadline`, and moves all that waits into `entries`, the urgent first.
    /// It is false once the inbox is closed.
    pub async fn take(&self, deadline: Instant, entries: &mut Vec<Entry>) -> bool {
        loop {
            let until = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                state.defer_until.take_if(|until| *until <= now);
                if state.closed || state.is_ready() || now >= deadline {
                    state.move_to(entries, now);
                    return !state.closed;
                }
                deadline.min(state.defer_until.unwrap_or(deadline))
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
