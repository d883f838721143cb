//! A network that was founded under protocol 1 with `ledger_ms = 3000` runs one slot at a time, so each failed round holds up
//! every payment. Firms that go down, come back or lie must not use up the five seconds.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Stage;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Hardware, Load, Plan, World};

use crate::stage::{Scene, TWO_SEEDS, apart, crash, far_apart, side_by_side, with_liars};

const FIRMS: usize = 7;
/// The first firm has three validators.
const MACHINES: usize = FIRMS + 2;
const MOST_MS: u64 = 5_000;
const RATE: u64 = 50;

/// Seven firms in the regions of `small.toml`, of which any five are a quorum.
fn world(seed: u64, safety_margin: u32, liars: &[(u16, Lie)]) -> World {
    World::new(plan(seed, safety_margin, liars))
}

fn plan(seed: u64, safety_margin: u32, liars: &[(u16, Lie)]) -> Plan {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let trusts = NamedQuorumSet::of_firms(5, (0..FIRMS).map(|firm| format!("f{firm}")));
    let firms = (0..FIRMS).map(|firm| (machines_of(firm).len(), trusts.clone()));
    let mut graph = Graph::new("seven regions", firms);
    graph.one_way_ms = Graph::of_network(&network).unwrap().one_way_ms;
    let mut plan = Plan {
        payment_gap_ms: None,
        spare_outputs: 200 * RATE as usize,
        ..with_liars(seed, graph, liars)
    };
    plan.charter.safety_margin = safety_margin;
    plan.charter.ledger_ms = 3_000;
    plan
}

fn machines_of(firm: usize) -> Vec<usize> {
    match firm {
        0 => vec![0, 1, 2],
        _ => vec![firm + 2],
    }
}

/// Two firms at a time are killed, frozen, or killed with the loss of one disk, for 5 s. Clients pay at the other five, and
/// only once. Returns when each payment was sent, and how long it waited.
fn waits_ms(seed: u64) -> Vec<(u64, u64)> {
    let mut world = world(seed, 0, &[]);
    world.close_ledgers(2).unwrap();
    let mut load = Load::new(seed, RATE, [1; MACHINES]);
    load.patience_ms = 60_000;
    for turn in 0..6 {
        let draw = (seed * 6 + turn) as usize * 11;
        let first = draw % FIRMS;
        let pair = [first, (first + 1 + draw / FIRMS % (FIRMS - 1)) % FIRMS];
        let struck = pair.map(machines_of).concat();
        // The two owe no answers when they fail, which is at any point between two ledgers.
        load.share_out((0..MACHINES).map(|at| u64::from(!struck.contains(&at))));
        let calm_ms = MOST_MS + draw as u64 * 37 % 3_000;
        load.run(&mut world, calm_ms).unwrap();
        let fault = |at: &usize| match turn % 3 {
            1 => Fault::Pause(*at),
            2 if *at == struck[0] => crash([*at], Aftermath::Empty),
            _ => crash([*at], Aftermath::Kept),
        };
        let faults = Vec::from_iter(struck.iter().map(|at| world.begin(fault(at))));
        load.run(&mut world, 5_000).unwrap();
        faults.into_iter().for_each(|it| world.end(it));
        load.run(&mut world, 2_000).unwrap();
        while !struck.iter().all(|at| world.is_at(*at, Stage::Voting)) {
            load.run(&mut world, 100).unwrap();
        }
    }
    load.rate = 0;
    load.run(&mut world, 2 * MOST_MS).unwrap();
    assert_eq!(load.waiting_since_ms().len(), 0);
    load.take_outcome().waits_ms
}

#[test]
fn payments_take_under_five_seconds_while_two_firms_fail_and_return() {
    // With these, a leader is frozen or just back, nodes differ over a stand-in, or a node that is back has the wrong schedule.
    for seed in [2, 11, 21, 30, 31, 35, 62] {
        let (sent_ms, longest_ms) = waits_ms(seed).into_iter().max_by_key(|it| it.1).unwrap();
        assert!(
            longest_ms <= MOST_MS,
            "with the seed {seed}, a payment of {sent_ms} ms waited {longest_ms} ms"
        );
    }
}

/// The two firms of one validator that a seed picks to be at fault, and the machines of the other five.
fn cast(seed: u64) -> ([usize; 2], Vec<usize>) {
    let (first, singles) = (seed as usize, FIRMS - 1);
    let second = first + 1 + first / singles % (singles - 1);
    let pair = [first, second].map(|it| machines_of(1 + it % singles)[0]);
    let others = (0..MACHINES).filter(|at| !pair.contains(at));
    (pair, others.collect())
}

/// Clients pay at the five other firms for a minute, while the pair tell `lies` and `faults` last. Much depends on who happens
/// to lead, so this goes through seeds until one breaks the promise.
fn five_seconds_hold(lies: &[Lie], faults: impl Fn([usize; 2], &[usize]) -> Vec<Fault> + Sync) {
    side_by_side(0..60, |seed| {
        let (pair, others) = cast(seed);
        let liars = pair.iter().zip(lies).map(|(at, lie)| (*at as u16, *lie));
        let mut world = world(seed, 1, &Vec::from_iter(liars));
        world.close_ledgers(2).unwrap();
        let shares = (0..MACHINES).map(|at| u64::from(others.contains(&at)));
        let mut load = Load::new(seed, RATE / 5, shares);
        load.patience_ms = 60_000;
        load.run(&mut world, 30_000 + seed * 370 % 3_000).unwrap();
        for fault in faults(pair, &others) {
            world.begin(fault);
        }
        load.run(&mut world, 60_000).unwrap();
        assert_all_were_prompt(seed, &mut world, load);
    });
}

fn assert_all_were_prompt(seed: u64, world: &mut World, mut load: Load) {
    load.rate = 0;
    load.run(world, 3 * MOST_MS).unwrap();
    assert_eq!(load.waiting_since_ms().len(), 0);
    let waits_ms = load.take_outcome().waits_ms.into_iter();
    let longest_ms = waits_ms.map(|it| it.1).max().unwrap();
    assert!(
        longest_ms <= MOST_MS,
        "with the seed {seed}, a payment waited {longest_ms} ms"
    );
}

/// A slot's first two leaders answer pings and vote, so their rounds are not skipped early. But they show nobody a proposal.
#[test]
fn payments_take_under_five_seconds_though_two_leaders_in_a_row_keep_their_proposals_back() {
    for seed in TWO_SEEDS {
        let mut world = world(seed, 2, &[]);
        world.close_ledgers(10).unwrap();
        let mut load = Load::new(seed, RATE, [1]);
        load.patience_ms = 60_000;
        let machines = loop {
            let slot = world.height() + 2;
            while world.leader_of(slot, 1).is_none() {
                load.run(&mut world, 10).unwrap();
            }
            let leaders = [1, 2].map(|round| world.leader_of(slot, round).unwrap());
            if leaders[0] != leaders[1] && leaders.iter().all(|at| !machines_of(0).contains(at)) {
                break leaders.to_vec();
            }
            load.run(&mut world, 10).unwrap();
        };
        world.begin(Fault::Dawdle {
            machines,
            ms: 60_000,
        });
        load.run(&mut world, 2 * MOST_MS).unwrap();
        assert_all_were_prompt(seed, &mut world, load);
    }
}

/// These list a batch that they never supply, and so keep each round going for two steps.
#[test]
fn payments_take_under_five_seconds_though_two_leaders_in_a_row_withhold_a_batch() {
    side_by_side(0..2_000, |seed| {
        let (pair, others) = cast(seed);
        let mut world = world(seed, 2, &pair.map(|at| (at as u16, Lie::Withhold)));
        world.close_ledgers(1).unwrap();
        let shares = (0..MACHINES).map(|at| u64::from(others.contains(&at)));
        let mut load = Load::new(seed, RATE, shares);
        load.patience_ms = 60_000;
        // Before the tenth slot nobody is blamed, so the two still have their turns.
        let slot = world.height() + 3;
        while world.leader_of(slot, 1).is_none() {
            load.run(&mut world, 10).unwrap();
        }
        let leaders = [1, 2].map(|round| world.leader_of(slot, round).unwrap());
        if leaders.iter().all(|at| pair.contains(at)) {
            load.run(&mut world, MOST_MS).unwrap();
            assert_all_were_prompt(seed, &mut world, load);
        }
    });
}

/// Two firms are down, and one of the five that are left silently loses all its links but one.
#[test]
#[should_panic(expected = "a payment waited")] // Expected to fail: bug 111.
fn payments_take_under_five_seconds_while_a_needed_firm_looks_for_a_relay() {
    five_seconds_hold(&[], |pair, others| {
        let cut = apart(others[6], others[..5].to_vec(), false);
        vec![crash(pair, Aftermath::Kept), cut]
    });
}

/// Slots overlap here, and the firm loses only two links.
#[test]
fn payments_take_under_five_seconds_while_a_needed_firm_looks_for_a_relay_at_full_pace() {
    for seed in 0..8 {
        let mut plan = plan(seed, 1, &[]);
        plan.charter.ledger_ms = 0;
        let mut world = World::new(plan);
        world.close_ledgers(2).unwrap();
        world.begin(crash([7, 8], Aftermath::Kept));
        let mut load = Load::new(seed, RATE / 5, [1; MACHINES - 2]);
        load.patience_ms = 60_000;
        load.run(&mut world, 10_000).unwrap();
        world.begin(apart(5, [3, 4], false));
        load.run(&mut world, 15_000).unwrap();
        assert_all_were_prompt(seed, &mut world, load);
    }
}

#[test]
fn payments_take_under_five_seconds_beside_a_leader_that_leaves_them_out() {
    five_seconds_hold(&[Lie::Censor], |_, _| Vec::new());
}

/// The five are a quorum with all its links. The pair are honest, and each can still win a round with the firms that it hears.
#[test]
fn payments_take_under_five_seconds_beside_leaders_that_some_lanes_cannot_reach() {
    five_seconds_hold(&[], |[one, other], others| {
        let (near, far) = others.split_at(4);
        vec![
            apart(one, far.to_vec(), false),
            apart(other, near.to_vec(), false),
        ]
    });
}

/// An eighth firm relies on the seven, and none on it. So no slot needs it, whatever links it has lost.
#[test]
fn payments_take_under_five_seconds_at_a_firm_that_has_no_vote_and_cannot_reach_two_leaders() {
    for seed in 0..8 {
        let trusts = NamedQuorumSet::of_firms(5, (0..FIRMS).map(|firm| format!("f{firm}")));
        let graph = Graph::new("one outside", vec![(1, trusts); FIRMS + 1]);
        let mut plan = Plan {
            payment_gap_ms: None,
            spare_outputs: 20 * RATE as usize,
            ..with_liars(seed, graph, &[])
        };
        plan.charter.ledger_ms = 3_000;
        let mut world = World::new(plan);
        world.close_ledgers(2).unwrap();
        let mut load = Load::new(seed, RATE / 5, (0..=FIRMS).map(|at| u64::from(at == FIRMS)));
        load.patience_ms = 60_000;
        load.run(&mut world, 5_000 + seed * 370).unwrap();
        world.begin(apart(FIRMS, vec![0, 1], false));
        load.run(&mut world, 60_000).unwrap();
        assert_all_were_prompt(seed, &mut world, load);
    }
}

/// Nothing fails among 22 validators, whose payments need about a tenth of their links.
fn five_seconds_hold_on_links_of_five_megabits(ledger_ms: u64) {
    const COUNT: usize = 22;
    let mut plan = Plan {
        payment_gap_ms: None,
        spare_outputs: 4_000,
        large_files: true,
        hardware: Some(Hardware {
            kbit_s: 5_000,
            ..Hardware::default()
        }),
        ..far_apart(Plan::calm(0, Graph::flat(15, COUNT)))
    };
    plan.charter.ledger_ms = ledger_ms;
    let mut world = World::new(plan);
    world.close_ledgers(2).unwrap();
    let mut load = Load::new(0, 6 * RATE, [1; COUNT]);
    load.patience_ms = 60_000;
    load.run(&mut world, 12_000).unwrap();
    assert_all_were_prompt(0, &mut world, load);
}

/// A leader would need most of a round to send its whole proposal to everyone.
#[test]
fn payments_take_under_five_seconds_on_thin_links_that_are_mostly_idle() {
    five_seconds_hold_on_links_of_five_megabits(3_000);
}

#[test]
fn payments_take_under_five_seconds_on_those_links_with_a_ledger_each_second() {
    five_seconds_hold_on_links_of_five_megabits(1_000);
}
