//! Taking in the batches of other lanes, and serving them to peers that lack them.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Hash, MAX_BATCH_BYTES, PublicKey, check_authors};

use super::Availability;
use super::limits::{FIRM_POOL_LEDGERS, MAX_UNVERIFIED_BATCHES, POOL_LEDGERS};
use super::pool::Held;
use super::storing::{self, Payer};
use crate::context::{Class, Context, Cost, Relayed, Share, View};
use crate::wire::message::MAX_WANTED_BATCHES;
use crate::{Effect, Halt, Message, ShortIds};

/// How a batch came to us.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    /// Its author's link vouches for it, so the check of its signature can wait.
    Direct,
    /// From a forwarder. Its signature has been checked.
    Forwarded,
    /// From anyone else, in answer to a request or to a summary.
    Indirect,
}

impl Availability {
    /// `asked_for` says that a body which consensus is waiting for lists it.
    pub(super) fn on_batch(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        asked_for: bool,
        batch: Batch,
    ) -> Result<(), Halt> {
        let route = if batch.lane() == *from {
            Route::Direct
        } else {
            Route::Indirect
        };
        self.receive(cx, from, batch, route, asked_for)
    }

    /// A batch that its author wants us to pass on to the nodes `to`.
    pub(super) fn on_spread(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        batch: Batch,
        to: &[u16],
    ) -> Result<(), Halt> {
        if batch.lane() != *from {
            return Ok(());
        }
        self.receive(
            cx,
            from,
            batch.clone(),
            Route::Direct,
            self.is_missing(&batch),
        )?;
        // Only what the pool took goes further, so an author's budget bounds this too.
        if let Some(held) = self.pool.held_mut(&batch.hash())
            && !std::mem::replace(&mut held.forwarded, true)
        {
            self.forwarding.push(cx, batch, to);
        }
        Ok(())
    }

    /// Batches from a forwarder. They stay out of the pool until [`Availability::verify_forwarded`].
    pub(super) fn on_forwarded(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        batches: Vec<Batch>,
    ) -> Result<(), Halt> {
        if self.unverified.is_empty() {
            self.unverified_since_ms = cx.now.steady_ms;
        }
        let is_worth_a_check = |batch: &Batch| {
            cx.roster().validator(&batch.lane()).is_some()
                && cx.has_credit(&batch.lane(), Class::Lanes)
        };
        let worthy = batches
            .into_iter()
            .filter(|it| is_worth_a_check(it) || self.is_missing(it));
        let worthy = Vec::from_iter(worthy.map(|it| (from, it)));
        self.unverified.extend(worthy);
        if self.unverified.len() >= MAX_UNVERIFIED_BATCHES {
            self.verify_forwarded(cx)?;
        }
        Ok(())
    }

    /// Checks the authors' signatures on all forwarded batches together, which costs a third of checking each message's
    /// alone, and takes the good ones in. Call it before anything that needs the pool to be complete.
    pub(super) fn verify_forwarded(&mut self, cx: &mut Context) -> Result<(), Halt> {
        let (forwarders, batches): (Vec<_>, Vec<_>) = self.unverified.drain(..).unzip();
        let verdicts = check_authors(cx.network, &batches);
        for ((from, batch), is_signed) in forwarders.into_iter().zip(batches).zip(verdicts) {
            if is_signed {
                self.receive(cx, &from, batch, Route::Forwarded, false)?;
            }
        }
        Ok(())
    }

    fn receive(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        batch: Batch,
        route: Route,
        is_listed: bool,
    ) -> Result<(), Halt> {
        if is_listed {
            self.give_up_on_large_bodies(cx, &batch);
        }
        let payer = is_listed.then(|| self.payer_of_missing(&batch)).flatten();
        let asked_for = payer.is_some();
        // One that a relay brings before it is needed is as good as one from its author.
        let was_fetched =
            route == Route::Indirect && (asked_for || self.neighbours.has_asked_for(&batch));
        let arrived_ms = match route {
            Route::Forwarded => self.unverified_since_ms,
            _ => cx.now.steady_ms,
        };
        if let Some(held) = self.pool.held_mut(&batch.hash()) {
            if held.was_fetched && route != Route::Indirect {
                self.transit.on_arrival(cx, from, &batch, arrived_ms);
                // It was on its way after all, so our request for it was a waste.
                self.budget.spend(1);
                self.neighbours.on_waste();
                held.was_fetched = false;
            }
            return Ok(());
        }
        let lane = batch.lane();
        // An outline needs even a batch that has become stale since we asked for it.
        let is_welcome = (asked_for || !cx.state.is_stale(&lane, batch.number()))
            && cx.config.restarts.allow_batch(&batch)
            && batch.is_readable_under(cx.charter().protocol)
            && (asked_for
                || self.has_room_for(cx, &batch)
                    && cx.disk_shares().has_credit(cx, Share::Lanes, &lane));
        // From anyone but its author, an unchecked batch could use up that author's budget.
        let is_signed = |view: &View| batch.is_signed_by_its_author(view.network);
        let is_vouched = |cx: &mut Context| match route {
            Route::Direct | Route::Forwarded => true,
            // A ledger may need it, whatever its author owes.
            Route::Indirect if is_listed || was_fetched => is_signed(cx),

            Route::Indirect => {
                cx.check_relayed(from, &lane, Relayed::News(Class::Lanes), is_signed)
            }
        };
        if !is_welcome || !is_vouched(cx) {
            return Ok(());
        }
        // Its sender pays only for what is of no use. The author's share of the disk bounds the rest.
        cx.refund(from, Cost::of_reading(batch.size()), Class::Lanes);
        if route == Route::Forwarded {
            cx.refund(from, Cost::FORWARDED, Class::Lanes);
        }
        cx.charge(&lane, Cost::BATCH, Class::Lanes);
        cx.counters.batches_fetched += u64::from(was_fetched);
        if route == Route::Indirect || self.is_missing(&batch) && self.has_asked_holders() {
            self.shares.on_overdue(cx, &batch);
        }
        self.budget.on_arrival(was_fetched);
        (self.late_budgets.entry(lane)).and_modify(|it| it.on_arrival(false));
        self.neighbours.on_arrival(&batch, was_fetched);
        if route != Route::Indirect {
            self.transit.on_arrival(cx, from, &batch, arrived_ms);
        }
        cx.pass_on(from, &lane, batch.size(), || Message::Batch(batch.clone()));
        self.survey.count(cx, &batch);
        storing::keep_batch(cx, &batch, payer.unwrap_or(Payer::Author))?;
        cx.emit(Effect::Check(batch.clone()));
        self.pool.insert(Held {
            authentic: (route != Route::Direct).then_some(true),
            was_fetched,
            arrived_ms: cx.now.steady_ms,
            ..Held::new(batch, cx.tip())
        });
        Ok(())
    }

    /// Stops wanting the rest of any body that is already too large. Many batches can arrive in one turn, so that cannot
    /// wait for the next look at the body. It reads whole manifests, so it is done once for each full batch's worth of bytes.
    fn give_up_on_large_bodies(&mut self, view: &View, batch: &Batch) {
        self.unweighed_bytes += batch.size();
        if self.unweighed_bytes < MAX_BATCH_BYTES {
            return;
        }
        self.unweighed_bytes = 0;
        for open in self.slots.values_mut().filter(|it| !it.missing.is_empty()) {
            for manifest in open.bodies.values().map(|body| &body.proposal.manifest) {
                let listed = self.pool.look_up(view.state, manifest);
                if view.state.check_ceilings(&listed.held).is_err() {
                    manifest
                        .iter()
                        .for_each(|it| _ = open.missing.remove(&it.hash));
                }
            }
        }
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
        firm_bytes < budget.min(FIRM_POOL_LEDGERS * view.ceiling_of(&batch.lane()))
    }

    pub(super) fn serve_batches(&self, cx: &mut Context, to: PublicKey, hashes: &[Hash]) {
        let hashes = &hashes[..hashes.len().min(MAX_WANTED_BATCHES)];
        // One pass serves for all, or each hash that a liar made up would cost a search of thousands of batches.
        let mut sought =
            BTreeSet::from_iter(hashes.iter().filter(|it| self.pool.get(it).is_none()));
        let mut closed = BTreeMap::new();
        for batch in cx.chain.last_ledgers().flat_map(|ledger| &ledger.batches) {
            if sought.is_empty() {
                break;
            } else if sought.remove(&batch.hash()) {
                closed.insert(batch.hash(), batch);
            }
        }
        for hash in hashes {
            if let Some(batch) = self.pool.get(hash).or(closed.get(hash).copied())
                && cx.charge(&to, Cost::of_sending(batch.size()), Class::Errands)
            {
                cx.send(to, Message::Batch(batch.clone()));
            }
        }
    }

    /// If the outline was false, or names a batch that is gone, then only the whole proposal will help.
    pub(super) fn serve_outlined(&self, cx: &mut Context, to: PublicKey, ids: &ShortIds) {
        if ids.count() > MAX_WANTED_BATCHES {
            return;
        }
        let closed = cx.chain.last_ledgers().flat_map(|ledger| &ledger.batches);
        let known = self.pool.iter().chain(closed).map(Batch::hash);
        let wanted = Vec::from_iter(known.filter(|hash| ids.contains(hash)).take(ids.count()));
        let view = **cx;
        if let Some(proposal) = self.proposals(&view).find(|it| ids.are_of(&it.value))
            && let listed = proposal
                .manifest
                .iter()
                .filter(|it| wanted.contains(&it.hash))
            && listed.count() < ids.count()
        {
            cx.send(to, Message::Proposal(proposal.clone()));
        }
        self.serve_batches(cx, to, &wanted);
    }
}
