//! What restored books have forgotten frees no credit, and lets nobody be refunded twice.

use std::collections::BTreeSet;

use trellis_client::Client;
use trellis_client::wallet::Nodes;

use super::holds_have_no_way_around::refunds_reference;
use super::*;
use crate::Office;
use crate::books::compliance::reviews::credit_review;
use crate::clock::now_ms;
use crate::model::{Day, ReviewDecision, ReviewState};

impl Fixture {
    /// Books from a backup in which ann's remittance was being screened, or had got `verdict`.
    async fn restored(verdict: Option<&str>) -> Fixture {
        let mut fixture = Fixture::with_rules(true).await;
        fixture.receive_a_remittance().await;
        fixture.screen_remittance(verdict).await;
        fixture.raise("The books are a restored backup.").await;
        fixture
    }

    async fn raise(&self, alarm: &str) {
        let mut session = self.books.database.write().await.unwrap();
        let raised = alarms::raise(&mut session, vec![alarm.into()]);
        raised.await.unwrap();
    }

    /// Returns the state of its review afterwards.
    async fn screen_remittance(&self, verdict: Option<&str>) -> ReviewState {
        let id = credit_review(&hex::encode(b"reference"));
        let answer = |verdict| serde_json::from_value(serde_json::json!({ "verdict": verdict }));
        let leased = [(id.clone(), verdict.map(|it| answer(it).unwrap()))];
        self.books.finish_reviews(&leased, 1).await.unwrap();
        self.books.review(&id).await.unwrap().state
    }

    async fn resume(&self) {
        let seen = self.books.alarms().await.unwrap().code();
        assert!(self.books.clear_alarms(&seen).await.unwrap());
    }
}

/// Whether `trellis gateway resume --controls-set` clears the alarms.
async fn operator_resumes(books: &Arc<Books>) -> bool {
    let unused = Client::new("http://127.0.0.1:1").unwrap();
    let office = Office::new(books.clone(), Nodes::new(vec![unused]).unwrap());
    let seen = books.alarms().await.unwrap().code();
    match office.resume(&seen, true).await {
        Err(SetupError::NotCaughtUp) => false,
        resumed => resumed.unwrap(),
    }
}

/// What the first step of "After a restore" in the guide does to books that have been put back.
async fn operator_has_restored(books: &Books) {
    books.bookmark().await.unwrap();
    books.declare_restore().await.unwrap();
}

/// The refund of ann's remittance, as the books that were lost signed it.
async fn forgotten_refund() -> Payment {
    let mut lost = Fixture::with_rules(true).await;
    let refund = lost.refuse_a_remittance(stranger().public()).await;
    lost.decide_screened(refund).await;
    lost.signed.expect("a refund")
}

/// A back end pays out cash on `review.allowed`, so the payee and the sender would both have the money.
#[tokio::test]
async fn a_credit_that_has_gone_back_since_the_backup_cannot_be_allowed() {
    let mut fixture = Fixture::restored(Some("hold")).await;
    fixture.post(2, &[forgotten_refund().await]).await;
    fixture.resume().await;
    let allowed = fixture.decide_remittance(true).await;
    assert_eq!(allowed, Err(ErrorCode::AlreadyRefunded));
    assert_eq!(fixture.decide_remittance(false).await, Ok(()));
}

#[tokio::test]
async fn a_credit_cannot_be_allowed_before_the_books_could_see_that_it_has_gone_back() {
    let fixture = Fixture::restored(Some("hold")).await;
    let allowed = fixture.decide_remittance(true).await;
    assert_eq!(allowed, Err(ErrorCode::Paused));
}

#[tokio::test]
async fn a_credit_that_was_allowed_since_the_backup_can_be_allowed_again() {
    // It was spent on something else, or it was refunded with other money and is still there.
    for (input, reference) in [(10, Vec::new()), (11, refunds_reference())] {
        let mut fixture = Fixture::restored(Some("hold")).await;
        fixture.deposit("ann", USD, &[1]).await;
        let spend = fixture.payment(&[input], &[], &reference);
        fixture.post(3, &[spend]).await;
        fixture.resume().await;
        assert_eq!(fixture.decide_remittance(true).await, Ok(()));
    }
}

/// A person may have refused it since, and the screening service knows nothing of that.
#[tokio::test]
async fn a_credit_that_was_being_screened_in_the_backup_waits_for_a_person() {
    let fixture = Fixture::restored(None).await;
    let before = fixture.screen_remittance(Some("allow")).await;
    fixture.resume().await;
    let after = fixture.screen_remittance(Some("allow")).await;
    assert_eq!([before, after], [ReviewState::Screening, ReviewState::Held]);
    assert_eq!(fixture.held_back("ann").await, ["1", "1"]);
}

#[tokio::test]
async fn a_refund_that_was_entered_as_a_deposit_is_still_the_one_refund() {
    let mut fixture = Fixture::new().await;
    fixture.send_a_remittance(100, None).await;
    // Anyone can put the reference on a cent, which must not stand in the way of the refund.
    for (units, reference, is_open) in [
        (1, refunds_reference(), true),
        (100, Vec::new(), true),
        (100, refunds_reference(), false),
    ] {
        let paid = [output(fixture.address("ann"), USD, units)];
        let deposit = fixture.payment(&[0], &paid, &reference);
        fixture.post(3, &[deposit]).await;
        assert_eq!(fixture.may_return("east", 100).await, is_open);
    }
}

#[tokio::test]
async fn a_partner_cannot_give_a_refund_a_reference_that_restored_books_would_miss() {
    let mut fixture = Fixture::new().await;
    fixture.send_a_remittance(GETS.units, None).await;
    let desk = async |_, _| Ok(0);
    let found = (fixture.books).returnable_remittance("east", "sent", b"another", GETS, desk);
    assert_eq!(found.await.unwrap_err().code, ErrorCode::Declined);
}

/// The backup is an hour old, and was made while `earlier_alarms` stood.
async fn a_backup_must_find_its_credits_before_it_resumes(earlier_alarms: &[&str]) {
    let mut fixture = Fixture::with_rules(false).await;
    let hour_ago_ms = now_ms() - 3_600_000;
    fixture.post(hour_ago_ms, &[]).await;
    for alarm in earlier_alarms {
        fixture.raise(alarm).await;
    }
    fixture.raise("The books are a restored backup.").await;
    // A block had held this in the books that were lost.
    let deposit = fixture.payment(&[0], &[output(fixture.address("ann"), USD, 500)], &[]);
    let missed = [
        fixture.close(hour_ago_ms + 1, &[deposit]),
        fixture.close(now_ms(), &[]),
    ];
    let books = Arc::new(fixture.books);
    let too_early = operator_resumes(&books).await;
    books.post(&missed, None).await.unwrap();
    let balance = books.balances("ann").await.unwrap().remove(0);
    assert_eq!((too_early, &*balance.under_review), (false, "500"));
    assert!(operator_resumes(&books).await);
}

/// The machine was lost with its `last_ledger_file`, so this gateway has never seen the books further on than the backup.
#[tokio::test]
async fn a_backup_on_a_new_machine_cannot_resume_before_it_has_found_its_credits_again() {
    a_backup_must_find_its_credits_before_it_resumes(&[]).await;
}

/// They take no ledger until they have resumed, so they could never catch up first.
#[tokio::test]
async fn books_whose_move_failed_can_resume_however_long_ago_that_was() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.post(1, &[]).await;
    fixture.raise(alarms::MOVED).await;
    assert!(operator_resumes(&Arc::new(fixture.books)).await);
}

/// The move failed, and the backup was made before the operator resumed. Such books take no ledger.
#[tokio::test]
async fn a_backup_from_a_failed_move_cannot_resume_before_it_has_found_its_credits_again() {
    a_backup_must_find_its_credits_before_it_resumes(&[alarms::MOVED]).await;
}

/// A disk image has put back `last_ledger_file` too, and no customer has paid since. So the gateway sees no sign of it.
#[tokio::test]
async fn a_restore_that_leaves_no_sign_frees_no_payment_and_no_credit() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.books.policy = Fixture::with_rules(true).await.books.policy;
    let order = Order::Pay(pay("rent", 4));
    let Decision::Unscreened(asked) = fixture.decide(order.clone()).await else {
        panic!("not screened");
    };
    let origin = order.claim().unwrap().origin.clone();
    origin.note_screening((*asked).clone(), None);
    fixture.decide(order.clone()).await;

    // In the books that were lost, a person has since refused that payment, and this remittance.
    operator_has_restored(&fixture.books).await;
    fixture.receive_a_remittance().await;
    let credit = fixture.screen_remittance(Some("allow")).await;
    // The gateway sends the request again by itself, as soon as it has caught up.
    let allowed = serde_json::from_str(r#"{ "verdict": "allow" }"#).unwrap();
    origin.note_screening(*asked, Some(allowed));
    fixture.decide(order.clone()).await;
    let is_paid = fixture.signed.is_some();
    assert_eq!((is_paid, credit), (false, ReviewState::Held));
    fixture.resume().await;
    assert_eq!(refusal(fixture.decide(order).await), ErrorCode::Held);
}

/// A back end pays out cash on `review.allowed`, and tells a copy by its id.
#[tokio::test]
async fn a_credit_that_is_allowed_again_after_a_restore_is_reported_under_the_same_id() {
    let mut ids = Vec::new();
    for (is_restored, knows_announcement) in [(false, true), (true, true), (true, false)] {
        let mut fixture = Fixture::with_rules(true).await;
        if is_restored {
            fixture.raise("The books are a restored backup.").await;
        }
        if knows_announcement {
            let announced = announcement("ann", GETS);
            fixture.books.announce(&announced).await.unwrap();
        }
        let paid = [output(fixture.address("ann"), GETS.asset, GETS.units)];
        let credits = [b"reference", b"different"].map(|it| fixture.payment(&[0], &paid, it));
        fixture.post(1, &credits).await;
        fixture.resume().await;
        let books = &fixture.books;
        for entry in books.history("ann", None, 2).await.unwrap().entries {
            let (id, allow, note) = (entry.review.unwrap(), true, None);
            let at_ms = if is_restored { 3 } else { 2 };
            let decided = books.decide_review(&id, "clerk", ReviewDecision { allow, note }, at_ms);
            decided.await.unwrap();
        }
        let events = books.lease_events(3, 4, 100).await.unwrap().into_iter();
        let allowed = events.filter(|event| event.body.contains("review.allowed"));
        ids.push(BTreeSet::from_iter(allowed.map(|event| event.id)));
    }
    assert_eq!(ids[0].len(), 2);
    assert_eq!([&ids[1], &ids[2]], [&ids[0]; 2]);
}

/// Ann's remittance is in a disk image. Then the firm changes its seed, her money is swept, and she makes the payment
/// `then`. The image lacks the new seed's file, so the operator finds her money gone, adds the file, and rescans.
async fn restored_without_the_new_seed(then: Pay) -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.receive_a_remittance().await;
    fixture.deposit("ann", USD, &[4]).await;
    let image = format!("VACUUM INTO '{}'", fixture.path("image"));
    fixture.execute(&image).await;
    let mut rescan = Rescan::after(fixture.tip.sequence);
    let (new, mut lost) = (fixture.change_seed().await, Vec::new());
    // Her first try only brings up the sweep.
    for close_time_ms in [3, 4] {
        fixture.decide(Order::Pay(then.clone())).await;
        let signed = fixture.signed.take().unwrap();
        lost.push(fixture.close(close_time_ms, &[signed]));
        fixture.books.post(&lost, None).await.unwrap();
    }
    let wages = fixture.payment(&[0], &[output(new, USD, 100)], &[]);
    lost.push(fixture.close(5, &[wages]));

    let (seed, safe) = (fixture.books.seeds.file(1), fixture.path("safe"));
    std::fs::rename(&seed, &safe).unwrap();
    fixture.reopen("image", 0).await;
    let books = &fixture.books;
    operator_has_restored(books).await;
    books.adopt_seeds().await.unwrap();
    books.post(&lost, None).await.unwrap();
    std::fs::rename(&safe, &seed).unwrap();
    books.adopt_seeds().await.unwrap();
    for ledger in lost {
        books.rescan(&mut rescan, ledger).await.unwrap();
    }
    books.finish_rescan(&rescan).await.unwrap().unwrap();
    fixture.resume().await;
    fixture
}

#[tokio::test]
async fn a_refund_from_an_address_that_restored_books_learned_late_is_still_the_one_refund() {
    let refund = |key: &str| {
        let request = serde_json::json!({ "refund_of": hex::encode(b"reference") });
        let mut order = pay(key, GETS.units);
        order.claim.origin = Origin::new(None, PaymentKind::Refund, request);
        (order.firm, order.reference) = (Some("east".into()), refunds_reference());
        order
    };
    let mut fixture = restored_without_the_new_seed(refund("first")).await;
    let key = fixture.new_key("second").await;
    let second = fixture.decide(Order::Pay(refund(&key))).await;
    assert_eq!(refusal(second), ErrorCode::AlreadyRefunded);
}

#[tokio::test]
async fn a_rescan_finds_what_was_swept_to_a_seed_that_restored_books_learned_late() {
    let fixture = restored_without_the_new_seed(pay("rent", 2)).await;
    assert_eq!(fixture.held_back("ann").await, ["103", "0"]);
    assert_eq!(
        fixture.history("ann").await[2..],
        ["UnknownSpend 0", "UnknownSpend -2", "Deposit 100"]
    );
    let totals = fixture.books.day_totals(Day::of(0)).await.unwrap();
    assert!(totals.differences.is_empty());
}
