//! Drawing and signing all of a run's requests. No output is spent that the genesis does not have, so none waits for an answer.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use trellis_client::api::MAX_SUBMIT_PAYMENTS;
use trellis_ledger::{Genesis, Hash};

use crate::clock::{Micros, unix_ms};
use crate::load::{Mint, Mix, Order, arrivals};
use crate::plan::Setting;
use crate::wallets::{Wallet, Wallets};
use crate::workload::Shape;

/// The payments that fall due at one node in this time share a request.
const REQUEST_GAP: Micros = Duration::from_millis(2).as_micros() as Micros;
/// A prime above any count of wallets. Its multiples visit each once, and far from the last, so inputs are not in a node's caches.
const STRIDE: u128 = 0x9e37_79b9_7f4a_7c55;

/// Payments for one node, laid end to end.
pub struct Request {
    pub phase: usize,
    pub node: usize,
    pub due: Micros,
    pub body: Bytes,
    pub ids: Vec<Hash>,
}

pub struct Stock(Vec<Draft>);

struct Draft {
    phase: usize,
    node: usize,
    due: Micros,
    spends: Vec<Spend>,
    seed: u64,
}

#[derive(Clone, Copy)]
struct Spend {
    sender: Wallet,
    /// How many of the sender's first coins earlier payments took.
    skipped: u32,
    shape: Shape,
}

/// Each ordinary wallet pays once. Payments with more inputs than it has come from the businesses.
#[derive(Default)]
struct Senders {
    ordinary_used: u32,
    businesses_used: u32,
    coins_used: u32,
}

impl Senders {
    fn next(&mut self, wallets: &Wallets, shape: Shape) -> anyhow::Result<Spend> {
        let scattered = |used: u32, count: u32| {
            (used < count).then(|| (u128::from(used) * STRIDE % u128::from(count)) as u32)
        };
        let held = |wallet| wallets.first_coins(wallet).size_hint().0 as u32;
        let inputs = u32::from(shape.inputs);
        if inputs <= held(wallets.businesses) {
            let place = scattered(self.ordinary_used, wallets.count - wallets.businesses)
                .context("each wallet pays once, and there are too few; raise --wallets")?;
            self.ordinary_used += 1;
            let (sender, skipped) = (wallets.businesses + place, 0);
            return Ok(Spend {
                sender,
                skipped,
                shape,
            });
        }
        ensure!(inputs <= held(0), "no wallet starts with {inputs} outputs");
        if self.coins_used + inputs > held(0) {
            (self.businesses_used, self.coins_used) = (self.businesses_used + 1, 0);
        }
        let sender = scattered(self.businesses_used, wallets.businesses)
            .context("the businesses have too few outputs for these shapes; raise --wallets")?;
        let skipped = self.coins_used;
        self.coins_used += inputs;
        Ok(Spend {
            sender,
            skipped,
            shape,
        })
    }
}

impl Stock {
    pub fn draw(setting: &Setting) -> anyhow::Result<Stock> {
        let (network, mut drafts) = (&setting.network, Vec::<Draft>::new());
        let mut rng = SmallRng::seed_from_u64(setting.workload.seed);
        let mut senders = Senders::default();
        for (phase, (start_s, asked)) in setting.workload.timed_phases().enumerate() {
            let mix = Mix::new(&asked.traffic, setting.wallets.count);
            let entrances =
                (setting.shares.0[phase].iter().enumerate()).flat_map(|(firm, share)| {
                    let each = share / network.nodes_of(firm).count() as f64;
                    network.nodes_of(firm).map(move |node| (node, each))
                });
            for (node, share) in entrances {
                let times = arrivals(asked, start_s, share, rng.random());
                let times = Vec::from_iter(times.map(|due| due / REQUEST_GAP * REQUEST_GAP));
                let together = times.chunk_by(PartialEq::eq);
                for times in together.flat_map(|it| it.chunks(MAX_SUBMIT_PAYMENTS)) {
                    let spend = |_| senders.next(&setting.wallets, mix.shape(&mut rng));
                    let spends = times.iter().map(spend).collect::<Result<_, _>>()?;
                    let (due, seed) = (times[0], rng.random());
                    drafts.push(Draft {
                        phase,
                        node,
                        due,
                        spends,
                        seed,
                    });
                }
            }
        }
        drafts.sort_by_key(|draft| draft.due);
        Ok(Stock(drafts))
    }

    pub fn payment_count(&self) -> usize {
        self.0.iter().map(|draft| draft.spends.len()).sum()
    }

    /// In the order in which they fall due.
    pub fn sign(self, setting: &Setting, genesis: &Genesis) -> Vec<Request> {
        let wallets = &setting.wallets;
        let mint = Mint::new(wallets.clone(), genesis);
        let phases = setting.workload.phases.iter();
        let mixes = Vec::from_iter(phases.map(|it| Mix::new(&it.traffic, wallets.count)));
        let sign = |draft: Draft| {
            let (mix, mut rng) = (&mixes[draft.phase], SmallRng::seed_from_u64(draft.seed));
            let order = |&Spend {
                             sender,
                             skipped,
                             shape,
                         }: &Spend| {
                let coins = wallets.first_coins(sender).skip(skipped as usize);
                let change = (shape.outputs > 1).then_some(sender);
                let payees = (1..shape.outputs.max(2)).map(|_| mix.receivers.draw(&mut rng));
                Order {
                    sender,
                    inputs: coins.take(shape.inputs.into()).collect(),
                    payees: payees.chain(change).collect(),
                }
            };
            let signed = mint.sign_all(&Vec::from_iter(draft.spends.iter().map(order)), unix_ms());
            Request {
                phase: draft.phase,
                node: draft.node,
                due: draft.due,
                body: Vec::from_iter(signed.iter().map(|it| &it.bytes[..]))
                    .concat()
                    .into(),
                ids: signed.iter().map(|it| it.id).collect(),
            }
        };
        self.0.into_par_iter().map(sign).collect()
    }
}
