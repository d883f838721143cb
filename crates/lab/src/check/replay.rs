//! A plain replay of the ledgers. It does what each ledger says was done, and notes wherever that was wrong.
//!
//! Its rules for accounts and freezes are those of the simulator's oracles.

use std::collections::{BTreeMap, HashMap};

use trellis_ledger::accounts::ACCOUNTS_PROTOCOL;
use trellis_ledger::trust::{Change, Edit, Notice, Roster};
use trellis_ledger::{
    ACCOUNT_FORMAT, AssetId, FREEZE_FORMAT, Freeze, Genesis, Hash, Header, KeySet, Ledger, Output,
    PaymentView, PublicKey, Rulebook, State,
};
use trellis_sim::{AccountModel, facts_of, growth_of};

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
    /// By firm, the level of its bucket under the junk rules, in thousandths of an output.
    buckets: HashMap<String, i128>,
    roster: Roster,
    /// Every edit of the map or the rulebook that a ledger has carried.
    edits: Vec<Edit>,
    network: Hash,
    pub(super) accounts: AccountModel,
    numbering: Numbering,
    /// Every output after the first ones.
    created: Vec<Output>,
    /// By place in the numbering.
    spent: Vec<bool>,
    /// For each applied payment and settled transfer: its ledger, and the number of its first output.
    confirmed: HashMap<Hash, (u64, u64)>,
}

/// By asset: what is in unspent outputs and accounts, less the supply. It must be 0 after every ledger.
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
            edits: Vec::new(),
            network: genesis.hash(),
            accounts: AccountModel::new(genesis),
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
        let (close_time_ms, next_output) = (ledger.header.close_time_ms, self.output_count());
        let rules = (&self.rulebook.charter, &self.rulebook.junk);
        (self.accounts).begin(&ledger.header, next_output, rules, self.roster.map());
        let firms = Vec::from_iter(ledger.batches.iter().flat_map(|batch| {
            let lane = self.roster.id(&batch.lane());
            let firm = lane.map_or(0, |it| self.roster.firm_index(it));
            std::iter::repeat_n(firm, batch.payment_count())
        }));
        for (((payment, applied), (id, signed)), firm) in ledger.payments().zip(payments).zip(firms)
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
            let objection = self.objection(payment, &inputs, signed, close_time_ms);
            let fits = self.fill_bucket(firm, payment, applied);
            let too_wide = (!fits).then_some((Promise::Rules, "does not fit its firm's bucket"));
            let crowded = (!self.accounts.has_room(firm, payment))
                .then_some((Promise::Rules, "finds the ledger's events full"));
            match (applied, objection.or(too_wide).or(crowded)) {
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
                count += self.take(firm, payment, id);
                payment_bytes += payment.bytes().len() as u64;
            }
        }
        for (asset, amount) in surplus.into_iter().filter(|(_, amount)| *amount != 0) {
            let what = format!("ledger {sequence} changed the total of asset {asset} by {amount}");
            self.findings.violate(Promise::Conservation, what);
        }
        if let Err(broken) = self.accounts.finish(&facts_of(&ledger, &self.network)) {
            let what = format!("ledger {sequence}: {}", broken.what);
            self.findings.violate(Promise::Rules, what);
        }
        self.check_header(&ledger.header, count, made_before);
        self.follow_edits(&ledger);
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

    /// Returns whether the payment fits the bucket of the firm at this place in the map. It goes in if it was `applied`.
    fn fill_bucket(&mut self, firm: usize, payment: PaymentView, applied: bool) -> bool {
        let rules = &self.rulebook.junk;
        if rules.growth_per_s == 0 {
            return true;
        }
        let (name, growth) = (&self.roster.map().firms[firm].name, growth_of(payment));
        let level = self.buckets.entry(name.clone()).or_default();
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
            payment.account() == Some(input.owner)
                || (signs(input.owner)
                    && spans.all(|(key, span)| key != input.owner || span.contains(&place)))
        };
        let asset = |asset: AssetId| self.rulebook.asset(asset);
        let is_signed_by = |issuer: &KeySet| {
            issuer.keys.iter().filter(|key| signs(**key)).count() >= issuer.need.into()
        };
        let is_action = payment.format() == ACCOUNT_FORMAT;
        let newest_format = match self.rulebook.charter.protocol {
            ACCOUNTS_PROTOCOL.. => ACCOUNT_FORMAT,
            _ => FREEZE_FORMAT,
        };
        let is_frozen = |input: &Output| self.accounts.is_frozen(input.asset, input.owner);
        let may_freeze = |order: &Freeze| {
            asset(order.asset).is_some_and(|it| it.freezable && is_signed_by(&it.issuer))
        };
        let lifetime =
            close_time_ms..=close_time_ms.saturating_add(self.genesis.charter.max_lifetime_ms);
        let mut surplus = Surplus::new();
        add_surplus(payment, inputs, &mut surplus);

        let against =
            if (0..numbers.len()).any(|place| repeats(place) || self.is_spent(numbers[place])) {
                return Some((Promise::SingleSpend, "spends an output a second time"));
            } else if payment.format() > newest_format {
                "has a format of a later protocol"
            } else if is_action && let Some((_, why)) = self.accounts.objection(payment) {
                why
            } else if (inputs.is_empty() && !is_action) || inputs.contains(&None) {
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
                .any(|output| self.accounts.is_below_minimum(&output, &self.rulebook.junk))
            {
                "makes an output below the least amount"
            } else if !payment
                .supply_changes()
                .all(|change| asset(change.asset).is_some_and(|asset| is_signed_by(&asset.issuer)))
            {
                "changes a supply without its issuer"
            } else if !payment.freezes().iter().all(may_freeze) {
                "freezes what it may not"
            } else if inputs.iter().flatten().any(is_frozen) {
                "spends a frozen output"
            } else if surplus.values().any(|amount| *amount != 0) {
                "does not balance"
            } else {
                return None;
            };
        Some((Promise::Rules, against))
    }

    /// Returns how many leaves that makes: its own, and those of the transfers that it settles.
    fn take(&mut self, firm: usize, payment: PaymentView, id: Hash) -> u32 {
        let numbering = self.numbering;
        for place in payment
            .inputs()
            .filter_map(|input| numbering.place_of(input))
        {
            self.spent
                .get_mut(place as usize)
                .into_iter()
                .for_each(|spent| *spent = true);
        }
        let settled = self.accounts.take(firm, id, payment);
        let leaves = 1 + settled.len() as u32;
        self.add_leaf(id, payment.outputs());
        (settled.into_iter()).for_each(|(id, outputs)| self.add_leaf(id, outputs));
        leaves
    }

    fn add_leaf(&mut self, id: Hash, outputs: impl IntoIterator<Item = Output>) {
        let confirmation = (self.next_sequence(), self.output_count());
        self.confirmed.entry(id).or_insert(confirmation);
        for output in outputs {
            self.spent.push(self.accounts.is_born_spent(&output));
            self.created.push(output);
        }
    }

    /// The rulebook and the map may change only to what some edit makes of them. Who signed that is not checked here.
    fn follow_edits(&mut self, ledger: &Ledger) {
        for notice in ledger.batches.iter().flat_map(|batch| batch.notices()) {
            if let Notice::Edit(signed) = notice {
                self.edits.push(signed.edit.clone());
            }
        }
        let (header, parent) = (&ledger.header, &self.ledgers[self.ledgers.len() - 1].header);
        let mut unexplained = |what| {
            let what = format!("ledger {} changed {what}", header.sequence);
            self.findings.violate(Promise::Rules, what);
        };
        if header.rulebook != parent.rulebook {
            let mut amended = self.edits.iter().filter_map(|edit| match &edit.change {
                Change::Amend(motion) => self.rulebook.amended(motion).ok(),
                _ => None,
            });
            match amended.find(|it| it.hash() == header.rulebook) {
                Some(amended) => self.rulebook = amended,
                None => unexplained("the rules without a motion"),
            }
        }
        if header.trust_map != parent.trust_map {
            let mut edited = self
                .edits
                .iter()
                .flat_map(|it| it.applied_to(self.roster.map()));
            match edited.find(|it| it.hash() == header.trust_map) {
                Some(map) => self.roster = Roster::new(map),
                None => unexplained("the trust map without an edit"),
            }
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
    // An append's go to its account's balance, where the model of the accounts follows them.
    for change in payment
        .supply_changes()
        .filter(|_| payment.format() != ACCOUNT_FORMAT)
    {
        add(
            change.asset,
            i128::from(change.redeemed) - i128::from(change.issued),
        );
    }
}
