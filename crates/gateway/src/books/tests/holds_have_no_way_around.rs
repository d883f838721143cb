//! The ways in that `tests/compliance` does not take, and what only a hostile partner would do with refunds.

use super::*;
use crate::books::compliance::reviews::{ReviewRow, credit_review};
use crate::model::{Controls, Direction, Proposal, ReviewDecision};

/// For the refund of a remittance whose reference is `b"reference"`.
pub(super) fn refunds_reference() -> Vec<u8> {
    [&[7; 16][..], b"reference"].concat()
}

impl Fixture {
    pub(super) async fn with_rules(screens: bool) -> Fixture {
        let mut fixture = Fixture::new().await;
        fixture.books.policy = Some(Policy {
            screens,
            approval_above: Default::default(),
            customer_limits: Default::default(),
            token_limits: Default::default(),
        });
        fixture
    }

    /// The customer's only balance, and the part of it that is under review.
    pub(super) async fn held_back(&self, customer: &str) -> [String; 2] {
        let balance = self.books.balances(customer).await.unwrap().remove(0);
        [balance.amount, balance.under_review]
    }

    async fn set_block(&self, customer: &str, blocked: bool, now_ms: u64) {
        let controls = Controls {
            blocked,
            ..Controls::default()
        };
        let set = self.books.set_controls(customer, &controls, None, now_ms);
        set.await.unwrap();
    }

    /// Ann gets a remittance of `GETS`.
    pub(super) async fn receive_a_remittance(&mut self) {
        let announced = announcement("ann", GETS);
        self.books.announce(&announced).await.unwrap();
        let paid = [output(self.address("ann"), GETS.asset, GETS.units)];
        self.post(1, &[self.payment(&[0], &paid, b"reference")])
            .await;
    }

    /// A person refuses that remittance. Returns the order that would refund it to `payer`.
    pub(super) async fn refuse_a_remittance(&mut self, payer: PublicKey) -> Order {
        self.receive_a_remittance().await;
        self.decide_remittance(false).await.unwrap();
        let request = serde_json::json!({ "refund_of": hex::encode(b"reference") });
        let origin = Origin::new(None, PaymentKind::Refund, request);
        Order::Pay(Pay {
            claim: Claim {
                origin,
                ..claim("refund")
            },
            firm: Some("east".into()),
            recipient: Recipient::Address(payer),
            reference: refunds_reference(),
            ..pay("refund", GETS.units)
        })
    }

    pub(super) async fn decide_remittance(
        &self,
        allow: bool,
    ) -> std::result::Result<(), ErrorCode> {
        let id = credit_review(&hex::encode(b"reference"));
        let decision = ReviewDecision { allow, note: None };
        let decided = self.books.decide_review(&id, "clerk", decision, 1).await;
        decided.map(drop).map_err(|error| error.code)
    }

    /// Ann remits `units` of USD to east under the key `sent`, and it is confirmed.
    pub(super) async fn send_a_remittance(&mut self, units: u64, exchange: Option<DeskLeg>) {
        self.deposit("ann", USD, &[units]).await;
        let origin = Origin::new(None, PaymentKind::Remittance, Default::default());
        let order = Pay {
            claim: Claim {
                origin,
                ..claim("sent")
            },
            firm: Some("east".into()),
            reference: b"reference".into(),
            exchange,
            ..pay("sent", units)
        };
        self.decide(Order::Pay(order)).await;
        self.post(2, self.signed.clone().as_slice()).await;
    }

    /// Whether `firm` may return that remittance with `units` of USD, where this firm's desk would give 99.
    pub(super) async fn may_return(&self, firm: &str, units: u64) -> bool {
        let (money, desk) = (Money { asset: USD, units }, async |_, _| Ok(99));
        let found = (self.books).returnable_remittance(firm, "sent", b"reference", money, desk);
        found.await.is_ok()
    }

    /// The screening service allows it, so only the books can stop it.
    pub(super) async fn decide_screened(&mut self, order: Order) -> Decision {
        let Decision::Unscreened(asked) = self.decide(order.clone()).await else {
            panic!("not screened");
        };
        let allowed = serde_json::from_str(r#"{ "verdict": "allow" }"#).unwrap();
        let origin = &order.claim().unwrap().origin;
        origin.note_screening(*asked, Some(allowed));
        self.decide(order).await
    }
}

#[tokio::test]
async fn bulk_deposits_that_were_set_aside_are_held_too() {
    let mut fixture = Fixture::with_rules(true).await;
    let dust = vec![output(fixture.address("ann"), USD, 1); 250];
    let payments = Vec::from_iter((0..10).map(|input| fixture.payment(&[input], &dust, &[])));
    fixture.post(1, &payments).await;
    assert_eq!(fixture.held_back("ann").await, ["500", "500"]);
    fixture.books.credit_deferred(1).await.unwrap();
    assert_eq!(fixture.held_back("ann").await, ["2500", "2500"]);
}

#[tokio::test]
async fn what_a_rescan_finds_is_held_even_at_a_firm_that_does_not_screen() {
    let mut fixture = Fixture::with_rules(false).await;
    let deposit = fixture.payment(&[0], &[output(fixture.address("late"), USD, 30)], &[]);
    let (ledger, books) = (fixture.close(1, &[deposit]), &fixture.books);
    books
        .post(std::slice::from_ref(&ledger), None)
        .await
        .unwrap();
    let late = vec![("late".into(), CustomerDetails::default())];
    books.put_customers(late).await.unwrap();
    let mut rescan = Rescan::after(0);
    books.rescan(&mut rescan, ledger).await.unwrap();
    books.finish_rescan(&rescan).await.unwrap();
    assert_eq!(fixture.held_back("late").await, ["30", "30"]);
}

#[tokio::test]
async fn a_block_stops_a_remittance_that_is_being_agreed_with_partners() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.deposit("ann", USD, &[10]).await;
    let mut order = pay("key", 4);
    let reserve = Reserve {
        claim: order.claim.clone(),
        from: "ann".into(),
        price: order.price,
        duration_ms: LEASE_MS,
    };
    let Decision::Reserved(reservation) = fixture.decide(Order::Reserve(reserve)).await else {
        panic!("not reserved");
    };
    fixture.set_block("ann", true, 1).await;
    order.reservation = Some(reservation);
    assert_eq!(
        refusal(fixture.decide(Order::Pay(order)).await),
        ErrorCode::Blocked
    );
}

#[tokio::test]
async fn a_second_refund_that_a_partner_pays_anyway_is_a_deposit() {
    for ledgers in [1, 2] {
        let mut fixture = Fixture::new().await;
        fixture.send_a_remittance(4, None).await;
        assert!(!fixture.may_return("west", 4).await);
        assert!(!fixture.may_return("east", 3).await);
        let mut refunds = Vec::new();
        for reference in [b"one", b"two"] {
            assert!(fixture.may_return("east", 4).await);
            let announced = AnnouncementRow {
                reference: hex::encode(reference),
                refund_of: Some("sent".into()),
                ..announcement("ann", Money { units: 4, ..GETS })
            };
            fixture.books.announce(&announced).await.unwrap();
            refunds.push(fixture.payment(
                &[0],
                &[output(fixture.address("ann"), USD, 4)],
                reference,
            ));
        }
        for part in refunds.chunks(2 / ledgers) {
            fixture.post(3, part).await;
        }
        assert_eq!(
            fixture.history("ann").await[2..],
            ["RefundReceived 4", "Deposit 4"]
        );
        assert!(!fixture.may_return("east", 4).await);
    }
}

#[tokio::test]
async fn what_a_partner_slips_to_the_desk_beside_the_price_is_held() {
    let mut fixture = Fixture::new().await;
    let old = fixture.address("desk");
    fixture.change_seed().await;
    let new = fixture.books.customer("desk").await.unwrap().unwrap();
    let funds = fixture.payment(&[0], &[output(new.address.0, KES, 500)], &[]);
    fixture.post(1, &[funds]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let mut draft = trade(&leg);
    draft.outputs.push(output(old, USD, 9_000));
    fixture.countersign("desk", "quote", &draft).await;

    fixture.books.policy = Fixture::with_rules(true).await.books.policy;
    fixture.post(2, fixture.signed.clone().as_slice()).await;
    let dollars = fixture.books.balances("desk").await.unwrap().remove(1);
    assert_eq!([dollars.amount, dollars.under_review], ["9001", "9001"]);
}

#[tokio::test]
async fn a_partner_cannot_hide_a_credit_to_the_desk_within_what_the_desk_gives() {
    let mut fixture = Fixture::new().await;
    let old = fixture.address("desk");
    fixture.change_seed().await;
    let new = fixture.books.customer("desk").await.unwrap().unwrap();
    let funds = fixture.payment(&[0], &[output(new.address.0, KES, 500)], &[]);
    fixture.post(1, &[funds]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let mut draft = trade(&leg);
    draft.outputs.push(output(old, KES, GIVES.units - 1));
    let decision = fixture.countersign("desk", "quote", &draft).await;
    assert_eq!(refusal(decision), ErrorCode::Declined);
    let honest = fixture.countersign("desk", "quote", &trade(&leg)).await;
    assert!(matches!(honest, Decision::Payment(_)));
}

#[tokio::test]
async fn the_gateway_sends_again_only_what_a_token_has_asked_for() {
    let mut fixture = Fixture::with_rules(true).await;
    let request = serde_json::json!({ "from": "ann", "to": "desk", "amount": "4", "asset": "USD" });
    let origin = Origin::new(Some("back-end"), PaymentKind::Payment, request);
    let claim = Claim::new(&fixture.books.keys, "rent", origin);
    let order = Order::Pay(Pay {
        claim: claim.clone(),
        ..pay("rent", 4)
    });
    let Decision::Unscreened(asked) = fixture.decide(order.clone()).await else {
        panic!("not screened");
    };
    claim.origin.note_screening((*asked).clone(), None);
    assert_eq!(refusal(fixture.decide(order).await), ErrorCode::Held);

    // Someone who can write to the database, but has no token, adds a request of their own.
    let subject =
        serde_json::json!({ "from": "ann", "to": "thief", "amount": "4", "asset": "USD" });
    let forged = ReviewRow {
        idempotency_key: Some("theft".into()),
        request_hash: Some(claim.request_hash),
        ..ReviewRow::open("forged".into(), &Proposal { subject, ..*asked }, 0)
    };
    let mut session = fixture.books.database.write().await.unwrap();
    session.insert("reviews", &[forged]).await.unwrap();
    drop(session);
    let due = fixture.books.lease_reviews(Direction::Out, 1, 2, 10).await;
    assert_eq!(
        Vec::from_iter(due.unwrap().into_iter().map(|review| review.id)),
        [claim.id]
    );
}

#[tokio::test]
async fn what_arrived_during_a_block_is_held_even_if_the_books_see_it_after_the_block() {
    let mut fixture = Fixture::with_rules(false).await;
    let deposit = |units| fixture.payment(&[0], &[output(fixture.address("ann"), USD, units)], &[]);
    let (during, after) = (deposit(500), deposit(7));
    fixture.set_block("ann", true, 10).await;
    fixture.set_block("ann", false, 30).await;
    // A later change of limits is not the end of a block.
    fixture.set_block("ann", false, 50).await;
    fixture.post(20, &[during]).await;
    fixture.post(40, &[after]).await;
    assert_eq!(fixture.held_back("ann").await, ["507", "500"]);
}

#[tokio::test]
async fn a_blocked_customer_cannot_outwait_its_block_in_the_queue_of_bulk_deposits() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.set_block("ann", true, 10).await;
    let dust = vec![output(fixture.address("ann"), USD, 1); 250];
    let payments = Vec::from_iter((0..10).map(|input| fixture.payment(&[input], &dust, &[])));
    fixture.post(20, &payments).await;
    fixture.set_block("ann", false, 30).await;
    fixture.books.credit_deferred(1).await.unwrap();
    assert_eq!(fixture.held_back("ann").await, ["2500", "2500"]);
}

/// A back end pays out cash on `review.allowed`, so the payee and the sender would both have the money.
#[tokio::test]
async fn a_refused_remittance_can_be_allowed_only_while_it_has_not_gone_back() {
    for (is_confirmed, at_last) in [(true, Err(ErrorCode::AlreadyRefunded)), (false, Ok(()))] {
        let mut fixture = Fixture::with_rules(true).await;
        let refund = fixture.refuse_a_remittance(stranger().public()).await;
        fixture.decide_screened(refund).await;
        let signed = fixture.signed.clone().expect("a refund");
        let while_pending = fixture.decide_remittance(true).await;
        assert_eq!(while_pending, Err(ErrorCode::AlreadyRefunded));
        match is_confirmed {
            true => fixture.post(2, &[signed]).await,
            false => fixture.post(EXPIRY_MS + 1, &[]).await,
        }
        assert_eq!(fixture.decide_remittance(true).await, at_last);
    }
}

/// A refund needs no details, is not screened beforehand, and reaches a customer who takes no remittances.
#[tokio::test]
async fn a_partner_cannot_pass_a_large_remittance_off_as_the_refund_of_a_small_one() {
    let mut fixture = Fixture::new().await;
    let leg = DeskLeg {
        quote: "quote".into(),
        received: GIVES,
        address: trellis_client::api::Address(stranger().public()),
        inputs: vec![1],
        change: Vec::new(),
    };
    fixture.send_a_remittance(100, Some(leg)).await;
    let mut taken = Vec::new();
    for units in [89, 90, 98, 99, 110, 111, 1_000_000] {
        taken.extend(fixture.may_return("east", units).await.then_some(units));
    }
    assert_eq!(taken, [99, 110]);
}

#[tokio::test]
async fn the_price_of_a_trade_is_held_only_if_the_desk_has_been_blocked_since_it_signed() {
    for (is_blocked, held) in [(false, "0"), (true, "1")] {
        let mut fixture = Fixture::new().await;
        fixture.deposit("desk", KES, &[500]).await;
        let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
        fixture.countersign("desk", "quote", &trade(&leg)).await;

        fixture.books.policy = Fixture::with_rules(true).await.books.policy;
        fixture.set_block("desk", is_blocked, 2).await;
        fixture.post(3, fixture.signed.clone().as_slice()).await;
        let dollars = fixture.books.balances("desk").await.unwrap().remove(1);
        assert_eq!([dollars.amount, dollars.under_review], ["1", held]);
    }
}
