//! The accounts, as part of the ledger's state.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use super::entries::{Deadline, Entries, Entry};
use super::log::Log;
use crate::actions::{AccountOrigin, Append, Basis, Opening};
use crate::{AssetId, Domain, Hash, JunkRules, Output, PublicKey, Rejection, merkle};

/// How many initiations and authorizations of its own an account can have open.
pub const MAX_OPEN_ENTRIES: usize = 1 << 16;

const ACCOUNT: Domain = Domain::new("trellis/account");

/// What a header commits to of one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub address: PublicKey,
    pub profile: Profile,
    /// Assets of which it has none are left out.
    pub balances: BTreeMap<AssetId, u64>,
    /// All of its log.
    pub basis: Basis,
    pub open_entries: u32,
    pub entries_hash: Hash,
}

/// Whose an account is, and who signs for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    pub origin: AccountOrigin,
    /// The number and the hash of the ledger before the one that opened it. Whoever replays its log goes on from there.
    pub opened_after: (u64, Hash),
    pub name: String,
    pub key: PublicKey,
    /// How often the key has been replaced.
    pub serial: u32,
    pub urls: Vec<String>,
    /// Its sponsor has left the network. It can still pay out, but settles with no other account, and keeps its key.
    pub expelled: bool,
}

impl AccountState {
    pub fn hash(&self) -> Hash {
        ACCOUNT.hash_of(self)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub(super) profile: Profile,
    pub(super) balances: BTreeMap<AssetId, u64>,
    pub(super) log: Log,
    pub(super) entries: Entries,
    /// Kept until the account changes.
    #[borsh(skip)]
    hash: OnceLock<Hash>,
}

impl Account {
    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    pub fn balance(&self, asset: AssetId) -> u64 {
        self.balances.get(&asset).copied().unwrap_or(0)
    }

    /// Assets of which it has none are left out.
    pub fn balances(&self) -> &BTreeMap<AssetId, u64> {
        &self.balances
    }

    /// All of its log.
    pub fn basis(&self) -> Basis {
        self.log.head()
    }

    pub fn open_entries(&self) -> usize {
        self.entries.len()
    }

    /// `id` is that of the payment that carries `append`.
    pub(crate) fn check_conflicts(&self, id: &Hash, append: &Append) -> Result<(), Rejection> {
        self.log.check(id, &append.basis, &append.names)
    }

    fn state(&self, address: PublicKey) -> AccountState {
        AccountState {
            address,
            profile: self.profile.clone(),
            balances: self.balances.clone(),
            basis: self.basis(),
            open_entries: self.entries.len() as u32,
            entries_hash: self.entries.hash(),
        }
    }

    /// The deadline of an entry that it writes now, with this expiry.
    pub(super) fn deadline(&self, expiry_ms: u64) -> Deadline {
        Deadline {
            serial: self.profile.serial,
            expiry_ms,
        }
    }

    /// Only a ledger that breaks the rules can overflow a balance, since the supply bounds it.
    pub(super) fn credit(&mut self, asset: AssetId, amount: u64) -> Option<()> {
        self.set_balance(asset, self.balance(asset).checked_add(amount)?);
        Some(())
    }

    pub(super) fn debit(&mut self, asset: AssetId, amount: u64) -> Option<()> {
        self.set_balance(asset, self.balance(asset).checked_sub(amount)?);
        Some(())
    }

    fn set_balance(&mut self, asset: AssetId, balance: u64) {
        match balance {
            0 => self.balances.remove(&asset),
            _ => self.balances.insert(asset, balance),
        };
    }
}

/// Every account, by its address. A copy shares whatever has not changed since.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Accounts(Arc<BTreeMap<PublicKey, Arc<Account>>>);

impl fmt::Debug for Accounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}

impl Accounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, address: &PublicKey) -> Option<&Account> {
        self.0.get(address).map(Arc::as_ref)
    }

    /// By rising addresses.
    pub fn iter(&self) -> impl Iterator<Item = (&PublicKey, &Account)> {
        self.0.iter().map(|(address, it)| (address, it.as_ref()))
    }

    /// By rising addresses.
    pub fn states(&self) -> impl Iterator<Item = AccountState> {
        self.iter().map(|(address, it)| it.state(*address))
    }

    /// The [`AccountOrigin::admission`] of the member firm that now has this name.
    pub fn admission_of(&self, firm: &str) -> u32 {
        let expelled = self.sponsored_by(firm).filter(|it| it.expelled);
        let later = expelled.map(|it| it.origin.admission.saturating_add(1));
        later.max().unwrap_or(0)
    }

    /// The first close time at which a ledger would end some entry as lapsed. A network must not rest past it.
    pub fn next_lapse_ms(&self) -> Option<u64> {
        let lapse_ms = |account: &Account| {
            let earliest = account.entries.earliest()?;
            let is_current = earliest.serial == account.profile.serial;
            Some(u64::from(is_current) * earliest.expiry_ms.saturating_add(1))
        };
        self.iter().filter_map(|(_, it)| lapse_ms(it)).min()
    }

    /// An output to an account is not kept, so no least amount applies to it.
    pub(crate) fn is_junk(&self, rules: &JunkRules, output: &Output) -> bool {
        output.amount < rules.min_amount(output.asset) && self.get(&output.owner).is_none()
    }

    /// Those of every firm that has had this name.
    pub(crate) fn sponsored_by(&self, firm: &str) -> impl Iterator<Item = &Profile> + Clone {
        let profiles = self.0.values().map(|account| &account.profile);
        profiles.filter(move |it| it.origin.sponsor == firm)
    }

    pub(super) fn get_mut(&mut self, address: &PublicKey) -> Option<&mut Account> {
        let account = Arc::make_mut(Arc::make_mut(&mut self.0).get_mut(address)?);
        account.hash.take();
        Some(account)
    }

    pub(super) fn open(&mut self, address: PublicKey, opening: Opening, opened_after: (u64, Hash)) {
        let profile = Profile {
            origin: opening.origin,
            opened_after,
            name: opening.mandate.name,
            key: opening.mandate.key,
            serial: 0,
            urls: opening.urls,
            expelled: false,
        };
        let account = Account {
            profile,
            balances: BTreeMap::new(),
            log: Log::default(),
            entries: Entries::default(),
            hash: OnceLock::new(),
        };
        Arc::make_mut(&mut self.0).insert(address, Arc::new(account));
    }

    /// The Merkle root over the accounts' hashes.
    pub(crate) fn root(&self) -> Hash {
        let hash = |(address, account): (&PublicKey, &Account)| {
            *account.hash.get_or_init(|| account.state(*address).hash())
        };
        merkle::root(self.iter().map(hash).collect())
    }

    /// The root covers an initiation's terms only by its id, so whoever decodes a state must check this too.
    pub(crate) fn has_true_terms(&self, network: &Hash) -> bool {
        let is_true = |Entry { id, initiated, .. }: &Entry| {
            (initiated.as_ref()).is_none_or(|transfer| transfer.id(network) == Some(*id))
        };
        let mut entries = self.0.values().flat_map(|account| account.entries.all());
        entries.all(|(_, entry)| is_true(entry))
    }
}
