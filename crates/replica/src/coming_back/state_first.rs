//! An experiment: leap to a peer's checkpoint, fetch the outputs that the ledgers before it created, vote, and only then
//! fetch those ledgers. The checkpoint and each ledger's outputs are checked against proved headers.
//!
//! It is enough to be timed, and no more: it does not outlast a restart, nor leap over a change of the trust map.

use trellis_ledger::{Genesis, PublicKey, State};

use crate::clients::Recent;
use crate::{Halt, HistoryRequest, Message, Missing, Now, Replica};

const FAR: usize = 64;
const TIMEOUT_MS: u64 = 5_000;

impl Replica {
    /// Whether replay is to wait for a checkpoint.
    pub(super) fn awaits_state(&mut self, now: Now) -> bool {
        let waits = self.config.tuning.state_first && !self.catch_up.leapt && self.catch_up.proved.len() > FAR;
        if waits
            && self.is_due(now, self.catch_up.ask_state_ms)
            && let Some(peer) = self.dice.pick(&self.sources.candidates(now, &self.peers, self.tip() + FAR as u64))
        {
            self.catch_up.ask_state_ms = now.steady_ms + TIMEOUT_MS;
            self.send(peer, Message::HistoryRequest(HistoryRequest::State));
        }
        waits
    }

    pub(super) fn on_state(&mut self, now: Now, bytes: &[u8]) -> Result<(), Halt> {
        let Ok(state) = borsh::from_slice::<State>(bytes) else { return Ok(()) };
        let Some(last) = self.catch_up.proved.iter().position(|header| header == state.tip()) else { return Ok(()) };
        let headers: Vec<_> = self.catch_up.proved.drain(..=last).collect();
        self.storage.leap(&headers)?;
        (self.state, self.catch_up.leapt) = (state, true);
        self.recent = Recent::load(&*self.history, &self.state, self.dice.roll())?;
        self.open_next(now, None);
        Ok(())
    }

    pub(super) fn on_created(&mut self, now: Now, from: PublicKey, sequence: u64, outputs: &[u8]) -> Result<(), Halt> {
        if let Some(piece @ Missing::Created { hash, .. }) = self.repair.piece(HistoryRequest::Created(sequence))
            && self.judge_piece(now, from, piece, Genesis::chunk_hash(outputs) == hash)
        {
            self.storage.mend_created(sequence, outputs)?;
        }
        Ok(())
    }
}
