//! Whoever sends the first copy of a motion chooses its signers. The others' signatures still count.

use trellis_ledger::trust::{Change, Edit, MAX_PENDING_MS, Notice, SignedEdit, Stage};
use trellis_ledger::*;

use crate::world::*;

/// What a motion gives as `follows`.
type Form = fn(&World, &Change) -> Option<Hash>;

/// The last decision, of which there is none here. Version 0.1.0 drafts these.
const OLD_FORM: Form = |_, _| None;
const PRECEDENT: Form = |world, change| world.state.governance().decisions().precedent(change);

fn first_edit(
    world: &World,
    form: Form,
    firm: &str,
    change: Change,
    signers: &[&str],
) -> SignedEdit {
    let edit = Edit {
        network: world.network,
        firm: firm.into(),
        serial: 1,
        expiry_ms: u64::MAX,
        follows: form(world, &change),
        change,
    };
    (signers.iter()).fold(edit.unsigned(), |signed, name| signed.signed_by(&key(name)))
}

fn expulsion(world: &World, form: Form, signers: &[&str]) -> SignedEdit {
    first_edit(
        world,
        form,
        "north",
        Change::Expel(vec!["south".into()]),
        signers,
    )
}

fn honest_copy(world: &World, form: Form) -> SignedEdit {
    expulsion(world, form, &["north", "east", "west"])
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
fn swap_a_signature(world: &mut World, form: Form, between: Vec<Notice>) -> Vec<Ledger> {
    let swapped = expulsion(world, form, &["north", "east", "south"]);
    let rotation = Change::RotateAdmin(key("south anew").public());
    let rotation = first_edit(world, form, "south", rotation, &["south", "south anew"]);
    let notices = [swapped, rotation.clone()].map(|it| Notice::Edit(it.into()));
    vec![
        carry(world, notices.into()),
        carry(world, between),
        endorse(world, &rotation),
    ]
}

/// The expulsion lapses, comes back with the honest signatures, and takes effect.
pub fn story(world: &mut World) -> Vec<Ledger> {
    let mut ledgers = swap_a_signature(world, OLD_FORM, Vec::new());
    assert_eq!(stage(world), Stage::Lapsed);
    let honest = honest_copy(world, OLD_FORM);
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
    let more = Notice::MoreApprovals(honest_copy(&world, OLD_FORM).into());
    swap_a_signature(&mut world, OLD_FORM, vec![more]);
    assert_eq!(stage(&world), Stage::Pending);
}

#[test]
fn only_a_quorums_signatures_in_the_motions_own_time_bring_it_back() {
    let mut world = World::new();
    swap_a_signature(&mut world, OLD_FORM, Vec::new());
    let (honest, too_few) = (
        honest_copy(&world, OLD_FORM),
        expulsion(&world, OLD_FORM, &["north", "west"]),
    );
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
fn a_motion_that_its_target_sent_early_and_voided_can_still_be_sent() {
    let mut world = World::new();
    swap_a_signature(&mut world, PRECEDENT, Vec::new());
    let (governance, honest) = (world.state.governance(), honest_copy(&world, PRECEDENT));
    let later_ms = world.state.tip().close_time_ms + MAX_PENDING_MS;
    assert!(
        (governance.check_edit(&world.network, later_ms, &honest)).is_ok()
            || governance.lacks_approvals_of(later_ms, &honest),
        "no ledger takes the honest copy"
    );
}

/// Closes an empty ledger after a motion's time for being pending has run out.
fn wait(world: &mut World) -> Ledger {
    let close_time_ms = world.state.tip().close_time_ms + MAX_PENDING_MS + 1;
    let proposal = world.state.propose(&key("north-1"), close_time_ms, &[]);
    let read = |_| Err::<Output, _>("an empty ledger reads no output");
    let closed = world.state.close(proposal, Vec::new(), &[], read);
    closed.unwrap().0
}

fn send_the_honest_copy(world: &mut World) -> Ledger {
    let honest = honest_copy(world, PRECEDENT);
    carry(world, vec![Notice::MoreApprovals(honest.into())])
}

/// The expulsion is voided, and takes effect when the honest copy comes much later.
pub fn late_story(world: &mut World) -> Vec<Ledger> {
    let honest = honest_copy(world, PRECEDENT);
    let mut ledgers = swap_a_signature(world, PRECEDENT, Vec::new());
    ledgers.extend([
        wait(world),
        send_the_honest_copy(world),
        endorse(world, &honest),
    ]);
    assert!(world.state.roster().map().firm("south").is_none());
    ledgers
}

#[test]
fn such_a_motion_takes_effect_once_it_is_sent() {
    late_story(&mut World::new());
}

#[test]
fn a_motion_that_has_had_its_ten_minutes_does_not_lie_in_wait() {
    for was_voided in [false, true] {
        let mut world = World::new();
        if was_voided {
            swap_a_signature(&mut world, PRECEDENT, Vec::new());
            send_the_honest_copy(&mut world);
        } else {
            let first = expulsion(&world, PRECEDENT, &["north", "east", "south"]);
            carry(&mut world, vec![Notice::Edit(first.into())]);
        }
        assert_eq!(stage(&world), Stage::Pending);
        wait(&mut world);
        send_the_honest_copy(&mut world);
        assert_eq!(stage(&world), Stage::Lapsed);
    }
}
