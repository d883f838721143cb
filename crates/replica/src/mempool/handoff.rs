//! A watcher has no lane that a leader would list. It hands its payments to a validator of its firm, the *packer*.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, Ledger, Payment, PaymentView, PublicKey, check_payments};
use trellis_quorum::NodeSet;

use super::Mempool;
use super::limits::{BYTES_PER_PACKER, PACKER_BACKOFF_WINDOWS, PACKER_LAG_MS};
use super::pending::Location;
use crate::context::{Context, View};
use crate::{Answer, Message, TryLater};

#[derive(Default)]
pub(super) struct Packers {
    /// All that we have handed off.
    handed_bytes: usize,
    /// Validators that lost what we handed them, each with the tip until which they get no more.
    backoff: BTreeMap<PublicKey, u64>,
    /// Lanes that leaders leave out.
    pub passed_over: BTreeSet<PublicKey>,
}

impl Packers {
    pub fn back_off(&mut self, failed: BTreeSet<PublicKey>, view: &View) {
        let tip = view.tip();
        self.backoff.retain(|_, until| *until > tip);
        self.backoff.extend(
            failed
                .into_iter()
                .map(|packer| (packer, tip + view.windows(PACKER_BACKOFF_WINDOWS))),
        );
    }
}

impl Mempool {
    /// The validators of our firm that a watcher could hand payments to.
    pub(super) fn fit_packers(&self, view: &View) -> NodeSet {
        let (roster, colleagues) = (view.roster(), view.membership.colleagues);
        let unfit = self
            .packers
            .backoff
            .keys()
            .chain(&self.packers.passed_over)
            .filter_map(|key| roster.id(key));
        let mut packers = view.present() & colleagues;
        if packers.is_empty() {
            // What we last heard of a validator's tip may be a ledger old, so it gets one ledger's time more.
            let lag_ms = PACKER_LAG_MS + view.charter().ledger_ms;
            let since_ms = view.state.tip().close_time_ms.saturating_sub(lag_ms);
            // After a slow slot, close times jump by seconds. So one that is near by sequence will do as well.
            let near = view
                .peers
                .at_least(view.tip().saturating_sub(view.windows(2)))
                & view.recently_heard();
            packers = (view.peers.closed_since(since_ms) | near) & colleagues & roster.validators();
        }
        packers - unfit.collect()
    }

    /// The validator that gets our next handoff.
    pub(super) fn packer(&self, view: &View) -> Option<PublicKey> {
        let able = self.fit_packers(view);
        let turn = (self.packers.handed_bytes / BYTES_PER_PACKER).checked_rem(able.len())?;
        able.iter()
            .nth(turn)
            .map(|validator| view.key_of(validator))
    }

    /// Whether we are a watcher with nobody to hand payments to.
    pub fn lacks_packer(&self, view: &View) -> bool {
        !view.membership.is_validator() && self.packer(view).is_none()
    }

    /// Whether we lack a packer that only more ledgers would bring back.
    pub(super) fn has_given_up_on_packers(&self, view: &View) -> bool {
        let mut unfit = self.packers.backoff.keys().chain(&self.packers.passed_over);
        unfit.any(|lane| view.membership.is_colleague(lane)) && self.lacks_packer(view)
    }

    /// Rather than turn all clients away, we go back to a validator whose lane has reached `ledger`.
    pub(super) fn reconsider_packers(&mut self, view: &View, ledger: &Ledger) {
        if self.has_given_up_on_packers(view) {
            for batch in &ledger.batches {
                self.packers.backoff.remove(&batch.lane());
            }
        }
    }

    /// Sends all queued payments to the packer.
    pub(super) fn hand_off(&mut self, cx: &mut Context, is_stalled: bool) {
        let Some(packer) = self.packer(cx).filter(|_| !is_stalled) else {
            return self.do_without_packer(cx);
        };
        for group in self.take_queued(u64::MAX) {
            for (id, payment) in &group {
                self.packers.handed_bytes = self
                    .packers
                    .handed_bytes
                    .wrapping_add(payment.bytes().len());
                self.pending.move_to(cx, id, Location::HandedTo(packer));
            }
            let payments = group.into_iter().map(|(_, payment)| payment).collect();
            cx.send(packer, Message::Handoff(payments));
        }
    }

    /// Sets aside the queued payments that we promised to keep, and turns the rest away.
    fn do_without_packer(&mut self, cx: &mut Context) {
        let mut given_up = Vec::new();
        for (id, _) in self.take_queued(u64::MAX).into_iter().flatten() {
            if self.pending.is_kept(&id) {
                self.pending.move_to(cx, &id, Location::Aside);
            } else {
                given_up.push((id, Answer::TryLater(TryLater::NoValidator)));
            }
        }
        self.give_answers(cx, given_up);
    }

    /// The well signed payments of a handoff, with their ids, if `from` may hand us any.
    pub fn check_handoff(
        &self,
        view: &View,
        from: &PublicKey,
        payments: Vec<Payment>,
    ) -> Vec<(Hash, Payment)> {
        if !view.membership.packs_for(from) {
            return Vec::new();
        }
        let views: Vec<PaymentView> = payments.iter().map(Payment::view).collect();
        let checked = check_payments(view.network, &views);
        let signed = checked
            .into_iter()
            .zip(payments)
            .filter(|(checked, _)| checked.signed);
        signed
            .map(|(checked, payment)| (checked.id, payment))
            .collect()
    }
}
