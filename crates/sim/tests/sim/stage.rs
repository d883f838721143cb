//! What the scenarios share.

use trellis_ledger::{Domain, Hash};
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

/// The window of a network that is founded with the default charter.
pub const WINDOW: u64 = 12;

/// Makes the links long enough for several slots to be under way at once, whenever there is work for them.
pub fn far_apart(mut plan: Plan) -> Plan {
    plan.graph
        .one_way_ms
        .iter_mut()
        .for_each(|from| from.fill(40));
    plan
}

/// Keeps several slots under way all the time.
pub fn overlapping(plan: Plan) -> Plan {
    match plan.payment_gap_ms {
        Some(gap_ms) => far_apart(Plan {
            payment_gap_ms: Some(gap_ms.min(20)),
            ..plan
        }),
        None => far_apart(never_resting(plan)),
    }
}

/// An idle network rests, and closes a ledger only every 8 s. This makes it go on as a busy one does. It is for scenarios
/// that need many ledgers, and in which drawn payments would get in the way or could not keep every slot busy.
pub fn never_resting(mut plan: Plan) -> Plan {
    plan.tuning.rest_ms = 0;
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

/// `plan` for a network whose firms have chosen to close a ledger only every `ledger_ms`, one at a time.
pub fn spaced(mut plan: Plan, ledger_ms: u64) -> Plan {
    (plan.charter.ledger_ms, plan.charter.max_open_slots) = (ledger_ms, 1);
    plan
}

/// Plays `scenario` with several slots under way at once, and then with one slot at a time.
pub fn play_at_both_paces(plan: Plan, scenario: impl Fn(&mut World) -> Result<(), Broken>) {
    play(far_apart(plan.clone()), &scenario);
    play(spaced(plan, 500), &scenario);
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
