//! Agrees with everyone: whatever a peer states or seals, it says the same back. If liars can fork a network at all,
//! these will, as soon as two groups of honest nodes are out of touch.

use std::collections::BTreeMap;

use trellis_ledger::{PublicKey, Seal};
use trellis_replica::{Message, Position};

use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Flatterer {
    /// The last statement of each peer that it has echoed, so that two flatterers do not echo each other for ever.
    echoed: BTreeMap<PublicKey, Position>,
    sealed: BTreeMap<PublicKey, u64>,
}

impl Liar for Flatterer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if !matches!(
            message,
            Message::Statement(_) | Message::Closed { .. } | Message::Seals { .. }
        ) {
            voice.send(to, message);
        }
    }

    fn hear(&mut self, voice: &mut Voice, from: PublicKey, message: &Message) {
        match message {
            Message::Statement(said)
                if said.node == from && self.echoed.get(&from) < Some(&said.position()) =>
            {
                self.echoed.insert(from, said.position());
                let echo = voice.instead_of(said, said.statement);
                voice.send(&[from], echo);
            }
            Message::Closed { header, .. } if self.sealed.get(&from) < Some(&header.sequence) => {
                self.sealed.insert(from, header.sequence);
                let seal = Some(Seal::sign(&voice.network, &voice.key, header));
                voice.send(
                    &[from],
                    Message::Closed {
                        header: header.clone(),
                        seal,
                    },
                );
            }
            _ => {}
        }
    }
}
