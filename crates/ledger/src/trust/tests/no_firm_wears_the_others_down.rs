//! Whatever a firm chooses for itself, it cannot block the others' edits, or slow their ledgers for free.

use super::*;

fn with_sets(small: &Small, sets: &[(&str, NamedQuorumSet)]) -> Governance {
    let mut map = small.roster().map().clone();
    for (firm, set) in sets {
        let position = map.position(firm).unwrap();
        map.firms[position].trusts = set.clone();
    }
    Governance::new(map, Rulebook::clone(small.governance.rulebook()))
}

#[test]
fn a_firm_that_cannot_do_without_a_node_has_no_veto_on_its_new_key() {
    let mut small = Small::new();
    small.enact(&edit("m10", 1, trust(3, &["m01", "m04", "m05", "m09"])));
    let absent = small.roster().map().firm("m09").unwrap().nodes.iter();
    let absent = Vec::from_iter(absent.map(|node| node.name.as_str()));
    let rotation = Change::PutNode(validator("m05", "m05-1", "spare"));
    assert_eq!(small.judge("m05", rotation, &absent), Verdict::Endorse);
}

#[test]
fn two_firms_that_each_need_the_other_are_expelled_together() {
    let mut small = Small::new();
    let needing = |other| NamedQuorumSet::of_firms(2, [other, "m03"]);
    small.governance = with_sets(&small, &[("m09", needing("m10")), ("m10", needing("m09"))]);
    let is_endorsed = |firms| small.judge("m01", expel(firms), &[]) == Verdict::Endorse;
    let choices: [&[&str]; 5] = [&["m09"], &["m10"], &["m09", "m10"], &["m09", "m09"], &[]];
    assert_eq!(choices.map(is_endorsed), [false, false, true, false, false]);
}

/// How often the window of open slots is drained while one firm makes 20 edits, which are all endorsed.
fn drains(after_endorsement: impl Fn(&mut Small, u64)) -> usize {
    let mut small = Small {
        window: 3,
        ..Small::new()
    };
    let unchanged = Change::Trust(small.roster().map().firm("m10").unwrap().trusts.clone());
    let drained = (1..=20).filter(|round| {
        let signed = edit("m10", 2 * round, unchanged.clone());
        small.submit(&signed);
        small.close(small.endorsements(&signed, &TOP));
        let is_drained = small.governance.changes_at().is_some();
        after_endorsement(&mut small, 2 * round + 1);
        small.close([]);
        is_drained
    });
    drained.count()
}

#[test]
fn an_edit_that_changes_nothing_costs_a_token() {
    assert_eq!(drains(|small, _| small.close([])), 16);
}

#[test]
fn an_edit_that_is_withdrawn_once_it_is_endorsed_costs_a_token() {
    let withdraw = |small: &mut Small, serial| small.submit(&edit("m10", serial, trust(1, &TOP)));
    assert_eq!(drains(withdraw), 16);
}

#[test]
fn the_edit_that_paid_for_a_ledger_is_the_one_that_it_enacts() {
    let mut small = Small {
        window: 3,
        ..Small::new()
    };
    let [older, younger] = ["m09", "m10"].map(|firm| edit(firm, 1, trust(6, &TOP)));
    small.submit(&older);
    small.submit(&younger);
    small.close(small.endorsements(&younger, &TOP));
    small.close(small.endorsements(&older, &TOP));
    small.close([]);
    assert_eq!(
        [&older, &younger].map(|signed| small.stage(signed)),
        [Some(Stage::Pending), Some(Stage::Enacted { ledger: 5 })]
    );
}
