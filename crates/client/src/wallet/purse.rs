//! The wallet's outputs of one asset: which to spend, and into how many pieces to cut the change.
//!
//! Change can be spent only once it is confirmed, so a wallet can have no more payments in flight than it has
//! outputs. The purse aims at twice as many outputs as it has payments in flight or waiting. Short of that, each
//! payment cuts its change into more pieces; well above it, each sweeps up small outputs. So splitting and merging
//! cost no payments of their own, but for an amount that needs more inputs than one payment can have.
//!
//! Strangers can send the wallet any number of tiny outputs. So the purse learns of outputs from the largest down, a
//! page at a time and only as it needs them. Of the rest it knows the total.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, PublicKey};

use super::order::MAX_PARTS;
use crate::api::OutputInfo;

/// It splits no further than this.
const MAX_POOL: usize = 8_192;
/// It merges no further than this.
const MIN_POOL: usize = 8;
/// How many spent numbers it remembers, to know a node's stale listing when it sees one.
const MAX_REMEMBERED: usize = 65_536;
const MAX_SWEPT: usize = 64;
/// How long after a peak in demand the outputs made for it are kept.
const PEAK_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Coin {
    pub amount: u64,
    pub number: u64,
}

impl From<&OutputInfo> for Coin {
    fn from(output: &OutputInfo) -> Coin {
        Coin {
            amount: output.amount.0,
            number: output.number,
        }
    }
}

impl Coin {
    /// Whether the ledger's `output` is what the wallet takes this coin for.
    pub fn is(self, output: &OutputInfo, owner: &PublicKey, asset: AssetId) -> bool {
        output.owner.0 == *owner && output.asset == asset && Coin::from(output) == self
    }
}

/// The wallet's outputs that come after those listed so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Unlisted {
    pub total: u64,
    /// None of them is larger than this.
    pub largest: u64,
}

pub(super) struct Need {
    pub spend: u64,
    /// The least change that must come back.
    pub keep: u64,
    /// The network's least amount of an output. So change is at least this, or there is none.
    pub least: u64,
    /// How many outputs the change may take.
    pub room: usize,
    /// How many payments are waiting for outputs, this one included.
    pub waiting: usize,
    /// An output that must be among the inputs.
    pub baton: Option<Coin>,
}

impl Need {
    /// What the inputs must come to, unless they [are exact](Need::is_exactly).
    fn total(&self) -> u128 {
        u128::from(self.spend) + u128::from(self.keep.max(self.least))
    }

    fn is_exactly(&self, inputs: u128) -> bool {
        self.keep == 0 && self.spend > 0 && inputs == u128::from(self.spend)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Choice {
    Spend {
        coins: Vec<Coin>,
        change: Vec<u64>,
    },
    /// The amount needs too many inputs. Make these into one output first.
    Merge {
        coins: Vec<Coin>,
        total: u64,
    },
    /// There will be enough when change comes back.
    Wait,
    /// It needs the next page of the listing.
    ListMore,
    Short {
        available: u64,
    },
}

#[derive(Default)]
pub(super) struct Purse {
    free: BTreeSet<Coin>,
    unlisted: Unlisted,
    /// Numbers that are reserved or lately spent.
    taken: HashSet<u64>,
    spent: VecDeque<u64>,
    in_flight: usize,
    returning: Returning,
    peak: Option<Peak>,
}

/// The outputs that the payments in flight pay back to the wallet.
#[derive(Default)]
struct Returning {
    count: usize,
    total: u128,
}

/// The highest recent demand.
#[derive(Clone, Copy)]
struct Peak {
    demand: usize,
    at: Instant,
}

impl Purse {
    pub fn forget_free(&mut self) {
        self.free.clear();
        self.unlisted = Unlisted::default();
    }

    pub fn add(&mut self, coin: Coin) {
        if !self.taken.contains(&coin.number) {
            self.free.insert(coin);
        }
    }

    pub fn is_taken(&self, coin: Coin) -> bool {
        self.taken.contains(&coin.number)
    }

    pub fn is_lately_spent(&self, coin: Coin) -> bool {
        self.is_taken(coin) && self.spent.contains(&coin.number)
    }

    /// Whether the listing should have had this output, and has not.
    pub fn misses(&self, coin: Coin) -> bool {
        self.in_flight == 0 && coin.amount > self.unlisted.largest && !self.free.contains(&coin)
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn set_unlisted(&mut self, unlisted: Unlisted) {
        self.unlisted = unlisted;
    }

    /// A baton below the least amount cannot come back as change by itself, so an order for all the rest must go without it.
    /// The oldest larger output then stands in. Every payment with such a baton spends that too, so that any two conflict.
    pub fn choose(&mut self, need: &Need, now: Instant) -> Choice {
        let Some(dust) = need.baton.filter(|baton| baton.amount < need.least) else {
            return self.choose_with(need, None, now);
        };
        let larger = self.free.iter().filter(|coin| coin.amount >= need.least);
        let oldest = larger.min_by_key(|coin| coin.number).copied();
        match self.choose_with(need, oldest, now) {
            short @ Choice::Short { .. } if oldest.is_some() => {
                let need = Need {
                    baton: oldest,
                    ..*need
                };
                self.spend_sparing(dust, &need, now).unwrap_or(short)
            }
            choice => choice,
        }
    }

    /// A [`Choice::Spend`] that leaves `spared` alone, if the free outputs allow one.
    pub fn spend_sparing(&mut self, spared: Coin, need: &Need, now: Instant) -> Option<Choice> {
        let was_free = self.free.remove(&spared);
        let choice = self.choose_with(need, None, now);
        self.free.extend(was_free.then_some(spared));
        // A false listing can have its number with another amount.
        let spares = |coins: &[Coin]| coins.iter().all(|it| it.number != spared.number);
        matches!(&choice, Choice::Spend { coins, .. } if spares(coins)).then_some(choice)
    }

    /// After the baton and `also`, it takes the largest outputs first. That keeps the pieces about even, and so all of them useful.
    fn choose_with(&mut self, need: &Need, also: Option<Coin>, now: Instant) -> Choice {
        let required = Vec::from_iter(need.baton.into_iter().chain(also));
        // A listing that lacks the baton may be stale or false, and one bad output among those swept up would fail the payment.
        let may_sweep = need.baton.is_none_or(|baton| !self.free.insert(baton));
        let is_optional = |coin: &&Coin| required.iter().all(|it| it.number != coin.number);
        let needed = need.total();
        let demand = self.in_flight + need.waiting;
        // Outputs that exist already are better than splitting change to make more.
        if u128::from(self.unlisted.largest) >= needed.max(1)
            && self.free.len() < MAX_POOL.min(2 * demand)
        {
            return Choice::ListMore;
        }
        let (mut coins, mut sum) = (Vec::new(), 0);
        let largest = self.free.iter().rev().filter(is_optional);
        for coin in required.iter().chain(largest).take(MAX_PARTS) {
            if coins.len() >= required.len() && (sum >= needed || need.is_exactly(sum)) {
                break;
            }
            coins.push(*coin);
            sum += u128::from(coin.amount);
        }
        if sum < needed {
            // Sweeping small outputs into an exact payment could leave too little change.
            return match need.is_exactly(sum) {
                true => Choice::Spend {
                    coins,
                    change: Vec::new(),
                },
                false => self.make_up(need, coins),
            };
        }
        let pool_after = self.free.len() - coins.len() + self.returning.count + 1;
        let surplus = pool_after.saturating_sub(MIN_POOL.max(4 * self.note_demand(demand, now)));
        let swept = surplus
            .min(if may_sweep { MAX_SWEPT } else { 0 })
            .min(MAX_PARTS - coins.len())
            .min(self.free.len() - coins.len());
        coins.extend(self.free.iter().filter(is_optional).take(swept));
        let change = self.cut(total(&coins) - need.spend, need, demand, coins.len());
        Choice::Spend { coins, change }
    }

    /// What to do when the largest free outputs, as many as one payment can spend, come to too little.
    fn make_up(&self, need: &Need, largest: Vec<Coin>) -> Choice {
        let free: u128 = self.free.iter().map(|coin| u128::from(coin.amount)).sum();
        let available = free + self.returning.total + u128::from(self.unlisted.total);
        let needed = if need.is_exactly(available) {
            available
        } else {
            need.total()
        };
        let is_all_dust =
            largest.len() == MAX_PARTS && total(&largest) < need.least && self.returning.count == 0;
        if is_all_dust {
            Choice::Short {
                available: total(&largest),
            }
        } else if available < needed {
            Choice::Short {
                available: clamp(available),
            }
        } else if u128::from(total(&largest)) + self.returning.total >= needed
            || largest.len() == MAX_PARTS && total(&largest) < need.least
        {
            Choice::Wait
        } else if largest.len() == MAX_PARTS {
            Choice::Merge {
                total: total(&largest),
                coins: largest,
            }
        } else {
            Choice::ListMore
        }
    }

    fn note_demand(&mut self, demand: usize, now: Instant) -> usize {
        let higher = self
            .peak
            .filter(|peak| peak.demand > demand && now < peak.at + PEAK_MEMORY);
        self.peak
            .insert(higher.unwrap_or(Peak { demand, at: now }))
            .demand
    }

    /// Shares the lack of outputs among those that are free, and makes no piece too small for a payment like this one.
    fn cut(&self, change: u64, need: &Need, demand: usize, spending: usize) -> Vec<u64> {
        let useful = need.spend.max(need.least).max(1);
        let free = self
            .free
            .range(
                Coin {
                    amount: useful,
                    number: 0,
                }..,
            )
            .take(MAX_POOL)
            .count()
            .saturating_sub(spending);
        let lack = MAX_POOL
            .min(2 * demand - 1)
            .saturating_sub(free + self.returning.count + 1);
        let wanted = need.room.min(1 + lack.div_ceil(free + 1)) as u64;
        let pieces = wanted.min(change / useful).max(change.min(1));
        (0..pieces)
            .map(|piece| change / pieces + u64::from(piece < change % pieces))
            .collect()
    }

    /// Sets `coins` aside for a payment that pays `returning` back to the wallet.
    pub fn reserve(&mut self, coins: &[Coin], returning: &[Coin]) {
        for coin in coins {
            self.free.remove(coin);
            self.taken.insert(coin.number);
        }
        self.in_flight += 1;
        self.returning.count += returning.len();
        self.returning.total += u128::from(total(returning));
    }

    /// Stops counting on a payment's change. Its inputs stay taken, since it may yet be applied.
    pub fn abandon(&mut self, returning: &[Coin]) {
        self.settle(&[], returning, None);
    }

    /// Ends a reservation: with the number of the payment's first output if it was confirmed. `returning` is as it
    /// was reserved, each numbered by its place among the payment's outputs.
    pub fn settle(&mut self, coins: &[Coin], returning: &[Coin], first_output: Option<u64>) {
        self.in_flight -= 1;
        self.returning.count -= returning.len();
        self.returning.total -= u128::from(total(returning));
        let Some(first_output) = first_output else {
            for coin in coins {
                self.taken.remove(&coin.number);
                self.add(*coin);
            }
            return;
        };
        self.spent.extend(coins.iter().map(|coin| coin.number));
        for number in self
            .spent
            .drain(..self.spent.len().saturating_sub(MAX_REMEMBERED))
        {
            self.taken.remove(&number);
        }
        for coin in returning {
            self.add(Coin {
                number: first_output.saturating_add(coin.number),
                ..*coin
            });
        }
    }
}

fn total(coins: &[Coin]) -> u64 {
    clamp(coins.iter().map(|coin| u128::from(coin.amount)).sum())
}

/// No supply reaches 2^64, but a lying node's listing can.
fn clamp(amount: u128) -> u64 {
    amount.try_into().unwrap_or(u64::MAX)
}
