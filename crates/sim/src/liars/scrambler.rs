//! Sends mutants ahead of each message, signed anew where its own key will do. It fuzzes a running replica.

use trellis_ledger::{Batch, PublicKey, Seal};
use trellis_replica::Message;

use super::{Liar, Voice};
use crate::mutate;

/// Most mutants do not decode.
const TRIES: usize = 3;

#[derive(Default)]
pub(super) struct Scrambler {
    /// Mutants draw answers, and those would draw mutants. So each ledger of its own allows it only so many.
    quota: u32,
    closed: u64,
}

fn signed_anew(voice: &Voice, message: Message) -> Option<Message> {
    Some(match message {
        Message::Statement(said) if said.node == voice.me() => {
            voice.instead_of(&said, said.statement)
        }
        Message::Proposal(proposal) => Message::Proposal(voice.proposal(
            proposal.value.sequence,
            proposal.value.close_time_ms,
            proposal.manifest,
        )?),
        Message::Closed { header, .. } => Message::Closed {
            seal: Some(Seal::sign(&voice.network, &voice.key, &header)),
            header,
        },
        Message::Batch(batch) => {
            let payments = batch
                .payments()
                .flat_map(|payment| payment.bytes())
                .copied()
                .collect();
            let notices = batch.notices().to_vec();
            Message::Batch(
                Batch::sign(
                    &voice.network,
                    &voice.key,
                    batch.number(),
                    notices,
                    payments,
                )
                .ok()?,
            )
        }
        other => other,
    })
}

impl Liar for Scrambler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Closed { header, .. } = &message
            && header.sequence >= self.closed
        {
            (self.closed, self.quota) = (header.sequence + 1, 100);
        }
        for _ in 0..TRIES.min(self.quota as usize) {
            let mut bytes = message.encode();
            mutate(&mut voice.rng, &mut bytes);
            self.quota -= 1;
            if let Some(mutant) = Message::decode(&bytes)
                .ok()
                .and_then(|mutant| signed_anew(voice, mutant))
            {
                voice.publish(to, mutant);
            }
        }
        voice.send(to, message);
    }
}
