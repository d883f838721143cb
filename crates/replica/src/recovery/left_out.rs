//! Proving the header of a ledger that this validator has left out, so that it can seal that for a receipt.
//!
//! It walks back from the oldest header that it holds, a run at a time, and takes a run only if its hashes lead to one that
//! it knows. It keeps one hash of each run in memory, so the way is walked once after a start, and any later header takes one request.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use trellis_ledger::{Hash, Header, PublicKey};

use super::Recovery;
use super::limits::{LEFT_OUT_GAP_MS, LEFT_OUT_RUN_MS, LEFT_OUT_WANTED_MS, PROVED_LEFT_OUT};
use super::sources::Sources;
use crate::context::{Context, View};
use crate::wire::history::MAX_HEADERS;
use crate::{Halt, HistoryRequest, Message};

struct Run {
    peer: PublicKey,
    until_ms: u64,
    sequences: RangeInclusive<u64>,
    /// The hash that the last must have.
    last: Hash,
    /// A reply ends where the map changes, so it may take several.
    headers: Vec<Header>,
}

impl Run {
    fn next(&self) -> u64 {
        self.sequences.start() + self.headers.len() as u64
    }

    fn request(&self) -> HistoryRequest {
        HistoryRequest::Headers { from: self.next() }
    }

    fn is_ours(&self) -> bool {
        let newest_first = || self.headers.iter().rev();
        let hashes = [self.last]
            .into_iter()
            .chain(newest_first().map(|it| it.parent));
        newest_first()
            .zip(hashes)
            .all(|(it, hash)| it.hash() == hash)
    }
}

#[derive(Default)]
pub(super) struct LeftOut {
    /// The ledger that each peer last asked about, and until when we try to prove it.
    wanted: BTreeMap<PublicKey, (u64, u64)>,
    /// The hashes of some headers, a run apart.
    known: BTreeMap<u64, Hash>,
    /// The latest first.
    proved: VecDeque<Header>,
    run: Option<Run>,
    next_run_ms: u64,
    /// A peer that has left out the same ledgers may be good for all else.
    sources: Sources,
}

impl LeftOut {
    pub fn step(&mut self, cx: &mut Context) -> Result<(), Halt> {
        let now = cx.now;
        if let Some(run) = self.run.take_if(|run| cx.is_due(run.until_ms)) {
            self.sources.timed_out(now, run.peer);
        }
        self.wanted
            .retain(|_, (_, until_ms)| now.steady_ms < *until_ms);
        if self.wanted.is_empty() || self.run.is_some() || !cx.is_due(self.next_run_ms) {
            return Ok(());
        }
        self.next_run_ms = now.steady_ms + LEFT_OUT_GAP_MS;
        let wanted = Vec::from_iter(self.wanted.values().map(|(sequence, _)| *sequence));
        if let Some(sequence) = cx.rng.pick(&wanted)
            && let Some((end, last)) = self.nearest_known(cx, sequence)?
            && let Some(peer) = cx.rng.pick(&self.sources.candidates(now, cx.peers, end))
        {
            let run = self.run.insert(Run {
                peer,
                until_ms: now.steady_ms + LEFT_OUT_RUN_MS,
                sequences: sequence.max((end + 1).saturating_sub(MAX_HEADERS as u64))..=end,
                last,
                headers: Vec::new(),
            });
            cx.send(peer, Message::HistoryRequest(run.request()));
        }
        Ok(())
    }

    /// The first header from `sequence` on whose hash we know.
    fn nearest_known(&self, view: &View, sequence: u64) -> Result<Option<(u64, Hash)>, Halt> {
        let mut gaps = view.chain.history().gaps().into_iter();
        let Some(end) = gaps
            .find(|gap| gap.contains(&sequence))
            .map(|gap| *gap.end())
        else {
            return Ok(None);
        };
        if let Some((sequence, hash)) = self.known.range(sequence..=end).next() {
            return Ok(Some((*sequence, *hash)));
        }
        Ok(view.chain.header(end + 1)?.map(|it| (end, it.parent)))
    }

    /// Returns whether `request` was ours.
    pub fn on_refused(&mut self, view: &View, peer: PublicKey, request: HistoryRequest) -> bool {
        let run = (self.run).take_if(|run| run.peer == peer && run.request() == request);
        run.inspect(|_| self.sources.rest(view.now, peer)).is_some()
    }

    fn finish(&mut self, view: &View, mut run: Run) {
        if !run.is_ours() {
            return (self.sources).pass_over(view.now, run.peer, "its headers do not lead to ours");
        }
        if run.headers.len() == MAX_HEADERS {
            (self.known).insert(run.sequences.start() - 1, run.headers[0].parent);
        }
        let first = run.headers.swap_remove(0);
        if self
            .wanted
            .extract_if(.., |_, it| it.0 == first.sequence)
            .count()
            > 0
        {
            self.proved.push_front(first);
            self.proved.truncate(PROVED_LEFT_OUT);
        }
    }
}

impl Recovery {
    /// The header of a ledger that we have left out, if we have proved it. If not we begin to, and `asker` must ask again.
    pub fn left_out_header(
        &mut self,
        view: &View,
        asker: PublicKey,
        sequence: u64,
    ) -> Option<Header> {
        if !(view.membership.is_validator() && view.chain.history().is_left_out(sequence)) {
            return None;
        }
        let LeftOut { proved, wanted, .. } = &mut self.left_out;
        let header = proved.iter().find(|it| it.sequence == sequence);
        if header.is_none() && view.chain.is_member(&asker) {
            wanted.insert(asker, (sequence, view.now.steady_ms + LEFT_OUT_WANTED_MS));
        }
        header.cloned()
    }

    /// Returns whether these were headers that we had asked for in order to prove such a one.
    pub fn on_left_out_headers(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        headers: &[Header],
    ) -> bool {
        let first = headers.first().map(|it| it.sequence);
        let is_awaited = |run: &mut Run| run.peer == from && Some(run.next()) == first;
        let Some(mut run) = self.left_out.run.take_if(is_awaited) else {
            return false;
        };
        let lacking = (run.sequences.end() + 1 - run.next()) as usize;
        run.headers.extend(headers.iter().take(lacking).cloned());
        if headers.len() < lacking {
            cx.send(from, Message::HistoryRequest(run.request()));
            self.left_out.run = Some(run);
        } else {
            self.left_out.finish(cx, run);
        }
        true
    }
}
