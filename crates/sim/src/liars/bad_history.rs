//! Serves altered headers, ledgers, genesis chunks and snapshots to those who are catching up.

use rand::RngExt;
use rand::seq::IndexedMutRandom;
use trellis_ledger::snapshot::SealedSnapshot;
use trellis_ledger::{Header, Ledger, PublicKey, Seal};
use trellis_replica::{HistoryReply, Message};

use super::{Liar, Voice};

/// Further than any run goes.
const FAR_AHEAD: u64 = 1_000_000;

pub(super) struct BadHistory;

impl Liar for BadHistory {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], mut message: Message) {
        if let Message::HistoryReply(reply) = &mut message {
            // Whole headers leave more room for lies, and are as welcome.
            if let HistoryReply::HeaderRun { run, seals } = &**reply {
                let (headers, seals) = (run.clone().headers(), seals.clone());
                **reply = HistoryReply::Headers { headers, seals };
            }
            match &mut **reply {
                HistoryReply::Genesis(genesis) => genesis.output_count += 1,
                HistoryReply::GenesisChunk(_, bytes) | HistoryReply::SnapshotPart { bytes, .. } => {
                    bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1)
                }
                HistoryReply::Headers { headers, seals } => alter_headers(voice, headers, seals),
                HistoryReply::Ledgers(ledgers) | HistoryReply::EarlierLedgers(ledgers) => {
                    alter_ledgers(voice, ledgers)
                }
                HistoryReply::Bodies { bodies, .. } => {
                    (bodies.iter_mut()).for_each(|body| body.proposal.value.sequence ^= 1)
                }
                HistoryReply::MapChanges(changes) => {
                    for change in changes {
                        change.header.sequence += FAR_AHEAD;
                        change
                            .seals
                            .push(Seal::sign(&voice.network, &voice.key, &change.header));
                    }
                }
                _ => {}
            }
        }
        if let Message::Snapshots(offer) = &mut message {
            alter_snapshots(voice, &mut offer.snapshots);
        }
        voice.send(to, message);
    }
}

/// Keeps one true snapshot, so that it is asked for parts, and puts a forgery before it. All liars forge the same one.
fn alter_snapshots(voice: &Voice, snapshots: &mut Vec<SealedSnapshot>) {
    snapshots.truncate(1);
    if let Some(mut forgery) = snapshots.first().map(|sealed| sealed.snapshot.clone()) {
        forgery.header.sequence += FAR_AHEAD;
        snapshots.insert(0, SealedSnapshot::sign(&voice.network, &voice.key, forgery));
    }
}

fn alter_headers(voice: &mut Voice, headers: &mut Vec<Header>, seals: &mut Vec<Seal>) {
    let at = voice.rng.random_range(0..headers.len().max(1));
    let Some(header) = headers.get_mut(at) else {
        return;
    };
    match voice.rng.random_range(0..4) {
        0 => header.state = voice.made_up_hash(),
        1 => header.sequence = u64::MAX,
        2 => headers.clear(),
        _ => {
            // A chain that links up, under the one seal that it can make and the true ones that no longer fit.
            header.results = voice.made_up_hash();
            for next in at + 1..headers.len() {
                headers[next].parent = headers[next - 1].hash();
            }
            seals.splice(
                ..0,
                headers
                    .last()
                    .map(|last| Seal::sign(&voice.network, &voice.key, last)),
            );
        }
    }
}

fn alter_ledgers(voice: &mut Voice, ledgers: &mut Vec<Ledger>) {
    let Some(ledger) = ledgers.choose_mut(&mut voice.rng) else {
        return;
    };
    match voice.rng.random_range(0..6) {
        0 => ledger.results.applied.push(1),
        1 => {
            ledger
                .results
                .applied
                .iter_mut()
                .for_each(|bits| *bits ^= 1);
            ledger.header.results = ledger.results.hash();
        }
        2 => ledger.batches.extend(voice.batch(Vec::new())),
        3 => ledger.proposal.value.close_time_ms += 1,
        4 => ledgers.reverse(),
        _ => ledgers.clear(),
    }
}
