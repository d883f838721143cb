//! Firms that amend the rulebook, wisely or not, and operators who upgrade their programs meanwhile.

use trellis_ledger::trust::Change;
use trellis_ledger::{Amendment, AssetRules, Charter, KeySet, Payment, SecretKey};

use super::World;
use crate::event::Event;
use crate::fault::Aftermath;
use crate::keys::wallets;
use crate::machine::EPOCH_MS;
use crate::tally::RarePath;

/// The most that installing a program keeps its node down.
const INSTALL_MS: u64 = 500;

impl World {
    /// Stops the machine, and soon starts it on a program that can run the next version of the protocol.
    pub fn upgrade_program(&mut self, at: usize) {
        self.log
            .record(self.now_ms, format_args!("node {at} gets a newer program"));
        self.machines[at].newest_protocol = self.plan.charter.protocol + 1;
        self.crash(at, Aftermath::Kept);
        self.start_soon(at, INSTALL_MS);
    }

    /// A payment whose fate depends on the rulebook.
    fn draw_payment_for_the_rules(&mut self) -> Payment {
        let expiry_ms = EPOCH_MS + self.now_ms + self.plan.charter.max_lifetime_ms / 2;
        if self.rng.percent(50) {
            self.clients
                .draw_issue(&mut self.rng, &self.chain, expiry_ms)
        } else {
            self.clients
                .draw_joint(&mut self.rng, &self.chain, expiry_ms)
        }
    }

    pub(super) fn next_amendment(&mut self) {
        let Some(gap_ms) = self.plan.amendment_gap_ms.filter(|_| !self.healing) else {
            return;
        };
        let (firm, amendment) = (
            self.rng.count(0..=self.map().firms.len() - 1),
            self.draw_amendment(),
        );
        let lifetime_ms = self.plan.pace_ms() * self.rng.one_of([10, 1_000]);
        let signed = self.sign_edit(firm, Change::Amend(amendment), lifetime_ms);
        let payment = self.draw_payment_for_the_rules();
        for machine in self.rng.some_of(0..self.machines.len(), 2) {
            self.submit_edit(machine, signed.clone());
            let delay_ms = self.rng.within(0..=gap_ms);
            self.events.add(
                self.now_ms + delay_ms,
                Event::Submit(machine, payment.clone()),
            );
        }
        self.upgrade_some_program();
        let gap_ms = self.rng.within(0..=2 * gap_ms);
        self.events.add(self.now_ms + gap_ms, Event::NextAmendment);
    }

    fn upgrade_some_program(&mut self) {
        let is_outdated = |at: &usize| {
            let machine = &self.machines[*at];
            machine.process.is_some()
                && machine.fault_state.fused.is_none()
                && machine.newest_protocol == self.plan.charter.protocol
        };
        let outdated: Vec<usize> = (0..self.machines.len()).filter(is_outdated).collect();
        for at in self.rng.some_of(outdated, 1) {
            self.upgrade_program(at);
        }
    }

    fn draw_amendment(&mut self) -> Amendment {
        let (rulebook, rng) = (self.maps.state.rulebook(), &mut self.rng);
        let count = rng.count(1..=3);
        let keys = rng.some_of(wallets().iter().map(SecretKey::public), count);
        let issuer = KeySet::new(rng.count(1..=count) as u8, keys).expect("the wallets differ");
        let (code, charter) = (
            rng.one_of(["USD", "EUR", "GBP", "KES"]).into(),
            rulebook.charter.clone(),
        );
        match rng.within(0..=5) {
            0 => Amendment::AddAsset(AssetRules {
                code,
                decimals: 2,
                freezable: false,
                issuer,
            }),
            1 => Amendment::SetIssuer {
                replaces: rulebook.issuer_of(&code).cloned(),
                code,
                issuer,
            },
            2 => Amendment::SetCharter(Charter {
                safety_margin: charter.safety_margin + rng.within(0..=1) as u32,
                liveness_margin: rng.within(0..=2) as u16,
                max_ledger_bytes: rng.one_of([1, 2, 32]) << 20,
                ..charter
            }),
            _ => Amendment::SetCharter(Charter {
                protocol: self.plan.charter.protocol + 1,
                max_open_slots: charter.window() as u32,
                ..charter
            }),
        }
    }

    pub(super) fn follow_amendment(&mut self, amendment: &Amendment) {
        let protocol = self.chain.protocol;
        self.chain.amend(amendment);
        self.tally.reach(RarePath::RulebookAmended);
        if self.chain.protocol > protocol {
            self.tally.reach(RarePath::ProtocolUpgraded);
        }
        self.log.record(
            self.now_ms,
            format_args!("the network agrees to {amendment}"),
        );
    }
}
