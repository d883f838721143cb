//! The story of the slowest payments: each try as its client saw it, and where it waited by the nodes' own traces.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;
use trellis_sim::network::Network;

use crate::clock::{Micros, seconds};
use crate::record::Exchange;

const PAYMENTS: usize = 3;
/// Of a payment with more, the first and the last are kept.
const TRIES: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowPayment {
    pub trace_id: String,
    /// From its first try until its first final answer.
    pub wait_s: f64,
    pub try_count: usize,
    pub tries: Vec<Try>,
}

/// Times are seconds into the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Try {
    pub node: String,
    pub sent_s: f64,
    pub heard_s: f64,
    pub answer: String,
    /// Where it waited, by the node's log.
    pub span: Option<String>,
}

impl SlowPayment {
    /// Of the payments that got a final answer.
    pub fn find(network: &Network, exchanges: &[Exchange]) -> Vec<SlowPayment> {
        let tries = || exchanges.iter().filter(|it| it.ask.is_try());
        let mut spans: HashMap<Hash, (Micros, Micros)> = HashMap::new();
        for it in tries() {
            let (sent, ended) = spans.entry(it.id).or_insert((Micros::MAX, Micros::MAX));
            *sent = it.sent.min(*sent);
            if it.word.is_final() {
                *ended = it.heard.min(*ended);
            }
        }
        spans.retain(|_, (_, ended)| *ended < Micros::MAX);
        let waits = spans.into_iter();
        let mut waits = Vec::from_iter(waits.map(|(id, (sent, ended))| (ended - sent, id)));
        waits.sort_unstable();
        let tell = |&(wait, id): &(Micros, Hash)| {
            let mut own = Vec::from_iter(tries().filter(|it| it.id == id));
            own.sort_by_key(|it| it.sent);
            let try_count = own.len();
            if try_count > TRIES {
                own.drain(TRIES / 2..try_count - TRIES / 2);
            }
            let describe = |it: &Exchange| Try {
                node: network.name(it.node.into()).into(),
                sent_s: seconds(it.sent),
                heard_s: seconds(it.heard),
                answer: format!("{:?}", it.word),
                span: None,
            };
            SlowPayment {
                trace_id: id.to_string()[..32].into(),
                wait_s: seconds(wait),
                try_count,
                tries: own.into_iter().map(describe).collect(),
            }
        };
        waits.iter().rev().take(PAYMENTS).map(tell).collect()
    }

    /// The slowest of those that several hosts found.
    pub fn keep_slowest(all: &mut Vec<SlowPayment>) {
        all.sort_by(|one, other| other.wait_s.total_cmp(&one.wait_s));
        all.truncate(PAYMENTS);
    }

    /// Looks for its trace in the logs of the nodes. A node logs only its slowest few of a ledger, so where this one is
    /// missing, another that the node confirmed with it stands in.
    pub fn read_spans(&mut self, logs: &Path) {
        for it in &mut self.tries {
            let log = fs::read_to_string(logs.join(format!("{}.log", it.node)));
            let log = log.unwrap_or_default();
            let waits_in = |text: &str| {
                let line = log.lines().find(|line| line.contains(text))?;
                let waits = &line[line.find("trellis.wait.")?..line.find(" trellis.answer")?];
                Some(waits.replace("trellis.wait.", ""))
            };
            let of_ledger = || waits_in(it.answer.split_once("first_output")?.0);
            let other = || Some(format!("another of that ledger: {}", of_ledger()?));
            it.span = waits_in(&self.trace_id).or_else(other);
        }
    }

    pub fn print(&self) {
        let (wait_s, tries, id) = (self.wait_s, self.try_count, &self.trace_id);
        println!("  {wait_s:.2} s and {tries} tries, trace {id}");
        for it in &self.tries {
            let (sent_s, took_s) = (it.sent_s, it.heard_s - it.sent_s);
            println!(
                "    at {sent_s:.2} s to {}: after {took_s:.2} s, {}",
                it.node, it.answer
            );
            it.span.iter().for_each(|span| println!("      {span}"));
        }
    }
}
