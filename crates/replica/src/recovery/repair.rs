//! Fetching what the store lacks below its tip: the first outputs of a node that joins, whatever was damaged, and the
//! ledgers that a snapshot skipped.
//!
//! The hash of each piece is known beforehand, so any peer will do, and a bad piece names its sender. This runs beside
//! everything else. Only while outputs are missing does the node keep from voting and answering; it can still replay.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Ledger, OUTPUT_BYTES, PublicKey};

use super::Recovery;
use super::limits::{
    CHUNK_BYTES, FAR_WINDOWS, LEDGER_WEIGHT, MAX_ASKED, MAX_ASKED_OF_ONE, MAX_WANTED_PIECES,
    REST_MS, SCAN_INTERVAL_MS,
};
use crate::context::Context;
use crate::{Halt, HistoryRequest, Message, Missing, Now};

struct Request {
    peer: PublicKey,
    sent_ms: u64,
    until_ms: u64,
}

#[derive(Default)]
pub(super) struct Repair {
    wanted: VecDeque<Missing>,
    asked: BTreeMap<Missing, Request>,
    next_scan_ms: u64,
}

impl Repair {
    pub fn pieces_left(&self) -> u64 {
        (self.wanted.len() + self.asked.len()) as u64
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        for (piece, _) in self
            .asked
            .extract_if(.., |_, request| request.peer == *peer)
        {
            self.wanted.push_front(piece);
        }
    }

    /// Whether `request` was one of ours. The next scan brings its piece up again.
    pub fn refused(&mut self, peer: &PublicKey, request: HistoryRequest) -> bool {
        let refused = self.asked.extract_if(.., |piece, asked| {
            asked.peer == *peer && request_for(*piece) == request
        });
        refused.count() > 0
    }

    /// The piece that `request` is for, if we still want it. A late answer is as good as any.
    fn piece(&self, request: HistoryRequest) -> Option<Missing> {
        self.asked
            .keys()
            .chain(self.wanted.iter().take(MAX_ASKED))
            .copied()
            .find(|it| request_for(*it) == request)
    }

    fn got(&mut self, piece: Missing) {
        if self.asked.remove(&piece).is_none() {
            self.wanted.retain(|wanted| *wanted != piece);
        }
    }

    fn load(&self, counts: impl Fn(&Request) -> bool) -> usize {
        let weight = |piece: &Missing| {
            if matches!(piece, Missing::Chunk(_)) {
                1
            } else {
                LEDGER_WEIGHT
            }
        };
        self.asked
            .iter()
            .filter(|(_, request)| counts(request))
            .map(|(piece, _)| weight(piece))
            .sum()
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
    /// Takes back the requests that have timed out, and asks the store now and then what it lacks. Returns whether it did.
    pub fn scan_store_if_due(&mut self, cx: &mut Context) -> Result<bool, Halt> {
        // Old ledgers can wait until we have the new ones.
        let gaps_can_wait =
            self.is_fetching_snapshot() || self.is_replaying() && cx.is_behind_by(FAR_WINDOWS);
        let (
            Repair {
                wanted,
                asked,
                next_scan_ms,
            },
            now,
        ) = (&mut self.repair, cx.now);
        for (piece, request) in asked.extract_if(.., |_, request| request.until_ms <= now.steady_ms)
        {
            self.sources.timed_out(now, request.peer);
            wanted.push_front(piece);
        }
        let is_due = *next_scan_ms <= now.steady_ms;
        if is_due {
            *next_scan_ms = now.steady_ms + SCAN_INTERVAL_MS;
            *wanted = cx.disk.missing(MAX_WANTED_PIECES)?.into();
            wanted.retain(|piece| !asked.contains_key(piece));
            wanted.retain(|piece| !(gaps_can_wait && matches!(piece, Missing::Gap { .. })));
        }
        Ok(is_due)
    }

    pub fn request_missing_pieces(&mut self, cx: &mut Context) {
        while let Some(&piece) = self.repair.wanted.front()
            && self.repair.load(|_| true) < MAX_ASKED
            && self.ask_for_piece(cx, piece)
        {
            self.repair.wanted.pop_front();
        }
        if self.repair.pieces_left() > 0 {
            cx.wake_at(cx.now.steady_ms + REST_MS);
        }
    }

    /// False if no peer is free.
    fn ask_for_piece(&mut self, cx: &mut Context, piece: Missing) -> bool {
        let now = cx.now;
        let (sequence, bytes) = match piece {
            Missing::Chunk(_) => (0, CHUNK_BYTES * MAX_ASKED_OF_ONE as u64),
            Missing::Ledger { sequence, .. } | Missing::Gap { last: sequence, .. } => {
                (sequence, cx.charter().max_ledger_bytes)
            }
        };
        let candidates = self.sources.candidates(now, cx.peers, sequence).into_iter();
        let loads = candidates.map(|peer| (peer, self.repair.load(|request| request.peer == peer)));
        let free: Vec<_> = loads.filter(|(_, load)| *load < MAX_ASKED_OF_ONE).collect();
        let Some(peer) = self.sources.quickest(now, &free, cx.rng) else {
            return false;
        };
        let (sent_ms, until_ms) = (now.steady_ms, self.sources.deadline_ms(now, bytes));
        self.repair.asked.insert(
            piece,
            Request {
                peer,
                sent_ms,
                until_ms,
            },
        );
        cx.send(peer, Message::HistoryRequest(request_for(piece)));
        true
    }

    pub fn on_chunk(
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

    pub fn on_old_ledger(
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
    pub fn on_earlier_ledgers(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        ledgers: &[Ledger],
    ) -> Result<(), Halt> {
        let newest = ledgers.first().map(|ledger| ledger.header.sequence);
        let ends_there =
            |piece: &&Missing| matches!(piece, Missing::Gap { last, .. } if Some(*last) == newest);
        let mut pieces = self.repair.asked.keys().chain(&self.repair.wanted);
        let Some(&piece @ Missing::Gap { first, header, .. }) = pieces.find(ends_there) else {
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
        if is_sound {
            let request = self
                .repair
                .asked
                .get(&piece)
                .filter(|request| request.peer == from);
            self.sources.answered(
                now,
                from,
                request.map(|request| now.steady_ms.saturating_sub(request.sent_ms)),
            );
            self.repair.got(piece);
        } else {
            self.repair.forget_requests_to(&from);
            self.sources.pass_over(
                now,
                from,
                "it sent a piece of history that differs from its hash",
            );
        }
        is_sound
    }
}
