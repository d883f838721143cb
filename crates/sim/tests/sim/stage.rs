//! What the scenarios share.

use std::ops::Range;
use std::panic::resume_unwind;
use std::thread;

use trellis_ledger::{Proposal, SlotId};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{Envelope, Message, Outline, Stage};
use trellis_scp::{Ballot, Kind, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::meter::Readings;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Conduct, Fault, Graph, Plan, World};

/// For scenarios whose course depends on who leads, and on the order of messages.
pub const TWO_SEEDS: [u64; 2] = [0, 1];

/// Plays every case, on a few threads. It fails with the message of a case that failed.
pub fn side_by_side<T: Send>(cases: impl IntoIterator<Item = T>, play: impl Fn(T) + Sync) {
    const THREADS: usize = 4;
    let left = parking_lot::Mutex::new(Vec::from_iter(cases).into_iter());
    let work = || std::iter::from_fn(|| left.lock().next()).for_each(&play);
    thread::scope(|scope| {
        for thread in [(); THREADS].map(|()| scope.spawn(work)) {
            thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        }
    });
}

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

pub fn slow_disks(
    machines: impl IntoIterator<Item = usize>,
    sync_ms: u64,
    per_mille: u64,
) -> Fault {
    Fault::SlowDisk {
        machines: machines.into_iter().collect(),
        sync_ms,
        per_mille,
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

/// Slots begin 4 s apart, as they do where machines or links are very slow. A scenario can then act between two of them.
pub fn crawling(mut plan: Plan) -> Plan {
    plan.tuning.slot_interval_percent = 1_000_000;
    plan
}

/// `plan` for a network that runs one slot at a time, and closes a ledger every `ledger_ms` while it is idle.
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
    /// Its last durable ledger.
    fn tip_of(&self, machine: usize) -> Option<u64>;
    fn is_at(&self, machine: usize, stage: Stage) -> bool;
    /// Who leads a round of `slot`, if that is open anywhere.
    fn leader_of(&self, slot: u64, round: u32) -> Option<usize>;
    /// Runs until a slot has just opened whose first leaders pass `test`, and returns it.
    fn await_slot_led_by(&mut self, test: impl Fn([usize; 4]) -> bool) -> Result<u64, Broken>;
    /// Runs until every machine has closed the ledger before `slot`, and the network has come to rest.
    fn rest_before(&mut self, slot: u64) -> Result<(), Broken>;
    /// The machine's newest statement of a kind in `slot`.
    fn said(&self, machine: usize, slot: u64, kind: Kind) -> Option<Statement>;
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
        self.history(machine).map(|history| history.tip())
    }

    fn is_at(&self, machine: usize, stage: Stage) -> bool {
        self.status(machine)
            .is_some_and(|status| status.stage == stage)
    }

    fn leader_of(&self, slot: u64, round: u32) -> Option<usize> {
        let open = (0..self.machine_count()).find_map(|machine| self.replica(machine)?.slot(slot));
        Some(open?.leader_of(round).index())
    }

    fn await_slot_led_by(&mut self, test: impl Fn([usize; 4]) -> bool) -> Result<u64, Broken> {
        for slot in (self.height() + WINDOW + 1..).take(500) {
            self.wait_for("the slot to open", |it| it.leader_of(slot, 1).is_some())?;
            if test([1, 2, 3, 4].map(|round| self.leader_of(slot, round).unwrap())) {
                return Ok(slot);
            }
        }
        panic!("{}no slot had such leaders", self.account());
    }

    fn rest_before(&mut self, slot: u64) -> Result<(), Broken> {
        self.wait_for("the slot", |it| it.height() == slot - 1)?;
        self.run_for(2_000)?;
        assert!((0..self.machine_count()).all(|at| self.tip_of(at) == Some(slot - 1)));
        Ok(())
    }

    fn said(&self, machine: usize, slot: u64, kind: Kind) -> Option<Statement> {
        let statements = self.durable_statements(machine, slot).into_iter();
        statements
            .map(|it| it.statement)
            .find(|it| it.kind() == kind)
    }
}

/// Says `statement` in the liar's name, with a bad signature. Its own link vouches for that, but nobody can relay it, put
/// it in a certificate or keep it as evidence.
pub fn whisper(world: &mut World, liar: usize, to: &[usize], slot: u64, statement: Statement) {
    let network = world.slot_after(world.header(0)).network;
    let said = Envelope::sign(&network, &test_key("junk"), slot, 0, statement);
    let node = test_key(&name_of(world, liar)).public();
    world.forge(liar, to, Message::Statement(Envelope { node, ..said }));
}

/// The same with a good signature.
pub fn declare(world: &mut World, liar: usize, to: &[usize], slot: u64, statement: Statement) {
    let network = world.slot_after(world.header(0)).network;
    let (key, serial) = (test_key(&name_of(world, liar)), world.now_ms() as u32);
    let said = Envelope::sign(&network, &key, slot, serial, statement);
    world.forge(liar, to, Message::Statement(said));
}

/// Sends an empty proposal of the liar's, whose close time is `after_ms` past the tip's.
pub fn offer(world: &mut World, liar: usize, to: &[usize], sequence: u64, after_ms: u64) -> Value {
    let tip = world.header(world.height());
    let slot = SlotId {
        sequence,
        ..world.slot_after(tip)
    };
    let key = test_key(&name_of(world, liar));
    let proposal = Proposal::sign(&key, slot, tip.close_time_ms + after_ms, Vec::new());
    let value = Value(proposal.value.hash().0);
    world.forge(liar, to, Message::Proposal(proposal));
    value
}

/// Cuts every link but those between the hub of a star and its spokes.
pub fn only_links(world: &World, stars: &[(usize, &[usize])]) -> Fault {
    let joins = |a, b| {
        stars
            .iter()
            .any(|(hub, spokes)| *hub == a && spokes.contains(&b))
    };
    let machines = || 0..world.machine_count();
    let pairs = machines().flat_map(|from| machines().map(move |to| (from, to)));
    Fault::Cut {
        pairs: Vec::from_iter(pairs.filter(|&(a, b)| a != b && !joins(a, b) && !joins(b, a))),
        noticed: false,
    }
}

/// The proposal in `message`, whether that has its outline or all of it.
pub fn proposal_in(message: &Message) -> Option<Outline> {
    match message {
        Message::Outline(outline) => Some(outline.clone()),
        Message::Proposal(proposal) => Some(Outline::of(proposal)),
        _ => None,
    }
}

pub fn prepare(round: u32, value: Value) -> Statement {
    Statement::Prepare(Ballot { round, value })
}

pub fn name_of(world: &World, machine: usize) -> String {
    let mut nodes = world.map().firms.iter().flat_map(|firm| &firm.nodes);
    nodes.nth(machine).unwrap().name.clone()
}

/// How many messages `machines` have sent, by these readings of the meter.
pub fn sent_by(readings: &Readings, machines: Range<usize>) -> u64 {
    let flows = readings.traffic[machines]
        .iter()
        .flat_map(|it| it.sent.values());
    flows.map(|flow| flow.messages).sum()
}

#[test]
fn side_by_side_plays_each_case_once() {
    let played = parking_lot::Mutex::new(Vec::new());
    side_by_side(0..100, |case| played.lock().push(case));
    let mut played = played.into_inner();
    played.sort_unstable();
    assert_eq!(played, Vec::from_iter(0..100));
}

#[test]
#[should_panic(expected = "case 99")]
fn side_by_side_fails_with_any_case() {
    side_by_side(0..100, |case| assert!(case < 99, "case {case}"));
}
