use trellis_ledger::trust::{Change, NamedQuorumSet};
use trellis_ledger::{Hash, PublicKey, Signature};
use trellis_quorum::NodeSet;
use trellis_scp::Statement;

use super::Recovery;
use super::limits::{ASK_AGAIN_MS, LINKS_UP_MS, MAX_HANDSHAKE_WAIT_MS};
use crate::durable::vote_journal::VoteJournal;
use crate::test_node::{ALL_FIVE, ME, PEERS, TestNode, WINDOW, key, network_file, secret};
use crate::{Envelope, Journal, Message, RecoveryResponse};

/// A node that has just started.
struct Starter {
    node: TestNode,
    recovery: Recovery,
    journal: VoteJournal,
}

impl Starter {
    fn start(mut node: TestNode, journal: Option<Journal>) -> Starter {
        Starter {
            recovery: Recovery::new(&mut node.cx()),
            journal: VoteJournal::new(journal, WINDOW),
            node,
        }
    }

    fn with_its_journal() -> Starter {
        Starter::start(TestNode::new(), Some(Journal::default()))
    }

    fn with_amnesia() -> Starter {
        Starter::start(TestNode::new(), None)
    }

    /// What it would ask a new peer with, or `None` if it has no more to ask.
    fn nonce(&mut self) -> Option<Hash> {
        (self.recovery).on_link_up(&mut self.node.cx(), &self.journal, key("b-1"));
        match self.node.sent().pop()?.message {
            Message::RecoveryRequest { nonce, .. } => Some(nonce),
            _ => None,
        }
    }

    fn response(&mut self, peer: &str, height: u64) -> RecoveryResponse {
        RecoveryResponse {
            responder: key(peer),
            requester: key(ME),
            nonce: self.nonce().unwrap_or_default(),
            height: Some(height),
            gaps: Vec::new(),
            starting: false,
            heard: None,
            signature: Signature([0; 64]),
        }
    }

    fn receive(&mut self, from: &str, response: RecoveryResponse) {
        let (cx, from) = (&mut self.node.cx(), &key(from));
        for entry in self.recovery.on_response(cx, &self.journal, from, response) {
            self.journal.record(entry);
        }
    }

    fn hear_with(&mut self, peer: &str, height: Option<u64>, starting: bool) {
        let response = RecoveryResponse {
            height,
            starting,
            ..self.response(peer, 0)
        };
        self.receive(peer, response);
    }

    fn hear(&mut self, peers: &[&str], height: u64) {
        (peers.iter()).for_each(|peer| self.hear_with(peer, Some(height), false));
    }

    /// A peer shows it a statement of its own in `slot`.
    fn be_shown(&mut self, slot: u64) {
        let said = Statement::Accept(trellis_scp::Value([0; 32]));
        let response = RecoveryResponse {
            heard: Some(Envelope::sign(
                &self.node.network(),
                &secret(ME),
                slot,
                0,
                said,
            )),
            ..self.response("b-1", 0)
        };
        self.receive("b-1", response);
    }

    /// Returns the fence, if this ends its amnesia.
    fn step(&mut self) -> Option<u64> {
        let entry = (self.recovery).step_handshake(&mut self.node.cx(), &self.journal);
        self.journal.record(entry.unwrap()?);
        Some(self.journal.fence())
    }

    fn serves_after(&mut self, ms: u64) -> bool {
        self.node.wait(ms);
        self.step();
        self.recovery.is_serving(&self.node.view())
    }

    fn nodes(&self, names: &[&str]) -> NodeSet {
        let id = |name: &&str| self.node.view().roster().id(&key(name));
        names.iter().filter_map(id).collect()
    }

    /// Whom it asks after this long, and whom it has a peer ask.
    fn asks_after(&mut self, ms: u64) -> Vec<(NodeSet, NodeSet)> {
        self.node.sent();
        self.serves_after(ms);
        let (sent, view) = (self.node.sent(), self.node.view());
        let ids = |keys: &[PublicKey]| keys.iter().filter_map(|it| view.roster().id(it)).collect();
        let asked = sent.iter().map(|sent| match &sent.message {
            Message::RecoveryRequest { unreached, .. } => (ids(&sent.to), ids(unreached)),
            other => panic!("it sent {other:?}"),
        });
        asked.collect()
    }
}

#[test]
fn a_node_serves_once_it_is_as_far_as_a_whole_quorum_whatever_one_liar_claims() {
    let mut it = Starter::with_its_journal();
    it.hear(&PEERS[..3], 1);
    it.hear(&["e-1"], 500);
    assert!(!it.serves_after(LINKS_UP_MS) && it.recovery.has_heard_quorum());
    assert_eq!(it.recovery.awaited_responders(&it.node.view()), None);
    it.node.close(Vec::new());
    it.node.sent();
    assert!(it.serves_after(0) && it.nonce().is_none());
}

#[test]
fn a_node_counts_itself_and_peers_that_are_starting_only_after_the_others_have_had_their_time() {
    let mut it = Starter::with_its_journal();
    it.hear(&PEERS[..3], 0);
    assert!(!it.serves_after(MAX_HANDSHAKE_WAIT_MS - 1) && !it.recovery.has_heard_quorum());
    let awaited = it.recovery.awaited_responders(&it.node.view());
    assert_eq!(awaited, Some(it.nodes(&["e-1"])));
    assert!(it.serves_after(1));
    assert_eq!(it.asks_after(ASK_AGAIN_MS), [], "it serves, and still asks");

    let mut it = Starter::with_amnesia();
    it.hear(&PEERS[..3], 0);
    it.hear_with("e-1", Some(0), true);
    assert!(!it.serves_after(LINKS_UP_MS - 1) && it.serves_after(1));
}

#[test]
fn a_node_with_amnesia_needs_a_quorum_of_the_others_that_would_be_its_own_with_its_firm() {
    let own = "validators = 1\ntrusts = ['a', 'b']\nneed = 2";
    let others = "validators = 1\ntrusts = ['c', 'd', 'e']\nneed = 3";
    let start = || Starter::start(TestNode::of(&network_file(1, own, others)), None);
    let mut it = start();
    it.hear(&PEERS[1..], 0);
    assert!(!it.serves_after(MAX_HANDSHAKE_WAIT_MS), "it needs b");
    let mut it = start();
    it.hear(&PEERS, 0);
    assert!(!it.serves_after(LINKS_UP_MS - 1) && it.serves_after(1));

    let mut it = Starter::with_amnesia();
    it.hear(&PEERS[..3], 0);
    assert!(!it.serves_after(MAX_HANDSHAKE_WAIT_MS), "it counted itself");
}

#[test]
fn a_node_that_remembers_waits_for_the_colleagues_that_it_needs() {
    let own = ALL_FIVE.replace("validators = 1", "validators = 3");
    let own = own.replace("need = 4", "need = 5");
    let node = TestNode::of(&network_file(1, &own, ALL_FIVE));
    let mut it = Starter::start(node, Some(Journal::default()));
    it.hear(&PEERS, 0);
    assert!(!it.serves_after(MAX_HANDSHAKE_WAIT_MS));
    it.hear(&["a-2"], 0);
    assert!(it.serves_after(0));
}

#[test]
fn the_fence_is_a_window_past_the_height_and_no_lower_than_what_the_node_was_shown() {
    for (shown, fence) in [(None, 2 + WINDOW), (Some(20), 20)] {
        let mut it = Starter::with_amnesia();
        (0..3).for_each(|_| drop(it.node.close(Vec::new())));
        it.hear(&PEERS, 2);
        shown.inspect(|slot| it.be_shown(*slot));
        assert_eq!((it.step(), it.step()), (Some(fence), None));
    }
}

#[test]
fn a_quorum_of_a_new_map_does_not_bound_what_was_signed_under_the_old_one() {
    let mut it = Starter::with_amnesia();
    it.node.enact(
        "b",
        Change::Trust(NamedQuorumSet::of_firms(3, ["a", "c", "d", "e"])),
    );
    it.hear(&PEERS, 0);
    assert_eq!(it.step(), Some(it.node.view().tip() + WINDOW));
}

#[test]
fn the_height_is_worked_out_again_when_the_map_changes() {
    let mut it = Starter::with_amnesia();
    it.hear(&PEERS, WINDOW + 1);
    assert!(!it.serves_after(0));
    let all_five = NamedQuorumSet::of_firms(5, ["a", "b", "c", "d", "e"]);
    it.node.enact("b", Change::Trust(all_five));
    assert!(it.node.view().tip() > WINDOW && !it.serves_after(0));
}

#[test]
fn a_forgotten_statement_makes_a_running_node_ask_afresh_unless_no_ledger_is_near_its_slot() {
    let mut it = Starter::with_its_journal();
    it.hear(&PEERS, 0);
    assert!(it.serves_after(0));
    let view = it.node.view();
    let furthest = view.chain.furthest_possible_slot(view.now);
    it.be_shown(furthest + 1);
    assert!(it.serves_after(0));
    it.be_shown(furthest);
    assert!(!it.serves_after(0) && it.journal.has_amnesia());
    it.hear(&PEERS, 0);
    assert_eq!(it.step(), Some(furthest));

    // One that is starting cannot tell yet, so it takes the statement for its own until it has caught up.
    let mut it = Starter::with_its_journal();
    it.be_shown(furthest + 1);
    it.hear(&PEERS, 0);
    assert_eq!(it.step(), Some(WINDOW));
}

#[test]
fn a_response_counts_only_if_it_is_fresh_and_its_responder_sent_or_signed_it() {
    let mut it = Starter::with_amnesia();
    it.hear(&PEERS[..3], 0);
    let (sound, network) = (it.response("e-1", 0), it.node.network());
    let stale = RecoveryResponse {
        nonce: Hash::default(),
        ..sound.clone()
    };
    it.receive("e-1", stale);
    it.receive("b-1", sound.clone().signed(&network, &secret("b-1")));
    let own = it.response(ME, 0).signed(&network, &secret(ME));
    it.receive("b-1", own);
    assert!(!it.serves_after(0));
    it.receive("b-1", sound.signed(&network, &secret("e-1")));
    assert!(it.serves_after(0));
}

#[test]
fn the_first_sure_response_of_a_peer_stands() {
    let (sure, starting, unsure) = ((Some(0), false), (Some(0), true), (None, true));
    let (sure_later, starting_later) = ((Some(9), false), (Some(9), true));
    for (first, second, serves) in [
        (sure, sure_later, true),
        (sure, unsure, true),
        (unsure, starting, true),
        (starting, starting_later, true),
        (starting, sure_later, false),
        (starting, unsure, false),
    ] {
        let mut it = Starter::with_amnesia();
        it.hear(&PEERS[..3], 0);
        it.hear_with("e-1", first.0, first.1);
        it.hear_with("e-1", second.0, second.1);
        assert_eq!(it.serves_after(LINKS_UP_MS), serves, "{first:?} {second:?}");
    }
}

#[test]
fn an_inflated_height_holds_a_node_up_only_while_it_is_repeated() {
    let mut it = Starter::with_amnesia();
    it.hear(&PEERS[..3], 0);
    it.hear(&["e-1"], u64::MAX);
    assert_eq!(it.asks_after(ASK_AGAIN_MS)[0].0, it.nodes(&["e-1"]));
    it.hear_with("e-1", Some(0), true);
    assert!(
        !it.serves_after(MAX_HANDSHAKE_WAIT_MS),
        "it may be an old disk"
    );
    it.hear(&["e-1"], 0);
    assert!(it.serves_after(0));
}

#[test]
fn responses_tell_who_has_accepted_a_commit_in_a_slot() {
    let mut it = Starter::with_amnesia();
    it.hear(&["b-1"], 5);
    it.hear(&["c-1"], 4);
    it.hear_with("d-1", None, false);
    let with_a_gap = RecoveryResponse {
        gaps: vec![5],
        ..it.response("e-1", 6)
    };
    it.receive("e-1", with_a_gap);
    let responders = |accepted| (it.recovery.handshake).responders(&it.node.view(), 5, accepted);
    assert_eq!(responders(true), it.nodes(&["b-1"]));
    assert_eq!(responders(false), it.nodes(&["c-1", "e-1"]));
}

#[test]
fn those_who_were_silent_or_unsure_are_asked_again_directly_and_through_a_peer() {
    let mut it = Starter::with_amnesia();
    it.hear(&["b-1"], 0);
    it.hear_with("c-1", Some(0), true);
    it.hear_with("d-1", None, false);
    let wanted = it.nodes(&PEERS[1..]);
    for _ in 0..2 {
        assert_eq!(it.asks_after(ASK_AGAIN_MS - 1), []);
        let asked = it.asks_after(1);
        assert_eq!((asked[0], asked[1].1), ((wanted, NodeSet::EMPTY), wanted));
    }
    assert_eq!(it.node.next_turn_in_ms(), ASK_AGAIN_MS);
    it.hear(&PEERS, WINDOW);
    assert_eq!(it.asks_after(ASK_AGAIN_MS), []);
}

#[test]
fn sealers_stand_in_for_responses_only_after_the_wait_and_only_to_complete_a_quorum() {
    let mut it = Starter::with_its_journal();
    it.hear(&["b-1"], 0);
    let has_heard_all_but = |it: &Starter, sealers: &[&str]| {
        (it.recovery).has_heard_all_but(&it.node.view(), it.nodes(sealers))
    };
    it.node.wait(MAX_HANDSHAKE_WAIT_MS - 1);
    assert!(!has_heard_all_but(&it, &["c-1", "d-1"]));
    it.node.wait(1);
    assert!(has_heard_all_but(&it, &["c-1", "d-1"]) && !has_heard_all_but(&it, &["c-1"]));
    it.hear(&PEERS, 0);
    assert!(has_heard_all_but(&it, &["c-1"]) && !has_heard_all_but(&it, &[]));
}

#[test]
fn a_request_is_answered_and_it_and_its_response_are_passed_on_for_one_hop() {
    let mut it = Starter::with_its_journal();
    let nonce = Hash([7; 32]);
    for (from, passed_on) in [("b-1", 1), ("c-1", 0)] {
        let (cx, unreached) = (&mut it.node.cx(), [key("d-1")]);
        (it.recovery).on_request(cx, &it.journal, key(from), key("b-1"), nonce, &unreached);
        let mut sent = it.node.sent();
        let answer = sent.pop().unwrap();
        let Message::RecoveryResponse(response) = answer.message else {
            panic!("it did not respond");
        };
        assert!(response.starting && response.is_signed(&it.node.network()));
        assert_eq!((answer.to, response.nonce), (vec![key(from)], nonce));
        let to = sent.into_iter().flat_map(|sent| sent.to);
        assert_eq!(Vec::from_iter(to), unreached[..passed_on]);
    }
    for (from, passed_on) in [("d-1", 1), ("c-1", 0)] {
        let response = RecoveryResponse {
            requester: key("b-1"),
            nonce,
            ..it.response("d-1", 0)
        };
        it.receive(from, response);
        let to = it.node.sent().into_iter().flat_map(|sent| sent.to);
        assert_eq!(Vec::from_iter(to), [key("b-1")][..passed_on]);
    }
}

#[test]
fn a_node_that_doubts_its_memory_asks_over_any_number_of_links() {
    let mut it = Starter::with_its_journal();
    it.hear(&PEERS, 0);
    assert!(it.serves_after(MAX_HANDSHAKE_WAIT_MS));
    it.recovery.doubt_memory(&mut it.node.cx());
    let (_, unreached) = it.asks_after(ASK_AGAIN_MS).pop().unwrap();
    assert!(it.nodes(&[ME]).is_subset(&unreached));
}
