use trellis_ledger::trust::{Change, Edit, NamedQuorumSet, Notice, SignedEdit};
use trellis_ledger::{Amendment, KeySet};

use super::limits::RESEND_WINDOWS;
use super::{EditNotTaken, Governance};
use crate::test_node::{LIFETIME_MS, ME, PEERS, TestNode, WINDOW, secret};
use crate::{CheckTier, Effect, SafetyCheck};

/// Firm `a` asks to need this many of these firms.
fn edit(node: &TestNode, need: u32, firms: &[&str]) -> Edit {
    Edit {
        network: node.network(),
        firm: "a".into(),
        serial: 1,
        expiry_ms: node.view().now.wall_ms + LIFETIME_MS,
        follows: None,
        change: Change::Trust(NamedQuorumSet::of_firms(need as _, firms.iter().copied())),
    }
}

fn safe_edit(node: &TestNode) -> SignedEdit {
    edit(node, 3, &["b", "c", "d", "e"])
        .unsigned()
        .signed_by(&secret("a"))
}

fn take_into_ledger(node: &mut TestNode, signed: SignedEdit) {
    node.close(vec![node.batch(
        ME,
        vec![Notice::Edit(Box::new(signed))],
        &[],
    )]);
    assert_eq!(node.view().state.governance().pending().len(), 1);
}

/// The one check that is asked for. Nothing may be endorsed while it is out.
fn next_check(node: &mut TestNode, governance: &mut Governance) -> SafetyCheck {
    assert_eq!(governance.review_pending(&mut node.cx()), []);
    match &node.effects()[..] {
        [Effect::CheckSafety(check)] => check.clone(),
        effects => panic!("asked for {effects:?}"),
    }
}

#[test]
fn an_edit_needs_its_own_firms_admin_key() {
    let (node, mut governance) = (TestNode::new(), Governance::default());
    let by_another = safe_edit(&node).edit.unsigned().signed_by(&secret("b"));
    let outcome = governance.submit(&node.view(), by_another);
    assert!(matches!(outcome, Err(EditNotTaken::Invalid(_))));
    assert!(!governance.wants_ledgers());
}

#[test]
fn an_edit_is_sent_again_until_a_ledger_has_it() {
    let (mut node, mut governance) = (TestNode::new(), Governance::default());
    let signed = safe_edit(&node);
    governance.submit(&node.view(), signed.clone()).unwrap();
    assert_eq!(governance.edits_to_send(&node.view()).len(), 1);
    for _ in 0..RESEND_WINDOWS * WINDOW {
        assert_eq!(governance.edits_to_send(&node.view()).len(), 0);
        node.close(Vec::new());
    }
    assert_eq!(governance.edits_to_send(&node.view()).len(), 1);

    take_into_ledger(&mut node, signed);
    assert_eq!(governance.edits_to_send(&node.view()).len(), 0);
    assert!(!governance.wants_ledgers());
}

#[test]
fn an_edit_is_endorsed_only_after_a_check_has_finished_and_passed() {
    let (mut node, mut governance) = (TestNode::new(), Governance::default());
    let signed = safe_edit(&node);
    take_into_ledger(&mut node, signed.clone());
    let quick = next_check(&mut node, &mut governance);
    governance.on_result(&node.view(), quick.run(&|| false));

    let thorough = next_check(&mut node, &mut governance);
    assert!(thorough.tier == CheckTier::Thorough && thorough.time_limit_ms > quick.time_limit_ms);
    governance.on_result(&node.view(), thorough.run(&|| true));
    let endorsement = Notice::Endorsement {
        edit: signed.edit.id(),
        map: node.view().roster().hash(),
    };
    assert_eq!(governance.review_pending(&mut node.cx()), [endorsement]);
}

#[test]
fn an_edit_that_could_split_the_network_is_not_endorsed() {
    let (mut node, mut governance) = (TestNode::new(), Governance::default());
    let alone = edit(&node, 1, &["a"]).unsigned().signed_by(&secret("a"));
    take_into_ledger(&mut node, alone);
    let check = next_check(&mut node, &mut governance);
    governance.on_result(&node.view(), check.run(&|| true));
    assert_eq!(governance.review_pending(&mut node.cx()), []);
}

#[test]
fn an_issuers_motion_is_endorsed_only_if_it_gives_its_precedent() {
    for gives_it in [false, true] {
        let (mut node, mut governance) = (TestNode::new(), Governance::default());
        let state = node.view().state;
        let asset = &state.rulebook().assets[0];
        let change = Change::Amend(Amendment::SetIssuer {
            code: asset.code.clone(),
            issuer: KeySet::new(1, vec![secret("heir").public()]).unwrap(),
            replaces: Some(asset.issuer.clone()),
        });
        let precedent = state.governance().decisions().precedent(&change);
        let edit = Edit {
            follows: precedent.filter(|_| gives_it),
            ..node.edit("a", change)
        };
        let signers = ["a", "b", "c", "d", "e", "heir"].map(secret);
        let signed = signers.iter().fold(edit.unsigned(), SignedEdit::signed_by);
        take_into_ledger(&mut node, signed);
        let check = next_check(&mut node, &mut governance);
        governance.on_result(&node.view(), check.run(&|| true));
        let endorsements = governance.review_pending(&mut node.cx());
        assert_eq!(endorsements.len(), usize::from(gives_it));
    }
}

/// A signer leaves its key and returns to it, so that the motion is lapsed when its check ends, and then has the same map.
#[test]
fn nor_is_one_without_it_that_lapses_during_its_check_and_comes_back() {
    let (mut node, mut governance) = (TestNode::new(), Governance::default());
    let asset = &node.view().state.rulebook().assets[0];
    let change = Change::Amend(Amendment::SetIssuer {
        code: asset.code.clone(),
        issuer: KeySet::new(1, vec![secret("heir").public()]).unwrap(),
        replaces: Some(asset.issuer.clone()),
    });
    let signers = ["a", "b", "c", "d", "heir"].map(secret);
    let motion = (signers.iter()).fold(node.edit("a", change).unsigned(), SignedEdit::signed_by);
    take_into_ledger(&mut node, motion.clone());
    let check = next_check(&mut node, &mut governance);

    let rotate = |node: &mut TestNode, serial, to: &str| {
        let change = Change::RotateAdmin(secret(to).public());
        let edit = Edit {
            serial,
            ..node.edit("b", change)
        };
        node.endorse((edit.unsigned().signed_by(&secret("b"))).signed_by(&secret("b anew")));
    };
    rotate(&mut node, 1, "b anew");
    assert!(node.view().state.governance().pending().is_empty());
    governance.on_result(&node.view(), check.run(&|| true));
    rotate(&mut node, 2, "b");
    let again = vec![Notice::MoreApprovals(Box::new(motion))];
    node.close(vec![node.batch(PEERS[0], again, &[])]);
    assert_eq!(node.view().state.governance().pending().len(), 1);
    assert_eq!(governance.review_pending(&mut node.cx()), []);
}

#[test]
fn an_edit_does_not_count_on_a_linked_validator_that_has_fallen_silent() {
    let (mut node, mut governance) = (TestNode::new(), Governance::default());
    node.wait(20_000);
    PEERS[..3].iter().for_each(|peer| node.hear(peer));
    let signed = safe_edit(&node);
    take_into_ledger(&mut node, signed);
    let present = next_check(&mut node, &mut governance).presence.present;
    assert_eq!(
        node.view().roster().names(&present),
        ["a-1", "b-1", "c-1", "d-1"]
    );
}
