//! Catching up from a snapshot, for a node that is far behind.
//!
//! Peers that are ahead are asked which snapshots they hold, and sign each. Those signatures prove a snapshot by the same
//! rule as seals prove a ledger. Its parts are then fetched from all who offered it. Once the store has them all, the
//! replica stops, and the next start goes on from the snapshot with the usual handshake.
//!
//! This is only ever a short cut. The replay goes on if no snapshot is proved, and resumes if its parts stop coming.

mod fetch;
mod search;
#[cfg(test)]
mod tests;

use trellis_ledger::PublicKey;
use trellis_ledger::snapshot::{Part, SealedSnapshot, Snapshot};
use trellis_ledger::trust::MapChange;

use self::fetch::{Fetch, Outcome};
use self::search::Search;
use super::Recovery;
use super::limits::{BETWEEN_SNAPSHOTS_MS, FAR_WINDOWS, SNAPSHOT_ASK_MS, SNAPSHOT_STALL_MS};
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;
use crate::{CatchUpStatus, Halt, Message, SnapshotOffer};

#[derive(Default)]
pub(super) struct SnapshotSync {
    /// Exists while some peer claims to be far ahead.
    search: Option<Search>,
    fetch: Option<Fetch>,
    /// After a fetch has stalled, the replay has the network to itself until then.
    paused_until_ms: u64,
    /// The replay waits until then, since a snapshot is likely to make it needless. This is set only once in a run, so
    /// that a liar who claims to be far ahead gains little.
    head_start_ms: Option<u64>,
    prefers_replay_until_ms: u64,
}

impl SnapshotSync {
    pub fn new(view: &View) -> SnapshotSync {
        let gaps = view.chain.history().gaps();
        if gaps.last().is_none_or(|gap| *gap.end() < view.tip()) {
            return SnapshotSync::default();
        }
        SnapshotSync {
            head_start_ms: Some(0),
            prefers_replay_until_ms: view.now.steady_ms + BETWEEN_SNAPSHOTS_MS,
            ..SnapshotSync::default()
        }
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        if let Some(fetch) = &mut self.fetch {
            fetch.forget_requests_to(peer);
        }
    }

    pub fn status(&self, view: &View) -> Option<CatchUpStatus> {
        Some(self.fetch.as_ref()?.status(view))
    }

    fn end_search(&mut self, cx: &mut Context) {
        if let Some(search) = self.search.take() {
            search.end(cx);
        }
    }
}

impl Recovery {
    pub(super) fn is_fetching_snapshot(&self) -> bool {
        self.snapshot.fetch.is_some()
    }

    /// Looks for a snapshot, or fetches it. Returns whether the replay must wait for that.
    pub fn step_snapshot(&mut self, cx: &mut Context, journal: &VoteJournal) -> bool {
        self.search_and_fetch(cx, journal);
        let head_start_ms = self.snapshot.head_start_ms;
        self.is_fetching_snapshot() || head_start_ms.is_some_and(|until_ms| !cx.is_due(until_ms))
    }

    fn search_and_fetch(&mut self, cx: &mut Context, journal: &VoteJournal) {
        let Some(schedule) = cx.chain.history().snapshot_schedule() else {
            return;
        };
        let sync = &mut self.snapshot;
        sync.fetch.take_if(|fetch| fetch.sequence() <= cx.tip());
        if sync
            .fetch
            .take_if(|fetch| fetch.has_stalled(cx.now, sync.search.as_ref(), &self.sources))
            .is_some()
        {
            tracing::warn!("the snapshot's parts stopped coming; replaying for now");
            sync.paused_until_ms = cx.now.steady_ms + SNAPSHOT_STALL_MS;
            sync.end_search(cx);
        }
        if sync.fetch.is_none() && cx.peers.highest() < cx.tip() + cx.windows(FAR_WINDOWS) {
            return sync.end_search(cx);
        }
        if cx.now.steady_ms < sync.paused_until_ms {
            return;
        }
        if cx.peers.highest() >= cx.tip().saturating_add(schedule.ledgers) {
            sync.head_start_ms
                .get_or_insert(cx.now.steady_ms + SNAPSHOT_ASK_MS);
        }
        let search = sync.search.get_or_insert_with(|| Search::new(cx));
        search.step(cx);
        // A near snapshot is worth fetching only if the replay is stuck, as when peers have skipped the next ledgers too.
        let (is_stuck, may_skip) = (
            search.is_tip_stuck(cx.now),
            sync.prefers_replay_until_ms <= cx.now.steady_ms,
        );
        let is_worthwhile =
            |it: &Snapshot| is_stuck || may_skip && schedule.is_far(cx.state.tip(), &it.header);
        if sync.fetch.is_none()
            && let Some(snapshot) = search.newest_proved(cx, journal, is_worthwhile)
        {
            tracing::info!(
                from = cx.tip(),
                to = snapshot.header.sequence,
                "fetching a snapshot"
            );
            sync.fetch = Some(Fetch::new(cx, snapshot));
        }
        if let Some(fetch) = &mut sync.fetch {
            fetch.step(cx, search, &mut self.sources);
        }
    }

    /// Signs the snapshots that we hold beyond `tip`, which is the asker's. A watcher signs too, as it seals: it may be a
    /// validator under the map that the asker has.
    pub(super) fn offer_snapshots(
        &self,
        cx: &mut Context,
        to: PublicKey,
        tip: u64,
    ) -> Result<(), Halt> {
        let held = cx.chain.history().snapshots().into_iter();
        let snapshots: Vec<SealedSnapshot> = held
            .filter(|snapshot| snapshot.header.sequence > tip)
            .map(|snapshot| SealedSnapshot::sign(cx.network, &cx.config.key, snapshot))
            .collect();
        if !snapshots.is_empty() {
            let at_your_tip = cx.chain.header(tip)?;
            let offer = SnapshotOffer {
                at_your_tip,
                snapshots,
            };
            cx.send(to, Message::Snapshots(Box::new(offer)));
        }
        Ok(())
    }

    pub(super) fn on_snapshots(
        &mut self,
        view: &View,
        from: PublicKey,
        offer: SnapshotOffer,
    ) -> Result<(), Halt> {
        // To skip ahead from one side of a fork to the other would hide the fork, and keep outputs of the wrong side.
        let rival = offer
            .at_your_tip
            .as_ref()
            .map(|theirs| view.chain.rival_of(theirs));
        if let Some(search) = &mut self.snapshot.search
            && rival.transpose()?.flatten().is_none()
        {
            search.on_offer(view, from, offer.snapshots);
        }
        Ok(())
    }

    pub(super) fn on_map_changes(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: &PublicKey,
        changes: &[MapChange],
    ) -> Result<(), Halt> {
        match &mut self.snapshot.search {
            Some(search) => search.on_map_changes(cx, journal, from, changes),
            None => Ok(()),
        }
    }

    /// Stops the replica once the snapshot is whole.
    pub(super) fn on_snapshot_part(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        sequence: u64,
        part: Part,
        bytes: Vec<u8>,
    ) -> Result<(), Halt> {
        // The store gives up a snapshot as soon as the tip reaches it.
        let is_meant = |fetch: &&mut Fetch| fetch.sequence() == sequence && cx.tip() < sequence;
        let SnapshotSync { fetch, search, .. } = &mut self.snapshot;
        let Some((fetch, search)) = fetch.as_mut().filter(is_meant).zip(search.as_mut()) else {
            return Ok(());
        };
        let followed_to = search.map_sequence(cx);
        match fetch.receive(cx, &mut self.sources, from, part, bytes, followed_to)? {
            Outcome::Unfinished => Ok(()),
            Outcome::PastAChange(change) => {
                search.must_follow_to(change);
                self.snapshot.fetch = None;
                Ok(())
            }
            Outcome::Stored => Err(Halt::SnapshotFetched(sequence)),
        }
    }
}
