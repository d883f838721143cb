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
    let Verdict::Refuse(Refusal::Split { liars, sides, .. }) = verdict else {
        panic!("{verdict:?}")
    };
    assert_eq!(liars.len(), 1);
    assert!(sides.iter().any(|side| side.contains(&"m10".into())));
}

#[test]
fn the_nearest_acceptable_threshold_is_found_on_either_side() {
    let small = Small::new();
    let nearest = |change| {
        small.safety().nearest_threshold(
            small.roster(),
            &edit("m10", 1, change).edit,
            &small.without(&[]),
        )
    };
    assert_eq!(nearest(trust(1, &TOP)), Ok(Some(3)));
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
    let mut set = NamedQuorumSet::of_firms(3, ["m01", "m03", "m04"]);
    set.members.push(Member::Validator("m02-1".into()));
    small.enact(&edit("m10", 1, Change::Trust(set)));
    assert_eq!(
        stranded(small.judge("m02", Change::RetireNode("m02-1".into()), &[])).0,
        "m10"
    );
}

#[test]
fn an_expulsion_may_cost_a_firm_its_margin_but_not_the_quorum_that_it_has() {
    let mut small = Small::new();
    small.enact(&edit("m10", 1, trust(3, &["m01", "m03", "m04", "m09"])));
    let expel = |absent| small.judge("m01", Change::Expel(vec!["m09".into()]), absent);
    assert_eq!(expel(&[]), Verdict::Endorse);
    assert_eq!(stranded(expel(&["m03-1"])), ("m10".into(), Vec::new()));
}

#[test]
fn no_expulsion_may_cost_safety() {
    let mut small = Small::new();
    small.enact(&edit("m10", 1, trust(2, &["m03", "m09"])));
    let verdict = small.judge("m01", Change::Expel(vec!["m09".into()]), &[]);
    assert!(
        matches!(verdict, Verdict::Refuse(Refusal::Split { .. })),
        "{verdict:?}"
    );
}

#[test]
fn a_firm_may_stop_relying_on_dead_firms_while_the_margin_is_used_up() {
    let survivors = ["m01", "m02", "m05", "m06", "m07"];
    assert_eq!(
        Small::new().judge("m01", trust(4, &survivors), &["m03-1", "m04-1"]),
        Verdict::Endorse
    );
}

#[test]
fn a_refusal_names_firms_and_counts_no_watcher_in_a_group() {
    let file = NetworkFile::parse(include_str!("../../../../../networks/meridian.toml")).unwrap();
    let roster = Roster::new(file.to_map(key, |_| "localhost:1".into()).unwrap());
    let safety = EditSafety {
        charter: &file.charter,
        keep_going: &|| true,
    };
    let firms = &roster.map().firms;
    let is_firm = |name: &String| roster.map().firm(name).is_some();
    for firm in firms.iter().step_by(7) {
        let lax = edit(&firm.name, 1, trust(1, &[&firms[1].name, &firms[2].name])).edit;
        let verdict = safety.judge(&roster, &lax, &roster.validators());
        let Verdict::Refuse(Refusal::Split {
            sides,
            watcher: None,
            ..
        }) = &verdict
        else {
            panic!("{verdict:?}")
        };
        assert!(
            sides
                .iter()
                .all(|side| !side.is_empty() && side.iter().all(is_firm)),
            "{verdict:?}"
        );
    }

    // Of the many that are absent, only the one that the firm would rely on is named.
    let top = Vec::from_iter(firms[..13].iter().map(|firm| firm.name.as_str()));
    let present = roster
        .fbas()
        .closure(roster.nodes_of(1).iter().next().unwrap())
        - roster.nodes_of(0);
    assert!(roster.firm_names(&(roster.validators() - present)).len() > 1);
    let verdict = safety.judge(&roster, &edit(top[1], 1, trust(12, &top)).edit, &present);
    assert!(
        matches!(&verdict, Verdict::Refuse(Refusal::Stranded { absent, .. }) if *absent == top[..1]),
        "{verdict:?}"
    );
}

/// Every quorum needs the validator of m04, so only its watcher can be misled.
#[test]
fn a_watcher_that_one_liar_could_mislead_is_named_apart() {
    let small = Small::new();
    let mut map = small.roster().map().clone();
    map.firms
        .iter_mut()
        .for_each(|firm| firm.trusts = NamedQuorumSet::of_firms(7, TOP));
    map.firms[3].trusts = NamedQuorumSet::of_firms(1, ["m03"]);
    map.firms[3].nodes.push(Node::new(
        "m04",
        "m04-w9",
        Role::Watcher,
        "x:1",
        &key("m04-w9"),
    ));
    let verdict = small.safety().judge_genesis(&Roster::new(map));
    let Verdict::Refuse(
        refusal @ Refusal::Split {
            sides,
            watcher: Some(watcher),
            ..
        },
    ) = &verdict
    else {
        panic!("{verdict:?}")
    };
    assert!(
        watcher.starts_with("m04-w") && sides[0].contains(&"m04".into()) && sides[1].is_empty()
    );
    assert!(
        refusal.to_string().contains("the watcher m04-w"),
        "{refusal}"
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
    let judge = |need| {
        Small::new().judge(
            "m01",
            admit("m11", NamedQuorumSet::of_firms(need, TOP)),
            &[],
        )
    };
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

fn genesis_verdict(trusts: impl Fn(&str) -> NamedQuorumSet) -> Verdict {
    let mut small = Small::new();
    small.charter.liveness_margin = 0;
    let mut map = small.roster().map().clone();
    map.firms
        .iter_mut()
        .for_each(|firm| firm.trusts = trusts(&firm.name));
    small.safety().judge_genesis(&Roster::new(map))
}

#[test]
fn an_unsafe_genesis_is_refused() {
    assert_eq!(
        genesis_verdict(|_| NamedQuorumSet::of_firms(5, TOP)),
        Verdict::Endorse
    );
    assert!(matches!(
        genesis_verdict(|_| NamedQuorumSet::of_firms(4, TOP)),
        Verdict::Refuse(Refusal::Split { .. })
    ));
}

#[test]
fn no_firm_that_might_lie_can_be_a_quorum_alone() {
    let verdict = genesis_verdict(|firm| {
        if firm == "m04" {
            NamedQuorumSet::of_firms(1, [firm])
        } else {
            NamedQuorumSet::of_firms(7, TOP)
        }
    });
    assert_eq!(
        verdict,
        Verdict::Refuse(Refusal::Capture {
            firms: vec!["m04".into()]
        })
    );
}

/// Everyone needs m04 and m05, who need only each other. Nobody can be split off, but if both lie then two quorums
/// share no honest node.
#[test]
fn no_genesis_edit_or_charter_lets_as_few_firms_as_the_margin_be_a_quorum() {
    let mut small = Small::new();
    (small.charter.safety_margin, small.charter.liveness_margin) = (2, 0);
    let mut map = small.roster().map().clone();
    for firm in &mut map.firms {
        firm.trusts = NamedQuorumSet::of_firms(7, TOP);
    }
    let pair = ["m04", "m05"];
    map.firms[3].trusts = NamedQuorumSet::of_firms(2, pair);
    let (before, last_step) = (Roster::new(map), edit("m05", 1, trust(2, &pair)).edit);
    let after = Roster::new(last_step.applied_to(before.map()).unwrap());
    let (safety, present) = (small.safety(), after.validators());
    let lower = Charter {
        safety_margin: 1,
        ..small.charter.clone()
    };
    let verdicts = [
        safety.judge_genesis(&after),
        safety.judge(&before, &last_step, &present),
        safety.judge_succession(
            &lower,
            &after,
            &Presence {
                present,
                upgraded: present,
            },
        ),
    ];
    let firms = pair.map(String::from).into();
    assert_eq!(
        verdicts.to_vec(),
        vec![Verdict::from(Refusal::Capture { firms }); 3]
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
        .for_each(|firm| firm.trusts = NamedQuorumSet::of_firms(7, TOP));
    small.governance = Governance::new(map, Rulebook::clone(small.governance.rulebook()));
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
    let safety = EditSafety {
        keep_going: &|| false,
        ..small.safety()
    };
    assert_eq!(
        safety.judge(
            small.roster(),
            &edit("m10", 1, trust(5, &TOP)).edit,
            &small.without(&[])
        ),
        Verdict::Unknown
    );
}

#[test]
fn every_example_network_passes_the_safety_check() {
    let texts = [
        include_str!("../../../../../networks/small.toml"),
        include_str!("../../../../../networks/meridian.toml"),
        include_str!("../../../../../networks/meridian-mesh.toml"),
    ];
    for file in texts.map(|text| NetworkFile::parse(text).unwrap()) {
        let roster = Roster::new(file.to_map(key, |_| "localhost:1".into()).unwrap());
        assert_eq!(
            EditSafety {
                charter: &file.charter,
                keep_going: &|| true
            }
            .judge_genesis(&roster),
            Verdict::Endorse
        );
    }
}

#[test]
fn no_pace_is_endorsed_at_which_edits_or_payments_would_expire_between_ledgers() {
    let small = Small::new();
    let is_endorsed = |max_lifetime_ms, old_ms, new_ms| {
        let [old, new] = [old_ms, new_ms].map(|ledger_ms| Charter {
            ledger_ms,
            max_lifetime_ms,
            ..small.charter.clone()
        });
        let presence = Presence {
            present: small.without(&[]),
            upgraded: NodeSet::EMPTY,
        };
        let safety = EditSafety {
            charter: &new,
            keep_going: &|| true,
        };
        safety.judge_succession(&old, small.roster(), &presence) == Verdict::Endorse
    };
    assert!(is_endorsed(150_000, 3_000, 60_000));
    assert!(!is_endorsed(u64::MAX, 3_000, 60_001));
    assert!(is_endorsed(10_000, 3_000, 4_000));
    assert!(!is_endorsed(10_000, 3_000, 4_001));
    assert!(is_endorsed(150_000, 100_000, 90_000));
}

#[test]
fn a_firm_cannot_block_an_admission_by_taking_one_of_the_newcomers_names() {
    for (name, passes) in [("newcomer", false), ("newcomer-1", false), ("m10-w9", true)] {
        let node = Node::new("m10", name, Role::Watcher, "localhost:1", &key("spare"));
        let verdict = Small::new().judge("m10", Change::PutNode(node), &[]);
        assert_eq!(verdict == Verdict::Endorse, passes, "{name}: {verdict:?}");
    }
}
