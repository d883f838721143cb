//! What a ledger must do with entries and balances.

use std::collections::BTreeMap;

use trellis_ledger::accounts::{Append, Basis, Outcome, Payee, Step, Terms};
use trellis_ledger::{AssetId, Domain, Hash, Output, PaymentView, PublicKey};

use super::facts::Fact;
use super::form::{outputs_of, parties_of, transfer_as_payment};
use super::model::{AccountModel, Entry, Logged, PlainAccount};

const LOG: Domain = Domain::new("trellis/account-log");
const ENTRY_KEY: Domain = Domain::new("trellis/entry-key");
/// Each event begins with `after` and its tag.
const EVENT_HEAD_BYTES: usize = 5;

impl PlainAccount {
    fn is_live(&self, entry: &Entry, close_time_ms: u64) -> bool {
        entry.serial == self.profile.serial && close_time_ms <= entry.expiry_ms
    }

    /// The transfers of its entries that are over, by rising keys.
    fn over(&self, close_time_ms: u64) -> Vec<Hash> {
        let over = (self.entries.iter()).filter(|(_, it)| !self.is_live(it, close_time_ms));
        let mut ids = Vec::from_iter(over.map(|(id, _)| *id));
        ids.sort_by_cached_key(|id| ENTRY_KEY.hash(&id.0));
        ids
    }
}

impl AccountModel {
    pub(super) fn expel(&mut self) {
        for (account, PlainAccount { profile, .. }) in &mut self.accounts {
            if !profile.expelled && !self.ledger.admins.contains_key(&profile.origin.sponsor) {
                profile.expelled = true;
                self.ledger.facts.push(Fact::Expelled { account: *account });
                self.ledger.written += EVENT_HEAD_BYTES + 32;
            }
        }
    }

    pub(super) fn end_what_is_over(&mut self) {
        let now_ms = self.ledger.close_time_ms;
        let late = self.iter().filter(|(_, it)| !it.over(now_ms).is_empty());
        let late = Vec::from_iter(late.map(|(address, _)| *address));
        for account in &late {
            let share = (self.ledger.room / 1024 / late.len()).max(1);
            for id in self.accounts[account].over(now_ms).into_iter().take(share) {
                self.end(*account, id, Outcome::Lapsed);
            }
        }
    }

    pub(super) fn make_outputs(&mut self, outputs: impl IntoIterator<Item = Output>) {
        for output in outputs {
            let number = self.ledger.next_output;
            self.ledger.next_output += 1;
            if self.is_born_spent(&output) {
                self.add(output.owner, output.asset, output.amount.into());
                self.ledger.facts.push(Fact::Credited { number, output });
                self.ledger.written += EVENT_HEAD_BYTES + 1;
            }
        }
    }

    pub(super) fn append(&mut self, me: PublicKey, id: Hash, payment: PaymentView, append: Append) {
        let account = self.account(me);
        let head = account.prefix(account.log.len());
        let basis = Basis {
            count: head.count + 1,
            hash: LOG.hash_of(&(head.hash, id, &append.names)),
        };
        account.log.push(Logged {
            id,
            names: append.names,
            records_root: append.records_root,
            basis,
        });
        if let Some(urls) = append.urls {
            account.profile.urls = urls;
        }
        for it in payment.supply_changes() {
            self.add(me, it.asset, it.issued as i128 - it.redeemed as i128);
        }
        for (step, place) in append.steps.into_iter().zip(0..) {
            match step {
                Step::Initiate(terms) => {
                    let leaf = transfer_as_payment((id, place, me), &terms);
                    let (transfer, bytes) = (leaf.view().id(&self.network), leaf.bytes().len());
                    self.end(me, transfer, Outcome::Repeated);
                    if self.enter(me, transfer, terms.expiry_ms, Some((terms, bytes))) {
                        self.try_transfer(me, transfer);
                    }
                }
                Step::Authorize {
                    transfer,
                    initiator,
                    expiry_ms,
                } => {
                    if self.accounts[&me].entries.contains_key(&transfer) {
                        self.tell_ended(transfer, Outcome::Repeated, vec![me]);
                    } else if self.enter(me, transfer, expiry_ms, None) {
                        self.try_transfer(initiator, transfer);
                    }
                }
                Step::Cancel { transfer } => self.end(me, transfer, Outcome::Cancelled),
                Step::Guard { .. } => {}
            }
        }
    }

    /// Returns whether the entry stays.
    fn enter(
        &mut self,
        me: PublicKey,
        id: Hash,
        expiry_ms: u64,
        initiated: Option<(Terms, usize)>,
    ) -> bool {
        let now_ms = self.ledger.close_time_ms;
        let in_time = now_ms..=now_ms.saturating_add(self.ledger.lifetime_ms);
        let account = self.account(me);
        let entry = Entry {
            serial: account.profile.serial,
            expiry_ms,
            initiated,
        };
        account.entries.insert(id, entry);
        if !in_time.contains(&expiry_ms) {
            self.end(me, id, Outcome::Lapsed);
        } else if self.is_over_its_bound(&me) {
            self.end(me, id, Outcome::NoRoom);
        }
        self.accounts[&me].entries.contains_key(&id)
    }

    fn is_over_its_bound(&self, me: &PublicKey) -> bool {
        let firm = |it: &PlainAccount| {
            (
                it.profile.origin.sponsor.clone(),
                it.profile.origin.admission,
            )
        };
        let account = &self.accounts[me];
        let siblings = self
            .accounts
            .values()
            .filter(|it| firm(it) == firm(account));
        let own = account.entries.len();
        own > 65_536
            || (own > 2_048 && siblings.map(|it| it.entries.len()).sum::<usize>() > 131_072)
    }

    fn live_entry(&self, address: &PublicKey, id: &Hash) -> Option<&Entry> {
        let account = self.get(address)?;
        (account.entries.get(id)).filter(|it| account.is_live(it, self.ledger.close_time_ms))
    }

    fn try_transfer(&mut self, initiator: PublicKey, id: Hash) {
        let initiation = self.live_entry(&initiator, &id);
        let Some((terms, bytes)) = initiation.and_then(|it| it.initiated.clone()) else {
            return;
        };
        let parties = parties_of(&terms);
        if parties.iter().any(|it| self.live_entry(it, &id).is_none()) {
            return;
        }
        match self.failure(&terms, &parties) {
            Some(outcome) => self.end(initiator, id, outcome),
            None => self.settle(id, terms, bytes),
        }
    }

    fn failure(&self, terms: &Terms, parties: &[PublicKey]) -> Option<Outcome> {
        let mut owed = BTreeMap::<(PublicKey, AssetId), i128>::new();
        for it in &terms.moves {
            *owed.entry((it.from, it.asset)).or_default() += i128::from(it.amount);
        }
        let is_expelled = |party| self.accounts[party].profile.expelled;
        let is_junk = |output| self.is_below_minimum(output, &self.ledger.junk);
        if parties.len() > 1 && parties.iter().any(is_expelled) {
            Some(Outcome::Expelled)
        } else if (owed.keys()).any(|(from, asset)| self.is_frozen(*asset, *from)) {
            Some(Outcome::Frozen)
        } else if (owed.iter())
            .any(|((from, asset), sum)| self.accounts[from].balance(*asset) < *sum)
        {
            Some(Outcome::Unfunded)
        } else if outputs_of(terms).iter().any(is_junk) {
            Some(Outcome::BelowMinimum)
        } else {
            None
        }
    }

    fn settle(&mut self, id: Hash, terms: Terms, bytes: usize) {
        for it in &terms.moves {
            self.add(it.from, it.asset, -i128::from(it.amount));
            if let Payee::Account(to) = it.to {
                self.add(to, it.asset, it.amount.into());
            }
        }
        let (parties, outputs) = (parties_of(&terms), outputs_of(&terms));
        self.ledger.written += EVENT_HEAD_BYTES + bytes;
        self.ledger.facts.push(Fact::Settled {
            id,
            terms,
            outputs: outputs.clone(),
            first_output: self.ledger.next_output,
        });
        for account in parties {
            self.account(account).entries.remove(&id);
            self.ledger.facts.push(Fact::Ended {
                account,
                transfer: id,
                outcome: Outcome::Settled,
            });
        }
        self.make_outputs(outputs);
    }

    fn end(&mut self, me: PublicKey, id: Hash, outcome: Outcome) {
        let Some(entry) = self.accounts[&me].entries.get(&id) else {
            return;
        };
        let mut holders = match &entry.initiated {
            Some((terms, _)) => parties_of(terms),
            None => vec![me],
        };
        holders.retain(|it| {
            (self.accounts.get_mut(it)).is_some_and(|it| it.entries.remove(&id).is_some())
        });
        self.tell_ended(id, outcome, holders);
    }

    fn tell_ended(&mut self, transfer: Hash, outcome: Outcome, accounts: Vec<PublicKey>) {
        self.ledger.written += EVENT_HEAD_BYTES + 32 + 1 + 4 + 32 * accounts.len();
        let ended = accounts.into_iter().map(|account| Fact::Ended {
            account,
            transfer,
            outcome,
        });
        self.ledger.facts.extend(ended);
    }

    fn add(&mut self, address: PublicKey, asset: AssetId, amount: i128) {
        *self.account(address).balances.entry(asset).or_default() += amount;
    }

    fn account(&mut self, address: PublicKey) -> &mut PlainAccount {
        (self.accounts.get_mut(&address)).expect("only accounts write entries or hold balances")
    }
}
