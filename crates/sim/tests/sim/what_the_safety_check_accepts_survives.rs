//! Maps at the edge of what the safety check accepts, with faults that their margins allow.

use trellis_ledger::trust::{Member, NamedQuorumSet, Roster};
use trellis_replica::{Envelope, Message, Summary};
use trellis_scp::{Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic, World, intact, intertwined};

use crate::stage::{Scene, TWO_SEEDS, crash, nodes, play, with_liars};

/// Otherwise the drawn runs would excuse what the charter promises.
#[test]
fn within_the_margins_of_any_drawn_charter_the_simulator_demands_every_promise_of_every_honest_node()
 {
    for plan in (0..1_000).map(|seed| Plan::draw(seed, None)) {
        let roster = Roster::new(plan.genesis_map());
        let (fbas, firms) = (roster.fbas(), roster.map().firms.len());
        for choice in 0..1u32 << firms {
            let chosen = (0..firms).filter(|firm| choice >> firm & 1 == 1);
            let liars = chosen.fold(nodes([]), |liars, firm| liars | roster.nodes_of(firm));
            if choice.count_ones() <= plan.charter.safety_margin {
                assert_eq!(intertwined(fbas, liars), fbas.nodes() - liars, "{plan}");
                if choice.count_ones() <= u32::from(plan.charter.liveness_margin) {
                    assert_eq!(intact(fbas, liars), fbas.nodes() - liars, "{plan}");
                }
            }
        }
    }
}

/// The safety check gives two of three a liveness margin of 1. Node 1 alone does not block node 0, so it has to lead it.
#[test]
fn two_of_three_go_on_when_the_third_dies_having_closed_a_ledger_with_only_one_of_them() {
    for seed in 0..6 {
        play(Plan::calm(seed, Graph::flat(2, 3)), |world| {
            let apart = world.begin(Fault::partition(&[0], 3, true));
            let unsealed = world.begin(Fault::Deaf {
                machines: vec![1],
                to: Topic::Seals,
            });
            world.run_for(100)?;
            world.close_ledgers(1)?;
            let (slot, said) = (world.height(), world.statements_of(2));
            // Its statement in the next slot replaces the one that could have been relayed.
            world.wait_for("the next slot", |world| {
                world.tip_of(2) >= Some(slot) && world.statements_of(2) > said
            })?;
            world.run_for(15)?;
            world.begin(crash([2], Aftermath::Synced));
            world.end(unsealed);
            world.end(apart);
            world.close_ledgers(3)
        });
    }
}

/// Everyone needs f0, which is content with f1 or f2. Were it to believe f1, all would decide a value that has no body.
#[test]
fn a_liar_that_alone_satisfies_a_needed_node_cannot_make_it_decide_a_made_up_value() {
    let others = Member::Group(NamedQuorumSet::of_firms(3, ["f1", "f2", "f3", "f4"]));
    let members = vec![Member::Firm("f0".into()), others];
    let mut sets = vec![(1, NamedQuorumSet { need: 2, members }); 5];
    sets[0].1 = NamedQuorumSet::of_firms(1, ["f1", "f2"]);
    let mut plan = with_liars(0, Graph::new("hub", sets), &[(1, Lie::BadHistory)]);
    plan.charter.safety_margin = 1;
    play(plan, |world| {
        world.run_for(100)?;
        let (network, slot) = (
            world.replica(0).unwrap().state().network(),
            world.height() + 1,
        );
        let claim = Statement::Accept(Value([7; 32]));
        let claim = Envelope::sign(&network, &test_key("f1-1"), slot, 9, claim);
        world.forge(1, &[0], Message::Statement(claim));
        world.close_ledgers(3)
    });
}

#[test]
fn a_liar_that_claims_to_be_ahead_does_not_keep_a_needed_node_from_naming_its_override() {
    for seed in TWO_SEEDS {
        play(
            with_liars(seed, Graph::flat(6, 7), &[(6, Lie::BadHistory)]),
            |world| {
                // Where the stuck slot has a commit certificate, anyone's claim rightly puts the advice later.
                let (machines, to) = (Vec::from_iter(0..7), Topic::Proposals);
                let held_up = world.begin(Fault::Deaf { machines, to });
                world.run_for(1_000)?;
                world.begin(crash([5], Aftermath::Synced));
                world.restart([0], Aftermath::Empty);
                world.end(held_up);
                world.run_for(5_000)?;
                let slot = world.height() + 1;
                world.forge(6, &[0], Summary::bare(slot + 9).into());
                let advice = |world: &World| world.status(0)?.slot.override_amnesia_from;
                world.wait_for("the advice", |world| advice(world) == Some(slot))
            },
        );
    }
}
