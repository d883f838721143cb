//! Handing the accounts' actions to the machines, and what a scenario needs to write its own.

use trellis_ledger::accounts::Outcome;
use trellis_ledger::{Hash, Payment, PublicKey, SecretKey};
use trellis_replica::Progress;

use super::World;
use crate::event::Event;
use crate::holders::Surroundings;
use crate::keys::admin_keys;
use crate::oracle::{AccountModel, Verdict};
use crate::tally::RarePath;
use crate::writers::check_orders;

impl World {
    /// The accounts as the chain's last ledger left them, by the oracles' own rules.
    pub fn accounts(&self) -> &AccountModel {
        &self.chain.accounts
    }

    pub fn network(&self) -> Hash {
        self.chain.network
    }

    /// The ledger that applied this payment or settled this transfer, and its first output.
    pub fn confirmation(&self, id: &Hash) -> Option<(u64, u64)> {
        self.chain.confirmed.get(id).copied()
    }

    /// What the machine says of these appends. It is empty if that cannot say, or is not running.
    pub fn progress(&mut self, at: usize, ids: &[Hash]) -> Vec<Progress> {
        let machine = &mut self.machines[at];
        let Some(process) = machine.process.as_ref() else {
            return Vec::new();
        };
        let now = machine.clock(self.now_ms, process.steady_offset_ms);
        let seen = (machine.process.as_mut()).and_then(|it| it.replica.progress(now, ids).ok());
        seen.and_then(Result::ok).unwrap_or_default()
    }

    /// The present admin key of a firm in the chain's map.
    pub fn admin_of(&self, firm: &str) -> SecretKey {
        admin_keys(self.map().firm(firm).expect("the firm is a member")).0
    }

    /// A wallet's payment of `amount`, in the asset of whichever output it spends.
    pub fn deposit(&mut self, to: PublicKey, amount: u64) -> Payment {
        let expiry_ms = self.ledger_time_ms() + self.plan.charter.max_lifetime_ms / 2;
        (self.clients).draw_deposit(&mut self.traffic.rng, &self.chain, expiry_ms, (to, amount))
    }

    pub(super) fn next_action(&mut self) {
        let Some(gap_ms) = self.plan.action_gap_ms.filter(|_| !self.healing) else {
            return;
        };
        let (now_ms, pace_ms) = (self.ledger_time_ms(), self.plan.pace_ms());
        let payments = self.traffic.draw(&mut Surroundings {
            chain: &self.chain,
            map: self.maps.state.roster().map(),
            wallets: &mut self.clients,
            now_ms,
            lifetime_ms: self.plan.charter.max_lifetime_ms,
            has_wide_links: self.plan.hardware.is_none(),
        });
        let rng = &mut self.traffic.rng;
        for payment in payments {
            // So appends overtake each other, and authorizations their initiations.
            let delay_ms = rng.spread(1..=2 * pace_ms);
            let machine = rng.count(0..=self.machines.len() - 1);
            self.clients.remember(&payment);
            (self.events).add(self.now_ms + delay_ms, Event::Submit(machine, payment));
        }
        let stalled_ms = now_ms.saturating_sub(self.chain.tip().close_time_ms + 2 * pace_ms);
        let gap_ms = rng.within(0..=2 * gap_ms + stalled_ms / 2);
        self.events.add(self.now_ms + gap_ms, Event::NextAction);
    }

    /// After the model and the replayed state have both taken in the chain's next ledger.
    pub(super) fn check_accounts(&mut self) -> Verdict {
        let accounts = &self.chain.accounts;
        for outcome in accounts.audit.outcomes() {
            match outcome {
                Outcome::Settled => self.tally.reach(RarePath::TransferSettled),
                Outcome::Cancelled => self.tally.reach(RarePath::TransferCancelled),
                Outcome::Lapsed => self.tally.reach(RarePath::TransferLapsed),
                Outcome::Unfunded => self.tally.reach(RarePath::TransferUnfunded),
                _ => {}
            }
        }
        if accounts.iter().any(|(_, it)| it.profile.serial > 0) {
            self.tally.reach(RarePath::AccountRekeyed);
        }
        check_orders(accounts)?;
        self.chain.check_holdings(&self.maps.state)
    }
}
