//! Proposes what it never supplies, and lets its own batches reach a few peers at most.

use rand::RngExt;
use trellis_ledger::PublicKey;
use trellis_replica::Message;

use super::swap::Substitute;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Withholder(Substitute);

impl Liar for Withholder {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Some(batch) = message.batches().first() {
            // Whoever does get the batch may list it when it leads, and everyone else must then fetch it.
            let (favoured, _) = voice.halves(to, batch.number());
            return voice.send(&favoured[..favoured.len().min(2)], message);
        }
        self.0.say(voice, to, message, |voice, own| {
            let mut manifest = own.manifest.clone();
            let never_sent = voice.batch(Vec::new())?;
            manifest.extend(voice.refer_to(&never_sent));
            let forgery = voice.proposal(own.value.sequence, own.value.close_time_ms, manifest)?;
            if voice.rng.random_bool(0.5) {
                voice.publish(to, Message::Proposal(forgery.clone()));
            }
            Some(forgery)
        });
    }
}
