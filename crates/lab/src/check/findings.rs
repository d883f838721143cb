//! What went wrong in a run: promises that were broken, and expectations that were missed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One wrong ledger can make a million wrong answers. All are counted, and this many of each kind are written out.
const EXAMPLES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1: no two honest nodes have different ledgers at one sequence number.
    Agreement,
    /// 2: a confirmed payment is in every honest node's ledger, and stays there.
    Durability,
    /// 3: an output is spent at most once.
    SingleSpend,
    /// 4: a node serves ledgers in order, and never goes backward.
    Order,
    /// 5: without a quorum, nodes stall.
    Stall,
    /// No asset is made or lost, except by its issuer.
    Conservation,
    /// A ledger applies just those of its payments that the rules allow.
    Rules,
    /// No final answer is wrong.
    FinalAnswers,
    /// A gateway decides an idempotency key once.
    PaidOnce,
    /// An order moves just what it says, from its payer to its payee in one ledger, or nothing.
    AsOrdered,
    /// A customer's balance is what the ledgers make it, and all of a firm's add up to its account's.
    Balances,
    /// Every event reaches the webhook, under one id, and nothing else does.
    Webhooks,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub broken: BTreeMap<Promise, Breaches>,
    /// These fail the run too, though no promise is broken.
    pub misses: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breaches {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Findings {
    pub fn violate(&mut self, promise: Promise, what: impl ToString) {
        let breaches = self.broken.entry(promise).or_default();
        breaches.count += 1;
        if breaches.examples.len() < EXAMPLES {
            breaches.examples.push(what.to_string());
        }
    }

    pub fn miss(&mut self, what: impl ToString) {
        self.misses.push(what.to_string());
    }

    pub fn violations(&self) -> u64 {
        self.broken.values().map(|breaches| breaches.count).sum()
    }

    pub fn is_clean(&self) -> bool {
        self.broken.is_empty() && self.misses.is_empty()
    }

    pub fn absorb(&mut self, other: Findings) {
        self.misses.extend(other.misses);
        for (promise, Breaches { count, examples }) in other.broken {
            let breaches = self.broken.entry(promise).or_default();
            breaches.count += count;
            breaches.examples.extend(examples);
            breaches.examples.truncate(EXAMPLES);
        }
    }
}
