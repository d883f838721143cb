//! After the faults: messages among the nodes that are owed progress arrive at once, and each repairs the others.

use rand::RngExt;
use trellis_scp::QUICK_ROUNDS;

use super::maps::{Mask, members};
use super::network::Network;
use super::node::{bit, value};

/// Each node then proposes a new value, numbered from here, that every clock allows.
const FRESH_VALUES: usize = 16;

impl Network<'_> {
    /// Fails the run unless every node that is owed progress externalizes. Returns whether any had yet to.
    pub fn heal(&mut self) -> bool {
        self.live = self.choose_quorum();
        self.trace(|| format!("healing {:?}", Vec::from_iter(members(self.live))));
        if self.undecided() == 0 {
            return false;
        }
        self.supply_bodies();
        // The round that is under way may be lost, and so may those whose leaders still seem to be down.
        let rounds = self.nodes.iter().map(|it| it.slot.requested());
        let leaders = self.nodes.iter().map(|it| it.config.leaders.len());
        let last_round = rounds.fold(QUICK_ROUNDS, u32::max) + 1 + leaders.max().unwrap() as u32;
        let is_lying = self.rng.random_bool(0.5);
        loop {
            self.repair_all();
            if is_lying {
                self.lie();
                self.lie();
            }
            self.settle();
            let undecided = self.undecided();
            if undecided == 0 {
                return true;
            }
            let is_in_time = members(undecided).all(|it| self.nodes[it].slot.round() <= last_round);
            if !(is_in_time && self.wait()) {
                let state =
                    |at: usize| (at, self.nodes[at].slot.phase(), self.nodes[at].slot.round());
                let states = Vec::from_iter(members(undecided).map(state));
                self.fail(format!("wedge at {states:?}"));
                return true;
            }
        }
    }

    /// The survivors of a restart if it can go ahead, or else a quorum. Often that has no node to spare.
    fn choose_quorum(&mut self) -> Mask {
        let signing = members(self.live).filter(|it| self.nodes[*it].config.may_sign);
        let mut live: Mask = signing.map(|it| 1 << it).sum();
        if let Some(restart) = &self.setting.restart
            && restart.survivors & !live == 0
            && self.setting.is_within_margin()
        {
            members(restart.survivors).for_each(|at| self.install_restart(at));
            return restart.survivors;
        }
        members(live)
            .filter(|it| self.nodes[*it].has_installed_restart)
            .for_each(|it| live &= !(1 << it));
        for _ in 0..self.rng.random_range(0..8) {
            let fewer = live & !(1 << self.rng.random_range(0..self.nodes.len()));
            if self.setting.owed_progress(fewer) != 0 {
                live = fewer;
            }
        }
        self.setting.owed_progress(live)
    }

    /// Only the bodies that one of these nodes has synced can be had, and no clock need ever allow them.
    fn supply_bodies(&mut self) {
        let synced = members(self.live).fold(0, |all, at| all | self.nodes[at].synced_bodies);
        let fresh = !(bit(value(FRESH_VALUES)) - 1);
        for at in members(self.live) {
            let node = &mut self.nodes[at];
            node.bodies.held = synced | fresh;
            node.bodies.timely |= fresh;
            node.proposal = value(FRESH_VALUES + at);
            self.advance(at);
        }
    }

    fn undecided(&self) -> Mask {
        let undecided = members(self.live).filter(|at| self.nodes[*at].result().is_none());
        undecided.map(|at| 1 << at).sum()
    }

    /// Goes on until nobody learns of another certificate.
    fn repair_all(&mut self) {
        let mut told = Vec::new();
        loop {
            let progress = Vec::from_iter(self.nodes.iter().map(|it| it.slot.progress()));
            if progress == told {
                return;
            }
            for to in members(self.undecided()) {
                members(self.live & !(1 << to)).for_each(|from| self.repair(from, to));
            }
            self.settle();
            told = progress;
        }
    }

    fn settle(&mut self) {
        while let Some(at) = members(self.undecided()).find(|at| !self.in_flight[*at].is_empty()) {
            for at in members(self.undecided() >> at << at) {
                for message in std::mem::take(&mut self.in_flight[at]) {
                    self.deliver(at, message);
                }
                self.advance(at);
            }
        }
    }

    /// Lets time pass until the first timer fires. Returns false if there is none.
    fn wait(&mut self) -> bool {
        let nodes = members(self.live).map(|at| &self.nodes[at]);
        let waits = nodes.filter_map(|it| Some(it.deadline()?.saturating_sub(it.now_ms)));
        let Some(wait_ms) = waits.min() else {
            return false;
        };
        self.trace(|| format!("{wait_ms} ms pass"));
        for at in members(self.live) {
            self.nodes[at].now_ms += wait_ms;
            self.advance(at);
        }
        true
    }
}
