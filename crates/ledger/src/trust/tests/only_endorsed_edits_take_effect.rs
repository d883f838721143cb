use borsh::BorshDeserialize;

use super::*;
use crate::encode;

#[test]
fn an_edit_waits_for_endorsers_that_contain_a_quorum() {
    let (mut small, signed) = (Small::new(), edit("m10", 1, trust(6, &TOP)));
    let before = small.roster().hash();
    small.submit(&signed);
    // Five of seven satisfy m01, but not m03, whom it would count on.
    small.close(small.endorsements(&signed, &["m01", "m02", "m03", "m04", "m05", "m09", "m10"]));
    assert_eq!(
        (small.stage(&signed), small.roster().hash()),
        (Some(Stage::Pending), before)
    );
    small.close(small.endorsements(&signed, &["m07"]));
    assert_eq!(small.stage(&signed), Some(Stage::Enacted { ledger: 3 }));
    assert_eq!(
        small.roster().map().firm("m10").unwrap().trusts,
        NamedQuorumSet::of_firms(6, TOP)
    );
}

#[test]
fn of_two_edits_endorsed_at_once_the_older_wins_and_the_other_starts_again() {
    let (mut small, older, younger) = (
        Small::new(),
        edit("m10", 1, trust(6, &TOP)),
        edit("m09", 1, trust(6, &TOP)),
    );
    small.submit(&older);
    small.submit(&younger);
    let for_old_map = small.endorsements(&younger, &TOP);
    small.close([for_old_map.clone(), small.endorsements(&older, &TOP)].concat());
    small.close(for_old_map);
    assert_eq!(
        (small.stage(&older), small.stage(&younger)),
        (Some(Stage::Enacted { ledger: 3 }), Some(Stage::Pending))
    );
    small.close(small.endorsements(&younger, &TOP));
    assert_eq!(small.stage(&younger), Some(Stage::Enacted { ledger: 5 }));
}

#[test]
fn a_replayed_edit_does_nothing() {
    let (mut small, first) = (Small::new(), edit("m10", 1, trust(6, &TOP)));
    small.enact(&first);
    small.enact(&edit("m10", 2, trust(5, &TOP)));
    let after = encode(&small.governance);
    small.submit(&first);
    small.close(small.endorsements(&first, &TOP));
    assert_eq!(encode(&small.governance), after);
}

#[test]
fn a_replaced_edit_loses_its_endorsements() {
    let (mut small, first, second) = (
        Small::new(),
        edit("m10", 1, trust(6, &TOP)),
        edit("m10", 2, trust(1, &["m10"])),
    );
    small.submit(&first);
    small.close(small.endorsements(&first, &TOP[..4]));
    small.submit(&second);
    small.close(
        [
            small.endorsements(&first, &TOP),
            small.endorsements(&second, &TOP[4..]),
        ]
        .concat(),
    );
    assert_eq!(
        (small.stage(&first), small.stage(&second)),
        (None, Some(Stage::Pending))
    );
}

#[test]
fn a_pending_edit_lapses_however_late_its_expiry() {
    let (mut small, signed) = (Small::new(), edit("m10", 1, trust(6, &TOP)));
    small.submit(&signed);
    small.now_ms += MAX_PENDING_MS + 1;
    small.close(small.endorsements(&signed, &TOP));
    assert_eq!(small.stage(&signed), Some(Stage::Lapsed));
}

#[test]
fn no_ledger_takes_an_edit_that_its_firm_did_not_sign_for_here_and_now() {
    let (mut small, good) = (Small::new(), edit("m10", 1, trust(6, &TOP)));
    let signed = |edit: Edit, by| edit.unsigned().signed_by(&key(by));
    let altered = SignedEdit {
        edit: Edit {
            serial: 2,
            ..good.edit.clone()
        },
        ..good.clone()
    };
    let cases = [
        (
            signed(
                Edit {
                    network: Hash([8; 32]),
                    ..good.edit.clone()
                },
                "m10",
            ),
            EditError::Network,
        ),
        (
            signed(
                Edit {
                    expiry_ms: 999,
                    ..good.edit.clone()
                },
                "m10",
            ),
            EditError::Expired,
        ),
        (
            signed(good.edit.clone(), "m10-1"),
            EditError::Unsigned("the admin key of m10".into()),
        ),
        (altered, EditError::Signature(key("m10").public())),
        (
            good.clone().signed_by(&key("m09")),
            EditError::StraySigner(key("m09").public()),
        ),
        (
            edit("m10", 1, trust(1, &["m01"; 9000])),
            EditError::TooLarge,
        ),
    ];
    for (bad, error) in cases {
        assert_eq!(small.check(&bad), Err(error));
        small.submit(&bad);
    }
    assert!(small.governance.motions().is_empty());
}

#[test]
fn an_edit_that_peers_could_not_decode_is_not_taken_on() {
    let nest = |set, _| NamedQuorumSet {
        need: 1,
        members: vec![Member::Group(set)],
    };
    let nested = |levels| {
        edit(
            "m10",
            1,
            Change::Trust((1..levels).fold(NamedQuorumSet::of_firms(5, TOP), nest)),
        )
    };
    assert_eq!(
        [4, 5].map(|levels| Small::new().check(&nested(levels))),
        [Ok(()), Err(EditError::TooLarge)]
    );
}

#[test]
fn a_lane_full_of_forgeries_crowds_out_only_itself() {
    let mut small = Small::new();
    let (own, other) = (
        edit("m10", 1, trust(6, &TOP)),
        edit("m09", 1, trust(6, &TOP)),
    );
    let forged = SignedEdit {
        edit: Edit {
            serial: 9,
            ..other.edit.clone()
        },
        ..other.clone()
    };
    let notice =
        |lane: &str, signed: &SignedEdit| (lane.to_string(), Notice::Edit(signed.clone().into()));
    small.close(
        vec![notice("m10-1", &forged); MAX_LANE_EDITS]
            .into_iter()
            .chain([notice("m10-1", &own), notice("m09-1", &other)]),
    );
    assert_eq!(
        (small.stage(&own), small.stage(&other)),
        (None, Some(Stage::Pending))
    );
}

#[test]
fn a_new_admin_key_signs_itself_in_and_the_old_one_out() {
    let (mut small, rotation) = (
        Small::new(),
        edit("m10", 1, Change::RotateAdmin(key("next").public())),
    );
    assert_eq!(
        small.check(&rotation),
        Err(EditError::Unsigned("the new admin key".into()))
    );
    small.enact(&rotation.signed_by(&key("next")));
    let by_old_key = edit("m10", 2, trust(6, &TOP));
    assert!(small.check(&by_old_key).is_err());
    small.enact(&by_old_key.edit.unsigned().signed_by(&key("next")));
}

#[test]
fn admitting_and_expelling_need_the_admins_of_a_quorum() {
    let mut small = Small::new();
    let admission = approved(
        edit("m01", 1, admit("m11", NamedQuorumSet::of_firms(5, TOP))),
        &["m11"],
    );
    assert_eq!(
        small.check(&approved(admission.clone(), &TOP[..5])),
        Err(EditError::NoQuorumOfAdmins)
    );
    small.enact(&approved(admission, &TOP));
    assert!(small.roster().validator(&key("m11-1").public()).is_some());

    let expulsion = small.motion("m01", 2, expel(&["m08"])).edit;
    let expulsion = expulsion.unsigned().signed_by(&key("m01"));
    assert_eq!(small.check(&expulsion), Err(EditError::NoQuorumOfAdmins));
    let by_the_expelled = edit("m08", 1, trust(6, &TOP));
    small.submit(&by_the_expelled);
    small.enact(&approved(expulsion, &TOP));
    assert_eq!(
        small.roster().map().firm("m03").unwrap().trusts,
        NamedQuorumSet::of_firms(6, TOP)
    );
    assert_eq!(small.stage(&by_the_expelled), Some(Stage::Lapsed));
}

#[test]
fn a_checkpoint_keeps_edits_halfway_through() {
    let (mut small, signed) = (Small::new(), edit("m10", 1, trust(6, &TOP)));
    small.submit(&signed);
    small.close(small.endorsements(&signed, &TOP[..4]));
    small.governance = Governance::try_from_slice(&encode(&small.governance)).unwrap();
    small.close(small.endorsements(&signed, &TOP[4..]));
    assert_eq!(small.stage(&signed), Some(Stage::Enacted { ledger: 3 }));
}

#[test]
fn a_firm_that_keeps_changing_the_map_gets_one_change_a_minute_and_holds_up_no_other() {
    let mut small = Small::new();
    let flip = |serial: u64| edit("m10", serial, trust(5 + serial as u32 % 2, &TOP));
    (1..=16).for_each(|serial| small.enact(&flip(serial)));
    for serial in 17..=18 {
        small.submit(&flip(serial));
        small.enact(&edit("m09", serial, trust(5 + serial as u32 % 2, &TOP)));
        small.now_ms += 59_999;
        small.close(small.endorsements(&flip(serial), &TOP));
        assert_eq!(small.stage(&flip(serial)), Some(Stage::Pending));
        small.now_ms += 1;
        small.close([]);
        assert_eq!(
            small.stage(&flip(serial)),
            Some(Stage::Enacted {
                ledger: small.sequence
            })
        );
    }
}

#[test]
fn an_edit_is_taken_and_enacted_up_to_the_very_moment_of_its_expiry() {
    let mut small = Small::new();
    let last_moment = Edit {
        expiry_ms: small.now_ms,
        ..edit("m10", 1, trust(6, &TOP)).edit
    };
    small.enact(&approved(last_moment.unsigned(), &["m10"]));
}

#[test]
fn validators_see_the_pending_edits_oldest_first_and_a_firms_last_chosen_set() {
    let mut small = Small::new();
    let [enacted, older, younger] = ["m08", "m10", "m09"].map(|firm| edit(firm, 1, trust(6, &TOP)));
    small.enact(&enacted);
    small.submit(&older);
    small.submit(&younger);
    let pending = small
        .governance
        .pending()
        .into_iter()
        .map(|motion| motion.id);
    assert_eq!(
        Vec::from_iter(pending),
        [older.edit.id(), younger.edit.id()]
    );
    assert_eq!(*small.governance.chosen_set("m08").unwrap().edit, enacted);
}

#[test]
fn an_edit_may_be_as_large_as_the_limit_and_no_larger() {
    let small = Small::new();
    let named = |bytes| edit("m10", 1, Change::RetireNode("x".repeat(bytes)));
    let room = MAX_EDIT_BYTES - encode(&named(0).edit).len();
    assert_eq!(
        [room, room + 1].map(|bytes| small.check(&named(bytes))),
        [Ok(()), Err(EditError::TooLarge)]
    );
}

#[test]
fn a_signer_is_shown_every_name_key_and_address_that_it_admits() {
    let shown = admit("m11", NamedQuorumSet::of_firms(2, &TOP[..3])).to_string();
    let [admin, node] = ["m11", "m11-1"].map(|name| key(name).public());
    assert_eq!(
        shown,
        format!(
            "admit m11, with admin key {admin}, to rely on 2 of (m01, m02, m03) and run validator m11-1 at \
             localhost:1 with key {node}"
        )
    );
}
