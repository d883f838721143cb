//! The test wallets. All that a wallet starts with follows from its number, so thirty million take no memory.

mod keys;
mod numbering;
mod purses;

use std::ops::Range;

use trellis_ledger::{AssetId, Output};

pub use keys::{Wallet, WalletKeys};
pub use numbering::Numbering;
pub use purses::Purses;

use trellis_sim::network::test_key;

use crate::workload::{Action, Workload};
use numbering::{GOLDEN, scramble};

/// The name of the key that a workload's commands pay with. It owns the last output of the genesis, if there are any.
pub const OPERATOR: &str = "operator";

/// An output that a wallet can spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coin {
    pub number: u64,
    pub asset: AssetId,
    pub amount: u64,
}

pub struct Wallets {
    pub count: u32,
    pub businesses: u32,
    pub keys: WalletKeys,
    /// By [`AssetId`].
    pub asset_codes: Vec<String>,
    pub are_freezable: bool,
    pub numbering: Numbering,
    outputs: u64,
    business_outputs: u64,
    has_operator: bool,
    /// For each asset, the share of wallets that start with it or with an earlier one.
    shares_up_to: Vec<f64>,
    amount: u64,
    seed: u64,
}

impl Wallets {
    pub fn new(workload: &Workload) -> Wallets {
        let asked = &workload.wallets;
        let total: f64 = asked.assets.values().sum();
        let shares_up_to = asked.assets.values().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum / total)
        });
        let mut wallets = Wallets {
            count: asked.count,
            businesses: asked.businesses,
            keys: WalletKeys::new(asked.count),
            asset_codes: asked.assets.keys().cloned().collect(),
            are_freezable: workload.gateways.as_ref().is_some_and(|it| it.freezable),
            outputs: asked.outputs.into(),
            business_outputs: asked.business_outputs.into(),
            has_operator: workload
                .faults
                .iter()
                .any(|fault| matches!(fault.action, Action::Command(_))),
            shares_up_to: shares_up_to.collect(),
            numbering: Numbering::new(0, 0),
            amount: 0,
            seed: workload.seed,
        };
        // As much as supplies allow, because every payment divides its money and none of the parts may be 0.
        wallets.amount = u64::MAX / 2 / wallets.output_count().max(1);
        wallets.scattered_among(0)
    }

    /// With their first outputs spread over this many numbers.
    pub fn scattered_among(self, numbers: u64) -> Wallets {
        Wallets {
            numbering: Numbering::new(self.output_count(), numbers),
            ..self
        }
    }

    /// What the wallets start with, by [`AssetId`].
    pub fn supplies(&self) -> Vec<u64> {
        let mut supplies = vec![0; self.asset_codes.len()];
        for wallet in 0..self.count {
            let outputs = self.first_output(wallet + 1) - self.first_output(wallet);
            supplies[usize::from(self.asset_of(wallet))] += outputs * self.amount;
        }
        supplies
    }

    /// How many outputs the wallets start with.
    pub fn output_count(&self) -> u64 {
        self.first_output(self.count) + u64::from(self.has_operator)
    }

    /// The one asset that the wallet starts with.
    pub fn asset_of(&self, wallet: Wallet) -> AssetId {
        let draw = fraction(scramble(scramble(self.seed) ^ u64::from(wallet)));
        self.shares_up_to.partition_point(|share| *share <= draw) as AssetId
    }

    pub fn first_coins(&self, wallet: Wallet) -> impl Iterator<Item = Coin> + use<> {
        let (asset, amount, numbering) = (self.asset_of(wallet), self.amount, self.numbering);
        (self.first_output(wallet)..self.first_output(wallet + 1)).map(move |place| Coin {
            number: numbering.number_of(place),
            asset,
            amount,
        })
    }

    /// The first outputs that have these places in the [`Numbering`]. Many at once cost far less than one by one.
    pub fn first_outputs(&self, places: impl Iterator<Item = u64>) -> Vec<Output> {
        let owners: Vec<Wallet> = places.map(|place| self.first_owner(place)).collect();
        let runs = || owners.chunk_by(PartialEq::eq);
        let keys = self.keys.public(runs().map(|run| run[0] % self.count));
        let mut outputs = Vec::with_capacity(owners.len());
        for (run, owner) in runs().zip(keys) {
            let (owner, asset) = if run[0] == self.count {
                (test_key(OPERATOR).public(), 0)
            } else {
                (owner, self.asset_of(run[0]))
            };
            let output = Output {
                owner,
                asset,
                amount: self.amount,
            };
            outputs.extend(std::iter::repeat_n(output, run.len()));
        }
        outputs
    }

    fn first_output(&self, wallet: Wallet) -> u64 {
        let businesses = wallet.min(self.businesses);
        u64::from(businesses) * self.business_outputs
            + u64::from(wallet - businesses) * self.outputs
    }

    fn first_owner(&self, number: u64) -> Wallet {
        match number.checked_sub(self.first_output(self.businesses)) {
            None => (number / self.business_outputs) as Wallet,
            Some(past) => self.businesses + (past / self.outputs) as Wallet,
        }
    }
}

/// The wallets that one load generator pays from and to, as a part of the interval from 0 to 1.
#[derive(Clone, Debug)]
pub struct Slice(pub Range<f64>);

impl Slice {
    pub const ALL: Slice = Slice(0.0..1.0);

    /// Multiples of the golden ratio spread so evenly that a slice has its share even of the first few, hot, wallets.
    pub fn has(&self, wallet: Wallet) -> bool {
        self.0
            .contains(&fraction(u64::from(wallet).wrapping_mul(GOLDEN)))
    }
}

fn fraction(word: u64) -> f64 {
    (word >> 11) as f64 / (1u64 << 53) as f64
}
