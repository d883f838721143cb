//! Three ways in which a node that came back stayed out for good. Drawn runs found each of them.

use trellis_ledger::trust::Change;
use trellis_replica::Stage;
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Fault, FaultKind, Graph, Hardware, Plan, RarePath, Topic, World};

use crate::stage::{Scene, crash, crawling, never_resting, play, spaced, with_liars};

/// A healing brings operators who override amnesia only in a plan with faults. This one has a single pause.
fn with_operators(plan: Plan) -> Plan {
    Plan {
        faults: vec![FaultKind::Pause],
        fault_gap_ms: 1 << 40,
        ..plan
    }
}

/// Every answer takes longer than a peer is given at first, so asking again on that timer would fill the link with copies.
#[test]
fn a_watcher_on_a_thin_link_catches_up_instead_of_asking_again_and_again() {
    for (kbit_s, away_ms) in [(1_000, 10_000), (1_400, 60_000)] {
        let plan = Plan {
            hardware: Some(Hardware {
                kbit_s,
                ..Hardware::default()
            }),
            payment_gap_ms: None,
            ..Plan::calm(0, Graph::flat(1, 1).with_watcher(0))
        };
        play(never_resting(plan), |world| {
            let away = world.begin(crash([1], Aftermath::Synced));
            world.run_for(away_ms)?;
            world.end(away);
            world.wait_for("its return", |world| {
                world.tip_of(1).is_some_and(|tip| tip + 30 > world.height())
            })
        });
    }
}

/// Four of five are needed. The liar's votes keep ledgers closing, and its height keeps the fifth from ever being fenced.
#[test]
fn a_node_asks_for_an_override_though_a_liar_keeps_the_ledgers_closing() {
    let mut overridden = 0;
    for seed in 0..6 {
        let plan = with_liars(seed, Graph::flat(4, 5), &[(4, Lie::FalseWitness)]);
        play(crawling(spaced(plan, 500)), |world| {
            world.restart([0], Aftermath::Empty);
            world.close_ledgers(10)?;
            if world.is_at(0, Stage::Amnesia) {
                let advice = |world: &World| world.status(0)?.slot.override_amnesia_from;
                world.wait_for("its advice", |world| advice(world).is_some())?;
                // Its operator is slow, and so gives a slot that is still to come.
                world.override_amnesia(0, advice(world).unwrap() + 10);
                world.restart([0], Aftermath::Kept);
                overridden += 1;
            }
            world.wait_for("its vote", |world| world.is_at(0, Stage::Voting))
        });
    }
    assert!(overridden > 0, "the liar never inflated its height");
}

/// All four are needed. Nobody has kept what the expelled one said in its last slot, which machine 2 has yet to close.
#[test]
fn an_expelled_validator_with_amnesia_still_votes_others_past_its_last_ledger() {
    let mut plan = with_operators(crawling(spaced(Plan::calm(0, Graph::flat(4, 4)), 500)));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (0, 0);
    let expel = |world: &mut World| {
        let edit = world.sign_edit(0, Change::Expel(vec!["f3".into()]), 600_000);
        assert!(world.submit_edit(0, edit));
    };
    let await_change =
        |world: &mut World| world.wait_for("the edit", |it| !it.map_changes().is_empty());
    let mut last = 0;
    play(plan.clone(), |world| {
        expel(world);
        await_change(world).map(|()| last = world.map_changes()[0])
    });
    play(plan, |world| {
        expel(world);
        world.wait_for("its last slot", |world| world.height() == last - 1)?;
        world.run_for(300)?;
        for (machines, to) in [(0..4, Topic::Seals), (2..3, Topic::Decision(last))] {
            let machines = machines.collect();
            world.begin(Fault::Deaf { machines, to });
        }
        await_change(world)?;
        world.restart([0, 2], Aftermath::Synced);
        world.restart([1, 3], Aftermath::Empty);
        world.run_for(5_000)?;
        assert_eq!(world.tip_of(2), Some(last - 1));
        world.heal()?;
        assert!(world.tally().has_reached(RarePath::AmnesiaOverridden));
        assert!(world.tip_of(2) > Some(last), "{}", world.account());
        Ok(())
    });
}
