//! A motion gives one firm more or less room in a ledger than the charter gives the rest.

use trellis_ledger::trust::{EditError, Notice, Presence, Refusal, Verdict};
use trellis_ledger::*;

use crate::world::*;

const MIB: u64 = 1 << 20;
const QUORUM: [&str; 3] = ["north", "east", "south"];

fn world_at(protocol: u16, max_open_slots: u32) -> World {
    World::with_charter(Charter {
        max_firm_bytes: 2 * MIB,
        max_open_slots,
        protocol,
        ..World::new().genesis.charter
    })
}

pub fn world() -> World {
    world_at(2, 1)
}

fn set(ceilings: &[(&str, u64)]) -> Amendment {
    let named = ceilings.iter().map(|(firm, it)| (firm.to_string(), *it));
    Amendment::SetCeilings(Ceilings(named.collect()))
}

/// North gets more than the charter's ceiling, and west less.
pub fn story(world: &mut World) -> Ledger {
    world.endorse(&world.motion(set(&[("west", MIB), ("north", 3 * MIB)]), &QUORUM))
}

/// To the nearest MiB.
fn room_in_a_ledger(world: &World, author: &str) -> u64 {
    let [payment, ..] = world.three_payments();
    let payments = vec![payment.clone(); MAX_BATCH_BYTES / payment.bytes().len()];
    let batch = world.batch(author, Vec::new(), &payments);
    let fits = |count: &usize| (world.state.check_ceilings(&vec![batch.clone(); *count])).is_ok();
    (((1..).take_while(fits).count() * batch.size()) as u64 + MIB / 2) / MIB
}

fn refusal(world: &World, amendment: Amendment) -> String {
    let roster = world.state.roster();
    let (present, upgraded) = (roster.validators(), roster.validators());
    let (edit, all) = (
        world.motion(amendment, &[]).edit,
        Presence { present, upgraded },
    );
    match edit.verdict(roster, world.state.rulebook(), &all, &|| true) {
        Verdict::Refuse(Refusal::Unusable { reason }) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_motion_changes_the_room_of_the_firms_that_it_names_and_of_no_other() {
    let mut world = world();
    let rooms = |it: &World| ["north-2", "east-1", "west-1"].map(|by| room_in_a_ledger(it, by));
    assert_eq!(rooms(&world), [2, 2, 2]);
    story(&mut world);
    assert_eq!(rooms(&world), [3, 2, 1]);
    world.endorse(&world.motion(set(&[]), &QUORUM));
    assert_eq!(rooms(&world), [2, 2, 2]);
}

#[test]
fn ceilings_are_replayed_stored_and_committed_to() {
    let mut world = world();
    let mut replayed = world.state.clone();
    replayed.replay(&story(&mut world)).unwrap();
    let stored: State = borsh::from_slice(&encode(&replayed)).unwrap();
    assert_eq!(stored.rulebook().ceiling_of("north"), 3 * MIB);
    let mut altered = Rulebook::clone(stored.rulebook());
    assert_eq!(altered.hash(), world.state.tip().rulebook);
    altered.ceilings.0.insert("north".into(), 4 * MIB);
    assert_ne!(altered.hash(), world.state.tip().rulebook);
}

#[test]
fn a_rulebook_without_ceilings_has_the_bytes_and_the_hash_that_it_always_had() {
    let rulebook = world().genesis.rulebook();
    let old = encode(&(&rulebook.charter, &rulebook.assets, &rulebook.junk));
    assert_eq!(encode(&rulebook), old);
    assert_eq!(rulebook.hash(), Domain::new("trellis/rulebook").hash(&old));
}

#[test]
fn ceilings_decode_only_with_each_firm_once_and_in_order() {
    let decodes = |firms: [&str; 2]| {
        borsh::from_slice::<Ceilings>(&encode(&firms.map(|it| (it, MIB)).to_vec())).is_ok()
    };
    assert_eq!(
        [["a", "b"], ["b", "a"], ["a", "a"]].map(decodes),
        [true, false, false]
    );
}

#[test]
fn no_firm_raises_its_own_ceiling_without_a_quorum() {
    let mut world = world();
    world.endorse(&world.motion(set(&[("north", 3 * MIB)]), &["north", "east"]));
    assert_eq!(world.state.rulebook().ceiling_of("north"), 2 * MIB);
}

#[test]
fn a_ceiling_changes_only_after_the_open_slots() {
    let mut world = world_at(2, 5);
    story(&mut world);
    assert_eq!(world.state.governance().changes_at(), Some(5));
}

#[test]
fn a_ceiling_out_of_range_or_of_no_firm_is_refused() {
    let mut world = world();
    for bytes in [0, MIB - 1, 32 * MIB + 1] {
        assert!(refusal(&world, set(&[("north", bytes)])).contains("from 1 MiB up to"));
    }
    assert!(refusal(&world, set(&[("nroth", MIB)])).contains("not a firm"));
    story(&mut world);
    let narrower = Amendment::SetCharter(Charter {
        max_ledger_bytes: 2 * MIB,
        ..world.genesis.charter.clone()
    });
    assert!(refusal(&world, narrower).contains("the ceiling of \"north\""));
}

/// Programs that know only protocol 1 could not decode it.
#[test]
fn under_protocol_1_no_node_takes_the_motion_and_no_ledger_carries_it() {
    let world = world_at(1, 1);
    let signed = world.motion(set(&[("north", 3 * MIB)]), &QUORUM);
    assert_eq!(
        signed.verify(world.state.roster(), world.state.rulebook()),
        Err(EditError::Rulebook(RulebookError::NeedsProtocol(2)))
    );
    for notice in [Notice::Edit, Notice::MoreApprovals] {
        let batch = world.batch("north-1", vec![notice(signed.clone().into())], &[]);
        assert_eq!(
            world.state.check_ceilings(&[batch]),
            Err(InvalidProposal::NewerProtocol)
        );
    }
}
