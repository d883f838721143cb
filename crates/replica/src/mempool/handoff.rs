//! A watcher has no lane, so it hands its payments to a validator, the *packer*.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{
    Checked, MAX_BATCH_BYTES, OUTPUT_BYTES, Payment, PaymentView, PublicKey, check_payments,
};

use super::Mempool;
use super::limits::{
    BYTES_PER_PACKER, HANDOFF_GROUP_SIGNATURES, NEAREST_PACKERS, PACKER_BACKOFF_WINDOWS,
};
use super::pending::{Entry, Location};
use crate::common::progress::Pace;
use crate::context::{Class, Context, Cost, Share, View};
use crate::{Answer, Message, TryLater};

#[derive(Default)]
pub(super) struct Packers {
    /// All that we have handed off.
    handed_bytes: usize,
    /// What was handed off before this time has been sent again, if it was still pending.
    repeated_up_to_ms: u64,
    /// Validators that lost what we handed them, and are a last resort: each with the tip until which at least, and the time.
    backoff: BTreeMap<PublicKey, (u64, u64)>,
    /// By packer: when we handed off the payment that last came back in a batch, and when it came.
    returns: BTreeMap<PublicKey, (u64, u64)>,
}

/// The validators that keep up.
fn candidates(view: &View) -> impl Iterator<Item = PublicKey> {
    view.present().iter().map(|node| view.key_of(node))
}

impl Packers {
    pub fn on_return(&mut self, view: &View, entry: &Entry) {
        if let Location::HandedTo(packer) = entry.location {
            (self.returns).insert(packer, (entry.moved_ms, view.now.steady_ms));
        }
    }

    /// Since when a payment that we handed off has been next to come back. A packer that is still sending earlier ones has
    /// lost nothing, and copies would only add to its queue.
    pub fn awaited_ms(&self, entry: &Entry) -> u64 {
        let last = match entry.location {
            Location::HandedTo(packer) => self.returns.get(&packer),
            _ => None,
        };
        let of_earlier = last.filter(|(handed_ms, _)| *handed_ms <= entry.moved_ms);
        of_earlier.map_or(0, |it| it.1).max(entry.moved_ms)
    }

    /// A failure counts for as long as a payment that may have met it is pending, or a few packers could pass that one
    /// round for good. The `oldest_ms` of those is when we took it on. Another firm's validators all answer for one.
    pub fn back_off(&mut self, view: &View, failed: BTreeSet<PublicKey>, oldest_ms: Option<u64>) {
        let (roster, tip) = (view.roster(), view.tip());
        let is_met = |failed_ms| oldest_ms.is_some_and(|it| it <= failed_ms);
        (self.backoff).retain(|_, (until, failed_ms)| *until > tip || is_met(*failed_ms));
        let penalty = (
            tip + view.windows(PACKER_BACKOFF_WINDOWS),
            view.now.steady_ms,
        );
        for packer in failed.iter().filter_map(|key| roster.id(key)) {
            let firm = roster.nodes_of(roster.firm_index(packer));
            for node in (firm - view.membership.colleagues).with(packer).iter() {
                self.backoff.insert(view.key_of(node), penalty);
            }
        }
    }
}

impl Mempool {
    pub(super) fn has_lane(&self, view: &View) -> bool {
        view.membership.is_validator()
    }

    /// The validator that gets our next handoff. The nearest take turns at it. Those that we hear come first, and of those our own firm's.
    pub(super) fn packer(&self, view: &View) -> Option<PublicKey> {
        let (packers, heard) = (&self.packers, view.recently_heard());
        let rank = |key: PublicKey| {
            let class = (
                (view.roster().id(&key)).is_none_or(|it| !heard.contains(it)),
                packers.backoff.get(&key),
                !view.membership.is_colleague(&key),
            );
            (class, view.peers.one_way_ms(&key), key)
        };
        let mut ranked = Vec::from_iter(candidates(view).map(rank));
        ranked.sort_unstable();
        let (best, _, _) = *ranked.first()?;
        ranked.retain(|(class, _, _)| *class == best);
        ranked.truncate(NEAREST_PACKERS);
        ranked.sort_unstable_by_key(|(_, _, key)| *key);
        Some(ranked[packers.handed_bytes / BYTES_PER_PACKER % ranked.len()].2)
    }

    /// Whether we have no lane, and nobody to hand payments to.
    pub fn lacks_packer(&self, view: &View) -> bool {
        !self.has_lane(view) && candidates(view).next().is_none()
    }

    /// Sends the packer as many queued payments as the window has room for.
    pub(super) fn hand_off(&mut self, cx: &mut Context, is_stalled: bool) {
        let Some(packer) = self.packer(cx).filter(|_| !is_stalled) else {
            return self.do_without_packer(cx);
        };
        for group in self.take_queued(self.room(cx)) {
            for (checked, payment) in &group {
                self.packers.handed_bytes = self
                    .packers
                    .handed_bytes
                    .wrapping_add(payment.bytes().len());
                self.pending
                    .move_to(cx, &checked.id(), Location::HandedTo(packer));
            }
            let payments = group.into_iter().map(|(_, payment)| payment).collect();
            cx.send(packer, Message::Handoff(payments));
        }
    }

    /// Sends each packer again what should have come back in a batch by now, and once more an interval later, since a link that
    /// lost one message may lose the next. A packer that has the payments ignores them.
    pub(super) fn repeat_handoffs(&mut self, cx: &mut Context, pace: Pace) {
        let due_ms = (cx.now.steady_ms).saturating_sub(pace.latency_ms + 2 * pace.interval_ms);
        let since_ms = self.packers.repeated_up_to_ms;
        self.packers.repeated_up_to_ms = due_ms.max(since_ms);
        if self.has_lane(cx) || due_ms <= since_ms {
            return;
        }
        let (mut late, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for (_, entry) in self.pending.iter() {
            if let Location::HandedTo(packer) = entry.location
                && !entry.has_arrived
                && (since_ms.saturating_sub(pace.interval_ms)..due_ms)
                    .contains(&self.packers.awaited_ms(entry))
            {
                bytes += entry.payment.bytes().len();
                late.entry(packer).or_default().push(entry.payment.clone());
            }
        }
        // When much is late, the cause is a slow slot or an overload, and copies would only add to it.
        for (packer, payments) in late.into_iter().filter(|_| bytes <= MAX_BATCH_BYTES) {
            cx.send(packer, Message::Handoff(payments));
        }
    }

    /// Sets aside the queued payments that we promised to keep, and turns the rest away.
    fn do_without_packer(&mut self, cx: &mut Context) {
        let mut given_up = Vec::new();
        for (checked, _) in self.take_queued(u64::MAX).into_iter().flatten() {
            let id = checked.id();
            if self.pending.is_kept(&id) {
                self.pending.move_to(cx, &id, Location::Aside);
            } else {
                given_up.push((id, Answer::TryLater(TryLater::NoValidator)));
            }
        }
        self.give_answers(cx, given_up);
    }

    /// The well signed payments of a handoff. Its sender pays for the checks. Another firm's
    /// node leaves half of our firm's allowance of new outputs, and of its room on disks, to our own clients.
    pub fn check_handoff(
        &self,
        cx: &mut Context,
        from: &PublicKey,
        mut payments: Vec<Payment>,
    ) -> Vec<(Checked, Payment)> {
        let bytes = payments.iter().map(|it| it.bytes().len()).sum();
        let is_ours = cx.membership.is_colleague(from);

        let has_share = is_ours
            || cx.disk_shares().has_credit(cx, Share::Handoffs, from) && self.can_spare_share(cx);
        if !cx.membership.is_validator() || !has_share {
            return Vec::new();
        }
        if !is_ours {
            cx.charge_disk(Share::Handoffs, from, bytes);
        }
        // No ledger has counted the pending payments yet, and their bytes bound their outputs.
        let outputs = (self.pending.bytes() + bytes as u64) / OUTPUT_BYTES as u64;
        let now_ms = cx.chain.clock().now_ms(cx.now);
        if !is_ours && !cx.state.can_spare_growth(&cx.key, outputs, now_ms) {
            payments.retain(|it| it.view().growth() <= 0);
        }

        signed_ones(cx, from, payments)
    }
}

/// It stops after the first group that has a bad signature, or that its sender cannot pay for.
fn signed_ones(
    cx: &mut Context,
    from: &PublicKey,
    payments: Vec<Payment>,
) -> Vec<(Checked, Payment)> {
    let (mut signed, mut rest) = (Vec::new(), payments.into_iter().peekable());
    while rest.peek().is_some() {
        let (mut group, mut signatures) = (Vec::new(), 0);
        while let Some(payment) = rest.next_if(|_| signatures < HANDOFF_GROUP_SIGNATURES) {
            signatures += payment.view().weight() as usize;
            group.push(payment);
        }
        let bytes = group.iter().map(|it| it.bytes().len()).sum();
        let may_pack = cx.membership.is_colleague(from)
            || cx.charge_packing(from, Cost::of_packing(signatures, bytes));
        if !may_pack || !cx.charge(from, Cost::of_checking(signatures), Class::Lanes) {
            break;
        }
        let views: Vec<PaymentView> = group.iter().map(Payment::view).collect();
        let checked = check_payments(cx.network, &views);
        let is_spoiled = checked.iter().any(|it| !it.is_signed());
        signed.extend((checked.into_iter().zip(group)).filter(|(it, _)| it.is_signed()));
        if is_spoiled {
            cx.charge(from, Cost::of_checking_singly(signatures), Class::Lanes);
            break;
        }
        // Our own firm may hand us all its clients' payments.
        if cx.membership.is_colleague(from) {
            cx.refund(from, Cost::of_checking(signatures), Class::Lanes);
        }
    }
    signed
}
