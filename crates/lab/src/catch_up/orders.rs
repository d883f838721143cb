//! The payments of a prepared history: the workload's ordinary ones, decided on all cores, and alike on every host.

use rayon::prelude::*;

use crate::load::{Mix, Order, Spender, Void};
use crate::plan::Setting;
use crate::wallets::{Purses, Slice};

/// Wallets are divided among at most this many spenders. It does not follow the cores, which differ among hosts.
const MOST_SPENDERS: u32 = 16;
/// Each spender needs enough businesses to fall back on.
const BUSINESSES_A_SPENDER: u32 = 100;

pub(super) struct Orders {
    spenders: Vec<Spender>,
    mix: Mix,
    next_output: u64,
}

impl Orders {
    pub fn new(setting: &Setting) -> Orders {
        let (wallets, workload) = (&setting.wallets, &setting.workload);
        let count = (wallets.businesses / BUSINESSES_A_SPENDER).clamp(1, MOST_SPENDERS);
        let edge = |part: u32| f64::from(part) / f64::from(count);
        let spender = |part| {
            Spender::new(
                wallets.clone(),
                Slice(edge(part)..edge(part + 1)),
                !workload.seed ^ u64::from(part),
            )
        };
        let mix = Mix::new(&workload.phases[0].traffic, wallets.count);
        Orders {
            spenders: (0..count).map(spender).collect(),
            mix,
            next_output: wallets.numbering.end(),
        }
    }

    /// The next ledger's payments, in the order in which it must apply them.
    pub fn next_ledger(&mut self, payments: u64) -> Result<Vec<Order>, Void> {
        let (mix, count) = (&self.mix, self.spenders.len() as u64);
        let parts: Vec<Vec<Order>> = (self.spenders.par_iter_mut().enumerate())
            .map(|(part, spender)| {
                (0..(payments + part as u64) / count)
                    .map(|_| spender.order(mix))
                    .collect()
            })
            .collect::<Result<_, _>>()?;
        let mut first_outputs = Vec::new();
        for part in &parts {
            first_outputs.push(self.next_output);
            self.next_output += part
                .iter()
                .map(|order| order.payees.len() as u64)
                .sum::<u64>();
        }
        (&mut self.spenders, &parts, first_outputs)
            .into_par_iter()
            .for_each(|(spender, part, mut first_output)| {
                for order in part {
                    spender.settle(order, first_output);
                    first_output += order.payees.len() as u64;
                }
            });
        Ok(parts.into_iter().flatten().collect())
    }

    /// What the wallets hold at the end.
    pub fn into_purses(self) -> Option<Purses> {
        Purses::join(self.spenders.into_iter().map(Spender::into_purses))
    }
}
