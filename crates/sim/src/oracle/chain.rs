//! The one true chain, with the money in it kept by a plain model that shares no rule with the ledger's own code.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_ledger::snapshot::Snapshot;
use trellis_ledger::trust::Roster;
use trellis_ledger::{
    Amendment, Genesis, Hash, Header, JunkRules, KeySet, Ledger, Output, PaymentView, PublicKey,
    State,
};

use super::{Broken, Verdict, ensure};

pub struct ChainModel {
    genesis: Arc<Genesis>,
    pub network: Hash,
    /// By sequence.
    pub headers: Vec<Header>,
    /// By number, each with the ledger that spent it.
    pub outputs: Vec<(Output, Option<u64>)>,
    /// Each payment's ledger and first output.
    pub confirmed: BTreeMap<Hash, (u64, u64)>,
    /// By sequence, the manifest of each snapshot that a node has signed.
    snapshots: BTreeMap<u64, Hash>,
    pub protocol: u16,
    /// By asset: its code and its issuer.
    issuers: Vec<(String, KeySet)>,
    junk: JunkRules,
    /// By firm, the level of its bucket in thousandths of an output.
    buckets: BTreeMap<String, i128>,
    freezable: Vec<bool>,
    /// Each asset and owner that an issuer has frozen.
    frozen: BTreeSet<(u16, PublicKey)>,
}

/// Why a ledger cannot take a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    ForNow,
    Expired,
    ForGood,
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
            issuers: genesis
                .assets
                .iter()
                .map(|asset| (asset.code.clone(), KeySet::single(asset.issuer)))
                .collect(),
            junk: JunkRules::default(),
            buckets: BTreeMap::new(),
            freezable: genesis.assets.iter().map(|it| it.freezable).collect(),
            frozen: BTreeSet::new(),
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
            Amendment::SetCharter(charter) => self.protocol = charter.protocol,
            Amendment::SetJunkRules(rules) => {
                self.junk = rules.clone();
                self.buckets.retain(|_, _| rules.growth_per_s > 0);
            }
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
            batch.payments().map(move |_| name)
        });
        for ((payment, applied), firm) in ledger.payments().zip(firms) {
            let id = payment.id(&self.network);
            let level = self.level_after(firm, payment);
            let bar = (self.bar(payment, close_time_ms, existing))
                .or(level.is_none().then_some(Obstacle::ForNow));
            let due = bar.is_none() && payment.is_signed(&id);
            ensure!(
                applied == due,
                Money,
                "ledger {sequence} has {id:?} as applied: {applied}; its bar is {bar:?}"
            );
            if applied {
                self.buckets.extend(level.map(|level| (firm.into(), level)));
                payment
                    .inputs()
                    .for_each(|input| self.outputs[input as usize].1 = Some(sequence));
                for order in payment.freezes() {
                    self.frozen.remove(&(order.asset, order.owner));
                    self.frozen
                        .extend(order.frozen.then_some((order.asset, order.owner)));
                }
                self.confirmed
                    .insert(id, (sequence, self.outputs.len() as u64));
                self.outputs
                    .extend(payment.outputs().map(|output| (output, None)));
            }
        }
        ensure!(
            output_count == self.outputs.len() as u64,
            Money,
            "ledger {sequence} miscounts its outputs"
        );
        self.headers.push(ledger.header.clone());
        Ok(())
    }

    /// The level of the firm's bucket with `payment` in it, unless it does not fit.
    fn level_after(&self, firm: &str, payment: PaymentView) -> Option<i128> {
        if self.junk.growth_per_s == 0 {
            return Some(0);
        }
        let growth = payment.outputs().len() as i128 - payment.inputs().len() as i128;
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
        let may_spend = |place: usize, owner| {
            let mut signers = signers.clone();
            for (signer, span) in payment.signers().zip(payment.spans()) {
                if place < span.start.into() || place >= span.end.into() {
                    signers.remove(&signer);
                }
            }
            signers.contains(&owner)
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
        let is_forbidden = payment.format() > trellis_ledger::FREEZE_FORMAT
            || freezes.iter().any(|order| !may_issue(order.asset))
            || known
                .iter()
                .any(|(it, _)| self.frozen.contains(&(it.asset, it.owner)))
            || payment
                .outputs()
                .any(|output| output.amount < self.junk.min_amount(output.asset))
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
        payment.supply_changes().for_each(|change| {
            book(
                change.asset,
                change.issued as i128 - change.redeemed as i128,
            )
        });
        let flawed = inputs.is_empty()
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
        if flawed {
            Some(Obstacle::ForGood)
        } else if payment.expiry_ms() < close_time_ms {
            Some(Obstacle::Expired)
        } else {
            (early || is_forbidden || known.len() < inputs.len()).then_some(Obstacle::ForNow)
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
