//! No partner can have a credit told as a deposit once, and as a remittance after a restore.

use trellis_client::api::Address;

use super::*;
use crate::announcement::{Accepted, Announcement};

/// From the stranger, whose firm is east.
fn terms() -> Announcement {
    Announcement {
        nonce: Hash([3; 32]),
        payer: Address(stranger().public()),
        payee: "ann".into(),
        id: None,
        refund_of: None,
        received: GETS,
        originator: None,
        beneficiary: None,
        details: Default::default(),
        expires_ms: EXPIRY_MS,
    }
}

impl Fixture {
    /// The next ledger, in which `payer` pays those terms.
    fn pay_terms(&mut self, payer: &SecretKey) -> AppliedLedger {
        let draft = PaymentBuilder {
            inputs: vec![self.tip.sequence],
            outputs: vec![output(self.address("ann"), GETS.asset, GETS.units)],
            reference: terms().reference("east"),
            ..Default::default()
        };
        let payment = draft.sign(&self.books.network, &[payer]).unwrap();
        self.close(self.tip.sequence + 1, &[payment])
    }

    /// East answers for every payment that it is asked about, with a receipt from ledger `accepted_at`.
    async fn recall(&self, run: &[AppliedLedger], accepted_at: u64) {
        let books = &self.books;
        for paid in books.unannounced(run).await.unwrap() {
            let receipt = books.receipt_for(&hex::encode(&paid.reference), "ann", accepted_at);
            let accepted = Accepted {
                terms: terms(),
                receipt,
            };
            books.announce_again(&paid, "east", accepted).await.unwrap();
        }
    }

    async fn just_restored() -> Fixture {
        let mut fixture = Fixture::new().await;
        fixture.back_up().await;
        fixture.put_back(&[]).await;
        fixture
    }
}

/// East paid, then announced, and then had the reference paid once more.
#[tokio::test]
async fn a_later_copy_does_not_make_a_remittance_of_what_was_paid_before_it_was_announced() {
    for copier in [stranger(), SecretKey::from_seed([8; 32])] {
        let mut fixture = Fixture::just_restored().await;
        let run = [fixture.pay_terms(&stranger()), fixture.pay_terms(&copier)];
        fixture.recall(&run, 1).await;
        fixture.books.post(&run, None).await.unwrap();
        assert_eq!(fixture.history("ann").await[0], "Deposit 1");
    }
}

/// The lost books took the first for the remittance. East now owns only to the second.
#[tokio::test]
async fn a_sender_that_paid_twice_cannot_choose_which_payment_was_the_remittance() {
    let mut fixture = Fixture::just_restored().await;
    let run = [(); 2].map(|()| fixture.pay_terms(&stranger()));
    fixture.books.post(&run[..1], None).await.unwrap();
    fixture.recall(&run, 0).await;
    fixture.books.post(&run, None).await.unwrap();
    assert_eq!(fixture.history("ann").await, ["Deposit 1"; 2]);
}

#[tokio::test]
async fn a_strangers_copy_keeps_no_remittance_from_being_recalled() {
    for posted in [0, 1] {
        let mut fixture = Fixture::just_restored().await;
        let copier = SecretKey::from_seed([8; 32]);
        let run = [fixture.pay_terms(&copier), fixture.pay_terms(&stranger())];
        fixture.books.post(&run[..posted], None).await.unwrap();
        fixture.recall(&run, 0).await;
        fixture.books.post(&run, None).await.unwrap();
        let history = fixture.history("ann").await;
        assert_eq!(history, ["Deposit 1", "RemittanceReceived 1"]);
    }
}

/// The books keep the first, so a payment to the second would be a deposit.
#[tokio::test]
async fn the_same_terms_get_no_receipt_for_a_second_customer() {
    let (fixture, mut have_receipts) = (Fixture::new().await, Vec::new());
    for customer in ["ann", "desk", "ann"] {
        let receipt = fixture.books.accept(&announcement(customer, GETS)).await;
        have_receipts.push(receipt.unwrap().is_some());
    }
    assert_eq!(have_receipts, [true, false, true]);
}

#[tokio::test]
async fn a_flood_does_not_decide_whether_a_payment_of_two_outputs_is_a_remittance() {
    let mut histories = Vec::new();
    for floods in [0, 3] {
        let mut fixture = Fixture::new().await;
        let announced = announcement("ann", GIVES);
        fixture.books.announce(&announced).await.unwrap();
        let dust = [output(fixture.address("desk"), KES, 1); 250];
        let mut payments = Vec::from_iter((0..floods).map(|it| fixture.payment(&[it], &dust, &[])));
        let halves = [output(fixture.address("ann"), KES, GIVES.units / 2); 2];
        payments.push(fixture.payment(&[9], &halves, b"reference"));
        fixture.post(1, &payments).await;
        fixture.books.credit_deferred(1).await.unwrap();
        histories.push(fixture.history("ann").await);
    }
    assert_eq!(histories[0], histories[1]);
}

/// `not_found` tells a back end to give its refund up.
#[tokio::test]
async fn only_books_that_are_ready_deny_that_a_remittance_was_received() {
    let reference = hex::encode(terms().reference("east"));
    let mut codes = Vec::new();
    for mut fixture in [Fixture::new().await, Fixture::just_restored().await] {
        fixture.post(crate::clock::now_ms(), &[]).await;
        let found = fixture.books.received_remittance(&reference).await;
        codes.push(found.err().map(|error| error.code));
    }
    assert_eq!(codes, [ErrorCode::NotFound, ErrorCode::Paused].map(Some));
}
