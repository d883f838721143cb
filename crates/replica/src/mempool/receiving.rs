//! Taking in the batches of other lanes, and serving them to peers that lack them.

use trellis_ledger::{Batch, Hash, PublicKey};

use super::Mempool;
use super::limits::{FAR_BEHIND_WINDOWS, FIRM_POOL_LEDGERS, POOL_LEDGERS};
use crate::context::{Cause, Context, Cost, View};
use crate::message::MAX_WANTED_BATCHES;
use crate::pool::Held;
use crate::{Effect, Halt, Message};

impl Mempool {
    /// `asked_for` says that a proposal which consensus is waiting for lists it.
    pub fn on_batch(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        asked_for: bool,
        batch: Batch,
    ) -> Result<(), Halt> {
        self.receive(cx, from, batch, asked_for, false)
    }

    /// A batch that its author wants us to forward within our firm, or that a colleague is forwarding.
    pub fn on_spread(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        asked_for: bool,
        batch: Batch,
    ) -> Result<(), Halt> {
        let is_forwarded = cx.membership.is_colleague(from);
        self.receive(cx, from, batch.clone(), asked_for, is_forwarded)?;
        // Only what the pool took goes further, so an author's budget bounds this too.
        if batch.lane() == *from
            && let Some(held) = self.pool.held_mut(&batch.hash())
            && !std::mem::replace(&mut held.forwarded, true)
        {
            self.spreading.forward(cx, batch);
        }
        Ok(())
    }

    fn receive(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        batch: Batch,
        asked_for: bool,
        is_forwarded: bool,
    ) -> Result<(), Halt> {
        let is_direct = batch.lane() == *from;
        // One that a relay brings before it is needed is as good as one from its author.
        let delivered_ms = (is_direct || is_forwarded || !asked_for).then_some(cx.now.steady_ms);
        if let Some(held) = self.pool.held_mut(&batch.hash()) {
            held.delivered_ms = held.delivered_ms.or(delivered_ms);
            return Ok(());
        }
        let is_stale = cx.state.is_stale(&batch.lane(), batch.number());
        let is_welcome = !is_stale
            && cx.config.restarts.allow_batch(&batch)
            && (asked_for || self.has_room_for(cx, &batch));
        // From anyone but its author, an unchecked batch could use up that author's budget.
        if !is_welcome || !(is_direct || batch.is_signed_by_its_author(cx.network)) {
            return Ok(());
        }
        cx.counters.batches_fetched += u64::from(delivered_ms.is_none());
        if is_direct {
            cx.relay(from, from, batch.size(), || Message::Batch(batch.clone()));
        }
        cx.disk.keep_batch(&batch)?;
        let check_deferred = self.pool.defers_check(&batch);
        if !check_deferred {
            cx.emit(Effect::Check(batch.clone()));
        }
        self.pool.insert(Held {
            check_deferred,
            authentic: (!is_direct).then_some(true),
            delivered_ms,
            ..Held::new(batch, cx.tip())
        });
        Ok(())
    }

    /// Each firm is sure of an equal part of the pool, and may go beyond it, up to its budget, while there is room.
    fn has_room_for(&self, view: &View, batch: &Batch) -> bool {
        let (roster, charter) = (view.roster(), view.charter());
        let Some(author) = roster.validator(&batch.lane()) else {
            return false;
        };
        let firm_bytes: u64 = roster
            .firm(author)
            .validators()
            .map(|node| self.pool.bytes_of(&node.key))
            .sum();
        let pool_bytes = POOL_LEDGERS * charter.max_ledger_bytes;
        let budget = if self.pool.bytes() < pool_bytes {
            u64::MAX
        } else {
            pool_bytes / roster.map().firms.len() as u64 / 2
        };
        firm_bytes < budget.min(FIRM_POOL_LEDGERS * charter.max_firm_bytes)
            && !view.is_behind_by(FAR_BEHIND_WINDOWS)
    }

    pub fn serve_batches(&self, cx: &mut Context, to: PublicKey, hashes: &[Hash]) {
        for hash in hashes.iter().take(MAX_WANTED_BATCHES) {
            let mut closed = cx.chain.last_ledgers().flat_map(|ledger| &ledger.batches);
            if let Some(batch) = self
                .pool
                .get(hash)
                .or_else(|| closed.find(|it| it.hash() == *hash))
                && cx.charge(&to, Cost::of_sending(batch.size()), Cause::Sender)
            {
                cx.send(to, Message::Batch(batch.clone()));
            }
        }
    }

    pub fn on_want_direct(&mut self, view: &View, from: PublicKey, until: u64) {
        self.spreading.send_directly_to(view, from, until);
    }
}
