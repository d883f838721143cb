use super::*;
use crate::{Amendment, AssetRules, KeySet};

fn meridian() -> (Roster, u32) {
    let file = NetworkFile::parse(include_str!("../../../../../networks/meridian.toml")).unwrap();
    let map = file.to_map(key, |_| "localhost:1".into()).unwrap();
    (Roster::new(map), file.charter.safety_margin)
}

fn without_the_last(halted: &Roster, margin: u32, lost: usize) -> Restart {
    let mut survivors = halted.core_firms();
    let gone = survivors.split_off(survivors.len() - lost);
    Restart::propose(halted, margin, survivors, gone, &|| true)
}

fn signed_restart(small: &Small, signers: &[&str]) -> SignedEdit {
    let edit = without_the_last(small.roster(), 1, 2).into_edit(NETWORK, 1, None);
    signers
        .iter()
        .fold(edit.unsigned(), |signed, firm| signed.signed_by(&key(firm)))
}

#[test]
fn eight_of_meridians_thirteen_have_a_proof_and_fewer_do_not() {
    let (halted, margin) = meridian();
    assert_eq!((halted.core_firms().len(), margin), (13, 2));
    let judge = |lost| {
        without_the_last(&halted, margin, lost)
            .judge(&halted, &|| true)
            .unwrap()
    };
    assert_eq!(judge(5), RestartVerdict::Proved);
    assert_eq!(
        judge(6),
        RestartVerdict::Unproved(Doubt::Rival {
            have: 7,
            needed: 8,
            core: 13
        })
    );
    assert!(matches!(
        judge(7),
        RestartVerdict::Unproved(Doubt::Split(_))
    ));
    assert!(crate::encode(&without_the_last(&halted, margin, 5)).len() < MAX_EDIT_BYTES / 2);
}

#[test]
fn a_new_map_that_could_split_or_that_keeps_a_leaver_is_refused() {
    let (halted, margin) = meridian();
    let sound = without_the_last(&halted, margin, 5);
    let (mut loose, mut keeping, mut nobody) = (sound.clone(), sound.clone(), sound.clone());
    loose.quorum_sets[0].trusts.need = 1;
    keeping.survivors.push(sound.gone[0].clone());
    nobody.survivors.clear();
    for restart in [loose, keeping, nobody] {
        assert!(matches!(
            restart.judge(&halted, &|| true),
            Ok(RestartVerdict::Refused(_))
        ));
    }
}

#[test]
fn a_restart_needs_every_survivor_and_no_endorsement_and_is_enacted_once() {
    let mut small = Small::new();
    assert!(matches!(
        small.check(&signed_restart(&small, &TOP[..4])),
        Err(EditError::Unsigned(_))
    ));
    let signed = signed_restart(&small, &TOP[..5]);
    small.submit(&signed);
    assert_eq!(small.stage(&signed), Some(Stage::Enacted { ledger: 1 }));
    assert!(small.roster().map().firm("m07").is_none());
    assert!(matches!(
        small.check(&signed),
        Err(EditError::Serial { .. })
    ));
}

fn altered(signed: &SignedEdit, alter: impl FnOnce(&mut Edit)) -> SignedEdit {
    let mut edit = signed.edit.clone();
    alter(&mut edit);
    approved(edit.unsigned(), &TOP[..5])
}

#[test]
fn a_node_acts_only_on_a_restart_that_a_ledger_would_take() {
    let small = Small::new();
    let sound = signed_restart(&small, &TOP[..5]);
    let with = |safety_margin, map| {
        let restart = sound.edit.restart().unwrap().clone();
        let restart = Restart {
            safety_margin,
            map,
            ..restart
        };
        altered(&sound, |edit| edit.change = Change::Restart(restart))
    };
    let can_restart = |signed: &SignedEdit| small.governance.can_restart(&NETWORK, signed);
    let map = small.roster().hash();
    assert!(can_restart(&sound) && can_restart(&with(2, map)));
    for unsound in [
        with(0, map),
        with(1, NETWORK),
        altered(&sound, |edit| edit.firm = "m01".into()),
        altered(&sound, |edit| edit.serial = u64::MAX),
        altered(&sound, |edit| edit.expiry_ms -= 1),
        altered(&sound, |edit| edit.follows = Some(NETWORK)),
    ] {
        assert!(!can_restart(&unsound), "{:?}", unsound.edit);
    }
}

/// The endorsed edit is scheduled before the restart arrives, or else in the same ledger.
#[test]
fn a_restart_goes_before_any_other_edit_and_is_under_way_until_it_is_in_force() {
    for is_late in [true, false] {
        let mut small = Small {
            window: 3,
            ..Small::new()
        };
        let (other, restart) = (
            edit("m10", 1, trust(6, &TOP)),
            signed_restart(&small, &TOP[..5]),
        );
        small.submit(&other);
        let mut notices = small.endorsements(&other, &TOP);
        if is_late {
            small.close(notices.drain(..));
        }
        notices.push(("m01-1".into(), Notice::Edit(restart.clone().into())));
        small.close(notices);
        small.now_ms += MAX_PENDING_MS / 2;
        while small.sequence < 4 {
            assert!(small.governance.can_restart(&NETWORK, &restart));
            small.close([]);
        }
        assert_eq!(small.stage(&restart), Some(Stage::Enacted { ledger: 4 }));
        assert_eq!(small.governance.last_decision(), Some(restart.edit.id()));
        assert!(!small.governance.can_restart(&NETWORK, &restart));
    }
}

#[test]
fn only_the_very_restart_that_was_installed_is_allowed_in_a_batch() {
    let installed = signed_restart(&Small::new(), &TOP[..5]);
    let (other, plain) = (
        altered(&installed, |edit| edit.serial = 2),
        edit("m10", 1, trust(6, &TOP)),
    );
    let restarts = Restarts::new(vec![installed.clone()]);
    let is_allowed = |signed: SignedEdit| {
        let notices = vec![Notice::Edit(signed.into())];
        restarts.allow_batch(&Batch::sign(&NETWORK, &key("m01-1"), 1, notices, Vec::new()).unwrap())
    };
    assert_eq!(
        [installed, plain, other].map(is_allowed),
        [true, true, false]
    );
}

/// Ten firms each need eight, but for m10. Returns what a restart without the first `lost` has m10 and m09 rely on.
fn proposed(of_m10: NamedQuorumSet, margin: u32, lost: usize) -> [String; 2] {
    let mut map = Small::new().roster().map().clone();
    let names = Vec::from_iter(map.firms.iter().map(|firm| firm.name.clone()));
    for firm in &mut map.firms {
        firm.trusts = NamedQuorumSet::of_firms(8, &names);
    }
    map.firms[9].trusts = of_m10;
    let (halted, (gone, survivors)) = (Roster::new(map), names.split_at(lost));
    let restart = Restart::propose(&halted, margin, survivors.into(), gone.into(), &|| true);
    let map = restart.applied_to(halted.map()).unwrap();
    ["m10", "m09"].map(|firm| map.firm(firm).unwrap().trusts.to_string())
}

#[test]
fn a_proposal_keeps_each_firms_partners_and_the_share_of_them_that_it_needs() {
    let mut own = NamedQuorumSet::of_firms(3, &TOP[2..]);
    let all_gone = NamedQuorumSet::of_firms(1, &TOP[..2]);
    own.members.push(Member::Group(all_gone));
    assert_eq!(
        proposed(own, 1, 3),
        [
            "2 of (m04, m05, m06, m07)",
            "6 of (m04, m05, m06, m07, m08, m09, m10)"
        ]
    );
}

#[test]
fn where_that_is_unsafe_all_firms_need_over_two_thirds_of_the_survivors_or_what_the_margin_takes() {
    for (margin, lost, need) in [(1, 1, 7), (5, 1, 8), (4, 2, 7)] {
        let [lax, other] = proposed(NamedQuorumSet::of_firms(1, ["m05"]), margin, lost);
        assert!(
            lax == other && lax.starts_with(&format!("{need} of")),
            "{lax}"
        );
    }
}

/// An amendment of the assets is enacted at once. A restart in its place would change the map under open slots.
#[test]
fn a_restart_waits_for_the_open_slots_even_beside_an_edit_that_need_not() {
    let mut small = Small {
        window: 3,
        ..Small::new()
    };
    let asset = Amendment::AddAsset(AssetRules {
        code: "USD".into(),
        decimals: 2,
        freezable: false,
        issuer: KeySet::single(key("m01").public()),
    });
    let (prompt, restart) = (
        small.motion("m01", 1, Change::Amend(asset)),
        signed_restart(&small, &TOP[..5]),
    );
    small.submit(&prompt);
    let mut notices = small.endorsements(&prompt, &TOP);
    notices.push(("m01-1".into(), Notice::Edit(restart.into())));
    small.close(notices);
    assert_eq!(small.governance.changes_at(), Some(4));
}

#[test]
fn an_abandoned_restart_stays_void_though_edits_restore_its_map() {
    let mut small = Small::new();
    let planned_now = |small: &Small| {
        let occasion = Some(small.governance.occasion());
        let edit = without_the_last(small.roster(), 1, 2).into_edit(NETWORK, 1, occasion);
        approved(edit.unsigned(), &TOP)
    };
    let (abandoned, halted) = (planned_now(&small), small.roster().clone());
    let trusts = halted.map().firm("m09").unwrap().trusts.clone();
    let other = edit("m09", 1, trust(6, &TOP));
    // An edit that is only pending voids nothing, or any one firm could keep a restart from ever holding.
    small.submit(&other);
    assert!(small.governance.can_restart(&NETWORK, &abandoned));

    small.enact(&other);
    assert_ne!(small.roster().hash(), halted.hash());
    small.enact(&edit("m09", 2, Change::Trust(trusts)));
    assert_eq!(small.roster().hash(), halted.hash());
    assert!(!small.governance.can_restart(&NETWORK, &abandoned));
    small.submit(&abandoned);
    assert_eq!(small.stage(&abandoned), None);

    let anew = planned_now(&small);
    small.submit(&anew);
    assert!(matches!(small.stage(&anew), Some(Stage::Enacted { .. })));
}
