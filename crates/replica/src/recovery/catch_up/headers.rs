//! Getting a run of headers from one peer, and proving it by the seals on its last.

use std::collections::{BTreeSet, VecDeque};

use trellis_ledger::{Hash, Header, PublicKey};
use trellis_quorum::NodeSet;

use super::{Beginning, UnprovedRun};
use crate::Message;
use crate::common::progress::SlotProgress;
use crate::common::seal_book::SealBook;
use crate::context::{Context, View};
use crate::recovery::Recovery;
use crate::recovery::downloads::Downloads;
use crate::recovery::limits::{FAR_WINDOWS, HEADERS_TIMEOUT_MS, SLOT_PATIENCE_MS};
use crate::recovery::proof::Records;
use crate::wire::history::MAX_HEADERS;

/// Peers should be asked for their seals on the ledger of this sequence.
pub(crate) struct SealsWanted(pub u64);

/// Whether `headers` are no more than a reply may have, follow from `first`, and all closed under the map of our tip.
fn follow_from(first: &Header, headers: &[Header], view: &View) -> bool {
    let mut pairs = [first].into_iter().chain(headers).zip(headers);
    headers.len() <= MAX_HEADERS
        && pairs.all(|(parent, header)| {
            header.sequence == parent.sequence + 1
                && header.parent == parent.hash()
                && parent.trust_map == view.state.tip().trust_map
        })
}

impl UnprovedRun {
    /// Returns the run's new last header, if `more` follow from its old one.
    fn grow(&mut self, view: &View, more: Vec<Header>) -> Option<Header> {
        let last = more.last()?.clone();
        follow_from(self.headers.back()?, &more, view).then(|| {
            self.headers.extend(more);
            self.until_ms = view.now.steady_ms + HEADERS_TIMEOUT_MS;
            (self.backing, self.later_keys) = Default::default();
            last
        })
    }
}

impl Recovery {
    /// Asks a peer for headers if we seem to be behind, and gives up on a run that was not proved in time. A run that
    /// seals cannot prove may be followed in lockstep.
    pub fn step_headers(
        &mut self,
        cx: &mut Context,
        records: Records,
        slot: SlotProgress,
        is_left_behind: bool,
    ) -> Vec<SealsWanted> {
        self.time_unproved_headers(cx);
        let wanted = self.expire_run(cx);
        if self.catch_up.unproved.is_none()
            && (self.is_trailing() || self.needs_headers(cx, slot, is_left_behind))
        {
            self.ask_for_headers(cx);
        }
        // The summaries of lockstep would fill a thin link. If that is the only way on, trailing soon ends.
        if !self.is_trailing() {
            self.step_lockstep(cx, records);
        } else if let Some(run) = &mut self.catch_up.unproved
            && let Some(early) = &mut run.early
        {
            super::request_bodies(cx, early, &run.headers, &mut self.sources);
        }
        let part = self.provable_part(cx, records).map(SealsWanted);
        part.into_iter().chain(wanted).collect()
    }

    /// A liar's headers may never be proved, and nobody's are during a cut. Neither shows that no proof exists.
    fn time_unproved_headers(&mut self, view: &View) {
        let catch_up = &mut self.catch_up;
        let run = (catch_up.unproved.as_ref()).filter(|run| !run.headers.is_empty());
        let sender = run.and_then(|run| view.roster().id(&run.peer));
        let senders = catch_up.header_senders | sender.into_iter().collect();
        catch_up.header_senders = senders;
        if senders.is_empty() || view.hears_no_slice() {
            catch_up.first_run_ms = None;
        } else if !view.could_all_lie(senders)
            || view.could_all_lie(view.peers.at_least(view.tip() + 1) - senders)
        {
            catch_up.first_run_ms.get_or_insert(view.now.steady_ms);
        }
    }

    /// A run has a time in which to be proved, and more for as long as it serves for lockstep.
    fn expire_run(&mut self, cx: &mut Context) -> Option<SealsWanted> {
        let (asked_ms, downlink) = (self.catch_up.asked_ms, &mut self.sources.downlink);
        // Headers that are still arriving may get more time.
        let awaits_headers =
            |run: &&mut UnprovedRun| run.headers.is_empty() || run.backing.wants_more;
        if let Some(run) = self.catch_up.unproved.as_mut().filter(awaits_headers) {
            downlink.gives_up(cx.now, run.peer, asked_ms, &mut run.until_ms);
        }
        let mut run = self
            .catch_up
            .unproved
            .take_if(|run| cx.is_due(run.until_ms))?;
        match (&mut run.lockstep, run.headers.back()) {
            (Some(lockstep), Some(last)) if lockstep.has_moved => {
                // Those whom we need may have got there by now.
                let wanted = SealsWanted(last.sequence);
                lockstep.has_moved = false;
                run.until_ms = cx.now.steady_ms + HEADERS_TIMEOUT_MS;
                self.catch_up.unproved = Some(run);
                return Some(wanted);
            }
            (Some(_), _) => self.sources.rest(cx.now, run.peer),
            (None, Some(_)) => self.header_sources.pass_over(
                cx.now,
                run.peer,
                "it sent no headers that seals would prove",
            ),
            (None, None) => {
                self.sources.timed_out(cx.now, run.peer);
                (self.sources).pass_over(cx.now, run.peer, "it sent no headers");
            }
        }
        self.catch_up.step_back = (2 * self.catch_up.step_back).clamp(1, MAX_HEADERS);
        None
    }

    fn needs_headers(
        &mut self,
        cx: &mut Context,
        slot: SlotProgress,
        is_left_behind: bool,
    ) -> bool {
        if cx.peers.highest() <= cx.tip() {
            self.catch_up.behind_since_ms = None;
            return false;
        }
        let since_ms = *self
            .catch_up
            .behind_since_ms
            .get_or_insert(cx.now.steady_ms);
        // One peer's claim is worth acting on only when our own slot is getting nowhere, since it may be a lie.
        let is_stuck = !slot.is_decided && cx.is_due(since_ms.max(slot.due_ms) + SLOT_PATIENCE_MS);
        let is_far_behind = cx.is_behind_by(FAR_WINDOWS) || self.needs_link_for_history(cx);
        is_stuck || is_far_behind || is_left_behind || !cx.can_follow_slots()
    }

    fn ask_for_headers(&mut self, cx: &mut Context) {
        // A node that trails hears of its peers' tips only once a second.
        let reached = match self.is_trailing() {
            true => cx.tip().saturating_sub(cx.windows(FAR_WINDOWS)),
            false => cx.tip() + 1,
        };
        let candidates = self.sources.candidates(cx.now, cx.peers, reached);
        let candidates = self.header_sources.usable(cx.now, candidates.into_iter());
        let probed = self.probed_peer().filter(|it| candidates.contains(it));
        if let Some(peer) = probed.or_else(|| cx.rng.pick(&candidates)) {
            let until_ms = (self.sources).backed_off_ms(cx.now, &peer, HEADERS_TIMEOUT_MS);
            let request = self.headers_wanted(cx, &peer);
            self.catch_up.newer_set = None;
            self.catch_up.asked_ms = cx.now.steady_ms;
            self.catch_up.owing_headers.insert(peer);
            self.catch_up.unproved = Some(UnprovedRun {
                peer,
                until_ms,
                headers: VecDeque::new(),
                lockstep: None,
                early: None,
                backing: Default::default(),
                later_keys: Default::default(),
            });
            cx.send(peer, Message::HistoryRequest(request));
            cx.wake_at(until_ms);
        }
    }

    pub fn awaits_headers_from(&self, peer: &PublicKey) -> bool {
        let is_growing = |run: &UnprovedRun| run.peer == *peer && run.backing.wants_more;
        self.catch_up.owing_headers.contains(peer)
            || self.catch_up.unproved.as_ref().is_some_and(is_growing)
    }

    /// Returns the last header, if the run is one that we asked for and follows from our tip. Seals on it will prove it.
    pub fn on_headers(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        mut headers: Vec<Header>,
    ) -> Option<Header> {
        if let Some(run) = &mut self.catch_up.unproved
            && run.peer == from
            && run.backing.wants_more
        {
            return run.grow(cx, headers);
        }
        let has_a_run =
            (self.catch_up.unproved.as_ref()).is_some_and(|run| !run.headers.is_empty());
        if !self.catch_up.owing_headers.remove(&from) || has_a_run || self.is_replaying() {
            return None;
        }
        if (self.catch_up.unproved.take_if(|run| run.peer == from)).is_some() {
            self.measure_link(cx, &from, headers.len());
        }
        let tip = cx.state.tip();
        // The open slot may have closed since we asked.
        headers.retain(|header| header.sequence > tip.sequence);
        let last = headers.last()?.clone();
        if headers[0].parent != tip.hash() {
            // One of us may be on a fork, which the seals on its version of our tip would prove.
            cx.send(from, Message::WantSeals(tip.sequence));
        }
        if !follow_from(tip, &headers, cx) {
            self.sources
                .pass_over(cx.now, from, "its headers do not follow from ours");
            return None;
        }
        self.note_newest(cx, last.sequence);
        let until_ms = cx.now.steady_ms + HEADERS_TIMEOUT_MS;
        self.catch_up.unproved = Some(UnprovedRun {
            peer: from,
            until_ms,
            headers: headers.into(),
            lockstep: None,
            early: self.is_trailing().then(|| Downloads::only_from(from)),
            backing: Default::default(),
            later_keys: Default::default(),
        });
        Some(last)
    }

    /// Seals reach the disk after their ledger, so after a blackout the newest ledgers may never get enough. With each
    /// run that fails, we therefore also try a header twice as far before the run's `last`, and then begin again.
    pub fn earlier_to_prove(&mut self, view: &View, last: u64) -> Option<u64> {
        let step_back = &mut self.catch_up.step_back;
        if *step_back as u64 >= last.saturating_sub(view.tip()) {
            *step_back = 0;
        }
        (*step_back > 0).then(|| last - *step_back as u64)
    }

    /// Begins to replay as much of the run as seals prove. Returns whether that is any.
    pub fn replay_if_proved(&mut self, view: &View, records: Records) -> bool {
        let count = self.proved_count(view, records);
        count
            .inspect(|count| self.begin_replay(view, *count))
            .is_some()
    }

    /// How many of the run's headers are proved, if any are.
    pub(in crate::recovery) fn proved_count(&self, view: &View, records: Records) -> Option<usize> {
        let is_fallback =
            |run: &UnprovedRun| run.lockstep.as_ref().is_some_and(|it| it.is_fallback);
        let run = (self.catch_up.unproved.as_ref()).filter(|run| !is_fallback(run))?;
        let headers = &run.headers;
        let remembered = records.journal.closed_after(view.tip());
        let ends = records.seals.proving().iter().chain(remembered);
        let ends = ends.chain(&run.backing.proved);
        let counts = ends.map(|end| end.saturating_sub(view.tip()) as usize);
        let counts = BTreeSet::from_iter(counts.filter(|it| (1..=headers.len()).contains(it)));
        // A seal vouches for all the ancestors of its header. So peers that stopped at different ledgers, and hold no
        // seals but their own, still prove the earliest of those together.
        let mut sealers = NodeSet::EMPTY;
        counts.into_iter().rev().find(|count| {
            sealers = sealers | records.seals.sealers(&headers[count - 1], view.roster());
            self.is_proved(view, records.journal, headers, *count, sealers)
        })
    }

    /// Those who have sealed some header of the run, if that gives the slot after the tip this `value`.
    pub(in crate::recovery) fn sealers_of_run(
        &self,
        view: &View,
        seals: &SealBook,
        value: Hash,
    ) -> NodeSet {
        let Some(UnprovedRun { headers, .. }) = &self.catch_up.unproved else {
            return NodeSet::EMPTY;
        };
        if headers.front().is_none_or(|first| first.value != value) {
            return NodeSet::EMPTY;
        }
        let header_at = |end: &u64| headers.get(end.checked_sub(view.tip() + 1)? as usize);
        let sealed = seals.proving().iter().filter_map(header_at);
        sealed.fold(NodeSet::EMPTY, |all, it| {
            all | seals.sealers(it, view.roster())
        })
    }

    /// Begins to replay the first `count` of the run's headers.
    pub(in crate::recovery) fn begin_replay(&mut self, view: &View, count: usize) {
        let catch_up = &mut self.catch_up;
        let Some(UnprovedRun {
            mut headers,
            lockstep,
            early,
            ..
        }) = catch_up.unproved.take()
        else {
            return;
        };
        let (tip, is_whole) = (view.tip(), count == headers.len());
        tracing::info!(
            from = tip + 1,
            to = tip + count as u64,
            "fetching ledgers that we missed"
        );
        catch_up.began.get_or_insert(Beginning {
            tip,
            at_ms: view.now.steady_ms,
        });
        headers.truncate(count);
        catch_up.proved = headers;
        // What was fetched ahead for a longer run must not be replayed with this one.
        catch_up.downloads = (lockstep.map(|lockstep| lockstep.downloads))
            .or(early.map(Downloads::opened_to_all))
            .filter(|_| is_whole)
            .unwrap_or_default();
    }
}
