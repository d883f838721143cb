//! A replica's settings. None of them can affect safety, except those that say so.

use trellis_ledger::SecretKey;
use trellis_ledger::trust::Restarts;

#[derive(Clone)]
pub struct Config {
    pub key: SecretKey,
    /// Must be fresh at every start: the nonce of the start-up handshake comes from it.
    pub seed: [u8; 32],
    /// Lets a validator with amnesia vote from this slot on, without its fence. It may then contradict itself, and so
    /// counts as a liar in those slots. For an operator whose network cannot go on without this node. It acts once,
    /// and only if it was made after the node had found its loss.
    pub override_amnesia_from: Option<u64>,
    /// The newest version of the protocol that this node says it can run. It stops if the network moves past it.
    pub newest_protocol: u16,
    /// The restarts of the network that the operator has installed. One without a proof can break safety.
    pub restarts: Restarts,
    pub tuning: Tuning,
}

#[derive(Clone, Copy)]
pub struct Tuning {
    /// A round's timeouts leave at least this much to spare, beyond what recent slots have taken.
    pub timeout_margin_ms: u64,
    /// A lane cuts a batch once it holds this much.
    pub cut_bytes: usize,
    /// A lane cuts a batch once its oldest payment has waited this long.
    pub cut_age_ms: u64,
    /// A lane also cuts just in time for the leader's proposal, with this much to spare.
    pub cut_margin_ms: u64,
    /// In a network of this many nodes or more, batches go by way of forwarders.
    pub spread_from_nodes: usize,
    /// The time between overlapping slots, as a percentage of the time that one takes.
    pub slot_interval_percent: u64,
    /// That time is also no less than this many times the mean lateness of our ticks, if the processors are full.
    pub lateness_factor: u64,
    /// What a charter's `ledger_ms` of 0 stands for: the longest gap between ledgers. It keeps close times and presence roughly current.
    pub rest_ms: u64,
    /// The driver begins at most this many turns from one overlapping slot to the next, so that votes which arrive close
    /// together share a sync and a packet. With 0 it takes a turn for each.
    pub ticks_per_slot: u64,
    /// We advise that about this share of the voting firms lead, those nearest to the others. With 100 all do.
    pub central_firms_percent: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            timeout_margin_ms: 100,
            cut_bytes: 64 << 10,
            cut_age_ms: 1_000,
            cut_margin_ms: 20,
            spread_from_nodes: 24,
            slot_interval_percent: 30,
            lateness_factor: 100,
            rest_ms: 8_000,
            ticks_per_slot: 24,
            central_firms_percent: 20,
        }
    }
}
