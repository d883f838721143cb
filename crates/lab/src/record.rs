//! All that the clients of one host asked and were told. The checker and every figure start from this.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use serde::Serialize;
use trellis_client::api::Delay;
use trellis_ledger::{Hash, Rejection};

use crate::clock::Micros;
use crate::workload::Flaw;

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub errands: Vec<Errand>,
    pub exchanges: Vec<Exchange>,
    pub polls: Vec<Poll>,
    /// How many requests broke, by the reason that the connection gave.
    pub breaks: BTreeMap<String, u64>,
}

/// One valid payment as its client lived it, all retries together. A payment and its rival are one errand.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Errand {
    pub phase: u16,
    /// The firm that it was first sent to.
    pub firm: u16,
    pub due: Micros,
    /// When it was due, or when its parent was confirmed if that is later.
    pub timed_from: Micros,
    /// When its first request left. The time since `timed_from` is the load's own lateness.
    pub sent: Option<Micros>,
    pub ended: Micros,
    /// The ledger that confirmed it.
    pub ledger: Option<u64>,
    /// If it had a rival, whether the one that lost was told that it is rejected.
    pub loser_rejected: Option<bool>,
}

/// One question about one payment, and its answer.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Exchange {
    pub node: u16,
    pub id: Hash,
    pub ask: Ask,
    pub sent: Micros,
    pub heard: Micros,
    /// The ledger that the node said its answer reflects.
    pub as_of: Option<u64>,
    pub word: Word,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Payment,
    Retry,
    /// A wallet moves on from a node that has failed it. Unlike a retry, this is not marked as one.
    Failover,
    Duplicate,
    Status,
    Invalid(Flaw),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Word {
    Confirmed {
        ledger: u64,
        first_output: u64,
    },
    Rejected(Rejection),
    /// With the expiry that the payment has.
    Expired {
        expiry_ms: u64,
    },
    Pending,
    Unknown,
    /// `None` if the request was turned away as a whole.
    TryLater(Option<Delay>),
    /// The node would not have these bytes, which says nothing about the id.
    Refused,
    /// The reply was not of the API's form, or was about another payment.
    Garbled,
    Broken,
    Silent,
}

/// One look at the newest ledger that a node serves.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Poll {
    pub node: u16,
    pub sent: Micros,
    pub heard: Micros,
    pub served: Option<Served>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Served {
    pub sequence: u64,
    pub hash: Hash,
    pub close_time_ms: u64,
}

impl Ask {
    /// Whether a client that waits for its payment asks this.
    pub fn is_try(self) -> bool {
        matches!(self, Ask::Payment | Ask::Retry | Ask::Failover)
    }
}

impl Word {
    pub fn is_final(self) -> bool {
        matches!(
            self,
            Word::Confirmed { .. } | Word::Rejected(_) | Word::Expired { .. }
        )
    }
}

impl Record {
    /// Writes `errands.jsonl`, `exchanges.jsonl` and `polls.jsonl`, for whoever wants to check them another way.
    pub fn write(&self, folder: &Path) -> anyhow::Result<()> {
        write_lines(&folder.join("errands.jsonl"), &self.errands)?;
        write_lines(&folder.join("exchanges.jsonl"), &self.exchanges)?;
        write_lines(&folder.join("polls.jsonl"), &self.polls)
    }
}

fn write_lines(path: &Path, items: &[impl Serialize]) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for item in items {
        serde_json::to_writer(&mut file, item)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}
