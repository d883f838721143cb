//! Assets are added, issuers replaced and the charter changed: only by those who may, and only from a known ledger.

use trellis_ledger::trust::{
    Change, Edit, EditError, Follower, NamedQuorumSet, Notice, Presence, Refusal, SealedRulebook,
    SignedEdit, Stage, Verdict,
};
use trellis_ledger::*;
use trellis_quorum::NodeSet;

use crate::world::*;

const EUR: AssetId = 2;
const QUORUM: [&str; 3] = ["north", "east", "south"];

fn add_euro() -> Amendment {
    Amendment::AddAsset(AssetRules {
        code: "EUR".into(),
        decimals: 2,
        freezable: false,
        issuer: key_set(2, &["ann", "ben", "cy"]),
    })
}

fn set_issuer(world: &World, code: &str, need: u8, names: &[&str]) -> Amendment {
    Amendment::SetIssuer {
        code: code.into(),
        issuer: key_set(need, names),
        replaces: world.state.rulebook().issuer_of(code).cloned(),
    }
}

fn charter_with(world: &World, change: impl FnOnce(&mut Charter)) -> Amendment {
    let mut charter = world.state.rulebook().charter.clone();
    change(&mut charter);
    Amendment::SetCharter(charter)
}

fn euro_motion(world: &World) -> SignedEdit {
    world.motion(add_euro(), &[&QUORUM[..], &["ann", "ben", "cy"]].concat())
}

/// Issues 100 to bob, and gives the mint's newest output back to it.
fn issue_euros(world: &World, issuers: &[&str]) -> Payment {
    let is_the_mints = |held: &Output| held.owner == key("mint").public();
    let input = world.outputs.iter().rposition(is_the_mints).unwrap();
    let issue = PaymentBuilder {
        supply_changes: change(EUR, 100, 0),
        ..draft(
            &[input as u64],
            &[output("bob", EUR, 100), world.outputs[input]],
        )
    };
    world.sign(issue, &[&["mint"], issuers].concat())
}

fn judge(world: &World, payment: &Payment) -> Result<(), Rejection> {
    world.judge_at(payment, world.state.tip().close_time_ms + 1)
}

fn check(world: &World, signed: &SignedEdit) -> Result<(), EditError> {
    world
        .state
        .governance()
        .check_edit(&world.network, FOUNDED_MS, signed)
}

/// With every validator present, of which those in `outdated` cannot run the next version.
fn verdict(world: &World, amendment: Amendment, outdated: &[&str], absent: &[&str]) -> Verdict {
    let roster = world.state.roster();
    let all_but = |names: &[&str]| -> NodeSet {
        let validators = roster.validators();
        validators
            .iter()
            .filter(|id| !names.contains(&&*roster.node(*id).name))
            .collect()
    };
    let presence = Presence {
        present: all_but(absent),
        upgraded: all_but(outdated),
    };
    let edit = world.motion(amendment, &[]).edit;
    edit.verdict(roster, world.state.rulebook(), &presence, &|| true)
}

/// The firms add an asset, which is issued by two of three keys. One of those is replaced, and a ceiling is lowered.
pub fn story(world: &mut World) -> Vec<Ledger> {
    let mut ledgers = vec![world.endorse(&euro_motion(world))];
    ledgers.push(world.close(&[
        issue_euros(world, &["ann"]),
        issue_euros(world, &["ann", "cy"]),
    ]));
    let replacement = set_issuer(world, "EUR", 2, &["ann", "ben", "dee"]);
    ledgers.push(world.endorse(&world.motion(replacement, &["north", "ann", "ben", "dee"])));
    ledgers.push(world.close(&[
        issue_euros(world, &["ann", "cy"]),
        issue_euros(world, &["ann", "dee"]),
    ]));
    let lower = charter_with(world, |charter| charter.max_firm_bytes = 1 << 20);
    ledgers.push(world.endorse(&world.motion(lower, &QUORUM)));
    ledgers
}

#[test]
fn a_new_asset_is_issued_by_two_of_three_keys_and_a_replaced_key_stops_counting() {
    let mut world = World::new();
    let ledgers = story(&mut world);
    for issues in [&ledgers[1], &ledgers[3]] {
        let applied: Vec<bool> = issues.payments().map(|(_, applied)| applied).collect();
        assert_eq!(applied, [false, true]);
    }
    assert_eq!(world.state.supplies()[usize::from(EUR)], 200);
    assert_eq!(world.state.rulebook().charter.max_firm_bytes, 1 << 20);

    let mut replayed = State::at_genesis(&world.genesis);
    for ledger in &ledgers {
        replayed.replay(ledger).unwrap();
        replayed = borsh::from_slice(&encode(&replayed)).unwrap();
    }
    assert_eq!(replayed.rulebook(), world.state.rulebook());
}

#[test]
fn only_an_amendment_of_the_charter_waits_for_the_open_slots() {
    let mut world = World::with_window(5);
    world.endorse(&euro_motion(&world));
    assert!(world.state.rulebook().asset(EUR).is_some());
    assert_eq!(world.state.last_open_slot(), 6);

    let mut world = World::with_window(5);
    let lower = charter_with(&world, |charter| charter.max_firm_bytes = 1 << 20);
    world.endorse(&world.motion(lower, &QUORUM));
    assert_eq!(world.state.governance().changes_at(), Some(5));
}

#[test]
fn one_key_that_signs_twice_counts_once() {
    let mut world = World::new();
    world.endorse(&euro_motion(&world));
    let twice = issue_euros(&world, &["ann", "ann"]);
    assert_eq!(
        judge(&world, &twice),
        Err(Rejection::MissingIssuer { asset: EUR })
    );
}

#[test]
fn no_refusal_that_an_amendment_can_overturn_is_final() {
    let mut world = World::new();
    let issue = issue_euros(&world, &["dee"]);
    assert!(!judge(&world, &issue).unwrap_err().is_for_good());
    world.endorse(&euro_motion(&world));
    assert!(!judge(&world, &issue).unwrap_err().is_for_good());
    world.endorse(&world.motion(
        set_issuer(&world, "EUR", 1, &["dee"]),
        &["north", "ann", "ben", "dee"],
    ));
    assert_eq!(judge(&world, &issue), Ok(()));
}

#[test]
fn a_payment_of_a_later_format_is_read_past_and_waits_for_it_or_expires() {
    let mut world = World::new();
    let [rent, exchange, _] = world.three_payments();
    let (body, signature) = rent.bytes().split_at(rent.bytes().len() - 64);
    let later = Payment::parse([&[200], &body[1..], &[3, 0, 7, 7, 7], signature].concat()).unwrap();
    let later = later
        .with_signature(&key("alice").public(), key("alice").sign(&world.id(&later)))
        .unwrap();
    assert_eq!(later.view().reference(), b"rent");
    assert_eq!(
        judge(&world, &later),
        Err(Rejection::NewerFormat { format: 200 })
    );
    assert_eq!(
        world.judge_at(&later, EXPIRY_MS + 1),
        Err(Rejection::Expired)
    );
    let ledger = world.close(&[later, exchange]);
    assert_eq!(
        Vec::from_iter(ledger.payments().map(|(_, applied)| applied)),
        [false, true]
    );
}

#[test]
fn each_amendment_needs_its_own_signers() {
    let world = World::new();
    let checked = |amendment: &Amendment, signers: &[&str]| {
        check(&world, &world.motion(amendment.clone(), signers))
    };
    let few = checked(&add_euro(), &["north", "east", "ann", "ben", "cy"]);
    assert_eq!(few, Err(EditError::NoQuorumOfAdmins));
    let untried_key = checked(&add_euro(), &["north", "east", "south", "ann", "ben"]);
    assert!(matches!(untried_key, Err(EditError::Unsigned(_))));
    let charter = charter_with(&world, |charter| charter.safety_margin = 1);
    assert_eq!(
        checked(&charter, &["north", "east"]),
        Err(EditError::NoQuorumOfAdmins)
    );
    assert!(matches!(
        checked(&charter, &["north", "east", "south", "mint"]),
        Err(EditError::StraySigner(_))
    ));

    let to_ann = set_issuer(&world, "USD", 1, &["ann"]);
    assert_eq!(
        checked(&to_ann, &["north", "ann"]),
        Err(EditError::NoIssuer(1))
    );
    assert_eq!(checked(&to_ann, &["north", "ann", "mint"]), Ok(()));
    assert_eq!(checked(&to_ann, &["north", "east", "south", "ann"]), Ok(()));
}

#[test]
fn a_thiefs_pending_edit_lapses_when_the_firms_replace_the_issuer() {
    let mut world = World::new();
    let theft = Edit {
        firm: "west".into(),
        ..world
            .motion(set_issuer(&world, "USD", 1, &["thief"]), &[])
            .edit
    };
    let theft = ["west", "mint", "thief"]
        .iter()
        .fold(theft.unsigned(), |signed, name| {
            signed.signed_by(&key(name))
        });
    world.close_batches(vec![world.batch(
        "west-1",
        vec![Notice::Edit(theft.clone().into())],
        &[],
    )]);
    assert_eq!(
        world.state.governance().motions()["west"].stage,
        Stage::Pending
    );
    world.endorse(&world.motion(
        set_issuer(&world, "USD", 1, &["ann"]),
        &["north", "east", "south", "ann"],
    ));
    world.endorse(&theft);
    assert_eq!(
        world.state.rulebook().issuer_of("USD"),
        Some(&key_set(1, &["ann"]))
    );
}

#[test]
fn an_edit_that_was_checked_under_the_old_charter_cannot_pass_under_the_new() {
    let mut world = World::new();
    let change = Change::Trust(NamedQuorumSet::of_firms(2, QUORUM));
    let loosen = Edit {
        firm: "west".into(),
        change,
        ..world.motion(add_euro(), &[]).edit
    };
    let loosen = loosen.unsigned().signed_by(&key("west"));
    world.close_batches(vec![world.batch(
        "west-1",
        vec![Notice::Edit(loosen.clone().into())],
        &[],
    )]);
    let stricter = charter_with(&world, |charter| charter.safety_margin = 1);
    world.endorse(&world.motion(stricter, &QUORUM));
    world.endorse(&loosen);
    assert_eq!(world.state.tip().trust_map, world.genesis.map.hash());
}

#[test]
fn a_new_charter_waits_for_the_open_slots_and_no_later_one_opens_before_it() {
    let mut world = World::with_window(3);
    let lower = charter_with(&world, |charter| charter.max_firm_bytes = 1 << 20);
    world.endorse(&world.motion(lower, &QUORUM));
    let standing = |world: &World| {
        let is_lower = world.state.rulebook().charter.max_firm_bytes == 1 << 20;
        (world.state.last_open_slot(), is_lower)
    };
    for _ in 0..2 {
        assert_eq!(standing(&world), (3, false));
        world.close(&[]);
    }
    assert_eq!(standing(&world), (6, true));
}

#[test]
fn what_other_promises_rest_on_cannot_be_amended() {
    let world = World::with_window(3);
    let unsorted = KeySet {
        need: 2,
        keys: vec![key("ann").public(); 2],
    };
    let again = AssetRules {
        code: "USD".into(),
        decimals: 0,
        freezable: false,
        issuer: key_set(1, &["ann"]),
    };
    let protocol = world.genesis.charter.protocol;
    for (amendment, error) in [
        (
            charter_with(&world, |it| it.max_lifetime_ms += 1),
            RulebookError::LifetimeChanged,
        ),
        (
            charter_with(&world, |it| it.max_open_slots = 4),
            RulebookError::WindowChanged(3),
        ),
        (
            charter_with(&world, |it| it.ledger_ms = 500),
            RulebookError::WindowChanged(3),
        ),
        (
            charter_with(&world, |it| it.protocol = 0),
            RulebookError::ProtocolStep(protocol),
        ),
        (
            charter_with(&world, |it| it.protocol += 2),
            RulebookError::ProtocolStep(protocol),
        ),
        (
            charter_with(&world, |it| it.max_firm_bytes = 1),
            RulebookError::Charter,
        ),
        (
            Amendment::AddAsset(again),
            RulebookError::Asset("USD".into()),
        ),
        (
            set_issuer(&world, "GBP", 1, &["ann"]),
            RulebookError::UnknownAsset("GBP".into()),
        ),
        (
            Amendment::SetIssuer {
                code: "USD".into(),
                issuer: unsorted,
                replaces: None,
            },
            KeySetError.into(),
        ),
    ] {
        let refusal = Refusal::Unusable {
            reason: error.to_string(),
        };
        assert_eq!(verdict(&world, amendment.clone(), &[], &[]), refusal.into());
        // Even a quorum that endorses it all the same changes nothing.
        let mut world = world.clone();
        let new_keys: &[&str] = if matches!(amendment, Amendment::SetCharter(_)) {
            &[]
        } else {
            &["ann"]
        };
        world.endorse(&world.motion(amendment, &[&QUORUM[..], new_keys].concat()));
        (0..2).for_each(|_| drop(world.close(&[])));
        assert_eq!(
            world.state.governance().motions()["north"].stage,
            Stage::Lapsed
        );
        assert_eq!(**world.state.rulebook(), world.genesis.rulebook());
    }
}

#[test]
fn a_margin_that_the_map_lacks_is_refused_with_its_witness() {
    let world = World::new();
    let judged = |change: fn(&mut Charter)| verdict(&world, charter_with(&world, change), &[], &[]);
    assert!(matches!(
        judged(|it| it.safety_margin = 2),
        Verdict::Refuse(Refusal::Split { .. })
    ));
    assert!(matches!(
        judged(|it| it.liveness_margin = 2),
        Verdict::Refuse(Refusal::Stranded { .. })
    ));
    assert_eq!(judged(|it| it.safety_margin = 1), Verdict::Endorse);
}

#[test]
fn an_upgrade_waits_for_every_firm_that_is_present_and_for_none_that_is_absent() {
    let world = World::new();
    let upgrade = || charter_with(&world, |charter| charter.protocol += 1);
    let outdated = Refusal::Outdated {
        protocol: world.genesis.charter.protocol + 1,
        firm: "south".into(),
        down: Vec::new(),
        outdated: vec!["south".into()],
    };
    assert_eq!(
        verdict(&world, upgrade(), &["south-1"], &[]),
        outdated.into()
    );
    assert_eq!(
        verdict(&world, upgrade(), &["south-1"], &["south-1"]),
        Verdict::Endorse
    );
    assert_eq!(
        verdict(&world, upgrade(), &["north-3"], &[]),
        Verdict::Endorse
    );
}

#[test]
fn a_reader_believes_only_a_rulebook_that_a_quorum_has_sealed() {
    let mut world = World::new();
    let header = world.endorse(&euro_motion(&world)).header;
    let sealed = SealedRulebook {
        seals: VALIDATORS
            .map(|name| Seal::sign(&world.network, &key(name), &header))
            .into(),
        header,
        rulebook: Rulebook::clone(world.state.rulebook()),
    };
    let reader = Follower::from_genesis(&world.genesis, "east");
    assert!(reader.believes(&sealed));
    let (mut misnamed, mut unsealed) = (sealed.clone(), sealed);
    misnamed.rulebook.assets[usize::from(EUR)].decimals = 0;
    unsealed.seals.truncate(4);
    assert!(!reader.believes(&misnamed) && !reader.believes(&unsealed));
}

/// Its bytes say 127 decimals, so peers would read another motion than the node that took it as JSON.
fn motion_with_200_decimals(world: &World) -> SignedEdit {
    let asset = AssetRules {
        code: "EUR".into(),
        decimals: 200,
        freezable: false,
        issuer: key_set(1, &["ann"]),
    };
    world.motion(
        Amendment::AddAsset(asset),
        &[&QUORUM[..], &["ann"]].concat(),
    )
}

#[test]
fn a_motion_that_differs_from_its_own_bytes_is_refused() {
    let world = World::new();
    let refusal = check(&world, &motion_with_200_decimals(&world)).unwrap_err();
    assert!(refusal.to_string().contains("out of range"), "{refusal}");
}

#[test]
fn a_batchs_author_holds_the_notices_that_its_peers_decode() {
    let world = World::new();
    let notice = Notice::Edit(Box::new(motion_with_200_decimals(&world)));
    let ours = Batch::sign(&world.network, &key("north-1"), 1, vec![notice], Vec::new()).unwrap();
    let theirs: Batch = borsh::from_slice(&encode(&ours)).unwrap();
    assert_eq!(ours.notices(), theirs.notices());
}
