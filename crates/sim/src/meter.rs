//! Measuring what each machine sends and receives, and how long its clients wait.

use std::collections::BTreeMap;

use serde::Serialize;
use trellis_ledger::Hash;
use trellis_replica::{Answer, Channel, Message};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Batches,
    Proposals,
    Statements,
    Seals,
    Other,
}

impl Kind {
    fn of(message: &Message) -> Kind {
        match message {
            Message::Proposal(_) | Message::Outline(_) => Kind::Proposals,
            Message::Statement(_) => Kind::Statements,
            Message::Closed { .. } | Message::Seals { .. } => Kind::Seals,
            _ if message.channel() == Channel::Lanes => Kind::Batches,
            _ => Kind::Other,
        }
    }
}

/// Bytes are those of the encoding, before links compress it.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Flow {
    pub messages: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    pub sent: BTreeMap<Kind, Flow>,
    pub received: BTreeMap<Kind, Flow>,
}

#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// By machine.
    pub traffic: Vec<Traffic>,
    /// For each payment, a machine that it was submitted to, and how long until that one called it confirmed.
    pub waits_ms: Vec<(usize, u64)>,
}

/// A message as the meter sees it.
#[derive(Clone, Copy)]
pub(crate) struct Parcel {
    kind: Kind,
    bytes: u64,
}

impl Parcel {
    pub fn of(message: &Message) -> Parcel {
        Parcel {
            kind: Kind::of(message),
            bytes: message.encode().len() as u64,
        }
    }
}

pub(crate) struct Meter {
    readings: Readings,
    submitted_ms: BTreeMap<(usize, Hash), u64>,
    upload_mbit_s: Option<u64>,
    /// When each machine's uplink will have sent all that is queued for it.
    idle_from_us: Vec<u64>,
}

impl Meter {
    pub fn new(machines: usize, upload_mbit_s: Option<u64>) -> Meter {
        Meter {
            readings: Readings {
                traffic: vec![Traffic::default(); machines],
                waits_ms: Vec::new(),
            },
            submitted_ms: BTreeMap::new(),
            upload_mbit_s,
            idle_from_us: vec![0; machines],
        }
    }

    /// Counts one copy that is ready at `ready_ms`, and returns when it has left. Small messages use up their share of
    /// an uplink but never wait for it, as under a fair-queueing router.
    pub fn carry(&mut self, (from, to): (usize, usize), parcel: Parcel, ready_ms: u64) -> u64 {
        let count = |flows: &mut BTreeMap<Kind, Flow>| {
            let flow = flows.entry(parcel.kind).or_default();
            flow.messages += 1;
            flow.bytes += parcel.bytes;
        };
        count(&mut self.readings.traffic[from].sent);
        count(&mut self.readings.traffic[to].received);
        let Some(mbit_s) = self.upload_mbit_s else {
            return ready_ms;
        };
        let idle_from_us = &mut self.idle_from_us[from];
        *idle_from_us = (*idle_from_us).max(ready_ms * 1_000) + parcel.bytes * 8 / mbit_s;
        match parcel.kind {
            Kind::Batches | Kind::Proposals => *idle_from_us / 1_000,
            _ => ready_ms,
        }
    }

    pub fn on_submitted(&mut self, machine: usize, id: Hash, now_ms: u64) {
        self.submitted_ms.entry((machine, id)).or_insert(now_ms);
    }

    pub fn on_answer(&mut self, machine: usize, id: Hash, answer: Answer, now_ms: u64) {
        if matches!(answer, Answer::Confirmed { .. })
            && let Some(since_ms) = self.submitted_ms.remove(&(machine, id))
        {
            self.readings.waits_ms.push((machine, now_ms - since_ms));
        }
    }

    pub fn take_readings(&mut self) -> Readings {
        let fresh = Meter::new(self.idle_from_us.len(), None).readings;
        std::mem::replace(&mut self.readings, fresh)
    }
}
