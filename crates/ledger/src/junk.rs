//! The price of junk. There are no fees, and every node must keep each unspent output for as long as it exists. So the
//! firms can bound how fast each of them adds to those, and how little money one may hold.
//!
//! A payment's *growth* is its outputs less its inputs. Each firm has a leaky bucket, which the payments in its lanes fill
//! by their growth, and which drains with the ledgers' close times.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::trust::Roster;
use crate::{AssetId, PaymentView, PublicKey, Rejection};

/// A bucket must hold the widest payment.
const LEAST_BURST: u32 = u8::MAX as u32;
/// Programs that read JSON's numbers as floats can still hash the rules.
const LARGEST_MIN_AMOUNT: u64 = 1 << 53;
/// Buckets count thousandths of an output, so that each millisecond drains a whole number.
const PARTS: u64 = 1_000;

/// The default bounds nothing.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct JunkRules {
    /// By how many unspent outputs a second each firm's lanes may go on growing the network. 0 is no bound.
    pub growth_per_s: u32,
    /// By how many they may get ahead of that, as for a payroll. Payments that add only one output get twice this, so
    /// that wide ones cannot crowd them out.
    pub growth_burst: u32,
    /// The least amount of a new output, by asset id. Assets past its end have none.
    pub min_amounts: Vec<u64>,
}

impl JunkRules {
    pub fn min_amount(&self, asset: AssetId) -> u64 {
        let listed = self.min_amounts.get(usize::from(asset));
        listed.copied().unwrap_or(0)
    }

    pub(crate) fn is_well_formed(&self, asset_count: usize) -> bool {
        (self.growth_per_s == 0 || self.growth_burst >= LEAST_BURST)
            && self.min_amounts.len() <= asset_count
            && self.min_amounts.iter().all(|it| *it < LARGEST_MIN_AMOUNT)
    }

    pub(crate) fn check_amounts(&self, payment: PaymentView) -> Result<(), Rejection> {
        if self.min_amounts.is_empty() {
            return Ok(());
        }
        let mut outputs = payment.outputs();
        let small = outputs.find(|output| output.amount < self.min_amount(output.asset));
        small.map_or(Ok(()), |it| {
            Err(Rejection::BelowMinimum { asset: it.asset })
        })
    }
}

impl fmt::Display for JunkRules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rate, burst, amounts) = (self.growth_per_s, self.growth_burst, &self.min_amounts);
        write!(
            f,
            "growth_per_s={rate} growth_burst={burst}, and by asset id the least amounts {amounts:?}"
        )
    }
}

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
    (payment.outputs().len() as i64 - payment.inputs().len() as i64) * PARTS as i64
}
