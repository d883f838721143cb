use std::collections::HashSet;

use super::sound_run::{Run, ledger_of};
use crate::clock::{Micros, SECOND};
use crate::gateways::record::{Event, Fate};
use crate::gateways::script::Order;
use crate::workload::OrderKind::{Exchange, Remittance, Within};

const FAILOVER: &str =
    "[[gateways.fault]]\nat_s = 100\nfor_s = 2\nfirm = 'm02'\naction = 'failover'\np99_s = 10";

/// Only their payees' webhooks are late.
fn delayed(more: &str, by: Micros, is_late: impl Fn(&Order) -> bool) -> Run {
    let mut run = Run::sound(more);
    let late = (0..).zip(&run.script).filter(|(_, order)| is_late(order));
    let ledgers = HashSet::<u64>::from_iter(late.map(|(number, _)| ledger_of(number)));
    for webhook in &mut run.record.webhooks {
        if matches!(webhook.event, Event::Received(credit) if ledgers.contains(&credit.ledger)) {
            webhook.heard += by;
        }
    }
    run
}

#[test]
fn a_wait_lasts_until_the_payee_has_its_webhook_and_an_exchange_has_its_own_bound() {
    let (waits, misses) =
        delayed("", SECOND, |it| [Remittance, Exchange].contains(&it.kind)).waits();
    let p99s = Vec::from_iter(waits.rows.iter().map(|it| (it.answer_p99_s, it.p99_s)));
    assert_eq!(
        p99s,
        [(0.5, 0.5), (0.5, 1.5), (0.5, 1.5), (0.5, 0.5), (0.5, 0.5)]
    );
    assert_eq!(
        misses,
        ["peak, remittance: the worst p99 is 1.5 s, over the bound of 1 s"]
    );
}

#[test]
fn neither_a_small_firm_nor_a_bad_moment_hides_in_a_long_phase() {
    let few: [fn(&Order) -> bool; 2] = [
        |it| it.payer.firm == 2,
        |it| it.payer.firm == 0 && it.due / SECOND / 2 == 150,
    ];
    for is_late in few {
        let (waits, misses) = delayed("", SECOND, |it| it.kind == Within && is_late(it)).waits();
        assert_eq!((waits.rows[0].p99_s, misses.len()), (0.5, 1));
    }
}

#[test]
fn one_order_that_is_refused_unasked_fails_the_run() {
    let mut run = Run::sound("");
    run.record.answers[7].fate = Fate::Refused;
    let (_, misses) = run.waits();
    assert!(
        misses.len() == 1 && misses[0].contains(": 1 of"),
        "{misses:?}"
    );
}

#[test]
fn an_order_that_is_not_in_the_sample_must_be_done_too() {
    let mut run = Run::sound("");
    let lost = run.record.answers.iter().position(|it| it.order % 10 == 1);
    run.record.answers.remove(lost.unwrap());
    let (waits, misses) = run.waits_of_one_in(10);
    assert!(waits.rows.iter().all(|it| it.p99_s == 0.5 && it.due < 600));
    assert!(
        misses.len() == 1 && misses[0].starts_with("1 answers"),
        "{misses:?}"
    );
}

#[test]
fn a_faults_own_bound_is_only_for_its_firm_and_its_time() {
    let misses = |by_s, from_s, firm| {
        let is_late = |it: &Order| {
            (from_s..from_s + 15).contains(&(it.due / SECOND)) && it.payee.firm == firm
        };
        delayed(FAILOVER, by_s * SECOND, is_late).waits().1
    };
    assert_eq!(misses(9, 100, 1), [""; 0]);
    assert!(misses(10, 100, 1)[0].starts_with("m02 failover 100 s"));
    assert!(misses(9, 110, 1)[0].starts_with("peak"));
    assert!(misses(9, 100, 0)[0].starts_with("peak"));
}
