use std::collections::BTreeMap;

use trellis_ledger::trust::Roster;

use crate::check::{Findings, Promise, Sighting, Timeline};
use crate::faults::Episode;
use crate::fixtures::{SMOKE, setting};
use crate::workload::{Action, DiskFate};

const CUT: Action = Action::Partition { one_way: false };
const KILL: Action = Action::Kill(DiskFate::Kept);
/// The validators of m03, m04 and m05, without which `small.toml` has no quorum.
const BLOCKING: [usize; 3] = [7, 8, 9];
const OUTER: usize = 14;

/// A ledger closes every 3 s for a minute. A node serves each a second later, unless `misses` says so.
fn findings(episode: Episode, misses: impl Fn(usize, f64) -> bool) -> Findings {
    let setting = setting(SMOKE);
    let closed_s: Vec<f64> = (0..20).map(|sequence| f64::from(3 * sequence)).collect();
    let seen_by = |node| {
        let served = (1..20).filter(|sequence| !misses(node, closed_s[*sequence as usize]));
        (
            node,
            served
                .map(|sequence| Sighting(3_000 * sequence + 1_000, sequence))
                .collect(),
        )
    };
    let timeline = Timeline {
        network: &setting.network,
        episodes: &[episode],
        sightings: &(0..15).map(seen_by).collect(),
        closed_s: &closed_s,
        rosters: &BTreeMap::from([(0, Roster::new(setting.map().unwrap()))]),
    };
    let mut findings = Findings::default();
    timeline.check_stalls(&mut findings);
    timeline.check_catch_ups(&mut findings);
    findings
}

fn from_10_to_30_s(action: Action, targets: &[usize]) -> Episode {
    Episode {
        action,
        targets: targets.into(),
        from_s: 10.0,
        until_s: 30.0,
        catch_up_s: Some(10.0),
        once_all_vote: false,
    }
}

fn is_during(closed_s: f64) -> bool {
    (10.0..30.0).contains(&closed_s)
}

#[test]
fn no_node_may_go_on_while_there_is_no_quorum() {
    for action in [
        KILL,
        Action::Pause,
        CUT,
        Action::Partition { one_way: true },
    ] {
        let episode = from_10_to_30_s(action, &BLOCKING);
        assert!(findings(episode.clone(), |_, closed_s| is_during(closed_s)).is_clean());
        let one_goes_on = findings(episode, |node, closed_s| node != 0 && is_during(closed_s));
        assert!(one_goes_on.broken.contains_key(&Promise::Stall));
    }
}

#[test]
fn a_minority_that_is_cut_off_must_stall_while_the_rest_go_on() {
    assert!(
        findings(from_10_to_30_s(CUT, &[OUTER]), |node, closed_s| node
            == OUTER
            && is_during(closed_s))
        .is_clean()
    );
    assert!(
        findings(from_10_to_30_s(CUT, &[OUTER]), |_, _| false)
            .broken
            .contains_key(&Promise::Stall)
    );
}

#[test]
fn a_node_that_still_hears_a_quorum_may_follow_it() {
    assert!(
        findings(
            from_10_to_30_s(Action::Partition { one_way: true }, &[OUTER]),
            |_, _| false
        )
        .is_clean()
    );
}

#[test]
fn a_node_that_catches_up_late_misses_its_bound() {
    let back_at =
        |back_s: f64| move |node, closed_s| node == OUTER && (10.0..back_s).contains(&closed_s);
    assert!(findings(from_10_to_30_s(KILL, &[OUTER]), back_at(39.0)).is_clean());
    assert_eq!(
        findings(from_10_to_30_s(KILL, &[OUTER]), back_at(42.0))
            .misses
            .len(),
        1
    );
    assert_eq!(
        findings(from_10_to_30_s(KILL, &[OUTER]), back_at(100.0))
            .misses
            .len(),
        1
    );
}
