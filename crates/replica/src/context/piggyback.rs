//! Piggybacking: a message that can wait leaves with the next one to the same peer.
//!
//! A small message costs both ends far more in system calls and wake-ups than in bytes, so one that shares a packet is
//! nearly free.

use std::collections::BTreeMap;

use trellis_quorum::NodeSet;

use crate::{Channel, Message};

#[derive(Default)]
pub(super) struct Piggyback {
    /// Oldest first.
    held: Vec<(NodeSet, Message)>,
    /// By when each set of nodes must be sent all that is held for it.
    deadlines: BTreeMap<u64, NodeSet>,
    /// The nodes that are sent a packet of votes in this turn.
    addressed: NodeSet,
}

impl Piggyback {
    /// Holds one of our own messages for `to`, until `until_ms` at the latest.
    pub fn hold(&mut self, to: NodeSet, message: Message, until_ms: u64) {
        self.drop_replaced_by(&message);
        self.held.push((to, message));
        let due = self.deadlines.entry(until_ms).or_default();
        *due = *due | to;
    }

    /// For all its peers, since those that do not wait for `newer` are sent it at once.
    pub fn drop_replaced_by(&mut self, newer: &Message) {
        self.held.retain(|(_, older)| !replaces(newer, older));
    }

    /// `message` goes to `to` in this turn.
    pub fn note_sent(&mut self, to: NodeSet, message: &Message) {
        if message.channel() == Channel::Votes {
            self.addressed = self.addressed | to;
        }
    }

    /// Ends a turn. Returns what has found a packet to share, or can wait no longer, in the order in which it was held.
    pub fn release(&mut self, now_ms: u64) -> Vec<(NodeSet, Message)> {
        let overdue = self.deadlines.range(..=now_ms).map(|(_, nodes)| *nodes);
        let ready = overdue.fold(std::mem::take(&mut self.addressed), |all, nodes| {
            all | nodes
        });
        self.deadlines.retain(|_, nodes| {
            *nodes = *nodes - ready;
            !nodes.is_empty()
        });
        let mut released = Vec::new();
        self.held.retain_mut(|(nodes, message)| {
            if !(*nodes & ready).is_empty() {
                released.push((*nodes & ready, message.clone()));
            }
            *nodes = *nodes - ready;
            !nodes.is_empty()
        });
        released
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.deadlines.keys().next().copied()
    }
}

/// A statement says all that its node's earlier ones in the slot did.
pub(super) fn replaces(newer: &Message, older: &Message) -> bool {
    matches!((newer, older), (Message::Statement(newer), Message::Statement(older)) if (newer.node, newer.slot) == (older.node, older.slot))
}

#[cfg(test)]
mod tests {
    use trellis_ledger::{Hash, SecretKey};
    use trellis_quorum::NodeId;

    use super::*;
    use crate::Envelope;

    fn nodes(ids: &[u16]) -> NodeSet {
        ids.iter().map(|id| NodeId(*id)).collect()
    }

    fn statement(slot: u64, serial: u32) -> Message {
        let (network, key) = (Hash([0; 32]), SecretKey::from_seed([1; 32]));
        Message::Statement(Envelope::sign(
            &network,
            &key,
            slot,
            serial,
            Default::default(),
        ))
    }

    #[test]
    fn a_held_message_leaves_with_the_next_vote_to_its_peer_or_else_at_its_deadline() {
        let mut piggyback = Piggyback::default();
        piggyback.hold(nodes(&[1, 2]), Message::Due(7), 100);
        piggyback.note_sent(nodes(&[1, 2]), &Message::Handoff(Vec::new()));
        assert_eq!(piggyback.release(10), []);

        piggyback.note_sent(nodes(&[1, 3]), &Message::Ping(Default::default()));
        assert_eq!(piggyback.release(20), [(nodes(&[1]), Message::Due(7))]);
        assert_eq!(piggyback.next_deadline(), Some(100));
        assert_eq!(piggyback.release(100), [(nodes(&[2]), Message::Due(7))]);
        assert_eq!(piggyback.next_deadline(), None);
    }

    #[test]
    fn a_held_statement_never_leaves_after_a_newer_one_that_went_to_everyone_at_once() {
        let mut piggyback = Piggyback::default();
        piggyback.hold(nodes(&[1]), statement(5, 0), 100);
        piggyback.hold(NodeSet::EMPTY, statement(5, 1), 150);
        assert_eq!(piggyback.release(200), []);
    }

    #[test]
    fn a_newer_statement_replaces_one_of_its_slot_and_keeps_its_deadline() {
        let mut piggyback = Piggyback::default();
        piggyback.hold(nodes(&[1]), statement(5, 0), 100);
        piggyback.hold(nodes(&[1]), statement(6, 0), 150);
        piggyback.hold(nodes(&[1]), statement(5, 1), 190);
        assert_eq!(
            piggyback.release(100),
            [statement(6, 0), statement(5, 1)].map(|it| (nodes(&[1]), it))
        );
    }
}
