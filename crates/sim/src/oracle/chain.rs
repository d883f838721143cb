//! The one true chain, with the money in it kept by a plain model that shares no rule with the ledger's own code.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_ledger::snapshot::Snapshot;
use trellis_ledger::trust::Roster;
use trellis_ledger::{
    ACCOUNT_FORMAT, Amendment, Charter, FREEZE_FORMAT, Genesis, Hash, Header, JunkRules, KeySet,
    Ledger, Output, PaymentView, PublicKey, State,
};

use super::{AccountModel, Broken, Obstacle, Verdict, ensure, facts_of, growth_of};

pub struct ChainModel {
    genesis: Arc<Genesis>,
    pub network: Hash,
    /// By sequence.
    pub headers: Vec<Header>,
    /// By number, each with the ledger that spent it.
    pub outputs: Vec<(Output, Option<u64>)>,
    /// The ledger and the first output of each applied payment and settled transfer.
    pub confirmed: BTreeMap<Hash, (u64, u64)>,
    /// By sequence, the manifest of each snapshot that a node has signed.
    snapshots: BTreeMap<u64, Hash>,
    pub protocol: u16,
    charter: Charter,
    /// By asset: its code and its issuer.
    issuers: Vec<(String, KeySet)>,
    junk: JunkRules,
    /// By firm, the level of its bucket in thousandths of an output.
    buckets: BTreeMap<String, i128>,
    freezable: Vec<bool>,
    pub accounts: AccountModel,
    /// By asset.
    supplies: BTreeMap<u16, i128>,
}

impl ChainModel {
    pub fn new(genesis: Arc<Genesis>, outputs: &[Output]) -> ChainModel {
        ChainModel {
            network: genesis.hash(),
            headers: vec![State::at_genesis(&genesis).tip().clone()],
            outputs: outputs.iter().map(|output| (*output, None)).collect(),
            confirmed: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            protocol: genesis.charter.protocol,
            charter: genesis.charter.clone(),
            issuers: genesis
                .assets
                .iter()
                .map(|asset| (asset.code.clone(), KeySet::single(asset.issuer)))
                .collect(),
            junk: JunkRules::default(),
            buckets: BTreeMap::new(),
            freezable: genesis.assets.iter().map(|it| it.freezable).collect(),
            accounts: AccountModel::new(&genesis),
            supplies: (0..)
                .zip(genesis.assets.iter().map(|it| it.supply.into()))
                .collect(),
            genesis,
        }
    }

    pub fn tip(&self) -> &Header {
        &self.headers[self.headers.len() - 1]
    }

    pub fn asset_count(&self) -> usize {
        self.issuers.len()
    }

    /// The tip has enacted `amendment`.
    pub fn amend(&mut self, amendment: &Amendment) {
        match amendment {
            Amendment::AddAsset(asset) => {
                self.issuers
                    .push((asset.code.clone(), asset.issuer.clone()));
                self.freezable.push(asset.freezable);
            }
            Amendment::SetIssuer { code, issuer, .. } => {
                let named = self.issuers.iter_mut().filter(|(held, _)| held == code);
                named.for_each(|(_, keys)| *keys = issuer.clone());
            }
            Amendment::SetCharter(charter) => {
                (self.protocol, self.charter) = (charter.protocol, charter.clone());
            }
            Amendment::SetJunkRules(rules) => {
                self.junk = rules.clone();
                self.buckets.retain(|_, _| rules.growth_per_s > 0);
            }
            // They bound what a ledger carries, and not what it applies of that.
            Amendment::SetCeilings(_) => {}
        }
    }

    /// Takes in the next ledger, and checks that it applied exactly the payments that it should. `roster` is the one
    /// that it was agreed under.
    pub fn extend(&mut self, ledger: &Ledger, roster: &Roster) -> Verdict {
        let Header {
            sequence,
            parent,
            close_time_ms,
            output_count,
            ..
        } = ledger.header;
        let follows = parent == self.tip().hash() && close_time_ms > self.tip().close_time_ms;
        ensure!(
            follows && ledger.check_body().is_ok(),
            Order,
            "ledger {sequence} does not follow from the last"
        );
        let authentic = ledger
            .batches
            .iter()
            .all(|batch| batch.is_signed_by_its_author(&self.network));
        ensure!(
            authentic,
            Money,
            "ledger {sequence} holds a batch that its author did not sign"
        );
        let existing = self.outputs.len();
        let drained = i128::from(self.junk.growth_per_s)
            * i128::from(close_time_ms - self.tip().close_time_ms);
        (self.buckets.values_mut()).for_each(|level| *level = (*level - drained).max(0));
        let firms = ledger.batches.iter().flat_map(|batch| {
            let firm = roster.id(&batch.lane()).map(|lane| roster.firm_index(lane));
            let name = firm.map_or("", |firm| &roster.map().firms[firm].name);
            batch.payments().map(move |_| (firm.unwrap_or(0), name))
        });
        let rules = (&self.charter, &self.junk);
        (self.accounts).begin(&ledger.header, existing as u64, rules, roster.map());
        for ((payment, applied), (firm, name)) in ledger.payments().zip(firms) {
            let id = payment.id(&self.network);
            let level = self.level_after(name, payment);
            let fits = level.is_some() && self.accounts.has_room(firm, payment);
            let bar = (self.bar(payment, close_time_ms, existing))
                .or((!fits).then_some(Obstacle::ForNow));
            let due = bar.is_none() && payment.is_signed(&id);
            ensure!(
                applied == due,
                Money,
                "ledger {sequence} has {id:?} as applied: {applied}; its bar is {bar:?}"
            );
            if applied {
                self.buckets.extend(level.map(|level| (name.into(), level)));
                self.take(sequence, firm, id, payment);
            }
        }
        let told = facts_of(ledger, &self.network);
        self.accounts.finish(&told).map_err(|broken| Broken {
            what: format!("ledger {sequence}: {}", broken.what),
            ..broken
        })?;
        ensure!(
            output_count == self.outputs.len() as u64,
            Money,
            "ledger {sequence} miscounts its outputs"
        );
        self.headers.push(ledger.header.clone());
        Ok(())
    }

    fn take(&mut self, sequence: u64, firm: usize, id: Hash, payment: PaymentView) {
        for input in payment.inputs() {
            self.outputs[input as usize].1 = Some(sequence);
        }
        for it in payment.supply_changes() {
            *self.supplies.entry(it.asset).or_default() += it.issued as i128 - it.redeemed as i128;
        }
        let settled = self.accounts.take(firm, id, payment);
        for (id, outputs) in [(id, payment.outputs().collect())]
            .into_iter()
            .chain(settled)
        {
            (self.confirmed).insert(id, (sequence, self.outputs.len() as u64));
            for output in outputs {
                let spent_in = self.accounts.is_born_spent(&output).then_some(sequence);
                self.outputs.push((output, spent_in));
            }
        }
    }

    /// Whether `state`, which is the tip's, has the model's accounts, and its supplies are all in those and in unspent outputs.
    pub fn check_holdings(&self, state: &State) -> Verdict {
        self.accounts.check_state(state)?;
        // It reads every output, and runs with a heavy load have no accounts.
        if self.accounts.iter().len() == 0 {
            return Ok(());
        }
        let mut left = self.supplies.clone();
        for (number, (output, spent_in)) in (0..).zip(&self.outputs) {
            let is_spent = state.spent().is_spent(number);
            ensure!(
                is_spent == spent_in.is_some(),
                Money,
                "it has output {number} as spent: {is_spent}"
            );
            if !is_spent {
                *left.entry(output.asset).or_default() -= i128::from(output.amount);
            }
        }
        for (asset, balance) in self.accounts.iter().flat_map(|(_, it)| &it.balances) {
            *left.entry(*asset).or_default() -= balance;
        }
        let is_right =
            |(asset, it): (u16, &u64)| *self.supplies.get(&asset).unwrap_or(&0) == *it as i128;
        ensure!(
            left.values().all(|it| *it == 0) && (0..).zip(state.supplies()).all(is_right),
            Money,
            "its supplies are {:?} and should be {:?}, of which nobody holds {left:?}",
            state.supplies(),
            self.supplies
        );
        Ok(())
    }

    /// The level of the firm's bucket with `payment` in it, unless it does not fit.
    fn level_after(&self, firm: &str, payment: PaymentView) -> Option<i128> {
        if self.junk.growth_per_s == 0 {
            return Some(0);
        }
        let growth = growth_of(payment);
        let level = self.buckets.get(firm).unwrap_or(&0) + 1_000 * growth;
        let size = i128::from(self.junk.growth_burst) * if growth == 1 { 2_000 } else { 1_000 };
        (growth <= 0 || level <= size).then_some(level.max(0))
    }

    /// What keeps `payment`, signatures apart, out of a ledger that can spend the first `existing` outputs.
    pub fn bar(
        &self,
        payment: PaymentView,
        close_time_ms: u64,
        existing: usize,
    ) -> Option<Obstacle> {
        let inputs: BTreeSet<u64> = payment.inputs().collect();
        let known: Vec<_> = inputs
            .iter()
            .filter_map(|input| self.outputs[..existing].get(*input as usize))
            .collect();
        let signers: BTreeSet<PublicKey> = payment.signers().collect();
        let is_met = |set: &KeySet, signers: &BTreeSet<PublicKey>| {
            set.keys.iter().filter(|key| signers.contains(key)).count() >= set.need.into()
        };
        let key_sets = payment.key_sets();
        let is_action = payment.format() == ACCOUNT_FORMAT;
        let objection = is_action.then(|| self.accounts.objection(payment));
        let objection = objection.flatten().map(|(obstacle, _)| obstacle);
        let newest_format = if self.protocol >= 2 {
            ACCOUNT_FORMAT
        } else {
            FREEZE_FORMAT
        };
        let may_spend = |place: usize, owner| {
            let mut signers = signers.clone();
            for (signer, span) in payment.signers().zip(payment.spans()) {
                if place < span.start.into() || place >= span.end.into() {
                    signers.remove(&signer);
                }
            }
            signers.contains(&owner)
                || payment.account() == Some(owner)
                || key_sets
                    .iter()
                    .any(|set| set.joint_address() == owner && is_met(set, &signers))
        };
        let steals = payment.inputs().enumerate().any(|(place, input)| {
            let known = self.outputs[..existing].get(input as usize);
            known.is_some_and(|(output, _)| !may_spend(place, output.owner))
        });
        let may_issue = |asset: u16| {
            self.issuers
                .get(usize::from(asset))
                .is_some_and(|(_, issuer)| is_met(issuer, &signers))
        };
        let freezes = payment.freezes();
        // An amendment or a thaw may yet allow these.
        let is_forbidden = payment.format() > newest_format
            || objection.is_some()
            || freezes.iter().any(|order| !may_issue(order.asset))
            || known
                .iter()
                .any(|(it, _)| self.accounts.is_frozen(it.asset, it.owner))
            || payment
                .outputs()
                .any(|output| self.accounts.is_below_minimum(&output, &self.junk))
            || payment
                .supply_changes()
                .any(|change| !may_issue(change.asset));
        let mut balance: BTreeMap<u16, i128> = BTreeMap::new();
        let mut book = |asset, amount: i128| *balance.entry(asset).or_default() += amount;
        known
            .iter()
            .for_each(|(output, _)| book(output.asset, output.amount.into()));
        payment
            .outputs()
            .for_each(|output| book(output.asset, -i128::from(output.amount)));
        // An append's supply changes go to its account's balance.
        payment
            .supply_changes()
            .filter(|_| !is_action)
            .for_each(|change| {
                book(
                    change.asset,
                    change.issued as i128 - change.redeemed as i128,
                )
            });
        // It has the id of a transfer that may yet settle, so no node may call it rejected.
        let is_transfer = payment.format() == 2 && inputs.is_empty() && signers.is_empty();
        let changed = BTreeSet::from_iter(payment.supply_changes().map(|it| it.asset));
        let flawed = (inputs.is_empty() && !is_action)
            || objection == Some(Obstacle::ForGood)
            || changed.len() < payment.supply_changes().len()
            || inputs.len() < payment.inputs().len()
            || payment.outputs().any(|output| output.amount == 0)
            || known.iter().any(|(_, spent)| spent.is_some())
            || steals
            || freezes
                .iter()
                .any(|it| self.freezable.get(usize::from(it.asset)) == Some(&false))
            || (known.len() == inputs.len() && balance.values().any(|left| *left != 0));
        let early = payment.expiry_ms()
            > close_time_ms.saturating_add(self.genesis.charter.max_lifetime_ms);
        if flawed && !is_transfer {
            Some(Obstacle::ForGood)
        } else if payment.expiry_ms() < close_time_ms {
            Some(Obstacle::Expired)
        } else {
            (early || is_forbidden || is_transfer || known.len() < inputs.len())
                .then_some(Obstacle::ForNow)
        }
    }

    /// Whether `snapshot` follows a ledger of the chain, and is the same as every other node's.
    pub fn check_snapshot(&mut self, Snapshot { header, manifest }: &Snapshot) -> Verdict {
        self.check_header(header)?;
        let sequence = header.sequence;
        let first = self.snapshots.entry(sequence).or_insert(*manifest);
        ensure!(
            first == manifest,
            Agreement,
            "its snapshot of ledger {sequence} differs from another's"
        );
        Ok(())
    }

    /// Whether a node that is held to the promises has signed a snapshot of this ledger.
    pub fn has_snapshot(&self, sequence: u64) -> bool {
        self.snapshots.contains_key(&sequence)
    }

    /// Whether `header` is the chain's, at a sequence that the chain has reached.
    pub fn check_header(&self, header: &Header) -> Result<(), Broken> {
        let (sequence, theirs) = (header.sequence, self.headers.get(header.sequence as usize));
        let (ours, others) = (header.hash(), theirs.map(Header::hash));
        ensure!(
            theirs == Some(header),
            Agreement,
            "its ledger {sequence} is {ours:?}, and another's is {others:?}"
        );
        Ok(())
    }
}
