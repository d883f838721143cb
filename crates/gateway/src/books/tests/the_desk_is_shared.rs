use std::collections::BTreeSet;

use trellis_client::api::Amount;

use super::*;

/// With ten outputs of 1,000 KES.
async fn desk() -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[1_000; 10]).await;
    fixture
}

/// As many as east is given.
async fn lease_all(fixture: &mut Fixture, name: &str) -> Vec<(String, DeskLeg)> {
    let mut legs = Vec::new();
    loop {
        let quote = format!("{name} {}", legs.len());
        match fixture.lease("desk", "east", &quote, GIVES).await {
            Some(leg) => legs.push((quote, leg)),
            None => return legs,
        }
    }
}

#[tokio::test]
async fn a_partner_cannot_cut_a_desks_money_into_crumbs() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[100 + 253 * 10]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let crumbs = DeskLeg {
        change: vec![Amount(10); 253],
        ..leg.clone()
    };
    fixture.countersign("desk", "quote", &trade(&crumbs)).await;
    assert!(fixture.signed.is_none(), "it took its change in 253 pieces");
    fixture.countersign("desk", "quote", &trade(&leg)).await;
    assert!(fixture.signed.is_some());
}

/// The desk submits the trade, so its outputs count against the growth that the junk rules allow the desk's firm.
#[tokio::test]
async fn a_partner_cannot_have_the_desk_submit_its_dust() {
    let mut fixture = desk().await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    // A sender's gateway cuts its change into eight at most.
    for (pieces, is_signed) in [(240, false), (9, false), (8, true)] {
        let mut draft = trade(&leg);
        let dust = output(stranger().public(), USD, 1);
        draft.outputs.extend(vec![dust; pieces]);
        fixture.countersign("desk", "quote", &draft).await;
        assert_eq!(fixture.signed.is_some(), is_signed, "{pieces} pieces");
    }
}

#[tokio::test]
async fn a_desk_stops_cutting_its_change_once_it_has_plenty_of_outputs() {
    for (outputs, amount, pieces) in [(126, 1_000, 8), (127, 1_000, 1), (127, 99, 8)] {
        let mut fixture = Fixture::new().await;
        fixture.deposit("desk", KES, &[1_000]).await;
        fixture
            .deposit("desk", KES, &vec![amount; outputs - 1])
            .await;
        let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
        assert_eq!(
            leg.change.len(),
            pieces,
            "{outputs} outputs, most of {amount}"
        );
    }
}

#[tokio::test]
async fn a_lease_that_is_replayed_holds_nothing_more() {
    let (mut fixture, mut held) = (desk().await, BTreeSet::new());
    for _ in 0..2 {
        let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
        held.extend(leg.inputs);
    }
    assert_eq!(held.len(), 1);
}

#[tokio::test]
async fn a_partner_that_completes_no_trade_leaves_half_of_the_desk_to_others() {
    let mut fixture = desk().await;
    let legs = lease_all(&mut fixture, "first").await;
    assert_eq!(legs.len(), 5);
    // It gets them signed, and they never reach a ledger.
    for (quote, leg) in &legs {
        fixture.countersign("desk", quote, &trade(leg)).await;
    }
    fixture.post(2 * LEASE_MS, &[]).await;
    assert!(lease_all(&mut fixture, "second").await.is_empty());
    assert!(
        fixture
            .lease("desk", "west", "honest", GIVES)
            .await
            .is_some()
    );
    fixture.post(EXPIRY_MS + 1, &[]).await;
    assert_eq!(lease_all(&mut fixture, "third").await.len(), 5);
}

#[tokio::test]
async fn one_quote_cannot_tie_up_more_than_half_of_the_desk() {
    let lease = Lease {
        payment: "quote".into(),
        quote: "quote".into(),
        customer: "desk".into(),
        firm: "east".into(),
        gives: Money {
            units: 5_001,
            ..GIVES
        },
        duration_ms: LEASE_MS,
    };
    let decision = desk().await.decide(Order::Lease(lease)).await;
    assert_eq!(refusal(decision), ErrorCode::InsufficientFunds);
}

#[tokio::test]
async fn a_late_sender_is_served_only_within_its_share_and_with_outputs_that_are_free() {
    let mut fixture = desk().await;
    let lapsed = lease_all(&mut fixture, "lapsed").await;
    fixture.post(2 * LEASE_MS, &[]).await;
    // West takes the first of those outputs, and east ties up its share in a new output.
    fixture
        .lease("desk", "west", "honest", GIVES)
        .await
        .unwrap();
    fixture.deposit("desk", KES, &[100_000]).await;
    let large = Money {
        units: 50_000,
        ..GIVES
    };
    fixture.lease("desk", "east", "large", large).await.unwrap();
    let [(taken, taken_leg), (free, free_leg), ..] = &lapsed[..] else {
        panic!()
    };
    let decision = fixture.countersign("desk", taken, &trade(taken_leg)).await;
    assert_eq!(refusal(decision), ErrorCode::FundsInUse);
    let decision = fixture.countersign("desk", free, &trade(free_leg)).await;
    assert!(matches!(decision, Decision::Blocked));
    fixture.post(4 * LEASE_MS, &[]).await;
    fixture.countersign("desk", free, &trade(free_leg)).await;
    assert!(fixture.signed.is_some());
}

#[tokio::test]
async fn one_cent_starts_one_remittance_at_a_time() {
    async fn reserve(fixture: &mut Fixture, key: &str) -> Option<Box<Reservation>> {
        let order = Reserve {
            claim: claim(key),
            from: "ann".into(),
            price: GETS,
            duration_ms: LEASE_MS,
        };
        match fixture.decide(Order::Reserve(order)).await {
            Decision::Reserved(reservation) => Some(reservation),
            _ => None,
        }
    }
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[1]).await;
    let declined = reserve(&mut fixture, "declined").await.unwrap();
    assert!(reserve(&mut fixture, "second").await.is_none());
    fixture.books.release(&declined).await.unwrap();
    let lapsed = reserve(&mut fixture, "lapsed").await.unwrap();
    fixture.post(2 * LEASE_MS, &[]).await;
    let running = reserve(&mut fixture, "running").await.unwrap();

    // Only the reservation that has the cent can free it or spend it.
    fixture.books.release(&lapsed).await.unwrap();
    for (reservation, pays) in [(None, false), (Some(lapsed), false), (Some(running), true)] {
        fixture
            .decide(Order::Pay(Pay {
                reservation,
                ..pay("key", 1)
            }))
            .await;
        assert_eq!(fixture.signed.is_some(), pays);
    }
}
