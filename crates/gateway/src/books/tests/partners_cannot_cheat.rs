use trellis_client::api::Address;
use trellis_ledger::{Rejection, Signature};

use super::*;

const GETS: Money = Money {
    asset: USD,
    units: 1,
};
const GIVES: Money = Money {
    asset: KES,
    units: 100,
};

/// The stranger pays with output 1. `change` goes back to the desk.
fn trade(desk: PublicKey, inputs: &[u64], taken: u64, change: &[u64]) -> PaymentBuilder {
    let sender = stranger().public();
    let mut outputs = vec![output(sender, KES, taken), output(desk, USD, 1)];
    outputs.extend(change.iter().map(|amount| output(desk, KES, *amount)));
    PaymentBuilder {
        expiry_ms: EXPIRY_MS,
        inputs: [&[1], inputs].concat(),
        outputs,
        signers: vec![sender, desk],
        spans: vec![0..1, 1..1 + inputs.len() as u8],
        ..Default::default()
    }
}

async fn countersign(fixture: &mut Fixture, desk: &str, draft: &PaymentBuilder) {
    let id = draft.id(&fixture.books.network).unwrap();
    let signatures = [stranger().sign(&id), Signature([0; 64])];
    let order = Countersign {
        claim: Claim {
            request_hash: id,
            ..claim("quote")
        },
        customer: desk.into(),
        firm: "east".into(),
        gives: GIVES,
        gets: GETS,
        payment: draft.with_signatures(&signatures).unwrap(),
    };
    fixture.decide(Order::Countersign(order)).await;
}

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
    let theft = trade(fixture.address("late"), &[10, 11], 1_000_100, &[900]);
    countersign(&mut fixture, "late", &theft).await;
    assert!(fixture.signed.is_none(), "it gave a million for one");

    // The thief passes the output off as its own. The desk cannot tell, but its signature is not for that one.
    let theft = PaymentBuilder {
        spans: vec![0..2, 2..3],
        ..theft
    };
    countersign(&mut fixture, "late", &theft).await;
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
