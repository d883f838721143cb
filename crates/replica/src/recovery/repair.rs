//! Fetching what the store lacks below its tip: the first outputs of a node that joins, whatever was damaged, and the
//! ledgers that a snapshot skipped.
//!
//! This runs beside everything else. Only while outputs are missing does the node keep from voting and answering; it can
//! still replay.

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Ledger, OUTPUT_BYTES, PublicKey};

use super::Recovery;
use super::limits::{FAR_WINDOWS, LEDGER_WEIGHT, MAX_WANTED_PIECES, REST_MS, SCAN_INTERVAL_MS};
use super::resolver::{Ask, Resolver};
use crate::context::{Context, View};
use crate::{Halt, HistoryRequest, Missing, Now};

pub(super) struct Repair {
    pub resolver: Resolver<Missing>,
    next_scan_ms: u64,
}

impl Repair {
    pub fn new() -> Repair {
        Repair {
            resolver: Resolver::new(),
            next_scan_ms: 0,
        }
    }

    /// Whether `request` was one of ours. The next scan brings its piece up again.
    pub fn refused(&mut self, peer: &PublicKey, request: HistoryRequest) -> bool {
        self.piece(request)
            .is_some_and(|piece| self.resolver.give_up(peer, piece))
    }

    /// The piece that `request` is for, if we still want it.
    fn piece(&self, request: HistoryRequest) -> Option<Missing> {
        self.resolver
            .pieces()
            .find(|it| request_for(*it) == request)
    }
}

fn ask_for(view: &View, piece: Missing) -> Ask {
    let (request, holders) = (request_for(piece), |at| {
        view.peers.keys_at_least(at).collect()
    });
    match piece {
        Missing::Chunk(_) => Ask::small(request, holders(0)),
        Missing::Ledger { sequence, .. } | Missing::Gap { last: sequence, .. } => Ask {
            request,
            holders: holders(sequence),
            weight: LEDGER_WEIGHT,
            bytes: view.charter().max_ledger_bytes,
        },
    }
}

fn request_for(piece: Missing) -> HistoryRequest {
    match piece {
        Missing::Chunk(index) => HistoryRequest::GenesisChunk(index),
        Missing::Ledger { sequence, .. } => HistoryRequest::Ledgers {
            from: sequence,
            count: 1,
        },
        Missing::Gap { first, last, .. } => HistoryRequest::EarlierLedgers { first, last },
    }
}

impl Recovery {
    /// Asks peers for what the store lacks, and now and then asks the store what that is. Returns whether it did.
    pub fn step_repair(&mut self, cx: &mut Context) -> Result<bool, Halt> {
        let is_due = self.repair.next_scan_ms <= cx.now.steady_ms;
        if is_due {
            let is_first = self.repair.next_scan_ms == 0;
            self.repair.next_scan_ms = cx.now.steady_ms + SCAN_INTERVAL_MS;
            // Old ledgers can wait until we have the new ones. At a start we do not yet know how far behind we are.
            let gaps_can_wait =
                is_first || self.is_fetching_snapshot() || cx.is_behind_by(FAR_WINDOWS);
            let mut missing = cx.disk.missing(MAX_WANTED_PIECES)?;
            missing.retain(|piece| !(gaps_can_wait && matches!(piece, Missing::Gap { .. })));
            self.repair.resolver.want(missing);
        }
        let view = **cx;
        self.repair
            .resolver
            .step(cx, &mut self.sources, |piece| ask_for(&view, piece));
        self.left_out.step(cx)?;
        Ok(is_due)
    }

    pub(super) fn on_chunk(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        index: u64,
        outputs: &[u8],
    ) -> Result<(), Halt> {
        let Some(piece) = self.repair.piece(HistoryRequest::GenesisChunk(index)) else {
            return Ok(());
        };
        let count =
            GENESIS_CHUNK_OUTPUTS.min(cx.genesis.output_count - index * GENESIS_CHUNK_OUTPUTS);
        let is_sound = outputs.len() == count as usize * OUTPUT_BYTES
            && Genesis::chunk_hash(outputs) == cx.genesis.chunks[index as usize];
        if self.judge_piece(cx.now, from, piece, is_sound) {
            cx.disk.mend_chunk(index, outputs)?;
        }
        Ok(())
    }

    pub(super) fn on_old_ledger(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        ledger: &Ledger,
    ) -> Result<(), Halt> {
        let request = HistoryRequest::Ledgers {
            from: ledger.header.sequence,
            count: 1,
        };
        let Some(piece @ Missing::Ledger { sequence, header }) = self.repair.piece(request) else {
            return Ok(());
        };
        if self.judge_piece(
            cx.now,
            from,
            piece,
            ledger.header.hash() == header && ledger.check_body().is_ok(),
        ) {
            tracing::info!(sequence, "repaired a damaged ledger");
            cx.disk.mend_ledger(ledger)?;
            // Its header may be what the one before it was waiting for.
            self.repair.next_scan_ms = self
                .repair
                .next_scan_ms
                .min(cx.now.steady_ms + REST_MS / 10);
        }
        Ok(())
    }

    /// Ledgers for the end of a gap, newest first.
    pub(super) fn on_earlier_ledgers(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        ledgers: &[Ledger],
    ) -> Result<(), Halt> {
        let newest = ledgers.first().map(|ledger| ledger.header.sequence);
        let ends_there =
            |piece: &Missing| matches!(piece, Missing::Gap { last, .. } if Some(*last) == newest);
        let piece = self.repair.resolver.pieces().find(ends_there);
        let Some(piece @ Missing::Gap { first, header, .. }) = piece else {
            return Ok(());
        };
        let hashes = [header]
            .into_iter()
            .chain(ledgers.iter().map(|it| it.header.parent));
        let is_sound = ledgers.iter().zip(hashes).all(|(ledger, hash)| {
            ledger.header.sequence >= first
                && ledger.header.hash() == hash
                && ledger.check_body().is_ok()
        });
        if self.judge_piece(cx.now, from, piece, is_sound) {
            cx.disk.fill_gap(ledgers)?;
            self.repair.next_scan_ms = cx.now.steady_ms;
        }
        Ok(())
    }

    fn judge_piece(&mut self, now: Now, from: PublicKey, piece: Missing, is_sound: bool) -> bool {
        self.repair
            .resolver
            .receive(now, &mut self.sources, from, piece, is_sound)
    }
}
