//! What the work for a peer costs, and which of its firm's shares pays.
//!
//! The prices are microseconds of one idle core, from profiles of real nodes. They are not readings of a clock, since a
//! thread that loses its core in the middle of a message would charge that to whoever had sent it.

use crate::Message;

/// Decoding a message and handling it, apart from its signatures.
const MESSAGE_US: u64 = 5;
/// Decrypting, copying and hashing this many bytes takes a microsecond.
const BYTES_A_US: u64 = 250;
/// Encrypting a packet, and the system call that sends it.
const PACKET_US: u64 = 25;
const SIGNATURE_US: u64 = 45;
/// Signatures that are checked together cost this much each, and [`GROUP_US`] in all.
const GROUPED_SIGNATURE_US: u64 = 6;
const GROUP_US: u64 = 350;
/// A search of the last ledgers, or a read of the disk's cache.
const LOOK_UP_US: u64 = 100;

/// To pack this many bytes for another firm costs as much as to pass a message on.
const PACKED_BYTES: usize = 160;

/// The kinds of work for peers, in the order in which they are served. A firm has a share of each, so nothing that others
/// can make it ask for or pass on uses up what its votes need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Statements, proposals, seals, and the short notices that slots wait for.
    Votes,
    /// Batches and handoffs.
    Lanes,
    /// Requests, their answers, and whatever else no open slot of ours waits for.
    Errands,
}

impl Class {
    pub const ALL: [Class; 3] = [Class::Votes, Class::Lanes, Class::Errands];

    pub fn of(message: &Message) -> Class {
        tariff(message).0
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Cost(pub(super) u64);

impl Cost {
    pub const MESSAGE: Cost = Cost(MESSAGE_US);
    pub const SIGNATURE: Cost = Cost(SIGNATURE_US);
    /// The check of a forwarded batch's signature, among a few others.
    pub const FORWARDED: Cost = Cost(SIGNATURE_US / 2);
    /// Reading an old ledger's record on another thread.
    pub const RECALL: Cost = Cost(2 * LOOK_UP_US);
    /// An errand that finds its queue full costs what a long answer would. So to ask for ever more gets a peer less.
    pub const DROPPED: Cost = Cost(10 * LOOK_UP_US);
    /// What no honest node sends, and nobody can make it send, costs two seconds of its errands.
    pub const LIE: Cost = Cost(50_000);
    /// Storing a batch and acknowledging it. Its bytes come out of its author's share of the disk.
    pub const BATCH: Cost = Cost(2 * MESSAGE_US);

    /// Of reading it, and of the work that it always causes. The rest is charged where it turns out to be needed.
    pub fn of(message: &Message) -> Cost {
        let bytes = match message {
            // We asked for it.
            Message::HistoryReply(_) => 0,
            _ => borsh::object_length(message).unwrap_or(0),
        };
        Cost(Cost::of_reading(bytes).0 + tariff(message).1)
    }

    pub fn of_reading(bytes: usize) -> Cost {
        Cost(MESSAGE_US + bytes as u64 / BYTES_A_US)
    }

    /// Of checking them together.
    pub fn of_checking(signatures: usize) -> Cost {
        let grouped_us = GROUP_US + signatures as u64 * GROUPED_SIGNATURE_US;
        Cost(grouped_us.min(signatures.div_ceil(2) as u64 * SIGNATURE_US))
    }

    /// One bad signature has its group checked again in parts, and then singly.
    pub fn of_checking_singly(signatures: usize) -> Cost {
        Cost(2 * signatures as u64 * SIGNATURE_US)
    }

    /// It includes the check that each receiver will charge us for, so that nobody can spend more of our share there than of its own here.
    pub fn of_passing_on(messages: usize) -> Cost {
        Cost(messages as u64 * (PACKET_US + SIGNATURE_US))
    }

    /// Another firm's payments go from our lane to every node, and come out of our share of links and ledgers.
    pub fn of_packing(signatures: usize, bytes: usize) -> Cost {
        Cost(
            Cost::of_checking(signatures).0
                + Cost::of_passing_on(signatures.max(bytes / PACKED_BYTES)).0,
        )
    }

    pub fn of_a_copy(bytes: usize) -> Cost {
        Cost::of_sending(bytes)
    }

    pub fn of_sending(bytes: usize) -> Cost {
        Cost(PACKET_US + bytes as u64 / BYTES_A_US)
    }
}

/// A message's class, and what it costs beyond being read.
fn tariff(message: &Message) -> (Class, u64) {
    use Message::*;
    match message {
        Statement(_) | Certificate { .. } | Closed { .. } | Pong { .. } => (Class::Votes, 0),
        Due(_) | FarBehind | CanRun(_) | Region(_) | RoundTrips(_) => (Class::Votes, 0),
        Carrying { .. } | EarlySeal { .. } => (Class::Votes, 0),
        Seals { .. } | HistoryReply(_) => (Class::Votes, 0),
        Have(batches) => (Class::Votes, batches.len() as u64 / 8),
        Acknowledgement(it) => (Class::Votes, it.batches.len() as u64 / 8),
        Ping(_) => (Class::Votes, PACKET_US),
        Proposal(_) | Pledge(_) => (Class::Votes, SIGNATURE_US),
        Outline(it) => (Class::Votes, LOOK_UP_US + it.batches.len() as u64 / 8),

        Batch(_) | Spread { .. } | Handoff(_) => (Class::Lanes, 0),
        Forwarded(batches) => (Class::Lanes, batches.len() as u64 * Cost::FORWARDED.0),
        Edit(it) => (Class::Lanes, (1 + it.approvals.len() as u64) * SIGNATURE_US),

        Commits(_) | LaterEdits(_) => (Class::Errands, 0),
        NewerSet(it) => (
            Class::Errands,
            (1 + it.approvals.len() as u64) * SIGNATURE_US,
        ),
        Installed(_) | WantSeal(_) => (Class::Errands, PACKET_US + SIGNATURE_US),
        RecoveryRequest { .. } | RecoveryResponse(_) | Snapshots(_) => {
            (Class::Errands, PACKET_US + 2 * SIGNATURE_US)
        }
        WantProposal(_)
        | WantBatches(_)
        | WantOutlined(_)
        | WantAcknowledged(_)
        | WantSeals(_)
        | WantSnapshots { .. }
        | WantInstalled { .. } => (Class::Errands, PACKET_US + LOOK_UP_US),
        // Another thread serves it, below all of this in priority.
        HistoryRequest(_) => (Class::Errands, 2 * PACKET_US),
        Summary(it) => (
            Class::Errands,
            LOOK_UP_US + it.slots.len() as u64 * PACKET_US,
        ),
        WantCommits(_) | WantLaterEdits { .. } => {
            (Class::Errands, trellis_ledger::MAX_WINDOW * LOOK_UP_US / 2)
        }
    }
}
