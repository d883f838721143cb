use trellis_client::api::Address;
use trellis_ledger::Rejection;

use super::*;

/// What a ledger would say of the payment that was last signed, if its inputs were `inputs` and the thief signed too.
fn verdict(fixture: &Fixture, inputs: &[Output]) -> std::result::Result<(), Rejection> {
    let (payment, mut inputs) = (fixture.signed.as_ref().unwrap().view(), inputs.iter());
    let read = |_| inputs.next().copied().ok_or(());
    payment.check_funding(read).unwrap()
}

/// The customer `late` owns output 10, of a million KES, which was posted while the books lacked that customer, as after a restore.
async fn with_an_uncredited_output() -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.deposit("late", KES, &[1_000_000]).await;
    let customers = vec![("late".into(), CustomerDetails::default())];
    fixture.books.put_customers(customers).await.unwrap();
    fixture
}

#[tokio::test]
async fn a_desk_does_not_sign_away_an_output_that_its_books_lack() {
    let mut fixture = with_an_uncredited_output().await;
    fixture.deposit("late", KES, &[1_000]).await;
    let leg = fixture.lease("late", "east", "quote", GIVES).await.unwrap();
    let received = Money {
        units: 1_000_100,
        ..GIVES
    };
    let theft = trade(&DeskLeg {
        inputs: vec![10, 11],
        received,
        ..leg
    });
    fixture.countersign("late", "quote", &theft).await;
    assert!(fixture.signed.is_none(), "it gave a million for one");

    // The thief passes the output off as its own. The desk cannot tell, but its signature is not for that one.
    let theft = PaymentBuilder {
        spans: vec![0..2, 2..3],
        ..theft
    };
    fixture.countersign("late", "quote", &theft).await;
    let late = fixture.address("late");
    let inputs = [
        output(stranger().public(), USD, 1),
        output(late, KES, 1_000_000),
        output(late, KES, 1_000),
    ];
    assert_eq!(
        verdict(&fixture, &inputs),
        Err(Rejection::WrongOwner { input: 10 })
    );
}

#[tokio::test]
async fn a_sender_does_not_sign_away_an_output_that_its_books_lack() {
    let mut fixture = with_an_uncredited_output().await;
    fixture.deposit("late", USD, &[1]).await;
    let leg = DeskLeg {
        quote: "quote".into(),
        received: GIVES,
        address: Address(stranger().public()),
        inputs: vec![10],
        change: vec![trellis_client::api::Amount(999_900)],
    };
    let order = Pay {
        from: "late".into(),
        exchange: Some(leg),
        ..pay("key", 1)
    };
    fixture.decide(Order::Pay(order)).await;
    let late = fixture.address("late");
    assert_eq!(
        verdict(
            &fixture,
            &[output(late, USD, 1), output(late, KES, 1_000_000)]
        ),
        Err(Rejection::WrongOwner { input: 10 }),
        "the desk got the sender's million"
    );
}

#[tokio::test]
async fn a_sender_does_not_sign_away_outputs_that_a_desk_lists_as_its_own() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10, 10, 10]).await;
    fixture.deposit("ann", KES, &[100]).await;
    let (ann, desk) = (fixture.address("ann"), stranger().public());
    let theft = Err(Rejection::WrongOwner { input: 13 });
    // The second desk also claims the sender's address, and could copy the sender's signature as its own.
    for (key, address, number, owner, expected) in [
        ("theft", desk, 13, ann, theft),
        (
            "disguise",
            ann,
            13,
            ann,
            Err(Rejection::WrongOwner { input: 11 }),
        ),
        ("honest", desk, 3, desk, Ok(())),
    ] {
        let leg = DeskLeg {
            quote: String::new(),
            received: GIVES,
            address: Address(address),
            inputs: vec![number],
            change: Vec::new(),
        };
        let order = Pay {
            exchange: Some(leg),
            ..pay(key, 10)
        };
        fixture.decide(Order::Pay(order)).await;
        let inputs = [output(ann, USD, 10), output(owner, KES, 100)];
        assert_eq!(verdict(&fixture, &inputs), expected, "{key}");
    }
}

#[tokio::test]
async fn the_price_of_a_trade_is_not_also_a_remittance() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[1_000]).await;
    fixture
        .books
        .announce(&announcement("desk", GETS))
        .await
        .unwrap();
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let draft = PaymentBuilder {
        reference: b"reference".into(),
        ..trade(&leg)
    };
    fixture.countersign("desk", "quote", &draft).await;
    fixture.post(10, &[fixture.signed.clone().unwrap()]).await;
    assert_eq!(
        fixture.history("desk").await,
        ["Deposit 1000", "Exchange 1", "Exchange -100"]
    );
}

#[tokio::test]
async fn a_credit_from_anyone_but_the_announced_payer_is_a_deposit() {
    let mut fixture = Fixture::new().await;
    let payer = Address(SecretKey::from_seed([8; 32]).public());
    let announced = AnnouncementRow {
        payer,
        ..announcement("ann", GIVES)
    };
    fixture.books.announce(&announced).await.unwrap();
    let paid = [output(fixture.address("ann"), KES, 100)];
    fixture
        .post(10, &[fixture.payment(&[0], &paid, b"reference")])
        .await;
    assert_eq!(fixture.history("ann").await, ["Deposit 100"]);
}

/// The reference is also the id under which the back end is asked to screen it, and a back end may go by that id.
#[test]
fn a_remittance_cannot_take_the_reference_of_one_that_passed_screening() {
    let reference = |sender_name: &str, units| {
        let announcement = crate::announcement::Announcement {
            id: None,
            refund_of: None,
            nonce: Hash::default(),
            payer: Address(stranger().public()),
            payee: "ann".into(),
            received: Money { asset: KES, units },
            originator: crate::ivms101::Person::of_customer("id", Some(sender_name)),
            beneficiary: None,
            details: Default::default(),
            expires_ms: EXPIRY_MS,
        };
        announcement.reference("east")
    };
    assert_ne!(reference("Harmless", 1), reference("Sanctioned", 1));
    assert_ne!(reference("Harmless", 1), reference("Harmless", 1_000));
}
