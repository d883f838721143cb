//! Measuring what each machine sends and receives, and how long its clients wait.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use trellis_ledger::Hash;
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{Answer, Channel, Message};

use crate::parcel::Parcel;

/// A message counts as a repeat if it is among about this many different ones that its machine sent last.
const REMEMBERED_MESSAGES: usize = 512;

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

/// A message counts as received once it is sent, even if it then waits in a queue or is lost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    pub sent: BTreeMap<Kind, Flow>,
    pub received: BTreeMap<Kind, Flow>,
    /// The messages received, by their place in [`Readings::labels`].
    #[serde(skip)]
    pub labelled: Vec<u64>,
    /// Those that found their sender's outbox full. This and the next two stay 0 in a plan without hardware.
    pub dropped: u64,
    /// Those that have reached the machine.
    pub packets: u64,
    pub cpu_us: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// By machine.
    pub traffic: Vec<Traffic>,
    /// A message's variant, and whether it was relayed or its receiver had been sent the same bytes before.
    pub labels: Vec<String>,
    /// For each payment, a machine that it was submitted to, and how long until that one called it confirmed.
    pub waits_ms: Vec<(usize, u64)>,
}

/// Who has been sent each message, by its fingerprint. These maps are never listed, so their order cannot show.
#[derive(Clone, Default)]
struct Recipients {
    newer: HashMap<u64, NodeSet>,
    older: HashMap<u64, NodeSet>,
}

impl Recipients {
    fn of(&mut self, fingerprint: u64) -> &mut NodeSet {
        if self.newer.len() >= REMEMBERED_MESSAGES {
            self.older = std::mem::take(&mut self.newer);
        }
        let earlier = || self.older.remove(&fingerprint).unwrap_or(NodeSet::EMPTY);
        self.newer.entry(fingerprint).or_insert_with(earlier)
    }
}

pub(crate) struct Meter {
    readings: Readings,
    /// Places in the readings' labels, by variant, whether it is relayed, and whether it is a repeat.
    places: BTreeMap<(u8, bool, bool), usize>,
    /// By sender.
    recipients: Vec<Recipients>,
    submitted_ms: BTreeMap<(usize, Hash), u64>,
}

impl Meter {
    pub fn new(machines: usize) -> Meter {
        Meter {
            readings: Readings {
                traffic: vec![Traffic::default(); machines],
                ..Readings::default()
            },
            places: BTreeMap::new(),
            recipients: vec![Recipients::default(); machines],
            submitted_ms: BTreeMap::new(),
        }
    }

    pub fn on_sent(&mut self, from: usize, to: &[usize], parcel: &Parcel) {
        let count = |flows: &mut BTreeMap<Kind, Flow>, copies: u64| {
            let flow = flows.entry(Kind::of(&parcel.message)).or_default();
            flow.messages += copies;
            flow.bytes += copies * parcel.encoded_bytes;
        };
        let places = [false, true].map(|is_repeat| self.place_of(parcel, is_repeat));
        count(&mut self.readings.traffic[from].sent, to.len() as u64);
        let recipients = self.recipients[from].of(parcel.fingerprint);
        for &to in to {
            let (traffic, node) = (&mut self.readings.traffic[to], NodeId(to as u16));
            count(&mut traffic.received, 1);
            traffic.labelled.resize(self.places.len(), 0);
            traffic.labelled[places[usize::from(recipients.contains(node))]] += 1;
            recipients.insert(node);
        }
    }

    fn place_of(&mut self, parcel: &Parcel, is_repeat: bool) -> usize {
        let labels = &mut self.readings.labels;
        let key = (parcel.variant, parcel.is_relayed, is_repeat);
        *self.places.entry(key).or_insert_with(|| {
            let text = format!("{:?}", parcel.message);
            let variant = String::from_iter(text.chars().take_while(char::is_ascii_alphanumeric));
            let relayed = if parcel.is_relayed { " relayed" } else { "" };
            let again = if is_repeat { " again" } else { "" };
            labels.push(format!("{variant}{relayed}{again}"));
            labels.len() - 1
        })
    }

    pub fn on_dropped(&mut self, to: usize) {
        self.readings.traffic[to].dropped += 1;
    }

    pub fn on_packets(&mut self, to: usize, packets: u64) {
        self.readings.traffic[to].packets += packets;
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
        let fresh = Readings {
            traffic: vec![Traffic::default(); self.recipients.len()],
            labels: self.readings.labels.clone(),
            waits_ms: Vec::new(),
        };
        std::mem::replace(&mut self.readings, fresh)
    }
}
