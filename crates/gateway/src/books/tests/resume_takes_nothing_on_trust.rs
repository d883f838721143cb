//! Each step after a restore that the books can check, they do check.

use std::time::Duration;

use trellis_client::Client;
use trellis_client::wallet::Nodes;

use super::holds_have_no_way_around::refunds_reference;
use super::known_gaps_are_closed::refund;
use super::*;
use crate::Office;
use crate::clock::now_ms;
use crate::model::{Day, ReviewState};

impl Fixture {
    /// What `trellis gateway resume --seen` comes to, in a process of its own. `None` if it goes on waiting.
    async fn resume_by_command(&mut self) -> Option<std::result::Result<bool, SetupError>> {
        let books = Arc::new(self.open("image", 0).await);
        let unused = Client::new("http://127.0.0.1:1").unwrap();
        let office = Office::new(books.clone(), Nodes::new(vec![unused]).unwrap());
        let seen = books.alarms().await.unwrap().code();
        let settled_ms = now_ms() + books.settling_ms();
        let patience = Duration::from_secs(if self.tip.close_time_ms < settled_ms {
            1
        } else {
            120
        });
        tokio::time::timeout(patience, office.resume(&seen, true))
            .await
            .ok()
    }

    /// Adds a ledger that closes well after all that was signed until now has expired.
    async fn wait_out(&mut self, ledgers: &mut Vec<AppliedLedger>) {
        ledgers.push(self.close(now_ms() + 10 * self.books.settling_ms(), &[]));
        self.books.post(ledgers, None).await.unwrap();
    }

    async fn rescan_after(&self, ledger: u64, ledgers: &[AppliedLedger]) -> usize {
        let mut rescan = Rescan::after(ledger);
        for next in ledgers.iter().filter(|it| it.header.sequence > ledger) {
            self.books.rescan(&mut rescan, next.clone()).await.unwrap();
        }
        let found = self.books.finish_rescan(&rescan).await.unwrap();
        found.unwrap().len()
    }
}

#[tokio::test]
async fn restored_books_do_not_resume_while_a_payment_of_the_lost_ones_could_still_be_applied() {
    let mut fixture = Fixture::new().await;
    fixture.back_up().await;
    let mut lost = vec![fixture.close(now_ms(), &[])];
    fixture.put_back(&lost).await;
    assert!(
        fixture.resume_by_command().await.is_none(),
        "it did not wait"
    );
    fixture.wait_out(&mut lost).await;
    assert!(matches!(fixture.resume_by_command().await, Some(Ok(true))));
}

#[tokio::test]
async fn restored_books_do_not_resume_without_the_newest_seed_and_then_a_rescan() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.back_up().await;
    fixture.change_seed().await;
    let mut lost = Vec::new();
    // It only brings up the sweep.
    fixture.confirm(Order::Pay(pay("rent", 4)), &mut lost).await;
    let (seed, safe) = (fixture.books.seeds.file(1), fixture.path("safe"));
    std::fs::rename(&seed, &safe).unwrap();
    fixture.put_back(&lost).await;
    fixture.wait_out(&mut lost).await;
    let outcome = fixture.resume_by_command().await;
    assert!(
        matches!(outcome, Some(Err(SetupError::SeedMissing(_)))),
        "{outcome:?}"
    );

    std::fs::rename(&safe, &seed).unwrap();
    fixture.books.adopt_seeds().await.unwrap();
    for after in [2, 1] {
        let outcome = fixture.resume_by_command().await;
        assert!(
            matches!(outcome, Some(Err(SetupError::RescanOwed(1)))),
            "{outcome:?}"
        );
        fixture.rescan_after(after, &lost).await;
    }
    assert!(matches!(fixture.resume_by_command().await, Some(Ok(true))));
    assert_eq!(fixture.held_back("ann").await, ["10", "0"]);
}

#[tokio::test]
async fn only_a_customer_who_is_imported_late_needs_a_rescan() {
    for (id, is_owed) in [("ann", false), ("late", true)] {
        let mut fixture = Fixture::new().await;
        fixture.back_up().await;
        let mut lost = vec![fixture.close(1, &[])];
        fixture.put_back(&lost).await;
        fixture.wait_out(&mut lost).await;
        let customers = vec![(id.into(), CustomerDetails::default())];
        fixture.books.put_customers(customers).await.unwrap();
        let outcome = fixture.resume_by_command().await.unwrap();
        assert_eq!(matches!(outcome, Err(SetupError::RescanOwed(0))), is_owed);
    }
}

#[tokio::test]
async fn a_second_rescan_credits_no_part_of_a_payment_again() {
    let mut fixture = Fixture::new().await;
    let old = fixture.address("ann");
    fixture.back_up().await;
    let parts = [
        output(old, USD, 10),
        output(fixture.change_seed().await, USD, 200),
    ];
    let lost = [fixture.close(1, &[fixture.payment(&[0], &parts, &[])])];
    let (seed, safe) = (fixture.books.seeds.file(1), fixture.path("safe"));
    std::fs::rename(&seed, &safe).unwrap();
    fixture.put_back(&lost).await;
    std::fs::rename(&safe, &seed).unwrap();
    fixture.books.adopt_seeds().await.unwrap();
    for found in [1, 0] {
        assert_eq!(fixture.rescan_after(0, &lost).await, found);
        assert_eq!(fixture.history("ann").await, ["Deposit 210"]);
    }
}

#[tokio::test]
async fn a_stranger_who_copies_a_reference_onto_other_money_does_not_use_up_the_refund() {
    let mut fixture = Fixture::new().await;
    fixture.receive_a_remittance().await;
    fixture.back_up().await;
    let other = [output(stranger().public(), KES, 1)];
    let lost = [fixture.close(2, &[fixture.payment(&[0], &other, &refunds_reference())])];
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    let key = fixture.new_key("first").await;
    let decision = fixture.decide(refund(&key)).await;
    assert!(matches!(decision, Decision::Payment(_)), "{decision:?}");
}

/// A refund that was signed under a seed which the books lack differs only by its second signer.
#[tokio::test]
async fn a_stranger_who_copies_a_reference_and_its_amount_does_not_use_up_the_refund() {
    let mut fixture = Fixture::new().await;
    fixture.receive_a_remittance().await;
    fixture.back_up().await;
    let same = [output(PublicKey([1; 32]), GETS.asset, GETS.units)];
    let lost = [fixture.close(2, &[fixture.payment(&[0], &same, &refunds_reference())])];
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    let key = fixture.new_key("first").await;
    let decision = fixture.decide(refund(&key)).await;
    assert!(
        matches!(decision, Decision::Payment(_)),
        "a stranger used up the refund"
    );
}

/// Ann spends her remittance under version 0.1.0, and the books are backed up.
async fn backed_up_by_version_0_1_0() -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.receive_a_remittance().await;
    let spend = Order::Pay(pay("rent", GETS.units));
    fixture.confirm(spend, &mut Vec::new()).await;
    // As the upgrade leaves such books.
    let upgrade = "UPDATE progress SET is_inherited = 1";
    fixture.execute(upgrade).await;
    fixture.back_up().await;
    fixture
}

/// That version gave it no second signer, and no sweep shows that a seed is missing.
#[tokio::test]
async fn a_refund_that_version_0_1_0_made_under_a_missing_seed_is_still_the_one_refund() {
    let mut fixture = backed_up_by_version_0_1_0().await;
    let (old, new) = (fixture.address("ann"), fixture.change_seed().await);
    let draft = PaymentBuilder {
        inputs: vec![fixture.tip.output_count],
        outputs: vec![output(stranger().public(), GETS.asset, GETS.units)],
        reference: refunds_reference(),
        ..Default::default()
    };
    let key = fixture.books.seeds.all()[1].customer("ann");
    let first = draft.sign(&fixture.books.network, &[&key]).unwrap();
    let wages = |owner| fixture.payment(&[0], &[output(owner, GETS.asset, GETS.units)], &[]);
    let payments = [wages(new), first, wages(old)];
    let mut lost = vec![fixture.close(5, &payments)];
    let (seed, safe) = (fixture.books.seeds.file(1), fixture.path("safe"));
    std::fs::rename(&seed, &safe).unwrap();
    fixture.put_back(&lost).await;
    fixture.wait_out(&mut lost).await;
    let outcome = fixture.resume_by_command().await;
    let key = fixture.new_key("second").await;
    let second = fixture.decide(refund(&key)).await;
    assert!(
        !matches!(second, Decision::Payment(_)),
        "it signed a second refund"
    );
    assert!(
        matches!(outcome, Some(Err(SetupError::SeedMissing(_)))),
        "{outcome:?}"
    );

    std::fs::rename(&safe, &seed).unwrap();
    fixture.books.adopt_seeds().await.unwrap();
    let outcome = fixture.resume_by_command().await;
    let Some(Err(SetupError::RescanOwed(after))) = outcome else {
        panic!("{outcome:?}");
    };
    fixture.rescan_after(after, &lost).await;
    assert!(matches!(fixture.resume_by_command().await, Some(Ok(true))));
    let key = fixture.new_key("third").await;
    assert_eq!(
        refusal(fixture.decide(refund(&key)).await),
        ErrorCode::AlreadyRefunded
    );
}

#[tokio::test]
async fn a_stranger_who_imitates_such_a_refund_costs_one_word_of_the_operator_and_no_refund() {
    let mut fixture = backed_up_by_version_0_1_0().await;
    let same = [output(PublicKey([1; 32]), GETS.asset, GETS.units)];
    let copy = fixture.payment(&[0], &same, &refunds_reference());
    let wages = [output(fixture.address("ann"), GETS.asset, GETS.units)];
    let mut lost = vec![fixture.close(5, &[copy.clone(), fixture.payment(&[0], &wages, &[])])];
    fixture.put_back(&lost).await;
    fixture.wait_out(&mut lost).await;
    let outcome = fixture.resume_by_command().await;
    assert!(
        matches!(outcome, Some(Err(SetupError::SeedMissing(_)))),
        "{outcome:?}"
    );

    // The lost books can have signed nothing that is applied this late.
    fixture.books.declare_theft().await.unwrap();
    let later_ms = fixture.tip.close_time_ms + 1;
    fixture.post(later_ms, std::slice::from_ref(&copy)).await;
    assert!(matches!(fixture.resume_by_command().await, Some(Ok(true))));
    let key = fixture.new_key("first").await;
    let decision = fixture.decide(refund(&key)).await;
    assert!(matches!(decision, Decision::Payment(_)), "{decision:?}");

    // Later books have made every refund since, so they are not asked again.
    fixture.books.declare_restore().await.unwrap();
    let ahead = format!("UPDATE progress SET doubted_ms = {later_ms}");
    fixture.execute(&ahead).await;
    fixture.post(later_ms + 1, &[copy]).await;
    assert_eq!(fixture.books.doubts().await.unwrap().unknown_target, None);
}

/// The firm does not screen, so the back end paid cash as soon as the lost books reported the deposit.
#[tokio::test]
async fn the_review_of_a_credit_that_restored_books_find_again_says_so() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.back_up().await;
    let paid = [output(fixture.address("ann"), USD, 5)];
    let lost = [fixture.close(1, &[fixture.payment(&[0], &paid, &[])])];
    fixture.put_back(&lost).await;
    let held = fixture.books.reviews(ReviewState::Held, None, 9).await;
    assert_eq!(
        serde_json::json!(held.unwrap().reviews[0])["found_again"],
        true
    );
}

#[tokio::test]
async fn a_credit_is_held_if_its_own_posting_raises_the_alarm() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.deposit("desk", USD, &[1]).await;
    let paid = [output(fixture.address("ann"), USD, 5)];
    let payments = [
        fixture.payment(&[10], &[], &[]),
        fixture.payment(&[0], &paid, &[]),
    ];
    fixture.post(2, &payments).await;
    assert_eq!(fixture.held_back("ann").await, ["5", "5"]);
}

#[tokio::test]
async fn a_rescan_from_the_start_credits_the_outputs_of_the_genesis_once() {
    let mut fixture = Fixture::new().await;
    let mut outputs = [output(stranger().public(), USD, 1); 10];
    outputs[3..5].fill(output(fixture.address("ann"), USD, 7));
    let chunk = fixture.books.genesis.fund(&outputs).unwrap();
    let ledger = fixture.close(1, &[fixture.payment(&[4], &[], &[])]);
    let books = &fixture.books;
    books
        .post(std::slice::from_ref(&ledger), None)
        .await
        .unwrap();
    for found in [3, 0] {
        let mut rescan = Rescan::after(0);
        assert!(
            books
                .rescan_genesis(&mut rescan, 0, &chunk[42..])
                .await
                .is_err()
        );
        books.rescan_genesis(&mut rescan, 0, &chunk).await.unwrap();
        books.rescan(&mut rescan, ledger.clone()).await.unwrap();
        let entries = books.finish_rescan(&rescan).await.unwrap().unwrap();
        assert_eq!(entries.len(), found);
        assert_eq!(fixture.held_back("ann").await, ["7", "0"]);
    }
    let totals = books.day_totals(Day::of(0)).await.unwrap();
    assert!(totals.differences.is_empty());
}

#[tokio::test]
async fn a_block_outlasts_a_restore_although_the_operator_forgets_to_set_it_again() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.back_up().await;
    let block = serde_json::from_str(r#"{ "blocked": true }"#).unwrap();
    let set = fixture.books.set_controls("ann", &block, None, 1);
    set.await.unwrap();
    let mut lost = vec![fixture.close(2, &[])];
    fixture.put_back(&lost).await;
    fixture.wait_out(&mut lost).await;
    fixture.resume_by_command().await;
    let decision = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(
        !matches!(decision, Decision::Payment(_)),
        "a blocked customer paid"
    );
}
