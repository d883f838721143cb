//! The promises about accounts, checked against what ledgers say that they did. It knows no rule of how they got there.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::accounts::{Append, Outcome, Payee, ShortId, Step, Terms};
use trellis_ledger::{AssetId, Hash, Output, PaymentView, PublicKey};

use super::facts::Fact;
use super::form::{is_named, is_sound_append, outputs_of, parties_of, transfer_as_payment};
use crate::oracle::{Verdict, ensure};

#[derive(Clone, Default)]
pub struct Audit {
    /// By account, the id and the names of each accepted append.
    logs: BTreeMap<PublicKey, Vec<(Hash, Vec<ShortId>)>>,
    accepted: BTreeSet<Hash>,
    /// The terms of each transfer that was initiated and has not settled.
    unsettled: BTreeMap<Hash, Terms>,
    /// By transfer and account, the expiry of each initiation or authorization that is still owed its result.
    owed: BTreeMap<(Hash, PublicKey), Vec<u64>>,
    results: BTreeMap<(Hash, PublicKey), Vec<Outcome>>,
    settled: BTreeSet<Hash>,
    balances: BTreeMap<(PublicKey, AssetId), i128>,
}

impl Audit {
    /// Takes in the next ledger's facts.
    pub fn post(&mut self, network: &Hash, close_time_ms: u64, facts: &[Fact]) -> Verdict {
        for fact in facts {
            match fact {
                Fact::Applied {
                    action: Some(payment),
                    ..
                } => self.accept(network, payment.view())?,
                Fact::Settled {
                    id, terms, outputs, ..
                } => self.settle(close_time_ms, *id, terms, outputs)?,
                Fact::Ended {
                    account,
                    transfer,
                    outcome,
                } => self.end(*account, *transfer, *outcome)?,
                Fact::Credited { output, .. } => {
                    self.add(output.owner, output.asset, output.amount.into())?;
                }
                Fact::Applied { action: None, .. } | Fact::Expelled { .. } => {}
            }
        }
        Ok(())
    }

    /// Whether the results that are owed are just those of the entries that each account has `open`.
    pub fn check_owed(&self, account: &PublicKey, open: usize) -> Verdict {
        let own = self.owed.iter().filter(|((_, it), _)| it == account);
        let owed: usize = own.map(|(_, expiries)| expiries.len()).sum();
        ensure!(
            owed == open,
            Money,
            "{account:?} is owed {owed} results, but has {open} entries open"
        );
        Ok(())
    }

    /// What each of the account's initiations and authorizations of this transfer has come to, in order.
    pub fn results(&self, transfer: Hash, account: PublicKey) -> &[Outcome] {
        (self.results.get(&(transfer, account))).map_or(&[], Vec::as_slice)
    }

    /// Each outcome that some entry has had.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.results.values().flatten().copied()
    }

    fn accept(&mut self, network: &Hash, payment: PaymentView) -> Verdict {
        let id = payment.id(network);
        let is_new = self.accepted.insert(id);
        ensure!(is_new, Money, "{id:?} is accepted a second time");
        let Some((account, append)) = payment.account().zip(payment.append()) else {
            return Ok(());
        };
        ensure!(
            is_sound_append(account, &append),
            Money,
            "{id:?} is accepted, though malformed"
        );
        self.check_knowledge(account, id, &append)?;
        for it in payment.supply_changes() {
            self.add(account, it.asset, it.issued as i128 - it.redeemed as i128)?;
        }
        for (step, place) in append.steps.into_iter().zip(0..) {
            match step {
                Step::Initiate(terms) => {
                    let leaf = transfer_as_payment((id, place, account), &terms);
                    let transfer = leaf.view().id(network);
                    let expiries = self.owed.entry((transfer, account)).or_default();
                    expiries.insert(0, terms.expiry_ms);
                    self.unsettled.insert(transfer, terms);
                }
                Step::Authorize {
                    transfer,
                    expiry_ms,
                    ..
                } => self
                    .owed
                    .entry((transfer, account))
                    .or_default()
                    .push(expiry_ms),
                Step::Cancel { .. } | Step::Guard { .. } => {}
            }
        }
        Ok(())
    }

    /// Of any two accepted appends, the author of one knew the other.
    fn check_knowledge(&mut self, account: PublicKey, id: Hash, append: &Append) -> Verdict {
        let log = self.logs.entry(account).or_default();
        for (other, names) in log.iter().skip(append.basis.count as usize) {
            ensure!(
                is_named(other, &append.names) || is_named(&id, names),
                Money,
                "{other:?} and {id:?} are both accepted, though neither's author knew the other"
            );
        }
        log.push((id, append.names.clone()));
        Ok(())
    }

    fn settle(&mut self, now_ms: u64, id: Hash, terms: &Terms, outputs: &[Output]) -> Verdict {
        let is_first = self.settled.insert(id);
        ensure!(is_first, Money, "{id:?} settles a second time");
        let is_whole =
            self.unsettled.remove(&id).as_ref() == Some(terms) && outputs == outputs_of(terms);
        ensure!(
            is_whole,
            Money,
            "{id:?} does not settle as it was initiated"
        );
        for party in parties_of(terms) {
            let mut expiries = self.owed.get(&(id, party)).into_iter().flatten();
            ensure!(
                now_ms <= terms.expiry_ms && expiries.any(|it| now_ms <= *it),
                Money,
                "{id:?} settles without the standing consent of {party:?}"
            );
        }
        // Every debit comes first, since what an account receives must not pay for what it sends.
        for it in &terms.moves {
            self.add(it.from, it.asset, -i128::from(it.amount))?;
        }
        for it in &terms.moves {
            if let Payee::Account(to) = it.to {
                self.add(to, it.asset, it.amount.into())?;
            }
        }
        Ok(())
    }

    fn end(&mut self, account: PublicKey, transfer: Hash, outcome: Outcome) -> Verdict {
        let key = (transfer, account);
        let mut expiries = self.owed.remove(&key).unwrap_or_default();
        ensure!(
            !expiries.is_empty(),
            Money,
            "{account:?} gets {outcome:?} for {transfer:?}, and is owed no result"
        );
        ensure!(
            outcome != Outcome::Settled || self.settled.contains(&transfer),
            Money,
            "{account:?} is told that {transfer:?} settled, and it did not"
        );
        // An initiation comes first in the list, and then the authorizations in order. A repetition leaves the first open.
        let is_repetition = outcome == Outcome::Repeated && expiries.len() > 1;
        expiries.remove(is_repetition.into());
        self.owed
            .extend((!expiries.is_empty()).then_some((key, expiries)));
        self.results.entry(key).or_default().push(outcome);
        Ok(())
    }

    fn add(&mut self, account: PublicKey, asset: AssetId, amount: i128) -> Verdict {
        let balance = self.balances.entry((account, asset)).or_default();
        *balance += amount;
        ensure!(
            *balance >= 0,
            Money,
            "{account:?} is overdrawn in asset {asset}"
        );
        Ok(())
    }
}
