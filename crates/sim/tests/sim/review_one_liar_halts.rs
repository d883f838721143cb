//! In published SCP, one firm that watches the timers keeps a slot open for as long as it likes. Every honest node is up, every
//! message arrives in 85 to 113 ms, and the tuning is the default.
//!
//! `need - 1` honest firms (the many) stand on one value, and the rest (the few) on another. The liar gives the many its
//! vote to prepare one and a half delays before their timers fire. The few then confirm that ballot just before the
//! timeout, and the many just after. So the two groups swap values, at every counter.

use trellis_ledger::Proposal;
use trellis_replica::{Envelope, Message};
use trellis_scp::{Ballot, BallotStatement, Nomination, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, schedule, with_liars};

const WAY_MS: u64 = 100;

/// Returns for how long the slot stayed open under attack, and whether it was still open when the liar gave up.
fn attack(
    seed: u64,
    need: usize,
    firms: usize,
    near_ms: u64,
    for_ms: u64,
) -> Result<(u64, bool), Broken> {
    let liar = firms - 1;
    // The liar picks the best connected firms for the few, so that their timers fire first.
    let (many, few): (Vec<usize>, Vec<usize>) = (0..liar).partition(|machine| *machine < need - 1);
    let way = |from, to| {
        if few.contains(&from) || few.contains(&to) {
            near_ms
        } else {
            WAY_MS
        }
    };
    let one_way_ms = (0..firms)
        .map(|from| (0..firms).map(|to| way(from, to)).collect())
        .collect();
    let graph = Graph {
        one_way_ms,
        ..Graph::flat(need, firms)
    };
    let mut plan = Plan {
        payment_gap_ms: None,
        ..with_liars(seed, graph, &[(liar as u16, Lie::BadHistory)])
    };
    (
        plan.charter.ledger_ms,
        plan.charter.safety_margin,
        plan.charter.liveness_margin,
    ) = (3_000, 1, 1);
    let (timing, name) = (plan.tuning.timing, format!("f{liar}-1"));
    let mut world = World::new(plan);
    world.close_ledgers(3)?;
    let network = world.replica(0).unwrap().state().network();
    // It waits for a slot that it leads, and whose second leader is among the many, who will see no need to lead.
    while {
        world.close_ledgers(1)?;
        world.run_for(400)?;
        let order = schedule(&network, world.height() + 1, firms);
        order[0] != liar || few.contains(&order[1])
    } {}
    // From here on the liar is played by hand.
    world.begin(Fault::Pause(liar));
    if std::env::var("TRACE").is_ok() {
        world.trace();
    }
    let tip = world.status(0).unwrap().tip;
    let mut serial = 0;
    let mut say = |world: &mut World, to: &[usize], nomination, ballot| {
        // The signature is bad. Its own link vouches for it, and nobody can relay it or keep it as evidence.
        serial += 1;
        let said = Envelope::sign(
            &network,
            &test_key("junk"),
            tip.sequence + 1,
            serial,
            Statement {
                nomination,
                ballot,
                round: 0,
            },
        );
        world.forge(
            liar,
            to,
            Message::Statement(Envelope {
                node: test_key(&name).public(),
                ..said
            }),
        );
    };
    let prepare = |counter, value, prepared| {
        let ballot = Ballot { counter, value };
        Some(BallotStatement::Prepare {
            ballot,
            prepared,
            prepared_prime: None,
            commit_counter: 0,
            high_counter: 0,
        })
    };

    let mut proposals = [1, 2, 3].map(|ms| {
        Proposal::sign(
            &test_key(&name),
            world.slot_after(&tip),
            tip.close_time_ms + ms,
            Vec::new(),
        )
    });
    proposals.sort_by_key(|proposal| Value(proposal.value.hash().0));
    let [z, x, y] = proposals
        .each_ref()
        .map(|proposal| Value(proposal.value.hash().0));
    for (to, proposal) in [few.clone(), many.clone(), Vec::from_iter(0..liar)]
        .iter()
        .zip(proposals)
    {
        world.forge(liar, to, Message::Proposal(proposal));
    }
    world.run_for(30)?;
    let began_ms = world.now_ms();
    say(
        &mut world,
        &many,
        Some(Nomination {
            voted: vec![x],
            accepted: vec![],
        }),
        None,
    );
    say(
        &mut world,
        &few,
        Some(Nomination {
            voted: vec![z],
            accepted: vec![],
        }),
        None,
    );
    world.run_for(30)?;
    // Nomination will choose y, the greatest.
    say(
        &mut world,
        &many,
        Some(Nomination {
            voted: vec![x],
            accepted: vec![y],
        }),
        None,
    );
    say(
        &mut world,
        &few,
        Some(Nomination {
            voted: vec![z],
            accepted: vec![y],
        }),
        None,
    );

    let (mut counter, mut values) = (1, [x, y]);
    while world.now_ms() < began_ms + for_ms && world.height() == tip.sequence {
        // The liar hears this one delay later, and acts on it more than half a second later.
        let has_come =
            |world: &World| world.status(many[0]).unwrap().slot.ballot_counter >= counter;
        if !world.run_until(30_000, |world| {
            has_come(world) || world.height() > tip.sequence
        })? {
            break;
        }
        let ballot_ms = (timing.first_ballot_ms
            + timing.ballot_increment_ms * u64::from(counter - 1))
        .min(timing.max_ms);
        world.run_for(ballot_ms - WAY_MS * 7 / 5)?;
        if counter == 1 {
            // If one node's word could move counters, this would send everyone past five leaders.
            say(
                &mut world,
                &many,
                None,
                prepare(
                    1,
                    x,
                    Some(Ballot {
                        counter: 6,
                        value: y,
                    }),
                ),
            );
            // Once they are there, it takes that back.
            world.run_for(2 * WAY_MS)?;
            say(&mut world, &many, None, prepare(6, x, None));
            counter = 5;
        } else {
            say(&mut world, &many, None, prepare(counter, values[0], None));
        }
        counter += 1;
        values.reverse();
    }
    let (open_ms, still_open) = (world.now_ms() - began_ms, world.height() == tip.sequence);
    let evidence: usize = (0..liar)
        .map(|machine| world.replica(machine).unwrap().evidence().count())
        .sum();
    let slot = world.status(0).unwrap().slot;
    // The control: once the liar is silent, the honest close ledgers by themselves.
    let stopped_ms = world.now_ms();
    world.close_ledgers(1)?;
    println!(
        "{need} of {firms}, seed {seed}: open for {open_ms} ms, still open: {still_open}, counter {}, evidence {evidence}; \
         closed {} ms after the liar stopped",
        slot.ballot_counter,
        world.now_ms() - stopped_ms
    );
    Ok((open_ms, still_open))
}

#[test]
fn one_liar_that_watches_the_timers_cannot_halt_the_network() {
    let mut halted = Vec::new();
    for (need, firms) in [(3, 4), (5, 7), (9, 13)] {
        for seed in 0..6 {
            let (open_ms, still_open) = attack(seed, need, firms, 85, 30 * 60_000).unwrap();
            halted.extend(still_open.then_some((need, firms, seed, open_ms)));
        }
    }
    assert!(
        halted.is_empty(),
        "no ledger for half an hour in {halted:?}"
    );
}
