//! What one ledger does to the accounts. Closing and replaying both come here, with payments that the rules have allowed.
//!
//! `None` from any of it means that they had not, so that a replayed ledger does not follow from this state.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::account::Accounts;
use super::entries::{Entry, Key};
use super::events::{EventWriter, Note, Outcome};
use super::quota::Quota;
use super::room::lapses_per_ledger;
use crate::actions::{Act, Action, Append, Move, Payee, Step, Terms, Transfer};
use crate::trust::Roster;
use crate::{Applied, Confirmation, Frozen, Hash, Output, PaymentView, PublicKey, Rulebook};

/// A ledger as far as it has come.
pub(crate) struct Progress {
    pub network: Hash,
    /// The number and the hash of the ledger before.
    pub parent: (u64, Hash),
    pub close_time_ms: u64,
    pub rulebook: Arc<Rulebook>,
    /// The number of the next output.
    pub next_output: u64,
    /// `None` in a replay, whose summary has it already.
    pub applied: Option<Applied>,
    pub events: EventWriter,
    pub born_spent: Vec<u64>,
}

pub(crate) struct Settlement<'a> {
    pub accounts: &'a mut Accounts,
    pub frozen: &'a Frozen,
    pub ledger: &'a mut Progress,
}

impl Settlement<'_> {
    /// Comes before the ledger's first payment.
    pub fn begin(&mut self, roster: &Roster) -> Option<()> {
        if !self.accounts.is_empty() {
            self.note_expulsions(roster)?;
            self.end_lapsed()?;
        }
        Some(())
    }

    /// Makes an applied payment the next leaf, credits its outputs to accounts, and carries out its action.
    pub fn take(&mut self, id: Hash, payment: PaymentView) -> Option<()> {
        self.ledger.events.after += 1;
        self.add_leaf(id, payment)?;
        if payment.account().is_none() {
            return Some(());
        }
        let Action { account, act } = payment.action()?;
        match act {
            Act::Open(opening) => self.accounts.open(account, opening, self.ledger.parent),
            Act::Rekey(rekeying) => {
                let profile = &mut self.accounts.get_mut(&account)?.profile;
                (profile.key, profile.serial) = (rekeying.mandate.key, rekeying.mandate.serial);
            }
            Act::Append(append) => self.append(account, id, append, payment)?,
        }
        Some(())
    }

    fn note_expulsions(&mut self, roster: &Roster) -> Option<()> {
        let members = BTreeSet::from_iter(roster.map().firms.iter().map(|firm| &firm.name));
        let gone = (self.accounts.iter()).filter(|(_, it)| {
            !it.profile.expelled && !members.contains(&it.profile.origin.sponsor)
        });
        for account in Vec::from_iter(gone.map(|(address, _)| *address)) {
            self.accounts.get_mut(&account)?.profile.expelled = true;
            self.ledger.events.note(Note::Expelled { account });
        }
        Some(())
    }

    /// Each account gets an equal share of a ledger's lapses, so that none can hold up another's. An entry that must wait
    /// for a later ledger lets nothing settle meanwhile.
    fn end_lapsed(&mut self) -> Option<()> {
        let now_ms = self.ledger.close_time_ms;
        let late = self.accounts.iter().filter(|(_, account)| {
            (account.entries.earliest()).is_some_and(|it| it < account.deadline(now_ms))
        });
        let late = Vec::from_iter(late.map(|(address, _)| *address));
        let share = (lapses_per_ledger(&self.ledger.rulebook.charter) / late.len().max(1)).max(1);
        for address in late {
            let account = self.accounts.get(&address)?;
            for entry in account.entries.over(account.deadline(now_ms), share) {
                self.end(address, entry.id, Outcome::Lapsed)?;
            }
        }
        Some(())
    }

    fn add_leaf(&mut self, id: Hash, payment: PaymentView) -> Option<()> {
        let first_output = self.ledger.next_output;
        self.ledger.next_output += payment.outputs().len() as u64;
        if let Some(applied) = &mut self.ledger.applied {
            (applied.confirmations).push(Confirmation { id, first_output });
            applied.created.extend_from_slice(payment.output_bytes());
        }
        if self.accounts.is_empty() {
            return Some(());
        }
        for (output, place) in payment.outputs().zip(0..=u8::MAX) {
            if let Some(account) = self.accounts.get_mut(&output.owner) {
                account.credit(output.asset, output.amount)?;
                self.ledger.born_spent.push(first_output + u64::from(place));
                self.ledger.events.note(Note::Credited { place });
            }
        }
        Some(())
    }

    fn append(
        &mut self,
        me: PublicKey,
        id: Hash,
        append: Append,
        payment: PaymentView,
    ) -> Option<()> {
        append.check(&me).ok()?;
        let account = self.accounts.get_mut(&me)?;
        account.log.push(id, append.names);
        if !payment.lists_signer(&account.profile.key) {
            account.give_notice(self.ledger.close_time_ms);
        }
        for change in payment.supply_changes() {
            account.credit(change.asset, change.issued)?;
            account.debit(change.asset, change.redeemed)?;
        }
        if let Some(urls) = append.urls {
            account.profile.urls = urls;
        }
        let quota = Quota::of(me);
        for (step, place) in append.steps.into_iter().zip(0..) {
            match step {
                Step::Initiate(terms) => self.initiate(
                    &quota,
                    Transfer {
                        append: id,
                        place,
                        initiator: me,
                        terms,
                    },
                )?,
                Step::Authorize {
                    transfer,
                    initiator,
                    expiry_ms,
                } => self.authorize(&quota, transfer, &initiator, expiry_ms)?,
                Step::Cancel { transfer } => self.end(me, transfer, Outcome::Cancelled)?,
                Step::Guard { .. } => {}
            }
        }
        Some(())
    }

    fn initiate(&mut self, quota: &Quota, transfer: Transfer) -> Option<()> {
        let (me, id) = (transfer.initiator, transfer.id(&self.ledger.network)?);
        // It had authorized its own transfer ahead.
        self.end(me, id, Outcome::Repeated)?;
        let (key, expiry_ms) = (Key::of(&id), transfer.terms.expiry_ms);
        let transfer = Arc::new(transfer);
        match self.enter(quota, id, key, expiry_ms, Some(transfer.clone()))? {
            Some(refusal) => self.end(me, id, refusal),
            None => self.try_to_settle(id, &key, &transfer),
        }
    }

    fn authorize(
        &mut self,
        quota: &Quota,
        id: Hash,
        initiator: &PublicKey,
        expiry_ms: u64,
    ) -> Option<()> {
        let (me, key) = (quota.address, Key::of(&id));
        if self.accounts.get(&me)?.entries.get(&key).is_some() {
            self.note_ended(id, Outcome::Repeated, vec![me]);
            return Some(());
        }
        if let Some(refusal) = self.enter(quota, id, key, expiry_ms, None)? {
            return self.end(me, id, refusal);
        }
        match (self.live_entry(initiator, &key)).and_then(|entry| entry.initiated.clone()) {
            Some(transfer) => self.try_to_settle(id, &key, &transfer),
            None => Some(()),
        }
    }

    /// Adds an entry, and says with what it must end at once, if it came late or beyond the bound.
    fn enter(
        &mut self,
        quota: &Quota,
        id: Hash,
        key: Key,
        expiry_ms: u64,
        initiated: Option<Arc<Transfer>>,
    ) -> Option<Option<Outcome>> {
        let lifetime_ms = self.ledger.rulebook.charter.max_lifetime_ms;
        let left_ms = expiry_ms.checked_sub(self.ledger.close_time_ms);
        let account = self.accounts.get_mut(&quota.address)?;
        let entry = Entry {
            id,
            deadline: account.deadline(expiry_ms),
            initiated,
        };
        account.entries.insert(key, entry);
        Some(match left_ms {
            Some(left_ms) if left_ms <= lifetime_ms => {
                quota.is_exceeded(self.accounts)?.then_some(Outcome::NoRoom)
            }
            _ => Some(Outcome::Lapsed),
        })
    }

    fn live_entry(&self, address: &PublicKey, key: &Key) -> Option<&Entry> {
        let account = self.accounts.get(address)?;
        let now = account.deadline(self.ledger.close_time_ms);
        account.entries.get(key).filter(|it| it.deadline >= now)
    }

    fn try_to_settle(&mut self, id: Hash, key: &Key, transfer: &Transfer) -> Option<()> {
        let parties = transfer.terms.parties();
        if !parties.iter().all(|it| self.live_entry(it, key).is_some()) {
            return Some(());
        }
        if let Some(failure) = self.failure_of(&transfer.terms, &parties) {
            return self.end(transfer.initiator, id, failure);
        }
        for party in &parties {
            self.accounts.get_mut(party)?.entries.remove(key);
        }
        for it in &transfer.terms.moves {
            (self.accounts.get_mut(&it.from)?).debit(it.asset, it.amount)?;
            if let Payee::Account(to) = &it.to {
                self.accounts.get_mut(to)?.credit(it.asset, it.amount)?;
            }
        }
        let bytes = transfer.payment_bytes();
        self.ledger.events.settled(&bytes);
        self.add_leaf(id, PaymentView::split_first(&bytes).ok()?.0)
    }

    /// What an account receives in a transfer does not count towards what it pays in it.
    fn failure_of(&self, terms: &Terms, parties: &[PublicKey]) -> Option<Outcome> {
        let (accounts, moves) = (&*self.accounts, || terms.moves.iter());
        let is_expelled = |party| accounts.get(party).is_some_and(|it| it.profile.expelled);
        let is_unfunded = |one: &Move| {
            let alike = moves().filter(|it| (it.from, it.asset) == (one.from, one.asset));
            let owed: u128 = alike.map(|it| u128::from(it.amount)).sum();
            (accounts.get(&one.from)).is_none_or(|it| owed > it.balance(one.asset).into())
        };
        let is_junk = |output: Output| accounts.is_junk(&self.ledger.rulebook.junk, &output);
        if parties.len() > 1 && parties.iter().any(is_expelled) {
            Some(Outcome::Expelled)
        } else if moves().any(|it| self.frozen.contains(it.asset, &it.from)) {
            Some(Outcome::Frozen)
        } else if moves().any(is_unfunded) {
            Some(Outcome::Unfunded)
        } else {
            (terms.outputs().any(is_junk)).then_some(Outcome::BelowMinimum)
        }
    }

    /// Ends the account's entry, if it has one. The end of an initiation also ends the other parties' authorizations.
    fn end(&mut self, me: PublicKey, id: Hash, outcome: Outcome) -> Option<()> {
        let key = Key::of(&id);
        let Some(entry) = self.accounts.get(&me)?.entries.get(&key) else {
            return Some(());
        };
        let mut ended = (entry.initiated.as_ref()).map_or(vec![me], |it| it.terms.parties());
        ended.retain(|party| {
            let account = self.accounts.get_mut(party);
            account.is_some_and(|it| it.entries.remove(&key).is_some())
        });
        self.note_ended(id, outcome, ended);
        Some(())
    }

    fn note_ended(&mut self, transfer: Hash, outcome: Outcome, accounts: Vec<PublicKey>) {
        self.ledger.events.note(Note::Ended {
            transfer,
            outcome,
            accounts,
        });
    }
}
