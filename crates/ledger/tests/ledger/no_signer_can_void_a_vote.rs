//! Whoever sends the first copy of a motion chooses its signers. The others' signatures still count.

use trellis_ledger::trust::{Change, Edit, MAX_PENDING_MS, Notice, SignedEdit, Stage};
use trellis_ledger::*;

use crate::world::*;

fn first_edit(world: &World, firm: &str, change: Change, signers: &[&str]) -> SignedEdit {
    let edit = Edit {
        network: world.network,
        firm: firm.into(),
        serial: 1,
        expiry_ms: u64::MAX,
        follows: None,
        change,
    };
    (signers.iter()).fold(edit.unsigned(), |signed, name| signed.signed_by(&key(name)))
}

fn expulsion(world: &World, signers: &[&str]) -> SignedEdit {
    first_edit(world, "north", Change::Expel(vec!["south".into()]), signers)
}

fn honest_copy(world: &World) -> SignedEdit {
    expulsion(world, &["north", "east", "west"])
}

fn stage(world: &World) -> Stage {
    world.state.governance().motions()["north"].stage
}

fn carry(world: &mut World, notices: Vec<Notice>) -> Ledger {
    world.close_batches(vec![world.batch("north-1", notices, &[])])
}

fn endorse(world: &mut World, signed: &SignedEdit) -> Ledger {
    let (edit, map) = (signed.edit.id(), world.state.roster().hash());
    let endorsement = || vec![Notice::Endorsement { edit, map }];
    world.close_batches(
        VALIDATORS
            .map(|it| world.batch(it, endorsement(), &[]))
            .into(),
    )
}

/// South sends a copy that needs its own signature, and replaces its key. `between` comes before the new key is in force.
fn swap_a_signature(world: &mut World, between: Vec<Notice>) -> Vec<Ledger> {
    let swapped = expulsion(world, &["north", "east", "south"]);
    let rotation = Change::RotateAdmin(key("south anew").public());
    let rotation = first_edit(world, "south", rotation, &["south", "south anew"]);
    let notices = [swapped, rotation.clone()].map(|it| Notice::Edit(it.into()));
    vec![
        carry(world, notices.into()),
        carry(world, between),
        endorse(world, &rotation),
    ]
}

/// The expulsion lapses, comes back with the honest signatures, and takes effect.
pub fn story(world: &mut World) -> Vec<Ledger> {
    let mut ledgers = swap_a_signature(world, Vec::new());
    assert_eq!(stage(world), Stage::Lapsed);
    let honest = honest_copy(world);
    ledgers.push(carry(
        world,
        vec![Notice::MoreApprovals(honest.clone().into())],
    ));
    ledgers.push(endorse(world, &honest));
    assert!(world.state.roster().map().firm("south").is_none());
    ledgers
}

#[test]
fn signatures_that_come_after_the_new_key_make_the_motion_pending_again() {
    story(&mut World::new());
}

#[test]
fn signatures_that_come_before_the_new_key_keep_the_motion_pending() {
    let mut world = World::new();
    let more = Notice::MoreApprovals(honest_copy(&world).into());
    swap_a_signature(&mut world, vec![more]);
    assert_eq!(stage(&world), Stage::Pending);
}

#[test]
fn only_a_quorums_signatures_in_the_motions_own_time_bring_it_back() {
    let mut world = World::new();
    swap_a_signature(&mut world, Vec::new());
    let (honest, too_few) = (honest_copy(&world), expulsion(&world, &["north", "west"]));
    // Ledgers of the past may hold such a copy as an edit, and there it changed nothing.
    let notices = vec![
        Notice::Edit(honest.clone().into()),
        Notice::MoreApprovals(too_few.into()),
    ];
    carry(&mut world, notices);
    assert_eq!(stage(&world), Stage::Lapsed);

    let (governance, now_ms) = (world.state.governance(), world.state.tip().close_time_ms);
    assert!(governance.lacks_approvals_of(now_ms, &honest));
    assert!(!governance.lacks_approvals_of(now_ms + MAX_PENDING_MS, &honest));
}

/// South gets hold of the file while its signatures are being gathered, and plays its trick long before an honest copy is sent.
#[test]
#[should_panic(expected = "no ledger takes the honest copy")] // Expected to fail: bug 71.
fn a_motion_that_its_target_sent_early_and_voided_can_still_be_sent() {
    let mut world = World::new();
    swap_a_signature(&mut world, Vec::new());
    let (governance, honest) = (world.state.governance(), honest_copy(&world));
    let later_ms = world.state.tip().close_time_ms + MAX_PENDING_MS;
    assert!(
        (governance.check_edit(&world.network, later_ms, &honest)).is_ok()
            || governance.lacks_approvals_of(later_ms, &honest),
        "no ledger takes the honest copy"
    );
}
