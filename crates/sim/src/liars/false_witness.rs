//! Lies to nodes that are starting: about how far it is, about what they said, and in others' names.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_replica::{Envelope, Message, RecoveryResponse};
use trellis_scp::{Statement, Value};

use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct FalseWitness {
    /// The first response that passed through it for each requester and responder, to replay under a later nonce.
    old: BTreeMap<(PublicKey, PublicKey), RecoveryResponse>,
}

impl Liar for FalseWitness {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let Message::RecoveryResponse(truth) = message else {
            return voice.send(to, message);
        };
        let old = self
            .old
            .entry((truth.requester, truth.responder))
            .or_insert_with(|| (*truth).clone());
        voice.send(
            to,
            Message::RecoveryResponse(Box::new(RecoveryResponse {
                nonce: truth.nonce,
                ..old.clone()
            })),
        );
        let slot = truth.height.unwrap_or(0).saturating_add(1);
        let made_up = Statement::Accept(Value(voice.made_up_hash().0));
        let never_said = Envelope {
            node: truth.requester,
            ..Envelope::sign(&voice.network, &voice.key, slot, 9, made_up)
        };
        // It keeps to one story for each start, so that asking again does not get around it.
        let (height, heard) = match truth.nonce.0[0] % 5 {
            0 | 1 => (Some(0), None),
            2 => (Some(slot.saturating_add(1_000)), None),
            3 => (Some(u64::MAX), None),
            _ => (truth.height, Some(never_said)),
        };
        let lie = RecoveryResponse {
            height,
            heard,
            starting: false,
            gaps: Vec::new(),
            ..*truth
        };
        for responder in voice.peers().into_iter().take(8).chain([voice.me()]) {
            let signed = RecoveryResponse {
                responder,
                ..lie.clone()
            }
            .signed(&voice.network, &voice.key);
            voice.send(to, Message::RecoveryResponse(Box::new(signed)));
        }
    }
}
