//! Getting a run of headers from one peer, and proving it by the seals on its last.

use std::collections::VecDeque;

use trellis_ledger::{Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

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
        self.seals.proving = Some(last.sequence);
        self.on_seals(now, &from, &last, seals)?;
        self.prove_headers(now);
        if !self.catch_up.is_replaying() {
            self.ask_for_seals(now, last.sequence)?;
        }
        Ok(())
    }

    pub(super) fn prove_headers(&mut self, now: Now) {
        let Some(Source {
            headers,
            lockstep:
                None
                | Some(Lockstep {
                    is_fallback: false, ..
                }),
            ..
        }) = &self.catch_up.source
        else {
            return;
        };
        let (Some(first), Some(last)) = (headers.front(), headers.back()) else {
            return;
        };
        let mut sealers = self.seals.sealers(last, &self.seat.roster);
        // Our slices may need ourselves. Counting ourselves is accepting these commits, so it takes what a vote takes.
        let free = self
            .memory
            .accepted_commit(first.sequence)
            .is_none_or(|value| value.0 == first.value.0);
        // And we will not check the results, so the others must be a quorum without us: the rest of a slice may all lie.
        if let Some(me) = self.seat.validator().filter(|_| self.may_vote() && free)
            && !self.seat.is_convinced_by(&NodeSet::EMPTY.with(me))
            && self.seat.roster.holds_a_quorum(&sealers)
        {
            sealers.insert(me);
        }
        if self.seat.is_convinced_by(&sealers) {
            tracing::info!(
                from = first.sequence,
                to = last.sequence,
                "fetching ledgers that we missed"
            );
            self.catch_up
                .began
                .get_or_insert((self.state.tip().sequence, now.steady_ms));
            let Some(Source {
                headers, lockstep, ..
            }) = self.catch_up.source.take()
            else {
                return;
            };
            self.catch_up.proved = headers;
            self.catch_up.downloads = lockstep
                .map(|lockstep| lockstep.downloads)
                .unwrap_or_default();
            self.can_lead = false;
        }
    }
}
