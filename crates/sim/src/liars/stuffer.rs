//! Sends more than any ledger can hold, in the largest batches there are, of payments that cost it nothing.

use trellis_ledger::{MAX_BATCH_BYTES, Output, PaymentBuilder, PublicKey};
use trellis_replica::Message;

use super::{Liar, Voice};

/// More than the smallest ceiling that a charter can give a firm.
const BATCHES_A_LEDGER: usize = 5;
/// After that the run would only grow.
const MOST_LEDGERS: u32 = 5;

#[derive(Default)]
pub(super) struct Stuffer {
    stuffed_after: u64,
    ledgers: u32,
}

impl Liar for Stuffer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let outputs = vec![
            Output {
                owner: voice.me(),
                asset: 0,
                amount: 1
            };
            255
        ];
        if let Message::Closed { header, .. } = &message
            && std::mem::replace(&mut self.stuffed_after, header.sequence) < header.sequence
            && self.ledgers < MOST_LEDGERS
            && let Ok(junk) = (PaymentBuilder {
                outputs,
                ..PaymentBuilder::default()
            })
            .with_signatures(&[])
        {
            self.ledgers += 1;
            for _ in 0..BATCHES_A_LEDGER {
                if let Some(batch) =
                    voice.batch(junk.bytes().repeat(MAX_BATCH_BYTES / junk.bytes().len()))
                {
                    voice.publish(&voice.peers(), Message::Batch(batch));
                }
            }
        }
        voice.send(to, message);
    }
}
