//! Taking in the batches of other lanes.

use trellis_ledger::{Batch, PublicKey};

use super::pool::Held;
use crate::{Effect, Halt, LOOSE_BATCH_LEDGERS, Message, Now, Replica};

/// In ledgers' worth: one being agreed, one filling, and as much again for a slot that runs late.
const POOL_LEDGERS: u64 = 4;
const FIRM_LEDGERS: u64 = 2;
/// With a blocking set this far ahead, live batches would be in history by the time that we needed them.
const FAR_BEHIND: u64 = 8;

impl Replica {
    pub(crate) fn on_batch(
        &mut self,
        now: Now,
        from: &PublicKey,
        batch: Batch,
    ) -> Result<(), Halt> {
        self.take_in(now, from, batch, false)
    }

    pub(super) fn take_in(
        &mut self,
        now: Now,
        from: &PublicKey,
        batch: Batch,
        by_go_between: bool,
    ) -> Result<(), Halt> {
        let (direct, asked_for) = (
            batch.lane() == *from,
            self.open.missing.contains(&batch.hash()),
        );
        // One that a relay brings before it is needed is as good as one from its author.
        let delivered_ms = (direct || by_go_between || !asked_for).then_some(now.steady_ms);
        if let Some(held) = self.pool.held.get_mut(&batch.hash()) {
            held.delivered_ms = held.delivered_ms.or(delivered_ms);
            return Ok(());
        }
        let welcome = asked_for || self.has_room_for(&batch);
        // From anyone but its author, an unchecked batch could use up that author's budget.
        if welcome && (direct || batch.is_signed_by_its_author(&self.network)) {
            self.counters.batches_fetched += u64::from(delivered_ms.is_none());
            if direct {
                self.relay_body(now, from, batch.size(), || Message::Batch(batch.clone()));
            }
            self.storage.keep_batch(&batch)?;
            let check_put_off = self.pool.puts_off_check(&batch);
            self.effects
                .extend((!check_put_off).then(|| Effect::Check(batch.clone())));
            self.pool.insert(Held {
                is_outdated: batch.number() <= self.state.lane_tip(&batch.lane()),
                batch,
                check_put_off,
                checked: None,
                authentic: (!direct).then_some(true),
                passed_on: false,
                kept_at: self.tip(),
                delivered_ms,
            });
        }
        Ok(())
    }

    /// Each firm is sure of an equal part of the pool, and may go beyond it, up to its budget, while there is room.
    fn has_room_for(&self, batch: &Batch) -> bool {
        let (roster, charter) = (&self.seat.roster, &self.genesis.charter);
        let Some(author) = roster.validator(&batch.lane()) else {
            return false;
        };
        let firm_bytes: u64 = roster
            .firm(author)
            .validators()
            .map(|node| self.pool.bytes_of(&node.key))
            .sum();
        let pool_bytes = POOL_LEDGERS * charter.max_ledger_bytes;
        let room_to_spare = self.pool.bytes() < pool_bytes;
        let budget = if room_to_spare {
            u64::MAX
        } else {
            pool_bytes / roster.map().firms.len() as u64 / 2
        };
        firm_bytes < budget.min(FIRM_LEDGERS * charter.max_firm_bytes)
            && batch.number() > self.state.lane_tip(&batch.lane())
            && !self.is_behind_by(FAR_BEHIND)
    }

    pub(crate) fn recover_batch(&mut self, batch: Batch, kept_at: u64) {
        if self.tip() < kept_at + LOOSE_BATCH_LEDGERS
            && batch.number() > self.state.lane_tip(&batch.lane())
        {
            if batch.lane() == self.key {
                self.lane.numbered_up_to(batch.number());
            }
            self.effects.push(Effect::Check(batch.clone()));
            self.pool.insert(Held {
                batch,
                checked: None,
                check_put_off: false,
                authentic: None,
                passed_on: false,
                kept_at,
                delivered_ms: None,
                is_outdated: false,
            });
        }
    }
}
