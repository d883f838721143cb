//! One copy of an account's writer. It follows the rules that a gateway does: each append's basis is what it has posted,
//! and its names are what it has in flight.
//!
//! Each append decides the first *order* that the copy has neither posted nor in flight. Clones and restored copies
//! therefore try to decide the same orders, and only the ledger's conflict check keeps an order from being decided twice.

use std::collections::BTreeSet;

use trellis_ledger::accounts::{
    AccountOrigin, Act, Action, Append, Basis, Mandate, Opening, Rekeying, ShortId, Step,
};
use trellis_ledger::{Hash, Payment, PaymentBuilder, PublicKey, SecretKey};

use crate::keys::wallets;
use crate::network::test_key;
use crate::oracle::{AccountModel, Verdict, ensure, transfer_as_payment};

/// An append's `records_root` is the number of its order, and then this.
const ORDER_MARK: [u8; 24] = [0xa5; 24];

/// A clone is a second running copy, or a backup to go back to.
#[derive(Clone)]
pub struct Writer {
    pub address: PublicKey,
    pub origin: AccountOrigin,
    name: String,
    network: Hash,
    /// That of the key that it signs with.
    serial: u32,
    basis: Basis,
    posted_orders: BTreeSet<u64>,
    /// Each with its id and its order.
    in_flight: Vec<(Hash, u64, Payment)>,
}

impl Writer {
    /// For an account that has yet to be opened.
    pub fn new(network: Hash, sponsor: &str, admission: u32, name: &str) -> Writer {
        let origin = AccountOrigin {
            sponsor: sponsor.into(),
            admission,
            tag: Hash(test_key(name).seed()),
        };
        Writer {
            address: origin.address(&network),
            origin,
            name: name.into(),
            network,
            serial: 0,
            basis: Basis::default(),
            posted_orders: BTreeSet::new(),
            in_flight: Vec::new(),
        }
    }

    pub fn opening(&self, admin: &SecretKey, expiry_ms: u64) -> Payment {
        let opening = Opening {
            origin: self.origin.clone(),
            mandate: self.mandate(admin, 0),
            urls: vec![format!("https://{}.example", self.name)],
        };
        let draft = self.action(Act::Open(opening)).draft(expiry_ms);
        self.sign(draft, &[&self.key_of(0)])
    }

    /// The copy goes on with its old key until it has posted the replacement.
    pub fn rekeying(&self, admin: &SecretKey, expiry_ms: u64) -> Payment {
        let mandate = self.mandate(admin, self.serial + 1);
        let draft = (self.action(Act::Rekey(Rekeying { mandate }))).draft(expiry_ms);
        self.sign(draft, &[&self.key(), &self.key_of(self.serial + 1)])
    }

    /// Its next append, with only these steps.
    pub fn append(&mut self, steps: Vec<Step>, expiry_ms: u64) -> Payment {
        let draft = PaymentBuilder {
            expiry_ms,
            ..PaymentBuilder::default()
        };
        let append = Append {
            steps,
            ..Append::default()
        };
        self.write(draft, append)
    }

    /// Makes `append` its next, in the payment `draft`. The genesis' issuer signs too if either has an order of an issuer's.
    pub fn write(&mut self, mut draft: PaymentBuilder, append: Append) -> Payment {
        let is_taken = |order: &u64| {
            self.posted_orders.contains(order) || self.in_flight.iter().any(|it| it.1 == *order)
        };
        let order = (0..).find(|it| !is_taken(it)).expect("orders never end");
        let mut records_root = Hash([0; 32]);
        records_root.0[..8].copy_from_slice(&order.to_le_bytes());
        records_root.0[8..].copy_from_slice(&ORDER_MARK);
        let mut keys = vec![self.key()];
        if draft.supply_changes.len() + append.freezes.len() > 0 {
            keys.push(wallets().swap_remove(0));
        }
        draft.action = Some(self.action(Act::Append(Append {
            records_root,
            ..self.placed(append)
        })));
        let payment = self.sign(draft, &Vec::from_iter(&keys));
        (self.in_flight).push((payment.view().id(&self.network), order, payment.clone()));
        payment
    }

    /// `append` with the basis and the names that this copy would give it now.
    pub fn placed(&self, append: Append) -> Append {
        let names = BTreeSet::from_iter(self.in_flight.iter().map(|it| ShortId::of(&it.0)));
        Append {
            basis: self.basis,
            names: Vec::from_iter(names),
            ..append
        }
    }

    /// Reads every ledger so far. An append by another copy dooms all that this one has in flight.
    pub fn post(&mut self, accounts: &AccountModel) {
        let Some(account) = accounts.get(&self.address) else {
            return;
        };
        for logged in &account.log[self.basis.count as usize..] {
            match self.in_flight.iter().position(|it| it.0 == logged.id) {
                Some(place) => _ = self.in_flight.remove(place),
                None => self.in_flight.clear(),
            }
            self.posted_orders.extend(order_in(&logged.records_root));
            self.basis = logged.basis;
        }
        let may_be_taken = |it: &Payment| it.view().expiry_ms() > accounts.close_time_ms();
        self.in_flight.retain(|it| may_be_taken(&it.2));
        self.serial = account.profile.serial;
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.in_flight.iter().map(|it| &it.2)
    }

    /// From now on it names this append too, though it decides no order.
    pub fn adopt(&mut self, payment: &Payment) {
        (self.in_flight).push((payment.view().id(&self.network), u64::MAX, payment.clone()));
    }

    /// Names its oldest append in flight no more. Its next append decides that order again.
    pub fn give_up_oldest(&mut self) {
        self.in_flight.drain(..self.in_flight.len().min(1));
    }

    pub fn key(&self) -> SecretKey {
        self.key_of(self.serial)
    }

    fn key_of(&self, serial: u32) -> SecretKey {
        test_key(&format!("{} key {serial}", self.name))
    }

    fn mandate(&self, admin: &SecretKey, serial: u32) -> Mandate {
        let key = self.key_of(serial).public();
        Mandate::sign(admin, &self.address, &self.name, serial, key)
    }

    fn action(&self, act: Act) -> Action {
        let account = self.address;
        Action { account, act }
    }

    fn sign(&self, draft: PaymentBuilder, keys: &[&SecretKey]) -> Payment {
        draft.sign(&self.network, keys).expect("the action fits")
    }
}

/// The transfers that the append initiates, each as the payment whose id it has.
pub fn transfers_of(network: &Hash, payment: &Payment) -> Vec<Payment> {
    let view = payment.view();
    let Some((account, append)) = view.account().zip(view.append()) else {
        return Vec::new();
    };
    let transfers = append.transfers(account, view.id(network));
    let sound = transfers.filter(|it| it.terms.is_well_formed(&account));
    Vec::from_iter(sound.map(|it| transfer_as_payment((it.append, it.place, account), &it.terms)))
}

fn order_in(records_root: &Hash) -> Option<u64> {
    let (number, mark) = records_root.0.split_first_chunk()?;
    (*mark == ORDER_MARK).then(|| u64::from_le_bytes(*number))
}

/// No order is decided twice, whichever copies tried.
pub fn check_orders(accounts: &AccountModel) -> Verdict {
    for (address, account) in accounts.iter() {
        let mut decided = BTreeSet::new();
        for order in (account.log.iter()).filter_map(|it| order_in(&it.records_root)) {
            let is_first = decided.insert(order);
            ensure!(
                is_first,
                Money,
                "{address:?} has decided order {order} twice"
            );
        }
    }
    Ok(())
}
