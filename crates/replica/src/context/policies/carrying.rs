//! Carrying messages around a broken link.
//!
//! A slot has four phases, and to ask anew for each would double its time. So a partner goes on answering a summary for a
//! moment: it passes on whatever is new from the authors that the asker does not hear. It also tells those authors, who
//! would otherwise send most of what they say only to those who need it.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use crate::context::limits::{CARRYING_NOTICE_MS, SUMMARY_STANDS_MS};
use crate::context::{Class, Context, Cost};
use crate::{Message, Summary};

#[derive(Default)]
pub(in crate::context) struct Carrying {
    /// For each asker, until when its last summary stands, and whom it does not hear.
    askers: BTreeMap<PublicKey, (u64, BTreeSet<PublicKey>)>,
    /// For each node that does not hear us, who carries our words to it, and until when.
    carriers: BTreeMap<PublicKey, BTreeMap<PublicKey, u64>>,
}

impl Carrying {
    pub fn expire(&mut self, now_ms: u64) {
        self.askers.retain(|_, (until_ms, _)| now_ms < *until_ms);
        self.carriers.retain(|_, carriers| {
            carriers.retain(|_, until_ms| now_ms < *until_ms);
            !carriers.is_empty()
        });
    }
}

impl Context<'_> {
    /// Carries the words of `unheard` to `asker`, in the place of those that it named before. Returns those earlier ones.
    /// Those that it names for another's sake come on top of them.
    pub fn carry(
        &mut self,
        asker: PublicKey,
        mut unheard: BTreeSet<PublicKey>,
        summary: &Summary,
    ) -> BTreeSet<PublicKey> {
        let is_late = summary.is_late;
        let authors = NodeSet::from_iter(unheard.iter().filter_map(|it| self.roster().id(it)));
        let authors = authors & self.peers.linked();
        if self.charge(&asker, Cost::of_passing_on(authors.len()), Class::Errands) {
            let notice = Message::Carrying { to: asker, is_late };
            let wait_ms = CARRYING_NOTICE_MS * u64::from(!is_late);
            self.piggyback_to(authors, notice, wait_ms);
        }
        if summary.is_for_another()
            && let Some((_, own)) = self.outbox.carrying.askers.get(&asker)
        {
            unheard.extend(own);
        }
        let standing = (self.now.steady_ms + SUMMARY_STANDS_MS, unheard);
        let before = self.outbox.carrying.askers.insert(asker, standing);
        before.unwrap_or_default().1
    }

    /// Passes a new message of `author`, which came by way of `from`, to the askers that do not hear that node. They pay for
    /// it. `bytes` is its size if it is a batch or a proposal, and otherwise zero.
    pub fn pass_on(
        &mut self,
        from: &PublicKey,
        author: &PublicKey,
        bytes: usize,
        message: impl FnOnce() -> Message,
    ) {
        let askers = self.outbox.carrying.askers.iter();
        let askers = askers.filter(|(asker, it)| *asker != from && it.1.contains(author));
        let mut to = Vec::from_iter(askers.map(|(asker, _)| *asker));
        if to.is_empty() {
            return;
        }
        let (message, peers, now) = (message(), self.peers, self.now);
        let is_live = message.is_live()
            || matches!(&message, Message::Seals { header, .. }
                if header.sequence.saturating_add(self.window()) > self.tip());

        to.retain(|asker| {
            !(is_live && peers.declines(now, asker))
                && self.has_credit(asker, Class::Errands)
                && self.charge(asker, Cost::of_a_copy(bytes), Class::Errands)
        });
        if !to.is_empty() {
            self.emit(crate::Effect::Send { to, message });
        }
    }

    /// `carrier` says that it carries our words to `to`. Returns whether it was no carrier of ours before.
    ///
    /// A liar could tell every node that it does not hear us, and so have us send all of them everything. So each node gets
    /// only so many carriers, of different firms, that two are honest.
    pub fn add_carrier(&mut self, carrier: PublicKey, to: PublicKey) -> bool {
        let (roster, before) = (self.view.roster(), self.carriers());
        let firm = |key: &PublicKey| roster.id(key).map(|node| roster.firm_index(node));
        let Some(node) = roster.id(&to).and(roster.id(&carrier)) else {
            return false;
        };
        let most = self.charter().safety_margin as usize + 2;
        let carriers = self.outbox.carrying.carriers.entry(to).or_default();
        let has_room = carriers.contains_key(&carrier)
            || carriers.len() < most && carriers.keys().all(|it| firm(it) != firm(&carrier));
        if has_room {
            carriers.insert(carrier, self.view.now.steady_ms + SUMMARY_STANDS_MS);
        }
        has_room && !before.contains(node)
    }

    /// The nodes that have lately asked some peer for our words, if that peer is to be believed.
    pub fn carried_to(&self) -> NodeSet {
        let keys = self.outbox.carrying.carriers.keys();
        keys.filter_map(|key| self.roster().id(key)).collect()
    }

    /// The peers that carry our words to nodes that do not hear us.
    pub fn carriers(&self) -> NodeSet {
        let keys = self.outbox.carrying.carriers.values();
        let keys = keys.flat_map(BTreeMap::keys);
        keys.filter_map(|key| self.roster().id(key)).collect()
    }
}
