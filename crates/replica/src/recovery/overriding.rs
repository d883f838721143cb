//! The operator's way to make a node vote despite amnesia, and the advice on when to use it.
//!
//! An override works once, and for the loss that it was given for. The journal notes the setting that is in place when a
//! loss comes to light, which can only have been meant for an earlier one, and notes it again when it has been used.

use std::collections::BTreeSet;

use trellis_ledger::{Hash, Header};

use super::Recovery;
use super::limits::{FAR_WINDOWS, OVERRIDE_ADVICE_MS, PROOF_GRACE_MS};
use super::proof::{Records, include_an_honest_node};
use crate::common::progress::SlotProgress;
use crate::context::View;
use crate::durable::vote_journal::VoteJournal;
use crate::{JournalEntry, Loss};

/// What the operator of a stuck node with amnesia is told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Advice {
    /// The value to give the setting.
    OverrideFrom(u64),
    /// Our votes could replace this ledger.
    CannotProve(u64),
}

/// The operator's setting, if it was made for the present loss and has not been used.
pub(super) fn fresh_override(view: &View, journal: &VoteJournal) -> Option<u64> {
    let (loss, setting) = (journal.loss()?, view.config.override_amnesia_from);
    setting.filter(|_| setting != loss.stale_override)
}

/// What the journal should say of the present loss, before any override is carried out. `None` once that is over.
fn reviewed_loss(view: &View, journal: &VoteJournal, is_serving: bool) -> Option<Loss> {
    let (setting, tip) = (view.config.override_amnesia_from, view.tip());
    let is_present = journal.is_silent_after(tip)
        || journal.overridden_slots().end > tip
        || !is_serving && fresh_override(view, journal).is_some_and(|slot| slot > tip + 1);
    let loss = match journal.loss() {
        // A setting that is taken out and made again is a new one.
        Some(loss) => Loss {
            stale_override: loss.stale_override.filter(|_| setting.is_some()),
            ..loss
        },
        None => Loss {
            stale_override: setting,
            ..Loss::default()
        },
    };
    is_present.then_some(loss)
}

impl Recovery {
    /// Whether amnesia keeps us silent in the open slot, and we have no ledgers left to replay.
    fn is_silenced(&self, view: &View, journal: &VoteJournal) -> bool {
        journal.is_silent_after(view.tip()) && !self.is_replaying()
    }

    /// Takes note if the seals that we hold on `header` show that it was closed: ours is among them, or an honest node's.
    pub fn note_later_ledger(&mut self, view: &View, records: Records, header: &Header) {
        if records.journal.is_silent_after(view.tip()) && header.sequence > view.tip() {
            let sealers = records.seals.sealers(header, view.roster());
            // Any number of firms that we do not rely on may lie, and must not keep us from naming a slot.
            let relied_on = sealers & view.membership.closure;
            if view.membership.me.is_some_and(|me| sealers.contains(me))
                || include_an_honest_node(view, view.roster(), &relied_on)
            {
                self.sealed_up_to = self.sealed_up_to.max(header.sequence);
            }
        }
    }

    /// The last ledger that signatures show to have been closed. We signed in a slot only a window after some ledger.
    fn last_known_ledger(&self, view: &View, journal: &VoteJournal) -> u64 {
        let signed = self.handshake.forgotten_slot.max(journal.reach());
        let ledger = signed.saturating_sub(view.window());
        ledger.max(self.sealed_up_to)
    }

    /// Whether the operator's override from a later slot lets us accept `committed`, the value in the commit certificate of
    /// the slot after the tip. Those whose seals would prove that ledger may have lost their disks too, so that it must be
    /// agreed again. The certificate shows that no other value can have been decided.
    pub fn may_accept_again(&self, view: &View, journal: &VoteJournal, committed: Hash) -> bool {
        let slot = view.tip() + 1;
        fresh_override(view, journal).is_some_and(|from| slot < from)
            && !journal.contradicts(slot, committed)
    }

    /// Whether we may also close that slot without a quorum of our own, which may be gone since the map has changed. It takes
    /// an honest node that has closed it, since a liar can claim any ledger, and so make us name a slot that is far ahead.
    /// The certificate, being a whole quorum's, shows that the ledger is not one of a restart that we were never given.
    pub fn is_vouched_for(&self, view: &View, records: Records, committed: Hash) -> bool {
        let sealers = (records.seals).sealers_of_value(view.tip() + 1, committed, view.roster())
            | self.sealers_of_run(view, records.seals, committed);
        let relied_on = sealers & view.membership.closure;
        self.may_accept_again(view, records.journal, committed)
            && include_an_honest_node(view, view.roster(), &relied_on)
    }

    /// There is none until we have been stuck for a while, nor if an override would not help. The open slot need not be
    /// stuck: a validator that we need can keep ledgers closing, and yet never give us a height that we can reach.
    pub(super) fn advice(
        &self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Option<Advice> {
        let has_waited = |since_ms| view.now.steady_ms >= since_ms + OVERRIDE_ADVICE_MS;
        let me = view.membership.validator()?;
        if !(self.is_silenced(view, journal)
            && view.can_follow_slots()
            && has_waited(slot.due_ms.min(self.unfenced_since_ms.unwrap_or(u64::MAX))))
        {
            return None;
        }
        let (next, known) = (view.tip() + 1, self.last_known_ledger(view, journal));
        // A liar may claim a ledger and never seal it, so claims put the advice off only for a while. They are a quorum's,
        // so each quorum has an honest member that has closed the slot, and our votes there could not replace its ledger.
        let is_overdue =
            (self.unproved_since_ms()).is_some_and(|it| has_waited(it + PROOF_GRACE_MS));
        if !is_overdue && self.is_convinced_by(view, journal, &view.peers.at_least(next)) {
            // Those who are ahead can prove their ledgers, so catching up is only slow.
            return None;
        }
        if slot.is_closed_elsewhere && has_waited(slot.due_ms) {
            // After a cut, links come up one by one, and the first peer is too few to prove anything.
            self.closed_elsewhere_ms
                .filter(|it| view.now.steady_ms >= it + OVERRIDE_ADVICE_MS / 2)?;
            // Anyone's claim counts, since a slot that is too early could undo a ledger. One that is too late closes nothing
            // that is not closed anyway, and we name another once we have come level.
            let furthest = view.chain.furthest_possible_slot(view.now);
            let claimed = view.peers.highest().min(furthest);
            return Some(Advice::OverrideFrom(claimed.max(known).max(next) + 1));
        }
        if !view.membership.is_quorum(&view.peers.linked().with(me)) {
            return None;
        }
        // A later ledger rules an override out, unless each of our quorums has a member that holds it. Our votes can then
        // only confirm it, and where its certificate was never kept, nothing else would get us there.
        let is_held = view.membership.is_blocking(&view.peers.at_least(known));
        // No vote of ours would bring that body, which may carry a restart that we were not given.
        let is_unreadable = slot.lacks_only_body && view.peers.highest() >= next;
        let at_risk = (known >= next && !is_held || is_unreadable).then_some(next);
        Some(
            match at_risk.or_else(|| self.ledger_at_risk(view, journal)) {
                Some(ledger) => Advice::CannotProve(ledger),
                None => Advice::OverrideFrom(next),
            },
        )
    }

    /// The advice as the operator gets it. A stale setting may name the very slot, and would still be ignored. So a
    /// neighbour stands for that: the slot before the open one, or the one after a later one.
    pub(super) fn advice_to_give(
        &self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Option<Advice> {
        let stale = journal.loss()?.stale_override;
        Some(match self.advice(view, journal, slot)? {
            Advice::OverrideFrom(from) if Some(from) == stale => {
                Advice::OverrideFrom(if from > view.tip() + 1 {
                    from + 1
                } else {
                    from - 1
                })
            }
            advice => advice,
        })
    }

    /// The first slot that a peer says it has closed, and in which we have a quorum of nodes that do not remember its
    /// value. Absent validators do not count, since an override is for when they cannot return.
    fn ledger_at_risk(&self, view: &View, journal: &VoteJournal) -> Option<u64> {
        let present = view.peers.linked() | view.membership.only_me();
        // An override frees the slots beyond the window too. Of those, the fewest nodes remember some peer's tip.
        let last_open = view.state.last_open_slot();
        let beyond: BTreeSet<u64> = view.peers.tips().filter(|tip| *tip > last_open).collect();
        (view.tip() + 1..=last_open).chain(beyond).find(|slot| {
            let closed = view.peers.at_least(*slot);
            let remembering = closed | self.handshake.responders(view, *slot, true);
            // If a blocking set has accepted no commit in the slot then no old quorum has, and that peer is lying, unless
            // it closed the ledger with us under a restart. It may then lack our seal, but it shows our vote to commit.
            let undecided = self.handshake.responders(view, *slot, false) - closed;
            !closed.is_empty()
                && view.membership.is_quorum(&(present - remembering))
                && (journal.has_committed_in(*slot) || !view.membership.is_blocking(&undecided))
        })
    }

    /// Carries out the operator's override, or logs the advice. Returns what the journal must record.
    pub fn step_override(
        &mut self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Vec<JournalEntry> {
        let is_unfenced = journal.has_amnesia() && self.handshake.lacks_only_us(view);
        // The time counts from when we first came level. Where ledgers are quick, a follower is often a few behind.
        let level_ms = (!view.is_behind_by(FAR_WINDOWS)).then_some(view.now.steady_ms);
        self.unfenced_since_ms = self.unfenced_since_ms.or(level_ms).filter(|_| is_unfenced);
        let since_ms = self.closed_elsewhere_ms.unwrap_or(view.now.steady_ms);
        let is_cut_off = || view.recently_heard().is_empty();
        self.closed_elsewhere_ms = (slot.is_closed_elsewhere && !is_cut_off()).then_some(since_ms);

        let (mut loss, mut fence) = (reviewed_loss(view, journal, self.is_serving(view)), None);
        if let Some(loss) = &mut loss {
            let (next, advice) = (view.tip() + 1, self.advice_to_give(view, journal, slot));
            if self.is_override_due(view, journal, slot) {
                tracing::warn!(
                    slot = next,
                    "voting despite amnesia, by the operator's override"
                );
                self.handshake.reconsider();
                loss.stale_override = view.config.override_amnesia_from;
                (loss.overridden_from, fence) = (Some(next), Some(JournalEntry::Fence(next - 1)));
            } else if let Some(advice) = advice {
                if let Advice::OverrideFrom(from) = advice {
                    loss.first_named = Some(loss.first_named.map_or(from, |it| it.min(from)));
                }
                self.log_advice(view, advice);
            }
        }
        let change = (loss != journal.loss()).then_some(JournalEntry::Loss(loss));
        change.into_iter().chain(fence).collect()
    }

    /// An override acts in the slot that it names. If we named that slot and it has passed, it acts in the one that we
    /// would name now.
    fn is_override_due(&self, view: &View, journal: &VoteJournal, slot: SlotProgress) -> bool {
        let (Some(from), Some(loss)) = (fresh_override(view, journal), journal.loss()) else {
            return false;
        };
        let next = view.tip() + 1;
        let has_passed = loss
            .first_named
            .is_some_and(|it| (it..next).contains(&from));
        from == next && self.is_silenced(view, journal)
            || has_passed && self.advice(view, journal, slot) == Some(Advice::OverrideFrom(next))
    }

    fn log_advice(&mut self, view: &View, advice: Advice) {
        let now_ms = view.now.steady_ms;
        let is_told = |(told, at_ms)| told == advice || now_ms < at_ms + OVERRIDE_ADVICE_MS;
        if self.advice_logged.is_some_and(is_told) {
            return;
        }
        self.advice_logged = Some((advice, now_ms));
        match advice {
            Advice::OverrideFrom(slot) => tracing::warn!(
                "this node lost its vote journal, and cannot get further without voting. Bring back any absent validators; \
                 as a last resort, set override_amnesia_from = {slot} in node.toml and restart it. Its firm may then vote twice, which \
                 spends one firm of the charter's rollback_margin, or of its safety_margin if none of that is left"
            ),
            Advice::CannotProve(slot) => tracing::error!(
                "this node lost its vote journal, and cannot prove ledger {slot}, which {} closed. Bring back any absent \
                 validators, and if the network was restarted, install that restart. Overriding amnesia could replace the \
                 ledger, and undo its payments",
                view.roster().names(&view.peers.at_least(slot)).join(", ")
            ),
        }
    }
}
