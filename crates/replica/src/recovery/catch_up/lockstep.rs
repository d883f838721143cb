//! Catching up when no seals can prove history, because a node that we need is as far behind as we are.
//!
//! Such nodes have to agree on each slot in turn, faster than the others go on. Asking for every slot's seals and then
//! for its body takes longer than closing a new ledger does. But whoever sealed a header has externalized every value
//! before it, so one run of headers speaks for all its slots, and their bodies can be fetched ahead. What is left for
//! each slot is one statement from each of those who are behind.
//!
//! Even that is slower than a quorum that is close together, with ledgers back to back. So those who are behind pledge to
//! accept many slots at once, and if they are too many to be lying, those ahead also slow down. Consensus does both.

use trellis_ledger::{Hash, Ledger};
use trellis_quorum::NodeSet;

use super::UnprovedRun;
use crate::common::seal_book::SealBook;
use crate::context::{Context, View};
use crate::recovery::Recovery;
use crate::recovery::downloads::Downloads;
use crate::recovery::limits::FAR_WINDOWS;
use crate::recovery::proof::Records;

/// What goes with a run of headers that we follow without a proof.
#[derive(Default)]
pub(super) struct Lockstep {
    pub downloads: Downloads,
    /// Whether our tip has moved along the run since we last looked.
    pub has_moved: bool,
    /// The run was proved, but its bodies did not come, so we went back to agreeing on each slot.
    pub is_fallback: bool,
    /// The run's deadline when we last looked for a part of it that seals could prove.
    pub looked_until_ms: u64,
}

/// What the sealers of a run's last header have thereby said of the open slot.
pub(crate) struct LaterSeals {
    pub value: Hash,
    pub sealers: NodeSet,
}

impl Recovery {
    fn lockstep(&self) -> Option<&Lockstep> {
        self.catch_up.unproved.as_ref()?.lockstep.as_ref()
    }

    /// Whether the open slot's seals and body come to us unasked.
    pub fn is_in_lockstep(&self) -> bool {
        self.lockstep().is_some()
    }

    pub(in crate::recovery) fn step_lockstep(&mut self, cx: &mut Context, records: Records) {
        let begins = !self.is_in_lockstep() && self.needs_lockstep(cx, records);
        let Some(UnprovedRun {
            headers, lockstep, ..
        }) = &mut self.catch_up.unproved
        else {
            return;
        };
        if begins {
            *lockstep = Some(Lockstep::default());
        }
        if let Some(lockstep) = lockstep {
            super::request_bodies(cx, &mut lockstep.downloads, headers, &mut self.sources);
        }
    }

    /// Whether the run is well vouched for, and the seals that we can still expect would not prove it. A peer's claim to
    /// have come that far is unchecked, so its seal is expected only until it is overdue.
    fn needs_lockstep(&self, cx: &mut Context, records: Records) -> bool {
        let run = (self.catch_up.unproved.as_ref()).filter(|_| cx.can_follow_slots());
        let Some((run, last)) = run.and_then(|run| Some((run, run.headers.back()?))) else {
            return false;
        };
        let expected = match cx.is_due(run.seals_overdue_ms()) {
            true => NodeSet::EMPTY,
            false => cx.peers.at_least(last.sequence),
        };
        let view: &View = cx;
        let roster = view.roster();
        let sealers = records.seals.sealers(last, roster);
        let able = sealers | expected & roster.validators();
        (view.membership.is_blocking(&sealers) || roster.holds_a_quorum(&sealers))
            && !self.is_convinced_by(view, records.journal, &able)
    }

    /// A peer that we need may have got far along the run by pledges that we never had, or have lost. Its seal then proves the
    /// run up to its tip. Returns the furthest such ledger, once each time that the run's deadline is put off.
    pub(super) fn provable_part(&mut self, view: &View, records: Records) -> Option<u64> {
        let run = self.catch_up.unproved.as_mut()?;
        let looked_ms = &mut run.lockstep.as_mut()?.looked_until_ms;
        if std::mem::replace(looked_ms, run.until_ms) == run.until_ms {
            return None;
        }
        let far = view.tip() + view.windows(FAR_WINDOWS)..run.headers.back()?.sequence;
        let would_prove = |tip: &u64| {
            let sealers = view.peers.at_least(*tip) & view.roster().validators();
            self.is_convinced_by(view, records.journal, &sealers)
        };
        let tips = view.peers.tips().filter(|tip| far.contains(tip));
        tips.filter(would_prove).max()
    }

    /// `None` unless we are in lockstep.
    pub fn later_seals(&self, view: &View, seals: &SealBook) -> Option<LaterSeals> {
        let run = self
            .catch_up
            .unproved
            .as_ref()
            .filter(|run| run.lockstep.is_some())?;
        Some(LaterSeals {
            value: run.headers.front()?.value,
            sealers: seals.sealers(run.headers.back()?, view.roster()),
        })
    }

    /// The values of the slots after the tip, as far as the run goes that [`Recovery::later_seals`] speaks of.
    pub fn values_of_run(&self) -> impl ExactSizeIterator<Item = Hash> {
        let headers = self
            .catch_up
            .unproved
            .as_ref()
            .map(|run| run.headers.iter());
        headers.unwrap_or_default().map(|header| header.value)
    }

    /// Those who have sealed `slot` or the run's last header, if that slot is the next in lockstep.
    pub(in crate::recovery) fn lockstep_sealers(
        &self,
        view: &View,
        seals: &SealBook,
        slot: u64,
    ) -> NodeSet {
        let later = (slot == view.tip() + 1).then(|| self.later_seals(view, seals));
        later.flatten().map_or(NodeSet::EMPTY, |later| {
            later.sealers | seals.sealers_of_value(slot, later.value, view.roster())
        })
    }

    /// In lockstep, the ledger of this sequence if it was fetched ahead.
    pub fn lockstep_ledger(&self, sequence: u64) -> Option<&Ledger> {
        self.lockstep()?.downloads.ready(sequence)
    }
}
