//! Restored books find out by themselves which keys have paid, and that they may lack something.

use trellis_client::api::Address;

use super::known_gaps_are_closed::refund;
use super::*;
use crate::announcement::{Accepted, Announcement};
use crate::clock::now_ms;

/// Ann has 40, and has paid `order` since the backup. The books have resumed.
async fn having_forgotten(order: Pay) -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10; 4]).await;
    fixture.back_up().await;
    let mut lost = Vec::new();
    fixture.confirm(Order::Pay(order), &mut lost).await;
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    fixture
}

#[tokio::test]
async fn a_key_that_restored_books_have_forgotten_does_not_pay_again() {
    for payee in ["desk", "ann"] {
        let order = |key: &str| Pay {
            recipient: Recipient::Customer,
            payee: payee.into(),
            ..pay(key, 4)
        };
        let mut fixture = having_forgotten(order("rent")).await;
        let Decision::Refused(error) = fixture.decide(Order::Pay(order("rent"))).await else {
            panic!("a forgotten key paid again");
        };
        assert_eq!(
            (error.code, error.retry, error.unpaid),
            (ErrorCode::KeyReused, false, false)
        );
        let key = fixture.new_key("next month's").await;
        let next = fixture.decide(Order::Pay(order(&key))).await;
        assert!(matches!(next, Decision::Payment(_)), "{next:?}");
    }
}

/// It would otherwise be `unpaid`, which tells the back end to pay again.
#[tokio::test]
async fn a_forgotten_remittance_that_took_all_the_money_is_not_called_unpaid() {
    let mut fixture = having_forgotten(pay("all", 40)).await;
    let Pay {
        claim, from, price, ..
    } = pay("all", 40);
    let reserve = Reserve {
        claim,
        from,
        price,
        duration_ms: LEASE_MS,
    };
    assert_eq!(
        refusal(fixture.decide(Order::Reserve(reserve)).await),
        ErrorCode::KeyReused
    );
}

/// A refusal has no payment of its own that could carry its key.
#[tokio::test]
async fn a_key_that_was_refused_since_the_backup_does_not_pay_after_the_books_resume() {
    let mut fixture = Fixture::new().await;
    fixture.back_up().await;
    let first = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(first), ErrorCode::InsufficientFunds);
    let wages = [output(fixture.address("ann"), USD, 10)];
    let lost = [fixture.close(1, &[fixture.payment(&[0], &wages, &[])])];
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    let again = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(
        !matches!(again, Decision::Payment(_)),
        "a key that was `unpaid` paid"
    );
}

/// Ann has been paid a remittance from east since the backup. If `firm` is asked, it recalls `recalled` of the terms.
async fn having_lost_a_remittance(
    firm: &str,
    (accepted_for, accepted_at): (&str, u64),
    recalled: fn(Announcement) -> Announcement,
) -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.back_up().await;
    let terms = Announcement {
        nonce: Hash([3; 32]),
        payer: Address(stranger().public()),
        payee: "+254700000001".into(),
        id: None,
        refund_of: None,
        received: GETS,
        originator: None,
        beneficiary: None,
        details: Default::default(),
        expires_ms: EXPIRY_MS,
    };
    let paid = [output(fixture.address("ann"), GETS.asset, GETS.units)];
    let lost = [fixture.close(1, &[fixture.payment(&[0], &paid, &terms.reference("east"))])];
    fixture.put_back(&[]).await;
    let books = &fixture.books;
    for paid in books.unannounced(&lost).await.unwrap() {
        let receipt = books.receipt_for(&hex::encode(&paid.reference), accepted_for, accepted_at);
        let terms = recalled(terms.clone());
        let again = books.announce_again(&paid, firm, Accepted { terms, receipt });
        again.await.unwrap();
    }
    books.post(&lost, None).await.unwrap();
    fixture
}

#[tokio::test]
async fn a_remittance_that_came_since_the_backup_is_still_a_remittance() {
    let fixture = having_lost_a_remittance("east", ("ann", 0), |terms| terms).await;
    assert_eq!(
        fixture.history("ann").await,
        ["RemittanceReceived 1"],
        "it is told as a deposit"
    );
}

#[tokio::test]
async fn what_was_not_accepted_cannot_be_recalled_and_the_credit_says_that_it_may_be_a_remittance()
{
    let changed = |terms| Announcement {
        id: Some("another".into()),
        ..terms
    };
    for fixture in [
        having_lost_a_remittance("west", ("ann", 0), |terms| terms).await,
        having_lost_a_remittance("east", ("desk", 0), |terms| terms).await,
        having_lost_a_remittance("east", ("ann", 0), changed).await,
        // It paid first, and announced afterwards.
        having_lost_a_remittance("east", ("ann", 1), |terms| terms).await,
    ] {
        let page = fixture.books.history("ann", None, 1).await.unwrap();
        let entry = &page.entries[0];
        assert_eq!((&entry.firm, entry.may_be_remittance), (&None, Some(true)));
        let events = fixture.books.lease_events(10, 20, 10).await.unwrap();
        assert!(events[0].body.contains(r#""may_be_remittance":true"#));
    }
}

/// She had spent the remittance before the change of seed, so no sweep shows that a seed is missing.
#[tokio::test]
async fn a_refund_under_a_seed_that_the_books_have_no_sign_of_is_still_the_one_refund() {
    let mut fixture = Fixture::new().await;
    fixture.receive_a_remittance().await;
    let spend = Order::Pay(pay("rent", GETS.units));
    fixture.confirm(spend, &mut Vec::new()).await;
    fixture.back_up().await;
    let wages = [output(fixture.change_seed().await, USD, 10)];
    let mut lost = vec![fixture.close(5, &[fixture.payment(&[0], &wages, &[])])];
    fixture.books.post(&lost, None).await.unwrap();
    fixture.confirm(refund("first"), &mut lost).await;
    std::fs::remove_file(fixture.books.seeds.file(1)).unwrap();
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    let key = fixture.new_key("second").await;
    assert_eq!(
        refusal(fixture.decide(refund(&key)).await),
        ErrorCode::AlreadyRefunded
    );
}

/// A snapshot of the machine's memory is a few seconds old, so the books still seem up to date.
#[tokio::test]
async fn a_gateway_that_has_stood_still_pays_nothing_before_it_has_read_the_ledgers_since() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.post(now_ms() - 5_000, &[]).await;
    fixture.books.pulse().beat(now_ms() - 5_000);
    let early = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(early), ErrorCode::TryLater);
    fixture.post(now_ms() + 600_000, &[]).await;
    let later = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(matches!(later, Decision::Payment(_)), "{later:?}");
}

#[tokio::test]
async fn books_that_have_lost_an_import_do_not_pay_although_no_gateway_ran() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.books.count_decision().await.unwrap();
    fixture.execute("UPDATE watch SET decisions = 0").await;
    fixture.reopen("books", 0).await;
    let decision = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(decision), ErrorCode::Paused);
}

impl Fixture {
    async fn block(&self, customer: &str) {
        let block = serde_json::from_str(r#"{ "blocked": true }"#).unwrap();
        let set = self.books.set_controls(customer, &block, None, 1);
        set.await.unwrap();
    }

    /// As on another machine. Returns what the file had.
    fn swap_fingerprint_file(&self, other: &[u8]) -> Vec<u8> {
        let path = self.path("last-ledger.fingerprint");
        let had = std::fs::read(&path).unwrap();
        std::fs::write(path, other).unwrap();
        had
    }
}

/// The operator has begun on a new machine, and remembers only one of two blocks.
#[tokio::test]
async fn a_twins_fingerprint_counts_although_blocks_were_set_again_before_it_started() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.back_up().await;
    fixture.block("ann").await;
    fixture.block("desk").await;
    let twins = fixture.swap_fingerprint_file(&[]);
    fixture.put_back(&[]).await;
    fixture.block("desk").await;
    fixture.swap_fingerprint_file(&twins);
    fixture.reopen("image", 0).await;
    assert!(fixture.books.unrestored().await.unwrap().controls);
    fixture.block("ann").await;
    assert!(!fixture.books.unrestored().await.unwrap().controls);

    assert!(fixture.may_resume().await);
    fixture.reopen("image", 0).await;
    assert!(!fixture.books.has_alarm().await.unwrap());
}

/// With no beacon, images of all machines leave no copy of the newer fingerprint.
#[tokio::test]
#[should_panic(expected = "the lost block went unnoticed")] // Expected to fail: bug 29.
async fn an_image_without_a_beacon_does_not_resume_without_a_block_that_it_lost() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.back_up().await;
    fixture.block("ann").await;
    fixture.swap_fingerprint_file(&[]);
    fixture.put_back(&[]).await;
    let unrestored = fixture.books.unrestored().await.unwrap();
    assert!(unrestored.controls, "the lost block went unnoticed");
}

#[tokio::test]
async fn an_older_gateway_toml_beside_whole_books_brings_back_no_revoked_token() {
    let fixture = Fixture::new().await;
    for tokens in [&["kept", "revoked"][..], &["kept"], &["kept", "revoked"]] {
        let settings = serde_json::json!({ "tokens": tokens });
        fixture.books.note_settings(&settings).await.unwrap();
    }
    let has_alarm = fixture.books.has_alarm().await.unwrap();
    assert!(has_alarm, "the older file was put in force");
}

#[tokio::test]
async fn edits_that_bring_nothing_back_raise_no_alarm_and_older_rules_do() {
    let fixture = Fixture::new().await;
    for (tokens, limit, is_older) in [
        (&["kept"][..], 10, false),
        (&["kept", "for a day"], 10, false),
        (&["kept"], 10, false),
        (&["kept"], 5, false),
        (&["kept"], 5, false),
        (&["kept", "new"], 10, true),
    ] {
        let settings = serde_json::json!({ "tokens": tokens, "rules": { "limit": limit } });
        fixture.books.note_settings(&settings).await.unwrap();
        assert_eq!(fixture.books.has_alarm().await.unwrap(), is_older);
    }
    assert!(fixture.may_resume().await);
    assert_eq!(fixture.new_key("no prefix").await, "no prefix");
}

/// Only the signatures of the same payer and price are tried, so it is the missing prefix that stops this one.
#[tokio::test]
async fn a_forgotten_key_does_not_pay_again_for_another_amount() {
    let mut fixture = having_forgotten(pay("rent", 4)).await;
    let again = fixture.decide(Order::Pay(pay("rent", 5))).await;
    assert!(
        !matches!(again, Decision::Payment(_)),
        "a forgotten key paid again"
    );
}

/// Its signature has no salt.
#[tokio::test]
async fn a_forgotten_key_that_paid_under_version_0_1_0_does_not_pay_again() {
    let unsalted = Pay {
        claim: Claim {
            id: String::new(),
            ..claim("rent")
        },
        ..pay("rent", 4)
    };
    let mut fixture = having_forgotten(unsalted).await;
    let again = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(
        !matches!(again, Decision::Payment(_)),
        "a forgotten key paid again"
    );
}

/// The books never see the payments of an address that they do not know.
#[tokio::test]
async fn a_key_that_paid_for_a_customer_whom_the_books_still_lack_is_not_called_unpaid() {
    let mut fixture = Fixture::new().await;
    fixture.back_up().await;
    let customers = vec![("late".into(), CustomerDetails::default())];
    fixture.books.put_customers(customers).await.unwrap();
    let wages = [output(fixture.address("late"), USD, 10)];
    let mut lost = vec![fixture.close(1, &[fixture.payment(&[0], &wages, &[])])];
    fixture.books.post(&lost, None).await.unwrap();
    let order = Order::Pay(Pay {
        from: "late".into(),
        ..pay("rent", 4)
    });
    fixture.confirm(order.clone(), &mut lost).await;
    fixture.put_back(&lost).await;
    assert!(fixture.may_resume().await);
    let again = fixture.decide(order).await;
    assert!(
        !matches!(again, Decision::Refused(error) if error.unpaid),
        "a key that has paid is called unpaid"
    );
}

/// Two fixtures that have done the same stand for a machine and its snapshot, which has read no ledger since. A node
/// that lies or lags has told it that there is none.
#[tokio::test]
async fn a_young_snapshot_whose_clock_goes_on_does_not_pay_a_key_that_was_refused_since() {
    let mut lost = Fixture::with_rules(false).await;
    let mut snapshot = Fixture::with_rules(false).await;
    for fixture in [&mut lost, &mut snapshot] {
        let beacon = vec![(BEACON.into(), CustomerDetails::default())];
        fixture.books.put_customers(beacon).await.unwrap();
        fixture.deposit(BEACON, USD, &[1]).await;
        fixture.deposit("ann", USD, &[10]).await;
    }
    lost.block("ann").await;
    let first = lost.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(first), ErrorCode::Blocked);
    let again = snapshot.decide(Order::Pay(pay("rent", 4))).await;
    assert!(
        !matches!(again, Decision::Payment(_)),
        "a key that was `unpaid` paid"
    );
    assert!(snapshot.signed.is_none(), "its payment was sent");
}

#[tokio::test]
async fn only_a_key_with_the_newest_prefix_is_decided_and_an_older_one_is_not_called_unpaid() {
    let mut fixture = having_forgotten(pay("rent", 4)).await;
    let (paid, unsent) = (fixture.new_key("paid").await, fixture.new_key("x").await);
    fixture.decide(Order::Pay(pay(&paid, 1))).await;
    fixture.books.declare_restore().await.unwrap();
    assert!(fixture.may_resume().await);
    for key in ["unsent", &unsent] {
        let declined = Order::Refuse(claim(key), ErrorCode::Declined.because("no"));
        for order in [Order::Pay(pay(key, 1)), Order::Pay(pay(key, 999)), declined] {
            let Decision::Refused(error) = fixture.decide(order).await else {
                panic!("an old key paid");
            };
            let answer = (error.code, error.retry, error.unpaid);
            assert_eq!(answer, (ErrorCode::StaleKey, false, false));
        }
        fixture.books.doubt_by_key(key).await.unwrap();
    }
    // A key that the books know keeps its answer.
    for key in [paid, fixture.new_key("new").await] {
        let decision = fixture.decide(Order::Pay(pay(&key, 1))).await;
        assert!(matches!(decision, Decision::Payment(_)), "{decision:?}");
    }
}

/// As when a twin has joined on an operator's word, and the first gateway comes back on a backup from before that.
#[tokio::test]
async fn books_that_were_put_back_unnoticed_do_not_decide_a_key_of_later_ones() {
    let mut later = having_forgotten(pay("rent", 4)).await;
    let key = later.new_key("refused").await;
    let first = later.decide(Order::Pay(pay(&key, 50))).await;
    assert_eq!(refusal(first), ErrorCode::InsufficientFunds);
    let mut earlier = Fixture::new().await;
    earlier.deposit("ann", USD, &[50]).await;
    let again = earlier.decide(Order::Pay(pay(&key, 50))).await;
    assert_eq!(refusal(again), ErrorCode::StaleKey);
    earlier.books.doubt_by_key(&key).await.unwrap();
    assert!(earlier.books.has_alarm().await.unwrap());
}

#[tokio::test]
async fn an_operators_word_spares_a_new_prefix_only_if_no_alarm_shows_a_loss() {
    for (shows_a_loss, nothing_lost) in [(false, true), (false, false), (true, true)] {
        let fixture = Fixture::new().await;
        let books = &fixture.books;
        books.suspect_image().await.unwrap();
        if shows_a_loss {
            books.declare_restore().await.unwrap();
        }
        let seen = books.alarms().await.unwrap().code();
        assert!(books.clear_alarms_on(&seen, nothing_lost).await.unwrap());
        let has_prefix = books.key_prefix().await.unwrap().is_some();
        assert_eq!(has_prefix, shows_a_loss || !nothing_lost);
    }
}

/// As the migration finds books of that version, whose alarms came with no doubts.
#[tokio::test]
async fn an_alarm_of_version_0_1_0_shows_a_loss_whatever_the_operator_says() {
    let mut fixture = Fixture::new().await;
    for sql in [
        "INSERT INTO alarms (what) VALUES ('The books went back from ledger 9 or later to ledger 5.')",
        "ALTER TABLE watch DROP COLUMN unwitnessed",
        "ALTER TABLE grants DROP COLUMN is_in_file",
        "DELETE FROM _sqlx_migrations WHERE version = 102",
    ] {
        fixture.execute(sql).await;
    }
    fixture.reopen("books", 0).await;
    let seen = fixture.books.alarms().await.unwrap().code();
    assert!(fixture.books.clear_alarms_on(&seen, true).await.unwrap());
    assert!(fixture.books.key_prefix().await.unwrap().is_some());
}

/// The command runs on another machine, whose files have not seen the lost refusal.
#[tokio::test]
async fn an_operators_commands_do_not_make_up_for_lost_decisions_and_raise_no_false_alarm() {
    for is_restored in [false, true] {
        let mut fixture = Fixture::new().await;
        let witness = PathBuf::from(fixture.path("witness"));
        fixture.books.take_witness(&witness).await.unwrap();
        fixture.books.count_decision().await.unwrap();
        std::fs::remove_file(fixture.path("last-ledger.decisions")).unwrap();
        if is_restored {
            fixture.execute("UPDATE watch SET decisions = 0").await;
        }
        fixture.reopen("books", 0).await;
        for _ in 0..3 {
            fixture.books.count_decision().await.unwrap();
        }
        assert!(!fixture.books.has_alarm().await.unwrap());
        fixture.books.take_witness(&witness).await.unwrap();
        assert_eq!(fixture.books.has_alarm().await.unwrap(), is_restored);
    }
}

#[tokio::test]
async fn a_running_gateway_witnesses_an_import_and_so_notices_its_loss() {
    let fixture = Fixture::new().await;
    let (books, witness) = (&fixture.books, PathBuf::from(fixture.path("witness")));
    books.take_witness(&witness).await.unwrap();
    let command = fixture.open("books", 0).await;
    command.count_decision().await.unwrap();
    books.tend_witness().await.unwrap();
    assert!(!books.has_alarm().await.unwrap());
    (fixture.execute("UPDATE watch SET decisions = 0, unwitnessed = 0")).await;
    books.tend_witness().await.unwrap();
    assert!(books.has_alarm().await.unwrap());
}

/// No alarm stands yet, since the twin that has seen the block is still down.
#[tokio::test]
async fn a_twins_fingerprint_counts_although_a_gateway_that_was_unsure_has_set_a_block() {
    let mut fixture = Fixture::with_rules(false).await;
    fixture.block("ann").await;
    fixture.books.keep_fingerprint().await.unwrap();
    let twins = fixture.swap_fingerprint_file(&[]);
    for table in ["controls", "fingerprints"] {
        fixture.execute(&format!("DELETE FROM {table}")).await;
    }
    fixture.reopen("books", 0).await;
    fixture.books.set_unsure(true, false);
    fixture.block("desk").await;
    fixture.swap_fingerprint_file(&twins);
    fixture.reopen("books", 0).await;
    assert!(fixture.books.unrestored().await.unwrap().controls);
}

#[tokio::test]
async fn a_token_that_came_back_counts_only_if_an_operator_accepts_the_file_that_has_it() {
    for is_meant in [false, true] {
        let fixture = Fixture::new().await;
        let file = |tokens: [&str; 2]| serde_json::json!({ "tokens": tokens });
        let (older, newer) = (file(["kept", "revoked"]), file(["kept", "new"]));
        let (books, twin) = (&fixture.books, fixture.open("books", 0).await);
        let withholds = async |books: &Books, token: &str| {
            books.withholds("tokens", || token.into()).await.unwrap()
        };
        for settings in [&older, &newer, &older, &older] {
            books.note_settings(settings).await.unwrap();
        }
        assert!(withholds(books, "revoked").await && !withholds(books, "kept").await);
        if !is_meant {
            twin.note_settings(&newer).await.unwrap();
            assert!(!withholds(&twin, "new").await);
        }
        assert!(fixture.may_resume().await);
        assert_eq!(withholds(books, "revoked").await, !is_meant);
    }
}

#[tokio::test]
async fn clearing_the_alarm_about_an_older_file_speaks_for_no_twin_that_is_down() {
    let fixture = Fixture::new().await;
    let witness = PathBuf::from(fixture.path("witness"));
    let twin = fixture.open("books", 0).await;
    twin.take_witness(&witness).await.unwrap();
    for tokens in [&["revoked"][..], &[], &["revoked"]] {
        let settings = serde_json::json!({ "tokens": tokens });
        fixture.books.note_settings(&settings).await.unwrap();
    }
    assert!(fixture.may_resume().await);
    assert!(fixture.books.lacks_a_witness(1).await.unwrap());
}

#[tokio::test]
async fn answers_wait_for_the_beacon_under_the_alarm_about_an_older_file() {
    let mut fixture = Fixture::new().await;
    let beacon = vec![(BEACON.into(), CustomerDetails::default())];
    fixture.books.put_customers(beacon).await.unwrap();
    fixture.deposit(BEACON, USD, &[1]).await;
    for tokens in [&["revoked"][..], &[], &["revoked"]] {
        let settings = serde_json::json!({ "tokens": tokens });
        fixture.books.note_settings(&settings).await.unwrap();
    }
    assert!(fixture.books.needs_marks().await.unwrap());
    fixture.books.declare_restore().await.unwrap();
    assert!(!fixture.books.needs_marks().await.unwrap());
}

#[tokio::test]
async fn books_that_move_just_after_an_import_raise_no_false_alarm() {
    let fixture = Fixture::new().await;
    let (books, witness) = (&fixture.books, PathBuf::from(fixture.path("witness")));
    books.take_witness(&witness).await.unwrap();
    let command = fixture.open("books", 0).await;
    command.count_decision().await.unwrap();
    let mut session = books.database.write().await.unwrap();
    (alarms::raise(&mut session, vec![alarms::MOVED.into()]).await).unwrap();
    drop(session);
    books.tend_witness().await.unwrap();
    // The books as they were copied, before that look.
    fixture.execute("UPDATE watch SET unwitnessed = 1").await;
    fixture.execute("DELETE FROM alarms").await;
    books.tend_witness().await.unwrap();
    assert!(!books.has_alarm().await.unwrap());
}
