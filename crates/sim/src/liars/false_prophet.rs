//! Leads on time, but its values name the wrong outcome: a false one or none where the map changes, and now and then a
//! false one where it does not.

use std::collections::BTreeSet;

use trellis_ledger::{Hash, Proposal, PublicKey};
use trellis_replica::Message;

use super::swap::Substitute;
use super::{Liar, Voice};

/// If it spoiled more of the other slots, it would be passed over, and never lead a change.
const OTHER_SLOTS_APART: u64 = 31;

#[derive(Default)]
pub(super) struct FalseProphet {
    substitute: Substitute,
    /// The hashes of the headers that it has closed. A value that names none of them changes the map.
    closed: BTreeSet<Hash>,
}

impl Liar for FalseProphet {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Closed { header, .. } = &message {
            self.closed.insert(header.hash());
        }
        self.substitute.say(voice, to, message, |voice, own| {
            let (value, manifest) = (&own.value, own.manifest.clone());
            let forgery = match value.outcome.filter(|it| !self.closed.contains(it)) {
                None if !value.sequence.is_multiple_of(OTHER_SLOTS_APART) => return None,
                Some(outcome) if outcome.0[0].is_multiple_of(2) => {
                    Proposal::sign(&voice.key, value.slot(), value.close_time_ms, manifest)
                }
                _ => own.clone().naming(voice.made_up_hash(), &voice.key),
            };
            voice.publish(to, Message::Proposal(forgery.clone()));
            Some(forgery)
        });
    }
}
