//! The safety check's promise is about quorums. One liar that happens to be a node's whole slice must not get past it.

use trellis_ledger::trust::{Member, NamedQuorumSet};
use trellis_ledger::{Header, Ledger, Proposal, Results, Seal};
use trellis_replica::{HistoryReply, Message, Summary};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World, genesis_of};

use crate::stage::{Scene, apart, play, with_liars};

fn firms(need: u32, numbers: impl IntoIterator<Item = usize>) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need, numbers.into_iter().map(|firm| format!("f{firm}")))
}

fn both(firm: &str, group: NamedQuorumSet) -> NamedQuorumSet {
    NamedQuorumSet {
        need: 2,
        members: vec![Member::Firm(firm.into()), Member::Group(group)],
    }
}

fn passing_the_safety_check(mut plan: Plan) -> Plan {
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 0);
    genesis_of(&plan)
        .0
        .check_including_safety(&|| true)
        .unwrap();
    Plan {
        payment_gap_ms: None,
        ..plan
    }
}

/// Everyone needs f0, and f0 relies on the liar f1 alone.
fn hub() -> Plan {
    let mut sets = vec![(1, both("f0", firms(3, 1..5))); 5];
    sets[0].1 = firms(1, [1]);
    passing_the_safety_check(with_liars(
        0,
        Graph::new("hub", sets),
        &[(1, Lie::BadHistory)],
    ))
}

/// The liar shows f0 an empty ledger of its own after `parent`: as a decided slot, and as history.
fn offer_a_forged_child(world: &mut World, parent: &Header) -> Result<(), Broken> {
    let (liar, network) = (
        test_key("f1-1"),
        world.replica(0).unwrap().state().network(),
    );
    let proposal = Proposal::sign(
        &liar,
        world.slot_after(parent),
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
    let seals = vec![Seal::sign(&network, &liar, &header)];
    let ledger = Ledger {
        header: header.clone(),
        proposal: proposal.clone(),
        batches: Vec::new(),
        results: Results::default(),
    };
    let reply = |reply| Message::HistoryReply(Box::new(reply));
    for message in [
        Message::Seals {
            header: header.clone(),
            seals: seals.clone(),
        },
        Message::Proposal(proposal),
        Summary::bare(parent.sequence + 9).into(),
        reply(HistoryReply::Headers {
            headers: vec![header],
            seals,
        }),
        reply(HistoryReply::Ledgers(vec![ledger])),
    ] {
        world.forge(1, &[0], message);
        world.run_for(200)?;
    }
    Ok(())
}

/// Until it has heard a quorum, a restarted node follows the slot without its own vote.
#[test]
fn a_node_that_has_just_restarted_keeps_to_the_commit_that_it_accepted() {
    play(hub(), |world| {
        world.run_for(100)?;
        let parent = world.status(0).unwrap().tip;
        let deafness = [Topic::AcceptedCommits, Topic::Seals].map(|to| {
            world.begin(Fault::Deaf {
                machines: vec![0],
                to,
            })
        });
        world.wait_for("the ledger", |world| {
            world.tip_of(2) > Some(parent.sequence)
        })?;
        world.begin(apart(0, 2..5, true));
        world.begin(Fault::Pause(1));
        world.restart([0], Aftermath::Kept);
        world.run_for(2_000)?;
        deafness.into_iter().for_each(|fault| world.end(fault));
        offer_a_forged_child(world, &parent)?;
        assert_eq!(world.tip_of(0), Some(parent.sequence));
        Ok(())
    });
}

#[test]
fn one_liar_cannot_stop_a_node_by_sealing_a_rival_of_its_ledger() {
    play(hub(), |world| {
        let tip = world.status(0).unwrap().tip;
        let (liar, network) = (
            test_key("f1-1"),
            world.replica(0).unwrap().state().network(),
        );
        world.begin(Fault::Pause(1));
        // A restart empties the node's book of seals, so the false one is the first that it holds from the liar.
        world.restart([0], Aftermath::Kept);
        world.run_for(2_000)?;
        let header = Header {
            close_time_ms: tip.close_time_ms + 1,
            ..tip
        };
        let seals = vec![Seal::sign(&network, &liar, &header)];
        world.forge(1, &[0], Message::Seals { header, seals });
        world.run_for(1_000)?;
        assert!(world.replica(0).is_some());
        Ok(())
    });
}

/// Its two validators need each other, so the one with a disk is stuck until the other is back.
#[test]
fn a_firm_that_needs_all_its_own_validators_comes_back_from_lost_disks() {
    for wiped in [5..6, 5..7] {
        let mut sets = vec![(1, firms(4, 0..5)); 5];
        sets.push((2, both("f5", firms(4, 0..5))));
        play(
            passing_the_safety_check(Plan::calm(0, Graph::new("tiers", sets))),
            |world| {
                world.restart(wiped, Aftermath::Empty);
                world.close_ledgers(10)?;
                world.wait_for("their votes", |world| {
                    (5..7).all(|machine| {
                        world
                            .replica(machine)
                            .is_some_and(|it| it.may_vote() && it.is_serving())
                            && world.tip_of(machine) == Some(world.height())
                    })
                })
            },
        );
    }
}
