//! What the state says of the open slots: how they are named, and which proposals are valid in them.

use trellis_quorum::NodeId;

use crate::{Batch, BatchRef, InvalidProposal, Proposal, SecretKey, SlotId, State, Value};

impl State {
    /// Slot `sequence`, which must not be past [`State::last_open_slot`].
    pub fn slot(&self, sequence: u64) -> SlotId {
        SlotId {
            sequence,
            ..self.next_slot()
        }
    }

    pub fn next_slot(&self) -> SlotId {
        SlotId::after(self.network(), self.tip())
    }

    /// The close time of the next ledger, if `value` is agreed for it. Close times always rise.
    pub fn close_time_of(&self, value: &Value) -> u64 {
        value
            .close_time_ms
            .max(self.tip().close_time_ms.saturating_add(1))
    }

    /// Whether the next ledger changes the trust map, if `value` is agreed for it. `batches` are its fresh ones.
    pub fn would_change_map(&self, value: &Value, batches: &[Batch]) -> bool {
        let (mut governance, close_time_ms) =
            (self.governance().clone(), self.close_time_of(value));
        let sequence = self.tip().sequence + 1;
        governance.apply(&self.network, sequence, close_time_ms, batches, self.window);
        governance.roster().hash() != self.tip().trust_map
    }

    /// How a manifest names `batch`. `None` if its author is not a validator.
    pub fn refer_to(&self, batch: &Batch) -> Option<BatchRef> {
        let lane = self.roster().validator(&batch.lane())?.0;
        Some(BatchRef {
            lane,
            number: batch.number(),
            hash: batch.hash(),
        })
    }

    /// A proposal of `batches` for the next slot. Those whose authors are not validators are left out.
    pub fn propose(&self, proposer: &SecretKey, close_time_ms: u64, batches: &[Batch]) -> Proposal {
        let manifest = batches
            .iter()
            .filter_map(|batch| self.refer_to(batch))
            .collect();
        Proposal::sign(proposer, self.next_slot(), close_time_ms, manifest)
    }

    /// Whether the next ledger would take the batch that `entry` names.
    pub fn is_fresh(&self, entry: &BatchRef) -> bool {
        let (roster, lane) = (self.roster(), NodeId(entry.lane));
        lane.index() < roster.node_count() && !self.is_stale(&roster.node(lane).key, entry.number)
    }

    /// What can be checked of a proposal without its batches. For an open slot, the verdict never changes. The
    /// signature is the caller's to check.
    pub fn check_proposal(
        &self,
        Proposal { value, manifest }: &Proposal,
    ) -> Result<(), InvalidProposal> {
        let roster = self.roster();
        let is_open = (self.tip().sequence + 1..=self.last_open_slot()).contains(&value.sequence);
        if !is_open || value.slot() != self.slot(value.sequence) {
            return Err(InvalidProposal::WrongSlot);
        }
        roster
            .validator(&value.proposer)
            .ok_or(InvalidProposal::UnknownProposer)?;
        if value.advice.avoid.len() > roster.node_count() {
            return Err(InvalidProposal::TooLarge);
        }
        let mut last_numbers = vec![0; roster.node_count()];
        for entry in manifest {
            let last = last_numbers.get_mut(usize::from(entry.lane));
            let last = last.filter(|_| roster.validators().contains(NodeId(entry.lane)));
            if std::mem::replace(last.ok_or(InvalidProposal::UnknownLane)?, entry.number)
                >= entry.number
            {
                return Err(InvalidProposal::LaneOrder);
            }
        }
        Ok(())
    }

    /// Whether `batches` are just the fresh ones of `manifest`, and fit a ledger. Their authors' signatures are the
    /// caller's to check.
    ///
    /// Later ledgers only ever turn fresh batches stale. So a manifest that passes at one tip passes at every later
    /// one, up to the ledger before its own.
    pub fn check_batches(
        &self,
        manifest: &[BatchRef],
        batches: &[Batch],
    ) -> Result<(), InvalidProposal> {
        let fresh = manifest
            .iter()
            .filter(|entry| self.is_fresh(entry))
            .map(|entry| Some(*entry));
        if !fresh.eq(batches.iter().map(|batch| self.refer_to(batch))) {
            return Err(InvalidProposal::WrongBatches);
        }
        self.check_ceilings(batches)
    }

    pub fn check_ceilings(&self, batches: &[Batch]) -> Result<(), InvalidProposal> {
        let (roster, charter) = (self.roster(), &self.rulebook().charter);
        let mut firm_bytes = vec![0; roster.map().firms.len()];
        for batch in batches {
            let author = roster
                .validator(&batch.lane())
                .ok_or(InvalidProposal::UnknownLane)?;
            if !batch.is_readable_under(charter.protocol) {
                return Err(InvalidProposal::NewerProtocol);
            }
            firm_bytes[roster.firm_index(author)] += batch.size() as u64;
        }
        let over = (firm_bytes.iter().zip(&roster.map().firms))
            .any(|(bytes, firm)| *bytes > self.rulebook().ceiling_of(&firm.name))
            || firm_bytes.iter().sum::<u64>() > charter.max_ledger_bytes;
        if over {
            Err(InvalidProposal::TooLarge)
        } else {
            Ok(())
        }
    }
}
