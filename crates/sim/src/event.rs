//! The event queue: ordered by time, and then by the order of scheduling.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use trellis_ledger::{Payment, PublicKey};
use trellis_replica::{HistoryRequest, Input, Message};
use trellis_store::Stage;

use super::capacity::{Direction, Write};
use super::fault::FaultId;
use super::incarnation::Incarnation;

pub enum Event {
    Start(usize),
    Join(Incarnation),
    Turn(Incarnation),
    Deliver {
        from: Incarnation,
        to: Incarnation,
        message: Rc<Message>,
    },
    /// This and the next two come only in a plan with hardware. A write has reached an uplink or a downlink.
    Enter(Direction, Box<Write>),
    Drain(usize, Direction),
    /// The checker may be done with one group, or due to begin another.
    Checked(Incarnation),
    /// The process learns whether its link to this peer is up.
    NoticeLink {
        incarnation: Incarnation,
        peer: usize,
    },
    Check(Incarnation),
    Serve {
        incarnation: Incarnation,
        to: PublicKey,
        request: HistoryRequest,
    },
    /// The outcome of a trust edit's check, or of a read of old ledgers.
    Found(Incarnation, Box<Input>),
    /// The disk has had the time for the step that this stage began.
    Written(Incarnation, Stage),
    Maintenance(Incarnation),
    Submit(usize, Payment),
    NextPayment,
    NextAction,
    NextEdit,
    NextAmendment,
    NextFault,
    Adversary,
    EndFault(FaultId),
}

/// A queue for each millisecond, since in a large network thousands of events share one.
#[derive(Default)]
pub struct EventQueue(BTreeMap<u64, VecDeque<Event>>);

impl EventQueue {
    pub fn add(&mut self, at_ms: u64, event: Event) {
        self.0.entry(at_ms).or_default().push_back(event);
    }

    /// Moves each event to the time that `new_ms` gives for it and its present time. Ties keep their order.
    pub fn reschedule(&mut self, new_ms: impl Fn(&Event, u64) -> u64) {
        for (at_ms, events) in std::mem::take(&mut self.0) {
            for event in events {
                self.add(new_ms(&event, at_ms), event);
            }
        }
    }

    pub fn next_by(&mut self, limit_ms: u64) -> Option<(u64, Event)> {
        let mut first = self
            .0
            .first_entry()
            .filter(|first| *first.key() <= limit_ms)?;
        let next = (*first.key(), first.get_mut().pop_front()?);
        if first.get().is_empty() {
            first.remove();
        }
        Some(next)
    }
}
