//! Who is promised what at this point of a run, and so which losses may be drawn.
//!
//! [`crate::guarantees`] has the rules. This module supplies the facts: which maps there have been, and what each
//! machine has lost.

use std::sync::Arc;

use trellis_ledger::trust::{Restarts, Roster};
use trellis_ledger::{Backed, Seal};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::MapHistory;

use super::World;
use crate::guarantees::{Losses, MapInForce};
use crate::machine::Machine;

/// The nodes that must make progress, and those whose operators must first override their amnesia.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Due {
    pub nodes: NodeSet,
    pub overrides: NodeSet,
}

impl World {
    /// Holds every honest node to the promises, although the liars exceed what the map is safe against. It is for the
    /// controls, which show that the oracles notice a fork.
    pub fn go_beyond_the_margins(&mut self) {
        self.intertwined = self.all_nodes() - self.plan.liar_set();
    }

    /// From now on no node is held to the promises, so that a scenario can go on past a fault beyond the margin.
    pub fn waive_promises(&mut self) {
        self.intertwined = NodeSet::EMPTY;
    }

    pub(super) fn all_nodes(&self) -> NodeSet {
        self.roster.fbas().nodes()
    }

    /// The liars, and any nodes that they could mislead because they are more than the safety check allows for.
    pub(super) fn unprotected(&self) -> NodeSet {
        self.all_nodes() - self.intertwined
    }

    /// `liars`, and all whom they could mislead. A node may be at any ledger, so every map so far counts.
    pub(super) fn with_the_misled(&self, liars: NodeSet) -> NodeSet {
        let misled = |liars, map: &MapInForce| self.all_nodes() - map.intertwined(liars);
        let more = self.past_maps.iter().fold(liars, misled);
        if more == liars || self.past_maps.len() == 1 {
            more
        } else {
            self.with_the_misled(more)
        }
    }

    /// Whether everyone stays safe if these nodes contradict themselves too. That spends some of the safety margin.
    pub(super) fn is_safe_if_contradicted_by(&self, nodes: NodeSet) -> bool {
        let liars = self.unprotected() | self.losses().unaware | nodes;
        // A node that counts itself and the liars as a whole slice could not tell that it has gone backward.
        let is_captive = |node| {
            self.past_maps
                .iter()
                .any(|map| map.fbas.satisfies(node, &liars))
        };
        self.with_the_misled(liars) == liars && !(liars & self.intertwined).iter().any(is_captive)
    }

    pub(super) fn losses(&self) -> Losses {
        let those = |test: &dyn Fn(&Machine) -> bool| -> NodeSet {
            let chosen = self.machines.iter().filter(|machine| test(machine));
            chosen.map(|machine| machine.node).collect()
        };
        let down = those(&|machine| machine.fault_state.departed);
        let active = (self.intertwined & self.current_map().members) - down;
        let closed = active
            .iter()
            .map(|node| self.machines[node.index()].record.closed);
        let slowest = closed.min().unwrap_or(0);
        let validators = self.roster.validators();
        let may_still_mislead = |machine: &Machine| {
            machine
                .fault_state
                .forgot_through
                .is_some_and(|slot| slowest < slot)
                || (validators.contains(machine.node) && machine.has_amnesia())
        };
        Losses {
            down,
            amnesiac: those(&Machine::has_amnesia) & self.intertwined,
            unaware: those(&|it| it.fault_state.forgot_unawares && may_still_mislead(it))
                & self.intertwined,
            damaged: those(&|machine| machine.fault_state.damaged),
        }
    }

    pub(super) fn current_map(&self) -> &MapInForce {
        self.past_maps.last().expect("the genesis has a map")
    }

    /// Overrides are used only where the network cannot go on without them, and the safety margin has room.
    pub(super) fn due_with_operators(&mut self, losses: Losses) -> Due {
        let (nodes, overrides) = (self.due(losses, false), losses.amnesiac - losses.down);
        let voters = overrides & self.roster.validators();
        if nodes.is_empty() && !voters.is_empty() && self.is_safe_if_contradicted_by(voters) {
            let nodes = self.due(losses, true);
            let overrides = voters & nodes;
            return self.with_former_validators(Due { nodes, overrides }, losses);
        }
        Due {
            nodes,
            overrides: NodeSet::EMPTY,
        }
    }

    /// `due` counts on every override, also that of a validator whom others need only to get past an old map. Such a one
    /// gets its override if it is needed and the margin has room. Without room, nothing is due that depends on it.
    fn with_former_validators(&mut self, due: Due, losses: Losses) -> Due {
        let old_maps = self.past_maps.iter().rev().skip(1);
        let validators = old_maps.fold(NodeSet::EMPTY, |all, map| all | map.validators);
        let former = (losses.amnesiac - losses.down - due.overrides) & validators;
        if due.nodes.is_empty() || former.is_empty() {
            return due;
        }
        let still_silent = Losses {
            amnesiac: former,
            ..losses.overridden()
        };
        let (nodes, overrides) = (self.due(still_silent, false), due.overrides | former);
        match nodes != due.nodes && self.is_safe_if_contradicted_by(overrides) {
            true => Due { overrides, ..due },
            false => Due { nodes, ..due },
        }
    }

    /// The nodes that must make progress in spite of `losses`. Each has to get past every old map first.
    pub(super) fn due(&mut self, losses: Losses, overridden: bool) -> NodeSet {
        let (liars, current) = (self.unprotected(), self.current_map().clone());
        if !current.keeps_history(liars, losses) {
            return NodeSet::EMPTY;
        }
        let losses = if overridden {
            losses.overridden()
        } else {
            losses
        };
        let mut able = self.intertwined - losses.down;
        loop {
            let mut left = able;
            for (map, change) in self.past_maps.clone().iter().zip(self.map_changes()) {
                let has_closed =
                    |node: &NodeId| self.machines[node.index()].record.closed >= change;
                let past: NodeSet = (left - losses.damaged).iter().filter(has_closed).collect();
                if past != left {
                    let sealed = past | self.sealers_known_to(past, change);
                    let working = map.working(left, liars, losses, sealed);
                    let freed = self.freed_by_own_edit(map, change, sealed)
                        | self.freed_by_commits(past, change, sealed);
                    left = past | working | (left & freed);
                }
            }
            // A key that has left the map closes no more ledgers, but can still seal the old ones.
            let working = current.working(left, liars, losses, NodeSet::EMPTY) & current.members;
            left = working | (left - current.members);
            if left == able {
                return working;
            }
            able = left;
        }
    }

    /// The nodes that get past `map`, which ledger `change` ended, by a quorum set that their firm has chosen since.
    fn freed_by_own_edit(&self, map: &MapInForce, change: u64, sealed: NodeSet) -> NodeSet {
        let current = self.current_map();
        if map.validators != current.validators
            || map
                .fbas
                .greatest_quorum(&sealed, &NodeSet::EMPTY)
                .is_empty()
        {
            return NodeSet::EMPTY;
        }
        let is_freed = |node: &NodeId| {
            let firm = &self.roster.firm(*node).name;
            let chosen = self.maps.state.governance().chosen_set(firm);
            chosen.is_some_and(|chosen| chosen.enacted_in >= change)
                && current.fbas.satisfies(*node, &sealed)
        };
        map.members.iter().filter(is_freed).collect()
    }

    /// The nodes that get past ledger `change` although the liars withhold their seals on it, by the commit that some
    /// running node among `holders` keeps.
    fn freed_by_commits(&self, holders: NodeSet, change: u64, sealed: NodeSet) -> NodeSet {
        let freed_by = |holder: NodeId| {
            let history = self.history(holder.index())?;
            let (before, witnesses) = self.witnesses_kept_by(holder.index(), change)??;
            let sealers = sealed
                .iter()
                .filter_map(|it| before.validator(&self.roster.key(it)));
            let witnesses = witnesses | sealers.collect();
            // A partner's later key seals old ledgers too, and counts under the name that it has taken over.
            let later = Roster::new(MapHistory::new(history).map_after(change).ok()??);
            let successors =
                (holders.iter()).filter_map(|it| later.validator(&self.roster.key(it)));
            let names = later.names(&successors.collect());
            let is_succeeded = |it: &NodeId| names.contains(&before.node(*it).name);
            let able = witnesses | before.validators().iter().filter(is_succeeded).collect();
            let is_freed = |node: &NodeId| {
                let own = before.id(&self.roster.key(*node));
                own.is_none_or(|own| before.fbas().satisfies(own, &able))
            };
            Some(NodeSet::from_iter(self.all_nodes().iter().filter(is_freed)))
        };
        let freed = holders.iter().filter_map(freed_by);
        freed.fold(NodeSet::EMPTY, |all, nodes| all | nodes)
    }

    /// The map of ledger `change`, and those whose signatures on a machine's disk prove that ledger, if they do.
    /// The outer `None` is for a machine that is down, or cannot read them.
    pub(super) fn witnesses_kept_by(
        &self,
        at: usize,
        change: u64,
    ) -> Option<Option<(Arc<Roster>, NodeSet)>> {
        let (history, header) = (self.history(at)?, self.header(change));
        let map = MapHistory::new(history.clone())
            .map_after(change - 1)
            .ok()??;
        let restarts = Restarts::new(self.machines[at].restarts.clone());
        let before = restarts.widen(&Arc::new(Roster::new(map)));
        let network = &self.chain.network;
        let backed = Backed {
            header,
            sealers: before.sealers(network, header, &history.seals(change).ok()?),
            commits: &history.commits(change).ok()?,
        };
        let sealed = Some(backed.sealers).filter(|it| before.holds_a_quorum(it));
        let witnesses = backed.witnesses(network, &before).or(sealed);
        Some(witnesses.map(|it| (before, it)))
    }

    /// The nodes whose seals on a ledger some running node among `holders` has.
    fn sealers_known_to(&mut self, holders: NodeSet, sequence: u64) -> NodeSet {
        let mut seals: Vec<Seal> = Vec::new();
        for node in holders.iter() {
            if let Some(process) = &mut self.machines[node.index()].process {
                seals.extend(process.replica.seals(sequence).unwrap_or_default());
            }
        }
        let signers = seals.iter().filter_map(|seal| self.roster.id(&seal.signer));
        signers.collect::<NodeSet>() & self.intertwined
    }
}
