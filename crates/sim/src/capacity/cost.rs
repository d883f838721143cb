//! What each piece of a node's work costs, in microseconds of one core. The figures come from profiles of real nodes,
//! and `journal/congestion-collapse.md` compares their sum with what such nodes use.

use trellis_ed25519::Effort;

/// Waking up, polling the sockets, and running each component once.
pub const TURN_US: u64 = 60;
/// The kernel's and TLS's work on one packet, in either direction.
pub const PACKET_US: u64 = 21;
/// Decoding a message and handling it, apart from its signatures.
pub const MESSAGE_US: u64 = 5;
/// Encrypting, copying and hashing this many bytes takes a microsecond.
pub const BYTES_A_US: u64 = 250;
/// The write and the system call, and signing whatever called for them. Waiting for the disk comes on top.
pub const SYNC_US: u64 = 80;
/// For the replica's thread to apply one payment of a ledger.
pub const APPLY_US: u64 = 3;
/// For the API to serve one request, which holds all the payments that arrived during a turn.
pub const REQUEST_US: u64 = 200;
/// How long a thread takes to wake when it has a core to itself.
pub const WAKING_US: u64 = 150;

const SIGNATURE_US: u64 = 45;
/// A combined check has a fixed cost, but then costs little for each signature. Small groups are checked without it.
const GROUP_US: u64 = 350;
const GROUPED_SIGNATURE_US: u64 = 4;
const SMALL_GROUP_SIGNATURE_US: u64 = 22;
const INPUT_READ_US: u64 = 2;

pub fn signatures_us(effort: Effort) -> u64 {
    let vectored_us = effort.groups * GROUP_US + effort.grouped * GROUPED_SIGNATURE_US;
    effort.single * SIGNATURE_US + vectored_us.min(effort.grouped * SMALL_GROUP_SIGNATURE_US)
}

/// Checking the signatures of so many payments together, and reading their inputs.
pub fn checks_us(payments: u64) -> u64 {
    let effort = Effort {
        single: 0,
        groups: 1,
        grouped: payments,
    };
    signatures_us(effort) + payments * INPUT_READ_US
}
