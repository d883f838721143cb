//! Getting a run of headers from one peer, and proving it by the seals on its last.

use std::collections::VecDeque;

use trellis_ledger::{Header, PublicKey, Seal};

use super::{FAR, Source};
use crate::coming_back::lockstep::Lockstep;
use crate::history::MAX_HEADERS;
use crate::{Halt, HistoryRequest, Message, Now, Replica};

/// How long the open slot gets to finish by seals, before we ask for headers.
const PATIENCE_MS: u64 = 1_500;
const HEADERS_TIMEOUT_MS: u64 = 2_000;

impl Replica {
    /// A source has a time in which to get its headers proved, and more for as long as they serve for lockstep.
    fn keeps_source(&mut self, now: Now) -> Result<bool, Halt> {
        let Some(until_ms) = self.catch_up.source.as_ref().map(|source| source.until_ms) else {
            return Ok(false);
        };
        if !self.is_due(now, until_ms) {
            return Ok(true);
        }
        let Some(mut source) = self.catch_up.source.take() else {
            return Ok(false);
        };
        match (
            &mut source.lockstep,
            source.headers.back().map(|last| last.sequence),
        ) {
            (
                Some(Lockstep {
                    has_moved: has_moved @ true,
                    ..
                }),
                Some(last),
            ) => {
                (*has_moved, source.until_ms) = (false, now.steady_ms + HEADERS_TIMEOUT_MS);
                self.catch_up.source = Some(source);
                // Those whom we need may have got there by now.
                self.ask_for_seals(now, last)?;
            }
            (Some(_), _) => self.sources.rest(now, source.peer),
            (None, _) => self.sources.pass_over(
                now,
                source.peer,
                "it sent no headers that seals would prove",
            ),
        }
        if self.catch_up.source.is_none() {
            self.catch_up.step_back = (2 * self.catch_up.step_back).clamp(1, MAX_HEADERS);
        }
        Ok(self.catch_up.source.is_some())
    }

    pub(super) fn ask_for_headers(&mut self, now: Now) -> Result<(), Halt> {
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
        let stuck = !self.holds_decided_body()
            && self.is_due(now, since_ms.max(self.open.due_ms) + PATIENCE_MS);
        if !(stuck || self.is_behind_by(FAR) || self.is_left_behind() || !self.can_follow_slots()) {
            return Ok(());
        }
        if let Some(peer) = self
            .dice
            .pick(&self.sources.candidates(now, &self.peers, next))
        {
            let until_ms = now.steady_ms + HEADERS_TIMEOUT_MS;
            self.catch_up.newer_set = None;
            self.catch_up.source = Some(Source {
                peer,
                until_ms,
                headers: VecDeque::new(),
                lockstep: None,
            });
            self.send(
                peer,
                Message::HistoryRequest(HistoryRequest::Headers { from: next }),
            );
            self.wake_at(until_ms);
        }
        Ok(())
    }

    pub(super) fn on_headers(
        &mut self,
        now: Now,
        from: PublicKey,
        mut headers: Vec<Header>,
        seals: &[Seal],
    ) -> Result<(), Halt> {
        let asked = self
            .catch_up
            .source
            .take_if(|source| source.peer == from && source.headers.is_empty());
        // The open slot may have closed since we asked.
        headers.retain(|header| header.sequence > self.tip());
        let Some(last) = headers.last().filter(|_| asked.is_some()).cloned() else {
            return Ok(());
        };
        let tip = self.state.tip();
        let linked = [tip]
            .into_iter()
            .chain(&headers)
            .zip(&headers)
            .all(|(parent, header)| {
                header.sequence == parent.sequence + 1
                    && header.parent == parent.hash()
                    && parent.trust_map == tip.trust_map
            });
        if headers[0].parent != tip.hash() {
            // One of us may be on a fork, which the seals on its version of our tip would prove.
            self.send(from, Message::WantSeals(self.tip()));
        }
        if !linked || headers.len() > MAX_HEADERS {
            self.sources
                .pass_over(now, from, "its headers do not follow from ours");
            return Ok(());
        }
        let (until_ms, headers) = (now.steady_ms + HEADERS_TIMEOUT_MS, headers.into());
        self.catch_up.source = Some(Source {
            peer: from,
            until_ms,
            headers,
            lockstep: None,
        });
        self.seals.proving = vec![last.sequence];
        self.on_seals(now, &from, &last, seals)?;
        self.prove_headers(now);
        if !self.catch_up.is_replaying() {
            self.seek_seals(now, last.sequence)?;
        }
        Ok(())
    }

    /// Seals reach the disk after their ledger, so after a blackout the newest ledgers may never get enough. With each
    /// source that fails, we therefore also try a header twice as far before the run's last, and then begin again.
    fn seek_seals(&mut self, now: Now, last: u64) -> Result<(), Halt> {
        if self.catch_up.step_back as u64 >= last.saturating_sub(self.tip()) {
            self.catch_up.step_back = 0;
        }
        if self.catch_up.step_back > 0 {
            let earlier = last - self.catch_up.step_back as u64;
            self.seals.proving.push(earlier);
            self.ask_for_seals(now, earlier)?;
        }
        self.ask_for_seals(now, last)
    }

    /// Begins to replay as much of the source's run as is proved.
    pub(super) fn prove_headers(&mut self, now: Now) {
        let is_fallback =
            |source: &&Source| source.lockstep.as_ref().is_some_and(|it| it.is_fallback);
        let Some(Source { headers, .. }) = self
            .catch_up
            .source
            .as_ref()
            .filter(|source| !is_fallback(source))
        else {
            return;
        };
        let remembered = self
            .memory
            .journal()
            .closed
            .as_ref()
            .map(|header| &header.sequence);
        let ends = self.seals.proving.iter().chain(remembered);
        let counts = ends.map(|end| end.saturating_sub(self.tip()) as usize);
        let proved = counts
            .filter(|count| (1..=headers.len()).contains(count) && self.is_proved(headers, *count));
        let Some(count) = proved.max() else {
            return;
        };
        let Some(Source {
            mut headers,
            lockstep,
            ..
        }) = self.catch_up.source.take()
        else {
            return;
        };
        let (tip, is_whole) = (self.tip(), count == headers.len());
        tracing::info!(
            from = tip + 1,
            to = tip + count as u64,
            "fetching ledgers that we missed"
        );
        self.catch_up.began.get_or_insert((tip, now.steady_ms));
        headers.truncate(count);
        self.catch_up.proved = headers;
        // What was fetched ahead for a longer run must not be replayed with this one.
        self.catch_up.downloads = lockstep
            .filter(|_| is_whole)
            .map(|lockstep| lockstep.downloads)
            .unwrap_or_default();
        self.can_lead = false;
    }
}
