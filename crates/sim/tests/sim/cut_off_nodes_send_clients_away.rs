//! A client gives up on a silent node after five seconds, which is too late. So a node that is cut off says so first.
//!
//! Each of seven firms needs five, so any three block. The first has two validators and a watcher.

use trellis_ledger::Payment;
use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::{Answer, TryLater};
use trellis_sim::{Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, apart, far_apart, never_resting, play};

const FIRM: [usize; 3] = [0, 1, 2];
const OTHERS: [usize; 6] = [3, 4, 5, 6, 7, 8];
const STALLED: Option<Answer> = Some(Answer::TryLater(TryLater::Stalled));
const STEP_MS: u64 = 250;

fn plan() -> Plan {
    let trusts = NamedQuorumSet::of_firms(5, (0..7).map(|firm| format!("f{firm}")));
    let graph = Graph::new(
        "firms",
        [2, 1, 1, 1, 1, 1, 1].map(|validators| (validators, trusts.clone())),
    );

    Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, graph.with_watcher(0))
    }
}

fn pay(world: &mut World, machine: usize) -> Payment {
    let payment = world.sound_payment();
    world.submit(machine, payment.clone());
    payment
}

/// Makes three payments at `machine`, one after another. None may be put off.
fn assert_serves(world: &mut World, machine: usize) -> Result<(), Broken> {
    assert_serves_beside(world, machine, &[])
}

/// The same while it may still hold `pending` payments, whose inputs it would rightly refuse to spend again.
fn assert_serves_beside(
    world: &mut World,
    machine: usize,
    pending: &[Payment],
) -> Result<(), Broken> {
    let taken = Vec::from_iter(pending.iter().flat_map(|it| it.view().inputs()));
    for _ in 0..3 {
        // Nor can it know the outputs of a ledger that another node has only just closed.
        let known = world.replica(machine).unwrap().state().tip().output_count;
        let mut payment = world.sound_payment();
        while payment
            .view()
            .inputs()
            .any(|it| it >= known || taken.contains(&it))
        {
            payment = world.sound_payment();
        }
        world.submit(machine, payment.clone());
        let answer = |world: &World| {
            world
                .last_answer(machine, &payment)
                .filter(|it| *it != Answer::Pending)
        };
        world.wait_for("an answer", |world| answer(world).is_some())?;
        assert!(
            matches!(answer(world), Some(Answer::Confirmed { .. })),
            "{:?}",
            answer(world)
        );
    }
    Ok(())
}

#[test]
fn a_firm_that_is_cut_off_or_unheard_says_so_before_the_next_ledger_and_serves_again_afterwards() {
    for (both_ways, machine) in [true, false]
        .into_iter()
        .flat_map(|both_ways| [(both_ways, 0), (both_ways, 2)])
    {
        play(plan(), |world| {
            assert_serves(world, machine)?;
            world.close_ledgers(1)?;
            let mut pairs = Vec::from_iter(
                FIRM.into_iter()
                    .flat_map(|ours| OTHERS.map(|other| (ours, other))),
            );
            pairs.extend(
                pairs
                    .clone()
                    .into_iter()
                    .filter(|_| both_ways)
                    .map(|(ours, other)| (other, ours)),
            );
            let cut = world.begin(Fault::Cut {
                pairs,
                noticed: false,
            });
            let waiting = pay(world, machine);
            world.run_for(6 * STEP_MS)?;
            assert_eq!(world.last_answer(machine, &waiting), STALLED);
            world.close_ledgers(5)?;
            let late = pay(world, machine);
            world.run_for(STEP_MS)?;
            assert_eq!(world.last_answer(machine, &late), STALLED);
            world.end(cut);
            world.close_ledgers(3)?;
            assert_serves_beside(world, machine, &[waiting])
        });
    }
}

#[test]
fn a_client_that_comes_back_to_a_node_that_is_cut_off_is_sent_away_again() {
    play(plan(), |world| {
        assert_serves(world, 3)?;
        world.begin(Fault::partition(&[3], world.machine_count(), false));
        let waiting = pay(world, 3);
        world.run_for(6 * STEP_MS)?;
        world.submit(3, waiting.clone());
        world.run_for(STEP_MS)?;
        assert_eq!(world.last_answer(3, &waiting), STALLED);
        Ok(())
    });
}

#[test]
fn two_silent_firms_make_nobody_turn_clients_away() {
    play(plan(), |world| {
        world.begin(Fault::Pause(7));
        world.begin(Fault::Pause(8));
        assert_serves(world, 0)
    });
}

#[test]
fn a_node_that_gets_through_only_by_relays_takes_payments_again() {
    play(plan(), |world| {
        world.begin(apart(3, [0, 1, 4, 5, 6, 7], false));
        let alone = world.begin(apart(3, [2, 8], false));
        let first = pay(world, 3);
        world.wait_for("the refusal", |world| {
            world.last_answer(3, &first) == STALLED
        })?;
        world.end(alone);
        world.run_for(24_000)?;
        assert_serves(world, 3)
    });
}

#[test]
fn slow_links_are_soon_told_from_cut_ones() {
    play(plan(), |world| {
        let machines = Vec::from_iter(0..world.machine_count());
        world.begin(Fault::Lag {
            machines,
            most_delay_ms: 900,
            loss_percent: 0,
            repeat_percent: 0,
        });
        let first = pay(world, 0);
        world.close_ledgers(3)?;
        assert_serves_beside(world, 0, &[first])
    });
}

/// Their answers come seconds after the first ping, which must not pass for the time that a roll call needs.
#[test]
fn a_node_serves_again_as_soon_as_its_peers_answer() {
    play(plan(), |world| {
        assert_serves(world, 0)?;
        let pairs = FIRM
            .into_iter()
            .flat_map(|ours| OTHERS.map(|other| (ours, other)))
            .collect();
        let cut = world.begin(Fault::Cut {
            pairs,
            noticed: false,
        });
        let waiting = pay(world, 0);
        world.close_ledgers(2)?;
        assert_eq!(world.last_answer(0, &waiting), STALLED);
        world.end(cut);
        world.run_for(4 * STEP_MS)?;
        assert_serves_beside(world, 0, &[waiting])
    });
}

#[test]
fn a_node_that_was_held_up_a_moment_finds_again_that_it_is_unheard() {
    play(plan(), |world| {
        assert_serves(world, 0)?;
        let pairs = FIRM
            .into_iter()
            .flat_map(|ours| OTHERS.map(|other| (ours, other)))
            .collect();
        world.begin(Fault::Cut {
            pairs,
            noticed: false,
        });
        pay(world, 0);
        world.run_for(6 * STEP_MS)?;
        let pause = world.begin(Fault::Pause(0));
        world.run_for(4 * STEP_MS)?;
        world.end(pause);
        world.run_for(12 * STEP_MS)?;
        let late = pay(world, 0);
        world.run_for(STEP_MS)?;
        assert_eq!(world.last_answer(0, &late), STALLED);
        Ok(())
    });
}

/// With quick ledgers its validators soon seem absent, or their batches seem to show a way around.
#[test]
fn an_unheard_watcher_says_so_promptly_each_time_and_keeps_what_it_took() {
    for side in [&FIRM[..], &FIRM[2..]] {
        let plan = plan();
        play(never_resting(plan), |world| {
            for cut_ms in [8_000, 2_000, 8_000] {
                assert_serves(world, 2)?;
                let others = || {
                    FIRM.into_iter()
                        .chain(OTHERS)
                        .filter(|other| !side.contains(other))
                };
                let pairs = side
                    .iter()
                    .flat_map(|ours| others().map(|other| (*ours, other)))
                    .collect();
                let (cut, waiting) = (
                    world.begin(Fault::Cut {
                        pairs,
                        noticed: false,
                    }),
                    pay(world, 2),
                );
                world.run_for(2_000)?;
                assert_eq!(world.last_answer(2, &waiting), STALLED);
                world.run_for(cut_ms - 2_000)?;
                let watcher = world.replica(2).unwrap();
                assert_eq!(
                    watcher.payment(&waiting.view().id(&watcher.state().network())),
                    Answer::Pending
                );
                world.end(cut);
                let is_confirmed = |world: &World| {
                    matches!(
                        world.last_answer(2, &waiting),
                        Some(Answer::Confirmed { .. })
                    )
                };
                world.wait_for("its confirmation", is_confirmed)?;
            }
            Ok(())
        });
    }
}

#[test]
fn late_turns_do_not_make_a_node_forget_that_relays_carry_its_payments() {
    play(plan(), |world| {
        world.begin(apart(3, [0, 1, 4, 5, 6, 7], false));
        let alone = world.begin(apart(3, [2, 8], false));
        let first = pay(world, 3);
        world.wait_for("the refusal", |world| {
            world.last_answer(3, &first) == STALLED
        })?;
        world.end(alone);
        world.run_for(24_000)?;
        let pause = world.begin(Fault::Pause(3));
        world.run_for(1_500)?;
        world.end(pause);
        assert_serves(world, 3)
    });
}

/// Every slot takes seconds through the relay, so with many open the oldest is always long past its due time.
#[test]
fn a_node_whose_overlapping_slots_are_slow_but_keep_closing_takes_payments() {
    for seed in 0..4 {
        let mut plan = Plan {
            payment_gap_ms: None,
            ..Plan::calm(seed, Graph::flat(3, 4))
        };
        plan.graph.one_way_ms = vec![vec![200; 4]; 4];
        play(never_resting(plan), |world| {
            world.begin(crate::stage::crash([3], trellis_sim::Aftermath::Synced));
            world.begin(crate::stage::apart(0, [1], true));
            world.run_for(20_000)?;
            for _ in 0..40 {
                let payment = world.sound_payment();
                world.submit(0, payment.clone());
                world.run_for(500)?;
                assert_ne!(
                    world.last_answer(0, &payment),
                    Some(Answer::TryLater(TryLater::Stalled))
                );
            }
            Ok(())
        });
    }
}

/// Nothing closes for eight seconds at a time, although all nodes answer. Only the first such wait is news.
#[test]
fn a_node_whose_every_slot_is_slow_lets_its_clients_wait() {
    play(plan(), |world| {
        for is_first in [true, false, false] {
            let deafness = world.begin(Fault::Deaf {
                machines: (0..world.machine_count()).collect(),
                to: Topic::Decision(world.height() + 1),
            });
            let payment = pay(world, 3);
            world.run_for(3_000 + 8_000)?;
            assert_eq!(world.last_answer(3, &payment) == STALLED, is_first);
            world.end(deafness);
            let next = world.height() + 1;
            world.wait_for("its ledger", |world| world.tip_of(3) >= Some(next))?;
            world.run_for(100)?;
        }
        Ok(())
    });
}

#[test]
fn a_node_that_stops_hearing_overlapping_slots_says_so_within_two_thirds_of_a_second() {
    for machine in [0, 2] {
        play(far_apart(never_resting(plan())), |world| {
            world.close_ledgers(2 * WINDOW)?;
            assert_serves(world, machine)?;
            world.begin(Fault::partition(&FIRM, world.machine_count(), false));
            let waiting = pay(world, machine);
            world.run_for(666)?;
            assert_eq!(world.last_answer(machine, &waiting), STALLED);
            Ok(())
        });
    }
}

/// The network is idle, and a watcher has no lane with which to keep it closing ledgers.
#[test]
fn a_watcher_that_gets_through_only_by_relays_takes_payments_again() {
    play(plan(), |world| {
        world.begin(apart(2, OTHERS, false));
        let first = pay(world, 2);
        world.run_for(24_000)?;
        assert_serves_beside(world, 2, &[first])
    });
}
