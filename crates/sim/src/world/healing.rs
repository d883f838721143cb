//! The second half of a run: the faults end, and the intact nodes must get on with their work.
//!
//! Only a quorum is healed. Liars may go on lying, some nodes may stay down, and some links may stay cut.

use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{History, Stage};

use super::World;
use super::margins::Due;
use crate::fault::{Aftermath, Fault};
use crate::guarantees::Losses;
use crate::machine::Machine;
use crate::oracle::{Verdict, ensure};
use crate::tally::RarePath;

/// How long the intact nodes have. It is room for a dozen timeouts of the longest kind.
const RECOVERY_BOUND_MS: u64 = 120_000;
const FRESH_LEDGERS: u64 = 3;
/// How many nodes must confirm a payment that is handed to them. Where no faults were drawn, all must.
const PROBES: usize = 3;
const SEAL_REQUESTS: usize = 10;
/// One each for headers, seals and bodies, and twice that, since it falls back again while it fetches the next run.
const MOST_TRAILING_ROUND_TRIPS: u64 = 6;
const POLL_MS: u64 = 100;
/// How long an operator watches a stall before each attempt to end it.
const OPERATOR_PATIENCE_MS: u64 = 15_000;
/// Every machine that is going to start does so within this time.
const STARTING_MS: u64 = 1_500;

impl World {
    pub fn heal(&mut self) -> Verdict {
        self.healing = true;
        self.faults
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|fault| self.end_within_margins(fault));
        self.machines
            .iter()
            .for_each(|machine| machine.disk.set_fuse(None));
        let Due {
            nodes: due,
            overrides,
        } = self.leave_a_quorum()?;
        self.operators = overrides;
        self.log.record(
            self.now_ms,
            format_args!("healed; progress is due from {due:?}, with overrides at {overrides:?}"),
        );
        if due.is_empty() {
            return self.run_for(5_000);
        }
        if !(self.demand_progress(due)? && self.await_skipped_ledgers(due)?) {
            // An edit that was still under way has changed who is intact.
            return self.heal();
        }
        due.iter().try_for_each(|node| {
            self.attributed_to(node.index(), |world| world.check_history(node.index()))
        })?;
        let reader = self.rng.some_of(due.iter().map(NodeId::index), 1)[0];
        self.attributed_to(reader, |world| world.check_seals(reader))
    }

    /// Under whatever faults there are. It gives up, and returns false, if the trust map changes.
    pub fn demand_progress(&mut self, due: NodeSet) -> Result<bool, crate::Broken> {
        self.healing = true;
        let (healed_ms, target, maps) = (
            self.now_ms,
            self.height() + FRESH_LEDGERS,
            self.past_maps.len(),
        );
        let has_lane = |node: &NodeId| {
            !(self.roster.nodes_of(self.roster.firm_index(*node)) & self.roster.validators())
                .iter()
                .any(|validator| {
                    !self.roster.validators().contains(*node) && !due.contains(validator)
                })
        };
        let count = if self.plan.faults.is_empty() {
            due.len()
        } else {
            PROBES
        };
        let probed = self
            .rng
            .some_of(due.iter().filter(has_lane).map(NodeId::index), count);
        self.clients.probe(probed);
        while let Some((at, lack)) = due
            .iter()
            .find_map(|node| Some((node.0, self.unmet_demand(node, target)?)))
        {
            ensure!(
                self.now_ms < healed_ms + RECOVERY_BOUND_MS,
                Progress,
                "node {at} {lack}, long after the healing"
            );
            if (self.now_ms - healed_ms) % OPERATOR_PATIENCE_MS == OPERATOR_PATIENCE_MS - POLL_MS {
                self.override_where_asked();
            }
            self.send_probes();
            self.run_for(POLL_MS)?;
            if self.past_maps.len() > maps {
                return Ok(false);
            }
        }
        (self.tally.runs_healed, self.tally.slowest_recovery_ms) =
            (1, (self.now_ms - healed_ms, self.plan.seed));
        Ok(true)
    }

    /// In a drawn run, some more nodes go down for good, but never so many that no progress is due.
    fn leave_a_quorum(&mut self) -> Result<Due, crate::Broken> {
        let is_starting = |machine: &Machine| !machine.is_up() && !machine.fault_state.departed;
        if self.past_maps.len() > 1 && self.machines.iter().any(is_starting) {
            // Only a running node can be asked which seals it holds on a change of the map.
            self.run_for(STARTING_MS)?;
        }
        let mut losses = self.losses();
        if self.plan.faults.is_empty() {
            return Ok(Due {
                nodes: self.due(losses, false),
                overrides: NodeSet::EMPTY,
            });
        }
        let departed = losses.down;
        if self.rng.percent(50) {
            losses.down = losses.down | self.plan.liar_set();
        }
        let most_down = self.rng.one_of([0, 0, 1, 3]);
        for node in self.rng.some_of(self.all_nodes().iter(), most_down) {
            let worse = Losses {
                down: losses.down.with(node),
                ..losses
            };
            if !self.due(worse, false).is_empty() {
                losses = worse;
            }
        }
        let due = self.due_with_operators(losses);
        let is_leaving = |at: &usize| (losses.down - departed).contains(self.machines[*at].node);
        let machines: Vec<usize> = (0..self.machines.len()).filter(is_leaving).collect();
        if !machines.is_empty() {
            self.begin(Fault::Crash {
                machines,
                fuse: None,
                disk: Aftermath::Synced,
            });
        }
        if self.rng.percent(25) {
            let whole = due.nodes - losses.amnesiac - losses.unaware - losses.damaged;
            let validators = whole & self.roster.validators();
            if self.plan.seed.is_multiple_of(2) || validators.is_empty() {
                self.leave_links_cut(validators);
            } else {
                self.leave_only_paths(validators);
            }
        }
        Ok(due)
    }

    /// What `docs/operating/lost-disk.md` tells the operator of a node with amnesia to do when the network cannot go on without it.
    fn override_where_asked(&mut self) {
        for at in self.operators.iter().map(NodeId::index) {
            let Some(slot) = self.slot_to_override(at) else {
                continue;
            };
            if self.machines[at].override_amnesia_from != Some(slot) {
                self.log.record(
                    self.now_ms,
                    format_args!("node {at} has its amnesia overridden from slot {slot}"),
                );
                self.tally.reach(RarePath::AmnesiaOverridden);
                self.override_amnesia(at, slot);
                self.crash(at, Aftermath::Kept);
                self.start_soon(at, 1_000);
            }
        }
    }

    /// The slot that the node names. One that says it cannot prove a ledger gets the slot after the last that the other
    /// firms hold. One that says neither gets none.
    fn slot_to_override(&self, at: usize) -> Option<u64> {
        let slot = self.status(at)?.slot;
        let held = self
            .intertwined
            .iter()
            .filter_map(|it| self.replica(it.index()));
        let last_held = held.map(|it| it.state().tip().sequence).max()?;
        (slot.override_amnesia_from).or(slot.cannot_prove.map(|_| last_held + 1))
    }

    /// One validator loses its links to some others, but keeps that to one which can relay.
    fn leave_links_cut(&mut self, validators: NodeSet) {
        let size = self.rng.count(3..=5);
        if let [apart, _relay, others @ ..] =
            &self.rng.some_of(validators.iter().map(NodeId::index), size)[..]
        {
            let pairs = others
                .iter()
                .flat_map(|other| [(*apart, *other), (*other, *apart)])
                .collect();
            let noticed = self.rng.percent(70);
            self.begin(Fault::Cut { pairs, noticed });
        }
    }

    /// What the node has yet to do.
    fn unmet_demand(&self, node: NodeId, target: u64) -> Option<String> {
        let at = node.index();
        let Some(process) = &self.machines[at].process else {
            return Some("is down".into());
        };
        let tip = process.replica.state().tip().sequence;
        if tip < target || !process.replica.is_serving() {
            Some(format!("does not serve ledger {target}"))
        } else if let Some(id) = process.owed.first() {
            Some(format!("still owes an answer for {id:?}"))
        } else if self.clients.is_probing(at) {
            Some("has not confirmed a fresh payment".into())
        } else {
            let votes = self.status(at)?.stage == Stage::Voting
                || (process.replica.may_vote() && self.only_trails(tip));
            (self.roster.validators().contains(node) && !votes).then(|| "does not vote".into())
        }
    }

    /// Where two ledgers or more close within one round trip, as when a validator is its own quorum, a distant node that
    /// nobody needs is always catching up. All that can be asked is that it is free to vote, and that it trails by no
    /// more than one round of fetching takes.
    fn only_trails(&self, tip: u64) -> bool {
        let round_trip_ms = 2 * self.plan.farthest_ms();
        let age_ms = |closed_ms: &u64| self.now_ms - closed_ms;
        let is_outrun = self
            .closed_ms
            .iter()
            .rev()
            .nth(20)
            .is_some_and(|old| age_ms(old) < 10 * round_trip_ms);
        let missed = self.closed_ms.get(tip as usize + 1);
        is_outrun
            && missed.is_none_or(|first| age_ms(first) <= MOST_TRAILING_ROUND_TRIPS * round_trip_ms)
    }

    /// The node can gather a receipt's worth of seals on any ledger, also on one that it or its peers had to fetch.
    /// That takes direct links to those it trusts, and whole logs. Under a changed map, other nodes may be needed.
    fn check_seals(&mut self, at: usize) -> Verdict {
        let is_cut = self
            .faults
            .values()
            .any(|fault| matches!(fault, Fault::Cut { .. }));
        if is_cut
            || self.past_maps.len() > 1
            || self
                .machines
                .iter()
                .any(|machine| machine.fault_state.damaged)
        {
            return Ok(());
        }
        // A node that has only just replayed all its ledgers has none on its disk yet.
        let last = self.machines[at].record.closed.max(1);
        let sequence = self.rng.within(1..=last);
        let (header, roster, node) = (
            self.chain.headers[sequence as usize].clone(),
            self.roster.clone(),
            self.machines[at].node,
        );
        for _ in 0..SEAL_REQUESTS {
            let (incarnation, network) = (self.incarnation(at), self.chain.network);
            let Some(offset_ms) = self
                .process(incarnation)
                .map(|process| process.steady_offset_ms)
            else {
                break;
            };
            let now = self.machines[at].clock(self.now_ms, offset_ms);
            let replica = &mut self.running(at).replica;
            let seals = replica.seals(sequence).and_then(|seals| {
                replica
                    .want_seals(now, sequence, roster.clone())
                    .map(|_| seals)
            });
            if seals.is_ok_and(|seals| {
                roster.convinces(
                    &roster.firm(node).name,
                    &roster.sealers(&network, &header, &seals),
                )
            }) {
                return Ok(());
            }
            self.wake(incarnation, self.now_ms);
            self.run_for(2 * self.plan.farthest_ms() + 200)?;
        }
        ensure!(
            self.past_maps.len() > 1,
            Progress,
            "it gathers too few seals on ledger {sequence} for a receipt"
        );
        Ok(())
    }

    /// The nodes fetch the ledgers that snapshots let them skip. It too returns false if the trust map changes.
    fn await_skipped_ledgers(&mut self, due: NodeSet) -> Result<bool, crate::Broken> {
        let maps = self.past_maps.len();
        let has_changed = |world: &World| world.past_maps.len() > maps;
        let lacking = |world: &World| {
            let mut machines = due.iter().map(NodeId::index);
            machines.find(|at| world.replica(*at).is_none() || !world.gaps(*at).is_empty())
        };
        self.run_until(RECOVERY_BOUND_MS, |world| {
            lacking(world).is_none() || has_changed(world)
        })?;
        if has_changed(self) {
            return Ok(false);
        }
        if let Some(at) = lacking(self) {
            let gaps = self.gaps(at);
            ensure!(false, Durability, "node {at} still lacks ledgers {gaps:?}");
        }
        Ok(true)
    }

    /// Every ledger is in the node's log, whole. One with a damaged disk may not know of that yet.
    fn check_history(&mut self, at: usize) -> Verdict {
        let (closed, damaged) = (
            self.machines[at].record.closed,
            self.machines[at].fault_state.damaged,
        );
        let history: &dyn History = &*self.running(at).history.clone();
        for sequence in 1..=closed {
            match history.ledger(sequence) {
                Ok(Some(ledger)) => {
                    ensure!(
                        ledger.check_body().is_ok(),
                        Durability,
                        "its ledger {sequence} has another's body"
                    );
                    self.chain.check_header(&ledger.header)?;
                }
                other => ensure!(
                    damaged,
                    Durability,
                    "it reads its ledger {sequence} as {other:?}"
                ),
            }
        }
        Ok(())
    }
}
