//! Catching up: first a run of headers, proved by seals on its last, and then their bodies from many peers at once.
//!
//! A run ends where the trust map changes, so each is proved under the map that we already trust. That is how a node
//! that was away walks forward to the current map.

mod backing;
mod headers;
mod later_keys;
mod lockstep;
mod newer_set;
mod probe;
mod replay;
mod trailing;

use std::collections::{BTreeSet, VecDeque};

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Header, Ledger, PublicKey};
use trellis_quorum::NodeSet;

use self::backing::Backing;
use self::later_keys::{LaterKeys, LinkedAhead};
use self::lockstep::Lockstep;
use self::trailing::Trailing;
use super::Recovery;
use super::downloads::Downloads;
use super::limits::{FAR_WINDOWS, HEADERS_TIMEOUT_MS};
use super::sources::Sources;
use crate::context::{Context, View};
use crate::{CatchUpStatus, LedgerBody, Message};

pub(crate) use headers::SealsWanted;
pub(super) use later_keys::send_later_edits;
pub(crate) use later_keys::{SuccessorsWanted, later_changes_of_keys};
pub(crate) use lockstep::LaterSeals;
pub(crate) use replay::{ReplayBudget, Replayable};

/// A run of headers that seals have not proved yet, and the peer that we asked for it.
struct UnprovedRun {
    peer: PublicKey,
    until_ms: u64,
    /// They follow from our tip. There are none until the peer has answered.
    headers: VecDeque<Header>,
    lockstep: Option<Lockstep>,
    /// A node that trails fetches the bodies while it waits for the seals.
    early: Option<Downloads>,
    backing: Backing,
    later_keys: LaterKeys,
}

impl UnprovedRun {
    /// From then on we try other ways, while the run still has half of its time.
    fn seals_overdue_ms(&self) -> u64 {
        self.until_ms.saturating_sub(HEADERS_TIMEOUT_MS / 2)
    }
}

/// Where and when a catching up began, for estimating how long it will take.
#[derive(Clone, Copy)]
struct Beginning {
    tip: u64,
    at_ms: u64,
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// Since when some peer has claimed to be past our tip.
    behind_since_ms: Option<u64>,
    unproved: Option<UnprovedRun>,
    /// Those who have sent us headers that follow from our tip.
    header_senders: NodeSet,
    /// Since when we have had such headers from an honest peer, in one run or another, and have not been cut off.
    first_run_ms: Option<u64>,
    /// The peers that were asked for headers and have sent none since. A late answer is as good as any.
    owing_headers: BTreeSet<PublicKey>,
    /// When we last asked for headers.
    asked_ms: u64,
    /// The quorum set that our firm has chosen since our tip, by a signed edit that the run's peer has shown us.
    newer_set: Option<NamedQuorumSet>,
    linked_ahead: Option<LinkedAhead>,
    /// How far before its last header a run is also tried. See [`Recovery::earlier_to_prove`].
    step_back: usize,
    /// The headers after our tip that seals have proved.
    proved: VecDeque<Header>,
    downloads: Downloads,
    /// Since when the replay has been at this tip.
    replaying_since_ms: Option<u64>,
    began: Option<Beginning>,
    trailing: Trailing,
    /// When we may next end links to drop their backlog.
    next_relink_ms: u64,
}

impl CatchUp {
    /// The headers whose bodies are being fetched, and the fetching.
    fn active_downloads(&mut self) -> (&VecDeque<Header>, &mut Downloads) {
        match &mut self.unproved {
            Some(UnprovedRun {
                headers,
                lockstep: Some(lockstep),
                ..
            }) => (headers, &mut lockstep.downloads),
            Some(UnprovedRun {
                headers,
                early: Some(early),
                ..
            }) => (headers, early),
            _ => (&self.proved, &mut self.downloads),
        }
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        self.unproved.take_if(|run| run.peer == *peer);
        self.owing_headers.remove(peer);
        let (_, downloads) = self.active_downloads();
        downloads.forget_requests_to(peer);
    }
}

impl Recovery {
    /// Whether seals have proved the ledgers after our tip, so that we apply them without taking part in their slots.
    pub fn is_replaying(&self) -> bool {
        !self.catch_up.proved.is_empty()
    }

    /// Since when we have been trying to prove the headers after our tip, unless a snapshot is taking us past them.
    pub(super) fn unproved_since_ms(&self) -> Option<u64> {
        (self.catch_up.first_run_ms).filter(|_| !self.is_fetching_snapshot())
    }

    /// Whether we are far behind, and history is slow to come. Whatever else peers send would only hold it up.
    pub fn needs_link_for_history(&self, view: &View) -> bool {
        let far = view.tip() + view.windows(FAR_WINDOWS);
        self.sources.downlink.is_slow(view.now) && view.can_believe(view.peers.at_least(far))
    }

    /// Whether that holds, and a run of headers or its seals are still on their way, so that the open slot can wait.
    pub fn needs_link_for_headers(&self, view: &View) -> bool {
        let is_coming = |run: &UnprovedRun| {
            run.headers.is_empty()
                || run.lockstep.is_none() && view.now.steady_ms < run.seals_overdue_ms()
        };
        self.needs_link_for_history(view) && self.catch_up.unproved.as_ref().is_some_and(is_coming)
    }

    /// The tip has moved on by one ledger, by whichever way.
    pub fn on_ledger(&mut self, tip: &Header) {
        let catch_up = &mut self.catch_up;
        catch_up.behind_since_ms = None;
        (catch_up.header_senders, catch_up.first_run_ms) = (NodeSet::EMPTY, None);
        catch_up.replaying_since_ms = None;
        catch_up.step_back = 0;
        catch_up.proved.pop_front_if(|header| header == tip);
        catch_up.downloads.pass(tip.sequence);
        if catch_up.proved.is_empty() {
            catch_up.downloads.clear();
        }
        // Headers that were not yet proved can still be, if they go on from the new tip under the same map.
        if let Some(run) = catch_up
            .unproved
            .as_mut()
            .filter(|run| !run.headers.is_empty())
            && (run.headers.pop_front().as_ref() != Some(tip) || run.headers.is_empty())
        {
            catch_up.unproved = None;
        }
        if let Some(early) = catch_up
            .unproved
            .as_mut()
            .and_then(|run| run.early.as_mut())
        {
            early.pass(tip.sequence);
        }
        if let Some(lockstep) = catch_up
            .unproved
            .as_mut()
            .and_then(|run| run.lockstep.as_mut())
        {
            lockstep.downloads.pass(tip.sequence);
            lockstep.has_moved = true;
        }
    }

    /// Ledgers from a peer's history.
    pub(super) fn on_ledgers(&mut self, view: &View, from: PublicKey, ledgers: Vec<Ledger>) {
        let (headers, downloads) = self.catch_up.active_downloads();
        downloads.receive(view.now, from, ledgers, headers, &mut self.sources);
    }

    /// The same without their headers. Those whose headers we no longer hold, or not yet, are of no use.
    pub(super) fn on_bodies(
        &mut self,
        view: &View,
        from: PublicKey,
        first: u64,
        bodies: Vec<LedgerBody>,
    ) {
        let (headers, _) = self.catch_up.active_downloads();
        let with_header = |(sequence, body): (u64, LedgerBody)| {
            let place = sequence.checked_sub(headers.front()?.sequence)?;
            Some(body.under(headers.get(usize::try_from(place).ok()?)?.clone()))
        };
        let ledgers = (first..=u64::MAX).zip(bodies).filter_map(with_header);
        let ledgers = ledgers.collect();
        self.on_ledgers(view, from, ledgers);
    }

    pub(super) fn catch_up_status(&self, view: &View) -> Option<CatchUpStatus> {
        if let Some(status) = self.snapshot.status(view) {
            return Some(status);
        }
        let began = self
            .catch_up
            .began
            .filter(|_| self.is_replaying() || view.is_behind_by(FAR_WINDOWS))?;
        let target = self
            .catch_up
            .proved
            .back()
            .map_or(view.tip() + view.windows(FAR_WINDOWS), |header| {
                header.sequence
            });
        let left_ms = ((view.now.steady_ms - began.at_ms) * (target - view.tip()))
            .checked_div(view.tip() - began.tip);
        Some(CatchUpStatus {
            from: began.tip,
            target,
            left_ms,
            snapshot: None,
        })
    }
}

/// Sends the requests that are due for the bodies of `headers`.
fn request_bodies(
    cx: &mut Context,
    downloads: &mut Downloads,
    headers: &VecDeque<Header>,
    sources: &mut Sources,
) {
    let (now, peers) = (cx.now, cx.peers);
    for (peer, request) in downloads.requests(now, headers, peers, sources, cx.rng) {
        cx.send(peer, Message::HistoryRequest(request));
    }
    cx.wake_at(downloads.next_timeout_ms(now));
}
