use super::*;

fn stranded(verdict: Verdict) -> (String, Vec<String>) {
    match verdict {
        Verdict::Refuse(Refusal::Stranded { firm, down, .. }) => (firm, down),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_firm_may_trust_whom_it_likes_while_the_network_stays_safe() {
    assert_eq!(
        Small::new().judge("m10", trust(4, &TOP[..5]), &[]),
        Verdict::Endorse
    );
}

#[test]
fn an_edit_that_lets_one_liar_fork_a_firm_is_refused_with_that_liar() {
    let verdict = Small::new().judge("m10", trust(2, &["m10", "m04", "m09"]), &[]);
    let Verdict::Refuse(Refusal::Split { liars, sides }) = verdict else {
        panic!("{verdict:?}")
    };
    assert_eq!(liars.len(), 1);
    assert!(sides.iter().any(|side| side.contains(&"m10-1".into())));
}

#[test]
fn the_nearest_acceptable_threshold_is_found_on_either_side() {
    let small = Small::new();
    let nearest = |change| {
        small.gate().nearest_threshold(
            small.roster(),
            &edit("m10", 1, change).edit,
            &small.without(&[]),
        )
    };
    assert_eq!(nearest(trust(1, &TOP)), Ok(Some(2)));
    assert_eq!(nearest(trust(7, &TOP)), Ok(Some(6)));
    assert_eq!(nearest(trust(1, &["m10"])), Ok(None));
}

#[test]
fn absent_validators_count_against_the_liveness_margin() {
    let small = Small::new();
    assert_eq!(small.judge("m10", trust(6, &TOP), &[]), Verdict::Endorse);
    assert_eq!(
        stranded(small.judge("m10", trust(6, &TOP), &["m03-1"]))
            .1
            .len(),
        1
    );
    assert_eq!(
        stranded(small.judge("m10", trust(7, &TOP), &["m03-1"])).0,
        "m10"
    );
}

#[test]
fn an_edit_may_not_strand_another_firm() {
    let mut small = Small::new();
    small.enact(&edit("m10", 1, trust(3, &["m01", "m02", "m03", "m09"])));
    assert_eq!(
        stranded(small.judge("m01", Change::Expel("m09".into()), &[])).0,
        "m10"
    );
}

#[test]
fn a_dead_validator_can_be_replaced_while_the_margin_is_used_up() {
    let replacement = Change::PutNode(validator("m04", "m04-1", "spare"));
    assert_eq!(
        Small::new().judge("m04", replacement, &["m04-1", "m03-1"]),
        Verdict::Endorse
    );
}

#[test]
fn a_key_is_not_rotated_while_the_network_cannot_do_without_it() {
    let rotation = Change::PutNode(validator("m05", "m05-1", "spare"));
    assert_eq!(
        stranded(Small::new().judge("m05", rotation, &["m04-1", "m03-1"]))
            .1
            .len(),
        0
    );
}

#[test]
fn a_newcomer_is_held_to_both_margins() {
    let judge = |need| Small::new().judge("m01", admit("m11", TrustSet::of_firms(need, TOP)), &[]);
    assert!(matches!(judge(1), Verdict::Refuse(Refusal::Split { .. })));
    assert_eq!(judge(5), Verdict::Endorse);
    assert_eq!(stranded(judge(7)).0, "m11");
}

#[test]
fn a_firm_cannot_take_over_another_firms_key_or_name() {
    for node in [
        validator("m04", "m10-2", "m04-1"),
        validator("m10", "m04-1", "spare"),
    ] {
        let verdict = Small::new().judge("m10", Change::PutNode(node), &[]);
        assert!(matches!(verdict, Verdict::Refuse(Refusal::Unusable { .. })));
    }
}

fn genesis_verdict(trusts: impl Fn(&str) -> TrustSet) -> Verdict {
    let mut small = Small::new();
    small.charter.liveness_margin = 0;
    let mut map = small.roster().map().clone();
    map.firms
        .iter_mut()
        .for_each(|firm| firm.trusts = trusts(&firm.name));
    small.gate().judge_genesis(&Roster::new(map))
}

#[test]
fn an_unsafe_genesis_is_refused() {
    assert_eq!(
        genesis_verdict(|_| TrustSet::of_firms(5, TOP)),
        Verdict::Endorse
    );
    assert!(matches!(
        genesis_verdict(|_| TrustSet::of_firms(4, TOP)),
        Verdict::Refuse(Refusal::Split { .. })
    ));
}

#[test]
fn no_firm_that_might_lie_can_be_a_quorum_alone() {
    let verdict = genesis_verdict(|firm| {
        if firm == "m04" {
            TrustSet::of_firms(1, [firm])
        } else {
            TrustSet::of_firms(7, TOP)
        }
    });
    assert_eq!(
        verdict,
        Verdict::Refuse(Refusal::Capture {
            firms: vec!["m04".into()]
        })
    );
}

#[test]
fn a_firm_that_everyone_needs_cannot_make_itself_a_quorum_even_with_no_margins() {
    let mut small = Small {
        charter: Charter::default(),
        ..Small::new()
    };
    let mut map = small.roster().map().clone();
    map.firms
        .iter_mut()
        .for_each(|firm| firm.trusts = TrustSet::of_firms(7, TOP));
    small.governance = Governance::new(map);
    assert_eq!(
        small.judge("m04", trust(2, &["m04", "m05"]), &[]),
        Verdict::Endorse
    );
    assert_eq!(
        small.judge("m04", trust(1, &["m04", "m05"]), &[]),
        Refusal::Capture {
            firms: vec!["m04".into()]
        }
        .into()
    );
}

#[test]
fn no_answer_in_time_is_no_endorsement() {
    let small = Small::new();
    let gate = Gate {
        keep_going: &|| false,
        ..small.gate()
    };
    assert_eq!(
        gate.judge(
            small.roster(),
            &edit("m10", 1, trust(5, &TOP)).edit,
            &small.without(&[])
        ),
        Verdict::Unknown
    );
}

#[test]
fn every_example_network_passes_the_gate() {
    let texts = [
        include_str!("../../../../../networks/small.toml"),
        include_str!("../../../../../networks/meridian.toml"),
        include_str!("../../../../../networks/meridian-mesh.toml"),
    ];
    for file in texts.map(|text| NetworkFile::parse(text).unwrap()) {
        let roster = Roster::new(file.to_map(key, |_| "localhost:1".into()).unwrap());
        assert_eq!(
            Gate {
                charter: &file.charter,
                keep_going: &|| true
            }
            .judge_genesis(&roster),
            Verdict::Endorse
        );
    }
}
