use std::collections::VecDeque;

use trellis_ledger::trust::{Change, NamedQuorumSet};
use trellis_ledger::{Hash, Header, Seal};

use super::{Records, Recovery};
use crate::common::progress::SlotProgress;
use crate::common::seal_book::SealBook;
use crate::durable::vote_journal::VoteJournal;
use crate::test_node::{ALL_FIVE, PEERS, TestNode, WINDOW, key, network_file, secret};
use crate::{Journal, JournalEntry};

/// A node at ledger 2, and the header of a ledger 3 that it has not seen agreed.
struct Judge {
    node: TestNode,
    recovery: Recovery,
    journal: VoteJournal,
    next: Header,
}

impl Judge {
    /// `own` is firm `a`'s part of the network file, and `others` that of each other firm.
    fn among(safety_margin: u32, own: &str, others: &str) -> Judge {
        let mut node = TestNode::of(&network_file(safety_margin, own, others));
        node.close(Vec::new());
        let tip = node.close(Vec::new()).header.clone();
        Judge {
            recovery: Recovery::new(&mut node.cx()),
            journal: VoteJournal::new(Some(Journal::default()), WINDOW),
            next: Header {
                sequence: 3,
                parent: tip.hash(),
                value: Hash([3; 32]),
                ..tip
            },
            node,
        }
    }

    /// Its slice is `b` and `c`, while the others need four of the five.
    fn with_a_small_slice(safety_margin: u32) -> Judge {
        let own = "validators = 1\ntrusts = ['b', 'c']\nneed = 2";
        Judge::among(safety_margin, own, ALL_FIVE)
    }

    fn seals(&self, header: &Header, sealers: &[&str]) -> Vec<Seal> {
        let seal = |name: &&str| Seal::sign(&self.node.network(), &secret(name), header);
        sealers.iter().map(seal).collect()
    }

    fn book(&self, header: &Header, sealers: &[&str]) -> SealBook {
        let mut book = SealBook::default();
        for seal in self.seals(header, sealers) {
            book.insert(header, header.hash(), seal);
        }
        book
    }

    fn records<'a>(&'a self, seals: &'a SealBook) -> Records<'a> {
        let journal = &self.journal;
        Records { seals, journal }
    }

    fn may_replay(&self, sealers: &[&str]) -> bool {
        let (book, run) = (self.book(&self.next, sealers), [self.next.clone()]);
        let view = &self.node.view();
        let sealers = book.sealers(&self.next, view.roster());
        (self.recovery).is_proved(view, &self.journal, &VecDeque::from(run), 1, sealers)
    }

    fn may_close(&self, sealers: &[&str]) -> bool {
        let book = self.book(&self.next, sealers);
        (self.recovery).is_value_proved(&self.node.view(), self.records(&book), self.next.value)
    }

    /// The journal says that the node once closed another ledger 3.
    fn remember_a_rival(&mut self) {
        let rival = Header {
            value: Hash([4; 32]),
            ..self.next.clone()
        };
        self.journal.record(JournalEntry::Closed(Box::new(rival)));
    }

    /// The node asks for headers, and the peer sends `run`.
    fn fetch_headers(&mut self, run: Vec<Header>) -> trellis_ledger::PublicKey {
        PEERS.iter().for_each(|peer| self.node.reach(peer, 100));
        let slot = SlotProgress {
            lacks_only_body: false,
            is_closed_elsewhere: false,
            due_ms: 0,
            is_decided: false,
        };
        let (seals, journal) = (&SealBook::default(), &self.journal);
        (self.recovery).step_headers(&mut self.node.cx(), Records { seals, journal }, slot, true);
        let peer = self.node.sent().pop().unwrap().to[0];
        (self.recovery).on_headers(&mut self.node.cx(), peer, run);
        peer
    }
}

#[test]
fn a_slice_proves_a_ledger_only_together_with_a_quorum() {
    let (one_liar, two_liars) = (Judge::with_a_small_slice(1), Judge::with_a_small_slice(2));
    assert!(one_liar.may_replay(&PEERS));
    assert!(!one_liar.may_replay(&["b-1", "c-1"]) && one_liar.may_close(&["b-1", "c-1"]));
    assert!(!one_liar.may_replay(&["b-1", "d-1", "e-1"]) && !one_liar.may_close(&["b-1"]));
    assert!(!two_liars.may_replay(&["b-1", "c-1"]) && !two_liars.may_close(&["b-1", "c-1"]));
    assert!(Judge::with_a_small_slice(4).may_close(&PEERS), "a quorum");
}

/// The others need only `c`, `d` and `e`, while `a` needs itself and `b`.
fn judge_that_needs_itself(validators: u32) -> Judge {
    let own = format!("validators = {validators}\ntrusts = ['a', 'b']\nneed = 2");
    Judge::among(
        1,
        &own,
        "validators = 1\ntrusts = ['c', 'd', 'e']\nneed = 3",
    )
}

#[test]
fn a_quorum_proves_a_ledger_only_if_it_satisfies_the_nodes_own_set_with_the_node() {
    let judge = judge_that_needs_itself(1);
    assert!(judge.may_replay(&PEERS) && !judge.may_replay(&PEERS[1..]));
}

#[test]
fn colleagues_are_done_without_only_in_a_slot_that_the_node_may_have_forgotten() {
    for (fence, is_proved) in [(2, false), (3, true)] {
        let mut judge = judge_that_needs_itself(3);
        judge.journal.record(JournalEntry::Fence(fence));
        assert_eq!(judge.may_replay(&PEERS), is_proved);
    }
}

#[test]
fn a_ledger_that_the_node_once_closed_needs_no_seals_and_its_rival_needs_a_whole_quorum() {
    let mut judge = Judge::with_a_small_slice(1);
    assert!(!judge.may_replay(&[]));
    let closed = JournalEntry::Closed(Box::new(judge.next.clone()));
    judge.journal.record(closed);
    assert!(judge.may_replay(&[]));

    let mut judge = Judge::with_a_small_slice(1);
    judge.remember_a_rival();
    assert!(!judge.may_replay(&["b-1", "c-1"]) && !judge.may_close(&["b-1", "c-1"]));
    assert!(judge.may_replay(&PEERS) && judge.may_close(&PEERS));
}

/// Two sealers may be the survivors of a restart that the node was never given.
#[test]
fn an_override_vouches_for_earlier_ledgers_only_with_their_commit_certificates() {
    let mut judge = Judge::among(1, ALL_FIVE, ALL_FIVE);
    judge
        .journal
        .record(JournalEntry::Loss(Some(Default::default())));
    let committed = judge.next.value;
    for (from, is_later) in [(3, false), (4, true)] {
        judge.node.override_amnesia_from(from);
        assert!(!judge.may_replay(&["b-1", "c-1"]));
        let (view, recovery) = (&judge.node.view(), &judge.recovery);
        let is_vouched_for_by = |sealers| {
            let book = judge.book(&judge.next, sealers);
            recovery.is_vouched_for(view, judge.records(&book), committed)
        };
        assert_eq!(is_vouched_for_by(&["b-1", "c-1"]), is_later);
        assert!(!is_vouched_for_by(&["b-1"]) && !is_vouched_for_by(&[]));
        let may_accept = recovery.may_accept_again(view, &judge.journal, committed);
        assert_eq!(may_accept, is_later);
    }
}

#[test]
fn a_quorum_proves_a_ledger_by_the_set_that_the_firm_has_chosen_since() {
    for has_a_rival in [false, true] {
        let mut judge = judge_that_needs_itself(1);
        let peer = judge.fetch_headers(vec![judge.next.clone()]);
        if has_a_rival {
            judge.remember_a_rival();
        }
        let newer = Change::Trust(NamedQuorumSet::of_firms(2, ["c", "d"]));
        let signed = (judge.node.edit("a", newer).unsigned()).signed_by(&secret("a"));
        assert!(!judge.may_replay(&PEERS[1..]));
        (judge.recovery).on_newer_set(&judge.node.view(), &peer, signed);
        assert!(judge.may_replay(&PEERS[1..]) && !judge.may_replay(&["c-1", "d-1"]));
    }
}

#[test]
fn a_seal_counts_for_the_ancestors_of_its_header_and_for_no_other() {
    for (on_first, on_second, is_of_the_run, proved) in [
        (&PEERS[..2], &PEERS[2..], true, Some(1)),
        (&PEERS[..2], &PEERS[2..], false, None),
        (&PEERS[..2], &PEERS[1..3], true, None),
        (&PEERS[..2], &PEERS[..], true, Some(2)),
    ] {
        let mut judge = Judge::among(1, ALL_FIVE, ALL_FIVE);
        let mut second = Header {
            sequence: 4,
            parent: judge.next.hash(),
            ..judge.next.clone()
        };
        judge.fetch_headers(vec![judge.next.clone(), second.clone()]);
        if !is_of_the_run {
            second.parent = Hash([4; 32]);
        }
        let mut book = judge.book(&judge.next, on_first);
        for seal in judge.seals(&second, on_second) {
            book.insert(&second, second.hash(), seal);
        }
        book.add_proving(3);
        book.add_proving(4);
        let count = (judge.recovery).proved_count(&judge.node.view(), judge.records(&book));
        assert_eq!(count, proved, "{on_first:?} and {on_second:?}");
    }
}

#[test]
fn in_lockstep_seals_on_a_later_ledger_speak_for_the_value_that_leads_to_it() {
    let mut judge = judge_that_needs_itself(3);
    let later = Header {
        sequence: 4,
        parent: judge.next.hash(),
        ..judge.next.clone()
    };
    judge.fetch_headers(vec![judge.next.clone(), later.clone()]);
    let mut book = judge.book(&later, &PEERS);
    for seal in judge.seals(&judge.next, &PEERS[1..]) {
        book.insert(&judge.next, judge.next.hash(), seal);
    }
    let (seals, journal) = (&book, &judge.journal);
    let records = Records { seals, journal };
    judge.recovery.step_lockstep(&mut judge.node.cx(), records);
    let view = judge.node.view();
    assert!(
        judge
            .recovery
            .is_value_proved(&view, records, judge.next.value)
    );
    assert!(
        !judge
            .recovery
            .is_value_proved(&view, records, Hash([4; 32]))
    );
}

#[test]
fn a_fork_is_proved_by_seals_that_would_prove_the_rival_ledger() {
    let mut judge = Judge::among(1, ALL_FIVE, ALL_FIVE);
    let ours = judge.node.view().state.tip().clone();
    let theirs = Header {
        value: Hash([4; 32]),
        ..ours.clone()
    };
    for (header, sealers, is_fork) in [
        (&theirs, &PEERS[..], true),
        (&theirs, &PEERS[1..], false),
        (&ours, &PEERS[..], false),
    ] {
        let (book, mut seals) = (judge.book(header, sealers), judge.seals(header, sealers));
        seals.sort_by_key(|seal| seal.signer);
        let (recovery, journal) = (&judge.recovery, &judge.journal);
        let found = recovery.find_fork(&judge.node.view(), judge.records(&book), 2);
        let cx = &mut judge.node.cx();
        let shown = recovery.fork_proved_by(cx, journal, &key("b-1"), header, &seals);
        for fork in [found.unwrap(), shown.unwrap()] {
            assert_eq!(fork.map(|it| it.seals), is_fork.then(|| seals.clone()));
        }
    }
}

#[test]
fn a_pledge_binds_its_node_and_counts_toward_its_height() {
    let mut judge = Judge::with_a_small_slice(1);
    let values = vec![Hash([4; 32]); 40];
    (judge.journal).record(JournalEntry::Pledge(crate::Pledge { first: 3, values }));
    assert!(!judge.may_close(&["b-1", "c-1"]) && judge.may_close(&PEERS));
    assert_eq!(judge.journal.height(2), Some(42));
    assert!(judge.journal.gaps(2).is_empty());

    // The journal lets the oldest go. Should the log then lose their ledgers, the node signs nothing in those slots.
    let values = vec![Hash([5; 32]); 256];
    (judge.journal).record(JournalEntry::Pledge(crate::Pledge { first: 43, values }));
    assert_eq!(judge.journal.pledged(42), None);
    assert!(!judge.journal.is_complete_for(42) && judge.journal.is_complete_for(43));
}
