//! Recovery. A node cannot tell an old disk from a current one, so every start goes the same way: ask a quorum how
//! far it has come and what it last heard from us, catch up, and only then vote and answer.

#[cfg(test)]
#[path = "tests/a_start_waits_for_a_quorum.rs"]
mod a_start_waits_for_a_quorum;
mod amnesia;
mod catch_up;
mod downloads;
mod fetched;
mod handshake;
mod limits;
#[cfg(test)]
#[path = "tests/no_peer_sets_the_pace.rs"]
mod no_peer_sets_the_pace;
mod proof;
mod repair;
#[cfg(test)]
#[path = "tests/seals_prove_only_what_they_must.rs"]
mod seals_prove_only_what_they_must;
mod snapshot;
mod sources;

use trellis_ledger::PublicKey;

use self::catch_up::CatchUp;
use self::handshake::Handshake;
use self::repair::Repair;
use self::snapshot::SnapshotSync;
use self::sources::Sources;
use crate::context::{Context, View};
use crate::{HistoryRequest, Now};

pub(crate) use catch_up::{LaterSeals, ReplayBudget, Replayable, SealsWanted};
pub use fetched::Fetched;
pub(crate) use proof::Records;

pub(crate) struct Recovery {
    handshake: Handshake,
    catch_up: CatchUp,
    snapshot: SnapshotSync,
    repair: Repair,
    sources: Sources,
    /// Passes over those whose headers went unproved. That may be no fault of theirs, so they are still asked for all else.
    header_sources: Sources,
    /// What [`Recovery::slot_to_override`] gave when the operator was last told.
    advice_logged: Option<Option<u64>>,
}

impl Recovery {
    pub fn new(cx: &mut Context) -> Recovery {
        Recovery {
            handshake: Handshake::new(cx.rng.next_hash(), cx.now),
            catch_up: CatchUp::default(),
            snapshot: SnapshotSync::new(cx),
            repair: Repair::default(),
            sources: Sources::default(),
            header_sources: Sources::default(),
            advice_logged: None,
        }
    }

    pub fn on_link_down(&mut self, peer: &PublicKey) {
        self.catch_up.forget_requests_to(peer);
        self.snapshot.forget_requests_to(peer);
        self.repair.forget_requests_to(peer);
    }

    /// `from` does not hold what we asked for, or is too busy.
    pub fn on_unavailable(&mut self, view: &View, from: PublicKey, request: HistoryRequest) {
        if let HistoryRequest::SnapshotPart { .. } | HistoryRequest::MapChanges { .. } = request {
            self.snapshot.forget_requests_to(&from);
        } else if !self.repair.refused(&from, request) {
            self.catch_up.forget_requests_to(&from);
        }
        self.sources.rest(view.now, from);
    }

    /// Chunks of the genesis and damaged ledgers that we are fetching.
    pub fn missing_pieces(&self) -> u64 {
        self.repair.pieces_left()
    }

    /// The peers that we do not ask for history for now, and why.
    pub fn passed_over(&self, now: Now) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let for_headers = self.header_sources.passed_over(now);
        self.sources.passed_over(now).chain(for_headers)
    }
}
