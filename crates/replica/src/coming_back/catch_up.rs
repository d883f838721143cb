//! Catching up: first a run of headers, proved by seals on its last, and then their bodies from many peers at once.
//!
//! A run ends where the trust map changes, so each is proved under the map that we already trust. That is how a node
//! that was away walks forward to the current map.

use std::collections::VecDeque;
use std::mem::take;

use trellis_ledger::{Batch, Header, Ledger, PublicKey, Seal, Summary};

use trellis_quorum::NodeSet;

use super::downloads::Downloads;
use super::lockstep::Lockstep;
use crate::history::MAX_HEADERS;
use crate::{CatchUpStatus, Effect, Halt, HistoryReply, HistoryRequest, Message, Now, Replica};

/// Nearer than this, peers still have the bodies in memory, and the open slot finishes by their seals.
const FAR: u64 = 3;
/// How long the open slot gets to do that.
const PATIENCE_MS: u64 = 1_500;
const HEADERS_TIMEOUT_MS: u64 = 2_000;
/// How long a replay may stand still while all who could send its bodies may be lying, and how long the slots then get.
const STARVED_MS: u64 = 3_000;
const FALLBACK_MS: u64 = 60_000;
/// A turn replays no more than this, so that the node goes on hearing its peers.
const REPLAY_BYTES_A_TURN: usize = 16 << 20;
/// Enough for the next turn, and for the time until the one after can offer more.
const PREPARED_BYTES: usize = 3 * REPLAY_BYTES_A_TURN;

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
        self.proved.pop_front_if(|header| header == tip);
        self.downloads.pass(tip.sequence);
        if self.proved.is_empty() {
            self.downloads.clear();
        }
        // Headers that were not yet proved can still be, if they go on from the new tip under the same map.
        if let Some(source) = self.source.as_mut().filter(|source| !source.headers.is_empty())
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
            Some(Source { headers, lockstep: Some(lockstep), .. }) => (headers, &mut lockstep.downloads),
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
            let CatchUp { proved, downloads, .. } = &mut self.catch_up;
            for (peer, request) in downloads.requests(now, proved, &self.peers, &mut self.sources, &mut self.dice) {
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

    /// History is not relayed, but a slot's body is. The proof may have counted on us, but only for ledgers that we
    /// have applied: we told nobody of it, so to forget it is no worse than a restart.
    fn fall_back_if_starved(&mut self, now: Now) {
        if !self.catch_up.is_replaying() || !self.can_follow_slots() || self.is_behind_by(1) {
            return;
        }
        let since_ms = *self.catch_up.replaying_since_ms.get_or_insert(now.steady_ms);
        if self.is_due(now, since_ms + STARVED_MS) {
            let CatchUp { proved, downloads, source, replaying_since_ms, .. } = &mut self.catch_up;
            let lockstep = Some(Lockstep { downloads: take(downloads), has_moved: false, is_fallback: true });
            let until_ms = now.steady_ms + FALLBACK_MS;
            *source = Some(Source { peer: self.key, until_ms, headers: take(proved), lockstep });
            *replaying_since_ms = None;
        }
    }

    /// A source has a time in which to get its headers proved, and more for as long as they serve for lockstep.
    fn keeps_source(&mut self, now: Now) -> Result<bool, Halt> {
        let Some(until_ms) = self.catch_up.source.as_ref().map(|source| source.until_ms) else { return Ok(false) };
        if !self.is_due(now, until_ms) {
            return Ok(true);
        }
        let Some(mut source) = self.catch_up.source.take() else { return Ok(false) };
        match (&mut source.lockstep, source.headers.back().map(|last| last.sequence)) {
            (Some(Lockstep { has_moved: has_moved @ true, .. }), Some(last)) => {
                (*has_moved, source.until_ms) = (false, now.steady_ms + HEADERS_TIMEOUT_MS);
                self.catch_up.source = Some(source);
                // Those whom we need may have got there by now.
                self.ask_for_seals(now, last)?;
            }
            (Some(_), _) => self.sources.rest(now, source.peer),
            (None, _) => self.sources.pass_over(now, source.peer, "it sent no headers that seals would prove"),
        }
        Ok(self.catch_up.source.is_some())
    }

    fn ask_for_headers(&mut self, now: Now) -> Result<(), Halt> {
        if self.keeps_source(now)? {
            return Ok(());
        }
        let next = self.tip() + 1;
        if self.peers.highest() < next {
            self.catch_up.behind_since_ms = None;
            return Ok(());
        }
        let since_ms = *self.catch_up.behind_since_ms.get_or_insert(now.steady_ms);
        // One peer's claim is worth acting on only when our own slot is getting nowhere, since it may be a lie.
        let stuck = !self.holds_decided_body() && self.is_due(now, since_ms.max(self.open.due_ms) + PATIENCE_MS);
        if !(stuck || self.is_behind_by(FAR) || self.is_left_behind() || !self.can_follow_slots()) {
            return Ok(());
        }
        if let Some(peer) = self.dice.pick(&self.sources.candidates(now, &self.peers, next)) {
            let until_ms = now.steady_ms + HEADERS_TIMEOUT_MS;
            self.catch_up.source = Some(Source { peer, until_ms, headers: VecDeque::new(), lockstep: None });
            self.send(peer, Message::HistoryRequest(HistoryRequest::Headers { from: next }));
            self.wake_at(until_ms);
        }
        Ok(())
    }

    pub(crate) fn on_history(&mut self, now: Now, from: PublicKey, reply: HistoryReply) -> Result<(), Halt> {
        match reply {
            HistoryReply::Headers { headers, seals } => self.on_headers(now, from, headers, &seals)?,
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
            HistoryReply::GenesisChunk(index, outputs) => self.on_chunk(now, from, index, &outputs)?,
            HistoryReply::Genesis(_) => {}
        }
        Ok(())
    }

    fn on_headers(&mut self, now: Now, from: PublicKey, mut headers: Vec<Header>, seals: &[Seal]) -> Result<(), Halt> {
        let asked = self.catch_up.source.take_if(|source| source.peer == from && source.headers.is_empty());
        // The open slot may have closed since we asked.
        headers.retain(|header| header.sequence > self.tip());
        let Some(last) = headers.last().filter(|_| asked.is_some()).cloned() else { return Ok(()) };
        let tip = self.state.tip();
        let linked = [tip].into_iter().chain(&headers).zip(&headers).all(|(parent, header)| {
            header.sequence == parent.sequence + 1
                && header.parent == parent.hash()
                && parent.trust_map == tip.trust_map
        });
        if !linked || headers.len() > MAX_HEADERS {
            self.sources.pass_over(now, from, "its headers do not follow from ours");
            return Ok(());
        }
        let (until_ms, headers) = (now.steady_ms + HEADERS_TIMEOUT_MS, headers.into());
        self.catch_up.source = Some(Source { peer: from, until_ms, headers, lockstep: None });
        self.seals.proving = Some(last.sequence);
        self.on_seals(now, &from, &last, seals)?;
        self.prove_headers(now);
        if !self.catch_up.is_replaying() {
            self.ask_for_seals(now, last.sequence)?;
        }
        Ok(())
    }

    fn prove_headers(&mut self, now: Now) {
        let Some(Source { headers, lockstep: None | Some(Lockstep { is_fallback: false, .. }), .. }) =
            &self.catch_up.source
        else {
            return;
        };
        let (Some(first), Some(last)) = (headers.front(), headers.back()) else { return };
        let mut sealers = self.seals.sealers(last, &self.seat.roster);
        // Our slices may need ourselves. Counting ourselves is accepting these commits, so it takes what a vote takes.
        let free = self.memory.accepted_commit(first.sequence).is_none_or(|value| value.0 == first.value.0);
        // And we will not check the results, so the others must be a quorum without us: the rest of a slice may all lie.
        if let Some(me) = self.seat.validator().filter(|_| self.may_vote() && free)
            && !self.seat.is_convinced_by(&NodeSet::EMPTY.with(me))
            && self.seat.roster.holds_a_quorum(&sealers)
        {
            sealers.insert(me);
        }
        if self.seat.is_convinced_by(&sealers) {
            tracing::info!(from = first.sequence, to = last.sequence, "fetching ledgers that we missed");
            self.catch_up.began.get_or_insert((self.state.tip().sequence, now.steady_ms));
            let Some(Source { headers, lockstep, .. }) = self.catch_up.source.take() else { return };
            self.catch_up.proved = headers;
            self.catch_up.downloads = lockstep.map(|lockstep| lockstep.downloads).unwrap_or_default();
            self.can_lead = false;
        }
    }

    fn replay(&mut self, now: Now) -> Result<(), Halt> {
        let mut bytes = 0;
        while let Some(fetched) = self.catch_up.downloads.take(self.tip() + 1) {
            bytes += fetched.ledger.batches.iter().map(Batch::size).sum::<usize>();
            self.replay_one(now, fetched.ledger.clone(), fetched.take_summary(&self.network))?;
            if bytes >= REPLAY_BYTES_A_TURN {
                self.wake_at(now.steady_ms);
                break;
            }
        }
        let offers = self.catch_up.downloads.offer(self.tip(), PREPARED_BYTES);
        self.effects.extend(offers.into_iter().map(Effect::Prepare));
        if !self.catch_up.is_replaying() {
            // These seals may be the only proof of a change of map that a later node will get from us.
            self.save_seals_on(&self.state.tip().clone())?;
            self.announce_tip(now)?;
            if !self.is_behind_by(FAR) {
                self.catch_up.began = None;
                // What was said in the slot that we have reached went by while we were not listening.
                self.remind(now);
            }
        }
        Ok(())
    }

    /// Ledgers that our own log holds beyond a damaged one, which has been fetched by now. We may have the last copy.
    fn replay_stranded(&mut self, now: Now) -> Result<(), Halt> {
        let (began, mut bytes) = (self.tip(), 0);
        while bytes < REPLAY_BYTES_A_TURN
            && let Some(ledger) = self.history.stranded_ledger(self.tip() + 1)?
            && ledger.header.parent == self.state.tip().hash()
        {
            bytes += ledger.batches.iter().map(Batch::size).sum::<usize>();
            let summary = ledger.summary(&self.network);
            self.replay_one(now, ledger, summary)?;
        }
        if self.tip() > began {
            self.wake_at(now.steady_ms);
            self.announce_tip(now)?;
        }
        Ok(())
    }

    fn replay_one(&mut self, now: Now, ledger: Ledger, summary: Summary) -> Result<(), Halt> {
        let applied = self.state.replay_with(&ledger, summary)?;
        self.counters.ledgers_fetched += 1;
        self.append(now, ledger, applied, None)
    }

    pub(crate) fn catch_up_status(&self, now: Now) -> Option<CatchUpStatus> {
        let (from, began_ms) =
            self.catch_up.began.filter(|_| self.catch_up.is_replaying() || self.is_behind_by(FAR))?;
        let target = self.catch_up.proved.back().map_or(self.tip() + FAR, |header| header.sequence);
        let left_ms = ((now.steady_ms - began_ms) * (target - self.tip())).checked_div(self.tip() - from);
        Some(CatchUpStatus { from, target, left_ms })
    }
}
