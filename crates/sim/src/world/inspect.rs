//! What a scenario or a campaign can read off a world.

use std::fmt::Write;

use trellis_ledger::{Batch, BatchRef, Hash, Header, SlotId};
use trellis_replica::{Class, Envelope, Replica, Status, Vote};

use super::World;
use crate::tally::Tally;

impl World {
    /// The validators whose votes or batches that machine's scheduler is holding back.
    pub fn held_back_by(&mut self, machine: usize) -> trellis_quorum::NodeSet {
        let offset_ms = self.running(machine).steady_offset_ms;
        let now = self.machines[machine].clock(self.now_ms, offset_ms);
        let shares = self.running(machine).replica.shares(now);
        shares.overdrawn_in(Class::Votes) | shares.overdrawn_in(Class::Lanes)
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The last ledger that any intertwined node has closed.
    pub fn height(&self) -> u64 {
        self.chain.tip().sequence
    }

    /// Of a ledger up to the height.
    pub fn header(&self, sequence: u64) -> &Header {
        &self.chain.headers[sequence as usize]
    }

    /// Of a ledger in the machine's own log, whether or not the machine is held to the promises.
    pub fn header_at(&self, machine: usize, sequence: u64) -> Option<Header> {
        let history = &self.machines[machine].process.as_ref()?.history;
        Some(history.ledger(sequence).ok()??.header.clone())
    }

    /// What a proposal must name to follow `parent`.
    pub fn slot_after(&self, parent: &Header) -> SlotId {
        SlotId::after(self.chain.network, parent)
    }

    /// How a manifest names `batches`, under the map that `machine` has.
    pub fn manifest(&self, machine: usize, batches: &[Batch]) -> Vec<BatchRef> {
        let state = self.replica(machine).map(Replica::state);
        batches
            .iter()
            .filter_map(|batch| state?.refer_to(batch))
            .collect()
    }

    /// How many seals on a ledger the machine has in its log.
    pub fn seals_at(&self, machine: usize, sequence: u64) -> usize {
        let process = self.machines[machine].process.as_ref();
        let seals = process.and_then(|it| it.history.seals(sequence).ok());
        seals.map_or(0, |seals| seals.len())
    }

    /// The bytes of the batches in one ledger, as a machine has stored it.
    pub fn batch_bytes_at(&self, machine: usize, sequence: u64) -> usize {
        let process = self.machines[machine].process.as_ref();
        let ledger = process.and_then(|it| it.history.ledger(sequence).ok()?);
        ledger.map_or(0, |it| it.batches.iter().map(Batch::size).sum())
    }

    /// What the machine would serve to peers and clients. `None` while it is down.
    pub fn history(&self, machine: usize) -> Option<std::sync::Arc<dyn trellis_replica::History>> {
        Some(self.machines[machine].process.as_ref()?.history.clone())
    }

    pub fn machine_count(&self) -> usize {
        self.machines.len()
    }

    /// `None` while the machine is down.
    pub fn replica(&self, machine: usize) -> Option<&Replica> {
        self.machines[machine]
            .process
            .as_ref()
            .map(|process| &process.replica)
    }

    /// The machine's newest statement of each kind in `slot`, as far as they are durable and so have left.
    pub fn durable_statements(&self, machine: usize, slot: u64) -> Vec<Envelope> {
        let Some(process) = &self.machines[machine].process else {
            return Vec::new();
        };
        let all = (process.replica.vote_in(slot).into_iter()).flat_map(Vote::envelopes);
        Vec::from_iter(all.filter(|it| Some(it.position()) <= process.durable_position))
    }

    pub fn status(&self, machine: usize) -> Option<Status> {
        let (machine, process) = (
            &self.machines[machine],
            self.machines[machine].process.as_ref()?,
        );
        Some(
            process
                .replica
                .status(machine.clock(self.now_ms, process.steady_offset_ms)),
        )
    }

    /// In all its runs.
    pub fn snapshots_fetched(&self, machine: usize) -> u64 {
        self.machines[machine].record.snapshots_fetched
    }

    /// The ledgers that the machine has skipped and not yet fetched. There are none while it is down.
    pub fn gaps(&self, machine: usize) -> Vec<std::ops::RangeInclusive<u64>> {
        let process = self.machines[machine].process.as_ref();
        process.map_or_else(Vec::new, |process| process.history.gaps())
    }

    /// How many different statements have left the machine, if it is held to the promises.
    pub fn statements_of(&self, machine: usize) -> u64 {
        self.machines[machine].record.votes.count()
    }

    pub fn tally(&mut self) -> &Tally {
        (0..self.machines.len()).for_each(|machine| self.count_paths(machine));
        (self.tally.ledgers, self.tally.payments_confirmed) =
            (self.height(), self.chain.confirmed.len() as u64);
        &self.tally
    }

    pub fn digest(&self) -> Hash {
        trellis_ledger::Domain::new("trellis-lab/run")
            .hash_of(&(self.fingerprint, self.chain.tip()))
    }

    /// The plan, the last events and where each node stands.
    pub fn account(&self) -> String {
        let mut text = format!(
            "{}\nintertwined: {:?}\n{}",
            self.plan, self.intertwined, self.log
        );
        for (at, machine) in self.machines.iter().enumerate().take(20) {
            let standing = self.status(at).map_or(
                "down".into(),
                |Status {
                     stage,
                     serving,
                     tip,
                     slot,
                     fence,
                     ..
                 }| {
                    format!(
                        "{stage:?}, serving: {serving}, at ledger {}, fence {fence}, {slot:?}",
                        tip.sequence
                    )
                },
            );
            let _ = writeln!(
                text,
                "node {at} ({} {:?}): {standing}",
                machine.name, machine.public
            );
        }
        text
    }
}
