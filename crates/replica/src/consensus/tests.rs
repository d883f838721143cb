use trellis_ledger::{Hash, Proposal};
use trellis_quorum::NodeSet;
use trellis_scp::{Ballot, Certificate, Kind, Statement};

use super::Consensus;
use super::leaders::leaders;
use crate::common::bodies::BodyEvent;
use crate::common::seal_book::SealBook;
use crate::durable::vote_journal::VoteJournal;
use crate::test_node::{PEERS, TestNode, WINDOW, key, secret};
use crate::{Envelope, Journal, JournalEntry, Message};

/// Consensus at the genesis.
struct Voter {
    node: TestNode,
    consensus: Consensus,
}

impl Voter {
    fn new(journal: Option<Journal>) -> Voter {
        Voter::on(TestNode::new(), journal)
    }

    fn on(mut node: TestNode, journal: Option<Journal>) -> Voter {
        let mut consensus = Consensus::new(&node.view(), VoteJournal::new(journal, WINDOW));
        for slot in consensus.open_slots() {
            let voting = consensus.may_vote(&node.view(), slot);
            consensus.restart_scp(&mut node.cx(), slot, voting, &SealBook::default());
        }
        Voter { node, consensus }
    }

    /// Delivers a proposal in `slot`, and the votes of all peers to prepare it. Returns its value.
    fn hear_prepared(&mut self, slot: u64) -> Hash {
        let view = self.node.view();
        let (id, now) = (view.state.slot(slot), view.now);
        let value = Proposal::sign(&secret(PEERS[0]), id, now.wall_ms, Vec::new()).value;
        let (hash, arrived_ms) = (value.hash(), now.steady_ms);
        self.consensus
            .on_body_event(&view, BodyEvent::Proposed { value, arrived_ms });
        for peer in PEERS {
            self.hear(peer, slot, hash);
        }
        hash
    }

    fn hear(&mut self, peer: &str, slot: u64, value: Hash) {
        let value = trellis_scp::Value(value.0);
        let statement = Statement::Prepare(Ballot { round: 1, value });
        let envelope = Envelope::sign(&self.node.network(), &secret(peer), slot, 0, statement);
        self.consensus
            .on_statement(&mut self.node.cx(), &key(peer), envelope);
    }

    /// Does for one slot what the router does in a turn, and returns the messages that go out.
    fn step(&mut self, slot: u64) -> Vec<Message> {
        let (cx, consensus) = (&mut self.node.cx(), &mut self.consensus);
        consensus.plan(cx, false, true);
        consensus.advance_scp(cx, slot);
        self.node.sent().into_iter().map(|it| it.message).collect()
    }

    fn make_available(&mut self, slot: u64, hash: Hash) {
        let event = BodyEvent::Available {
            slot,
            hash,
            supplied_ms: 0,
        };
        self.consensus.on_body_event(&self.node.view(), event);
    }
}

fn vote(sent: &[Message], kind: Kind) -> Option<&Envelope> {
    sent.iter().find_map(|message| match message {
        Message::Statement(envelope) if envelope.statement.kind() == kind => Some(envelope),
        _ => None,
    })
}

#[test]
fn a_value_is_wanted_and_gets_no_prepare_vote_until_its_body_is_available() {
    let mut voter = Voter::new(Some(Journal::default()));
    let value = voter.hear_prepared(1);
    assert_eq!(vote(&voter.step(1), Kind::Prepare), None);
    let wants = voter.consensus.wants(&voter.node.view(), 1);
    assert!(
        wants
            .iter()
            .map(|it| (it.value, it.holders.len()))
            .eq([(value, PEERS.len() + 1)])
    );

    voter.make_available(1, value);
    assert!(vote(&voter.step(1), Kind::Prepare).is_some());
}

#[test]
fn a_vote_in_the_windows_last_slot_waits_for_no_other_and_is_repeated_after_a_restart() {
    let mut voter = Voter::new(Some(Journal::default()));
    let value = voter.hear_prepared(WINDOW);
    voter.make_available(WINDOW, value);
    let before = voter.step(WINDOW);
    assert!(vote(&before, Kind::Commit).is_some());

    let mut journal = Journal::default();
    for entry in voter.consensus.take_unwritten() {
        journal.apply(entry);
    }
    let after = Voter::new(Some(journal)).step(WINDOW);
    assert_eq!(vote(&after, Kind::Commit), vote(&before, Kind::Commit));
}

#[test]
fn a_node_that_lost_its_journal_votes_in_no_slot_until_it_has_applied_its_fence() {
    let Voter {
        mut node,
        mut consensus,
        ..
    } = Voter::new(None);
    assert!(!consensus.may_vote(&node.view(), 1));
    consensus.record([JournalEntry::Fence(2)]);
    node.close(Vec::new());
    assert!(!consensus.may_vote(&node.view(), 3));
    node.close(Vec::new());
    assert!(consensus.may_vote(&node.view(), 3));
}

#[test]
fn a_peer_that_contradicts_itself_leaves_evidence() {
    let mut voter = Voter::new(Some(Journal::default()));
    let [liar, honest, ..] = PEERS;
    for (peer, value) in [(honest, 1), (honest, 1), (liar, 1), (liar, 2)] {
        voter.hear(peer, 1, Hash([value; 32]));
    }
    assert!(voter.consensus.journal().evidence().keys().eq([&key(liar)]));
}

#[test]
fn nodes_that_differ_about_the_first_leader_agree_on_all_later_ones() {
    let node = TestNode::new();
    let view = &node.view();
    for slot in 1..=20 {
        let usual = leaders(view, slot, NodeSet::EMPTY);
        let other = leaders(view, slot, NodeSet::EMPTY.with(usual[0]));
        assert_ne!(usual[0], other[0]);
        assert_eq!(usual[1..], other[1..]);
        for first in view.membership.federation.voters().iter() {
            let all_others = view.membership.federation.voters().without(first);
            assert_eq!(usual[1..], leaders(view, slot, all_others)[1..]);
        }
    }
}

#[test]
fn no_firm_leads_two_slots_in_a_row_while_others_can() {
    let node = TestNode::new();
    let first = |slot| leaders(&node.view(), slot, NodeSet::EMPTY)[0];
    assert!((1..200).all(|slot| first(slot) != first(slot + 1)));
}

#[test]
fn a_value_that_only_its_leader_has_voted_for_gets_no_vote_until_its_payments_are_checked() {
    let mut voter = Voter::new(Some(Journal::default()));
    let view = voter.node.view();
    let leader_in = |slot| {
        let leader = view.key_of(voter.consensus.slot(slot).leader());
        Some((slot, PEERS.into_iter().find(|it| key(it) == leader)?))
    };
    let (slot, leader) = (1..=WINDOW).find_map(leader_in).unwrap();
    let value = Proposal::sign(
        &secret(leader),
        view.state.slot(slot),
        view.now.wall_ms,
        Vec::new(),
    )
    .value;
    let (hash, arrived_ms) = (value.hash(), view.now.steady_ms);
    (voter.consensus).on_body_event(&view, BodyEvent::Proposed { value, arrived_ms });
    voter.hear(leader, slot, hash);
    voter.make_available(slot, hash);
    assert_eq!(vote(&voter.step(slot), Kind::Prepare), None);
    (voter.consensus).on_body_event(&voter.node.view(), BodyEvent::Checked { slot, hash });
    assert!(vote(&voter.step(slot), Kind::Prepare).is_some());
}

/// A node that has just started has heard none of them, so each is newer than the last.
#[test]
fn a_liar_that_replays_old_statements_keeps_none_in_an_open_slot_from_a_busy_node() {
    let (mut node, [liar, relay, signer, _]) = (TestNode::new(), PEERS);
    (0..200).for_each(|_| drop(node.close(Vec::new())));
    node.set_busy(true);
    let journal = VoteJournal::new(Some(Journal::default()), WINDOW);
    let mut consensus = Consensus::new(&node.view(), journal);
    let value = trellis_scp::Value([1; 32]);
    let statement = Statement::Prepare(Ballot { round: 1, value });
    for (from, slot) in (1..=200).map(|slot| (liar, slot)).chain([(relay, 201)]) {
        let envelope = Envelope::sign(&node.network(), &secret(signer), slot, 0, statement);
        consensus.on_statement(&mut node.cx(), &key(from), envelope);
    }
    assert_eq!(consensus.journal().heard()[&key(signer)].slot, 201);
}

/// The votes of all peers to prepare a value in slot 1, as they are signed for `network`.
fn prepared(node: &TestNode, network: &Hash, round: u32) -> Certificate {
    let value = trellis_scp::Value([1; 32]);
    let statement = Statement::Prepare(Ballot { round, value });
    let sign = |peer| {
        let id = node.view().roster().validator(&key(peer)).unwrap();
        Envelope::sign(network, &secret(peer), 1, 0, statement).signed_by(id)
    };
    PEERS.into_iter().map(sign).collect()
}

#[test]
fn only_forged_certificates_count_against_their_sender_and_only_for_a_while() {
    let (mut voter, [liar, honest, ..]) = (Voter::new(Some(Journal::default())), PEERS);
    let (network, forged) = (voter.node.network(), Hash::default());
    let is_taken = |Voter { node, consensus }: &mut Voter, from, network, round| {
        let certificate = prepared(node, &network, round);
        consensus.on_certificate(&mut node.cx(), &key(from), 1, certificate.clone());
        !consensus.slot(1).scp.wants(&certificate)
    };
    // Those of earlier rounds are not our best, and repeats are no news.
    for round in [9, 8, 7, 6, 5, 5, 5, 5] {
        assert!(is_taken(&mut voter, honest, network, round));
    }
    for signed_for in std::iter::repeat_n(forged, 1_000).chain([network]) {
        assert!(!is_taken(&mut voter, liar, signed_for, 10));
    }
    assert!(is_taken(&mut voter, honest, network, 10));
    voter.node.wait(10_000);
    assert!(is_taken(&mut voter, liar, network, 11));
}

impl Voter {
    /// Whether a statement that `peer` sends in `slot` is kept as its newest.
    fn keeps(&mut self, peer: &str, slot: u64) -> bool {
        self.hear(peer, slot, Hash::default());
        (self.consensus.journal().heard().get(&key(peer))).is_some_and(|it| it.slot == slot)
    }

    fn close_and_forget_forgeries(&mut self) {
        self.node.close(Vec::new());
        self.consensus.forget_forgeries(&self.node.view());
    }
}

/// Each drop is a write of the journal. A slot that time allows just before a ledger closes is impossible just after.
#[test]
fn a_liar_that_signs_only_for_slots_that_are_just_possible_is_not_dropped_anew_at_every_ledger() {
    let (mut voter, liar, mut drops) = (Voter::new(Some(Journal::default())), PEERS[0], 0);
    voter.close_and_forget_forgeries();
    for _ in 0..20 {
        voter.node.wait(250);
        let view = voter.node.view();
        let was_kept = voter.keeps(liar, view.chain.furthest_possible_slot(view.now));
        voter.close_and_forget_forgeries();
        let is_kept = voter.consensus.journal().heard().contains_key(&key(liar));
        drops += u32::from(was_kept && !is_kept);
    }
    assert_eq!(drops, 1);
}

/// The first true statement came before it could tell that it lags. The next may be all that exposes an old disk.
#[test]
fn a_node_with_a_slow_clock_takes_an_honest_peer_for_a_forger_only_until_it_knows_that_it_lags() {
    let (mut voter, [honest, others @ ..]) = (Voter::new(Some(Journal::default())), PEERS);
    let far = 20 * WINDOW;
    assert!(voter.keeps(honest, far));
    voter.close_and_forget_forgeries();
    voter.node.move_clock(-3_600_000);
    voter.node.wait(100);
    for peer in others {
        voter.node.reach(peer, far);
    }
    assert!(voter.keeps(honest, far + 1));
}

/// A power cut tore ledger 1 and kept ledger 2, before the journal had the votes that closed either.
fn voter_with_a_stranded_ledger() -> Voter {
    let (mut before, node) = (TestNode::new(), TestNode::new());
    before.close(Vec::new());
    node.strand(&before.close(Vec::new()));
    Voter::on(node, Some(Journal::default()))
}

#[test]
fn a_node_votes_in_no_slot_whose_ledger_its_log_holds_beyond_a_torn_one() {
    let mut voter = voter_with_a_stranded_ledger();
    voter.node.wait(5);
    let has_voted = [1, 2, 3].map(|slot| {
        let value = voter.hear_prepared(slot);
        voter.make_available(slot, value);
        vote(&voter.step(slot), Kind::Commit).is_some()
    });
    assert_eq!(has_voted, [true, false, true]);
}

#[test]
fn a_stranded_ledger_that_does_not_fit_its_parent_silences_nobody() {
    let may_vote = [0, 5].map(|later_ms| {
        let Voter {
            mut node,
            mut consensus,
        } = voter_with_a_stranded_ledger();
        node.wait(later_ms);
        let parent = node.close(Vec::new());
        consensus.on_ledger(&node.view(), &parent);
        consensus.may_vote(&node.view(), 2)
    });
    assert_eq!(may_vote, [false, true]);
}
