//! The free outputs of each wallet. A wallet takes up room only once it has been looked into or paid.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::AssetId;

use super::{Coin, Wallet, Wallets};

/// Less than this cannot be divided among the outputs of the widest payment, so wallets leave it lying.
const DUST: u64 = u8::MAX as u64;

pub struct Purses {
    wallets: Arc<Wallets>,
    /// A bit for each wallet: whether its first coins have been put among the `free`.
    opened: Vec<u64>,
    /// Amounts by owner, asset and number. A hash table this large would hold up the load each time that it grew.
    free: BTreeMap<(Wallet, AssetId, u64), u64>,
}

impl Coin {
    pub fn is_dust(amount: u64) -> bool {
        amount < DUST
    }
}

impl Purses {
    pub fn new(wallets: Arc<Wallets>) -> Purses {
        Purses {
            opened: vec![0; wallets.count.div_ceil(64) as usize],
            free: BTreeMap::new(),
            wallets,
        }
    }

    /// `parts` must each have kept to wallets of its own.
    pub fn join(mut parts: impl Iterator<Item = Purses>) -> Option<Purses> {
        let Purses {
            wallets,
            mut opened,
            free,
        } = parts.next()?;
        let others = parts.flat_map(|part| {
            opened
                .iter_mut()
                .zip(part.opened)
                .for_each(|(all, word)| *all |= word);
            part.free
        });
        let free = free.into_iter().chain(others).collect();
        Some(Purses {
            wallets,
            opened,
            free,
        })
    }

    pub fn put(&mut self, wallet: Wallet, coin: Coin) {
        if !Coin::is_dust(coin.amount) {
            self.free
                .insert((wallet, coin.asset, coin.number), coin.amount);
        }
    }

    /// Whether the coin was free.
    pub fn take(&mut self, wallet: Wallet, coin: &Coin) -> bool {
        self.free
            .remove(&(wallet, coin.asset, coin.number))
            .is_some()
    }

    /// The oldest `count` free coins of one asset, the wallet's own if it has enough of that. They stay free.
    pub fn find(&mut self, wallet: Wallet, count: usize) -> Option<Vec<Coin>> {
        self.open(wallet);
        let own = self.wallets.asset_of(wallet);
        self.oldest(wallet, own, count).or_else(|| {
            self.assets(wallet)
                .find_map(|held| self.oldest(wallet, held, count))
        })
    }

    fn oldest(&self, wallet: Wallet, asset: AssetId, count: usize) -> Option<Vec<Coin>> {
        let held = self
            .free
            .range((wallet, asset, 0)..)
            .take_while(|(key, _)| (key.0, key.1) == (wallet, asset));
        let coins: Vec<Coin> = held
            .take(count)
            .map(|(&(.., number), &amount)| Coin {
                number,
                asset,
                amount,
            })
            .collect();
        (coins.len() == count).then_some(coins)
    }

    fn assets(&self, wallet: Wallet) -> impl Iterator<Item = AssetId> {
        let first_from = move |asset: AssetId| {
            let (&(owner, asset, _), _) = self.free.range((wallet, asset, 0)..).next()?;
            (owner == wallet).then_some(asset)
        };
        std::iter::successors(first_from(0), move |asset| {
            first_from(asset.checked_add(1)?)
        })
    }

    fn open(&mut self, wallet: Wallet) {
        let (word, bit) = (&mut self.opened[wallet as usize / 64], 1 << (wallet % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.wallets
                .first_coins(wallet)
                .for_each(|coin| self.put(wallet, coin));
        }
    }
}
