//! What one host hands back. Its record stays where it is: this has the verdicts on it, histograms and digests.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;
use trellis_ledger::trust::{NamedQuorumSet, Roster};

use super::supervisor::Troubles;
use super::{Arrivals, EditOutcome, Machine};
use crate::catch_up::Arrival;
use crate::check::{Closed, Findings, Sighting};
use crate::columns::{self, Row};
use crate::gateways;
use crate::measure::{SlowPayment, Tally, Usage};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub plan: Hash,
    pub host: usize,
    pub start_unix_ms: u64,
    /// When the host's command was started again, in seconds into the run.
    pub resumed_s: Vec<f64>,
    pub signature_floor_us: f64,
    pub usage: BTreeMap<usize, Usage>,
    /// By phase.
    pub machine: Vec<Machine>,
    pub arrivals: Arrivals,
    /// From the host of a latecomer.
    pub arrival: Option<Arrival>,
    pub troubles: Troubles,
    pub misses: Vec<String>,
    pub trust_edits: Vec<EditOutcome>,
    pub clients: Option<ClientSummary>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientSummary {
    /// In what this host's clients were told, and in the nodes that it watched.
    pub findings: Findings,
    /// In the ledgers themselves. Every load host finds the same.
    pub ledger_findings: Findings,
    /// Watched nodes whose ledgers could not be read at the end, and why.
    pub unread: Troubles,
    /// By sequence, from 0.
    #[serde(with = "columns")]
    pub ledgers: Vec<LedgerDigest>,
    /// Whom each firm trusts, by the sequence of each ledger that changed it.
    pub trusts: BTreeMap<u64, Vec<NamedQuorumSet>>,
    #[serde(with = "columns::by_key")]
    pub sightings: BTreeMap<usize, Vec<Sighting>>,
    pub tally: Tally,
    pub slowest: Vec<SlowPayment>,
    /// Of the whole process, while the load ran.
    pub cpu_s: f64,
    /// One from each host that has any.
    pub gateways: Vec<gateways::Outcome>,
}

impl ClientSummary {
    /// Makes `first` ledger 0 in all its figures, as it is in `ledgers`.
    pub fn count_ledgers_from(&mut self, first: u64) {
        fn renumber<T>(by_ledger: &mut BTreeMap<u64, T>, first: u64) {
            let entries = std::mem::take(by_ledger).into_iter();
            by_ledger.extend(entries.map(|(sequence, it)| (sequence.saturating_sub(first), it)));
        }
        renumber(&mut self.trusts, first);
        renumber(&mut self.tally.heard, first);
        for Sighting(_, sequence) in self.sightings.values_mut().flatten() {
            *sequence = sequence.saturating_sub(first);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerDigest {
    /// The first bytes of its header's hash.
    pub hash: u64,
    pub close_time_ms: u64,
    pub proposer: Option<usize>,
    pub batches: usize,
    pub payments: u64,
    pub payment_bytes: u64,
}

impl LedgerDigest {
    pub fn new(closed: &Closed, roster: &Roster) -> LedgerDigest {
        LedgerDigest {
            hash: u64::from_be_bytes(closed.hash.0.as_chunks().0[0]),
            close_time_ms: closed.header.close_time_ms,
            proposer: closed
                .proposer
                .and_then(|key| roster.id(&key))
                .map(|node| node.index()),
            batches: closed.batches,
            payments: closed.header.confirmed_count.into(),
            payment_bytes: closed.payment_bytes,
        }
    }
}

impl Row<6> for LedgerDigest {
    const IS_RISING: [bool; 6] = [false, true, false, false, false, false];

    fn to_numbers(&self) -> [u64; 6] {
        let proposer = self.proposer.map_or(0, |node| node as u64 + 1);
        [
            self.hash,
            self.close_time_ms,
            proposer,
            self.batches as u64,
            self.payments,
            self.payment_bytes,
        ]
    }

    fn from_numbers(
        [
            hash,
            close_time_ms,
            proposer,
            batches,
            payments,
            payment_bytes,
        ]: [u64; 6],
    ) -> LedgerDigest {
        LedgerDigest {
            hash,
            close_time_ms,
            proposer: (proposer as usize).checked_sub(1),
            batches: batches as usize,
            payments,
            payment_bytes,
        }
    }
}

impl Summary {
    pub const SUFFIX: &str = ".summary.json.gz";

    pub fn path(folder: &Path, host: usize) -> PathBuf {
        folder.join(format!("host-{host}{}", Summary::SUFFIX))
    }

    /// Whoever collects the folder meanwhile gets the old file or the new one.
    pub fn write(&self, folder: &Path) -> anyhow::Result<()> {
        let path = Summary::path(folder, self.host);
        let mut packed = GzEncoder::new(Vec::new(), Compression::best());
        packed.write_all(&serde_json::to_vec(self)?)?;
        fs::write(path.with_extension("draft"), packed.finish()?)?;
        fs::rename(path.with_extension("draft"), &path)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> anyhow::Result<Summary> {
        let read = || {
            anyhow::Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(
                File::open(path)?,
            )))?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}
