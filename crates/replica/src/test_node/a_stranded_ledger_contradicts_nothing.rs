//! A seal counts as an acceptance, so a node must not replay a ledger of its own log against one that it has signed.

use trellis_ledger::Hash;
use trellis_scp::{Statement, Value};

use super::old_ledgers_are_read_elsewhere::replica_with;
use super::{ME, TestNode, secret};
use crate::{Envelope, Journal, JournalEntry, Vote};

#[test]
fn a_stranded_ledger_is_replayed_unless_the_node_has_accepted_another_value() {
    let ledger = TestNode::new().close(Vec::new());
    let tips = [ledger.header.value, Hash([7; 32])].map(|accepted| {
        let (node, mut journal) = (TestNode::new(), Journal::default());
        let statement = Statement::Accept(Value(accepted.0));
        let mut vote = Vote {
            envelope: Envelope::sign(&node.network(), &secret(ME), 1, 0, statement),
            saved: Default::default(),
        };
        vote.saved.statements = vec![(statement, vote.envelope.detached_signature())];
        journal.apply(JournalEntry::Vote(Box::new(vote)));
        node.strand(&ledger);
        replica_with(&node, journal).state().tip().sequence
    });
    assert_eq!(tips, [1, 0]);
}
