//! Putting a [`Status`] together.

use trellis_ledger::PublicKey;
use trellis_scp::Paths;

use crate::{Counters, Now, Replica, SlotStatus, Stage, Status};

impl Replica {
    pub fn status(&self, now: Now) -> Status {
        let roster = &self.seat.roster;
        let catch_up = self.catch_up_status(now);
        let journal = self.memory.journal();
        let stage = match self.seat.validator() {
            _ if catch_up.is_some() || !self.storage.has_all_outputs() => Stage::CatchingUp,
            _ if self.is_starting() => Stage::Starting,
            None => Stage::Following,
            Some(_) if self.may_vote() => Stage::Voting,
            Some(_) => Stage::Amnesia,
        };
        Status {
            name: self.seat.me.map(|me| roster.node(me).name.clone()),
            firm: self.seat.me.map(|me| roster.firm(me).name.clone()),
            stage,
            serving: self.is_serving(),
            tip: self.state.tip().clone(),
            supplies: self.state.supplies().to_vec(),
            slot: self.slot_status(now),
            catch_up,
            missing_pieces: self.repair.pieces_left(),
            fence: journal.fence,
            linked: roster.names(&self.peers.linked()),
            present: roster.names(&self.present()),
            passed_over: self.passed_over(now),
            pending_payments: self.pending.len() as u64,
            counters: self.counters,
        }
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The rare turns that SCP has taken since the start.
    pub fn paths(&self) -> Paths {
        self.paths | self.open.scp.paths()
    }

    fn slot_status(&self, now: Now) -> SlotStatus {
        let (open, roster) = (&self.open, &self.seat.roster);
        let waiting_for = if self.is_starting() {
            self.unheard_witnesses() & self.seat.closure
        } else {
            open.scp.waiting_for()
        };
        SlotStatus {
            phase: open.scp.phase().to_string(),
            round: open.scp.round(),
            ballot_counter: open.scp.counter(),
            leader: open
                .leaders
                .first()
                .map(|leader| roster.node(*leader).name.clone()),
            open_ms: now.steady_ms.saturating_sub(open.due_ms),
            waiting_for: roster.names(&waiting_for),
            override_amnesia_from: self.slot_to_override(now),
        }
    }

    fn passed_over(&self, now: Now) -> Vec<(String, String)> {
        let roster = &self.seat.roster;
        let name = |key: &PublicKey| {
            roster
                .id(key)
                .map_or_else(|| key.to_string(), |id| roster.node(id).name.clone())
        };
        let lanes = self.pool.passed_over().map(|lane| {
            (
                lane,
                "its lane carries bad signatures, or keeps batches from us",
            )
        });
        let all = self
            .bench
            .benched(self.open.sequence)
            .chain(lanes)
            .chain(self.sources.passed_over(now));
        all.map(|(key, why)| (name(key), why.into())).collect()
    }
}
