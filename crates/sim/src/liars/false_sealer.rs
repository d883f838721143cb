//! Seals ledgers that never were, spoils its seals on those that are, and seals in others' names.

use rand::RngExt;
use trellis_ledger::{Header, PublicKey, Seal};
use trellis_replica::Message;

use super::{Liar, Voice};

pub(super) struct FalseSealer;

impl Liar for FalseSealer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let (Message::Closed { header, .. } | Message::Seals { header, .. }) = &message else {
            return voice.send(to, message);
        };
        let made_up = voice.made_up_hash();
        let false_header = match voice.rng.random_range(0..5) {
            0 => Header {
                state: made_up,
                ..header.clone()
            },
            1 => Header {
                value: made_up,
                ..header.clone()
            },
            2 => Header {
                sequence: header.sequence.saturating_add(1),
                parent: header.hash(),
                value: made_up,
                ..header.clone()
            },
            3 => Header {
                sequence: header.sequence.saturating_add(1_000),
                ..header.clone()
            },
            _ => Header {
                sequence: u64::MAX,
                ..header.clone()
            },
        };
        let seal = Seal::sign(&voice.network, &voice.key, &false_header);
        let in_all_names: Vec<Seal> = voice
            .peers()
            .into_iter()
            .map(|signer| Seal { signer, ..seal })
            .collect();
        let (some, others) = voice.halves(to, header.sequence);
        for (peers, header) in [(&some[..], header), (to, &false_header)] {
            voice.send(
                peers,
                Message::Closed {
                    header: header.clone(),
                    seal: Some(seal),
                },
            );
            voice.send(
                peers,
                Message::Seals {
                    header: header.clone(),
                    seals: in_all_names.clone(),
                },
            );
        }
        voice.send(&others, message);
    }
}
