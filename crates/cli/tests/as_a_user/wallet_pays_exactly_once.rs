use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use trellis_client::Client;
use trellis_client::wallet::{Incoming, Nodes, Order, Outcome, Wallet, WalletError};

use crate::beat::Beat;
use crate::harness::*;
use crate::wallets::{funded, key, nodes, open, pay_each, to};

/// No payment of a beat can spend the change of another, so all 600 are under way at once.
#[tokio::test(flavor = "multi_thread")]
async fn one_output_makes_600_payments_at_once_where_each_takes_three_seconds() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    drop(funded(&user, &ports, 100).await);
    let direct = Client::new(&api(&ports, 2)).unwrap();
    let network = direct.network().await.unwrap().network;
    let (beat, mut relays) = (Beat::start(), Vec::new());
    for node in [2, 3, 4] {
        relays.push(Client::new(&beat.relay(&api(&ports, node)).await).unwrap());
    }
    let (relays, folder) = (Nodes::new(relays).unwrap(), user.path("records"));
    let wallet = Wallet::open(key(1), network, relays, &folder).await;
    let mut paying = pay_each(&Arc::new(wallet.unwrap()), 0..2_000, to(2, 1));
    let mut in_beat = BTreeMap::<u32, u32>::new();
    while let Some(paid) = paying.join_next().await {
        let paid = paid.unwrap();
        assert!(
            matches!(paid.outcome, Outcome::Confirmed { .. }),
            "{paid:?}"
        );
        *in_beat.entry(beat.count()).or_default() += 1;
    }
    assert!(in_beat.values().any(|it| *it >= 600), "{in_beat:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn losing_its_node_under_load_costs_time_and_each_order_arrives_once() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let wallet = funded(&user, &ports, 100).await;
    let mut paying = pay_each(&wallet, (0..1_000).chain(0..1_000), to(2, 1));
    let mut answers = Vec::new();
    while let Some(paid) = paying.join_next().await {
        answers.push(paid.unwrap());
        if answers.len() == 20 {
            kill_process(
                Pid::from_raw(user.read("devnet/nodes/east-1/pid").parse().unwrap()).unwrap(),
                Signal::KILL,
            )
            .unwrap();
        }
    }
    assert!(
        answers
            .iter()
            .all(|paid| matches!(paid.outcome, Outcome::Confirmed { .. }))
    );
    let mut expected: BTreeSet<_> = answers.iter().map(|paid| paid.id).collect();
    assert_eq!(expected.len(), 1_000);
    let mut incoming = Incoming::new(nodes(&ports), key(2).public(), None);
    while !expected.is_empty() {
        assert!(expected.remove(&incoming.next().await.unwrap().payment.unwrap()));
    }
    assert_eq!(user.balance(&key(2).public().address()), "10.00");
}

#[test]
fn a_payer_that_is_killed_at_any_moment_and_run_again_pays_once() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    for round in 0..20 {
        let pay = format!("wallet pay alice bob 1 USD --idempotency-key {round}");
        let killed = Running(user.command(&pay).stdout(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(round * round));
        drop(killed);
        user.run(&pay).says(0, "confirmed");
    }
    assert_eq!(user.balance("bob"), "520.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rush_whose_last_order_fails_leaves_nothing_to_wait_for() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let wallet = funded(&user, &ports, 3).await;
    let (small, large) = (to(2, 100), to(2, 300));
    let (first, last) = tokio::join!(wallet.pay("small", &small), wallet.pay("large", &large));
    assert!(first.is_ok() && matches!(last, Err(WalletError::Insufficient { .. })));
    drop(wallet);
    let wallet = open(&user, &ports, 1, "records").await.unwrap();
    // A lease that was left standing would take over a minute to end.
    let next = tokio::time::timeout(Duration::from_secs(30), wallet.pay("next", &small));
    assert!(next.await.is_ok_and(|paid| paid.is_ok()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_pays_from_elsewhere_stops_the_wallet_until_it_resumes() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let wallet = funded(&user, &ports, 10).await;
    assert!(matches!(
        open(&user, &ports, 1, "records").await,
        Err(WalletError::InUse(_))
    ));
    wallet.pay("first", &to(2, 100)).await.unwrap();
    // The same key, used elsewhere, spends the change that this wallet counts on.
    let elsewhere = open(&user, &ports, 1, "elsewhere").await.unwrap();
    elsewhere.resume().await.unwrap();
    let other = elsewhere.pay("other", &to(2, 100)).await.unwrap();
    drop(elsewhere);
    for _ in 0..2 {
        let refused = wallet.pay("second", &to(2, 100)).await;
        assert!(
            matches!(refused, Err(WalletError::JournalBehind(_))),
            "{refused:?}"
        );
    }
    assert_eq!(wallet.resume().await.unwrap(), [other.id]);
    assert!(matches!(
        wallet.pay("third", &to(2, 800)).await.unwrap().outcome,
        Outcome::Confirmed { .. }
    ));
    assert!(matches!(
        open(&user, &ports, 2, "elsewhere").await,
        Err(WalletError::ForeignJournal(_))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn more_outputs_than_a_payment_can_spend_are_merged_first() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let (wallet, crumbs) = (
        funded(&user, &ports, 10).await,
        Order {
            payees: to(2, 1).payees.repeat(200),
            ..to(2, 1)
        },
    );
    for round in ["one", "two", "three"] {
        wallet.pay(round, &crumbs).await.unwrap();
    }
    let paid = open(&user, &ports, 2, "hoard")
        .await
        .unwrap()
        .pay("all", &to(3, 600))
        .await
        .unwrap();
    assert!(
        matches!(paid.outcome, Outcome::Confirmed { .. }),
        "{paid:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn two_journals_that_rush_through_the_same_keys_pay_each_once() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let pieces = Order {
        payees: to(2, 100).payees.repeat(40),
        ..to(2, 1)
    };
    funded(&user, &ports, 100)
        .await
        .pay("pieces", &pieces)
        .await
        .unwrap();
    let mut rushes = Vec::new();
    for folder in ["one", "other"] {
        rushes.push(open(&user, &ports, 2, folder).await.unwrap());
    }
    let mut paying = tokio::task::JoinSet::new();
    for number in 0..20 {
        for wallet in rushes.clone() {
            paying.spawn(async move { (number, wallet.pay(&number.to_string(), &to(3, 1)).await) });
        }
    }
    let mut confirmed = Vec::new();
    for (number, paid) in paying.join_all().await {
        match paid.map(|it| it.outcome) {
            Ok(Outcome::Confirmed { .. }) => confirmed.push(number),
            Err(WalletError::JournalBehind(_)) => {}
            other => panic!("{other:?}"),
        }
    }
    confirmed.sort_unstable();
    assert_eq!(confirmed, Vec::from_iter(0..20));
}
