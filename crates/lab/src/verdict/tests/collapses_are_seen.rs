use crate::check::Sighting;
use crate::clock::SECOND;
use crate::fixtures::{setting, smoke_with};
use crate::measure::{Count, Tally, Usage};
use crate::record::{Errand, Record};
use crate::report::Report;
use crate::run::{ClientSummary, Summary};
use crate::verdict::{Fields, judge};

const PHASES: &str = "
[[phase]]\nname = 'calm'\nduration_s = 20\nrate = 10
[[phase]]\nname = 'after'\nduration_s = 40\nrate = 10\np99_back_s = 15\nmax_message_growth = 2";

/// For `trouble_s` after the calm, waits are three times as long, node 0 gets `growth` times the messages, and a ledger
/// closes only every seven seconds.
fn report(trouble_s: u64, growth: u64) -> Report<Fields> {
    let setting = setting(&smoke_with(PHASES));
    let is_trouble = |second: u64| (20..20 + trouble_s).contains(&second);
    let errand = |second: u64| Errand {
        phase: u16::from(second >= 20),
        firm: 0,
        due: second * SECOND,
        timed_from: second * SECOND,
        sent: None,
        // A fault also catches the payments of the last second before it.
        ended: (second
            + if is_trouble(second) || second == 19 {
                3
            } else {
                1
            })
            * SECOND,
        ledger: Some(0),
        loser_rejected: None,
    };
    let record = Record {
        errands: (0..60).map(errand).collect(),
        ..Record::default()
    };
    let closes = (0..60).filter(|second| !is_trouble(*second) || second % 7 == 0);
    let sightings = closes.map(|second| Sighting(1_000 * second, second));
    let usage = |growth: u64| {
        let messages = |second| if is_trouble(second) { growth } else { 1 };
        let count = |second: u64| Count {
            at_ms: 1_000 * second,
            count: (0..second).map(messages).sum(),
        };
        Usage {
            received_messages: (0..=60).step_by(2).map(count).collect(),
            ..Usage::default()
        }
    };
    let summary = Summary {
        usage: [(0, usage(growth)), (1, usage(1)), (2, usage(1))].into(),
        clients: Some(ClientSummary {
            tally: Tally::new(&setting.network, &setting.workload, &record),
            sightings: [(0, sightings.collect())].into(),
            ..ClientSummary::default()
        }),
        ..Summary::default()
    };
    judge(&setting, vec![summary], &[]).unwrap()
}

#[test]
fn trouble_that_passes_is_measured_and_allowed() {
    let Fields {
        phases, findings, ..
    } = report(12, 2).fields;
    let (calm, after) = (phases[0].congestion, phases[1].congestion);
    assert_eq!((calm.longest_gap_s, after.longest_gap_s), (1.0, 7.0));
    assert_eq!(after.p99_back_after_s, Some(15.0));
    let growth = (after.median_message_growth, after.worst_message_growth);
    assert_eq!(growth, (1.0, 2.0));
    assert_eq!(findings.misses, [""; 0]);
}

#[test]
fn waits_that_stay_long_and_messages_that_multiply_fail_the_run() {
    for (trouble_s, growth) in [(16, 1), (40, 1), (12, 3)] {
        let misses = report(trouble_s, growth).fields.findings.misses;
        assert_eq!(misses.len(), 1, "{misses:?}");
    }
}
