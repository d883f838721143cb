//! What a client is told about a payment.

use std::time::Duration;

use trellis_client::api::{AnswerLine, Delay, ErrorCode, OutputStatus, PaymentStatus};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Payment, Rejection};

use crate::network::{FIRST_OUTPUTS, Network, OTHER, VALIDATOR, WATCHER, alice, bob, eventually};

const NO_WAIT: Duration = Duration::ZERO;
const WAIT: Duration = Duration::from_secs(60);

fn spoiled(payment: &Payment) -> Payment {
    let mut bytes = payment.bytes().to_vec();
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    Payment::parse(bytes).unwrap()
}

#[tokio::test]
async fn a_spoiled_copy_says_nothing_and_a_true_copy_is_no_double_spend() {
    let network = Network::running().await;
    let (client, expiry_ms) = (network.client(VALIDATOR), network.expiry_ms().await);
    let payment = network.pay(0, 100, expiry_ms, "");
    let id = payment.view().id(&network.id);
    let refusal = async || client.submit(&spoiled(&payment), NO_WAIT).await.err();
    assert_eq!(
        eventually(refusal).await.code(),
        Some(ErrorCode::BadSignature)
    );
    assert_eq!(
        client.status(&id, NO_WAIT).await.unwrap().status,
        PaymentStatus::Unknown {
            watchers: vec!["a-w".into()]
        }
    );

    let confirmed = network.settle(WATCHER, &payment).await;
    assert!(matches!(
        confirmed,
        PaymentStatus::Confirmed {
            first_output: FIRST_OUTPUTS,
            ..
        }
    ));
    for node in [VALIDATOR, WATCHER, OTHER] {
        assert_eq!(network.settle(node, &payment).await, confirmed);
        assert_eq!(
            network
                .client(node)
                .status(&id, NO_WAIT)
                .await
                .unwrap()
                .status,
            confirmed
        );
        let rival = network
            .settle(node, &network.pay(0, 200, expiry_ms, ""))
            .await;
        assert!(matches!(
            rival,
            PaymentStatus::Rejected {
                rejection: Rejection::SpentInput { input: 0 },
                ..
            }
        ));
    }
    assert_eq!(
        eventually(refusal).await.code(),
        Some(ErrorCode::BadSignature)
    );
    assert_eq!(client.output(0).await.unwrap().status, OutputStatus::Spent);

    for (unripe, expected) in [
        (network.pay(1 << 40, 1, expiry_ms, ""), Delay::UnknownInput),
        (network.pay(1, 1, u64::MAX, ""), Delay::TooEarly),
    ] {
        eventually(async || {
            let status = client.submit(&unripe, WAIT).await.unwrap().status;
            let PaymentStatus::TryLater { reason, .. } = status else {
                panic!("{status:?} is no answer to that")
            };
            (reason == expected).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn each_of_many_payments_gets_one_line_of_its_own() {
    let network = Network::running().await;
    let expiry_ms = network.expiry_ms().await;
    let pay = |input| network.pay(input, 1, expiry_ms, "");
    let payments: Vec<Payment> = (0..2_000)
        .map(|input| {
            if input % 97 == 5 {
                spoiled(&pay(input))
            } else {
                pay(input)
            }
        })
        .collect();
    let (mut answers, mut heard) = (
        network
            .client(VALIDATOR)
            .submit_many(&payments, WAIT)
            .await
            .unwrap(),
        0,
    );
    while let Some((index, answer)) = answers.next().await.unwrap() {
        heard += 1;
        match answer {
            Err(error) => assert_eq!((error.code, index % 97), (ErrorCode::BadSignature, 5)),
            Ok(answer) => {
                assert_eq!(answer.id, payments[index].view().id(&network.id));
                match answer.status {
                    PaymentStatus::Confirmed { ledger, .. } => {
                        assert!(index % 97 != 5 && answer.as_of >= Some(ledger))
                    }
                    status => assert!(
                        matches!(status, PaymentStatus::TryLater { .. }),
                        "{status:?}"
                    ),
                }
            }
        }
    }
    assert_eq!(heard, payments.len());

    let confirmed = network.settle(VALIDATOR, &payments[0]).await;
    let body =
        serde_json::json!({ "payments": ["not base64", payments[0], payments[0]] }).to_string();
    let rest = format!(
        "content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let reply = network.raw(VALIDATOR, "POST /v1/submissions", &rest);
    let lines: Vec<AnswerLine> = reply
        .lines()
        .filter_map(|line| serde_json::from_str(line).ok())
        .collect();
    assert_eq!(
        Vec::from_iter(lines.iter().map(|line| line.index)),
        [0, 1, 2],
        "{reply}"
    );
    assert_eq!(
        lines[0].error.as_ref().unwrap().code,
        ErrorCode::MalformedPayment
    );
    assert!(
        lines[1..]
            .iter()
            .all(|line| line.answer.as_ref().unwrap().status == confirmed)
    );
}

#[tokio::test]
async fn a_stalled_node_takes_nothing_new_but_still_knows_what_it_confirmed() {
    let mut network = Network::running().await;
    let (client, expiry_ms) = (network.client(VALIDATOR), network.expiry_ms().await);
    let before = network.pay(0, 1, expiry_ms, "");
    let confirmed = network.settle(VALIDATOR, &before).await;
    network.kill(OTHER);
    let mut inputs = 1..;
    eventually(async || {
        let payment = network.pay(inputs.next().unwrap(), 1, expiry_ms, "");
        let status = client
            .submit(&payment, Duration::from_millis(50))
            .await
            .unwrap()
            .status;
        assert!(!status.is_final(), "{status:?} without a quorum");
        matches!(
            status,
            PaymentStatus::TryLater {
                reason: Delay::Stalled,
                ..
            }
        )
        .then_some(())
    })
    .await;
    assert_eq!(
        client.submit(&before, NO_WAIT).await.unwrap().status,
        confirmed
    );
    assert!(
        network
            .raw(VALIDATOR, "GET /ready", "\r\n")
            .starts_with("HTTP/1.1 503")
    );
    assert!(
        network
            .raw(VALIDATOR, "GET /health", "\r\n")
            .starts_with("HTTP/1.1 200")
    );
}

/// It takes as long as a validator remembers ids.
#[tokio::test]
async fn what_a_validator_has_forgotten_is_unknown_there_and_settled_by_a_watcher() {
    let network = Network::running().await;
    let expiry_ms = network.expiry_ms().await;
    let (paid, never_sent) = (
        network.pay(0, 100, expiry_ms, ""),
        network.pay(1, 100, expiry_ms, ""),
    );
    let (id, confirmed) = (
        paid.view().id(&network.id),
        network.settle(VALIDATOR, &paid).await,
    );
    let PaymentStatus::Confirmed { ledger, .. } = confirmed else {
        panic!("{confirmed:?}")
    };
    let (validator, watcher) = (network.client(VALIDATOR), network.client(WATCHER));
    let forgotten = eventually(async || {
        let answer = validator.submit(&paid, NO_WAIT).await.unwrap();
        assert!(
            !answer.status.is_final() || answer.status == confirmed,
            "{answer:?}"
        );
        (answer.status
            == PaymentStatus::Unknown {
                watchers: vec!["a-w".into()],
            })
        .then_some(answer.as_of?)
    });
    let later = forgotten.await + 5;
    eventually(async || watcher.ledger_info(later).await.ok()).await;

    assert_eq!(network.settle(WATCHER, &paid).await, confirmed);
    assert_eq!(
        network.settle(WATCHER, &never_sent).await,
        PaymentStatus::Expired
    );
    assert_eq!(
        eventually(async || watcher.payment(&id).await.ok())
            .await
            .ledger,
        ledger
    );
    assert_eq!(
        validator
            .receipt(&id, None, None, None)
            .await
            .unwrap_err()
            .code(),
        Some(ErrorCode::NoIndex)
    );
    for (client, hint) in [(&watcher, None), (&validator, Some(ledger))] {
        let reply =
            eventually(async || client.receipt(&id, hint, Some("b"), None).await.ok()).await;
        reply
            .receipt
            .verify(&network.id, &Roster::new(network.genesis.map.clone()), "b")
            .unwrap();
        assert_eq!(reply.receipt.payment, paid);
    }
}

#[tokio::test]
async fn an_address_shows_a_payment_as_soon_as_it_is_confirmed() {
    let network = Network::running().await;
    let (watcher, expiry_ms) = (network.client(WATCHER), network.expiry_ms().await);
    for (input, (amount, reference)) in (0..).zip([(5, "invoice 7"), (250, "=1+1"), (999, "")]) {
        network
            .settle(WATCHER, &network.pay(input, amount, expiry_ms, reference))
            .await;
        let held = eventually(async || watcher.balances(&bob().public()).await.ok()).await;
        assert_eq!(held.balances[0].outputs, input + 1);
    }
    let (mut numbers, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let page = eventually(async || {
            watcher
                .outputs(&alice().public(), Some(0), from, 700)
                .await
                .ok()
        })
        .await;
        numbers.extend(page.outputs.iter().map(|output| output.number));
        next = page.next;
    }
    assert!(
        numbers
            .into_iter()
            .eq((3..FIRST_OUTPUTS).chain([1, 3, 5].map(|offset| FIRST_OUTPUTS + offset)))
    );

    let newest = eventually(async || watcher.history(&alice().public(), None, 2).await.ok()).await;
    let older = eventually(async || {
        watcher
            .history(&alice().public(), Some(&newest.entries[1].cursor), 2)
            .await
            .ok()
    })
    .await;
    let changes = newest
        .entries
        .iter()
        .chain(&older.entries)
        .map(|entry| entry.movements[0].net());
    assert_eq!(
        (Vec::from_iter(changes), newest.more, older.more),
        (vec![-999, -250, -5, 3_000_000], true, false)
    );

    let until_last = Some(newest.entries[0].close_time_ms);
    let statement = eventually(async || {
        watcher
            .statement(&alice().public(), Some(1), until_last)
            .await
            .ok()
    })
    .await;
    let cells = |line: &str| {
        [1, 5, 6, 7]
            .map(|column| line.split(',').nth(column).unwrap())
            .join("|")
    };
    let expected = [
        "kind|reference|amount|balance",
        "opening|||30000.00",
        "payment|invoice 7|-0.05|29999.95",
        "payment|0x3d312b31|-2.50|29997.45",
        "closing|||29997.45",
    ];
    assert_eq!(Vec::from_iter(statement.lines().map(cells)), expected);
    let counterparties = statement
        .lines()
        .map(|line| line.split(',').nth(8).unwrap());
    let payee = bob().public().address();
    assert_eq!(
        Vec::from_iter(counterparties),
        ["counterparty", "", &payee, &payee, ""]
    );
    let refused = network
        .client(VALIDATOR)
        .balances(&bob().public())
        .await
        .unwrap_err();
    assert_eq!(refused.code(), Some(ErrorCode::NoIndex));
}

/// The copies come faster than their signatures are checked, so most of them find no place in the queue to the replica.
#[tokio::test]
async fn a_full_queue_does_not_put_off_copies_of_a_confirmed_payment() {
    const COPIES: usize = 4_096;
    let mut network = Network::running().await;
    let payment = network.pay(0, 1, network.expiry_ms().await, "");
    network.settle(VALIDATOR, &payment).await;
    // From here on no ledger closes, which would give the node another reason to look again.
    network.kill(OTHER);

    let request = format!("POST /v1/submissions?retried={COPIES}");
    let body = serde_json::json!({ "payments": vec![payment; COPIES] }).to_string();
    let rest = format!(
        "content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let replies: Vec<String> = std::thread::scope(|scope| {
        let send = |_| scope.spawn(|| network.raw(VALIDATOR, &request, &rest));
        let senders: Vec<_> = (0..16).map(send).collect();
        senders.into_iter().map(|it| it.join().unwrap()).collect()
    });
    let count = |status: &str| {
        replies
            .concat()
            .matches(&format!(r#""status":"{status}""#))
            .count()
    };
    assert_eq!(count("try_later"), 0);
    assert!(count("confirmed") >= COPIES);
}
