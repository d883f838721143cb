//! From a decided value to a durable ledger, and on to the next slot.

use std::sync::Arc;

use trellis_ledger::{Applied, Batch, Checked, Ledger, Proposal, PublicKey};

use super::OpenSlot;
use crate::seat::Seat;
use crate::{Effect, Halt, Now, Replica};

/// How many closed ledgers stay in memory for peers that are a step behind. Others fetch history.
pub(super) const LAST_LEDGERS: usize = 3;
/// Even back to back. A validator that is its own quorum would otherwise close ledgers without ever ending its turn.
pub(crate) const SHORTEST_LEDGER_MS: u64 = 10;
/// A proposal that reached us is taken to have been made no longer ago than this, whatever its close time says.
const LONGEST_WAY_MS: u64 = 1_000;
/// Clocks that differ by less than this are all believed, so that lanes can tell when a leader will propose.
const USUAL_SKEW_MS: u64 = 200;

/// All that applying the decided value needs.
pub(super) struct Decided {
    proposal: Proposal,
    batches: Vec<Batch>,
    checked: Vec<Checked>,
    arrived_ms: u64,
}

impl Replica {
    pub(super) fn decided_body(&mut self) -> Option<Decided> {
        let body = self
            .open
            .bodies
            .get(&self.decided_value()?)
            .filter(|body| body.is_valid())?;
        let Some(checked) = self.pool.checks(&body.proposal.manifest) else {
            if !std::mem::replace(&mut self.open.hurried, true) {
                self.effects.push(Effect::HurryChecks);
            }
            return None;
        };
        let batches = self.pool.batches(&body.proposal.manifest)?;
        Some(Decided {
            proposal: body.proposal.clone(),
            batches,
            checked,
            arrived_ms: body.arrived_ms,
        })
    }

    /// Whether the open slot needs nothing more from the network.
    pub(crate) fn holds_decided_body(&self) -> bool {
        let body = self
            .decided_value()
            .and_then(|value| self.open.bodies.get(&value));
        body.is_some_and(|body| body.is_valid())
    }

    pub(super) fn close(&mut self, now: Now, decided: Decided) -> Result<(), Halt> {
        let Decided {
            proposal,
            batches,
            checked,
            arrived_ms,
        } = decided;
        let storage = &mut self.storage;
        let (ledger, applied) =
            self.state
                .close(&self.genesis, proposal, batches, &checked, |number| {
                    storage.output(number)
                })?;
        self.counters.ledgers_agreed += 1;
        self.counters.first_ballot_ledgers += u64::from(self.open.scp.decided_on_first_ballot());
        self.log_if_slow(now, &ledger, arrived_ms);
        self.judge_leaders(now, &ledger, arrived_ms);
        let withholders = self.find_withholders(ledger.header.sequence);
        self.pool.judge_lanes(withholders);
        self.can_lead = self.open.voting;
        self.append(now, ledger, applied, Some(arrived_ms))?;
        self.announce_tip(now)?;
        self.forget_forgeries(now);
        self.tell_lanes_left_out();
        self.update_leaders(now);
        Ok(())
    }

    /// Says where the time went in a slot that needed a second leader or a second ballot.
    fn log_if_slow(&self, now: Now, ledger: &Ledger, arrived_ms: u64) {
        let (open, roster, proposer) = (
            &self.open,
            &self.seat.roster,
            ledger.proposal.value.proposer,
        );
        if !open.scp.decided_on_first_ballot() || proposer != self.key_of(open.leaders[0]) {
            tracing::info!(
                ledger = ledger.header.sequence,
                expected = roster.node(open.leaders[0]).name,
                proposer = roster.id(&proposer).map(|node| &roster.node(node).name),
                proposals = open.bodies.len(),
                round = open.scp.round(),
                counter = open.scp.counter(),
                proposal_after_due_ms = arrived_ms as i64 - open.due_ms as i64,
                decided_after_due_ms = now.steady_ms as i64 - open.due_ms as i64,
                "a slow slot"
            );
        }
    }

    /// Takes in a ledger that `state` has just applied, agreed or fetched, and opens the next slot.
    pub(crate) fn append(
        &mut self,
        now: Now,
        ledger: Ledger,
        applied: Applied,
        proposed_ms: Option<u64>,
    ) -> Result<(), Halt> {
        self.storage.append_ledger(&ledger, &applied, &self.state)?;
        self.must_sync_log = true;
        self.counters.payments_confirmed += applied.confirmations.len() as u64;
        self.paths = self.paths | self.open.scp.paths();
        self.tip_roster = self.seat.roster.clone();
        if self.state.roster().hash() != self.seat.roster.hash() {
            self.seat = Seat::new(self.state.roster().clone(), &self.key);
            self.peers.renumber(&self.seat.roster);
            self.change_seals
                .note(now, ledger.header.sequence, self.tip_roster.clone());
            let is_member = |key: &PublicKey| {
                self.seat
                    .roster
                    .id(key)
                    .or(self.tip_roster.id(key))
                    .is_some()
            };
            self.memory
                .forget_retired(ledger.header.sequence, is_member);
            self.effects.push(Effect::Roster(self.seat.roster.clone()));
        }
        self.recent
            .push(&ledger.header, applied.confirmations, &self.genesis.charter);
        self.pool.sweep(&self.state);
        self.settle_pending(now, &ledger)?;
        self.catch_up.tip_moved(&ledger.header);

        let ledger = Arc::new(ledger);
        self.effects.push(Effect::Closed(ledger.clone()));
        self.last_ledgers.push_front(ledger);
        self.last_ledgers.truncate(LAST_LEDGERS);
        self.open_next(now, proposed_ms);
        Ok(())
    }

    fn open_next(&mut self, now: Now, proposed_ms: Option<u64>) {
        // Timing from the close time keeps all nodes in step. The bounds keep a wrong clock, ours or the leader's,
        // from hurrying or holding up the next slot.
        let ledger_ms = self
            .genesis
            .charter
            .ledger_ms
            .max(SHORTEST_LEDGER_MS)
            .max(self.gentle_ledger_ms(now));
        let by_clock = (now.steady_ms + ledger_ms)
            .saturating_add(self.state.tip().close_time_ms)
            .saturating_sub(now.wall_ms);
        let by_arrival = proposed_ms.unwrap_or(now.steady_ms) + ledger_ms;
        let latest = by_arrival + USUAL_SKEW_MS.min(ledger_ms / 10);
        let earliest = proposed_ms.map_or(0, |_| by_arrival.saturating_sub(LONGEST_WAY_MS));
        let due_ms = by_clock.clamp(earliest, latest).max(now.steady_ms);

        self.open = OpenSlot::new(&self.state, &self.seat, &self.config.tuning, due_ms, now);
        self.restart_scp(now);
        let sequence = self.open.sequence;
        let arrived: Vec<_> = self
            .early_proposals
            .extract_if(.., |_, early| early.value.sequence <= sequence)
            .collect();
        for (_, proposal) in arrived {
            self.admit_proposal(now, proposal);
        }
    }
}
