//! Books that hold outputs, on a network where other firms have accounts. The ledgers are closed by the real rules.

use trellis_ledger::accounts::{Payee, Step};

use super::*;
use crate::test_network::{DESK, EAST, Network, usd};

async fn follow(fixture: &mut Fixture, net: &mut Network, payments: &[Payment]) {
    net.accept(payments);
    let ledger = net.ledgers.last().unwrap().clone();
    fixture.tip = ledger.header.clone();
    let run = [AppliedLedger::of(ledger, &net.hash)];
    fixture.books.post(&run, None).await.unwrap();
    fixture.books.credit_deferred(u64::MAX).await.unwrap();
}

#[tokio::test]
async fn what_a_transfer_pays_to_a_customer_is_credited_in_the_ledger_that_settles_it_and_can_be_spent()
 {
    let mut net = Network::new(2);
    let mut fixture = Fixture::of(net.genesis.clone()).await;
    let (ann, east) = (fixture.address("ann"), net.address(EAST));
    let payments = [
        net.opening(EAST),
        net.opening(DESK),
        net.deposit(&[east], usd(900)),
    ];
    follow(&mut fixture, &mut net, &payments).await;

    let terms = net.terms(&[
        (EAST, Payee::Address(ann), usd(100)),
        (EAST, net.party(DESK), usd(1)),
        (EAST, Payee::Address(ann), usd(20)),
    ]);
    let expiry_ms = terms.expiry_ms;
    let initiation = net.forge(EAST, vec![Step::Initiate(terms)], &[]);
    let transfer = net.transfers_in(&initiation)[0].id(&net.hash).unwrap();
    follow(&mut fixture, &mut net, &[initiation]).await;
    assert!(fixture.books.balances("ann").await.unwrap().is_empty());

    // The transfer's outputs are numbered before those of the wallet, which also pays an account.
    let step = Step::Authorize {
        transfer,
        initiator: east,
        expiry_ms,
    };
    let payments = [
        net.forge(DESK, vec![step], &[]),
        net.deposit(&[east, ann], usd(3)),
    ];
    follow(&mut fixture, &mut net, &payments).await;
    assert_eq!(
        fixture.books.balances("ann").await.unwrap()[0].amount,
        "1.23"
    );

    let all = Pay {
        agreed_expiry_ms: Some(expiry_ms),
        ..pay("all", 123)
    };
    fixture.decide(Order::Pay(all)).await;
    let signed = fixture.signed.clone().unwrap();
    follow(&mut fixture, &mut net, &[signed]).await;
    assert!(fixture.books.balances("ann").await.unwrap().is_empty());
    assert!(fixture.books.alarms().await.unwrap().0.is_empty());
}
