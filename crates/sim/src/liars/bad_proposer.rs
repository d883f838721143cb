//! Leads with a wrong close time, a wrong trust map, or a manifest that breaks the rules.

use rand::RngExt;
use trellis_ledger::{Batch, Proposal, PublicKey};
use trellis_replica::Message;

use super::swap::Substitute;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct BadProposer(Substitute);

fn forge(voice: &mut Voice, to: &[PublicKey], own: &Proposal) -> Option<Proposal> {
    let (mut slot, closed_ms) = (
        own.value.slot(),
        voice.header_before(own.value.sequence)?.close_time_ms,
    );
    let (mut close_time_ms, mut manifest) = (own.value.close_time_ms, own.manifest.clone());
    match voice.rng.random_range(0..8) {
        0 => close_time_ms = closed_ms,
        1 => close_time_ms = closed_ms + 1,
        2 => close_time_ms = close_time_ms.saturating_add(voice.rng.random_range(500..3_000)),
        3 => close_time_ms = u64::MAX,
        4 => slot.trust_map = voice.made_up_hash(),
        5 => manifest.extend(own.manifest.first()),
        6 => manifest.reverse(),
        _ => {
            // A batch in a peer's lane, which that peer never signed.
            let mut bytes = trellis_ledger::encode(&voice.batch(Vec::new())?);
            bytes[..32].copy_from_slice(&to.first()?.0);
            let batch: Batch = borsh::from_slice(&bytes).ok()?;
            manifest.extend(voice.refer_to(&batch));
            voice.publish(to, Message::Batch(batch));
        }
    }
    let forgery = Proposal::sign(&voice.key, slot, close_time_ms, manifest);
    voice.publish(to, Message::Proposal(forgery.clone()));
    Some(forgery)
}

impl Liar for BadProposer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        self.0
            .say(voice, to, message, |voice, own| forge(voice, to, own));
    }
}
