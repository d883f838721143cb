//! Four firms that each need three, of which some take their time from one bad source.

use trellis_replica::{Answer, WrongClock};
use trellis_scp::Kind;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Graph, Plan, Topic, World};

use crate::stage::{Scene, crash, name_of, play};

const DAY_MS: i64 = 86_400_000;

fn plan(seed: u64) -> Plan {
    Plan::calm(seed, Graph::flat(3, 4))
}

fn set_clocks(world: &mut World, machines: &[usize], ahead_ms: i64) -> FaultId {
    let machines = machines.to_vec();
    world.begin(Fault::WrongClocks { machines, ahead_ms })
}

fn close_time_ms(world: &World) -> u64 {
    world.status(0).unwrap().tip.close_time_ms
}

/// Leaves every clock right, and ledger time a day ahead.
fn jump_ahead_and_back(world: &mut World) -> Result<(), Broken> {
    let (true_ms, wrong) = (close_time_ms(world), set_clocks(world, &[0, 1, 2], DAY_MS));
    world.wait_for("a wrong close time", |world| {
        close_time_ms(world) > true_ms + 3_600_000
    })?;
    world.end(wrong);
    Ok(())
}

/// The oracles check each answer on the way.
fn every_node_confirms_a_payment_within_30_s(world: &mut World) -> Result<(), Broken> {
    let began_ms = world.now_ms();
    assert!(world.demand_progress(crate::stage::nodes(0..4))?);
    let took_ms = world.now_ms() - began_ms;
    assert!(took_ms < 30_000, "{}it took {took_ms} ms", world.account());
    Ok(())
}

#[test]
fn payments_confirm_within_30_s_of_the_clocks_being_mended() {
    for (seed, ahead_ms) in (0..).zip([5_000, DAY_MS, 3_650 * DAY_MS, -DAY_MS]) {
        for (machines, restarted) in [
            (&[0, 1, 2][..], 0..0),
            (&[0, 1, 2, 3], 0..4),
            (&[1, 2], 1..2),
        ] {
            play(plan(seed), |world| {
                let wrong = set_clocks(world, machines, ahead_ms);
                world.run_for(4_000)?;
                world.end(wrong);
                world.restart(restarted, Aftermath::Synced);
                every_node_confirms_a_payment_within_30_s(world)
            });
        }
    }
}

#[test]
fn a_ballot_that_wrong_clocks_left_half_done_is_finished_after_they_are_mended() {
    for topic in [Topic::CommitVotes, Topic::AcceptedCommits] {
        play(plan(0), |world| {
            world.close_ledgers(1)?;
            let wrong = set_clocks(world, &[0, 1, 2, 3], DAY_MS);
            let deaf = world.begin(Fault::Deaf {
                machines: (0..4).collect(),
                to: topic,
            });
            world.run_for(3_000)?;
            world.end(wrong);
            world.restart(0..4, Aftermath::Synced);
            world.end(deaf);
            every_node_confirms_a_payment_within_30_s(world)
        });
    }
}

/// Node 0 alone sees a quorum stand on the first ballot, and nobody hears it. Later every quorum needs it.
#[test]
fn a_lone_early_vote_that_wrong_clocks_left_behind_does_not_hold_up_its_slot() {
    [0, 20].into_iter().for_each(leave_a_lone_early_vote);
}

/// The network rests until the vote is cast. From then on, `payments` come at each step, so later slots open too.
fn leave_a_lone_early_vote(payments: usize) {
    let pay = |world: &mut World| {
        (0..payments).try_for_each(|_| {
            let payment = world.sound_payment();
            world.submit(1, payment);
            world.run_for(20)
        })
    };
    let plan = Plan {
        payment_gap_ms: None,
        ..plan(0)
    };
    play(plan, |world| {
        let slot = world.await_slot_led_by(|leaders| leaders[..3] == [3, 0, 1])?;
        world.rest_before(slot)?;
        let faults = [
            world.begin(crash([2], Aftermath::Synced)),
            set_clocks(world, &[0, 1, 3], DAY_MS),
            world.begin(Fault::Cut {
                pairs: vec![(0, 1), (0, 3)],
                noticed: false,
            }),
        ];
        world.wait_for("the early vote", |world| {
            world.said(0, slot, Kind::Commit).is_some()
        })?;
        pay(world)?;
        assert!((1..4).all(|machine| world.said(machine, slot, Kind::Commit).is_none()));

        // With right clocks, node 3 helps the others into a later round. It gets no value to vote for there.
        let outage = world.begin(crash([0], Aftermath::Synced));
        world.restart([1, 3], Aftermath::Synced);
        world.begin(Fault::Deaf {
            machines: vec![3],
            to: Topic::Proposals,
        });
        faults.into_iter().for_each(|fault| world.end(fault));
        world.wait_for("their later ballots", |world| {
            (1..3).all(|machine| world.status(machine).is_some_and(|it| it.slot.round > 1))
        })?;
        pay(world)?;
        world.begin(crash([3], Aftermath::Synced));
        world.end(outage);
        pay(world)?;
        world.close_ledgers(3)
    });
}

#[test]
fn payments_still_expire_on_time_while_ledger_time_is_ahead() {
    // The drawn clients send copies of any payment that was made, and this one must stay unsent.
    let plan = Plan {
        payment_gap_ms: None,
        ..plan(0)
    };
    play(plan, |world| {
        jump_ahead_and_back(world)?;
        world.run_for(2_000)?;
        let (before_ms, lifetime_ms) = (close_time_ms(world), 150_000);
        let unsent = world.sound_payment();
        world.run_for(lifetime_ms * 6 / 5)?;
        let passed_ms = close_time_ms(world) - before_ms;
        assert!(passed_ms < lifetime_ms * 11 / 10, "it is not slowed");
        world.submit(0, unsent.clone());
        world.run_for(100)?;
        assert_eq!(world.last_answer(0, &unsent), Some(Answer::Expired));
        Ok(())
    });
}

/// Thirteen firms each need nine, and ledger time is a day ahead. Five go down, and one of them is back after ten minutes. It
/// cannot know how old the tip is, so the time that the others have counted since is too early for it. Its turn to lead is last.
#[test]
fn a_needed_node_that_starts_during_a_stall_need_not_wait_for_its_own_turn() {
    let plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(9, 13))
    };
    play(plan, |world| {
        let (true_ms, all) = (close_time_ms(world), Vec::from_iter(0..13));
        let wrong = set_clocks(world, &all, DAY_MS);
        world.wait_for("a wrong close time", |world| {
            close_time_ms(world) > true_ms + 3_600_000
        })?;
        world.end(wrong);
        let slot = world.await_slot_led_by(|_| true)?;
        world.rest_before(slot)?;
        let mut by_turn = all;
        by_turn.sort_by_key(|at| (1..100).find(|it| world.leader_of(slot, *it) == Some(*at)));
        let last = by_turn[12];
        world.begin(crash(by_turn[..4].to_vec(), Aftermath::Synced));
        let outage = world.begin(crash([last], Aftermath::Synced));
        world.run_for(600_000)?;
        world.end(outage);
        world.wait_for("the ledger", |it| it.tip_of(last) >= Some(slot))?;
        let ledger = world.history(last).unwrap().ledger(slot).unwrap().unwrap();
        let own = test_key(&name_of(world, last)).public();
        assert_ne!(ledger.proposal.value.proposer, own, "it had to lead");
        Ok(())
    });
}

#[test]
fn every_node_names_a_wrong_clock_until_it_is_mended() {
    for ahead_ms in [5_000, -DAY_MS] {
        play(plan(0), |world| {
            let wrong = set_clocks(world, &[2], ahead_ms);
            world.run_for(7_000)?;
            for machine in 0..4 {
                let named = world.status(machine).unwrap().wrong_clocks;
                let [
                    WrongClock {
                        node,
                        ahead_ms: by_ms,
                    },
                ] = &named[..]
                else {
                    panic!("node {machine} names {named:?}");
                };
                assert_eq!(node, "f2-1");
                assert!(by_ms.abs_diff(ahead_ms) < 500, "{named:?}");
            }
            world.end(wrong);
            world.run_for(7_000)?;
            (0..4).for_each(|at| assert_eq!(world.status(at).unwrap().wrong_clocks, []));
            Ok(())
        });
    }
}

/// Found by a drawn run. A leader otherwise keeps to one proposal for the whole slot.
#[test]
fn leaders_whose_proposals_were_all_made_by_wrong_clocks_propose_again() {
    for restarted in [0..0, 0..4] {
        play(plan(0), |world| {
            world.close_ledgers(1)?;
            let wrong = set_clocks(world, &[0, 1, 2, 3], DAY_MS);
            let deaf = world.begin(Fault::Deaf {
                machines: (0..4).collect(),
                to: Topic::Proposals,
            });
            world.run_for(10_000)?;
            world.end(wrong);
            world.restart(restarted, Aftermath::Kept);
            world.end(deaf);
            every_node_confirms_a_payment_within_30_s(world)?;
            (0..4).for_each(|at| assert_eq!(world.replica(at).unwrap().evidence().count(), 0));
            Ok(())
        });
    }
}
