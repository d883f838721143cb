//! Holding each firm to the bound on growth that the [`JunkRules`] set.
//!
//! A payment's *growth* is its outputs less its inputs. Each firm has a leaky bucket, which the payments in its lanes fill
//! by their growth, and which drains with the ledgers' close times. An append's growth includes the outputs that its
//! transfers would make, whether or not they settle.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::trust::Roster;
use crate::{JunkRules, PaymentView, PublicKey};

/// Buckets count thousandths of an output, so that each millisecond drains a whole number.
const PARTS: u64 = 1_000;

/// How full each firm's bucket is, by the firm's name. Empty ones are left out.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Buckets(BTreeMap<String, u64>);

impl Buckets {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bucket of the firm that has this node, once it has drained for `elapsed_ms`. `None` if growth has no bound.
    pub fn of<'a>(
        &self,
        rules: &'a JunkRules,
        roster: &'a Roster,
        node: &PublicKey,
        elapsed_ms: u64,
    ) -> Option<Bucket<'a>> {
        let node = (rules.growth_per_s > 0).then(|| roster.id(node))??;
        let firm = &roster.map().firms[roster.firm_index(node)].name;
        let level = self
            .0
            .get(firm)
            .map_or(0, |level| drained(*level, rules, elapsed_ms));
        Some(Bucket { rules, firm, level })
    }

    pub fn drain(&mut self, rules: &JunkRules, elapsed_ms: u64) {
        self.0.retain(|_, level| {
            *level = drained(*level, rules, elapsed_ms);
            *level > 0
        });
    }

    pub fn put_back(&mut self, Bucket { firm, level, .. }: Bucket) {
        match level {
            0 => self.0.remove(firm),
            _ => self.0.insert(firm.into(), level),
        };
    }
}

fn drained(level: u64, rules: &JunkRules, elapsed_ms: u64) -> u64 {
    level.saturating_sub(elapsed_ms.saturating_mul(rules.growth_per_s.into()))
}

pub(crate) struct Bucket<'a> {
    rules: &'a JunkRules,
    firm: &'a str,
    level: u64,
}

impl Bucket<'_> {
    /// A payment that does not grow the network always fits.
    pub fn has_room_for(&self, payment: PaymentView) -> bool {
        let (growth, burst) = (
            growth_of(payment),
            u64::from(self.rules.growth_burst) * PARTS,
        );
        let size = if growth > PARTS as i64 {
            burst
        } else {
            2 * burst
        };
        growth <= 0 || self.level.saturating_add_signed(growth) <= size
    }

    pub fn is_at_most_half_full_with(&self, outputs: u64) -> bool {
        let level = self.level.saturating_add(outputs.saturating_mul(PARTS));
        level <= u64::from(self.rules.growth_burst) * PARTS / 2
    }

    pub fn add(&mut self, payment: PaymentView) {
        self.level = self.level.saturating_add_signed(growth_of(payment));
    }
}

fn growth_of(payment: PaymentView) -> i64 {
    payment.growth() * PARTS as i64
}

impl PaymentView<'_> {
    /// By how many it can add to the unspent outputs.
    pub fn growth(self) -> i64 {
        let payouts = self.append().map_or(0, |append| append.payouts());
        (self.outputs().len() + payouts) as i64 - self.inputs().len() as i64
    }
}
