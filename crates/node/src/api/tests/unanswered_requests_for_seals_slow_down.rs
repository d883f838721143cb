use std::time::{Duration, Instant};

use crate::api::seal_requests::SealRequests;

/// How many requests leave in a minute, while clients wait for so many ledgers at a time.
fn sent_in_a_minute(requests: &SealRequests, ledgers: u64, are_answered: bool) -> usize {
    let (began, mut sent) = (Instant::now(), 0);
    for now in (0..300).map(|poll| began + Duration::from_millis(200) * poll) {
        let asked = Vec::from_iter((0..ledgers).filter(|it| requests.admit(*it, now)));
        sent += asked.len();
        (asked.into_iter().filter(|_| are_answered)).for_each(|it| requests.note_answered(it));
    }
    sent
}

#[test]
fn peers_that_do_not_answer_get_four_a_second_and_others_over_fifty() {
    assert!(sent_in_a_minute(&SealRequests::default(), 1_000, false) <= 4 * 60);
    assert!(sent_in_a_minute(&SealRequests::default(), 1_000, true) > 50 * 60);
}

#[test]
fn a_ledger_whose_seals_never_come_is_asked_for_again_and_keeps_no_other_out() {
    let requests = SealRequests::default();
    assert!(sent_in_a_minute(&requests, 1, false) >= 60);
    assert!(requests.admit(7, Instant::now()));
}

#[test]
#[should_panic(expected = "the other ledger was kept out")] // Expected to fail: bug 1623.
fn sixty_ledgers_whose_seals_never_come_keep_no_other_out() {
    const OTHER: u64 = 1_000;
    let (requests, began) = (SealRequests::default(), Instant::now());
    // Its client comes after 10 s, waits for 10 s, and is the last to ask each time.
    let is_asked_for = (0..100).any(|poll| {
        let now = began + Duration::from_millis(200) * poll;
        for ledger in 0..60 {
            requests.admit(ledger, now);
        }
        poll >= 50 && requests.admit(OTHER, now)
    });
    assert!(is_asked_for, "the other ledger was kept out");
}
