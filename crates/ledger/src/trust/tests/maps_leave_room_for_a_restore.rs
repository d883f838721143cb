use super::*;
use crate::{Amendment, encode};

/// Each firm is given as its name, how many it needs, and whom it trusts.
fn network(charter: &str, firms: &[(&str, u32, &[&str])]) -> (Charter, Roster) {
    let entry = |(name, need, trusts): &(&str, u32, &[&str])| {
        format!("[[firm]]\nname = {name:?}\nvalidators = 1\ntrusts = {trusts:?}\nneed = {need}\n")
    };
    let entries: String = firms.iter().map(entry).collect();
    let file = NetworkFile::parse(&format!("[charter]\n{charter}\n{entries}")).unwrap();
    let map = file.to_map(key, |_| "localhost:1".into()).unwrap();
    (file.charter, Roster::new(map))
}

fn flat(charter: &str, need: u32, firms: usize) -> (Charter, Roster) {
    let names = &["a", "b", "c", "d", "e"][..firms];
    network(
        charter,
        &Vec::from_iter(names.iter().map(|name| (*name, need, names))),
    )
}

fn safety(charter: &Charter) -> EditSafety<'_> {
    EditSafety {
        charter,
        keep_going: &|| true,
    }
}

fn founding((charter, roster): (Charter, Roster)) -> Verdict {
    safety(&charter).judge_genesis(&roster)
}

fn is_split(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Refuse(Refusal::Split { liars, .. }) if liars.len() == 2)
}

#[test]
fn one_liar_takes_five_firms_unless_the_founders_give_the_margin_up() {
    assert!(is_split(&founding(flat("safety_margin = 1", 3, 4))));
    assert_eq!(founding(flat("safety_margin = 1", 4, 5)), Verdict::Endorse);
    let knowingly = "safety_margin = 1\nrollback_margin = 0";
    assert_eq!(founding(flat(knowingly, 3, 4)), Verdict::Endorse);
}

#[test]
fn no_edit_may_use_the_room_up() {
    let mut small = Small::new();
    let lax = || trust(2, &TOP);
    small.charter.rollback_margin = 1;
    assert!(is_split(&small.judge("m10", lax(), &[])));
    small.charter.rollback_margin = 0;
    assert_eq!(small.judge("m10", lax(), &[]), Verdict::Endorse);
}

/// Nobody can be split from `a`, since all need it. But it can close a ledger with `b` alone, and then forget that.
#[test]
fn a_firm_that_everyone_needs_cannot_be_split_from_its_own_past() {
    let all = ["a", "b", "c", "d"];
    let firms = [
        ("a", 2, &all[..2]),
        ("b", 4, &all),
        ("c", 4, &all),
        ("d", 4, &all),
    ];
    let (firm, liars) = ("a".into(), vec!["b".into()]);
    assert_eq!(
        founding(network("safety_margin = 1", &firms)),
        Refusal::Rollback { firm, liars }.into()
    );
    assert_eq!(
        founding(network("safety_margin = 1\nrollback_margin = 0", &firms)),
        Verdict::Endorse
    );
    assert!(matches!(
        founding(flat("safety_margin = 0", 1, 1)),
        Verdict::Refuse(Refusal::Rollback { .. })
    ));
}

#[test]
fn a_motion_raises_the_margin_only_where_the_map_has_room() {
    let raise = |(charter, roster): (Charter, Roster)| {
        let raised = Charter {
            rollback_margin: 1,
            ..charter.clone()
        };
        let rulebook = Rulebook {
            charter,
            assets: Vec::new(),
            junk: Default::default(),
            ceilings: Default::default(),
        };
        let presence = Presence {
            present: roster.validators(),
            upgraded: NodeSet::EMPTY,
        };
        let motion = edit("a", 1, Change::Amend(Amendment::SetCharter(raised)));
        motion.edit.verdict(&roster, &rulebook, &presence, &|| true)
    };
    let without = "safety_margin = 1\nrollback_margin = 0";
    assert!(is_split(&raise(flat(without, 3, 4))));
    assert_eq!(raise(flat(without, 4, 5)), Verdict::Endorse);
}

#[test]
fn a_charter_must_say_how_many_firms_may_lie() {
    let error = NetworkFile::parse("firm = []\n[charter]\nliveness_margin = 1").unwrap_err();
    assert!(
        error
            .to_string()
            .contains("add a line such as `safety_margin = 1`"),
        "{error}"
    );
}

#[test]
fn a_stored_charter_has_no_rollback_margin_and_keeps_its_bytes_and_its_json() {
    let json = r#"{"ledger_ms":0,"safety_margin":2,"liveness_margin":1,"max_lifetime_ms":150000,"max_ledger_bytes":33554432,"max_firm_bytes":12582912,"max_open_slots":12,"protocol":1}"#;
    let bytes = encode(&(
        0u64,
        2u32,
        1u32,
        150_000u64,
        32u64 << 20,
        12u64 << 20,
        12u32,
        1u16,
    ));
    let charter: Charter = serde_json::from_str(json).unwrap();
    assert_eq!(charter.rollback_margin, 0);
    assert_eq!(serde_json::to_string(&charter).unwrap(), json);
    assert_eq!(encode(&charter), bytes);
    assert!(serde_json::from_str::<Charter>(&json.replace(r#""safety_margin":2,"#, "")).is_err());
}
