//! Recovery. A node cannot tell an old disk from a current one, so every start goes the same way: ask a quorum how
//! far it has come and what it last heard from us, catch up, and only then vote and answer.

#[cfg(test)]
#[path = "tests/a_start_waits_for_a_quorum.rs"]
mod a_start_waits_for_a_quorum;
mod amnesia;
mod body_sizes;
mod catch_up;
mod downlink;
mod downloads;
mod handshake;
mod left_out;
#[cfg(test)]
#[path = "tests/liars_cannot_pass_for_a_thin_link.rs"]
mod liars_cannot_pass_for_a_thin_link;
mod limits;
#[cfg(test)]
#[path = "tests/no_peer_sets_the_pace.rs"]
mod no_peer_sets_the_pace;
mod overriding;
mod proof;
mod relaying;
mod repair;
mod resolver;
#[cfg(test)]
#[path = "tests/seals_prove_only_what_they_must.rs"]
mod seals_prove_only_what_they_must;
mod snapshot;
mod sources;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use self::catch_up::CatchUp;
use self::handshake::Handshake;
use self::left_out::LeftOut;
use self::relaying::Relaying;
use self::repair::Repair;
use self::snapshot::SnapshotSync;
use self::sources::Sources;
use crate::common::progress::SlotProgress;
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;
use crate::{CatchUpStatus, Effect, Halt, HistoryReply, HistoryRequest, JournalEntry, Message};

pub(crate) use catch_up::{
    LaterSeals, ReplayBudget, Replayable, SealsWanted, SuccessorsWanted, later_changes_of_keys,
};
pub(crate) use overriding::Advice;
pub(crate) use proof::Records;

pub(crate) struct Recovery {
    handshake: Handshake,
    relaying: Relaying,
    catch_up: CatchUp,
    snapshot: SnapshotSync,
    repair: Repair,
    left_out: LeftOut,
    sources: Sources,
    /// Passes over those whose headers went unproved. That may be no fault of theirs, so they are still asked for all else.
    header_sources: Sources,
    /// Since when we have had amnesia, with nothing left to fetch that could end it.
    unfenced_since_ms: Option<u64>,
    /// Since when some peer has claimed the slot after the tip, and we have held its commit certificate.
    closed_elsewhere_ms: Option<u64>,
    /// The last ledger that seals have shown to be closed, while amnesia kept us silent.
    sealed_up_to: u64,
    /// What the operator was last told, and when that was.
    advice_logged: Option<(Advice, u64)>,
}

impl Recovery {
    pub fn new(cx: &mut Context) -> Recovery {
        Recovery {
            handshake: Handshake::new(cx.rng.next_hash(), cx.now),
            relaying: Relaying::default(),
            catch_up: CatchUp::default(),
            snapshot: SnapshotSync::new(cx),
            repair: Repair::new(),
            left_out: LeftOut::default(),
            sources: Sources::default(),
            header_sources: Sources::default(),
            unfenced_since_ms: None,
            closed_elsewhere_ms: None,
            sealed_up_to: 0,
            advice_logged: None,
        }
    }

    pub fn on_link_down(&mut self, peer: &PublicKey) {
        self.catch_up.forget_requests_to(peer);
        self.snapshot.forget_requests_to(peer);
        self.repair.resolver.forget_requests_to(peer);
    }

    pub fn on_history_arriving(&mut self, view: &View, peer: PublicKey) {
        self.sources.downlink.weigh_failures(view);
        self.sources.downlink.on_bytes(view.now, peer);
    }

    pub fn on_history_arrived(&mut self, view: &View, peer: &PublicKey, reply: &HistoryReply) {
        if self.sources.downlink.is_slow(view.now) {
            let bytes = borsh::object_length(reply).unwrap_or_default();
            self.sources.downlink.count(view.now, bytes as u64);
        }
        // Short replies are never slow to arrive, but on a thin link others queue behind them all the same.
        if self.sources.downlink.is_thin(view.now) && !matches!(reply, HistoryReply::Unavailable(_))
        {
            self.sources.downlink.weigh_failures(view);
            self.sources.downlink.on_short_reply(view.now);
        }
        // One ledger alone may answer an open slot's request, with the long reply still to come.
        if !matches!(reply, HistoryReply::Ledgers(ledgers) if ledgers.len() == 1) {
            self.sources.downlink.on_reply(peer);
        }
    }

    /// Takes a message of the handshake, of history or of snapshots. Returns what the journal must record, if anything.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: PublicKey,
        message: Message,
    ) -> Result<Vec<JournalEntry>, Halt> {
        match message {
            Message::RecoveryRequest {
                requester,
                nonce,
                unreached,
            } => self.on_request(cx, journal, from, requester, nonce, &unreached),
            Message::RecoveryResponse(response) => {
                return Ok(self.on_response(cx, journal, &from, *response));
            }
            Message::HistoryRequest(request) => {
                if let HistoryRequest::Headers { from: next }
                | HistoryRequest::HeaderRun { from: next } = request
                {
                    self.send_newer_set(cx, from, next);
                }
                cx.emit(Effect::Serve { to: from, request });
            }
            Message::HistoryReply(reply) => self.on_history(cx, journal, from, *reply)?,
            Message::WantSnapshots { tip } => self.offer_snapshots(cx, from, tip)?,
            Message::Snapshots(offer) => self.on_snapshots(cx, from, *offer)?,
            Message::NewerSet(signed) => self.on_newer_set(cx, &from, *signed),
            Message::WantLaterEdits { tip } => catch_up::send_later_edits(cx, from, tip)?,
            Message::LaterEdits(edits) => self.on_later_edits(cx, &from, &edits),
            _ => {}
        }
        Ok(Vec::new())
    }

    fn on_history(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: PublicKey,
        reply: HistoryReply,
    ) -> Result<(), Halt> {
        match reply {
            HistoryReply::Ledgers(ledgers) => {
                if let [ledger] = &ledgers[..] {
                    self.on_old_ledger(cx, from, ledger)?;
                }
                self.on_ledgers(cx, from, ledgers);
            }
            HistoryReply::Bodies {
                from: first,
                bodies,
            } => self.on_bodies(cx, from, first, bodies),
            HistoryReply::Unavailable(request) => self.on_unavailable(cx, from, request),
            HistoryReply::GenesisChunk(index, outputs) => {
                self.on_chunk(cx, from, index, &outputs)?
            }
            HistoryReply::EarlierLedgers(ledgers) => self.on_earlier_ledgers(cx, from, &ledgers)?,
            HistoryReply::MapChanges(changes) => {
                self.on_map_changes(cx, journal, &from, &changes)?
            }
            HistoryReply::SnapshotPart {
                sequence,
                part,
                bytes,
            } => self.on_snapshot_part(cx, from, sequence, part, bytes)?,
            // Headers come with seals, so the router passes them to [`Recovery::on_headers`] itself.
            HistoryReply::Headers { .. }
            | HistoryReply::HeaderRun { .. }
            | HistoryReply::Genesis(_) => {}
        }
        Ok(())
    }

    /// `from` does not hold what we asked for, or is too busy.
    fn on_unavailable(&mut self, view: &View, from: PublicKey, request: HistoryRequest) {
        if self.left_out.on_refused(view, from, request) {
            return;
        }
        if let HistoryRequest::SnapshotPart { .. } | HistoryRequest::MapChanges { .. } = request {
            self.snapshot.forget_requests_to(&from);
        } else if !self.repair.refused(&from, request) {
            self.catch_up.forget_requests_to(&from);
        }
        self.sources.rest(view.now, from);
    }

    /// `slot` is how the slot after the tip stands.
    pub fn status(&self, view: &View, journal: &VoteJournal, slot: SlotProgress) -> RecoveryStatus {
        let passed_over = [&self.sources, &self.header_sources].into_iter();
        RecoveryStatus {
            catch_up: self.catch_up_status(view),
            awaited: self.awaited_responders(view),
            advice: self.advice_to_give(view, journal, slot),
            missing_pieces: self.repair.resolver.pieces_left(),
            passed_over: passed_over
                .flat_map(|it| it.passed_over(view.now))
                .map(|(peer, why)| (*peer, why))
                .collect(),
        }
    }
}

/// Recovery's part of the node's status.
pub(crate) struct RecoveryStatus {
    pub catch_up: Option<CatchUpStatus>,
    /// Until we have heard a quorum: those whose response could help.
    pub awaited: Option<NodeSet>,
    pub advice: Option<Advice>,
    /// Chunks of the genesis and damaged ledgers that we are fetching.
    pub missing_pieces: u64,
    /// The peers that we do not ask for history for now, and why.
    pub passed_over: Vec<(PublicKey, &'static str)>,
}
