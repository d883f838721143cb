//! Signs two batches under one number, and sends each to half of its peers. Now and then it spoils a signature.

use rand::RngExt;
use trellis_ledger::{Batch, PublicKey};
use trellis_replica::Message;

use super::{Liar, Voice};

pub(super) struct LaneForker;

impl Liar for LaneForker {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let batch = match &message {
            Message::Batch(batch) | Message::Spread { batch, .. } if batch.lane() == voice.me() => {
                batch
            }
            _ => return voice.send(to, message),
        };
        let (some, others) = voice.halves(to, batch.number());
        let all_but_one = batch
            .payments()
            .skip(1)
            .flat_map(|payment| payment.bytes())
            .copied()
            .collect();
        if let Ok(twin) = Batch::sign(
            &voice.network,
            &voice.key,
            batch.number(),
            Vec::new(),
            all_but_one,
        ) {
            if let Message::Spread { to, .. } = &message {
                let (to, batch) = (to.clone(), twin.clone());
                voice.send(&others, Message::Spread { to, batch });
            }
            voice.publish(&others, Message::Batch(twin));
        }
        if voice.rng.random_bool(0.3) {
            let mut bytes = message.encode();
            bytes
                .iter_mut()
                .rev()
                .nth(40)
                .into_iter()
                .for_each(|of_signature| *of_signature ^= 1);
            return Message::decode(&bytes)
                .into_iter()
                .for_each(|spoiled| voice.publish(&some, spoiled));
        }
        voice.send(&some, message);
    }
}
