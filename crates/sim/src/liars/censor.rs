//! Leads on time, and lists the batches of no lane but its own.

use trellis_ledger::{Proposal, PublicKey};
use trellis_replica::Message;

use super::swap::Substitute;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Censor(Substitute);

impl Liar for Censor {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        self.0.say(voice, to, message, |voice, own| {
            let empty = voice.batch(Vec::new())?;
            let lane = voice.refer_to(&empty)?.lane;
            let mut manifest = own.manifest.clone();
            manifest.retain(|entry| entry.lane == lane);
            let value = &own.value;
            let (slot, advice) = (value.slot(), value.advice.clone());
            let forgery =
                Proposal::sign_with_advice(&voice.key, slot, value.close_time_ms, advice, manifest);
            voice.publish(to, Message::Proposal(forgery.clone()));
            Some(forgery)
        });
    }
}
