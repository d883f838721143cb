//! Applying the bodies of proved headers, in order, as they come.

use std::mem::take;

use trellis_ledger::{Batch, Ledger, Summary};

use super::{CatchUp, FAR, Source};
use crate::coming_back::lockstep::Lockstep;
use crate::{Effect, Halt, Now, Replica};

/// How long a replay may stand still while all who could send its bodies may be lying, and how long the slots then get.
const STARVED_MS: u64 = 3_000;
const FALLBACK_MS: u64 = 60_000;
/// A turn replays no more than this, so that the node goes on hearing its peers.
const REPLAY_BYTES_A_TURN: usize = 16 << 20;
/// Enough for the next turn, and for the time until the one after can offer more.
const PREPARED_BYTES: usize = 3 * REPLAY_BYTES_A_TURN;

impl Replica {
    pub(super) fn replay(&mut self, now: Now) -> Result<(), Halt> {
        let mut bytes = 0;
        while let Some(fetched) = self.catch_up.downloads.take(self.tip() + 1) {
            bytes += fetched
                .ledger
                .batches
                .iter()
                .map(Batch::size)
                .sum::<usize>();
            self.replay_one(
                now,
                fetched.ledger.clone(),
                fetched.take_summary(&self.network),
            )?;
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
    pub(super) fn replay_stranded(&mut self, now: Now) -> Result<(), Halt> {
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

    /// History is not relayed, but a slot's body is. The proof may have counted on us, but only for ledgers that we
    /// have applied: we told nobody of it, so to forget it is no worse than a restart.
    pub(super) fn fall_back_if_starved(&mut self, now: Now) {
        if !self.catch_up.is_replaying() || !self.can_follow_slots() || self.is_behind_by(1) {
            return;
        }
        let since_ms = *self
            .catch_up
            .replaying_since_ms
            .get_or_insert(now.steady_ms);
        if self.is_due(now, since_ms + STARVED_MS) {
            let CatchUp {
                proved,
                downloads,
                source,
                replaying_since_ms,
                ..
            } = &mut self.catch_up;
            let lockstep = Some(Lockstep {
                downloads: take(downloads),
                has_moved: false,
                is_fallback: true,
            });
            let until_ms = now.steady_ms + FALLBACK_MS;
            *source = Some(Source {
                peer: self.key,
                until_ms,
                headers: take(proved),
                lockstep,
            });
            *replaying_since_ms = None;
        }
    }
}
