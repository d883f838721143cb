//! A statement for a slot far past a node's tip is a forgery, or proof of an old disk. Neither may pass for the other.

use trellis_ledger::Hash;
use trellis_replica::{Envelope, Message, Stage, Summary};
use trellis_scp::{Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, apart, play, with_liars};

fn signed_by_node_0(world: &World, slot: u64) -> Envelope {
    let network = world.replica(1).unwrap().state().network();
    Envelope::sign(
        &network,
        &test_key("f0-1"),
        slot,
        0,
        Statement::Accept(Value([0; 32])),
    )
}

/// What `responder` would show node 0 at a start.
fn shown_by(world: &mut World, responder: usize) -> Result<Option<Envelope>, Broken> {
    let (requester, nonce, go_between) =
        (test_key("f0-1").public(), Hash([7; 32]), responder % 3 + 1);
    world.overhear();
    world.forge(
        go_between,
        &[responder],
        Message::RecoveryRequest {
            requester,
            nonce,
            unreached: Vec::new(),
        },
    );
    world.run_for(50)?;
    let answer = |message| {
        if let Message::RecoveryResponse(it) = message {
            Some(it)
        } else {
            None
        }
    };
    Ok(world
        .overhear()
        .into_iter()
        .filter_map(answer)
        .find(|it| it.nonce == nonce)
        .unwrap()
        .heard)
}

/// With amnesia node 0 would be the second of four to need the word of the three others.
#[test]
fn a_key_that_once_signed_for_a_far_slot_costs_no_margin_at_later_starts() {
    for ahead in [1_000, u64::MAX / 2] {
        play(Plan::calm(0, Graph::flat(3, 4)), |world| {
            world.forge(
                0,
                &[1, 2, 3],
                Message::Statement(signed_by_node_0(world, world.height() + ahead)),
            );
            world.run_for(50)?;
            // No true statement takes the forgery's place on this peer's disk.
            let cut = world.begin(apart(0, [1], true));
            world.close_ledgers(4)?;
            world.end(cut);
            world.restart([3], Aftermath::Empty);
            world.restart(0..3, Aftermath::Synced);
            world.heal()?;
            assert_eq!(world.status(0).unwrap().fence, 0);
            Ok(())
        });
    }
}

#[test]
fn a_node_that_is_shown_a_forgery_at_its_start_is_silent_only_up_to_the_height() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        let stall = world.begin(Fault::Deaf {
            machines: (0..4).collect(),
            to: Topic::Proposals,
        });
        world.run_for(1_000)?;
        world.forge(
            0,
            &[1, 2, 3],
            Message::Statement(signed_by_node_0(world, u64::MAX)),
        );
        world.run_for(50)?;
        world.restart([0], Aftermath::Kept);
        world.wait_for("amnesia", |world| world.is_at(0, Stage::Amnesia))?;
        world.end(stall);
        world.heal()
    });
}

#[test]
fn a_lagging_witness_keeps_a_far_statement_though_its_clock_is_slow() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        world.begin(Fault::Skew {
            machine: 1,
            ahead_ms: -3_600_000,
        });
        let far = signed_by_node_0(world, world.height() + 50);
        // As far as the responder can tell, it lags: a blocking set says so.
        for peer in [2, 3] {
            world.forge(peer, &[1], Summary::bare(far.slot).into());
        }
        world.forge(0, &[1], Message::Statement(far.clone()));
        world.close_ledgers(4)?;
        assert_eq!(shown_by(world, 1)?, Some(far));
        Ok(())
    });
}

/// To the node this is no different from serving out of an old disk, among peers that are as far behind.
#[test]
fn a_node_whose_tip_is_old_believes_a_statement_of_its_own_from_as_far_on_as_ledgers_can_have_come()
{
    for (ahead, believed) in [(500, true), (50_000, false)] {
        play(Plan::calm(0, Graph::flat(3, 4)), |world| {
            world.begin(Fault::Deaf {
                machines: (0..4).collect(),
                to: Topic::Proposals,
            });
            world.run_for(10_000)?;
            world.forge(
                1,
                &[0],
                Message::Statement(signed_by_node_0(world, world.height() + ahead)),
            );
            world.run_for(500)?;
            assert_eq!(!world.replica(0).unwrap().may_vote(), believed);
            Ok(())
        });
    }
}

#[test]
fn a_watcher_drops_a_forgery_for_good_though_it_has_no_vote_to_write_that_with() {
    const WATCHER: usize = 4;
    play(
        with_liars(
            0,
            Graph::flat(3, 4).with_watcher(3),
            &[(0, Lie::BadHistory)],
        ),
        |world| {
            // Two statements for one slot are evidence, and writing that takes the forgery to the disk.
            let far = signed_by_node_0(world, u64::MAX / 2);
            let network = world.replica(1).unwrap().state().network();
            let rival = Envelope::sign(
                &network,
                &test_key("f0-1"),
                far.slot,
                1,
                Statement::Accept(Value([1; 32])),
            );
            world.forge(0, &[WATCHER], Message::Statement(far));
            world.run_for(20)?;
            world.forge(0, &[WATCHER], Message::Statement(rival));
            world.close_ledgers(4)?;
            world.begin(Fault::Deaf {
                machines: (0..5).collect(),
                to: Topic::Proposals,
            });
            world.run_for(200)?;
            world.restart([WATCHER], Aftermath::Synced);
            world.run_for(2_000)?;
            assert!(shown_by(world, WATCHER)?.is_none_or(|shown| shown.slot < 100));
            Ok(())
        },
    );
}
