//! Found by review. Each test states what should hold, and fails today.

use trellis_ledger::trust::{Change, Member, NamedQuorumSet};
use trellis_ledger::{Header, Ledger, Proposal, Results, Seal};
use trellis_replica::{HistoryReply, Message, Summary};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic, genesis_of};

use crate::stage::{Scene, apart, crash, play, with_liars};

fn firms(need: u32, numbers: impl IntoIterator<Item = usize>) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need, numbers.into_iter().map(|firm| format!("f{firm}")))
}

fn with_margins(mut plan: Plan, safety: u32, liveness: u16) -> Plan {
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (safety, liveness);
    genesis_of(&plan)
        .0
        .check_including_safety(&|| true)
        .expect("the safety check takes this genesis");
    plan
}

/// f5 and f6 are gone for good. The network goes on, but f7 relied on them. It edits its set, as the docs advise.
#[test]
fn a_firm_that_edits_the_dead_out_of_its_set_comes_back() {
    let mut sets = vec![(1, firms(4, 0..5)); 7];
    sets.push((1, firms(4, [0, 1, 2, 5, 6])));
    play(
        with_margins(Plan::calm(0, Graph::new("tiers", sets)), 1, 1),
        |world| {
            world.begin(crash([5, 6], Aftermath::Synced));
            world.close_ledgers(10)?;
            let edit = world.sign_edit(7, Change::Trust(firms(4, 0..5)), 600_000);
            assert!(world.submit_edit(0, edit));
            world.wait_for("the edit", |world| !world.map_changes().is_empty())?;
            assert_eq!(world.map().firms[7].trusts, firms(4, 0..5));
            let change = world.map_changes()[0];
            world.run_for(120_000)?;
            world.restart([7], Aftermath::Kept);
            world.run_for(120_000)?;
            let (tip, height) = (world.tip_of(7).unwrap(), world.height());
            assert!(
                tip >= change,
                "its edit is in force since {change} and the network is at {height}, but it is at {tip}"
            );
            Ok(())
        },
    );
}

/// A quorum's clocks are a day ahead for two ledgers, as when they share a bad time source. Then all are right again.
#[test]
fn the_network_goes_on_once_wrong_clocks_are_mended() {
    play(
        Plan {
            payment_gap_ms: None,
            ..Plan::calm(0, Graph::flat(3, 4))
        },
        |world| {
            let faults = [0, 1, 2].map(|machine| {
                world.begin(Fault::Skew {
                    machine,
                    ahead_ms: 86_400_000,
                })
            });
            let true_ms = world.status(0).unwrap().tip.close_time_ms;
            world.wait_for("a wrong close time", |world| {
                world.status(0).unwrap().tip.close_time_ms > true_ms + 3_600_000
            })?;
            faults.into_iter().for_each(|fault| world.end(fault));
            world.run_for(5_000)?;
            let height = world.height();
            world.restart(0..4, Aftermath::Kept);
            world.run_for(30_000)?;
            assert!(
                world.height() > height,
                "no ledger in 30 s, with every node up and every clock right"
            );
            Ok(())
        },
    );
}

/// Everyone needs f0, and f0 relies on f1 alone. The safety check finds that safe against one liar.
#[test]
fn one_liar_cannot_fork_a_map_that_the_safety_check_holds_safe_against_one() {
    let rest = NamedQuorumSet {
        need: 2,
        members: vec![Member::Firm("f0".into()), Member::Group(firms(3, 1..5))],
    };
    let mut sets = vec![(1, rest); 5];
    sets[0].1 = firms(1, [1]);
    let plan = with_margins(
        with_liars(0, Graph::new("hub", sets), &[(1, Lie::BadHistory)]),
        1,
        0,
    );

    play(
        Plan {
            payment_gap_ms: None,
            ..plan
        },
        |world| {
            world.run_for(100)?;
            let (parent, network) = (
                world.status(0).unwrap().tip,
                world.replica(0).unwrap().state().network(),
            );
            // f0 accepts the commit, the others close that ledger, and f0 does not hear of it.
            world.begin(Fault::Deaf {
                machines: vec![0],
                to: Topic::AcceptedCommits,
            });
            world.begin(Fault::Deaf {
                machines: vec![0],
                to: Topic::Seals,
            });
            world.wait_for("the ledger", |world| {
                world.tip_of(2) > Some(parent.sequence)
            })?;
            assert_eq!(world.status(0).unwrap().slot.phase, "confirm");
            world.begin(apart(0, 2..5, true));
            world.begin(Fault::Pause(1));

            let proposal = Proposal::sign(
                &test_key("f1-1"),
                world.slot_after(&parent),
                parent.close_time_ms + 1,
                Vec::new(),
            );
            let header = Header {
                sequence: parent.sequence + 1,
                parent: parent.hash(),
                value: proposal.value.hash(),
                close_time_ms: parent.close_time_ms + 1,
                ..parent.clone()
            };
            let seals = vec![Seal::sign(&network, &test_key("f1-1"), &header)];
            let ledger = Ledger {
                header: header.clone(),
                proposal,
                batches: Vec::new(),
                results: Results::default(),
            };
            let reply = |reply| Message::HistoryReply(Box::new(reply));
            for message in [
                Summary::bare(parent.sequence + 9).into(),
                reply(HistoryReply::Headers {
                    headers: vec![header],
                    seals,
                }),
                reply(HistoryReply::Ledgers(vec![ledger])),
            ] {
                world.run_for(200)?;
                world.forge(1, &[0], message);
            }
            world.run_for(1_000)
        },
    );
}

/// f5 relies on itself and on the top tier. Nobody needs it, and the safety check finds that it has the whole liveness margin.
#[test]
fn a_validator_whose_set_names_itself_comes_back_from_a_lost_disk() {
    let mut sets = vec![(1, firms(4, 0..5)); 5];
    sets.push((
        1,
        NamedQuorumSet {
            need: 2,
            members: vec![Member::Firm("f5".into()), Member::Group(firms(4, 0..5))],
        },
    ));
    let plan = Plan::calm(0, Graph::new("tiers", sets));
    play(with_margins(plan, 1, 1), |world| {
        world.restart([5], Aftermath::Empty);
        world.run_for(300_000)?;
        let (tip, height) = (world.tip_of(5).unwrap(), world.height());
        assert!(
            tip + 5 > height,
            "after five minutes it is at {tip}, and the network at {height}"
        );
        Ok(())
    });
}
