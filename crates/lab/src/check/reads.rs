//! What each node served, during the run and after it: the same ledgers as everyone, in order, and never fewer.

use std::collections::BTreeMap;

use trellis_ledger::Header;

use super::{Findings, Promise, Replay};
use crate::clock::Micros;
use crate::record::{Record, Word};
use trellis_sim::network::Network;

/// A node said that it had come as far as `sequence` at some moment between the two times.
#[derive(Clone, Copy)]
struct Read {
    sent: Micros,
    heard: Micros,
    sequence: u64,
}

/// `headers` are all that the node has at the end, from the run's first real ledger. It must have come as far as `confirmed`.
pub fn check_headers(
    name: &str,
    headers: &[Header],
    confirmed: u64,
    replay: &Replay,
    findings: &mut Findings,
) {
    if let Some((sequence, _)) = (replay.first_sequence() + 1..)
        .zip(headers)
        .find(|(sequence, header)| header.sequence != *sequence)
    {
        return findings.violate(
            Promise::Order,
            format!("{name} serves another ledger in the place of {sequence}"),
        );
    }
    let differs = |header: &&Header| {
        replay
            .ledger(header.sequence)
            .is_some_and(|closed| closed.header != **header)
    };
    if let Some(header) = headers.iter().find(differs) {
        findings.violate(
            Promise::Agreement,
            format!("{name} has a different ledger {}", header.sequence),
        );
    }
    let last = replay.first_sequence() + headers.len() as u64;
    if last < confirmed {
        let what =
            format!("{name} ends at ledger {last}, and payments were confirmed in {confirmed}");
        findings.violate(Promise::Durability, what);
    }
}

pub fn check_reads(network: &Network, replay: &Replay, record: &Record, findings: &mut Findings) {
    let mut reads: BTreeMap<u16, Vec<Read>> = BTreeMap::new();
    for poll in &record.polls {
        let Some(served) = poll.served else { continue };
        let (name, sequence) = (network.name(poll.node.into()), served.sequence);
        match replay.ledger(sequence) {
            None => findings.violate(
                Promise::Durability,
                format!("{name} served ledger {sequence}, which is gone"),
            ),
            Some(closed) if closed.hash != served.hash => {
                findings.violate(
                    Promise::Agreement,
                    format!("{name} served a different ledger {sequence}"),
                );
            }
            Some(_) => {}
        }
        reads.entry(poll.node).or_default().push(Read {
            sent: poll.sent,
            heard: poll.heard,
            sequence,
        });
    }
    for exchange in &record.exchanges {
        if let Word::Confirmed { ledger, .. } = exchange.word
            && exchange.as_of.is_none_or(|as_of| as_of < ledger)
        {
            let name = network.name(exchange.node.into());
            findings.violate(
                Promise::Order,
                format!("{name} confirmed from ledger {ledger} before it served that"),
            );
        }
        let read = exchange.as_of.map(|sequence| Read {
            sent: exchange.sent,
            heard: exchange.heard,
            sequence,
        });
        reads.entry(exchange.node).or_default().extend(read);
    }
    for (node, reads) in reads {
        check_never_backward(network.name(node.into()), reads, findings);
    }
}

/// Reads that overlap can be served in either order, so each is held only to those that ended before it began.
fn check_never_backward(name: &str, mut reads: Vec<Read>, findings: &mut Findings) {
    reads.sort_unstable_by_key(|read| read.heard);
    let highest_so_far = reads.iter().scan(0, |highest, read| {
        *highest = read.sequence.max(*highest);
        Some(*highest)
    });
    let highest_so_far: Vec<u64> = highest_so_far.collect();
    for Read { sent, sequence, .. } in &reads {
        let earlier = reads.partition_point(|earlier| earlier.heard < *sent);
        if let Some(highest) = highest_so_far[..earlier]
            .last()
            .filter(|highest| *highest > sequence)
        {
            let what =
                format!("{name} went back from ledger {highest} to {sequence}, asked at {sent} µs");
            findings.violate(Promise::Order, what);
        }
    }
}
