//! A frozen node keeps its connections open and says nothing, so only hedging gets a wallet past it before a timeout.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use trellis_client::ClientOptions;
use trellis_client::wallet::Outcome;

use crate::harness::*;
use crate::wallets::{funded, key, pay_each, to};

/// The node goes on when this is dropped.
struct Frozen(Pid);

impl Frozen {
    /// The first of the nodes that the tests' wallets use.
    fn first_node(user: &User) -> Frozen {
        let pid = user.read("devnet/nodes/east-1/pid").parse().unwrap();
        let pid = Pid::from_raw(pid).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        Frozen(pid)
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

fn timeout() -> Duration {
    ClientOptions::default().timeout
}

#[tokio::test(flavor = "multi_thread")]
async fn every_payment_on_its_way_is_confirmed_once_and_before_the_timeout() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let wallet = funded(&user, &ports, 100).await;
    // Far more at once than the budget for hedges would cover.
    pay_each(&wallet, 0..200, to(2, 1)).join_all().await;
    let (frozen, began) = (Frozen::first_node(&user), Instant::now());
    for paid in pay_each(&wallet, 200..400, to(2, 1)).join_all().await {
        assert!(
            matches!(paid.outcome, Outcome::Confirmed { .. }),
            "{paid:?}"
        );
    }
    println!("200 payments took {:?}", began.elapsed());
    assert!(began.elapsed() < timeout(), "{:?}", began.elapsed());
    drop(frozen);
    assert_eq!(user.balance(&key(2).public().address()), "4.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_with_no_history_opens_and_pays_before_the_timeout() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    drop(funded(&user, &ports, 100).await);
    let (_frozen, began) = (Frozen::first_node(&user), Instant::now());
    let wallet = crate::wallets::open(&user, &ports, 1, "anew")
        .await
        .unwrap();
    let paid = wallet.pay("one", &to(2, 1)).await.unwrap();
    assert!(
        matches!(paid.outcome, Outcome::Confirmed { .. }),
        "{paid:?}"
    );
    assert!(began.elapsed() < timeout(), "{:?}", began.elapsed());
}
