//! The whole load against one stand-in for every node. Only lower bounds on time are asserted.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Bytes;
use parking_lot::Mutex;
use trellis_client::api::{Answer, AnswerLine, Delay, PaymentStatus};
use trellis_ledger::{Hash, PaymentView};

use crate::clock::{Clock, SECOND, unix_ms};
use crate::fixtures::setting;
use crate::load::Void;
use crate::record::{Ask, Exchange, Record};
use crate::run::{Site, load_of};

const WORKLOAD: &str = "wallets = { count = 1000, outputs = 2, assets = { USD = 1 } }
    [[phase]]\nname = 'p'\nduration_s = 0.5\nrate = 40\n";

/// The stand-in gives `at_first` to the first `times` tries of each payment, and then confirms it.
fn record(traffic: &str, at_first: PaymentStatus, times: usize) -> Record {
    record_of(false, traffic, at_first, times)
}

fn record_of(hedges: bool, traffic: &str, at_first: PaymentStatus, times: usize) -> Record {
    let (record, void) = run(hedges, traffic, at_first, times, 0);
    assert!(
        void.is_none()
            && record.errands.len() > 5
            && record.errands.iter().all(|errand| errand.ledger == Some(1))
    );
    record
}

fn run(
    hedges: bool,
    traffic: &str,
    at_first: PaymentStatus,
    times: usize,
    late_ms: u64,
) -> (Record, Option<Void>) {
    let setting = setting(&format!("{WORKLOAD}{traffic}"));
    let genesis = crate::genesis::make(
        &setting.wallets,
        setting.charter(),
        setting.map().unwrap(),
        0,
        None,
    )
    .unwrap();
    let (network, tries) = (
        genesis.hash(),
        Arc::new(Mutex::new(HashMap::<Hash, usize>::new())),
    );
    let answer = move |body: Bytes| {
        let (mut rest, mut lines, mut tries) = (&body[..], Vec::new(), tries.lock());
        while let Ok((payment, after)) = PaymentView::split_first(rest) {
            let (id, first_output) = (payment.id(&network), 2_000 + 2 * tries.len() as u64);
            let tried = *tries.entry(id).and_modify(|tried| *tried += 1).or_insert(0);
            let status = if tried < times {
                at_first.clone()
            } else {
                PaymentStatus::Confirmed {
                    ledger: 1,
                    first_output,
                }
            };
            let line = AnswerLine {
                index: lines.len() as u32,
                answer: Some(Answer {
                    id,
                    as_of: Some(1),
                    status,
                }),
                error: None,
            };
            lines.push(serde_json::to_string(&line).unwrap() + "\n");
            rest = after;
        }
        std::future::ready(lines.concat())
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let mut load = load_of(
        &setting,
        0,
        &Site {
            folder: "unused".into(),
            genesis,
            purses: Mutex::default(),
        },
    );
    load.habits.hedges = hedges;
    load.urls.fill(listener.local_addr().unwrap().to_string());
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    load.run(Clock::starting_at(unix_ms() - late_ms)).unwrap()
}

#[test]
fn a_load_that_falls_behind_stops_and_waits_for_no_client() {
    let (record, void) = run(
        false,
        "[[phase]]\nname = 'q'\nduration_s = 10\nrate = 40",
        PaymentStatus::Pending,
        usize::MAX,
        3_000,
    );
    assert_eq!(void, Some(Void::Behind));
    assert!(record.errands.is_empty());
}

/// For each payment, its tries in order.
fn tries(record: &Record) -> impl Iterator<Item = Vec<&Exchange>> {
    record
        .exchanges
        .iter()
        .filter(|exchange| exchange.ask == Ask::Payment)
        .map(|first| {
            let mut tries: Vec<&Exchange> = record
                .exchanges
                .iter()
                .filter(|exchange| exchange.id == first.id)
                .collect();
            tries.sort_by_key(|exchange| exchange.sent);
            tries
        })
}

#[test]
fn try_later_is_followed_by_a_backoff_that_doubles_and_counts_in_the_wait() {
    let record = record(
        "",
        PaymentStatus::TryLater {
            reason: Delay::Overloaded,
            message: String::new(),
        },
        3,
    );
    for tries in tries(&record) {
        assert_eq!(tries.len(), 4);
        assert!(
            (0..3)
                .all(|number| tries[number + 1].sent
                    >= tries[number].heard + ((SECOND / 4) << number))
        );
    }
    assert!(
        record
            .errands
            .iter()
            .all(|errand| errand.ended - errand.timed_from >= 7 * SECOND / 4)
    );
}

#[test]
fn hedging_clients_try_three_nodes_in_turn_and_mark_only_their_second_round() {
    let stalled = PaymentStatus::TryLater {
        reason: Delay::Stalled,
        message: String::new(),
    };
    for tries in tries(&record_of(true, "", stalled, 3)) {
        let asks = Vec::from_iter(tries.iter().map(|it| it.ask));
        assert_eq!(
            asks,
            [Ask::Payment, Ask::Failover, Ask::Failover, Ask::Retry]
        );
        let nodes = Vec::from_iter(tries.iter().map(|it| it.node));
        assert!(nodes[0] != nodes[1] && nodes[1] != nodes[2] && nodes[3] == nodes[0]);
    }
}

#[test]
fn a_payment_without_a_final_answer_is_sent_again_after_retry_s() {
    let record = record("traffic.retry_s = 1", PaymentStatus::Pending, 1);
    assert!(
        record
            .errands
            .iter()
            .all(|errand| errand.ended - errand.due >= SECOND)
    );
    assert!(tries(&record).all(|tries| tries[1].ask == Ask::Retry));
}

#[test]
fn a_spend_of_pending_change_waits_for_its_parent_and_is_timed_from_then() {
    let record = record(
        "traffic = { retry_s = 1, chain_pending = 0.3 }",
        PaymentStatus::Pending,
        1,
    );
    let children: Vec<_> = record
        .errands
        .iter()
        .filter(|errand| errand.timed_from > errand.due)
        .collect();
    assert!(!children.is_empty());
    assert!(children.iter().all(|child| {
        record
            .errands
            .iter()
            .any(|parent| parent.ended == child.timed_from)
    }));
}
