//! Decides who pays whom with which outputs, and keeps the wallets' books. It knows nothing of nodes or time.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::mix::{Crowd, Mix};
use super::order::Order;
use crate::wallets::{Coin, Purses, Slice, Wallet, Wallets};
use crate::workload::Shape;

const SENDER_REDRAWS: usize = 8;
/// How far back `chain_confirmed` can reach when the newest outputs are taken.
const RECENT_OUTPUTS: usize = 4_096;
/// Draws before it is clear that a host's slice has none of the wallets that the traffic names.
const SLICE_DRAWS: usize = 100_000;

/// The run cannot go on as the workload describes it, so it shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    #[error(
        "the run is void: no business has {0} free outputs of one currency; give it more wallets or a lower rate"
    )]
    NoOutputs(u8),
    #[error(
        "the run is void: this host has none of the wallets that the traffic names; use fewer load hosts"
    )]
    NoWallets,
    #[error(
        "the run is void: the load fell behind, and sent more than one payment in a hundred over 1 s late; give it more cores or a lower rate"
    )]
    Behind,
}

pub struct Spender {
    purses: Purses,
    slice: Slice,
    businesses: Vec<Wallet>,
    /// Payees' confirmed outputs, newest last.
    recent: VecDeque<(Wallet, Coin)>,
    last_spent: Option<(Wallet, Coin)>,
    rng: SmallRng,
}

impl Spender {
    pub fn new(wallets: Arc<Wallets>, slice: Slice, seed: u64) -> Spender {
        Spender {
            businesses: (0..wallets.businesses)
                .filter(|wallet| slice.has(*wallet))
                .collect(),
            purses: Purses::new(wallets),
            slice,
            recent: VecDeque::new(),
            last_spent: None,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// An ordinary payment. Its inputs are no longer free.
    pub fn order(&mut self, mix: &Mix) -> Result<Order, Void> {
        let shape = mix.shape(&mut self.rng);
        let order = self.draft(mix, shape)?;
        order
            .inputs
            .iter()
            .for_each(|coin| _ = self.purses.take(order.sender, coin));
        Ok(order)
    }

    /// A payment whose inputs stay free, to make an invalid one from.
    pub fn draft(&mut self, mix: &Mix, shape: Shape) -> Result<Order, Void> {
        let (sender, inputs) = self.sender(mix, shape.inputs)?;
        self.spend(mix, sender, inputs, shape.outputs)
    }

    /// A 1x2 spend of a coin that the caller has.
    pub fn spend_one(&mut self, mix: &Mix, sender: Wallet, coin: Coin) -> Result<Order, Void> {
        self.spend(mix, sender, vec![coin], Shape::PLAIN.outputs)
    }

    /// Takes the most recently confirmed output that its payee still has free.
    pub fn take_newest(&mut self) -> Option<(Wallet, Coin)> {
        std::iter::from_fn(|| self.recent.pop_back())
            .find(|(payee, coin)| self.purses.take(*payee, coin))
    }

    pub fn last_spent(&self) -> Option<(Wallet, Coin)> {
        self.last_spent
    }

    /// Credits a confirmed payment's outputs to their owners.
    pub fn settle(&mut self, order: &Order, first_output: u64) {
        for (place, (owner, coin)) in order.outputs(first_output).enumerate() {
            self.purses.put(owner, coin);
            if place == 0 {
                self.recent.push_back((owner, coin));
            }
        }
        if self.recent.len() > RECENT_OUTPUTS {
            self.recent.pop_front();
        }
        self.last_spent = Some((order.sender, order.inputs[0]));
    }

    pub fn purses(&mut self) -> &mut Purses {
        &mut self.purses
    }

    pub fn into_purses(self) -> Purses {
        self.purses
    }

    fn spend(
        &mut self,
        mix: &Mix,
        sender: Wallet,
        inputs: Vec<Coin>,
        outputs: u8,
    ) -> Result<Order, Void> {
        let mut payees = Vec::with_capacity(outputs.into());
        for _ in 0..(outputs - 1).max(1) {
            payees.push(self.draw(&mix.receivers)?);
        }
        payees.resize(outputs.into(), sender);
        Ok(Order {
            sender,
            inputs,
            payees,
        })
    }

    fn sender(&mut self, mix: &Mix, inputs: u8) -> Result<(Wallet, Vec<Coin>), Void> {
        for _ in 0..=SENDER_REDRAWS {
            let sender = self.draw(&mix.senders)?;
            if let Some(coins) = self.purses.find(sender, inputs.into()) {
                return Ok((sender, coins));
            }
        }
        let (before, after) = self
            .businesses
            .split_at(self.rng.random_range(0..=self.businesses.len()));
        let funded =
            |business: &Wallet| Some((*business, self.purses.find(*business, inputs.into())?));
        after
            .iter()
            .chain(before)
            .find_map(funded)
            .ok_or(Void::NoOutputs(inputs))
    }

    /// Each host keeps to its slice, and as that is as large as its share of the rate, together they draw as one would.
    fn draw(&mut self, crowd: &Crowd) -> Result<Wallet, Void> {
        (0..SLICE_DRAWS)
            .map(|_| crowd.draw(&mut self.rng))
            .find(|wallet| self.slice.has(*wallet))
            .ok_or(Void::NoWallets)
    }
}
