//! A node waits longer for history while bytes keep coming. Liars that drip their replies must gain little by that.

use super::{Records, Recovery};
use crate::common::progress::SlotProgress;
use crate::common::seal_book::SealBook;
use crate::context::PING_ALL_MS;
use crate::durable::vote_journal::VoteJournal;
use crate::test_node::{ALL_FIVE, PEERS, TestNode, WINDOW, key, network_file};
use crate::{Effect, HistoryRequest, Journal, Message};

/// How long a node waits for headers from each of the first seven peers that it asks. They happen to be of these firms,
/// which have eight nodes each, and every one of them drips its reply. The charter allows for two lying firms.
fn waits_ms(firms: &[&str]) -> Vec<u64> {
    let others = ALL_FIVE.replace("validators = 1", "validators = 8");
    let mut node = TestNode::of(&network_file(2, ALL_FIVE, &others));
    let mut recovery = Recovery::new(&mut node.cx());
    let journal = &VoteJournal::new(Some(Journal::default()), WINDOW);
    let seals = &SealBook::default();
    let slot = SlotProgress {
        due_ms: 0,
        is_decided: false,
        lacks_only_body: false,
        is_closed_elsewhere: false,
    };
    let mut names = (1..=8).flat_map(|it| firms.iter().map(move |firm| format!("{firm}-{it}")));
    let (mut dripping, mut asked_ms) = (Vec::new(), Vec::new());
    while asked_ms.len() <= 7 {
        if dripping.len() == asked_ms.len() {
            let next = names.next().unwrap();
            node.link_up(&next);
            node.reach(&next, 10_000);
            dripping.push(key(&next));
        }
        node.wait(250);
        for peer in &dripping[..asked_ms.len()] {
            recovery.on_history_arriving(&node.view(), *peer);
        }
        recovery.step_headers(&mut node.cx(), Records { seals, journal }, slot, true);
        for sent in node.sent() {
            if let Message::HistoryRequest(
                HistoryRequest::Headers { .. } | HistoryRequest::HeaderRun { .. },
            ) = sent.message
            {
                asked_ms.push(node.view().now.steady_ms);
            }
        }
    }
    asked_ms.windows(2).map(|it| it[1] - it[0]).collect()
}

#[test]
fn a_firm_counts_once_however_many_of_its_nodes_drip() {
    let waits_ms = waits_ms(&["b"]);
    assert!(waits_ms.iter().all(|ms| *ms <= 6_000), "{waits_ms:?}");
}

#[test]
fn liars_within_the_margin_hold_a_request_for_24_seconds_at_most() {
    let waits_ms = waits_ms(&["b", "c"]);
    assert!(waits_ms.iter().all(|ms| *ms <= 24_000), "{waits_ms:?}");
}

#[test]
fn when_more_firms_than_that_are_slow_the_link_is_our_own() {
    let waits_ms = waits_ms(&["b", "c", "d"]);
    assert!(waits_ms[6] > 1_000_000, "{waits_ms:?}");
}

/// Two peers cannot block it, and it hears no others.
#[test]
fn a_node_behind_relays_believes_no_liar_while_it_hears_anyone_else() {
    let three = ALL_FIVE.replace("need = 4", "need = 3");
    let mut node = TestNode::of(&network_file(1, &three, &three));
    let mut recovery = Recovery::new(&mut node.cx());
    node.hear("b-1");
    node.reach("c-1", 10_000);
    // While the network rests, an honest peer sends only a ping now and then.
    node.wait(PING_ALL_MS + 1_000);
    node.hear("c-1");
    recovery.on_history_arriving(&node.view(), key("c-1"));
    assert!(!recovery.needs_link_for_history(&node.view()));
    node.reach("b-1", 10_000);
    assert!(recovery.needs_link_for_history(&node.view()));
}

/// Whether a node ends links, when ledgers take it longer than they did the network, and its pings to `late` peers take 6 s.
fn ends_links(late: &[&str], is_busy: bool) -> Vec<bool> {
    let mut node = TestNode::new();
    let mut recovery = Recovery::new(&mut node.cx());
    node.set_busy(is_busy);
    let mut ended = Vec::new();
    node.wait(20_000);
    for lag_ms in (20_000..26_000).step_by(1_000) {
        node.wait(10_000);
        for peer in PEERS {
            node.hear(peer);
            node.measure_round_trip(peer, 80);
        }
        (late.iter()).for_each(|peer| node.measure_round_trip(peer, 6_000));
        node.move_clock(-lag_ms);
        (0..=WINDOW).for_each(|_| drop(node.close(Vec::new())));
        node.move_clock(lag_ms);
        recovery.look_for_backlog(&mut node.cx(), false);
        ended.push((node.effects().iter()).any(|it| matches!(it, Effect::Relink(_))));
    }
    ended
}

#[test]
fn only_a_blocking_set_makes_a_node_end_links_and_seldom_and_not_while_it_is_busy() {
    let seldom = [false, true, false, false, true, false];
    assert_eq!(ends_links(&PEERS[..2], false), seldom);
    assert_eq!(ends_links(&PEERS[..1], false), [false; 6]);
    assert_eq!(ends_links(&PEERS, true), [false; 6]);
}
