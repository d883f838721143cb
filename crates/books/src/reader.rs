//! Picks out the part of a ledger that concerns one firm, and decrypts its records.
//!
//! Nearly all of a ledger is other firms' business, and a database cannot be asked about 400,000 owners a second. So the reader
//! keeps a Bloom filter of the customers' addresses. What passes it by chance is looked up and ignored.

use std::collections::BTreeSet;

use fastbloom::BloomFilter;
use hashbrown::HashMap;
use trellis_ledger::accounts::{Act, Append, Effect, Outcome, Step, Terms};
use trellis_ledger::{AssetId, Freeze, Hash, Header, Ledger, PaymentView, PublicKey};

use crate::envelope::Envelope;
use crate::keys::ViewKey;
use crate::records::{Carried, Record, Route};
use crate::rows::{Address, Head};

/// That takes 11 bits for each address that the filter has room for.
const FALSE_POSITIVES: f64 = 0.005;

#[derive(Clone)]
pub struct Reader {
    network: Hash,
    account: PublicKey,
    keys: Vec<ViewKey>,
    addresses: BloomFilter,
    known: u64,
}

pub struct Extract<'a> {
    pub(crate) header: &'a Header,
    pub(crate) facts: Vec<Fact<'a>>,
    /// The assets in which the ledger freezes anyone at all.
    pub(crate) freezes: BTreeSet<AssetId>,
    /// What [`Reader::known`] was.
    pub(crate) known: u64,
    /// The signing keys of the seeds that it was read with.
    pub(crate) signers: Vec<PublicKey>,
}

pub(crate) enum Fact<'a> {
    /// The account was opened with this signing key, or was given it. Its records need that key's seed.
    Keyed {
        key: PublicKey,
        is_opening: bool,
    },
    Expelled,
    Appended(Box<Appended>),
    /// A payment that may touch the account or a customer's address. A transfer's outputs come as one too.
    Paid {
        id: Hash,
        payment: PaymentView<'a>,
        first_output: u64,
    },
    Settled {
        id: Hash,
        terms: Terms,
    },
    /// In any other way than by settling.
    Ended {
        transfer: Hash,
        outcome: Outcome,
    },
}

pub(crate) struct Appended {
    pub id: Hash,
    pub expiry_ms: u64,
    pub append: Append,
    /// The id of the transfer that each step initiates.
    pub initiated: Vec<Option<Hash>>,
    /// When the first step that authorizes each transfer expires.
    pub authorized: HashMap<Hash, u64>,
    /// With the signing key whose seed opened them.
    pub contents: Option<(PublicKey, Vec<Record>)>,
}

impl Reader {
    /// The filter goes by this much of an address. A stranger's begins like one of 90 million once in 3 million times.
    pub const PREFIX_BYTES: usize = 6;

    /// `keys` are those of all seeds at hand. With more than `room` addresses, more of other firms' payments get through.
    pub fn new(network: Hash, account: PublicKey, keys: Vec<ViewKey>, room: usize) -> Reader {
        Reader {
            network,
            account,
            keys,
            addresses: BloomFilter::with_false_pos(FALSE_POSITIVES).expected_items(room),
            known: 0,
        }
    }

    /// It has learned the addresses with a lower serial than this. It must learn the rest of the books' before it reads on.
    pub fn known(&self) -> u64 {
        self.known
    }

    /// They must come by rising serials.
    pub fn learn(&mut self, row: &Address) {
        self.watch(&row.address);
        self.known += u64::from(row.serial == self.known);
    }

    /// The same for the beginnings of the addresses with consecutive serials from `first` on, in any order.
    pub fn learn_prefixes(&mut self, first: u64, prefixes: &[[u8; Reader::PREFIX_BYTES]]) {
        for prefix in prefixes {
            self.addresses.insert(&prefix[..]);
        }
        if first == self.known {
            self.known += prefixes.len() as u64;
        }
    }

    /// For a reader that has itself read every ledger up to `head`, and so has met every address in its record.
    pub fn has_read_all(&mut self, head: &Head) {
        self.known = head.addresses;
    }

    fn watch(&mut self, address: &PublicKey) {
        self.addresses.insert(&address.0[..Reader::PREFIX_BYTES]);
    }

    /// `ledger` must be proved, and its body checked.
    pub fn read<'a>(&mut self, ledger: &'a Ledger) -> Extract<'a> {
        let (mut facts, me, network) = (Vec::new(), self.account, self.network);
        let mut freezes = BTreeSet::new();
        for effect in ledger.effects(&network) {
            match effect {
                Effect::Applied {
                    payment,
                    first_output,
                } => {
                    if payment.account() == Some(me) {
                        facts.extend(self.action(payment));
                    }
                    let orders = payment.freezes();
                    freezes.extend(orders.iter().filter(|it| it.frozen).map(|it| it.asset));
                    facts.extend(self.paid(payment, &orders, first_output));
                }
                Effect::Settled {
                    id,
                    transfer,
                    payment,
                    first_output,
                } => {
                    let terms = transfer.terms;
                    if terms.parties().contains(&me) {
                        facts.push(Fact::Settled { id, terms });
                    }
                    facts.extend(self.paid(payment, &[], first_output));
                }
                Effect::Ended {
                    account,
                    transfer,
                    outcome,
                } => {
                    if account == me && outcome != Outcome::Settled {
                        facts.push(Fact::Ended { transfer, outcome });
                    }
                }
                Effect::Expelled { account } => {
                    facts.extend((account == me).then_some(Fact::Expelled))
                }
                // Its payment has the same output.
                Effect::Credited { .. } => {}
            }
        }
        let header = &ledger.header;
        Extract {
            header,
            facts,
            freezes,
            known: self.known,
            signers: self.keys.iter().map(|it| it.signer).collect(),
        }
    }

    fn paid<'a>(
        &self,
        payment: PaymentView<'a>,
        freezes: &[Freeze],
        first_output: u64,
    ) -> Option<Fact<'a>> {
        let may_be_ours = |key: PublicKey| {
            key == self.account || self.addresses.contains(&key.0[..Reader::PREFIX_BYTES])
        };
        let changes_supply =
            payment.supply_changes().len() > 0 && payment.account() == Some(self.account);
        let may_matter = changes_supply
            || payment.outputs().any(|output| may_be_ours(output.owner))
            || payment.signers().any(may_be_ours)
            || freezes.iter().any(|order| may_be_ours(order.owner));
        may_matter.then(|| Fact::Paid {
            id: payment.id(&self.network),
            payment,
            first_output,
        })
    }

    fn action<'a>(&mut self, payment: PaymentView) -> Option<Fact<'a>> {
        let (key, is_opening) = match payment.action()?.act {
            Act::Append(append) => return Some(Fact::Appended(self.open(payment, append).into())),
            Act::Open(opening) => (opening.mandate.key, true),
            Act::Rekey(rekeying) => (rekeying.mandate.key, false),
        };
        Some(Fact::Keyed { key, is_opening })
    }

    fn open(&mut self, payment: PaymentView, append: Append) -> Appended {
        let (id, expiry_ms) = (payment.id(&self.network), payment.expiry_ms());
        let mut signers = self
            .keys
            .iter()
            .filter(|key| payment.lists_signer(&key.signer));
        let contents = signers.find_map(|key| {
            let contents = Envelope::of(key, &self.account, &append, expiry_ms).open(&append);
            Some((key.signer, contents.ok()?))
        });
        for record in contents.iter().flat_map(|(_, it)| it) {
            self.watch_new_addresses(record);
        }
        let mut initiated = vec![None; append.steps.len()];
        for transfer in append.transfers(self.account, id) {
            initiated[usize::from(transfer.place)] = transfer.id(&self.network);
        }
        let authorized = append.steps.iter().rev().filter_map(|step| match *step {
            Step::Authorize {
                transfer,
                expiry_ms,
                ..
            } => Some((transfer, expiry_ms)),
            _ => None,
        });
        Appended {
            id,
            expiry_ms,
            authorized: authorized.collect(),
            append,
            initiated,
            contents,
        }
    }

    /// A later payment of the same run may pay them.
    fn watch_new_addresses(&mut self, record: &Record) {
        match record {
            Record::Customer(profile) => self.watch(&profile.address),
            Record::Base(chunk) => chunk.items.iter().for_each(|item| match item {
                Carried::Customer(profile, _) => self.watch(&profile.address),
                Carried::FormerAddress { address, .. } => self.watch(address),
                _ => {}
            }),
            _ => {}
        }
    }
}

impl Extract<'_> {
    /// The hashes of the details in its records of customers.
    pub fn new_details(&self) -> Vec<Hash> {
        let appended = self.facts.iter().filter_map(|it| match it {
            Fact::Appended(it) => it.contents.as_ref(),
            _ => None,
        });
        let mut hashes = Vec::new();
        for record in appended.flat_map(|(_, it)| it) {
            match record {
                Record::Customer(profile) => hashes.extend(profile.details),
                Record::Base(chunk) => {
                    hashes.extend(chunk.items.iter().filter_map(|it| match it {
                        Carried::Customer(profile, _) => profile.details,
                        _ => None,
                    }))
                }
                _ => {}
            }
        }
        hashes
    }

    /// Whether it moves nothing but the books' head.
    pub fn is_empty(&self) -> bool {
        self.facts.is_empty()
    }
}

impl Appended {
    pub fn transfer_of(&self, route: Route) -> Option<Hash> {
        match route {
            Route::WithinFirm => None,
            Route::Initiation { step } => *self.initiated.get(usize::from(step))?,
            Route::Authorization { transfer } => Some(transfer),
        }
    }
}
