//! A snapshot with memory, taken at any instant, decides no key otherwise than the lost books have, whatever nodes hide.
//!
//! The clock stands still here, so two copies of the books sign the same bytes wherever they can.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::books::compliance::reviews::credit_review;
use crate::model::{PaymentStatus, ReviewState};

impl Fixture {
    /// Ann has eight outputs.
    async fn with_beacon() -> Fixture {
        let mut fixture = Fixture::with_rules(false).await;
        let beacon = vec![(BEACON.into(), CustomerDetails::default())];
        fixture.books.put_customers(beacon).await.unwrap();
        fixture.deposit(BEACON, USD, &[1]).await;
        fixture.deposit("ann", USD, &[10; 8]).await;
        fixture
    }

    /// A copy that nothing on its machine tells from the original.
    async fn snapshot(&self) -> Fixture {
        let mut copy = Fixture::with_rules(false).await;
        (self.execute(&format!("VACUUM INTO '{}'", copy.path("image")))).await;
        (copy.books, copy.tip) = (copy.open("image", 0).await, self.tip.clone());
        copy
    }

    async fn mark_order(&self) -> Order {
        let output = self.books.beacons_outputs().await.unwrap().remove(0);
        Order::Mark(Sweep {
            customer: output.customer,
            asset: output.asset,
            output: output.number,
        })
    }

    async fn sign_mark(&mut self) -> Payment {
        self.decide(self.mark_order().await).await;
        self.signed.take().unwrap()
    }

    /// Closes a ledger with the mark, and returns it with the payments that it releases.
    async fn apply_mark(&mut self, mark: Payment) -> (AppliedLedger, Vec<Payment>) {
        let ledger = self.close(self.tip.close_time_ms + 1, &[mark]);
        let released = self.read_and_release(&ledger).await;
        (ledger, released)
    }

    /// Returns every payment that would now be sent, other than marks.
    async fn read_and_release(&mut self, ledger: &AppliedLedger) -> Vec<Payment> {
        self.tip = ledger.header.clone();
        let run = std::slice::from_ref(ledger);
        self.books.post(run, None).await.unwrap();
        self.books.release_withheld().await.unwrap();
        let overdue = self.books.overdue_payments(rows::FOR_EVER, 100).await;
        let payments = overdue.unwrap().into_iter().map(|row| row.signed);
        payments
            .filter(|it| it.view().reference().is_empty())
            .collect()
    }

    async fn withholds(&mut self, order: Pay) {
        let decision = self.decide(Order::Pay(order)).await;
        assert!(matches!(decision, Decision::Withheld(..)), "{decision:?}");
        assert!(self.signed.is_none());
    }
}

fn from_beacon(key: &str, asset: AssetId, units: u64) -> Pay {
    Pay {
        from: BEACON.into(),
        price: Money { asset, units },
        ..pay(key, units)
    }
}

/// The snapshot has the request in its memory, and decides it as soon as it goes on.
#[tokio::test]
async fn a_request_that_was_under_way_in_a_snapshot_does_not_pay_again() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    // So the two choose other outputs for the rent.
    lost.withholds(pay("first", 10)).await;
    lost.withholds(pay("rent", 4)).await;
    let mark = lost.sign_mark().await;
    let (ledger, sent) = lost.apply_mark(mark).await;
    assert_eq!(sent.len(), 2);

    snapshot.withholds(pay("rent", 4)).await;
    snapshot.sign_mark().await;
    assert!(snapshot.read_and_release(&ledger).await.is_empty());
    let again = snapshot.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(again), ErrorCode::Paused);
}

/// The snapshot has read every ledger that there is, and a node still has the lost books' payment.
#[tokio::test]
async fn a_key_whose_payment_is_in_no_ledger_yet_is_neither_paid_again_nor_called_unpaid() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.withholds(pay("rent", 4)).await;
    let mark = lost.sign_mark().await;
    let (ledger, sent) = lost.apply_mark(mark).await;
    assert_eq!(sent.len(), 1);

    assert!(snapshot.read_and_release(&ledger).await.is_empty());
    for units in [4, 999] {
        let again = snapshot.decide(Order::Pay(pay("rent", units))).await;
        assert_eq!(refusal(again), ErrorCode::Paused);
    }
}

#[tokio::test]
async fn a_snapshot_does_not_take_the_lost_books_mark_for_its_own_if_it_has_decided_otherwise() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.withholds(pay("rent", 999)).await;
    snapshot.withholds(pay("rent", 4)).await;
    let (mark, _) = (lost.sign_mark().await, snapshot.sign_mark().await);
    let (ledger, _) = lost.apply_mark(mark).await;
    assert!(snapshot.read_and_release(&ledger).await.is_empty());
    assert!(snapshot.books.are_in_doubt().await.unwrap());
}

#[tokio::test]
async fn a_snapshot_from_after_the_mark_was_signed_sends_the_same_payment() {
    let mut lost = Fixture::with_beacon().await;
    lost.withholds(pay("rent", 4)).await;
    let mark = lost.sign_mark().await;
    // The mark does not stand for this one.
    lost.withholds(pay("later", 5)).await;
    let mut snapshot = lost.snapshot().await;
    let (ledger, sent) = lost.apply_mark(mark).await;
    let again = snapshot.read_and_release(&ledger).await;
    assert_eq!((sent.len(), again.len()), (1, 1));
    assert_eq!(sent[0].bytes(), again[0].bytes());
}

/// A deposit has given the snapshot's beacon another output, so both marks are applied.
#[tokio::test]
async fn a_snapshots_own_mark_releases_nothing_after_one_of_the_lost_books() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.withholds(pay("rent", 999)).await;
    let theirs = lost.sign_mark().await;
    snapshot.deposit(BEACON, USD, &[2]).await;
    snapshot.withholds(pay("rent", 4)).await;
    let ours = snapshot.sign_mark().await;
    let ledger = snapshot.close(9, &[theirs, ours]);
    assert!(snapshot.read_and_release(&ledger).await.is_empty());
}

#[tokio::test]
async fn what_a_snapshot_had_withheld_is_neither_expired_nor_unpaid_after_it_resumes() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    snapshot.withholds(pay("rent", 80)).await;
    snapshot.withholds(pay("tax", 999)).await;
    let mark = lost.sign_mark().await;
    let (ledger, _) = lost.apply_mark(mark).await;
    snapshot.read_and_release(&ledger).await;
    snapshot.post(2 * EXPIRY_MS, &[]).await;
    let row = snapshot.books.payment("rent").await.unwrap();
    assert_eq!(row.unwrap().status, PaymentStatus::Pending);

    assert!(snapshot.may_resume().await);
    for (key, units) in [("rent", 80), ("tax", 999)] {
        let again = snapshot.decide(Order::Pay(pay(key, units))).await;
        assert_eq!(refusal(again), ErrorCode::StaleKey);
        assert_eq!(snapshot.books.fate_of(key).await.unwrap(), Fate::Void);
    }
    assert!(snapshot.books.payment("rent").await.unwrap().is_none());
    let events = snapshot.books.lease_events(rows::FOR_EVER, 0, 100).await;
    assert!((events.unwrap().iter()).all(|row| !row.body.contains("payment.expired")));
    // Her money is free again.
    let key = snapshot.new_key("rent").await;
    snapshot.withholds(pay(&key, 80)).await;
    assert!(snapshot.books.payment(&key).await.unwrap().is_some());
}

#[tokio::test]
async fn a_payment_whose_mark_expires_is_released_by_the_next_and_only_then_expires() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.withholds(pay("rent", 4)).await;
    fixture.sign_mark().await;
    assert!(!fixture.books.withholding().await.unwrap().needs_mark);
    fixture.post(10 * EXPIRY_MS, &[]).await;
    assert!(fixture.books.withholding().await.unwrap().needs_mark);
    fixture.withholds(pay("rent", 4)).await;
    let mark = fixture.sign_mark().await;
    fixture.apply_mark(mark).await;
    fixture.post(11 * EXPIRY_MS, &[]).await;
    let again = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(matches!(again, Decision::Payment(row) if row.status == PaymentStatus::Expired));
}

#[tokio::test]
async fn a_desks_trade_is_withheld_too() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.deposit("desk", KES, &[100; 2]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let decision = fixture.countersign("desk", "quote", &trade(&leg)).await;
    assert!(matches!(decision, Decision::Withheld(..)) && fixture.signed.is_none());
    let mark = fixture.sign_mark().await;
    assert_eq!(fixture.apply_mark(mark).await.1.len(), 1);
}

#[tokio::test]
async fn a_beacon_whose_money_is_paid_away_withholds_nothing_for_ever() {
    let mut fixture = Fixture::with_beacon().await;
    let from = BEACON.into();
    fixture
        .withholds(Pay {
            from,
            ..pay("all", 1)
        })
        .await;
    assert_eq!(fixture.books.release_withheld().await.unwrap().len(), 1);
}

/// Its only output is in that payment, and the change has yet to come.
#[tokio::test]
async fn a_payment_from_the_beacon_releases_no_other_key() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.deposit(BEACON, KES, &[5]).await;
    fixture.withholds(from_beacon("all", USD, 1)).await;
    fixture.withholds(pay("before", 4)).await;
    fixture.withholds(from_beacon("part", KES, 2)).await;
    let sent = fixture.books.release_withheld().await.unwrap();
    let ids = BTreeSet::from_iter(sent.iter().map(|row| &*row.id));
    assert_eq!(ids, ["all", "part"].into());
    fixture.withholds(pay("after", 4)).await;
    assert!(fixture.books.needs_marks().await.unwrap());

    let sent = Vec::from_iter(sent.into_iter().map(|row| row.signed));
    fixture.post(9, &sent).await;
    let mark = fixture.sign_mark().await;
    assert_eq!(fixture.apply_mark(mark).await.1.len(), 2);
}

#[tokio::test]
async fn what_waited_for_a_beacon_is_released_once_its_last_money_has_left() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.withholds(pay("rent", 4)).await;
    fixture.withholds(from_beacon("all", USD, 1)).await;
    let sent = fixture.books.release_withheld().await.unwrap().remove(0);
    let ledger = fixture.close(9, &[sent.signed]);
    assert_eq!(fixture.read_and_release(&ledger).await.len(), 1);
}

/// No mark can be made while that payment holds the output, so nothing can stand for its key.
#[tokio::test]
async fn a_key_that_paid_the_beacons_last_output_is_not_called_expired_by_a_snapshot() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.withholds(from_beacon("all", USD, 1)).await;
    let sent = lost.books.release_withheld().await.unwrap().remove(0);
    let later = Pay {
        agreed_expiry_ms: Some(EXPIRY_MS + 1),
        ..from_beacon("all", USD, 1)
    };
    snapshot.withholds(later).await;
    snapshot.books.release_withheld().await.unwrap();
    snapshot.post(9, &[sent.signed]).await;
    snapshot.post(2 * EXPIRY_MS, &[]).await;
    let row = snapshot.books.payment("all").await.unwrap().unwrap();
    let is_expired = row.status == PaymentStatus::Expired;
    assert!(!is_expired, "a key that had paid expired");

    assert!(snapshot.may_resume().await);
    let again = snapshot
        .decide(Order::Pay(from_beacon("all", USD, 1)))
        .await;
    assert_eq!(refusal(again), ErrorCode::KeyReused);
}

/// The lost books have marked with a later deposit, so their mark does not conflict with the payment that goes without one.
#[tokio::test]
#[should_panic(expected = "a key that was `unpaid` was sent")] // Expected to fail: bug 24.
async fn a_snapshot_that_lacks_a_deposit_to_the_beacon_pays_no_refused_key_from_it() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.deposit(BEACON, USD, &[2]).await;
    lost.withholds(from_beacon("all", USD, 999)).await;
    let mark = lost.sign_mark().await;
    let spent = Vec::from_iter(mark.view().inputs());
    lost.apply_mark(mark).await;
    assert_eq!(lost.books.fate_of("all").await.unwrap(), Fate::Released);

    snapshot.withholds(from_beacon("all", USD, 1)).await;
    let sent = snapshot.books.release_withheld().await.unwrap();
    let conflicts = |row: &OutboxRow| row.signed.view().inputs().any(|it| spent.contains(&it));
    assert!(
        sent.iter().all(conflicts),
        "a key that was `unpaid` was sent"
    );
}

/// Until that mark has spent the output, a payment that lost books signed for the key could still be applied.
#[tokio::test]
async fn a_payment_that_went_without_a_mark_expires_after_the_next_one() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.withholds(from_beacon("all", USD, 1)).await;
    assert_eq!(fixture.books.release_withheld().await.unwrap().len(), 1);
    fixture.post(10 * EXPIRY_MS, &[]).await;
    assert!(fixture.books.release_withheld().await.unwrap().is_empty());
    fixture.withholds(from_beacon("all", USD, 1)).await;
    assert!(fixture.books.withholding().await.unwrap().needs_mark);

    let mark = fixture.sign_mark().await;
    fixture.apply_mark(mark).await;
    fixture.post(11 * EXPIRY_MS, &[]).await;
    let again = fixture.decide(Order::Pay(from_beacon("all", USD, 1))).await;
    assert!(matches!(again, Decision::Payment(row) if row.status == PaymentStatus::Expired));
}

/// A gateway learns a rulebook before it posts the ledgers that lead to it. The lost books' marks are in those.
#[tokio::test]
async fn a_least_amount_releases_nothing_before_the_books_have_come_to_it() {
    let mut fixture = Fixture::with_beacon().await;
    fixture.withholds(pay("before", 6)).await;
    let mut rulebook = fixture.books.genesis.rulebook();
    rulebook.junk.min_amounts = vec![2];
    fixture.books.learn_rulebook(&rulebook, 1).await.unwrap();
    assert!(fixture.books.release_withheld().await.unwrap().is_empty());
    fixture.withholds(pay("after", 6)).await;

    let mut ledger = fixture.close(9, &[]);
    ledger.header.rulebook = rulebook.hash();
    assert_eq!(fixture.read_and_release(&ledger).await.len(), 2);
}

/// Anyone can pay the beacon. A mark that an issuer's freeze overtakes would hold up every payment until it has expired.
#[tokio::test]
async fn an_issuers_gift_to_the_beacon_is_not_used_for_marks() {
    let mut fixture = Fixture::with_beacon().await;
    let mut rulebook = fixture.books.genesis.rulebook();
    let mut added = rulebook.assets[0].clone();
    (added.code, added.freezable) = ("EUR".into(), true);
    rulebook.assets.push(added);
    fixture.books.learn_rulebook(&rulebook, 1).await.unwrap();
    fixture.deposit(BEACON, 2, &[7]).await;
    let assets = async |fixture: &Fixture| {
        let outputs = fixture.books.beacons_outputs().await.unwrap();
        Vec::from_iter(outputs.iter().map(|row| row.asset))
    };
    assert_eq!(assets(&fixture).await, [USD]);
    fixture.withholds(from_beacon("all", USD, 1)).await;
    assert_eq!(assets(&fixture).await, [2]);
}

/// Whether a snapshot that has added `customer` fails to notice that the lost books had added another.
async fn misses_a_lost_customer(customer: Option<&str>) -> bool {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    for (books, id) in [(&lost.books, Some("bob")), (&snapshot.books, customer)] {
        if let Some(id) = id {
            let added = vec![(id.into(), CustomerDetails::default())];
            books.put_customers(added).await.unwrap();
            books.count_decision().await.unwrap();
        }
    }
    let (mark, _) = (lost.sign_mark().await, snapshot.sign_mark().await);
    snapshot.apply_mark(mark).await;
    !snapshot.books.are_in_doubt().await.unwrap()
}

#[tokio::test]
async fn a_snapshot_does_not_take_the_mark_of_a_lost_customer_for_its_own() {
    assert!(!misses_a_lost_customer(None).await);
}

#[tokio::test]
async fn nor_does_one_that_has_made_as_many_changes_in_the_same_millisecond() {
    let is_missed = misses_a_lost_customer(Some("eve")).await;
    assert!(!is_missed, "a customer was lost unnoticed");
}

#[tokio::test]
async fn nor_does_one_that_has_made_the_same_changes_in_another_order() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    for (books, choices) in [
        (&lost.books, [true, false]),
        (&snapshot.books, [false, true]),
    ] {
        for accepts in choices {
            let details = CustomerDetails {
                accepts_remittances: Some(accepts),
                ..CustomerDetails::default()
            };
            let changed = vec![("ann".into(), details)];
            books.put_customers(changed).await.unwrap();
        }
    }
    let (mark, _) = (lost.sign_mark().await, snapshot.sign_mark().await);
    snapshot.apply_mark(mark).await;
    assert!(snapshot.books.are_in_doubt().await.unwrap());
}

/// A back end pays out cash on `review.allowed`.
#[tokio::test]
async fn a_young_snapshot_does_not_allow_a_credit_that_was_refused_since() {
    let mut lost = Fixture::with_rules(true).await;
    let mut snapshot = Fixture::with_rules(true).await;
    for fixture in [&mut lost, &mut snapshot] {
        let beacon = vec![(BEACON.into(), CustomerDetails::default())];
        fixture.books.put_customers(beacon).await.unwrap();
        fixture.deposit(BEACON, USD, &[1]).await;
        fixture.execute("UPDATE outputs SET review = NULL").await;
        fixture.receive_a_remittance().await;
    }
    lost.decide_remittance(false).await.unwrap();
    let _ = snapshot.decide_remittance(true).await;
    let events = snapshot.books.lease_events(rows::FOR_EVER, 0, 100).await;
    let is_told = (events.unwrap().iter()).any(|row| row.body.contains("review.allowed"));
    assert!(!is_told, "a credit that was refused was allowed");
}

impl Fixture {
    /// A firm that screens, and has a beacon. Ann's remittance waits for a verdict.
    async fn with_beacon_and_credit() -> Fixture {
        let mut fixture = Fixture::with_rules(true).await;
        let beacon = vec![(BEACON.into(), CustomerDetails::default())];
        fixture.books.put_customers(beacon).await.unwrap();
        fixture.deposit(BEACON, USD, &[1]).await;
        fixture.execute("UPDATE outputs SET review = NULL").await;
        fixture.receive_a_remittance().await;
        fixture
    }

    async fn tells_of_an_allowed_credit(&self) -> bool {
        let events = self.books.lease_events(rows::FOR_EVER, 0, 100).await;
        (events.unwrap().iter()).any(|row| row.body.contains("review.allowed"))
    }
}

#[tokio::test]
async fn an_allowed_credit_is_told_once_a_mark_that_stands_for_it_has_been_applied() {
    let mut fixture = Fixture::with_beacon_and_credit().await;
    let earlier = fixture.sign_mark().await;
    fixture.decide_remittance(true).await.unwrap();
    fixture.apply_mark(earlier).await;
    assert!(!fixture.tells_of_an_allowed_credit().await);
    assert!(fixture.books.withholding().await.unwrap().needs_mark);
    let mark = fixture.sign_mark().await;
    fixture.apply_mark(mark).await;
    assert!(fixture.tells_of_an_allowed_credit().await);
}

#[tokio::test]
async fn an_allowed_credit_is_told_once_the_beacons_money_is_gone() {
    let fixture = Fixture::with_beacon_and_credit().await;
    fixture.decide_remittance(true).await.unwrap();
    assert!(!fixture.tells_of_an_allowed_credit().await);
    (fixture.execute(&format!("DELETE FROM outputs WHERE customer = '{BEACON}'"))).await;
    fixture.books.release_withheld().await.unwrap();
    assert!(fixture.tells_of_an_allowed_credit().await);
}

#[tokio::test]
async fn a_credit_that_a_snapshot_allowed_waits_for_a_person_again_after_it_resumes() {
    let mut lost = Fixture::with_beacon_and_credit().await;
    let mut snapshot = Fixture::with_beacon_and_credit().await;
    lost.decide_remittance(false).await.unwrap();
    snapshot.decide_remittance(true).await.unwrap();
    let (mark, _) = (lost.sign_mark().await, snapshot.sign_mark().await);
    snapshot.apply_mark(mark).await;
    assert!(snapshot.books.are_in_doubt().await.unwrap());
    snapshot.post(2 * EXPIRY_MS, &[]).await;
    assert!(snapshot.may_resume().await);
    assert!(!snapshot.tells_of_an_allowed_credit().await);
    let id = credit_review(&hex::encode(b"reference"));
    let review = snapshot.books.review(&id).await.unwrap();
    assert!(review.state == ReviewState::Held && review.found_again);
    let mut session = snapshot.books.database.read().await.unwrap();
    let sql = "SELECT 1 FROM outputs WHERE review = $1 AND is_stopped = 1";
    let stopped = session.first::<()>(sql, vec![id.as_str().into()]).await;
    assert!(stopped.unwrap().is_some(), "the money can be spent");
    drop(session);

    snapshot.decide_remittance(true).await.unwrap();
    let mark = snapshot.sign_mark().await;
    snapshot.apply_mark(mark).await;
    assert!(snapshot.tells_of_an_allowed_credit().await);
}

/// Only the webhook `review.allowed` waits for a mark.
#[tokio::test]
#[should_panic(expected = "a credit that was refused is shown as allowed")] // Expected to fail: bug 24.
async fn a_snapshot_does_not_show_a_credit_as_allowed_that_was_refused_since() {
    let lost = Fixture::with_beacon_and_credit().await;
    let snapshot = Fixture::with_beacon_and_credit().await;
    lost.decide_remittance(false).await.unwrap();
    let _ = snapshot.decide_remittance(true).await;
    let id = credit_review(&hex::encode(b"reference"));
    let review = snapshot.books.review(&id).await.unwrap();
    let is_shown = review.state == ReviewState::Allowed;
    assert!(!is_shown, "a credit that was refused is shown as allowed");
}

#[tokio::test]
#[should_panic(expected = "a credit that was allowed was refused")] // Expected to fail: bug 24.
async fn a_snapshot_does_not_refuse_a_credit_that_was_allowed_since() {
    let mut lost = Fixture::with_beacon_and_credit().await;
    let snapshot = Fixture::with_beacon_and_credit().await;
    lost.decide_remittance(true).await.unwrap();
    let mark = lost.sign_mark().await;
    lost.apply_mark(mark).await;
    assert!(lost.tells_of_an_allowed_credit().await);
    let _ = snapshot.decide_remittance(false).await;
    let events = snapshot.books.lease_events(rows::FOR_EVER, 0, 100).await;
    let is_told = (events.unwrap().iter()).any(|row| row.body.contains("review.refused"));
    assert!(!is_told, "a credit that was allowed was refused");
}

/// Nodes keep back the sweep of the beacon's old output, and somebody pays its new address. The snapshot lacks that seed.
#[tokio::test]
async fn a_snapshot_notices_a_mark_under_a_seed_that_it_lacks() {
    let mut lost = Fixture::with_beacon().await;
    let mut snapshot = lost.snapshot().await;
    lost.change_seed().await;
    let beacon = lost.books.customer(BEACON).await.unwrap().unwrap();
    let gift = lost.payment(&[0], &[output(beacon.address.0, USD, 2)], &[]);
    let gift = lost.close(3, &[gift]);
    lost.read_and_release(&gift).await;
    let mut order = pay("rent", 4);
    order.from = "nobody".into();
    lost.withholds(order).await;
    let mark = lost.sign_mark().await;
    let (marked, _) = lost.apply_mark(mark).await;
    assert_eq!(lost.books.fate_of("rent").await.unwrap(), Fate::Released);

    snapshot.read_and_release(&gift).await;
    snapshot.withholds(pay("rent", 4)).await;
    let mark = snapshot.sign_mark().await;
    snapshot.read_and_release(&marked).await;
    let (_, sent) = snapshot.apply_mark(mark).await;
    assert!(sent.is_empty(), "a key that was `unpaid` paid");
    let again = snapshot.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(again), ErrorCode::Paused);
    let missing = snapshot.books.doubts().await.unwrap().unknown_target;
    assert_eq!(missing, Some(beacon.address.0.address()));
}

#[tokio::test]
async fn a_stranger_who_copies_a_marks_reference_raises_no_alarm() {
    let mut fixture = Fixture::with_beacon().await;
    let mark = fixture.sign_mark().await;
    let stranger = SecretKey::from_seed([77; 32]);
    let copy = trellis_ledger::PaymentBuilder {
        expiry_ms: mark.view().expiry_ms(),
        inputs: vec![0],
        outputs: vec![output(stranger.public(), USD, 1)],
        reference: mark.view().reference().into(),
        ..Default::default()
    };
    let copy = copy.sign(&fixture.books.network, &[&stranger]).unwrap();
    fixture.post(9, &[copy, mark]).await;
    assert!(!fixture.books.has_alarm().await.unwrap());
}

/// The network, and all that any copy of the books has let out.
#[derive(Default)]
struct World {
    ledgers: Vec<AppliedLedger>,
    sent: Vec<Payment>,
    spent: BTreeSet<u64>,
    /// For each key, its payment's id, or `None` for `unpaid`.
    told: BTreeMap<String, Option<Hash>>,
}

impl World {
    fn tell(&mut self, key: &str, fate: Option<Hash>) {
        let first = *self.told.entry(key.into()).or_insert(fate);
        assert_eq!(first, fate, "the key {key} was decided twice");
    }

    fn send(&mut self, rows: Vec<OutboxRow>, network: &Hash) {
        for OutboxRow { id, signed, .. } in rows {
            if signed.view().reference().is_empty() {
                self.tell(&id, Some(signed.view().id(network)));
            }
            self.sent.push(signed);
        }
    }

    async fn ask(&mut self, books: &Books, order: Order) {
        let mut decided = books.decide(&[(&order, false)], 2).await.unwrap();
        self.send(decided.signed, &books.network);
        match (order.claim(), decided.decisions.remove(0)) {
            (Some(claim), Decision::Payment(row)) => self.tell(&claim.id, Some(row.ledger_payment)),
            (Some(claim), Decision::Refused(error)) if error.unpaid => self.tell(&claim.id, None),
            _ => {}
        }
    }
}

/// Two copies run side by side, which covers every order in which one could be lost and the other put back. Now and then
/// one is replaced by a snapshot of the other. Each reads ledgers as late as it likes, and nodes keep payments back.
#[tokio::test]
async fn no_two_copies_of_the_books_ever_let_out_different_decisions_about_a_key() {
    let mut keys_told = 0;
    for seed in 0..12_u64 {
        let (mut network, mut world) = (Fixture::with_beacon().await, World::default());
        let mut copies = [network.snapshot().await, network.snapshot().await];
        for step in 0..120_u64 {
            let [action, which, choice, other, ..] = network
                .books
                .keys
                .tag("dice", &trellis_ledger::encode(&(seed, step)))
                .0;
            let which = usize::from(which % 2);
            let copy = &copies[which];
            match action % 16 {
                0..4 => {
                    let (key, units) = (
                        step / 20 + u64::from(choice % 2),
                        [3, 4, 999][usize::from(other % 3)],
                    );
                    world
                        .ask(&copy.books, Order::Pay(pay(&key.to_string(), units)))
                        .await;
                }
                4..7 => world.ask(&copy.books, copy.mark_order().await).await,
                7..10 if !world.sent.is_empty() => {
                    let payment = world.sent.remove(usize::from(choice) % world.sent.len());
                    if payment.view().inputs().all(|it| world.spent.insert(it)) {
                        world.ledgers.push(network.close(2, &[payment]));
                    }
                }
                10..15 => {
                    let shown = world.ledgers.len().saturating_sub(usize::from(choice % 2));
                    copy.books
                        .post(&world.ledgers[..shown], None)
                        .await
                        .unwrap();
                    let released = copy.books.release_withheld().await.unwrap();
                    world.send(released, &copy.books.network);
                }
                15 if !copy.books.are_in_doubt().await.unwrap() => {
                    copies[1 - which] = copy.snapshot().await
                }
                _ => {}
            }
        }
        keys_told += world.told.len();
    }
    assert!(keys_told >= 24, "only {keys_told} keys were answered");
}
