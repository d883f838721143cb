//! A burst is taken on before any queue can show it. The other firms' payments must not wait behind it.

use trellis_ledger::{Batch, Charter};
use trellis_replica::Message;
use trellis_sim::network::{Network, test_key};
use trellis_sim::{Aftermath, Fault, Graph, Hardware, Load, Plan, World, spend_spare_output};

use crate::stage::{apart, crash, name_of};

const MOST_MS: u64 = 5_000;
const BURST: usize = 18_000;
const BURSTS: usize = 3;
/// Two firms of the top tier, by their validators.
const FIRM_OF_THREE: usize = 1;
const FIRM_OF_ONE: usize = 3;
/// The other firms' payments a second, and the outputs that are kept for them.
const RATE: u64 = 700;
const KEPT: usize = 60 * RATE as usize;

struct Run {
    world: World,
    /// The nodes of the firm that bursts.
    firm: Vec<usize>,
    /// Whether it lies, and puts each burst into its lane at once.
    ignores_limit: bool,
    others: Load,
}

fn start(firm: usize) -> Run {
    start_with(firm, 0)
}

/// `small.toml`, after the other firms have paid for five seconds.
fn start_with(firm: usize, ledger_ms: u64) -> Run {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let mut world = World::new(Plan {
        charter: Charter {
            ledger_ms,
            ..network.staged_charter()
        },
        hardware: Some(Hardware {
            packet_bytes: 60_000,
            ..Hardware::default()
        }),
        payment_gap_ms: None,
        spare_outputs: KEPT + BURSTS * BURST,
        large_files: true,
        work_ms: 1,
        ..Plan::calm(1, Graph::of_network(&network).unwrap())
    });
    let firm = Vec::from_iter(network.nodes_of(firm));
    let shares = (0..).zip(network.shares_of_load());
    let shares = shares.map(|(node, share)| share * u64::from(!firm.contains(&node)));
    let mut others = Load::new(1, RATE, shares);
    others.declares_retries = true;
    world.run_for(5_000).unwrap();
    others.run(&mut world, 5_000).unwrap();
    Run {
        world,
        firm,
        ignores_limit: false,
        others,
    }
}

impl Run {
    /// Leaves the machines enough to confirm about 3,000 payments a second.
    fn starve(&mut self) {
        self.world.begin(Fault::Starve {
            machines: Vec::from_iter(0..self.world.machine_count()),
            millicores: 56,
        });
        self.pass(3_000);
    }

    fn pass(&mut self, ms: u64) {
        self.others.run(&mut self.world, ms).unwrap();
    }

    fn burst(&mut self, number: usize) {
        let world = &mut self.world;
        let network = world.slot_after(world.header(0)).network;
        let wall_ms = world.header(0).close_time_ms + world.now_ms();
        let outputs = (KEPT + number * BURST..).take(BURST);
        let payments = outputs.map(|it| spend_spare_output(&network, it, wall_ms + 100_000));
        if !self.ignores_limit {
            for (payment, machine) in payments.zip(self.firm.iter().cycle()) {
                world.submit(*machine, payment);
            }
            return;
        }
        let (liar, payments) = (self.firm[0], Vec::from_iter(payments));
        let key = test_key(&name_of(world, liar));
        let others = Vec::from_iter((0..world.machine_count()).filter(|it| *it != liar));
        for (number, part) in (wall_ms..).zip(payments.chunks(1_000)) {
            let bytes = Vec::from_iter(part.iter().flat_map(|it| it.bytes().to_vec()));
            let batch = Batch::sign(&network, &key, number, Vec::new(), bytes).unwrap();
            world.forge(liar, &others, Message::Batch(batch));
        }
    }

    /// The firm's nodes are sent a burst every 3 s. Returns the p99 of the other firms' payments that fell due in each 3 s.
    fn p99s_ms_beside_bursts(&mut self) -> [u64; BURSTS + 1] {
        let began_ms = self.world.now_ms();
        for burst in 0..BURSTS {
            self.burst(burst);
            self.pass(3_000);
        }
        self.pass(3_000 + MOST_MS + 1);
        let (now_ms, mut all) = (self.world.now_ms(), self.others.take_outcome().waits_ms);
        all.extend((self.others.waiting_since_ms()).map(|since_ms| (since_ms, now_ms - since_ms)));
        std::array::from_fn(|index| {
            let from_ms = began_ms + 3_000 * index as u64;
            let of_then = (all.iter()).filter(|it| (from_ms..from_ms + 3_000).contains(&it.0));
            let mut waits_ms = Vec::from_iter(of_then.map(|it| it.1));
            waits_ms.sort_unstable();
            waits_ms[waits_ms.len() * 99 / 100]
        })
    }

    fn assert_others_are_prompt_beside_bursts(&mut self) {
        let p99s_ms = self.p99s_ms_beside_bursts();
        assert!(
            p99s_ms.iter().all(|ms| *ms <= MOST_MS),
            "the p99s were {p99s_ms:?} ms"
        );
    }
}

#[test]
fn other_firms_are_prompt_beside_bursts_at_one_node_or_at_three() {
    for firm in [FIRM_OF_ONE, FIRM_OF_THREE] {
        let mut run = start(firm);
        run.starve();
        run.assert_others_are_prompt_beside_bursts();
    }
}

#[test]
fn other_firms_are_prompt_beside_bursts_that_follow_a_blackout() {
    let mut run = start(FIRM_OF_ONE);
    run.starve();
    let everyone = 0..run.world.machine_count();
    let blackout = run.world.begin(crash(everyone, Aftermath::Synced));
    run.pass(15_000);
    run.world.end(blackout);
    let ended_ms = run.world.now_ms();
    let held_up = |run: &Run| {
        (run.others.waiting_since_ms())
            .filter(|ms| *ms < ended_ms)
            .count()
    };
    run.pass(3_000);
    let backlog = held_up(&run);
    run.assert_others_are_prompt_beside_bursts();
    let left = held_up(&run);
    assert!(
        left < backlog / 2,
        "the bursts starve retries: {left} of {backlog} are left"
    );
}

/// An overloaded node's API lets its clients go after 4.4 s.
#[test]
fn a_node_that_keeps_a_burst_back_says_that_it_is_overloaded_refuses_more_and_is_soon_rid_of_it() {
    let mut run = start(FIRM_OF_ONE);
    run.starve();
    let node = run.firm[0];
    let pending = |run: &Run| run.world.status(node).unwrap().pending_payments as usize;
    run.burst(0);
    run.pass(4_400);
    assert!(run.world.replica(node).unwrap().is_overloaded());
    run.burst(1);
    run.pass(3_000);
    assert!(
        pending(&run) <= BURST * 3 / 2,
        "{} are pending",
        pending(&run)
    );
    run.pass(15_000);
    assert_eq!(pending(&run), 0);
}

#[test]
fn a_burst_at_one_node_is_confirmed_in_time_on_machines_that_have_room() {
    for firm in [FIRM_OF_ONE, FIRM_OF_THREE] {
        let run = start(firm);
        let (mut world, mut load) = (run.world, run.others);
        load.share_out((0..world.machine_count()).map(|it| u64::from(it == run.firm[0])));
        load.rate = 1_000 * BURST as u64;
        load.run(&mut world, 1).unwrap();
        load.rate = 0;
        load.run(&mut world, MOST_MS - 1).unwrap();
        let outcome = load.take_outcome();
        assert_eq!((outcome.retries, outcome.failed), (0, 0));
        assert_eq!(load.waiting_since_ms().len(), 0);
    }
}

/// Peers behind a relay do not tell it which ledgers they have applied.
#[test]
fn a_burst_at_a_node_behind_a_relay_is_confirmed_in_time() {
    const RELAY: usize = 4;
    let mut run = start(FIRM_OF_ONE);
    let node = run.firm[0];
    let lost = (0..run.world.machine_count()).filter(|it| ![node, RELAY].contains(it));
    run.world.begin(apart(node, lost, true));
    run.others.rate = 0;
    run.pass(15_000);
    let pending = |run: &Run| run.world.status(node).unwrap().pending_payments as usize;
    run.burst(0);
    run.pass(300);
    assert_eq!(pending(&run), BURST);
    run.pass(MOST_MS - 300);
    assert_eq!(pending(&run), 0);
}

#[test]
fn other_firms_are_prompt_beside_bursts_with_one_slot_at_a_time() {
    let mut run = start_with(FIRM_OF_ONE, 1_000);
    run.starve();
    run.assert_others_are_prompt_beside_bursts();
}

#[test]
fn other_firms_are_prompt_beside_the_bursts_of_a_firm_that_ignores_the_limit() {
    let mut run = start(FIRM_OF_ONE);
    run.ignores_limit = true;
    run.starve();
    run.assert_others_are_prompt_beside_bursts();
}

/// Each burst is shared out among the last seven firms, which have one validator each.
#[test]
fn other_firms_are_prompt_beside_bursts_at_several_firms_at_once() {
    let mut run = start(FIRM_OF_ONE);
    let (first, machines) = (run.firm[0], run.world.machine_count());
    run.firm = Vec::from_iter(first..machines);
    (run.others).share_out((0..machines).map(|it| u64::from(it < first)));
    run.starve();
    run.assert_others_are_prompt_beside_bursts();
}
