use trellis_client::api::Delay;
use trellis_ledger::Hash;

use crate::check::Promise;
use crate::clock::{SECOND, micros};
use crate::fixtures::{setting, smoke_with};
use crate::measure::Tally;
use crate::plan::Setting;
use crate::record::{Ask, Errand, Exchange, Record, Word};
use crate::report::Report;
use crate::run::{ClientSummary, LedgerDigest, Summary};
use crate::verdict::{Fields, judge};

/// One phase of 100 s.
fn expecting(expectation: &str) -> Setting {
    setting(&smoke_with(&format!(
        "[[phase]]\nname = 'only'\nduration_s = 100\nrate = 10\n{expectation}"
    )))
}

/// Ten payments a second, from the ten firms in turn, each confirmed after the wait given for its number.
fn errands(wait_s: impl Fn(u64) -> f64) -> Vec<Errand> {
    let errand = |number: u64| {
        let (due, firm) = (number * SECOND / 10, (number % 10) as u16);
        let ended = due + micros(wait_s(number));
        Errand {
            phase: 0,
            firm,
            due,
            timed_from: due,
            sent: Some(due),
            ended,
            ledger: Some(1),
            loser_rejected: None,
        }
    };
    (0..1_000).map(errand).collect()
}

fn summary(setting: &Setting, errands: &[Errand]) -> Summary {
    summary_of(
        setting,
        &Record {
            errands: errands.into(),
            ..Record::default()
        },
    )
}

fn summary_of(setting: &Setting, record: &Record) -> Summary {
    let tally = Tally::new(&setting.network, &setting.workload, record);
    let summary = Summary {
        clients: Some(ClientSummary {
            tally,
            ..ClientSummary::default()
        }),
        ..Summary::default()
    };
    serde_json::from_str(&serde_json::to_string(&summary).unwrap()).unwrap()
}

fn report(expectation: &str, errands: &[Errand]) -> Report<Fields> {
    let setting = expecting(expectation);
    judge(&setting, vec![summary(&setting, errands)], &[]).unwrap()
}

/// The misses of a phase in which each firm's nodes confirmed so many first tries, and put off so many for `why`.
fn misses(expectation: &str, why: Delay, of_firm: impl Fn(usize) -> (usize, usize)) -> Vec<String> {
    let (setting, mut exchanges) = (expecting(expectation), Vec::new());
    for firm in 0..10 {
        let node = setting.network.nodes_of(firm).next().unwrap() as u16;
        let told = |word| Exchange {
            node,
            id: Hash::default(),
            ask: Ask::Payment,
            sent: 1,
            heard: 2,
            as_of: None,
            word,
        };
        let (confirmed, put_off) = of_firm(firm);
        exchanges.extend(vec![
            told(Word::Confirmed {
                ledger: 1,
                first_output: 0
            });
            confirmed
        ]);
        exchanges.extend(vec![told(Word::TryLater(Some(why))); put_off]);
    }
    let record = Record {
        errands: errands(|_| 1.0),
        exchanges,
        ..Record::default()
    };
    judge(&setting, vec![summary_of(&setting, &record)], &[])
        .unwrap()
        .fields
        .findings
        .misses
}

#[test]
fn a_firm_is_starved_if_it_gets_less_than_others_while_it_wants_more() {
    let with_m10 = |m10| {
        misses("min_fair_share = 0.8", Delay::Overloaded, |firm| {
            if firm == 9 { m10 } else { (100, 900) }
        })
    };
    assert!(with_m10((100, 900)).is_empty());
    assert!(with_m10((40, 0)).is_empty(), "it wanted no more");
    assert_eq!(
        with_m10((40, 60)),
        ["phase only: m10 got 0.43 of its fair share, under the floor of 0.8"]
    );
    assert_eq!(with_m10((0, 0)).len(), 1, "clients shunned it");
}

#[test]
fn refusals_count_unless_the_payment_itself_was_the_reason() {
    assert!(misses("max_refused = 0.01", Delay::Overloaded, |_| (99, 1)).is_empty());
    assert_eq!(
        misses("max_refused = 0.01", Delay::Overloaded, |_| (98, 2)).len(),
        1
    );
    assert_eq!(
        misses("max_refused = 0", Delay::Stalled, |_| (99, 1)).len(),
        1
    );
    assert!(misses("max_refused = 0", Delay::InputPending, |_| (98, 2)).is_empty());
}

#[test]
fn one_payment_in_a_hundred_may_be_slow_and_no_more() {
    let slow = |count: u64| errands(|number| if number < count { 6.0 } else { 1.0 });
    assert!(report("p99_s = 5", &slow(10)).passed);
    let Report {
        passed, violations, ..
    } = report("p99_s = 5", &slow(11));
    assert_eq!((passed, violations), (false, 0));
}

#[test]
fn the_worst_firm_and_the_worst_30_seconds_show_what_the_whole_hides() {
    let report = report(
        "p99_s = 5",
        &errands(|number| {
            if (480..530).contains(&number) && number % 10 == 3 {
                2.0
            } else {
                1.0
            }
        }),
    );
    let phase = &report.fields.phases[0];
    assert_eq!(
        (
            phase.p99_s,
            phase.worst_firm_p99_s,
            phase.worst_30s_p99_s,
            phase.max_s
        ),
        (1.0, 2.0, 2.0, 2.0)
    );
}

#[test]
fn a_bound_on_the_wait_needs_every_payment_confirmed() {
    let mut errands = errands(|_| 1.0);
    errands[500].ledger = None;
    assert!(report("", &errands).passed);
    let Report { passed, fields, .. } = report("p99_s = 5", &errands);
    assert_eq!(
        (passed, fields.phases[0].due, fields.phases[0].confirmed),
        (false, 1_000, 999)
    );
    assert!(fields.phases[0].max_s >= 120.0);
}

#[test]
fn the_floor_counts_only_confirmations_heard_during_the_phase() {
    assert!(report("min_rate = 9.5", &errands(|_| 4.0)).passed);
    assert!(!report("min_rate = 9.5", &errands(|_| 6.0)).passed);
}

#[test]
fn ten_seconds_without_a_confirmation_fail_a_phase_that_may_not_stall() {
    let stalled = |for_s: u64| {
        errands(|number| {
            (500 + 10 * for_s)
                .checked_sub(number)
                .filter(|_| number >= 500)
                .unwrap_or(0) as f64
                / 10.0
        })
    };
    assert!(report("", &stalled(9)).passed);
    assert!(!report("", &stalled(11)).passed);
    assert!(report("may_stall = true", &stalled(11)).passed);
}

#[test]
fn the_loser_of_a_double_spend_must_be_told() {
    let mut errands = errands(|_| 1.0);
    errands[0].loser_rejected = Some(false);
    assert!(!report("", &errands).passed);
}

#[test]
fn two_hosts_figures_add_up_to_those_of_one() {
    let (setting, errands) = (expecting(""), errands(|number| (number % 97) as f64 / 20.0));
    let halves = errands
        .chunks(333)
        .map(|part| summary(&setting, part))
        .collect();
    let phases = |report: Report<Fields>| serde_json::to_value(report.fields.phases).unwrap();
    assert_eq!(
        phases(judge(&setting, halves, &[]).unwrap()),
        phases(report("", &errands))
    );
}

#[test]
fn load_hosts_that_read_different_ledgers_break_agreement() {
    let setting = expecting("");
    let reading = |hash: u64| {
        let mut summary = summary(&setting, &[]);
        let ledger = LedgerDigest {
            hash,
            close_time_ms: 0,
            proposer: None,
            batches: 0,
            payments: 0,
            payment_bytes: 0,
        };
        summary.clients.as_mut().unwrap().ledgers.push(ledger);
        summary
    };
    assert!(
        judge(&setting, vec![reading(1), reading(1)], &[])
            .unwrap()
            .passed
    );
    let broken = judge(&setting, vec![reading(1), reading(2)], &[])
        .unwrap()
        .fields
        .findings
        .broken;
    assert!(broken.contains_key(&Promise::Agreement));
}

#[test]
fn a_host_that_hands_nothing_back_fails_the_run() {
    assert!(!judge(&expecting(""), Vec::new(), &[]).unwrap().passed);
}

#[test]
fn a_load_that_fell_behind_is_not_taken_for_a_slow_network() {
    let mut errands = errands(|_| 30.5);
    for errand in &mut errands {
        errand.sent = Some(errand.due + 30 * SECOND);
    }
    let misses = report("p99_s = 5", &errands).fields.findings.misses;
    assert!(
        misses.iter().all(|miss| !miss.contains("p99")),
        "the network is blamed, though it took 0.5 s: {misses:?}"
    );
    assert!(misses.iter().any(|miss| miss.contains("the run is void")));
}
