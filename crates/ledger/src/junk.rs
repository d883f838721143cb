//! The price of junk. There are no fees, and every node must keep each unspent output for as long as it exists. So the
//! firms can bound how fast each of them adds to those, and how little money one may hold.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::AssetId;

/// A bucket must hold the widest payment.
const LEAST_BURST: u32 = u8::MAX as u32;
/// Programs that read JSON's numbers as floats can still hash the rules.
const LARGEST_MIN_AMOUNT: u64 = 1 << 53;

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
