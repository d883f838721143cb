//! The accounts as the rules leave them, with every log kept whole.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::accounts::{Act, Action, Basis, Profile, ShortId, Terms};
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{
    ACCOUNT_FORMAT, AssetId, Charter, Genesis, Hash, Header, JunkRules, Output, PaymentView,
    PublicKey, State,
};

use super::audit::Audit;
use super::facts::Fact;
use super::form::is_sound_append;
use crate::oracle::{Verdict, ensure};

/// For each ledger, call [`begin`](Self::begin), then [`take`](Self::take) for each applied payment, then
/// [`finish`](Self::finish).
#[derive(Clone)]
pub struct AccountModel {
    pub(super) network: Hash,
    pub(super) accounts: BTreeMap<PublicKey, PlainAccount>,
    /// Each asset and owner that an issuer has frozen.
    pub(super) frozen: BTreeSet<(AssetId, PublicKey)>,
    pub(super) ledger: InHand,
    pub audit: Audit,
}

#[derive(Clone)]
pub struct PlainAccount {
    pub profile: Profile,
    pub balances: BTreeMap<AssetId, i128>,
    pub log: Vec<Logged>,
    /// By the transfer's id.
    pub(super) entries: BTreeMap<Hash, Entry>,
}

#[derive(Clone)]
pub struct Logged {
    pub id: Hash,
    pub names: Vec<ShortId>,
    pub records_root: Hash,
    /// The prefix that ends with it.
    pub basis: Basis,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub serial: u32,
    pub expiry_ms: u64,
    /// An initiation's terms, and its length as a payment.
    pub initiated: Option<(Terms, usize)>,
}

/// The ledger that was begun last.
#[derive(Clone, Default)]
pub(super) struct InHand {
    pub parent: (u64, Hash),
    pub close_time_ms: u64,
    pub lifetime_ms: u64,
    pub junk: JunkRules,
    /// By the firms' names.
    pub admins: BTreeMap<String, PublicKey>,
    pub next_output: u64,
    pub facts: Vec<Fact>,
    /// These three are bytes of events.
    pub room: usize,
    pub written: usize,
    pub used_by_firm: BTreeMap<usize, usize>,
}

impl PlainAccount {
    pub fn balance(&self, asset: AssetId) -> i128 {
        self.balances.get(&asset).copied().unwrap_or(0)
    }

    /// The basis of the first `count` appends of its log.
    pub fn prefix(&self, count: usize) -> Basis {
        (self.log[..count].last()).map_or(Basis::default(), |it| it.basis)
    }

    pub fn open_entries(&self) -> usize {
        self.entries.len()
    }
}

impl AccountModel {
    pub fn new(genesis: &Genesis) -> AccountModel {
        AccountModel {
            network: genesis.hash(),
            accounts: BTreeMap::new(),
            frozen: BTreeSet::new(),
            ledger: InHand::default(),
            audit: Audit::default(),
        }
    }

    pub fn get(&self, address: &PublicKey) -> Option<&PlainAccount> {
        self.accounts.get(address)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&PublicKey, &PlainAccount)> {
        self.accounts.iter()
    }

    /// That of the last ledger.
    pub fn close_time_ms(&self) -> u64 {
        self.ledger.close_time_ms
    }

    pub fn is_frozen(&self, asset: AssetId, owner: PublicKey) -> bool {
        self.frozen.contains(&(asset, owner))
    }

    /// Such an output goes to an account's balance, and no least amount applies to it.
    pub fn is_born_spent(&self, output: &Output) -> bool {
        self.accounts.contains_key(&output.owner)
    }

    pub fn is_below_minimum(&self, output: &Output, junk: &JunkRules) -> bool {
        output.amount < junk.min_amount(output.asset) && !self.is_born_spent(output)
    }

    /// The rules and the map are those that the ledger before left, and `next_output` is its count of outputs.
    pub fn begin(
        &mut self,
        header: &Header,
        next_output: u64,
        (charter, junk): (&Charter, &JunkRules),
        map: &TrustMap,
    ) {
        self.ledger = InHand {
            parent: (header.sequence.saturating_sub(1), header.parent),
            close_time_ms: header.close_time_ms,
            lifetime_ms: charter.max_lifetime_ms,
            junk: junk.clone(),
            admins: (map.firms.iter().map(|it| (it.name.clone(), it.admin))).collect(),
            next_output,
            room: ((49 << 20) - charter.max_ledger_bytes as usize).min(16 << 20),
            ..InHand::default()
        };
        self.expel();
        self.end_what_is_over();
    }

    /// Whether the ledger's events leave room for a payment from the lanes of the firm at this place in the map.
    pub fn has_room(&self, firm: usize, payment: PaymentView) -> bool {
        let InHand { room, written, .. } = self.ledger;
        let used = self.ledger.used_by_firm.get(&firm).copied().unwrap_or(0);
        let is_plain = || {
            payment.format() != ACCOUNT_FORMAT
                && !payment.outputs().any(|it| self.is_born_spent(&it))
        };
        written < room / 2
            || (written < room && used < room / 2 / self.ledger.admins.len())
            || is_plain()
    }

    /// Carries out an applied payment, and gives the id and the outputs of each transfer that it settles. Those are the
    /// leaves that follow the payment's own.
    pub fn take(
        &mut self,
        firm: usize,
        id: Hash,
        payment: PaymentView,
    ) -> Vec<(Hash, Vec<Output>)> {
        let (written, known) = (self.ledger.written, self.ledger.facts.len());
        for order in payment.freezes() {
            match order.frozen {
                true => self.frozen.insert((order.asset, order.owner)),
                false => self.frozen.remove(&(order.asset, order.owner)),
            };
        }
        self.ledger.facts.push(Fact::Applied {
            action: (payment.format() == ACCOUNT_FORMAT).then(|| payment.to_payment()),
            first_output: self.ledger.next_output,
        });
        self.make_outputs(payment.outputs());
        if let Some(action) = payment.action() {
            self.act(id, payment, action);
        }
        *self.ledger.used_by_firm.entry(firm).or_default() += self.ledger.written - written;
        let settled = self.ledger.facts[known..].iter().filter_map(|it| match it {
            Fact::Settled { id, outputs, .. } => Some((*id, outputs.clone())),
            _ => None,
        });
        settled.collect()
    }

    /// Whether `told`, which is what the ledger says that it did, keeps the promises and is just what it had to do.
    pub fn finish(&mut self, told: &[Fact]) -> Verdict {
        (self.audit).post(&self.network, self.ledger.close_time_ms, told)?;
        for (address, account) in &self.accounts {
            self.audit.check_owed(address, account.entries.len())?;
        }
        let due = &self.ledger.facts;
        let alike = told.iter().zip(due).take_while(|(a, b)| a == b).count();
        let (told, due) = (told.get(alike), due.get(alike));
        ensure!(
            told == due,
            Money,
            "its effect {alike} is {told:?}, where the rules give {due:?}"
        );
        Ok(())
    }

    /// Whether a node's state has just these accounts.
    pub fn check_state(&self, state: &State) -> Verdict {
        let theirs = state.accounts().states().map(|it| {
            let balances = it.balances.iter().map(|(asset, it)| (*asset, *it as i128));
            let (balances, open) = (Vec::from_iter(balances), it.open_entries as usize);
            (it.address, it.profile, balances, it.basis, open)
        });
        let ours = self.iter().map(|(address, it)| {
            let balances = Vec::from_iter(it.balances.clone().into_iter().filter(|it| it.1 != 0));
            let (profile, basis) = (it.profile.clone(), it.prefix(it.log.len()));
            (*address, profile, balances, basis, it.entries.len())
        });
        let (theirs, ours) = (Vec::from_iter(theirs), Vec::from_iter(ours));
        ensure!(
            theirs == ours,
            Money,
            "its accounts are {theirs:?}, where the rules give {ours:?}"
        );
        Ok(())
    }

    /// The lab also takes what a ledger wrongly applied, which may be malformed or of no account.
    fn act(&mut self, id: Hash, payment: PaymentView, Action { account, act }: Action) {
        match (act, self.accounts.get_mut(&account)) {
            (Act::Open(opening), _) => {
                let opened = PlainAccount {
                    profile: Profile {
                        origin: opening.origin,
                        opened_after: self.ledger.parent,
                        name: opening.mandate.name,
                        key: opening.mandate.key,
                        serial: 0,
                        urls: opening.urls,
                        expelled: false,
                    },
                    balances: BTreeMap::new(),
                    log: Vec::new(),
                    entries: BTreeMap::new(),
                };
                self.accounts.insert(account, opened);
            }
            (Act::Rekey(it), Some(PlainAccount { profile, .. })) => {
                (profile.key, profile.serial) = (it.mandate.key, it.mandate.serial);
            }
            (Act::Append(append), Some(_)) if is_sound_append(account, &append) => {
                self.append(account, id, payment, append)
            }
            _ => {}
        }
    }
}
