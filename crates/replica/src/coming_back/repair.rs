//! Fetching what the store lacks below its tip: the first outputs of a node that joins, and whatever was damaged.
//!
//! The hash of each piece is known beforehand, so any peer will do, and a bad piece names its sender. This runs beside
//! everything else. Only while outputs are missing does the node keep from voting and answering; it can still replay.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Ledger, OUTPUT_BYTES, PublicKey};

use super::sources::REST_MS;
use crate::{Halt, HistoryRequest, Message, Missing, Now, Replica};

/// How often the store is asked what it lacks. Damage is found by whoever happens to read it.
const LOOK_GAP_MS: u64 = 1_000;
const MOST_WANTED: usize = 8_192;
/// Enough requests to fill a long, fast link, and no more than some tens of megabytes.
const MOST_ASKED: usize = 48;
const MOST_ASKED_OF_ONE: usize = 4;
const CHUNK_BYTES: u64 = GENESIS_CHUNK_OUTPUTS * OUTPUT_BYTES as u64;
/// A ledger may be as large as the charter allows, so only a few are asked for at once.
const LEDGER_WEIGHT: usize = 12;

struct Request {
    peer: PublicKey,
    sent_ms: u64,
    until_ms: u64,
}

#[derive(Default)]
pub(crate) struct Repair {
    wanted: VecDeque<Missing>,
    asked: BTreeMap<Missing, Request>,
    next_look_ms: u64,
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

    /// Whether `request` was one of ours. The next look brings its piece up again.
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
            .chain(self.wanted.iter().take(MOST_ASKED))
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
    }
}

impl Replica {
    pub(crate) fn step_repair(&mut self, now: Now) -> Result<(), Halt> {
        let Repair {
            wanted,
            asked,
            next_look_ms,
        } = &mut self.repair;
        for (piece, request) in asked.extract_if(.., |_, request| request.until_ms <= now.steady_ms)
        {
            self.sources.timed_out(now, request.peer);
            wanted.push_front(piece);
        }
        if *next_look_ms <= now.steady_ms {
            *next_look_ms = now.steady_ms + LOOK_GAP_MS;
            *wanted = self.storage.missing(MOST_WANTED)?.into();
            wanted.retain(|piece| !asked.contains_key(piece));
            self.recent.reread_damaged(&*self.history, &self.state)?;
        }
        while let Some(piece) = self
            .repair
            .wanted
            .front()
            .copied()
            .filter(|_| self.repair.load(|_| true) < MOST_ASKED)
        {
            if !self.ask_for_piece(now, piece) {
                break;
            }
            self.repair.wanted.pop_front();
        }
        if self.repair.pieces_left() > 0 {
            self.wake_at(now.steady_ms + REST_MS);
        }
        Ok(())
    }

    /// False if no peer is free.
    fn ask_for_piece(&mut self, now: Now, piece: Missing) -> bool {
        let (sequence, bytes) = match piece {
            Missing::Chunk(_) => (0, CHUNK_BYTES * MOST_ASKED_OF_ONE as u64),
            Missing::Ledger { sequence, .. } => (sequence, self.genesis.charter.max_ledger_bytes),
        };
        let candidates = self
            .sources
            .candidates(now, &self.peers, sequence)
            .into_iter();
        let loads = candidates.map(|peer| (peer, self.repair.load(|request| request.peer == peer)));
        let free: Vec<_> = loads
            .filter(|(_, load)| *load < MOST_ASKED_OF_ONE)
            .collect();
        let Some(peer) = self.sources.quickest(now, &free, &mut self.dice) else {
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
        self.send(peer, Message::HistoryRequest(request_for(piece)));
        true
    }

    pub(super) fn on_chunk(
        &mut self,
        now: Now,
        from: PublicKey,
        index: u64,
        outputs: &[u8],
    ) -> Result<(), Halt> {
        let Some(piece) = self.repair.piece(HistoryRequest::GenesisChunk(index)) else {
            return Ok(());
        };
        let count =
            GENESIS_CHUNK_OUTPUTS.min(self.genesis.output_count - index * GENESIS_CHUNK_OUTPUTS);
        let is_sound = outputs.len() == count as usize * OUTPUT_BYTES
            && Genesis::chunk_hash(outputs) == self.genesis.chunks[index as usize];
        if self.judge_piece(now, from, piece, is_sound) {
            self.storage.mend_chunk(index, outputs)?;
        }
        Ok(())
    }

    pub(super) fn on_old_ledger(
        &mut self,
        now: Now,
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
            now,
            from,
            piece,
            ledger.header.hash() == header && ledger.check_body().is_ok(),
        ) {
            tracing::info!(sequence, "repaired a damaged ledger");
            self.storage.mend_ledger(ledger)?;
            // Its header may be what the one before it was waiting for.
            self.repair.next_look_ms = self.repair.next_look_ms.min(now.steady_ms + REST_MS / 10);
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
