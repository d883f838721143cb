//! A plain replay of the ledgers. It does what each ledger says was done, and notes wherever that was wrong.

use std::collections::{BTreeMap, HashMap};

use trellis_ledger::trust::{Change, Notice, Roster};
use trellis_ledger::{
    Amendment, AssetId, Genesis, Hash, Header, KeySet, Ledger, Output, PaymentView, PublicKey,
    Rulebook, State,
};

use super::{Examined, Findings, Promise};
use crate::wallets::Numbering;

/// What the replay keeps of one ledger.
#[derive(Clone, Debug)]
pub struct Closed {
    pub header: Header,
    pub hash: Hash,
    /// `None` for ledger 0.
    pub proposer: Option<PublicKey>,
    pub batches: usize,
    /// Of the payments that it applied.
    pub payment_bytes: u64,
}

pub struct Replay {
    /// In order, from the one that the run starts from.
    pub ledgers: Vec<Closed>,
    pub findings: Findings,
    genesis: Genesis,
    /// As the last ledger left it.
    pub(super) rulebook: Rulebook,
    /// By firm, the level of its bucket under the junk rules, in thousandths of an output. No run changes a firm's keys.
    buckets: HashMap<Option<usize>, i128>,
    roster: Roster,
    /// Every motion that a ledger has carried.
    motions: Vec<Amendment>,
    numbering: Numbering,
    /// Every output after the first ones.
    created: Vec<Output>,
    /// By place in the numbering.
    spent: Vec<bool>,
    /// For each applied payment: its ledger, and the number of its first output.
    confirmed: HashMap<Hash, (u64, u64)>,
}

/// By asset: what is in unspent outputs, less the supply. It must be 0 after every ledger.
type Surplus = BTreeMap<AssetId, i128>;

impl Replay {
    pub fn new(genesis: &Genesis) -> Replay {
        let header = State::at_genesis(genesis).tip().clone();
        Replay::after(genesis, header, Numbering::new(genesis.output_count, 0))
    }

    /// For a network that starts from the ledger of `header`.
    pub fn after(genesis: &Genesis, header: Header, numbering: Numbering) -> Replay {
        Replay {
            ledgers: vec![Closed {
                hash: header.hash(),
                header,
                proposer: None,
                batches: 0,
                payment_bytes: 0,
            }],
            findings: Findings::default(),
            genesis: genesis.clone(),
            rulebook: genesis.rulebook(),
            buckets: HashMap::new(),
            roster: Roster::new(genesis.map.clone()),
            motions: Vec::new(),
            created: Vec::new(),
            numbering,
            spent: vec![false; numbering.count as usize],
            confirmed: HashMap::new(),
        }
    }

    pub fn ledger(&self, sequence: u64) -> Option<&Closed> {
        let place = sequence.checked_sub(self.first_sequence())?;
        self.ledgers.get(usize::try_from(place).ok()?)
    }

    pub fn first_sequence(&self) -> u64 {
        self.ledgers[0].header.sequence
    }

    fn next_sequence(&self) -> u64 {
        self.first_sequence() + self.ledgers.len() as u64
    }

    fn output_count(&self) -> u64 {
        self.numbering.end() + self.created.len() as u64
    }

    /// The ledger that applied the payment, and the number of its first output.
    pub fn confirmation(&self, id: &Hash) -> Option<(u64, u64)> {
        self.confirmed.get(id).copied()
    }

    pub fn is_spent(&self, output: u64) -> bool {
        let place = self.numbering.place_of(output);
        place.is_none_or(|place| self.spent.get(place as usize) == Some(&true))
    }

    pub fn apply(
        &mut self,
        Examined {
            ledger,
            payments,
            first_outputs,
        }: Examined,
    ) {
        let (sequence, made_before) = (self.next_sequence(), self.created.len());
        let (mut first_outputs, mut surplus) = (first_outputs.into_iter(), Surplus::new());
        let (mut count, mut payment_bytes) = (0, 0);
        self.drain_buckets(ledger.header.close_time_ms);
        let lanes = ledger
            .batches
            .iter()
            .flat_map(|batch| batch.payments().map(|_| batch.lane()));
        for (((payment, applied), (id, signed)), lane) in ledger.payments().zip(payments).zip(lanes)
        {
            // A ledger cannot spend the outputs that it creates.
            let output = |input: u64| match input.checked_sub(self.numbering.end()) {
                None => self
                    .numbering
                    .place_of(input)
                    .and_then(|_| first_outputs.next()),
                Some(place) => self.created[..made_before].get(place as usize).copied(),
            };
            let inputs: Vec<Option<Output>> = payment.inputs().map(output).collect();
            let objection = self.objection(payment, &inputs, signed, ledger.header.close_time_ms);
            let fits = self.fill_bucket(&lane, payment, applied);
            let too_wide = (!fits).then_some((Promise::Rules, "does not fit its firm's bucket"));
            match (applied, objection.or(too_wide)) {
                (true, Some((promise, why))) => {
                    self.findings.violate(
                        promise,
                        format!("ledger {sequence} applied {id}, which {why}"),
                    );
                }
                (false, None) => {
                    self.findings.violate(
                        Promise::Rules,
                        format!("ledger {sequence} passed over {id}, which is valid"),
                    );
                }
                _ => {}
            }
            if applied {
                add_surplus(payment, &inputs, &mut surplus);
                self.take(payment, id, sequence);
                (count, payment_bytes) = (count + 1, payment_bytes + payment.bytes().len() as u64);
            }
        }
        for (asset, amount) in surplus.into_iter().filter(|(_, amount)| *amount != 0) {
            let what = format!("ledger {sequence} changed the total of asset {asset} by {amount}");
            self.findings.violate(Promise::Conservation, what);
        }
        self.check_header(&ledger.header, count, made_before);
        self.follow_motions(&ledger);
        let (hash, proposer) = (ledger.header.hash(), Some(ledger.proposal.value.proposer));
        self.ledgers.push(Closed {
            header: ledger.header,
            hash,
            proposer,
            batches: ledger.batches.len(),
            payment_bytes,
        });
    }

    fn drain_buckets(&mut self, close_time_ms: u64) {
        let rate = i128::from(self.rulebook.junk.growth_per_s);
        let parent_ms = self.ledgers[self.ledgers.len() - 1].header.close_time_ms;
        self.buckets.retain(|_, level| {
            *level -= rate * i128::from(close_time_ms.saturating_sub(parent_ms));
            rate > 0 && *level > 0
        });
    }

    /// Returns whether the payment fits the bucket of the lane's firm. It goes in if it was `applied`.
    fn fill_bucket(&mut self, lane: &PublicKey, payment: PaymentView, applied: bool) -> bool {
        let rules = &self.rulebook.junk;
        if rules.growth_per_s == 0 {
            return true;
        }
        let firm = self.roster.id(lane).map(|it| self.roster.firm_index(it));
        let growth = payment.outputs().len() as i128 - payment.inputs().len() as i128;
        let level = self.buckets.entry(firm).or_default();
        let filled = (*level + 1_000 * growth).max(0);
        if applied {
            *level = filled;
        }
        growth <= 0
            || filled <= i128::from(rules.growth_burst) * if growth == 1 { 2_000 } else { 1_000 }
    }

    /// Why no ledger may apply the payment now, and which promise one that did would break.
    fn objection(
        &self,
        payment: PaymentView,
        inputs: &[Option<Output>],
        signed: bool,
        close_time_ms: u64,
    ) -> Option<(Promise, &'static str)> {
        let numbers: Vec<u64> = payment.inputs().collect();
        let repeats = |place: usize| numbers[..place].contains(&numbers[place]);
        let signs = |key: PublicKey| payment.signers().any(|signer| signer == key);
        let owner_signs = |(input, place): (&Output, u8)| {
            let mut spans = payment.signers().zip(payment.spans());
            signs(input.owner)
                && spans.all(|(key, span)| key != input.owner || span.contains(&place))
        };
        let asset = |asset: AssetId| self.rulebook.asset(asset);
        let is_signed_by = |issuer: &KeySet| {
            issuer.keys.iter().filter(|key| signs(**key)).count() >= issuer.need.into()
        };
        let lifetime =
            close_time_ms..=close_time_ms.saturating_add(self.genesis.charter.max_lifetime_ms);
        let mut surplus = Surplus::new();
        add_surplus(payment, inputs, &mut surplus);

        let against =
            if (0..numbers.len()).any(|place| repeats(place) || self.is_spent(numbers[place])) {
                return Some((Promise::SingleSpend, "spends an output a second time"));
            } else if inputs.is_empty() || inputs.contains(&None) {
                "spends nothing, or an output that does not exist"
            } else if !signed || !inputs.iter().flatten().zip(0..=u8::MAX).all(owner_signs) {
                "lacks a good signature by the owner of each input"
            } else if !lifetime.contains(&payment.expiry_ms()) {
                "is expired or too early"
            } else if payment
                .outputs()
                .any(|output| output.amount == 0 || asset(output.asset).is_none())
            {
                "makes an output of nothing"
            } else if payment
                .outputs()
                .any(|output| output.amount < self.rulebook.junk.min_amount(output.asset))
            {
                "makes an output below the least amount"
            } else if !payment
                .supply_changes()
                .all(|change| asset(change.asset).is_some_and(|asset| is_signed_by(&asset.issuer)))
            {
                "changes a supply without its issuer"
            } else if surplus.values().any(|amount| *amount != 0) {
                "does not balance"
            } else {
                return None;
            };
        Some((Promise::Rules, against))
    }

    fn take(&mut self, payment: PaymentView, id: Hash, sequence: u64) {
        let (numbering, first_output) = (self.numbering, self.output_count());
        for place in payment
            .inputs()
            .filter_map(|input| numbering.place_of(input))
        {
            self.spent
                .get_mut(place as usize)
                .into_iter()
                .for_each(|spent| *spent = true);
        }
        self.confirmed.entry(id).or_insert((sequence, first_output));
        self.created.extend(payment.outputs());
        self.spent.extend(payment.outputs().map(|_| false));
    }

    /// The rulebook may change only to what some motion makes of it. Who signed that is not checked here.
    fn follow_motions(&mut self, ledger: &Ledger) {
        for notice in ledger.batches.iter().flat_map(|batch| batch.notices()) {
            if let Notice::Edit(signed) = notice
                && let Change::Amend(motion) = &signed.edit.change
            {
                self.motions.push(motion.clone());
            }
        }
        let Header {
            sequence, rulebook, ..
        } = ledger.header;
        if self
            .ledgers
            .last()
            .is_some_and(|parent| parent.header.rulebook == rulebook)
        {
            return;
        }
        let mut amended = self
            .motions
            .iter()
            .flat_map(|motion| self.rulebook.amended(motion));
        match amended.find(|amended| amended.hash() == rulebook) {
            Some(amended) => self.rulebook = amended,
            None => self.findings.violate(
                Promise::Rules,
                format!("ledger {sequence} changed the rules without a motion"),
            ),
        }
    }

    fn check_header(&mut self, header: &Header, applied: u32, made_before: usize) {
        let sequence = self.next_sequence();
        let parent = self
            .ledgers
            .last()
            .expect("ledger 0 is there from the start");
        let follows = header.sequence == sequence && header.parent == parent.hash;
        if !follows || header.close_time_ms <= parent.header.close_time_ms {
            self.findings.violate(
                Promise::Order,
                format!("ledger {sequence} does not follow the one before it"),
            );
        }
        let created: Vec<u8> = self.created[made_before..]
            .iter()
            .flat_map(Output::to_bytes)
            .collect();
        let found = (applied, self.output_count(), Genesis::chunk_hash(&created));
        if found != (header.confirmed_count, header.output_count, header.created) {
            let what = format!(
                "the header of ledger {sequence} is not of the outputs that its payments made"
            );
            self.findings.violate(Promise::Conservation, what);
        }
    }
}

fn add_surplus(payment: PaymentView, inputs: &[Option<Output>], surplus: &mut Surplus) {
    let mut add = |asset: AssetId, amount: i128| *surplus.entry(asset).or_default() += amount;
    inputs
        .iter()
        .flatten()
        .for_each(|input| add(input.asset, -i128::from(input.amount)));
    payment
        .outputs()
        .for_each(|output| add(output.asset, output.amount.into()));
    for change in payment.supply_changes() {
        add(
            change.asset,
            i128::from(change.redeemed) - i128::from(change.issued),
        );
    }
}
