//! Seals ledgers that never were, also early, spoils its seals on those that are, and seals in others' names.

use rand::RngExt;
use trellis_ledger::{EarlySeal, Hash, Header, PublicKey, Seal};
use trellis_replica::Message;

use super::{Liar, Voice};

pub(super) struct FalseSealer;

impl Liar for FalseSealer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::EarlySeal {
            sequence, header, ..
        } = message
            && let Some(before) = voice.header_before(sequence).cloned()
        {
            return seal_early_falsely(voice, to, before, sequence, header);
        }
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

/// Half of its peers get an early seal on a header that no values lead to, in this slot or a later one. The others get that
/// signature as if it were on the `true_header`.
fn seal_early_falsely(
    voice: &mut Voice,
    to: &[PublicKey],
    before: Header,
    sequence: u64,
    true_header: Hash,
) {
    let false_header = Header {
        sequence: sequence.saturating_add([0, 0, 1, 1_000, u64::MAX][voice.rng.random_range(0..5)]),
        parent: before.hash(),
        results: voice.made_up_hash(),
        ..before
    };
    let signature = EarlySeal::sign(&voice.network, &voice.key, &false_header).signature;
    let (some, others) = voice.halves(to, sequence);
    let lies = [
        (some, false_header.sequence, false_header.hash()),
        (others, sequence, true_header),
    ];
    for (peers, sequence, header) in lies {
        voice.send(
            &peers,
            Message::EarlySeal {
                sequence,
                header,
                signature,
            },
        );
    }
}
