//! What the scenarios share.

use trellis_ledger::{Domain, Hash};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{Stage, Tuning};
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

/// The window of a network that is founded with the default charter.
pub const WINDOW: u64 = 12;

/// Lets the network set its own pace, over links that are long enough for several slots to be under way at once.
pub fn overlapping(mut plan: Plan) -> Plan {
    (plan.charter.ledger_ms, plan.charter.max_open_slots) = (0, WINDOW as u32);
    plan.graph
        .one_way_ms
        .iter_mut()
        .for_each(|from| from.fill(40));
    plan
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

/// `plan` at the pace that networks have by default: slots overlap, and ledgers rest while there is nothing to do.
pub fn at_default_pace(plan: Plan) -> Plan {
    let mut plan = overlapping(plan);
    plan.tuning.rest_ms = Tuning::default().rest_ms;
    plan
}

/// Plays `scenario` with one slot at a time, as `plan` has it, and then with slots that overlap.
pub fn play_at_both_paces(plan: Plan, scenario: impl Fn(&mut World) -> Result<(), Broken>) {
    play(plan.clone(), &scenario);
    play(at_default_pace(plan), &scenario);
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

/// The public order of leaders, among firms of one validator and equal weight.
pub fn schedule(network: &Hash, sequence: u64, firms: usize) -> Vec<usize> {
    let (mut left, weight) = (Vec::from_iter(0..firms), firms as u64 + 1);
    let draw = |place| {
        Domain::new("trellis/leaders")
            .hash_of(&(network, sequence, place as u64))
            .0
    };
    let word = |place| u64::from_le_bytes(draw(place)[..8].try_into().unwrap());
    (0..firms)
        .map(|place| {
            left.remove(((word(place) >> 16) % (weight * left.len() as u64) / weight) as usize)
        })
        .collect()
}
