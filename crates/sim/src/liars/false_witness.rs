//! Lies to nodes that are starting: about how far it is, about what they said, and in others' names.

use std::collections::BTreeMap;

use rand::RngExt;
use trellis_ledger::PublicKey;
use trellis_replica::{Envelope, Message, Testimony};
use trellis_scp::{Statement, Value};

use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct FalseWitness {
    /// The first testimony that passed through it for each asker and witness, to replay under a later nonce.
    old: BTreeMap<(PublicKey, PublicKey), Testimony>,
}

impl Liar for FalseWitness {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let Message::Testimony(truth) = message else {
            return voice.send(to, message);
        };
        let old = self
            .old
            .entry((truth.asker, truth.witness))
            .or_insert_with(|| (*truth).clone());
        voice.send(
            to,
            Message::Testimony(Box::new(Testimony {
                nonce: truth.nonce,
                ..old.clone()
            })),
        );
        let slot = truth.height.unwrap_or(0).saturating_add(1);
        let made_up = Statement::externalized(Value(voice.made_up_hash().0));
        let never_said = Envelope {
            node: truth.asker,
            ..Envelope::sign(&voice.network, &voice.key, slot, 9, made_up)
        };
        let (height, heard) = match voice.rng.random_range(0..5) {
            0 | 1 => (Some(0), None),
            2 => (Some(slot.saturating_add(1_000)), None),
            3 => (Some(u64::MAX), None),
            _ => (truth.height, Some(never_said)),
        };
        let lie = Testimony {
            height,
            heard,
            starting: false,
            ..*truth
        };
        for witness in voice.peers().into_iter().take(8).chain([voice.me()]) {
            let signed = Testimony {
                witness,
                ..lie.clone()
            }
            .signed(&voice.network, &voice.key);
            voice.send(to, Message::Testimony(Box::new(signed)));
        }
    }
}
