//! Piggybacking: a message that can wait leaves with the next one to the same peer.
//!
//! A small message costs both ends far more in system calls and wake-ups than in bytes, so one that shares a packet is
//! nearly free.

use std::collections::BTreeMap;

use trellis_quorum::NodeSet;

use crate::{Channel, Message};

#[derive(Default)]
pub(in crate::context) struct Piggyback {
    /// Oldest first.
    held: Vec<(NodeSet, Message)>,
    /// By when each set of nodes must be sent all that is held for it.
    deadlines: BTreeMap<u64, NodeSet>,
    /// The nodes that are sent a packet of votes in this turn.
    addressed: NodeSet,
}

impl Piggyback {
    /// Holds a message for `to`, until `until_ms` at the latest.
    pub fn hold(&mut self, to: NodeSet, message: Message, until_ms: u64) {
        if to.is_empty() {
            return;
        }
        self.held.push((to, message));
        let due = self.deadlines.entry(until_ms).or_default();
        *due = *due | to;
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

#[cfg(test)]
mod tests {
    use trellis_quorum::NodeId;

    use super::*;

    fn nodes(ids: &[u16]) -> NodeSet {
        ids.iter().map(|id| NodeId(*id)).collect()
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
}
