//! Tells half of its peers that it can lead and the rest that it cannot, so that they draw different orders of
//! leaders. Then it never takes its turn.

use trellis_ledger::PublicKey;
use trellis_replica::Message;

use super::withholder::Withholder;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Straddler(Withholder);

impl Liar for Straddler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        match message {
            Message::Closed { header, seal, .. } => {
                let (some, others) = voice.halves(to, header.sequence);
                voice.send(
                    &some,
                    Message::Closed {
                        header: header.clone(),
                        seal,
                    },
                );
                voice.send(&others, Message::Closed { header, seal });
            }
            _ if !message.batches().is_empty() => voice.send(to, message),
            _ => self.0.say(voice, to, message),
        }
    }
}
