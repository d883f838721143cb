//! What the scenarios share.

use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::Stage;
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Broken, Conduct, Fault, Graph, Plan, World};

/// For scenarios whose course depends on who leads, and on the order of messages.
pub const TWO_SEEDS: [u64; 2] = [0, 1];

pub fn with_liars(seed: u64, graph: Graph, liars: &[(u16, Lie)]) -> Plan {
    let liars = liars
        .iter()
        .map(|(node, lie)| (NodeId(*node), Conduct::Lies(*lie)))
        .collect();
    Plan {
        liars,
        ..Plan::calm(seed, graph)
    }
}

pub fn nodes(numbers: impl IntoIterator<Item = u16>) -> NodeSet {
    numbers.into_iter().map(NodeId).collect()
}

pub fn crash(machines: impl IntoIterator<Item = usize>, disk: Aftermath) -> Fault {
    Fault::Crash {
        machines: machines.into_iter().collect(),
        fuse: None,
        disk,
    }
}

pub fn apart(machine: usize, from: impl IntoIterator<Item = usize>, noticed: bool) -> Fault {
    Fault::Cut {
        pairs: from
            .into_iter()
            .flat_map(|other| [(machine, other), (other, machine)])
            .collect(),
        noticed,
    }
}

/// Plays `scenario` on a network that has closed a few ledgers, and tells the story if a promise is broken.
pub fn play(plan: Plan, scenario: impl FnOnce(&mut World) -> Result<(), Broken>) {
    let mut world = World::new(plan);
    if let Err(broken) = world.close_ledgers(3).and_then(|()| scenario(&mut world)) {
        panic!("{}{broken}", world.account());
    }
}

pub trait Scene {
    fn wait_for(&mut self, what: &str, done: impl FnMut(&World) -> bool) -> Result<(), Broken>;
    fn close_ledgers(&mut self, count: u64) -> Result<(), Broken>;
    /// Crashes the machines, and starts them again at once.
    fn restart(&mut self, machines: impl IntoIterator<Item = usize>, disk: Aftermath);
    fn tip_of(&self, machine: usize) -> Option<u64>;
    fn is_at(&self, machine: usize, stage: Stage) -> bool;
}

impl Scene for World {
    fn wait_for(&mut self, what: &str, done: impl FnMut(&World) -> bool) -> Result<(), Broken> {
        assert!(
            self.run_until(120_000, done)?,
            "{}two minutes passed without {what}",
            self.account()
        );
        Ok(())
    }

    fn close_ledgers(&mut self, count: u64) -> Result<(), Broken> {
        let target = self.height() + count;
        self.wait_for("the ledgers", |world| world.height() >= target)
    }

    fn restart(&mut self, machines: impl IntoIterator<Item = usize>, disk: Aftermath) {
        let fault = self.begin(crash(machines, disk));
        self.end(fault);
    }

    fn tip_of(&self, machine: usize) -> Option<u64> {
        self.replica(machine)
            .map(|replica| replica.state().tip().sequence)
    }

    fn is_at(&self, machine: usize, stage: Stage) -> bool {
        self.status(machine)
            .is_some_and(|status| status.stage == stage)
    }
}
