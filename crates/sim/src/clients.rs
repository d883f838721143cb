//! Wallets that send real signed payments, along with rivals, copies and bad ones.

use std::collections::BTreeMap;

use trellis_ledger::{
    Asset, Genesis, Hash, Output, Payment, PaymentBuilder, SecretKey, SupplyChange,
};
use trellis_replica::{Answer, Try};

use super::dice::Dice;
use super::event::Event;
use super::machine::EPOCH_MS;
use super::oracle::Books;
use super::plan::Plan;
use super::world::World;
use crate::network::test_key;

const WALLETS: usize = 4;
const FIRST_OUTPUTS: usize = 48;
/// Drawn, or every try might come at the same unlucky point of a slot.
const PROBE_RETRY_MS: std::ops::RangeInclusive<u64> = 100..=2_000;

pub struct Clients {
    /// The first is also the issuer of both assets.
    wallets: Vec<SecretKey>,
    sent: Vec<Payment>,
    /// After the healing, by machine, until it has confirmed one.
    probes: BTreeMap<usize, Probe>,
    /// The last thing that each machine said of each payment.
    told: BTreeMap<(usize, Hash), Answer>,
}

#[derive(Default)]
struct Probe {
    payment: Option<(Hash, Payment)>,
    due_ms: u64,
}

fn wallets() -> Vec<SecretKey> {
    (0..WALLETS)
        .map(|wallet| test_key(&format!("wallet-{wallet}")))
        .collect()
}

/// The genesis that funds the wallets, with its outputs and their bytes.
pub fn genesis_of(plan: &Plan) -> (Genesis, Vec<Output>, Vec<u8>) {
    let wallets = wallets();
    let asset = |code: &str| Asset {
        code: code.into(),
        decimals: 2,
        issuer: wallets[0].public(),
        supply: 0,
    };
    let mut genesis = Genesis {
        name: format!("seed {}", plan.seed),
        close_time_ms: EPOCH_MS,
        charter: plan.charter.clone(),
        assets: vec![asset("USD"), asset("EUR")],
        map: plan.graph.map.clone(),
        output_count: 0,
        chunks: Vec::new(),
    };
    let output = |at: usize| Output {
        owner: wallets[at % WALLETS].public(),
        asset: (at % 3 / 2) as u16,
        amount: 1 << 40,
    };
    let outputs: Vec<Output> = (0..FIRST_OUTPUTS).map(output).collect();
    let bytes = genesis.fund(&outputs).expect("both assets are listed");
    (genesis, outputs, bytes)
}

impl Clients {
    pub fn new() -> Clients {
        Clients {
            wallets: wallets(),
            sent: Vec::new(),
            probes: BTreeMap::new(),
            told: BTreeMap::new(),
        }
    }

    /// Recent ones are likelier.
    pub fn any_sent(&self, dice: &mut Dice) -> Option<&Payment> {
        self.sent
            .iter()
            .rev()
            .nth(dice.spread(1..=self.sent.len().max(1) as u64) as usize - 1)
    }

    /// Spends one to three outputs that are unspent on the chain. Payments under way may want the same ones.
    fn draft(&self, dice: &mut Dice, books: &Books, expiry_ms: u64) -> PaymentBuilder {
        let unspent = (0..)
            .zip(&books.outputs)
            .filter(|(_, (_, spent))| spent.is_none());
        let count = dice.one_of([1, 1, 2, 3]);
        let mut draft = PaymentBuilder {
            expiry_ms,
            reference: dice.bytes()[..4].into(),
            ..Default::default()
        };
        for (number, (input, _)) in dice.some_of(unspent, count) {
            let paid = input.amount / dice.within(1..=3);
            let payee = self.wallets[dice.count(0..=WALLETS - 1)].public();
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

    fn sign(&mut self, books: &Books, draft: PaymentBuilder) -> Payment {
        let keys: Vec<&SecretKey> = self
            .wallets
            .iter()
            .filter(|key| draft.signers.contains(&key.public()))
            .collect();
        let payment = draft
            .sign(&books.network, &keys)
            .expect("a few inputs and outputs fit");
        self.sent.push(payment.clone());
        payment
    }

    /// One payment, or two that cannot both be taken.
    fn draw(
        &mut self,
        dice: &mut Dice,
        books: &Books,
        wall_ms: u64,
        lifetime_ms: u64,
    ) -> Vec<Payment> {
        let mut draft = self.draft(dice, books, wall_ms + lifetime_ms / 2);
        let mut payments = Vec::new();
        match dice.within(0..=19) {
            0..=3 => return self.any_sent(dice).cloned().into_iter().collect(),
            4..=6 => payments.push(self.sign(
                books,
                PaymentBuilder {
                    reference: Vec::new(),
                    ..draft.clone()
                },
            )),
            7 | 8 => draft.expiry_ms = wall_ms + dice.spread(1..=3_000),
            9 => draft.expiry_ms = wall_ms + lifetime_ms + dice.spread(1..=3_000) - 1_000,
            10 => draft.inputs[0] = dice.within(0..=books.outputs.len() as u64 + 3),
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
                    .extend(dice.percent(70).then(|| self.wallets[0].public()));
            }
            _ => {}
        }
        payments.push(self.sign(books, draft));
        payments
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

    pub fn which_try(&self, id: &Hash, machines: usize) -> Try {
        if (0..machines).any(|machine| self.told.contains_key(&(machine, *id))) {
            Try::Again
        } else {
            Try::First
        }
    }

    pub fn hear(&mut self, machine: usize, id: &Hash, answer: Answer) {
        self.told.insert((machine, *id), answer);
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
}

impl World {
    pub(super) fn next_payment(&mut self) {
        let Some(gap_ms) = self.plan.payment_gap_ms.filter(|_| !self.healing) else {
            return;
        };
        let (wall_ms, lifetime_ms) = (EPOCH_MS + self.now_ms, self.plan.charter.max_lifetime_ms);
        for payment in self
            .clients
            .draw(&mut self.dice, &self.books, wall_ms, lifetime_ms)
        {
            let machine = self.dice.count(0..=self.machines.len() - 1);
            self.agenda.add(
                self.now_ms + self.dice.within(0..=20),
                Event::Submit(machine, payment),
            );
        }
        // While ledgers stand still, more payments would add cost and nothing else.
        let stalled_ms =
            wall_ms.saturating_sub(self.books.tip().close_time_ms + 2 * self.plan.pace_ms());
        let gap_ms = self.dice.within(0..=2 * gap_ms + stalled_ms / 4);
        self.agenda.add(self.now_ms + gap_ms, Event::NextPayment);
    }

    /// One that a ledger can take from now on, for as long as the charter allows, unless a rival comes first.
    pub fn sound_payment(&mut self) -> Payment {
        let wall_ms = self.books.tip().close_time_ms.max(EPOCH_MS + self.now_ms);
        let draft = self.clients.draft(
            &mut self.dice,
            &self.books,
            wall_ms + self.plan.charter.max_lifetime_ms,
        );
        self.clients.sign(&self.books, draft)
    }

    /// What the machine last told whoever submitted the payment, if it is held to the promises.
    pub fn last_answer(&self, machine: usize, payment: &Payment) -> Option<Answer> {
        self.clients
            .told
            .get(&(machine, payment.view().id(&self.books.network)))
            .copied()
    }

    /// Each probe is sent again and again, and replaced once its node has said anything but "pending".
    pub(super) fn send_probes(&mut self) {
        let due = self
            .clients
            .probes
            .iter()
            .filter(|(_, probe)| probe.due_ms <= self.now_ms);
        for (machine, payment) in due
            .map(|(machine, probe)| (*machine, probe.payment.clone()))
            .collect::<Vec<_>>()
        {
            let (id, payment) = payment.unwrap_or_else(|| {
                let payment = self.sound_payment();
                (payment.view().id(&self.books.network), payment)
            });
            let due_ms = self.now_ms + self.dice.spread(PROBE_RETRY_MS);
            let probe = Probe {
                payment: Some((id, payment.clone())),
                due_ms,
            };
            self.clients.probes.insert(machine, probe);
            self.submit(machine, payment);
        }
    }
}
