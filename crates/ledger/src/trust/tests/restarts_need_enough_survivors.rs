use super::*;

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
    let edit = without_the_last(small.roster(), 1, 2).into_edit(NETWORK, 1);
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
