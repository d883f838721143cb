use trellis_ledger::{Batch, Hash, Proposal};
use trellis_scp::{Ballot, BallotStatement, Nomination, Statement};

use super::Consensus;
use super::limits::FETCH_DELAY_MS;
use crate::pool::{Held, Pool};
use crate::seal_book::SealBook;
use crate::test_node::{PEERS, TestNode, WINDOW, key, secret};
use crate::vote_journal::VoteJournal;
use crate::{Envelope, Journal, JournalEntry, Message, Outline};

/// Consensus at the genesis, with a pool that the test fills.
struct Voter {
    node: TestNode,
    consensus: Consensus,
    pool: Pool,
}

impl Voter {
    fn new(journal: Option<Journal>) -> Voter {
        let mut node = TestNode::new();
        let mut consensus =
            Consensus::new(&node.view(), VoteJournal::new(journal, WINDOW), Vec::new());
        for slot in consensus.open_slots() {
            let voting = consensus.may_vote(&node.view(), slot);
            consensus.restart_scp(&mut node.cx(), slot, voting, &SealBook::default());
        }
        Voter {
            node,
            consensus,
            pool: Pool::default(),
        }
    }

    /// Delivers a proposal of `batch` in `slot`, and the statements of all peers that it is prepared.
    fn hear_prepared(&mut self, slot: u64, batch: &Batch) {
        let view = self.node.view();
        let manifest = view.state.refer_to(batch).into_iter().collect();
        let proposal = Proposal::sign(
            &secret(PEERS[0]),
            view.state.slot(slot),
            view.now.wall_ms,
            manifest,
        );
        let value = proposal.value.hash();
        self.consensus
            .on_proposal(&mut self.node.cx(), &key(PEERS[0]), proposal);
        for peer in PEERS {
            self.hear(peer, slot, value);
        }
    }

    fn hear(&mut self, peer: &str, slot: u64, value: Hash) {
        let value = trellis_scp::Value(value.0);
        let ballot = Ballot { counter: 1, value };
        let statement = Statement {
            nomination: Some(Nomination {
                voted: vec![value],
                accepted: Vec::new(),
            }),
            ballot: Some(BallotStatement::Prepare {
                ballot,
                prepared: Some(ballot),
                prepared_prime: None,
                commit_counter: 0,
                high_counter: 0,
            }),
            round: 0,
        };
        let envelope = Envelope::sign(&self.node.network(), &secret(peer), slot, 0, statement);
        self.consensus
            .on_statement(&mut self.node.cx(), &key(peer), envelope);
    }

    fn hold(&mut self, batch: &Batch) {
        self.pool.insert(Held::new(batch.clone(), 0));
        self.pool.authenticate(&self.node.network());
    }

    /// Does for one slot what the router does in a turn, and returns the messages that go out.
    fn step(&mut self, slot: u64) -> Vec<Message> {
        let (cx, consensus, pool) = (&mut self.node.cx(), &mut self.consensus, &self.pool);
        consensus.plan(cx, true);
        consensus.advance_scp(cx, slot);
        for value in consensus.wanted(slot) {
            if consensus.gather_body(cx, pool, slot, value, false) {
                consensus.validate(cx, pool, slot, &value).unwrap();
            }
        }
        consensus.advance_scp(cx, slot);
        consensus.finish_step(cx, slot, pool, None);
        self.node.sent().into_iter().map(|it| it.message).collect()
    }

    fn some_batch(&self) -> Batch {
        self.node
            .batch(PEERS[1], Vec::new(), &[&self.node.payment(0, "bob")])
    }
}

fn commit_vote(sent: &[Message]) -> Option<&Envelope> {
    let mut statements = sent.iter().filter_map(|message| match message {
        Message::Statement(envelope) => Some(envelope),
        _ => None,
    });
    statements.find(|it| {
        matches!(
            it.statement.ballot,
            Some(BallotStatement::Prepare {
                commit_counter: 1..,
                ..
            })
        )
    })
}

#[test]
fn a_missing_batch_is_fetched_and_gets_no_commit_vote_until_it_will_be_on_disk() {
    let mut voter = Voter::new(Some(Journal::default()));
    let batch = voter.some_batch();
    voter.hear_prepared(1, &batch);
    let mut sent = voter.step(1);
    voter.node.wait(FETCH_DELAY_MS);
    sent.extend(voter.step(1));
    assert_eq!(commit_vote(&sent), None);
    assert!(
        sent.iter()
            .any(|it| matches!(it, Message::WantBatches(hashes) if hashes == &[batch.hash()]))
    );

    voter.hold(&batch);
    assert!(commit_vote(&voter.step(1)).is_some());
    assert!(voter.node.cx().disk.will_sync());
}

#[test]
fn a_vote_in_the_windows_last_slot_waits_for_no_other_and_is_repeated_after_a_restart() {
    let mut voter = Voter::new(Some(Journal::default()));
    let batch = voter.some_batch();
    voter.hold(&batch);
    voter.hear_prepared(WINDOW, &batch);
    let before = voter.step(WINDOW);
    assert!(commit_vote(&before).is_some());

    let mut journal = Journal::default();
    for entry in voter.consensus.take_unwritten() {
        journal.apply(entry);
    }
    let after = Voter::new(Some(journal)).step(WINDOW);
    assert_eq!(commit_vote(&after), commit_vote(&before));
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

/// The batches that an outline lacks get past every budget.
#[test]
fn a_leader_cannot_go_on_adding_batches_to_its_outline() {
    let mut voter = Voter::new(Some(Journal::default()));
    let batches = [0, 1].map(|input| {
        let payment = voter.node.payment(input, "bob");
        voter.node.batch(PEERS[1], Vec::new(), &[&payment])
    });
    let view = voter.node.view();
    let listing = |batch| Vec::from_iter(view.state.refer_to(batch));
    let value = Proposal::sign(&secret(PEERS[0]), view.state.slot(1), 0, Vec::new()).value;
    let outlines = batches.each_ref().map(|batch| {
        let (value, manifest) = (value.clone(), listing(batch));
        Outline::of(&Proposal { value, manifest })
    });
    for peer in PEERS {
        voter.hear(peer, 1, value.hash());
    }
    let mut were_missing = Vec::new();
    for (outline, batch) in outlines.into_iter().zip(&batches) {
        let cx = &mut voter.node.cx();
        (voter.consensus).on_outline(cx, &voter.pool, &key(PEERS[0]), outline);
        voter.step(1);
        were_missing.push(voter.consensus.is_missing(batch));
        voter.hold(batch);
        voter.step(1);
    }
    assert_eq!(were_missing, [true, false]);
}
