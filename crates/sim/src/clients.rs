//! Wallets that send real signed payments, along with rivals, copies and bad ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use trellis_ledger::{
    Asset, Freeze, Genesis, Hash, KeySet, Output, Payment, PaymentBuilder, PublicKey, SecretKey,
    SupplyChange,
};
use trellis_replica::{Answer, Try};

use super::machine::EPOCH_MS;
use super::oracle::ChainModel;
use super::plan::Plan;
use super::rng::SeededRng;
use crate::keys::{WALLETS, wallets};

const FIRST_OUTPUTS: usize = 48;
/// Drawn, or every try might come at the same unlucky point of a slot.
const PROBE_RETRY_MS: std::ops::RangeInclusive<u64> = 100..=2_000;

pub struct Clients {
    /// At the genesis, the first is also the issuer of both assets.
    wallets: Vec<SecretKey>,
    /// Two of the first three wallets.
    treasury: KeySet,
    treasury_address: PublicKey,
    sent: Vec<Payment>,
    /// After the healing, by machine, until it has confirmed one.
    probes: BTreeMap<usize, Probe>,
    /// The last thing that each machine said of each payment.
    told: BTreeMap<(Hash, usize), Answer>,
    /// The payments that their clients call retries, although they may never have had an answer.
    pub declared_retries: BTreeSet<Hash>,
}

#[derive(Default)]
struct Probe {
    payment: Option<(Hash, Payment)>,
    due_ms: u64,
}

/// The genesis that funds the wallets, with its outputs and their bytes.
pub fn genesis_of(plan: &Plan) -> (Genesis, Vec<Output>, Vec<u8>) {
    let wallets = wallets();
    let asset = |code: &str| Asset {
        code: code.into(),
        decimals: 2,
        freezable: (plan.freezes || plan.action_gap_ms.is_some()) && code == "USD",
        issuer: wallets[0].public(),
        supply: 0,
    };
    let mut genesis = Genesis {
        name: format!("seed {}", plan.seed),
        close_time_ms: EPOCH_MS,
        charter: plan.charter.clone(),
        assets: vec![asset("USD"), asset("EUR")],
        map: plan.genesis_map(),
        output_count: 0,
        chunks: Vec::new(),
    };
    let outputs: Vec<Output> = (0..FIRST_OUTPUTS + plan.spare_outputs)
        .map(|number| first_output(&wallets, number))
        .collect();
    let bytes = genesis.fund(&outputs).expect("both assets are listed");
    (genesis, outputs, bytes)
}

fn first_output(wallets: &[SecretKey], number: usize) -> Output {
    Output {
        owner: wallets[number % WALLETS].public(),
        asset: (number % 3 / 2) as u16,
        amount: 1 << 40,
    }
}

/// A payment of the commonest shape, with one input and two outputs. `index` is below the plan's `spare_outputs`.
pub fn spend_spare_output(network: &Hash, index: usize, expiry_ms: u64) -> Payment {
    static WALLET_KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(wallets);
    let number = FIRST_OUTPUTS + index;
    let input = first_output(&WALLET_KEYS, number);
    let half = Output {
        amount: input.amount / 2,
        ..input
    };
    let draft = PaymentBuilder {
        expiry_ms,
        inputs: vec![number as u64],
        outputs: vec![half, half],
        ..Default::default()
    };
    draft
        .sign(network, &[&WALLET_KEYS[number % WALLETS]])
        .expect("one input and two outputs fit")
}

impl Clients {
    pub fn new() -> Clients {
        let keys = wallets().iter().take(3).map(SecretKey::public).collect();
        let treasury = KeySet::new(2, keys).expect("the wallets differ");
        Clients {
            treasury_address: treasury.joint_address(),
            treasury,
            wallets: wallets(),
            sent: Vec::new(),
            probes: BTreeMap::new(),
            told: BTreeMap::new(),
            declared_retries: BTreeSet::new(),
        }
    }

    /// Recent ones are likelier.
    pub fn any_sent(&self, rng: &mut SeededRng) -> Option<&Payment> {
        self.sent
            .iter()
            .rev()
            .nth(rng.spread(1..=self.sent.len().max(1) as u64) as usize - 1)
    }

    /// Spends one to three outputs that are unspent on the chain. Payments under way may want the same ones.
    fn draft(&self, rng: &mut SeededRng, chain: &ChainModel, expiry_ms: u64) -> PaymentBuilder {
        let owners = Vec::from_iter(self.wallets.iter().map(SecretKey::public));
        let unspent = (0..)
            .zip(&chain.outputs)
            .filter(|(_, (output, spent))| spent.is_none() && owners.contains(&output.owner));
        let count = rng.one_of([1, 1, 2, 3]);
        let mut draft = PaymentBuilder {
            expiry_ms,
            reference: rng.bytes()[..4].into(),
            ..Default::default()
        };
        for (number, (input, _)) in rng.some_of(unspent, count) {
            let paid = input.amount / rng.within(1..=3);
            let payee = self.wallets[rng.count(0..=WALLETS - 1)].public();
            let outputs = [
                Output {
                    owner: payee,
                    amount: paid,
                    ..*input
                },
                Output {
                    amount: input.amount - paid,
                    ..*input
                },
            ];
            draft
                .outputs
                .extend(outputs.into_iter().filter(|output| output.amount > 0));
            draft.inputs.push(number);
            draft.signers.push(input.owner);
        }
        draft
    }

    fn sign(&mut self, chain: &ChainModel, draft: PaymentBuilder) -> Payment {
        let keys: Vec<&SecretKey> = self
            .wallets
            .iter()
            .filter(|key| draft.signers.contains(&key.public()))
            .collect();
        let payment = draft
            .sign(&chain.network, &keys)
            .expect("a few inputs and outputs fit");
        self.sent.push(payment.clone());
        payment
    }

    /// The first input's owner signs for that input alone, and another wallet for the rest. It is an exchange if the rest
    /// are the other's, and an attempt at theft if one of them is the first signer's.
    fn sign_in_turn(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        mut draft: PaymentBuilder,
    ) -> Payment {
        let key_of = |owner| self.wallets.iter().find(|key| key.public() == owner);
        let ends = [draft.signers[0], draft.signers[draft.signers.len() - 1]];
        let [first, mut other] =
            ends.map(|owner| key_of(owner).expect("the wallets own the inputs"));
        if ends[0] == ends[1] {
            other = &self.wallets[rng.count(0..=WALLETS - 1)];
        }
        draft.spans = vec![0..1, 1..draft.inputs.len() as u8];
        let payment = draft.sign(&chain.network, &[first, other]);
        let payment = payment.expect("a few inputs and outputs fit");
        self.sent.push(payment.clone());
        payment
    }

    /// One payment, or two that cannot both be taken.
    pub fn draw(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        wall_ms: u64,
        lifetime_ms: u64,
    ) -> Vec<Payment> {
        let mut draft = self.draft(rng, chain, wall_ms + lifetime_ms / 2);
        let mut payments = Vec::new();
        match rng.within(0..=19) {
            0..=3 => return self.any_sent(rng).cloned().into_iter().collect(),
            4..=6 => payments.push(self.sign(
                chain,
                PaymentBuilder {
                    reference: Vec::new(),
                    ..draft.clone()
                },
            )),
            7 | 8 => draft.expiry_ms = wall_ms + rng.spread(1..=3_000),
            9 => draft.expiry_ms = wall_ms + lifetime_ms + rng.spread(1..=3_000) - 1_000,
            10 => draft.inputs[0] = rng.within(0..=chain.outputs.len() as u64 + 3),
            11 => draft.outputs[0].amount += 1,
            12 => {
                draft.outputs[0].amount += 7;
                draft.supply_changes.push(SupplyChange {
                    asset: draft.outputs[0].asset,
                    issued: 7,
                    redeemed: 0,
                });
                draft
                    .signers
                    .extend(rng.percent(70).then(|| self.wallets[0].public()));
            }
            13 | 14 => return vec![self.sign_in_turn(rng, chain, draft)],
            _ => {}
        }
        payments.push(self.sign(chain, draft));
        payments
    }

    /// Issues an asset, or one that does not exist yet, with the signatures of wallets that may not be its issuer.
    pub fn draw_issue(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        expiry_ms: u64,
    ) -> Payment {
        let mut draft = self.draft(rng, chain, expiry_ms);
        let (asset, issued) = (rng.count(0..=chain.asset_count()) as u16, 1 << 30);
        draft.outputs.push(Output {
            owner: self.wallets[0].public(),
            asset,
            amount: issued,
        });
        draft.supply_changes.push(SupplyChange {
            asset,
            issued,
            redeemed: 0,
        });
        let count = rng.count(0..=WALLETS);
        draft
            .signers
            .extend(rng.some_of(self.wallets.iter().map(SecretKey::public), count));
        self.sign(chain, draft)
    }

    /// Freezes or thaws a wallet or the joint address, in an asset that may not allow it, and mostly as its issuer.
    pub fn draw_freeze(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        expiry_ms: u64,
    ) -> Payment {
        let mut draft = self.draft(rng, chain, expiry_ms);
        let owner = self.wallets.get(rng.count(0..=WALLETS));
        draft.freezes.push(Freeze {
            asset: rng.one_of([0, 0, 0, 0, 1, 2]),
            owner: owner.map_or(self.treasury_address, SecretKey::public),
            frozen: rng.percent(40),
        });
        (draft.signers).extend(rng.percent(80).then(|| self.wallets[0].public()));
        self.sign(chain, draft)
    }

    /// Spends from the joint address with the signatures of any wallets, or pays into it while it holds nothing.
    pub fn draw_joint(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        expiry_ms: u64,
    ) -> Payment {
        let mut draft = self.draft(rng, chain, expiry_ms);
        let mut outputs = (0..).zip(&chain.outputs);
        let held = outputs
            .find(|(_, (output, spent))| spent.is_none() && output.owner == self.treasury_address);
        if let Some((number, (output, _))) = held {
            draft.inputs.push(number);
            draft.outputs.push(*output);
            draft.key_sets.push(self.treasury.clone());
            draft
                .signers
                .extend(rng.some_of(self.wallets.iter().map(SecretKey::public), 1));
        } else {
            draft.outputs[0].owner = self.treasury_address;
        }
        self.sign(chain, draft)
    }

    /// Pays `amount` to an address, or as much of it as the first of the drawn outputs has.
    pub fn draw_deposit(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        expiry_ms: u64,
        (owner, amount): (PublicKey, u64),
    ) -> Payment {
        let mut draft = self.draft(rng, chain, expiry_ms);
        let source = &mut draft.outputs[0];
        let (asset, amount) = (source.asset, amount.min(source.amount));
        source.amount -= amount;
        draft.outputs.retain(|it| it.amount > 0);
        draft.outputs.push(Output {
            owner,
            asset,
            amount,
        });
        self.sign(chain, draft)
    }

    /// From now on it may be sent again or asked about, like the wallets' own.
    pub fn remember(&mut self, payment: &Payment) {
        self.sent.push(payment.clone());
    }

    pub fn probe(&mut self, machines: Vec<usize>) {
        self.probes = machines
            .into_iter()
            .map(|machine| (machine, Probe::default()))
            .collect();
    }

    pub fn is_probing(&self, machine: usize) -> bool {
        self.probes.contains_key(&machine)
    }

    pub fn which_try(&self, id: &Hash) -> Try {
        let mut answers = self.told.range((*id, 0)..=(*id, usize::MAX));
        if answers.next().is_some() || self.declared_retries.contains(id) {
            Try::Again
        } else {
            Try::First
        }
    }

    pub fn hear(&mut self, machine: usize, id: &Hash, answer: Answer) {
        self.told.insert((*id, machine), answer);
        let Some(probe) = self.probes.get_mut(&machine) else {
            return;
        };
        if probe
            .payment
            .as_ref()
            .is_some_and(|(probed, _)| probed == id)
        {
            match answer {
                Answer::Confirmed { .. } => _ = self.probes.remove(&machine),
                Answer::Pending => {}
                _ => probe.payment = None,
            }
        }
    }

    /// A payment that any ledger can take until `expiry_ms`, unless a rival comes first.
    pub fn sound_payment(
        &mut self,
        rng: &mut SeededRng,
        chain: &ChainModel,
        expiry_ms: u64,
    ) -> Payment {
        let draft = self.draft(rng, chain, expiry_ms);
        self.sign(chain, draft)
    }

    pub fn last_answer(&self, machine: usize, id: Hash) -> Option<Answer> {
        self.told.get(&(id, machine)).copied()
    }

    /// The machines whose probes are due, each with the payment that it has answered with "pending", if any.
    pub fn due_probes(&self, now_ms: u64) -> Vec<(usize, Option<Payment>)> {
        let due = self
            .probes
            .iter()
            .filter(|(_, probe)| probe.due_ms <= now_ms);
        due.map(|(machine, probe)| (*machine, probe.payment.clone().map(|(_, payment)| payment)))
            .collect()
    }

    /// Notes that `payment` is being sent as the machine's probe, and draws when to send it again.
    pub fn probe_sent(
        &mut self,
        rng: &mut SeededRng,
        now_ms: u64,
        machine: usize,
        id: Hash,
        payment: Payment,
    ) {
        let probe = Probe {
            payment: Some((id, payment)),
            due_ms: now_ms + rng.spread(PROBE_RETRY_MS),
        };
        self.probes.insert(machine, probe);
    }
}
