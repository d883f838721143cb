//! A back end that goes by `webhook-id` hears of a payment to several addresses once, whichever books tell it.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::*;
use crate::model::{ReviewDecision, ReviewState};

/// Keeps the first event with each id.
#[derive(Default)]
struct BackEnd(BTreeMap<String, Value>);

impl BackEnd {
    async fn hear(&mut self, books: &Books) {
        for event in books.lease_events(u64::MAX >> 2, 1, 99).await.unwrap() {
            let body = serde_json::from_str(&event.body).unwrap();
            self.0.entry(event.id).or_insert(body);
        }
    }

    /// As version 0.1.0 told of the first payment of ledger 2, and of its review.
    fn hear_whole(&mut self, books: &Books, amount: &str) {
        let (cursor, entry) = (format!("2-0-{USD}"), json!({ "amount": amount }));
        let allowed = json!(["review.allowed", cursor, "ann"]).to_string();
        let review = json!({ "proposal": { "amount": amount, "subject": entry } });
        for event in [
            books.event(
                "deposit.received",
                &format!("{cursor} ann {amount}"),
                2,
                &entry,
            ),
            books.event("review.allowed", &allowed, 2, review),
        ] {
            let EventRow { id, body, .. } = event.unwrap();
            self.0.insert(id, serde_json::from_str(&body).unwrap());
        }
    }

    /// The `part` and the amount of each entry that it was told had come, and of each that it was told was allowed.
    fn parts(&self) -> [Vec<(Option<u64>, u64)>; 2] {
        let places = [
            ("deposit.received", "/data"),
            ("review.allowed", "/data/proposal/subject"),
        ];
        places.map(|(kind, path)| {
            let events = self.0.values().filter(|event| event["type"] == kind);
            let mut parts = Vec::from_iter(events.map(|event| {
                let entry = event.pointer(path).unwrap();
                let proposed = event.pointer("/data/proposal/amount");
                assert!(proposed.is_none_or(|amount| *amount == entry["amount"]));
                let amount = entry["amount"].as_str().unwrap();
                (entry["part"].as_u64(), amount.parse().unwrap())
            }));
            parts.sort();
            parts
        })
    }
}

/// Ann has been paid at each of her addresses at once. The backup is from before all changes of seed.
struct Story {
    fixture: Fixture,
    paid: AppliedLedger,
    told: BackEnd,
}

impl Story {
    /// She gets 10 at her first address, 200 at the second and 3,000 at a third.
    async fn new(are_stamped: &[bool]) -> Story {
        let mut fixture = Fixture::with_rules(true).await;
        fixture.post(1, &[]).await;
        fixture
            .execute(&format!("VACUUM INTO '{}'", fixture.path("backup")))
            .await;
        let mut outputs = vec![output(fixture.address("ann"), USD, 10)];
        for (is_stamped, amount) in are_stamped.iter().zip([200, 3_000]) {
            let address = match is_stamped {
                true => fixture.change_seed().await,
                false => fixture.change_to_unstamped_seed().await,
            };
            outputs.push(output(address, USD, amount));
        }
        Story {
            paid: fixture.close(2, &[fixture.payment(&[0], &outputs, &[])]),
            fixture,
            told: BackEnd::default(),
        }
    }

    async fn post(&self) {
        let run = std::slice::from_ref(&self.paid);
        self.fixture.books.post(run, None).await.unwrap();
    }

    /// The books have only the first `kept` of the later seeds' files.
    async fn restore(&mut self, kept: u32) {
        let fixture = &mut self.fixture;
        for seed in kept + 1..=fixture.books.seeds.newest() {
            let safe = fixture.path(&format!("safe-{seed}"));
            std::fs::rename(fixture.books.seeds.file(seed), safe).unwrap();
        }
        std::fs::copy(fixture.path("backup"), fixture.path("image")).unwrap();
        fixture.put_back(std::slice::from_ref(&self.paid)).await;
    }

    async fn find_next_seed(&self) {
        let (books, mut rescan) = (&self.fixture.books, Rescan::after(1));
        let seed = books.seeds.newest() + 1;
        let safe = self.fixture.path(&format!("safe-{seed}"));
        std::fs::rename(safe, books.seeds.file(seed)).unwrap();
        books.adopt_seeds().await.unwrap();
        books.rescan(&mut rescan, self.paid.clone()).await.unwrap();
        books.finish_rescan(&rescan).await.unwrap().unwrap();
    }

    /// A person allows whatever waits, and the back end hears all that there is.
    async fn allow(&mut self) {
        assert!(self.fixture.may_resume().await);
        let books = &self.fixture.books;
        for review in books
            .reviews(ReviewState::Held, None, 9)
            .await
            .unwrap()
            .reviews
        {
            let (allow, note) = (true, None);
            let decided =
                books.decide_review(&review.id, "clerk", ReviewDecision { allow, note }, 3);
            decided.await.unwrap();
        }
        self.told.hear(books).await;
    }
}

#[tokio::test]
async fn each_part_is_received_and_allowed_once_whenever_the_books_learn_its_seed() {
    let parts = vec![(None, 10), (Some(1), 200), (Some(2), 3_000)];
    for (had_lost_books_told, allows_early) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        for kept in 0..=2 {
            let mut story = Story::new(&[true, true]).await;
            if had_lost_books_told {
                story.post().await;
                story.allow().await;
            }
            story.restore(kept).await;
            for _ in kept..2 {
                if allows_early {
                    story.allow().await;
                }
                story.find_next_seed().await;
            }
            story.allow().await;
            assert_eq!(story.told.parts(), [parts.clone(), parts.clone()]);
            assert_eq!(story.fixture.held_back("ann").await, ["3210", "0"]);
        }
    }
}

/// The lost books may have been upgraded after the backup, and the restored ones cannot know.
#[tokio::test]
async fn both_versions_tell_a_payment_to_the_addresses_of_version_0_1_0_whole() {
    for was_upgraded in [false, true] {
        let mut story = Story::new(&[false]).await;
        if was_upgraded {
            story.post().await;
            story.allow().await;
        } else {
            story.told.hear_whole(&story.fixture.books, "210");
        }
        story.restore(1).await;
        story.allow().await;
        assert_eq!(story.told.parts(), [[(None, 210)], [(None, 210)]]);
    }
}

#[tokio::test]
async fn a_stamped_seed_and_any_after_it_have_parts_of_their_own() {
    for (are_stamped, kept, parts) in [
        ([false, true], 1, vec![(None, 210), (Some(2), 3_000)]),
        (
            [true, false],
            0,
            vec![(None, 10), (Some(1), 200), (Some(2), 3_000)],
        ),
    ] {
        let mut story = Story::new(&are_stamped).await;
        story.post().await;
        story.allow().await;
        story.restore(kept).await;
        for _ in kept..2 {
            story.allow().await;
            story.find_next_seed().await;
        }
        story.allow().await;
        assert_eq!(story.told.parts(), [parts.clone(), parts]);
    }
}

async fn restored_without_a_seed_of_version_0_1_0() -> [Vec<(Option<u64>, u64)>; 2] {
    let mut story = Story::new(&[false]).await;
    story.told.hear_whole(&story.fixture.books, "210");
    story.restore(0).await;
    story.allow().await;
    story.find_next_seed().await;
    story.allow().await;
    story.told.parts()
}

#[tokio::test]
async fn books_that_lacked_a_seed_of_version_0_1_0_allow_nothing_twice() {
    let [_, allowed] = restored_without_a_seed_of_version_0_1_0().await;
    assert_eq!(allowed, [(None, 210)]);
}

/// The back end hears all that is due at each step. The seeds come back one by one, before the books resume.
#[tokio::test]
async fn books_that_find_a_seed_of_version_0_1_0_before_they_resume_report_nothing_twice() {
    for (are_stamped, parts) in [
        (vec![false], vec![(None, 210)]),
        (vec![false, false], vec![(None, 3_210)]),
        (vec![false, true], vec![(None, 210), (Some(2), 3_000)]),
        (vec![true], vec![(None, 10), (Some(1), 200)]),
    ] {
        for had_lost_books_told in [false, true] {
            let mut story = Story::new(&are_stamped).await;
            if had_lost_books_told {
                story.post().await;
                story.allow().await;
            }
            story.restore(0).await;
            for _ in &are_stamped {
                story.fixture.books.recall_postponed(2, 9).await.unwrap();
                story.told.hear(&story.fixture.books).await;
                story.find_next_seed().await;
            }
            story.allow().await;
            assert_eq!(story.told.parts(), [parts.clone(), parts.clone()]);
        }
    }
}

/// The whole machine is restored, so nothing else tells them. They catch up on both ledgers at once.
#[tokio::test]
async fn nor_do_books_that_learn_of_their_restore_from_a_sweep_in_the_same_posting() {
    for sweep_first in [true, false] {
        let (mut fixture, mut told) = (Fixture::new().await, BackEnd::default());
        fixture.deposit("ann", USD, &[12]).await;
        fixture.back_up().await;
        let last_ledger = std::fs::read(fixture.path("last-ledger")).unwrap();
        let (old, new) = (
            fixture.address("ann"),
            fixture.change_to_unstamped_seed().await,
        );
        fixture.decide(Order::Pay(pay("rent", 1))).await;
        let sweep = fixture.signed.take().unwrap();
        let paid = fixture.payment(&[0], &[output(old, USD, 10), output(new, USD, 200)], &[]);
        let both = if sweep_first {
            [sweep, paid]
        } else {
            [paid, sweep]
        };
        let lost = both.map(|payment| fixture.close(fixture.tip.close_time_ms + 1, &[payment]));
        fixture.books.post(&lost, None).await.unwrap();
        told.hear(&fixture.books).await;

        let (file, safe) = (fixture.books.seeds.file(1), fixture.path("safe"));
        std::fs::rename(&file, &safe).unwrap();
        std::fs::write(fixture.path("last-ledger"), last_ledger).unwrap();
        fixture.reopen("image", 0).await;
        let (books, mut rescan) = (&fixture.books, Rescan::after(1));
        books.adopt_seeds().await.unwrap();
        assert!(!books.has_alarm().await.unwrap());
        books.post(&lost, None).await.unwrap();
        told.hear(books).await;
        std::fs::rename(&safe, &file).unwrap();
        books.adopt_seeds().await.unwrap();
        for ledger in lost {
            books.rescan(&mut rescan, ledger).await.unwrap();
        }
        books.finish_rescan(&rescan).await.unwrap().unwrap();
        assert!(fixture.may_resume().await);
        told.hear(books).await;
        assert_eq!(told.parts()[0], [(None, 12), (None, 210)]);
    }
}

/// The rescan adds only to her credit in another asset, and the rest of the dollars were a stranger's.
#[tokio::test]
async fn a_withheld_event_outlasts_a_rescan_and_comes_when_the_books_resume() {
    let mut story = Story::new(&[false]).await;
    let (fixture, ann) = (&story.fixture, story.fixture.books.seeds.addresses("ann"));
    let outputs = [
        output(ann[0], USD, 10),
        output(PublicKey([9; 32]), USD, 5),
        output(ann[1], KES, 200),
    ];
    story.paid.payments[0].payment = fixture.payment(&[0], &outputs, &[]);
    story.restore(0).await;
    story.find_next_seed().await;
    story.told.hear(&story.fixture.books).await;
    assert_eq!(story.told.parts()[0], [(None, 200)]);
    story.allow().await;
    assert_eq!(story.told.parts()[0], [(None, 10), (None, 200)]);
}

/// No `resume` follows a start of the machine that the beacon speaks for.
#[tokio::test]
async fn a_withheld_event_comes_once_the_gateway_is_sure() {
    let mut story = Story::new(&[]).await;
    let outputs = [
        output(story.fixture.address("ann"), USD, 10),
        output(PublicKey([9; 32]), USD, 5),
    ];
    story.paid.payments[0].payment = story.fixture.payment(&[0], &outputs, &[]);
    story.fixture.books.set_unsure(true, true);
    story.post().await;
    for (is_unsure, heard) in [(true, 0), (false, 1)] {
        let books = &story.fixture.books;
        books.set_unsure(is_unsure, true);
        books.recall_postponed(2, 9).await.unwrap();
        story.told.hear(books).await;
        assert_eq!(story.told.parts()[0].len(), heard);
    }
}

/// They resumed without it, since no sweep showed that they lacked it. To them the 10 is an ordinary deposit, and the 200 a stranger's.
#[tokio::test]
#[should_panic(expected = "it was reported again")] // Expected to fail: bug 26.
async fn books_that_lacked_a_seed_of_version_0_1_0_report_nothing_twice() {
    let [received, _] = restored_without_a_seed_of_version_0_1_0().await;
    assert_eq!(received, [(None, 210)], "it was reported again");
}

#[tokio::test]
async fn a_rescan_leaves_alone_the_credit_to_which_it_adds_nothing() {
    let mut story = Story::new(&[true]).await;
    let fixture = &mut story.fixture;
    let new = fixture
        .books
        .customer("ann")
        .await
        .unwrap()
        .unwrap()
        .address;
    let outputs = [
        output(fixture.address("ann"), USD, 10),
        output(new.0, KES, 200),
    ];
    let payment = fixture.payment(&[0], &outputs, &[]);
    story.paid.payments[0].payment = payment;
    story.restore(0).await;
    story.allow().await;
    story.find_next_seed().await;
    let held = story
        .fixture
        .books
        .reviews(ReviewState::Held, None, 9)
        .await;
    let assets = held
        .unwrap()
        .reviews
        .into_iter()
        .map(|it| it.proposal.asset);
    assert_eq!(
        Vec::from_iter(assets),
        ["KES"],
        "a final decision was undone"
    );
}

/// Both have read the ledgers before either writes. The late output is spent, so no row of it stands in the way.
#[tokio::test]
async fn two_rescans_at_once_credit_a_part_once() {
    let mut story = Story::new(&[true]).await;
    let ann = story.fixture.books.seeds.key(1, "ann").unwrap();
    let spend = PaymentBuilder {
        inputs: vec![11],
        outputs: vec![output(ann.public(), USD, 50)],
        ..Default::default()
    };
    let spend = spend.sign(&story.fixture.books.network, &[&ann]).unwrap();
    let run = [story.paid.clone(), story.fixture.close(3, &[spend])];
    story.restore(0).await;
    let books = &story.fixture.books;
    books.post(&run, None).await.unwrap();
    std::fs::rename(story.fixture.path("safe-1"), books.seeds.file(1)).unwrap();
    books.adopt_seeds().await.unwrap();
    let rest = PaymentBuilder {
        inputs: vec![12],
        ..Default::default()
    };
    let rest = rest.sign(&books.network, &[&ann]).unwrap();
    let last = story.fixture.close(4, &[rest]);
    let books = &story.fixture.books;
    books.post(std::slice::from_ref(&last), None).await.unwrap();

    let mut rescans = [Rescan::after(1), Rescan::after(1)];
    for rescan in &mut rescans {
        for ledger in run.iter().chain([&last]) {
            books.rescan(rescan, ledger.clone()).await.unwrap();
        }
    }
    books.finish_rescan(&rescans[0]).await.unwrap().unwrap();
    let second = books.finish_rescan(&rescans[1]).await;
    let history = story.fixture.history("ann").await;
    assert_eq!(
        history,
        ["Deposit 210", "UnknownSpend -150", "UnknownSpend -50"]
    );
    assert!(matches!(second, Err(DatabaseError::OtherRescan)));
}
