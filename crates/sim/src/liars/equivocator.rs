//! Tells half of its peers the truth, and the other half the same about a rival proposal of its own.

use std::collections::VecDeque;

use trellis_ledger::{Proposal, PublicKey};
use trellis_replica::Message;
use trellis_scp::Value;

use super::swap::{exchanged, value_of};
use super::voice::remember;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Equivocator {
    pairs: VecDeque<Pair>,
}

#[derive(Clone, Copy)]
struct Pair {
    slot: u64,
    /// The first value that the replica named in the slot.
    first: Value,
    rival: Value,
}

impl Equivocator {
    fn pair(
        &mut self,
        voice: &mut Voice,
        slot: u64,
        first: Value,
        like: Option<&Proposal>,
    ) -> Option<Pair> {
        if let Some(pair) = self.pairs.iter().find(|pair| pair.slot == slot) {
            return Some(*pair);
        }
        let rival = match like {
            Some(own) => voice.proposal(
                slot,
                own.value.close_time_ms.wrapping_add(1),
                own.manifest.clone(),
            ),
            None => voice.proposal(
                slot,
                voice.header_before(slot)?.close_time_ms + 1,
                Vec::new(),
            ),
        }?;
        let pair = Pair {
            slot,
            first,
            rival: value_of(&rival),
        };
        remember(&mut self.pairs, pair);
        let (_, deceived) = voice.halves(&voice.peers(), slot);
        voice.publish(&deceived, Message::Proposal(rival));
        Some(pair)
    }
}

impl Liar for Equivocator {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        match &message {
            Message::Proposal(own) if own.value.proposer == voice.me() => {
                self.pair(voice, own.value.sequence, value_of(own), Some(own));
                voice.send(to, message);
            }
            Message::Statement(said) if said.node == voice.me() => {
                let first = said.statement.value();
                let Some(Pair { first, rival, .. }) =
                    first.and_then(|first| self.pair(voice, said.slot, first, None))
                else {
                    return voice.send(to, message);
                };
                let (trusting, deceived) = voice.halves(to, said.slot);
                let other = voice.instead_of(said, exchanged(&said.statement, first, rival));
                voice.send(&deceived, other);
                voice.send(&trusting, message);
            }
            _ => voice.send(to, message),
        }
    }
}
