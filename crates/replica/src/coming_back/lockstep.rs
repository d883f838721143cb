//! Catching up when no seals can prove history, because a node that we need is as far behind as we are.
//!
//! Such nodes have to agree on each slot in turn, faster than the others go on. Asking for every slot's seals and then
//! for its body takes longer than closing a new ledger does. But whoever sealed a header has externalized every value
//! before it, so one run of headers speaks for all its slots, and their bodies can be fetched ahead. What is left for
//! each slot is one statement from each of those who are behind.

use trellis_scp::{Statement, Value};

use super::downloads::Downloads;
use crate::{Halt, Message, Now, Replica};

/// What goes with a run of headers that we follow without a proof.
pub(super) struct Lockstep {
    pub downloads: Downloads,
    /// Whether our tip has moved along the run since we last looked.
    pub has_moved: bool,
}

impl Replica {
    /// Whether the open slot's seals and body come to us unasked.
    pub(crate) fn is_in_lockstep(&self) -> bool {
        self.catch_up.source.as_ref().is_some_and(|source| source.lockstep.is_some())
    }

    /// Begins once a run is well vouched for, and all who have come that far would still not prove it.
    pub(super) fn step_lockstep(&mut self, now: Now) {
        let Some(last) = self.catch_up.source.as_ref().and_then(|source| source.headers.back()) else { return };
        let begins = !self.is_in_lockstep() && self.can_follow_slots() && {
            let sealers = self.seals.sealers(last, &self.seat.roster);
            let able = sealers | self.peers.at_least(last.sequence) | self.seat.me.into_iter().collect();
            (self.seat.is_blocking(&sealers) || self.seat.roster.holds_a_quorum(&sealers))
                && !self.seat.is_convinced_by(&able)
        };
        let Some(source) = &mut self.catch_up.source else { return };
        if begins {
            source.lockstep = Some(Lockstep { downloads: Downloads::default(), has_moved: false });
        }
        let Some(Lockstep { downloads, .. }) = &mut source.lockstep else { return };
        let requests = downloads.requests(now, &source.headers, &self.peers, &mut self.sources, &mut self.dice);
        let timeout_ms = downloads.next_timeout_ms(now);
        self.wake_at(timeout_ms);
        for (peer, request) in requests {
            self.send(peer, Message::HistoryRequest(request));
        }
    }

    /// Tells the open slot what the run's sealers decided in it.
    pub(crate) fn count_later_seals(&mut self) {
        let Some(source) = self.catch_up.source.as_ref().filter(|source| source.lockstep.is_some()) else { return };
        let (Some(next), Some(last)) = (source.headers.front(), source.headers.back()) else { return };
        let (sealers, decided) =
            (self.seals.sealers(last, &self.seat.roster), Statement::externalized(Value(next.value.0)));
        for sealer in sealers.iter() {
            self.open.scp.receive(sealer, &decided).ok();
        }
    }

    /// Hands the open slot the body that it wants, if that was fetched ahead. It is checked like any other.
    pub(crate) fn supply_body(&mut self, now: Now) -> Result<(), Halt> {
        let lockstep = self.catch_up.source.as_ref().and_then(|source| source.lockstep.as_ref());
        let ledger = lockstep.and_then(|lockstep| lockstep.downloads.ready(self.open.sequence));
        match ledger.filter(|ledger| self.open.scp.wanted().contains(&Value(ledger.header.value.0))).cloned() {
            Some(ledger) => self.take_body(now, &self.key.clone(), &ledger),
            None => Ok(()),
        }
    }
}
