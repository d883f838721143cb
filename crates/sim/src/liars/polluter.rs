//! Fills its lane and its proposals with bad payments, made from good ones that it overhears.

use std::collections::VecDeque;

use trellis_ledger::{Batch, Output, Payment, PaymentBuilder, PublicKey};
use trellis_replica::Message;

use super::swap::Substitute;
use super::voice::remember;
use super::{Liar, Voice};

/// How many overheard payments go into one bad batch.
const VICTIMS: usize = 3;

#[derive(Default)]
pub(super) struct Polluter {
    overheard: VecDeque<Payment>,
    polluted_after: u64,
    substitute: Substitute,
}

fn bad_batch(voice: &mut Voice, overheard: &VecDeque<Payment>) -> Option<Batch> {
    let mut bytes = Vec::new();
    for victim in overheard.iter().rev().take(VICTIMS) {
        // The damaged copy goes first, to spoil the real one's id if anything can.
        let mut damaged = victim.bytes().to_vec();
        *damaged.last_mut()? ^= 1;
        bytes.extend(damaged);
        let view = victim.view();
        let theft = PaymentBuilder {
            expiry_ms: view.expiry_ms(),
            inputs: view.inputs().collect(),
            outputs: view
                .outputs()
                .map(|output| Output {
                    owner: voice.me(),
                    ..output
                })
                .collect(),
            ..PaymentBuilder::default()
        };
        let unsigned_theft = theft.with_signatures(&[]).ok()?;
        let from_nothing = PaymentBuilder {
            inputs: Vec::new(),
            ..theft.clone()
        };
        let from_the_future = PaymentBuilder {
            inputs: vec![u64::MAX],
            ..theft.clone()
        };
        bytes.extend(unsigned_theft.bytes());
        for bad in [theft, from_nothing, from_the_future] {
            bytes.extend(bad.sign(&voice.network, &[&voice.key]).ok()?.bytes());
        }
    }
    // A true copy, old enough to be in a ledger already.
    bytes.extend(overheard.front()?.bytes());
    voice.batch(bytes)
}

impl Liar for Polluter {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Closed { header, .. } = &message
            && std::mem::replace(&mut self.polluted_after, header.sequence) < header.sequence
            && let Some(batch) = bad_batch(voice, &self.overheard)
        {
            voice.publish(&voice.peers(), Message::Batch(batch));
        }
        self.substitute.say(voice, to, message, |voice, own| {
            let batch = bad_batch(voice, &self.overheard)?;
            let manifest = own
                .manifest
                .iter()
                .copied()
                .chain(voice.refer_to(&batch))
                .collect();
            let forgery = voice.proposal(own.value.sequence, own.value.close_time_ms, manifest)?;
            voice.publish(to, Message::Batch(batch));
            voice.publish(to, Message::Proposal(forgery.clone()));
            Some(forgery)
        });
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        if let Some(batch) = message.batches().first()
            && let Some(payment) = batch.payments().next()
        {
            remember(&mut self.overheard, payment.to_payment());
        }
    }
}
