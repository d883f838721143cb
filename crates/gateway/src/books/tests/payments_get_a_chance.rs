//! Whatever a payment waits for before it is signed, it is never signed with its time used up.

use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::FutureExt;

use super::*;

/// Ann's remittance is reserved at 10 s, is agreed to expire at `expires_ms`, and comes to be signed at `now_ms`.
async fn remit(expires_ms: u64, now_ms: u64) -> (Fixture, Decision) {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.post(10_000, &[]).await;
    let order = pay("rent", 4);
    let reserve = Reserve {
        claim: order.claim.clone(),
        from: order.from.clone(),
        price: order.price,
        duration_ms: LEASE_MS,
    };
    let Decision::Reserved(reservation) = fixture.decide(Order::Reserve(reserve)).await else {
        panic!("it was not reserved");
    };
    fixture.post(now_ms, &[]).await;
    let order = Pay {
        agreed_expiry_ms: Some(expires_ms),
        reservation: Some(reservation),
        ..order
    };
    let decision = fixture.decide(Order::Pay(order)).await;
    (fixture, decision)
}

#[tokio::test]
async fn a_remittance_with_half_of_its_time_left_is_signed() {
    let (_, decision) = remit(20_000, 15_000).await;
    assert!(matches!(decision, Decision::Payment(_)), "{decision:?}");
}

/// The first waited for its own gateway, after the partners had answered. The second has a quote of a desk whose clock is slow.
#[tokio::test]
async fn a_remittance_whose_time_is_used_up_is_not_signed_and_keeps_its_key_and_its_money() {
    for (expires_ms, now_ms) in [(20_000, 19_900), (9_000, 10_001)] {
        let (mut fixture, decision) = remit(expires_ms, now_ms).await;
        assert_eq!(refusal(decision), ErrorCode::PartnerUnavailable);
        let again = fixture.decide(Order::Pay(pay("rent", 4))).await;
        assert!(matches!(again, Decision::Payment(_)), "{again:?}");
    }
}

#[tokio::test]
async fn a_payment_has_its_whole_lifetime_however_long_the_books_were_locked() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    let order = Order::Pay(Pay {
        agreed_expiry_ms: None,
        ..pay("rent", 4)
    });
    let (books, orders, clock) = (&fixture.books, [(&order, false)], AtomicU64::new(1));
    let lock = books.database.transaction().await.unwrap();
    let mut decided = std::pin::pin!(books.decide_by(&orders, || clock.load(Ordering::Relaxed)));
    assert!(decided.as_mut().now_or_never().is_none());
    clock.store(9_000, Ordering::Relaxed);
    lock.commit().await.unwrap();
    let signed = decided.await.unwrap().signed;
    assert_eq!(signed[0].expires_ms, 9_000 + books.lifetime_ms());
}
