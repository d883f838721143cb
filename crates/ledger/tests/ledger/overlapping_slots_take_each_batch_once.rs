use trellis_ledger::trust::{Change, Edit, NamedQuorumSet, Notice};
use trellis_ledger::*;

use crate::world::*;

fn numbered(world: &World, number: u64) -> Batch {
    Batch::sign(
        &world.network,
        &key("north-1"),
        number,
        Vec::new(),
        Vec::new(),
    )
    .unwrap()
}

fn proposal(world: &World, sequence: u64, close_time_ms: u64, batches: &[Batch]) -> Proposal {
    let manifest = batches
        .iter()
        .map(|batch| world.state.refer_to(batch).unwrap())
        .collect();
    Proposal::sign(
        &key("east-1"),
        world.state.slot(sequence),
        close_time_ms,
        manifest,
    )
}

#[test]
fn a_proposal_is_for_an_open_slot_and_keeps_lanes_in_order() {
    let mut world = World::with_window(3);
    world.close(&[]);
    let check = |proposer, slot, manifest| {
        world
            .state
            .check_proposal(&Proposal::sign(&key(proposer), slot, 0, manifest))
    };
    let (next, other) = (world.state.next_slot(), Hash([7; 32]));
    assert_eq!(check("east-1", world.state.slot(4), vec![]), Ok(()));
    for slot in [
        world.state.slot(1),
        world.state.slot(5),
        SlotId {
            network: other,
            ..next
        },
        SlotId {
            trust_map: other,
            ..next
        },
    ] {
        assert_eq!(
            check("east-1", slot, vec![]),
            Err(InvalidProposal::WrongSlot)
        );
    }
    assert_eq!(
        check("north-w1", next, vec![]),
        Err(InvalidProposal::UnknownProposer)
    );
    let entry = world.state.refer_to(&numbered(&world, 9)).unwrap();
    assert_eq!(
        check("east-1", next, vec![entry, entry]),
        Err(InvalidProposal::LaneOrder)
    );
    let watcher = world
        .state
        .roster()
        .id(&key("north-w1").public())
        .unwrap()
        .0;
    for lane in [watcher, u16::MAX] {
        assert_eq!(
            check("east-1", next, vec![BatchRef { lane, ..entry }]),
            Err(InvalidProposal::UnknownLane)
        );
    }
    let misnamed = [BatchRef {
        number: 10,
        ..entry
    }];
    let verdict = world.state.check_batches(&misnamed, &[numbered(&world, 9)]);
    assert_eq!(verdict, Err(InvalidProposal::WrongBatches));
}

#[test]
fn a_batch_that_two_slots_list_is_in_the_first_ledger_only() {
    let mut world = World::with_window(3);
    let mut follower = world.state.clone();
    let shared = world.batch("west-1", Vec::new(), &world.three_payments());
    let lists = [vec![shared.clone()], vec![shared, numbered(&world, 1)]];
    let proposals = [1, 2].map(|sequence| {
        proposal(
            &world,
            sequence,
            FOUNDED_MS + 1,
            &lists[sequence as usize - 1],
        )
    });
    let ledgers: Vec<Ledger> = proposals
        .into_iter()
        .zip(lists.clone())
        .map(|(proposal, batches)| world.apply(proposal, batches))
        .collect();
    assert_eq!(ledgers[1].batches, lists[1][1..]);
    assert_eq!(
        ledgers[1].header.close_time_ms,
        FOUNDED_MS + 2,
        "close times rise whatever leaders say"
    );
    for ledger in &ledgers {
        assert_eq!(ledger.check_body(), Ok(()));
        follower.replay(ledger).unwrap();
    }
    let padded = Ledger {
        batches: lists[1].clone(),
        ..ledgers[1].clone()
    };
    assert_eq!(padded.check_body(), Err(LedgerMismatch::Batches));
}

#[test]
fn a_batch_that_was_overtaken_is_still_taken_until_the_lane_moves_a_window_on() {
    let mut world = World::with_window(3);
    let is_stale = |world: &World, number| world.state.is_stale(&key("north-1").public(), number);
    world.close_batches(vec![numbered(&world, 20), numbered(&world, 30)]);
    assert_eq!(
        [10, 20, 25, 30, 31].map(|number| is_stale(&world, number)),
        [false, true, false, true, false]
    );
    assert_eq!(
        world
            .close_batches(vec![numbered(&world, 25)])
            .batches
            .len(),
        1
    );
    assert_eq!(
        [10, 20, 22, 25, 30].map(|number| is_stale(&world, number)),
        [true, true, false, true, true]
    );
}

#[test]
fn no_slot_opens_past_a_ledger_that_may_change_the_map() {
    let mut world = World::with_window(4);
    let change = Change::Trust(NamedQuorumSet::of_firms(
        3,
        ["north", "east", "south", "west"],
    ));
    let edit = Edit {
        network: world.network,
        firm: "west".into(),
        serial: 1,
        expiry_ms: EXPIRY_MS,
        follows: None,
        change,
    };
    let (map, id) = (world.state.roster().hash(), edit.id());
    let notice = Notice::Edit(Box::new(edit.unsigned().signed_by(&key("west"))));
    world.close_batches(vec![world.batch("west-1", vec![notice], &[])]);
    assert_eq!(world.state.last_open_slot(), 5);
    let endorsing =
        VALIDATORS.map(|name| world.batch(name, vec![Notice::Endorsement { edit: id, map }], &[]));
    world.close_batches(endorsing.into());
    while world.state.tip().sequence < 5 {
        assert_eq!(
            (world.state.last_open_slot(), world.state.roster().hash()),
            (5, map)
        );
        world.close_batches(Vec::new());
    }
    assert_ne!(world.state.roster().hash(), map);
    assert_eq!(world.state.last_open_slot(), 9);
}
