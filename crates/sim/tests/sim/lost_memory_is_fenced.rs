//! The oracles hold a node to all that it ever stated and served, on whichever disk.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Header, Seal};
use trellis_replica::{Message, Stage};
use trellis_sim::liars::Lie;
use trellis_sim::network::{Network, test_key};
use trellis_sim::{Aftermath, Fault, Graph, Plan, RarePath, Topic, World};

use crate::stage::{Scene, TWO_SEEDS, WINDOW, crash, play, play_at_both_paces, with_liars};

#[test]
fn a_disk_lost_after_any_statement_of_a_slot_leads_to_no_second_word_in_it() {
    for (seed, count) in TWO_SEEDS
        .into_iter()
        .flat_map(|seed| (1..=5).map(move |count| (seed, count)))
    {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            let target = world.statements_of(0) + count;
            world.wait_for("the statements", |world| world.statements_of(0) >= target)?;
            // The slot stays open until the node is back, so that it could speak in it again. If nobody has accepted
            // a commit by then, the quorum's height is still the slot before.
            let to = if count < 3 {
                Topic::CommitVotes
            } else {
                Topic::AcceptedCommits
            };
            world.begin(Fault::Deaf {
                machines: (0..4).collect(),
                to,
            });
            world.restart([0], Aftermath::Empty);
            world.wait_for("amnesia", |world| world.is_at(0, Stage::Amnesia))?;
            world.run_for(3_000)?;
            assert_eq!(world.statements_of(0), target);
            world.heal()
        });
    }
}

#[test]
fn an_old_disk_is_exposed_by_peers_that_have_themselves_restarted() {
    play_at_both_paces(Plan::calm(0, Graph::flat(3, 4)), |world| {
        let backup = world.begin(Fault::OldMachine(0));
        world.close_ledgers(2)?;
        world.begin(Fault::Deaf {
            machines: (0..4).collect(),
            to: Topic::AcceptedCommits,
        });
        world.run_for(1_500)?;
        let said = world.statements_of(0);
        world.restart(1..4, Aftermath::Synced);
        world.end(backup);
        world.wait_for("amnesia", |world| world.is_at(0, Stage::Amnesia))?;
        world.run_for(3_000)?;
        assert_eq!(world.statements_of(0), said);
        assert!(world.tally().has_reached(RarePath::OldDiskExposed));
        world.heal()
    });
}

#[test]
fn a_liar_in_the_start_up_handshake_neither_lowers_the_fence_nor_mutes_a_node() {
    for seed in 0..8 {
        play_at_both_paces(
            with_liars(seed, Graph::flat(5, 7), &[(6, Lie::FalseWitness)]),
            |world| {
                let reached = world.tip_of(0).unwrap();
                world.restart([0], Aftermath::Empty);
                world.restart([1], Aftermath::Kept);
                world.wait_for("their votes", |world| {
                    world.is_at(0, Stage::Voting) && world.is_at(1, Stage::Voting)
                })?;
                assert!(world.status(0).unwrap().fence > reached);
                assert_eq!(world.status(1).unwrap().fence, 0);
                world.heal()
            },
        );
    }
}

#[test]
fn a_network_that_needs_a_node_with_amnesia_waits_until_its_operator_overrides_that() {
    play(
        Plan {
            payment_gap_ms: None,
            ..Plan::calm(0, Graph::flat(3, 4))
        },
        |world| {
            // Between two slots, so that the node has in fact forgotten nothing that matters.
            world.wait_for("all to close", |world| {
                (0..4).all(|machine| world.tip_of(machine) == Some(world.height()))
            })?;
            let height = world.height();
            world.restart([0], Aftermath::Empty);
            world.begin(crash([3], Aftermath::Kept));
            world.run_for(60_000)?;
            assert_eq!(world.height(), height);
            assert!(!world.replica(0).unwrap().is_serving());

            world.override_amnesia(0, height + 1);
            world.restart([0], Aftermath::Kept);
            world.close_ledgers(3)
        },
    );
}

#[test]
fn every_node_in_turn_loses_its_disk() {
    play(Plan::calm(0, Graph::flat(3, 4).with_watcher(3)), |world| {
        for machine in 0..5 {
            world.restart([machine], Aftermath::Empty);
            world.wait_for("its return", |world| {
                world.replica(machine).is_some_and(|it| it.is_serving())
            })?;
            // Its fence is a window ahead.
            world.close_ledgers(WINDOW + 4)?;
        }

        world.heal()
    });
}

#[test]
fn true_testimonies_from_an_earlier_start_do_not_count() {
    let mut world = World::new(with_liars(0, Graph::flat(5, 7), &[(6, Lie::Withhold)]));
    world.overhear();
    world.close_ledgers(5).unwrap();
    let mut old = world.overhear();
    old.retain(|message| matches!(message, Message::RecoveryResponse(_)));
    // The liar relays nothing but what it has saved up.
    world.begin(Fault::Cut {
        pairs: vec![(0, 6)],
        noticed: false,
    });
    world.begin(Fault::Cut {
        pairs: (1..6).map(|peer| (peer, 0)).collect(),
        noticed: false,
    });
    world.restart([0], Aftermath::Kept);
    for _ in 0..10 {
        world.run_for(1_000).unwrap();
        old.iter()
            .for_each(|response| world.forge(6, &[0], response.clone()));
    }
    assert!(world.is_at(0, Stage::Starting));
}

/// Peers save what they hear only with every twelfth write, so after a blackout most hold nothing recent but certificates.
#[test]
fn an_old_machine_is_exposed_by_its_signature_in_the_certificates_of_peers_that_lost_power() {
    for seed in 0..12 {
        let mut plan = Plan::calm(seed, Graph::flat(3, 4));
        plan.payment_gap_ms = None;
        play(plan, |world| {
            world.begin(crash([3], Aftermath::Synced));
            world.close_ledgers(1 + seed)?;
            world.run_for(500)?;
            let backup = world.begin(Fault::OldMachine(0));
            world.close_ledgers(1)?;
            world.run_for(500)?;
            let (said, outage) = (world.statements_of(0), crash(0..3, Aftermath::Synced));
            let outage = world.begin(outage);
            world.end(backup);
            world.end(outage);
            assert!(!world.run_until(30_000, |it| it.is_at(0, Stage::Voting))?);
            assert_eq!(world.statements_of(0), said);
            Ok(())
        });
    }
}

#[test]
fn a_node_that_is_shown_its_own_seal_on_a_ledger_that_it_never_had_falls_silent() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        let state = world.replica(0).unwrap().state();
        let mut header = state.tip().clone();
        header.sequence += 2 * WINDOW;
        let (sequence, network) = (header.sequence, state.network());
        let seals = vec![Seal::sign(&network, &test_key("f0-1"), &header)];
        world.waive_promises();
        world.forge(1, &[0], Message::Seals { header, seals });
        world.wait_for("its fence", |it| it.status(0).unwrap().fence >= sequence)
    });
}

/// The three that are up are honest and a quorum. But to them this is a run in which the absent node has closed the next
/// ledger with the forgetful one and a liar, and there any vote could fork.
#[test]
#[should_panic(expected = "two minutes passed without the ledgers")] // Expected to fail: bug 46.
fn an_honest_quorum_goes_on_by_itself_though_a_member_has_lost_its_disk() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        world.begin(crash([3], Aftermath::Synced));
        world.restart([0], Aftermath::Empty);
        world.close_ledgers(2 * WINDOW)
    });
}

/// Without a margin, one firm's seal shows that a ledger was closed. That must not go for a firm that nobody trusts.
#[test]
fn a_false_seal_of_a_firm_that_nobody_trusts_keeps_no_needed_node_from_its_advice() {
    let trusts = NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"]);
    let graph = Graph::new("outsider", vec![(1, trusts); 5]);
    let mut plan = with_liars(0, graph, &[(4, Lie::BadHistory)]);
    (plan.charter.safety_margin, plan.payment_gap_ms) = (0, None);
    play(plan, |world| {
        world.begin(crash([3], Aftermath::Synced));
        world.close_ledgers(2)?;
        world.run_for(2_000)?;
        let tip = world.header(world.height()).clone();
        world.restart([0], Aftermath::Empty);
        world.wait_for("the ledgers", |it| it.tip_of(0) == Some(tip.sequence))?;
        let (network, sequence) = (world.slot_after(&tip).network, tip.sequence + 1);
        let header = Header { sequence, ..tip };
        let seal = Some(Seal::sign(&network, &test_key("f4-1"), &header));
        world.forge(4, &[0], Message::Closed { header, seal });
        world.wait_for("the advice", |world| {
            world.status(0).unwrap().slot.override_amnesia_from == Some(sequence)
        })
    });
}

/// The lab does the same to real processes, but on a machine that may be busy, so the limit on the time is held here.
#[test]
fn two_firms_that_have_lost_their_disks_vote_again_within_seven_seconds() {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let firms = |firms: [usize; 2]| firms.into_iter().flat_map(|firm| network.nodes_of(firm));
    for (seed, disk) in TWO_SEEDS
        .into_iter()
        .flat_map(|seed| [(seed, Aftermath::Empty), (seed, Aftermath::Kept)])
    {
        let mut plan = Plan::calm(seed, Graph::of_network(&network).unwrap());
        (plan.charter, plan.payment_gap_ms) = (network.staged_charter(), Some(20));
        play(plan, |world| {
            let with_backups = firms([0, 2]).filter(|_| disk == Aftermath::Kept);
            let backups = Vec::from_iter(with_backups.map(|at| world.begin(Fault::OldDisk(at))));
            world.run_for(4_000)?;
            let outage = world.begin(crash(firms([0, 2]), disk));
            world.run_for(4_000)?;
            backups.into_iter().for_each(|it| world.end(it));
            world.end(outage);
            world.run_for(7_000)?;
            for at in firms([0, 2]) {
                let status = world.status(at).unwrap();
                let is_back = status.stage == Stage::Voting && status.fence > 0;
                assert!(is_back || status.stage == Stage::Following, "{status:?}");
            }
            world.begin(crash(firms([3, 4]), Aftermath::Kept));
            world.run_for(500)?;
            let confirmed = world.tally().payments_confirmed;
            world.run_for(5_500)?;
            assert!(world.tally().payments_confirmed > confirmed);
            Ok(())
        });
    }
}
