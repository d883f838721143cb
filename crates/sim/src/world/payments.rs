//! Handing the clients' payments to the machines.

use trellis_ledger::Payment;
use trellis_replica::Answer;

use super::World;
use crate::event::Event;
use crate::machine::EPOCH_MS;

impl World {
    pub(super) fn next_payment(&mut self) {
        let Some(gap_ms) = self.plan.payment_gap_ms.filter(|_| !self.healing) else {
            return;
        };
        let (wall_ms, lifetime_ms) = (self.ledger_time_ms(), self.plan.charter.max_lifetime_ms);
        let (rng, chain) = (&mut self.rng, &self.chain);
        let mut payments = self.clients.draw(rng, chain, wall_ms, lifetime_ms);
        if self.plan.freezes && rng.percent(30) {
            let expiry_ms = wall_ms + lifetime_ms / 2;
            payments.push(self.clients.draw_freeze(rng, chain, expiry_ms));
            payments.push(self.clients.draw_joint(rng, chain, expiry_ms));
        }
        for payment in payments {
            let machine = self.rng.count(0..=self.machines.len() - 1);
            self.events.add(
                self.now_ms + self.rng.within(0..=20),
                Event::Submit(machine, payment),
            );
        }
        // While ledgers stand still, more payments would add cost and nothing else.
        let stalled_ms =
            wall_ms.saturating_sub(self.chain.tip().close_time_ms + 2 * self.plan.pace_ms());
        let gap_ms = self.rng.within(0..=2 * gap_ms + stalled_ms / 4);
        self.events.add(self.now_ms + gap_ms, Event::NextPayment);
    }

    /// What clients reckon expiries from: the true time, or the last close time if wrong clocks have put that ahead.
    pub fn ledger_time_ms(&self) -> u64 {
        self.chain.tip().close_time_ms.max(EPOCH_MS + self.now_ms)
    }

    /// One that a ledger can take from now on, for as long as the charter allows, unless a rival comes first.
    pub fn sound_payment(&mut self) -> Payment {
        let expiry_ms = self.ledger_time_ms() + self.plan.charter.max_lifetime_ms;
        self.clients
            .sound_payment(&mut self.rng, &self.chain, expiry_ms)
    }

    /// What the machine last told whoever submitted the payment, if it is held to the promises.
    pub fn last_answer(&self, machine: usize, payment: &Payment) -> Option<Answer> {
        self.clients
            .last_answer(machine, payment.view().id(&self.chain.network))
    }

    /// Its expiry is reckoned from the machine's own last ledger, as a wallet's would be. A node that is one ledger behind
    /// rightly finds it too early for a payment that lives as long as a later ledger allows.
    fn probe_for(&mut self, machine: usize) -> Payment {
        let seen_ms = self
            .replica(machine)
            .map_or(0, |it| it.state().tip().close_time_ms);
        let expiry_ms = seen_ms.max(EPOCH_MS + self.now_ms) + self.plan.charter.max_lifetime_ms;
        self.clients
            .sound_payment(&mut self.rng, &self.chain, expiry_ms)
    }

    /// Each probe is sent again and again, and replaced once its node has said anything but "pending".
    pub(super) fn send_probes(&mut self) {
        for (machine, pending) in self.clients.due_probes(self.now_ms) {
            let payment = pending.unwrap_or_else(|| self.probe_for(machine));
            let id = payment.view().id(&self.chain.network);
            self.clients
                .probe_sent(&mut self.rng, self.now_ms, machine, id, payment.clone());
            self.submit(machine, payment);
        }
    }
}
