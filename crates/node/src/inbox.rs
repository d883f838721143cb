//! Everything that waits for the replica's thread.
//!
//! Waking that thread costs more than handling most messages. So only votes wake it at once; while other things keep
//! coming, it naps, and collects them afterwards. The inbox has no bound of its own: whatever a peer or a client
//! sends comes with a place in that sender's budget, and keeps it until it has been handled.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::OwnedSemaphorePermit;
use trellis_replica::{Channel, Halt, Input, Now, Replica};

const NAP: Duration = Duration::from_millis(10);
/// This many items are worth a waking, however patient they are.
const CROWD: usize = 64;

pub(crate) type Call = Box<dyn FnOnce(&mut Replica, Now) -> Result<(), Halt> + Send>;
pub(crate) type Entry = (Item, Option<OwnedSemaphorePermit>);

// Nearly every item is an input, so a box would only add an allocation to each.
#[allow(clippy::large_enum_variant)]
pub(crate) enum Item {
    Input(Input),
    Call(Call),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Now,
    /// It can wait for the end of a nap.
    Soon,
}

impl Haste {
    pub fn of(channel: Channel) -> Haste {
        if channel == Channel::Lanes {
            Haste::Soon
        } else {
            Haste::Now
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    woken: Condvar,
}

#[derive(Default)]
struct State {
    hasty: Vec<Entry>,
    patient: Vec<Entry>,
    nap_until: Option<Instant>,
    closed: bool,
}

impl State {
    fn is_crowded(&self) -> bool {
        self.hasty.len() + self.patient.len() >= CROWD
    }

    fn is_ready(&self) -> bool {
        !self.hasty.is_empty()
            || self.is_crowded()
            || (!self.patient.is_empty() && self.nap_until.is_none())
    }
}

impl Inbox {
    pub fn push(&self, item: Item, place: Option<OwnedSemaphorePermit>, haste: Haste) {
        self.push_quietly(item, place, haste);
        self.nudge();
    }

    /// For a thread that may have more to bring. It must `nudge` before it rests.
    pub fn push_quietly(&self, item: Item, place: Option<OwnedSemaphorePermit>, haste: Haste) {
        let mut state = self.state.lock();
        match haste {
            _ if state.closed => {}
            Haste::Now => state.hasty.push((item, place)),
            Haste::Soon => state.patient.push((item, place)),
        }
        if state.is_crowded() {
            self.woken.notify_one();
        }
    }

    pub fn nudge(&self) {
        if self.state.lock().is_ready() {
            self.woken.notify_one();
        }
    }

    /// Waits until there is work or until `deadline`, and moves all that waits into `entries`, the hasty first.
    /// It is false once the inbox is closed.
    pub fn take(&self, deadline: Instant, entries: &mut Vec<Entry>) -> bool {
        let mut state = self.state.lock();
        let now = loop {
            let now = Instant::now();
            state.nap_until.take_if(|until| *until <= now);
            if state.closed || state.is_ready() || now >= deadline {
                break now;
            }
            let until = state
                .nap_until
                .map_or(deadline, |until| until.min(deadline));
            self.woken.wait_until(&mut state, until);
        };
        if !state.patient.is_empty() {
            state.nap_until = Some(now + NAP);
        }
        entries.append(&mut state.hasty);
        entries.append(&mut state.patient);
        !state.closed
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
