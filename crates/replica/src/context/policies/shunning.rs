//! Doing little work for a node that was lately caught contradicting itself.
//!
//! A liar that says that it hears nobody has each of its peers send a notice to every node, and then pass on all that it hears.
//! So nothing is carried to a proven liar, and its other errands are rationed. Nor do we search for a value that only such nodes
//! name. Their votes and batches count as before.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use crate::context::limits::SHUNNED_MS;
use crate::context::{Class, Context, Cost};
use crate::{Message, Summary};

/// Until when each is shunned. Only validators can be caught.
#[derive(Default)]
pub(in crate::context) struct Shunned(BTreeMap<PublicKey, u64>);

impl Context<'_> {
    /// `liar` has just been proved to be one.
    pub fn shun(&mut self, liar: PublicKey) {
        let now_ms = self.now.steady_ms;
        let shunned = &mut self.outbox.shunned.0;
        shunned.retain(|_, until_ms| now_ms < *until_ms);
        shunned.insert(liar, now_ms + SHUNNED_MS);
    }

    /// Whether new evidence against `node` is worth the check of its signatures.
    pub fn could_shun_for_longer(&self, node: &PublicKey) -> bool {
        self.shunned_for_ms(node) < SHUNNED_MS / 2
    }

    /// What is left to do for a message.
    pub fn unless_shunned(&mut self, from: &PublicKey, message: Message) -> Option<Message> {
        match message {
            Message::Carrying { to, .. } if self.shunned_for_ms(&to) > 0 => None,
            _ if self.shunned_for_ms(from) == 0 || Class::of(&message) != Class::Errands => {
                Some(message)
            }
            _ => {
                self.fine(from, Cost::LIARS_ERRAND);
                Some(match message {
                    Message::Summary(it) => Summary::bare(it.slot).into(),
                    other => other,
                })
            }
        }
    }

    /// Whether these are all shunned, and too few for their word to matter.
    pub fn are_mere_liars(&self, nodes: NodeSet) -> bool {
        !nodes.is_empty()
            && (nodes.iter()).all(|it| self.shunned_for_ms(&self.key_of(it)) > 0)
            && !self.membership.is_blocking(&nodes)
    }

    fn shunned_for_ms(&self, node: &PublicKey) -> u64 {
        let until_ms = self.outbox.shunned.0.get(node);
        until_ms.map_or(0, |it| it.saturating_sub(self.now.steady_ms))
    }
}
