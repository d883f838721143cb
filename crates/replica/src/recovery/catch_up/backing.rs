//! Proving a run of headers whose last has too few seals, by a commit certificate.
//!
//! The value of a ledger that changes the map names its own header, and most others name the header one window before. So a
//! run is proved up to a change, or else up to a window before its end. Lockstep needs no such proof, but only a voter of
//! the run's map can count on that. A node whose key comes in with the run's last ledger has no other way.
//!
//! Peers may have pruned the certificates at the end of a long run. It then grows until it reaches one that they still have.

use trellis_ledger::{Commit, Header, MAX_WINDOW, PublicKey};
use trellis_quorum::NodeSet;

use super::UnprovedRun;
use crate::common::commits;
use crate::common::seal_book::SealBook;
use crate::context::{Context, View};
use crate::recovery::Recovery;
use crate::recovery::limits::{HEADERS_TIMEOUT_MS, MAX_RUN_HEADERS};
use crate::recovery::proof::{Records, include_an_honest_node};
use crate::wire::history::MAX_HEADERS;
use crate::{Halt, HistoryRequest, Message};

/// A header of the run that a quorum's verified votes show to be true.
#[derive(Clone, Copy)]
pub(super) struct Committed {
    pub sequence: u64,
    pub voters: NodeSet,
}

#[derive(Default)]
pub(super) struct Backing {
    /// The run's deadline when we last asked for a commit. We ask again whenever it is put off.
    asked_until_ms: u64,
    pub committed: Option<Committed>,
    /// Whether we have asked the run's peer for the headers that follow it.
    pub wants_more: bool,
    /// How far a commit, or the seals of later keys, have made up for missing seals.
    pub proved: Option<u64>,
}

impl UnprovedRun {
    fn ask_for_commit(&mut self, cx: &mut Context, last: u64, sealers: NodeSet) {
        if cx.is_due(self.seals_overdue_ms())
            && std::mem::replace(&mut self.backing.asked_until_ms, self.until_ms) != self.until_ms
            && !commits::request(cx, sealers, last)
        {
            cx.send(self.peer, Message::WantCommits(last));
        }
    }

    /// Once a commit is overdue too, if the peer had no room for more. Only a run that an honest node has sealed may grow.
    fn should_grow(&self, cx: &mut Context, last: &Header, sealers: NodeSet) -> bool {
        let count = self.headers.len();
        count.is_multiple_of(MAX_HEADERS)
            && count < MAX_RUN_HEADERS
            && last.trust_map == cx.roster().hash()
            && !self.backing.wants_more
            && cx.is_due(self.until_ms.saturating_sub(HEADERS_TIMEOUT_MS / 8))
            && include_an_honest_node(cx, cx.roster(), &sealers)
    }

    /// The ledger of the run whose header the value of `commit` names. One from early in the run would let a liar set our pace.
    fn named_by(&self, view: &View, commit: &Commit) -> Option<u64> {
        let mut newest = self.headers.iter().rev().take(MAX_WINDOW as usize);
        let place = self.headers.len() - 1 - newest.position(|it| *it == commit.header)?;
        if commit.names_its_header() {
            return Some(commit.header.sequence);
        }
        let earlier = &self.headers[place.checked_sub(view.window() as usize)?];
        commit.names_earlier(earlier).then_some(earlier.sequence)
    }
}

impl Recovery {
    /// Asks for a commit once seals are overdue, and judges the run when that is in.
    pub fn step_backing(&mut self, cx: &mut Context, records: Records) {
        let Some(run) = &mut self.catch_up.unproved else {
            return;
        };
        let Some(last) = run.headers.back().cloned() else {
            return;
        };
        // Lockstep may have taken us as far.
        run.backing.committed.take_if(|it| it.sequence <= cx.tip());
        let sealers = records.seals.sealers(&last, cx.roster());
        if let Some(Committed { sequence, voters }) = run.backing.committed {
            if self.is_convinced_by(cx, records.journal, &(sealers | voters))
                && let Some(run) = &mut self.catch_up.unproved
            {
                run.backing.proved = run.backing.proved.max(Some(sequence));
            }
        } else {
            run.ask_for_commit(cx, last.sequence, sealers);
            if run.should_grow(cx, &last, sealers) {
                run.backing.wants_more = true;
                run.until_ms = cx.now.steady_ms + HEADERS_TIMEOUT_MS;
                self.catch_up.asked_ms = cx.now.steady_ms;
                let from = last.sequence + 1;
                let request = match self.sources.downlink.is_slow(cx.now) {
                    true => HistoryRequest::HeaderRun { from },
                    false => HistoryRequest::Headers { from },
                };
                cx.send(run.peer, Message::HistoryRequest(request));
            }
        }
    }

    pub fn on_commits(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        offered: &[Commit],
        seals: &SealBook,
    ) -> Result<(), Halt> {
        let run = self.catch_up.unproved.as_mut();
        let Some((run, commit)) =
            (run.filter(|it| it.backing.asked_until_ms > 0)).zip(offered.first())
        else {
            return Ok(());
        };
        let (known, roster) = (run.backing.committed, cx.membership.roster.clone());
        let sealers = seals.sealers(&commit.header, &roster);
        let is_recent = |sequence: &u64| known.is_none_or(|it| it.sequence <= *sequence);
        if let Some(sequence) = run.named_by(cx, commit).filter(is_recent)
            && let Some(voters) = commits::voters(cx, from, &roster, commit, sealers)
            // A liar may leave out every attestation that the seals make up for, so the first to come is not the last word.
            && known.is_none_or(|it| it.sequence < sequence || it.voters.len() < voters.len())
        {
            run.backing.committed = Some(Committed { sequence, voters });
            if commit.names_its_header() {
                // Whoever comes from this map after us needs the same proof.
                cx.disk
                    .keep_commits(sequence, std::slice::from_ref(commit))?;
            }
        }
        Ok(())
    }

    /// Whether the run is proved up to ledger `sequence` in spite of its missing seals.
    pub(in crate::recovery) fn is_backed(&self, sequence: u64) -> bool {
        let run = self.catch_up.unproved.as_ref();
        run.is_some_and(|run| run.backing.proved == Some(sequence))
    }
}
