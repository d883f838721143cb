//! A posting touches none of what partners have announced, and yet everyone who is shown a remittance gets all of it.

use serde_json::{Value, json};

use super::*;
use crate::books::compliance::reviews::credit_review;
use crate::model::{Direction, ReviewDecision, ReviewState};

impl Fixture {
    /// Returns the payment that pays it.
    async fn announce_with_purpose(&self, reference: &[u8], purpose: &str) -> Payment {
        let row = AnnouncementRow {
            reference: hex::encode(reference),
            particulars: json!({ "details": { "purpose": purpose } }).to_string(),
            ..announcement("ann", GETS)
        };
        self.books.announce(&row).await.unwrap();
        let paid = [output(self.address("ann"), GETS.asset, GETS.units)];
        self.payment(&[0], &paid, reference)
    }

    async fn ask(&self, sql: &str) -> (i64, i64, i64) {
        let mut session = self.books.database.write().await.unwrap();
        session.one(sql, vec![]).await.unwrap()
    }
}

/// How many pages a firm that screens writes for a ledger of a hundred remittances, changed ones as well as new ones.
async fn pages_written(length: usize) -> i64 {
    let (mut fixture, mut payments) = (Fixture::with_rules(true).await, Vec::new());
    for reference in (0..100_u64).map(u64::to_le_bytes) {
        let purpose = "x".repeat(length);
        payments.push(fixture.announce_with_purpose(&reference, &purpose).await);
    }
    fixture.ask("PRAGMA wal_checkpoint(TRUNCATE)").await;
    fixture.post(1, &payments).await;
    fixture.ask("PRAGMA wal_checkpoint(PASSIVE)").await.1
}

#[tokio::test]
async fn a_posting_copies_no_details_into_reviews_and_writes_none_again() {
    let (short, long) = (pages_written(10).await, pages_written(8_000).await);
    assert!(long < short + short / 4, "{long} pages against {short}");
}

#[tokio::test]
async fn events_reviews_and_the_history_all_have_the_details() {
    let mut fixture = Fixture::with_rules(true).await;
    let payment = fixture.announce_with_purpose(b"reference", "fees").await;
    // The copy is a deposit, which has none.
    fixture.post(1, &[payment.clone(), payment]).await;
    let (books, id) = (&fixture.books, credit_review(&hex::encode(b"reference")));
    let mut reviews = books.lease_reviews(Direction::In, 1, 2, 9).await.unwrap();
    let page = books.reviews(ReviewState::Screening, None, 9).await;
    reviews.extend(page.unwrap().reviews);
    reviews.push(books.review(&id).await.unwrap());
    for allow in [false, false, true] {
        let decision = ReviewDecision { allow, note: None };
        let decided = books.decide_review(&id, "clerk", decision, 1).await;
        reviews.push(decided.unwrap());
    }
    let mut entries = Vec::from_iter(reviews.into_iter().map(|it| it.proposal.subject));
    for event in books.lease_events(1, 2, 9).await.unwrap() {
        let data = serde_json::from_str::<Value>(&event.body).unwrap()["data"].take();
        entries.push(data.pointer("/proposal/subject").unwrap_or(&data).clone());
    }
    let history = books.history("ann", None, 9).await.unwrap().entries;
    entries.extend(history.iter().map(|entry| json!(entry)));
    assert_eq!(entries.len(), 14);
    for entry in entries {
        let details = match entry["kind"].as_str() {
            Some("deposit") => json!({}),
            _ => json!({ "purpose": "fees" }),
        };
        assert_eq!(entry["details"], details, "{entry}");
    }
}

#[tokio::test]
async fn the_details_of_a_remittance_that_is_never_paid_are_deleted() {
    let mut fixture = Fixture::new().await;
    let paid = fixture.announce_with_purpose(b"paid", "fees").await;
    fixture.announce_with_purpose(b"unpaid", "fees").await;
    fixture.post(1, &[paid]).await;
    fixture.post(EXPIRY_MS + 1, &[]).await;
    fixture.books.forget_some_lapsed().await.unwrap();
    let left = fixture.ask("SELECT COUNT(*), 0, 0 FROM particulars").await;
    assert_eq!(left.0, 1);
}

/// It counts steps and not time, so that a busy machine gives the same answer.
async fn steps_of_a_posting_at_which_lapse(count: u64) -> u64 {
    let mut fixture = Fixture::new().await;
    let paid = fixture.announce_with_purpose(b"paid", "rent").await;
    fixture.post(1, &[paid]).await;
    for reference in (0..count).map(u64::to_le_bytes) {
        fixture.announce_with_purpose(&reference, "none").await;
    }
    fixture.post(EXPIRY_MS, &[]).await;
    assert!(!fixture.books.forget_some_lapsed().await.unwrap());
    let steps = fixture.books.database.count_writers_steps().await;
    fixture.post(EXPIRY_MS + 1, &[]).await;
    let steps = steps.load(std::sync::atomic::Ordering::Relaxed);
    while fixture.books.forget_some_lapsed().await.unwrap() {}
    let left =
        "SELECT COUNT(*), COUNT(ledger), (SELECT COUNT(*) FROM particulars) FROM announcements";
    assert_eq!(fixture.ask(left).await, (1, 1, 1));
    steps
}

#[tokio::test]
async fn a_posting_does_not_wait_for_lapsed_announcements_to_be_deleted() {
    let few = steps_of_a_posting_at_which_lapse(1).await;
    let many = steps_of_a_posting_at_which_lapse(300).await;
    assert!(many < 2 * few, "{many} steps against {few}");
}
