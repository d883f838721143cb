//! Tries to spoil honest leaders' rounds through its lane. Each of its batches reaches a drawn part of its peers, and it serves
//! none to the rest. It acknowledges them all itself, and then casts no vote, so that the round needs those who lack them.

use rand::RngExt;
use rand::seq::SliceRandom;
use trellis_ledger::PublicKey;
use trellis_replica::Message;
use trellis_scp::Kind;

use super::{Liar, Voice};

/// Nodes start one after another, so the first slots would fail without its votes.
const FIRST_SILENT_SLOT: u64 = 100;

#[derive(Default)]
pub(super) struct Framer {
    /// The last slot for which it has made a batch.
    slot: u64,
    /// The last in which it has proposed. A turn that it wasted would be no doing of its lane.
    led: u64,
}

impl Liar for Framer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], mut message: Message) {
        match &mut message {
            Message::Proposal(own) if own.value.proposer == voice.me() => {
                self.led = own.value.sequence
            }
            Message::Statement(said) if said.slot == self.led || said.slot < FIRST_SILENT_SLOT => {}
            Message::Statement(said)
                if matches!(said.statement.kind(), Kind::Prepare | Kind::Commit) =>
            {
                return;
            }
            Message::Batch(batch) | Message::Spread { batch, .. } if batch.lane() == voice.me() => {
                return;
            }
            Message::Acknowledgement(word) if word.voter == voice.me() && word.slot > self.slot => {
                self.slot = word.slot;
                if let Some(batch) = voice.batch(Vec::new()) {
                    word.batches.push(batch.hash().0.as_chunks().0[0]);
                    let mut favoured = voice.peers();
                    favoured.shuffle(&mut voice.rng);
                    favoured.truncate(voice.rng.random_range(0..=favoured.len()));
                    voice.send(&favoured, Message::Batch(batch));
                }
            }
            _ => {}
        }
        voice.send(to, message);
    }
}
