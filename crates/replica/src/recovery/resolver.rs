//! Fetching pieces of history whose hashes are known beforehand, from many peers at once.
//!
//! Any peer will do for such a piece, and a bad one names its sender. So the only questions are whom to ask, how many
//! requests to have open, and when to ask someone else. The resolver answers them, whatever the pieces are.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::PublicKey;

use super::limits::{CHUNK_BYTES, MAX_ASKED, MAX_ASKED_OF_ONE, REST_MS};
use super::sources::Sources;
use crate::context::Context;
use crate::{HistoryRequest, Message, Now};

/// How to ask for one piece.
pub(super) struct Ask {
    pub request: HistoryRequest,
    pub holders: Vec<PublicKey>,
    /// How many chunks the answer counts as, and the most bytes that it may have.
    pub weight: usize,
    pub bytes: u64,
}

impl Ask {
    /// For a piece no larger than a chunk of outputs. It may have to wait behind the others that its peer was asked for.
    pub fn small(request: HistoryRequest, holders: Vec<PublicKey>) -> Ask {
        let bytes = CHUNK_BYTES * MAX_ASKED_OF_ONE as u64;
        Ask {
            request,
            holders,
            weight: 1,
            bytes,
        }
    }
}

struct Request {
    peer: PublicKey,
    weight: usize,
    sent_ms: u64,
    until_ms: u64,
}

pub(super) struct Resolver<Piece> {
    /// Those that nobody is being asked for, in the order in which they will be.
    waiting: VecDeque<Piece>,
    asked: BTreeMap<Piece, Request>,
}

impl<Piece: Copy + Ord> Resolver<Piece> {
    pub fn new() -> Self {
        Resolver {
            waiting: VecDeque::new(),
            asked: BTreeMap::new(),
        }
    }

    /// Replaces the pieces that wait. Requests that are open stay so.
    pub fn want(&mut self, pieces: impl IntoIterator<Item = Piece>) {
        let unasked = pieces.into_iter().filter(|it| !self.asked.contains_key(it));
        self.waiting = unasked.collect();
    }

    /// All that have yet to come. A late answer is as good as any, so one of these is welcome from whoever sends it.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.asked.keys().chain(&self.waiting).copied()
    }

    pub fn pieces_left(&self) -> u64 {
        (self.waiting.len() + self.asked.len()) as u64
    }

    /// Takes back the requests that have timed out, and sends as many more as there is room for.
    pub fn step(
        &mut self,
        cx: &mut Context,
        sources: &mut Sources,
        ask_for: impl Fn(Piece) -> Ask,
    ) {
        let now = cx.now;
        let is_late = |_: &Piece, it: &mut Request| {
            (sources.downlink).gives_up(now, it.peer, it.sent_ms, &mut it.until_ms)
        };
        for (piece, late) in Vec::from_iter(self.asked.extract_if(.., is_late)) {
            sources.timed_out(now, late.peer);
            self.waiting.push_front(piece);
        }
        while let Some(&piece) = self.waiting.front()
            && self.load(|_| true) < MAX_ASKED
        {
            let Ask {
                request,
                holders,
                weight,
                bytes,
            } = ask_for(piece);
            let usable = sources.usable(now, holders.into_iter()).into_iter();
            let loads = usable.map(|peer| (peer, self.load(|it| it.peer == peer)));
            let free = Vec::from_iter(loads.filter(|(_, load)| *load < MAX_ASKED_OF_ONE));
            let Some(peer) = sources.quickest(now, &free, cx.rng) else {
                break;
            };
            let (sent_ms, until_ms) = (now.steady_ms, sources.deadline_ms(now, &peer, bytes));
            self.waiting.pop_front();
            self.asked.insert(
                piece,
                Request {
                    peer,
                    weight,
                    sent_ms,
                    until_ms,
                },
            );
            cx.send(peer, Message::HistoryRequest(request));
        }
        if self.pieces_left() > 0 {
            cx.wake_at(now.steady_ms + REST_MS);
        }
    }

    fn load(&self, counts: impl Fn(&Request) -> bool) -> usize {
        let counted = self.asked.values().filter(|it| counts(it));
        counted.map(|it| it.weight).sum()
    }

    /// Notes that `from` has sent a piece, which `is_sound` if it has the right hash. Returns whether to keep it.
    pub fn receive(
        &mut self,
        now: Now,
        sources: &mut Sources,
        from: PublicKey,
        piece: Piece,
        is_sound: bool,
    ) -> bool {
        if !is_sound {
            self.forget_requests_to(&from);
            sources.pass_over(
                now,
                from,
                "it sent a piece of history that differs from its hash",
            );
            return false;
        }
        let request = self.asked.remove(&piece);
        if request.is_none() {
            self.waiting.retain(|it| *it != piece);
        }
        let sent_ms = request.filter(|it| it.peer == from).map(|it| it.sent_ms);
        sources.answered(
            now,
            from,
            sent_ms.map(|it| now.steady_ms.saturating_sub(it)),
        );
        true
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        for (piece, _) in self.asked.extract_if(.., |_, it| it.peer == *peer) {
            self.waiting.push_front(piece);
        }
    }

    /// Drops a piece, if it was asked of `peer`, until it is wanted again. Returns whether it was.
    pub fn give_up(&mut self, peer: &PublicKey, piece: Piece) -> bool {
        let refused = self
            .asked
            .extract_if(piece..=piece, |_, it| it.peer == *peer);
        refused.count() > 0
    }
}
