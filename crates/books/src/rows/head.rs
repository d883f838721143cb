//! How far the books have come, and what they know of the account as a whole.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::accounts::{Basis, ShortId};
use trellis_ledger::{AssetId, Hash, Header, PublicKey};

use crate::records::{BaseName, Share};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The account's.
    pub address: PublicKey,
    /// The last ledger that was posted.
    pub last: Link,
    pub close_time_ms: u64,
    pub stage: Stage,
    /// The last ledger that changed the [`Policy`](crate::records::Policy), so that a gateway can keep that in memory.
    pub policy_changed: u64,
    /// `None` until the ledger that opens it.
    pub account: Option<Account>,
    pub totals: BTreeMap<AssetId, Totals>,
    /// What open transfers tie up.
    pub open: BTreeMap<Share, i128>,
    /// How many addresses customers have.
    pub addresses: u64,
    /// The close time of the base's ledger, if the base had any balances. The log has no history before that.
    pub carried_ms: Option<u64>,
    /// How many payouts a gateway has work to do for, so that it need not ask the database while there are none.
    pub busy_payouts: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub sequence: u64,
    pub hash: Hash,
}

/// A base names an earlier ledger than those that carry it, and may be too large for one transaction. So the ledgers from the
/// account's opening to the base's last chunk are read three times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Counting the chunks of each base, until one is whole.
    Seeking,
    /// Taking in that one's chunks, of which `left` are still to come.
    Loading {
        base: BaseName,
        left: u32,
    },
    /// Following the account alone, up to the ledger of that base.
    Rejoining {
        ledger: u64,
    },
    Live,
}

/// What validators know of the account. No record changes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// The ledger before the one that opened it.
    pub before: Link,
    pub key: PublicKey,
    pub basis: Basis,
    /// The last appends of its log, the newest last. By them a writer learns what became of its own, whoever posted them.
    pub recent: VecDeque<ShortId>,
    pub balances: BTreeMap<AssetId, i128>,
    /// The assets in which it has been frozen since then.
    pub frozen: BTreeSet<AssetId>,
    pub is_expelled: bool,
}

/// Sums over all customers, in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub balances: i128,
    pub unswept: i128,
}

impl Account {
    /// Twice as many as a writer has in flight. One that misses its append here decides the requests again.
    const RECENT_APPENDS: usize = 512;

    pub(crate) fn accept(&mut self, append: &Hash, names: &[ShortId]) {
        self.basis = self.basis.after(append, names);
        if self.recent.len() == Account::RECENT_APPENDS {
            self.recent.pop_front();
        }
        self.recent.push_back(ShortId::of(append));
    }

    /// Whether all of its appends are among the recent ones.
    pub fn remembers_all(&self) -> bool {
        self.recent.len() < Account::RECENT_APPENDS
    }

    /// Whether the append is among the recent ones.
    pub fn has_accepted(&self, append: &Hash) -> bool {
        self.recent.contains(&ShortId::of(append))
    }
}

impl Link {
    pub fn of(header: &Header) -> Link {
        Link {
            sequence: header.sequence,
            hash: header.hash(),
        }
    }
}

impl Head {
    /// Empty books that go on from `last`, which may be any ledger before the account was opened.
    pub fn new(address: PublicKey, last: Link) -> Head {
        Head {
            address,
            last,
            close_time_ms: 0,
            stage: Stage::Seeking,
            policy_changed: 0,
            account: None,
            totals: BTreeMap::new(),
            open: BTreeMap::new(),
            addresses: 0,
            carried_ms: None,
            busy_payouts: 0,
        }
    }

    /// By how much the account and the unswept deposits exceed the customers' balances. **The law** is that this is empty.
    pub fn surplus(&self) -> BTreeMap<AssetId, i128> {
        let mut surplus =
            (self.account.as_ref()).map_or_else(BTreeMap::new, |it| it.balances.clone());
        for (asset, totals) in &self.totals {
            *surplus.entry(*asset).or_default() += totals.unswept - totals.balances;
        }
        surplus.retain(|_, amount| *amount != 0);
        surplus
    }
}
