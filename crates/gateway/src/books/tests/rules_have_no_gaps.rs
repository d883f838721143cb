//! Neither a twin with older rules, nor books that are younger than a freeze, let money through.

use trellis_ledger::Freeze;

use super::*;

#[tokio::test]
async fn a_twin_that_still_has_the_old_rules_neither_pays_nor_enters_a_credit() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.books.put_rules_in_force(None).await.unwrap();
    let restarted = fixture.open("books", 0).await;
    restarted.put_rules_in_force(None).await.unwrap();
    assert!(fixture.books.check_ready(1).await.is_ok());

    let (stricter, rules) = (fixture.open("books", 0).await, Default::default());
    stricter.put_rules_in_force(Some(&rules)).await.unwrap();
    let decision = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(decision), ErrorCode::Paused);
    let deposit = fixture.payment(&[0], &[output(fixture.address("ann"), USD, 5)], &[]);
    let ledgers = [fixture.close(2, &[deposit])];
    assert!(fixture.books.post(&ledgers, None).await.is_err());
    stricter.post(&ledgers, None).await.unwrap();
}

/// Ann's first address is frozen in ledger 1. The books begin after that, and her new address is paid.
async fn pays_though_frozen(is_rescanned: bool) -> bool {
    let mut fixture = Fixture::new().await;
    let (asset, owner, frozen) = (USD, fixture.address("ann"), true);
    let draft = PaymentBuilder {
        inputs: vec![0],
        freezes: vec![Freeze {
            asset,
            owner,
            frozen,
        }],
        ..Default::default()
    };
    let order = draft.sign(&fixture.books.network, &[&stranger()]).unwrap();
    let first = fixture.close(1, &[order]);
    fixture.execute("UPDATE progress SET ledger = 1").await;
    let wages = [output(fixture.change_seed().await, USD, 10)];
    let ledgers = [
        first,
        fixture.close(2, &[fixture.payment(&[0], &wages, &[])]),
    ];
    let books = &fixture.books;
    books.post(&ledgers, None).await.unwrap();
    if is_rescanned {
        let mut rescan = Rescan::after(0);
        for ledger in ledgers {
            books.rescan(&mut rescan, ledger).await.unwrap();
        }
        books.finish_rescan(&rescan).await.unwrap().unwrap();
    }
    let decision = fixture.decide(Order::Pay(pay("rent", 4))).await;
    matches!(decision, Decision::Payment(_))
}

#[tokio::test]
async fn a_rescan_finds_a_freeze_from_before_the_books_began() {
    assert!(!pays_though_frozen(true).await, "a frozen customer paid");
}

#[tokio::test]
async fn new_books_know_of_a_freeze_from_before_they_began() {
    assert!(!pays_though_frozen(false).await, "a frozen customer paid");
}
