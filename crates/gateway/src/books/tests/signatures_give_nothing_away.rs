use trellis_ledger::SupplyChange;

use super::*;

/// The desk has outputs 10 of 1,000 KES, 11 of 2,000 KES and 12 of 50 USD. This trade uses 10, and is as leased.
async fn desk_and_trade() -> (Fixture, PaymentBuilder) {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[1_000, 2_000]).await;
    fixture.deposit("desk", USD, &[50]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    assert_eq!(leg.inputs, [10]);
    (fixture, trade(&leg))
}

#[tokio::test]
async fn a_desk_signs_only_the_quoted_trade() {
    let (mut fixture, trade) = desk_and_trade().await;
    let cheats: [fn(&mut PaymentBuilder); 9] = [
        |draft| draft.spans[1] = 0..2,
        |draft| (draft.inputs, draft.spans[1]) = (vec![1, 10, 11], 1..3),
        |draft| (draft.inputs, draft.spans[1]) = (vec![1, 10, 12], 1..3),
        |draft| draft.outputs[2].amount -= 1,
        |draft| draft.outputs[1].asset = KES,
        |draft| draft.outputs[1].owner = stranger().public(),
        |draft| draft.signers.reverse(),
        |draft| {
            draft
                .key_sets
                .push(trellis_ledger::KeySet::single(draft.signers[1]))
        },
        |draft| {
            draft.supply_changes.push(SupplyChange {
                asset: KES,
                issued: 1,
                redeemed: 0,
            })
        },
    ];
    for cheat in cheats {
        let mut draft = trade.clone();
        cheat(&mut draft);
        assert_eq!(
            refusal(fixture.countersign("desk", "quote", &draft).await),
            ErrorCode::BadRequest
        );
        assert_eq!(fixture.signed, None);
    }
    // An output that does not exist yet would tie up the desk's until the expiry.
    let ahead = PaymentBuilder {
        inputs: vec![13, 10],
        ..trade.clone()
    };
    assert!(matches!(
        fixture.countersign("desk", "quote", &ahead).await,
        Decision::Blocked
    ));

    fixture.countersign("desk", "quote", &trade).await;
    let signed = fixture.signed.clone().unwrap();
    assert!(
        signed
            .view()
            .is_signed(&signed.view().id(&fixture.books.network))
    );
}

#[tokio::test]
async fn a_quote_and_an_output_each_serve_one_trade() {
    let (mut fixture, trade) = desk_and_trade().await;
    // Two quotes get the same output, one after the other.
    for (time_ms, quote) in [(2 * LEASE_MS, "other"), (4 * LEASE_MS, "quote")] {
        fixture.post(time_ms, &[]).await;
        let leg = fixture.lease("desk", "east", quote, GIVES).await.unwrap();
        assert_eq!(leg.inputs, [10]);
    }
    for _ in 0..2 {
        assert!(matches!(
            fixture.countersign("desk", "quote", &trade).await,
            Decision::Payment(_)
        ));
    }
    let other_output = PaymentBuilder {
        inputs: vec![2, 11],
        ..trade.clone()
    };
    assert_eq!(
        refusal(fixture.countersign("desk", "quote", &other_output).await),
        ErrorCode::QuoteUsed
    );
    let same_output = PaymentBuilder {
        inputs: vec![2, 10],
        ..trade
    };
    assert_eq!(
        refusal(fixture.countersign("desk", "other", &same_output).await),
        ErrorCode::FundsInUse
    );
}

#[tokio::test]
async fn a_sender_that_vanishes_holds_a_desks_only_output_no_longer_than_the_lease() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[1_000]).await;
    let lease = |quote: &str| {
        let (payment, quote) = (quote.into(), quote.into());
        Order::Lease(Lease {
            payment,
            quote,
            customer: "desk".into(),
            firm: "east".into(),
            gives: GIVES,
            duration_ms: 5_000,
        })
    };
    assert!(matches!(
        fixture.decide(lease("first")).await,
        Decision::Leased(_)
    ));
    assert!(matches!(
        fixture.decide(lease("second")).await,
        Decision::Blocked
    ));
    fixture.post(5_001, &[]).await;
    assert!(matches!(
        fixture.decide(lease("second")).await,
        Decision::Leased(_)
    ));
}

#[tokio::test]
async fn copies_in_one_batch_and_a_copy_after_a_refusal_sign_nothing_more() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10, 10, 10]).await;
    let refuse = |key| Order::Refuse(claim(key), ErrorCode::Declined.because("no"));
    let orders = [
        Order::Pay(pay("a", 1)),
        Order::Pay(pay("a", 1)),
        refuse("a"),
        refuse("b"),
        Order::Pay(pay("b", 1)),
    ];
    let decided = fixture
        .books
        .decide(
            &Vec::from_iter(orders.iter().map(|order| (order, false))),
            1,
        )
        .await
        .unwrap();
    let is_paid = decided
        .decisions
        .iter()
        .map(|decision| matches!(decision, Decision::Payment(_)));
    assert_eq!(
        (Vec::from_iter(is_paid), decided.signed.len()),
        (vec![true, true, true, false, false], 1)
    );
}

#[tokio::test]
async fn too_many_small_outputs_are_told_from_too_little_money() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[1; 200]).await;
    assert_eq!(
        refusal(fixture.decide(Order::Pay(pay("all", 200))).await),
        ErrorCode::TooFragmented
    );
    fixture.decide(Order::Pay(pay("most", 127))).await;
    fixture.post(5, &[fixture.signed.clone().unwrap()]).await;
    assert_eq!(
        refusal(fixture.decide(Order::Pay(pay("rest", 74))).await),
        ErrorCode::InsufficientFunds
    );
}

#[tokio::test]
async fn a_desk_does_not_sign_a_format_that_it_cannot_read() {
    let (mut fixture, trade) = desk_and_trade().await;
    let blanks = [trellis_ledger::Signature([0; 64]); 2];
    let mut bytes = trade.with_signatures(&blanks).unwrap().bytes().to_vec();
    let end_of_body = bytes.len() - 2 * 64;
    bytes[0] = trellis_ledger::FREEZE_FORMAT + 1;
    bytes.splice(end_of_body..end_of_body, [1, 0, 7]);
    let order = Order::Countersign(Countersign {
        claim: claim("quote"),
        customer: "desk".into(),
        firm: "east".into(),
        gives: GIVES,
        gets: GETS,
        payment: Payment::parse(bytes).unwrap(),
    });
    assert_eq!(refusal(fixture.decide(order).await), ErrorCode::BadRequest);
}
