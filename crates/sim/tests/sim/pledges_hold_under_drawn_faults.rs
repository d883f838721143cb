//! Drawn runs are too short for pledges. These draw their faults, liars and edits in the same way, but keep two firms that need
//! each other away for long enough, and restart one of them while they catch up.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Broken, Conduct, FaultKind, Graph, Plan, SeededRng, World};

use crate::stage::{Scene, crash, never_resting};

const PAIR: [usize; 2] = [4, 5];

fn plan(seed: u64) -> Plan {
    let firms = |need, numbers: &[usize]| {
        NamedQuorumSet::of_firms(need, numbers.iter().map(|firm| format!("f{firm}")))
    };
    let mut sets = vec![firms(3, &[0, 1, 2, 3]); 4];
    sets.extend([firms(3, &[0, 1, 5]), firms(3, &[2, 3, 4])]);
    let mut graph = Graph::new("tiers", sets.into_iter().map(|set| (1, set)));
    (graph.one_way_ms[4][5], graph.one_way_ms[5][4]) = (40, 40);
    let mut plan = never_resting(Plan::draw(seed, Some(&graph)));
    plan.faults.retain(|it| !FaultKind::SHORTAGES.contains(it));
    (plan.hardware, plan.charter.ledger_ms, plan.ledgers) = (None, 0, 400);
    plan.edit_gap_ms = plan.edit_gap_ms.map(|ms| 8 * ms);
    for (_, conduct) in plan.liars.iter_mut().filter(|_| seed.is_multiple_of(2)) {
        *conduct = Conduct::Lies(Lie::Perjure);
    }
    plan
}

/// Returns whether any node pledged different values at once, as no liar does.
fn go_away_and_return(world: &mut World, rng: &mut SeededRng) -> Result<bool, Broken> {
    let away = world.begin(crash(PAIR, Aftermath::Synced));
    let far = world.height() + rng.spread(50..=300);
    world.run_until(30_000, |it| it.height() >= far)?;
    world.end(away);
    world.overhear();
    world.run_for(rng.within(1_000..=6_000))?;
    world.restart([rng.one_of(PAIR)], Aftermath::Torn);
    world.run_for(4_000)?;
    let is_true =
        |it: &Message| matches!(it, Message::Pledge(it) if it.values.first() != it.values.last());
    let has_pledged = world.overhear().iter().any(is_true);
    world.heal().map(|()| has_pledged)
}

#[test]
fn firms_that_pledge_keep_every_promise_under_drawn_faults_and_liars() {
    let has_pledges = |seed: &u64| {
        let mut world = World::new(plan(*seed));
        let verdict = go_away_and_return(&mut world, &mut SeededRng::new(*seed));
        verdict.unwrap_or_else(|broken| panic!("{}seed {seed}: {broken}", world.account()))
    };
    assert_eq!((0..100).filter(has_pledges).take(4).count(), 4);
}
