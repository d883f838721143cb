//! Repair by [exchange](super::exchange): the certificates and statements with which a partner answers a summary.

use trellis_ledger::PublicKey;
use trellis_scp::{Claim, Kind};

use super::Consensus;
use crate::common::seal_book::SealBook;
use crate::context::{Class, Context, Cost};
use crate::wire::summary::{Author, Gap, Mark};
use crate::{Envelope, Halt, Message};

impl Consensus {
    /// Sends what the asker lacks in one slot. A certificate makes the votes in it needless, and a seal its signer's acceptance.
    pub fn fill_gap(&self, cx: &mut Context, seals: &SealBook, gap: &Gap) -> Result<(), Halt> {
        let is_committed =
            gap.theirs.progress.is_committed() || gap.is_late && self.send_certificates(cx, gap)?;
        // During a restart, our certificate may be none to the asker.
        let is_committed = is_committed && cx.membership.restart.is_none();
        let voters = cx.membership.federation.voters();
        let is_voter = (cx.roster().id(&gap.asker)).is_some_and(|it| voters.contains(it));
        let open = self.find(gap.slot);
        for author in gap.authors {
            let own = open.filter(|it| it.may_sign && author.key == cx.key);
            let own = own.and_then(|_| self.journal.vote_in(gap.slot));
            // We may hold a statement of ours that we have forgotten. From us, it would say that we still have its ledgers.
            let heard = self.heard.statements_of(&author.key, gap.slot);
            let heard = heard.filter(|_| author.key != cx.key).cloned();
            let is_of_use = |said: &Envelope| match said.statement.kind() {
                Kind::Attest => true,
                Kind::Accept => seals.held(gap.slot, &author.key).is_none(),
                _ if is_committed => false,
                Kind::Prepare if !is_voter && !author.is_unheard => open.is_some_and(|it| {
                    cx.key_of(it.scp.leader_of(said.statement.round())) == author.key
                }),
                _ => true,
            };
            let held = heard.chain(own.into_iter().flat_map(|it| it.envelopes()));
            let lacked = held.filter(|it| gap.theirs.lacks(author, Mark::from(&it.statement)));
            for said in Vec::from_iter(lacked.filter(is_of_use)) {
                send_copy(cx, gap.asker, said);
            }
        }
        Ok(())
    }

    /// Those of the slots that we have closed are in our log. Returns whether a commit certificate was among them.
    fn send_certificates(&self, cx: &mut Context, gap: &Gap) -> Result<bool, Halt> {
        let slot = gap.slot;
        let remembered = || self.journal.vote_in(slot).map(|vote| vote.saved.clone());
        let saved = self.find(slot).map(|open| open.scp.saved());
        let mut held = saved.or_else(remembered).unwrap_or_default().certificates;
        if slot <= cx.tip()
            && let Some(committed) = cx.chain.certificate(slot)?
        {
            held = vec![committed];
        }
        let mut is_committed = false;
        for certificate in held {
            if let Some(claim) = certificate.claim()
                && gap.theirs.progress.lacks(claim)
                && cx.charge(&gap.asker, Cost::of_a_copy(0), Class::Errands)
            {
                is_committed |= matches!(claim, Claim::Committed(_));
                cx.send(gap.asker, Message::Certificate { slot, certificate });
            }
        }
        Ok(is_committed)
    }

    /// Of the slots from `beyond` on, an asker gets only each author's newest statement, which shows how far that node has come.
    pub fn send_newest(&self, cx: &mut Context, to: PublicKey, authors: &[Author], beyond: u64) {
        let me = cx.key;
        for author in authors.iter().filter(|it| it.key != me) {
            let newest = self.journal.heard().get(&author.key);
            if let Some(said) = newest.filter(|it| it.slot >= beyond) {
                send_copy(cx, to, said.clone());
            }
        }
    }
}

fn send_copy(cx: &mut Context, to: PublicKey, said: Envelope) {
    if cx.charge(&to, Cost::of_a_copy(0), Class::Errands) {
        cx.send(to, Message::Statement(said));
    }
}
