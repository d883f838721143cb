//! Signatures that were given on one occasion are worth nothing once the firms have decided anything else.

use super::*;
use crate::{Amendment, AssetRules, KeySet, MAX_SIGNERS};

fn keys(need: u8, names: &[&str]) -> KeySet {
    KeySet::new(need, names.iter().map(|name| key(name).public()).collect()).unwrap()
}

fn newcomer() -> Change {
    admit("m11", NamedQuorumSet::of_firms(5, TOP))
}

/// Two of ann, ben and cy issue USD.
fn with_an_asset() -> Small {
    let mut small = Small::new();
    let asset = Amendment::AddAsset(AssetRules {
        code: "USD".into(),
        decimals: 2,
        freezable: false,
        issuer: keys(2, &["ann", "ben", "cy"]),
    });
    let motion = small.motion("m01", 1, Change::Amend(asset));
    small.enact(&approved(motion, &["ann", "ben", "cy"]));
    small
}

/// The issuer replaces its third key. Only the sponsor's admin signs with it.
fn by_the_issuer(small: &Small, sponsor: &str, third: &str) -> SignedEdit {
    let amendment = Amendment::SetIssuer {
        code: "USD".into(),
        issuer: keys(2, &["ann", "ben", third]),
        replaces: small.governance.rulebook().issuer_of("USD").cloned(),
    };
    let mut edit = small.motion(sponsor, 1, Change::Amend(amendment)).edit;
    edit.follows = small.governance.decisions().precedent(&edit.change);
    approved(edit.unsigned(), &[sponsor, "ann", "ben", third])
}

/// The map is then the very one for which the admission was signed, so the map's hash would not tell them apart.
#[test]
fn a_firm_that_was_expelled_does_not_return_by_a_second_copy_of_its_admission() {
    let mut small = Small::new();
    let first_map = small.roster().hash();
    let [sent, kept_back] =
        [1, 2].map(|serial| approved(small.motion("m10", serial, newcomer()), &["m11"]));
    small.enact(&sent);
    small.enact(&small.motion("m01", 1, expel(&["m11"])));
    assert_eq!(small.roster().hash(), first_map);
    assert_eq!(small.check(&kept_back), Err(EditError::Superseded));
}

#[test]
fn a_decision_that_changes_nothing_still_voids_every_other_motion_but_no_firms_own_edit() {
    let mut small = Small::new();
    let (pending, own) = (
        small.motion("m02", 1, expel(&["m10"])),
        edit("m09", 1, trust(6, &TOP)),
    );
    small.submit(&pending);
    small.submit(&own);
    let same = Amendment::SetCharter(small.charter.clone());
    small.enact(&small.motion("m01", 1, Change::Amend(same)));
    assert_eq!(
        [&pending, &own].map(|signed| small.stage(signed)),
        [Some(Stage::Lapsed), Some(Stage::Pending)]
    );
}

#[test]
fn keys_that_an_issuer_has_replaced_do_not_return_by_a_motion_that_was_kept_back() {
    let mut small = with_an_asset();
    let kept_back = by_the_issuer(&small, "m10", "dee");
    small.enact(&by_the_issuer(&small, "m09", "dee"));
    small.enact(&by_the_issuer(&small, "m08", "eve"));
    for signed in [kept_back.clone(), approved(kept_back, &TOP)] {
        assert_eq!(
            small.check(&signed),
            Err(EditError::OtherIssuer("USD".into()))
        );
    }
}

#[test]
fn a_motion_that_was_kept_back_stays_void_though_the_issuer_returns_to_its_old_keys() {
    let mut small = with_an_asset();
    let kept_back = by_the_issuer(&small, "m10", "dee");
    small.enact(&by_the_issuer(&small, "m09", "dee"));
    small.enact(&by_the_issuer(&small, "m08", "cy"));
    assert!(
        small.check(&kept_back).is_err(),
        "the old motion holds again"
    );
}

#[test]
fn nor_does_one_in_the_old_form_and_a_checkpoint_forgets_neither() {
    let mut small = with_an_asset();
    let kept_back = by_the_issuer(&small, "m10", "dee");
    let old_form = Edit {
        follows: small.governance.last_decision(),
        ..kept_back.edit.clone()
    };
    let old_form = approved(old_form.unsigned(), &["m10", "ann", "ben", "dee"]);
    assert_eq!(small.check(&old_form), Ok(()));
    small.enact(&by_the_issuer(&small, "m09", "dee"));
    small.enact(&by_the_issuer(&small, "m08", "cy"));
    small.governance = borsh::from_slice(&crate::encode(&small.governance)).unwrap();
    for signed in [kept_back, old_form] {
        assert_eq!(
            small.check(&signed),
            Err(EditError::OtherIssuer("USD".into()))
        );
    }
    small.enact(&by_the_issuer(&small, "m10", "dee"));
}

#[test]
fn an_issuers_change_of_keys_voids_no_other_motion() {
    let mut small = with_an_asset();
    let mut expulsion = small.motion("m01", 2, expel(&["m10"])).edit;
    expulsion.follows = small.governance.decisions().precedent(&expulsion.change);
    small.enact(&by_the_issuer(&small, "m09", "dee"));
    small.enact(&approved(expulsion.unsigned(), &TOP));
}

#[test]
fn nothing_that_a_thief_and_one_firm_can_do_voids_the_motion_against_them() {
    let mut small = with_an_asset();
    let seizure = Amendment::SetIssuer {
        code: "USD".into(),
        issuer: keys(1, &["rescue"]),
        replaces: None,
    };
    let seizure = approved(small.motion("m01", 2, Change::Amend(seizure)), &["rescue"]);
    small.enact(&by_the_issuer(&small, "m10", "thief"));
    small.enact(&edit("m10", 2, trust(6, &TOP)));
    small.enact(&seizure);
    let issuer = small.governance.rulebook().issuer_of("USD");
    assert_eq!(issuer, Some(&keys(1, &["rescue"])));
}

#[test]
fn no_drafter_can_use_up_the_serials_of_the_firm_that_it_names_as_sponsor() {
    let mut small = Small::new();
    small.enact(&edit("m01", 100_000, trust(5, &TOP)));
    let check = |serial| small.check(&small.motion("m01", serial, expel(&["m10"])));
    assert_eq!(check(165_536), Ok(()));
    assert!(matches!(
        check(165_537),
        Err(EditError::SerialTooHigh { .. })
    ));
}

#[test]
fn each_new_key_of_an_issuer_must_sign_and_they_may_be_no_more_than_a_payment_can_have() {
    let small = Small::new();
    let unsigned_by = |count| {
        let issuer = KeySet {
            need: 1,
            keys: vec![key("ann").public(); count],
        };
        let asset = Amendment::AddAsset(AssetRules {
            code: "USD".into(),
            decimals: 2,
            freezable: false,
            issuer,
        });
        small
            .check(&small.motion("m01", 1, Change::Amend(asset)))
            .unwrap_err()
    };
    let missing = format!("the new issuer key {}", key("ann").public().address());
    assert_eq!(
        [MAX_SIGNERS, MAX_SIGNERS + 1].map(unsigned_by),
        [EditError::Unsigned(missing), EditError::TooLarge]
    );
}
