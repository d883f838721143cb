//! Finding out whether all the survivors of a restart have installed it.
//!
//! Operators install a restart one by one, and may stop halfway if the missing firms come back. So a node votes by the old
//! quorums alone until most validators of every survivor have given their word. That word is for progress only: the
//! survivors are as safe a quorum without it, so one that is false or stale forks nothing.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};

use super::limits::ROLL_CALL_MS;
use crate::context::{Class, Context, Cost};
use crate::{Installed, Message};

#[derive(Default)]
pub(crate) struct RollCall {
    /// From survivors' validators. A word outlasts its node's crash, since others may be locked by that node's votes.
    words: BTreeMap<PublicKey, Installed>,
    next_call_ms: u64,
}

impl RollCall {
    /// Returns whether all the survivors have the restart that is under way, and otherwise goes on asking.
    pub fn step(&mut self, cx: &mut Context) -> bool {
        let Some(restart) = &cx.membership.restart else {
            return false;
        };
        let words = self.words.values().filter(|it| it.restart == restart.id);
        let sworn = NodeSet::from_iter(words.filter_map(|it| cx.roster().id(&it.node)));
        let sworn = sworn | cx.membership.only_me();
        if restart.survivors.is_satisfied_by(&sworn) {
            return true;
        }
        if cx.is_due(self.next_call_ms) {
            self.next_call_ms = cx.now.steady_ms + ROLL_CALL_MS;
            let lacking = restart.survivors.members() - sworn;
            let unheard = lacking - cx.recently_heard();
            let asked = match unheard.is_empty() {
                true => lacking,
                false => cx.peers.linked(),
            };
            let unheard = unheard.iter().map(|node| cx.key_of(node)).collect();
            let restart = restart.id;
            cx.send_to(asked, Message::WantInstalled { restart, unheard });
        }
        false
    }

    /// The peer may have been started again without the file, so it must give its word anew.
    pub fn on_link_up(&mut self, cx: &mut Context, peer: PublicKey) {
        self.words.remove(&peer);
        if let Some(restart) = &cx.membership.restart {
            let (restart, unheard) = (restart.id, Vec::new());
            cx.send(peer, Message::WantInstalled { restart, unheard });
        }
    }

    /// We answer even after the restart has come into force, since the asker may be behind.
    pub fn answer(&self, cx: &mut Context, to: PublicKey, restart: Hash, unheard: &[PublicKey]) {
        let is_replaced = (cx.membership.restart.iter()).any(|it| it.replaces.contains(&restart));
        if cx.config.restarts.contains(&restart) && !is_replaced {
            let own = Installed::sign(&cx.config.key, restart);
            cx.send(to, Message::Installed(own));
        }
        let held = (unheard.iter().take(MAX_NODES)).filter_map(|node| self.words.get(node));
        for word in held.filter(|it| it.restart == restart) {
            if cx.charge(&to, Cost::of_passing_on(1), Class::Errands) {
                cx.send(to, Message::Installed(*word));
            }
        }
    }

    /// A relayed word may be old, so a node that we hear ourselves must speak for itself.
    pub fn on_word(&mut self, cx: &mut Context, from: &PublicKey, word: Installed) {
        let Some(restart) = &cx.membership.restart else {
            return;
        };
        let counts = |node: NodeId| {
            restart.survivors.members().contains(node)
                && (word.node == *from || !cx.recently_heard().contains(node))
        };
        let held = self.words.get(&word.node).map(|it| it.restart);
        if word.restart == restart.id
            && held != Some(restart.id)
            && cx.roster().id(&word.node).is_some_and(counts)
            && word.is_signed()
        {
            self.words.insert(word.node, word);
        }
    }
}
