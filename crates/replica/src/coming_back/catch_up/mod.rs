//! Catching up: first a run of headers, proved by seals on its last, and then their bodies from many peers at once.
//!
//! A run ends where the trust map changes, so each is proved under the map that we already trust. That is how a node
//! that was away walks forward to the current map.

mod headers;
mod newer_set;
mod replay;

use std::collections::VecDeque;

use trellis_ledger::trust::TrustSet;
use trellis_ledger::{Header, PublicKey};

use super::downloads::Downloads;
use super::lockstep::Lockstep;
use crate::{CatchUpStatus, Halt, HistoryReply, Message, Now, Replica};

/// Nearer than this, peers still have the bodies in memory, and the open slot finishes by their seals.
const FAR: u64 = 3;

/// A peer that we have asked for headers.
pub(super) struct Source {
    peer: PublicKey,
    until_ms: u64,
    /// What it sent, linked to our tip, but not yet proved.
    pub headers: VecDeque<Header>,
    pub lockstep: Option<Lockstep>,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    /// Since when some peer has claimed to be past our tip.
    behind_since_ms: Option<u64>,
    pub(super) source: Option<Source>,
    /// The quorum set that our firm has chosen since our tip, by a signed edit that the source has shown us.
    newer_set: Option<TrustSet>,
    /// How far before its last header a run is also tried. See [`Replica::seek_seals`].
    step_back: usize,
    /// The headers after our tip that seals have proved.
    proved: VecDeque<Header>,
    downloads: Downloads,
    /// Since when the replay has been at this tip.
    replaying_since_ms: Option<u64>,
    /// The tip and the time when this catching up began.
    began: Option<(u64, u64)>,
}

impl CatchUp {
    pub fn is_replaying(&self) -> bool {
        !self.proved.is_empty()
    }

    pub fn tip_moved(&mut self, tip: &Header) {
        (self.behind_since_ms, self.replaying_since_ms) = (None, None);
        self.step_back = 0;
        self.proved.pop_front_if(|header| header == tip);
        self.downloads.pass(tip.sequence);
        if self.proved.is_empty() {
            self.downloads.clear();
        }
        // Headers that were not yet proved can still be, if they go on from the new tip under the same map.
        if let Some(source) = self
            .source
            .as_mut()
            .filter(|source| !source.headers.is_empty())
            && (source.headers.pop_front().as_ref() != Some(tip) || source.headers.is_empty())
        {
            self.source = None;
        }
        if let Some(lockstep) = self.lockstep() {
            lockstep.downloads.pass(tip.sequence);
            lockstep.has_moved = true;
        }
    }

    fn lockstep(&mut self) -> Option<&mut Lockstep> {
        self.source.as_mut()?.lockstep.as_mut()
    }

    /// The headers whose bodies are being fetched, and the fetching.
    fn run(&mut self) -> (&VecDeque<Header>, &mut Downloads) {
        match &mut self.source {
            Some(Source {
                headers,
                lockstep: Some(lockstep),
                ..
            }) => (headers, &mut lockstep.downloads),
            _ => (&self.proved, &mut self.downloads),
        }
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        self.source.take_if(|source| source.peer == *peer);
        self.run().1.forget_requests_to(peer);
    }
}

impl Replica {
    /// Whether nodes that we cannot do without are this many ledgers ahead. Liars alone cannot make it so.
    pub(crate) fn is_behind_by(&self, ledgers: u64) -> bool {
        let ahead = self.peers.at_least(self.tip() + ledgers);
        !ahead.is_empty() && self.seat.is_blocking(&ahead)
    }

    /// Otherwise we can only replay what others have sealed.
    pub(crate) fn can_follow_slots(&self) -> bool {
        self.seat.me.is_some() && self.storage.has_all_outputs()
    }

    pub(crate) fn step_catch_up(&mut self, now: Now) -> Result<(), Halt> {
        self.replay_stranded(now)?;
        if !self.catch_up.is_replaying() {
            self.prove_headers(now);
        }
        if self.catch_up.is_replaying() {
            self.replay(now)?;
            let CatchUp {
                proved, downloads, ..
            } = &mut self.catch_up;
            for (peer, request) in
                downloads.requests(now, proved, &self.peers, &mut self.sources, &mut self.dice)
            {
                self.send(peer, Message::HistoryRequest(request));
            }
            self.wake_at(self.catch_up.downloads.next_timeout_ms(now));
            self.fall_back_if_starved(now);
        }
        if !self.catch_up.is_replaying() {
            self.ask_for_headers(now)?;
            self.step_lockstep(now);
        }
        Ok(())
    }

    pub(crate) fn on_history(
        &mut self,
        now: Now,
        from: PublicKey,
        reply: HistoryReply,
    ) -> Result<(), Halt> {
        match reply {
            HistoryReply::Headers { headers, seals } => {
                self.on_headers(now, from, headers, &seals)?
            }
            HistoryReply::Ledgers(ledgers) => {
                if let [ledger] = &ledgers[..] {
                    self.on_old_ledger(now, from, ledger)?;
                    self.on_ledger_of_open_slot(now, &from, ledger)?;
                }
                let (headers, downloads) = self.catch_up.run();
                downloads.receive(now, from, ledgers, headers, &mut self.sources);
            }
            HistoryReply::Unavailable(request) => {
                if !self.repair.refused(&from, request) {
                    self.catch_up.forget_requests_to(&from);
                }
                self.sources.rest(now, from);
            }
            HistoryReply::GenesisChunk(index, outputs) => {
                self.on_chunk(now, from, index, &outputs)?
            }
            HistoryReply::Genesis(_) => {}
        }
        Ok(())
    }

    pub(crate) fn catch_up_status(&self, now: Now) -> Option<CatchUpStatus> {
        let (from, began_ms) = self
            .catch_up
            .began
            .filter(|_| self.catch_up.is_replaying() || self.is_behind_by(FAR))?;
        let target = self
            .catch_up
            .proved
            .back()
            .map_or(self.tip() + FAR, |header| header.sequence);
        let left_ms =
            ((now.steady_ms - began_ms) * (target - self.tip())).checked_div(self.tip() - from);
        Some(CatchUpStatus {
            from,
            target,
            left_ms,
        })
    }
}
