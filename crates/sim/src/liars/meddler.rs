//! Endorses every trust edit that it hears of, unchecked, and puts replayed and forged ones in its lane.

use std::collections::VecDeque;

use rand::seq::IteratorRandom;
use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Change, Edit, NamedQuorumSet, Notice, SignedEdit};
use trellis_replica::Message;

use super::voice::remember;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Meddler {
    overheard: VecDeque<SignedEdit>,
    meddled_after: u64,
}

impl Meddler {
    fn overhear(&mut self, message: &Message) {
        for notice in message.batches().iter().flat_map(|batch| batch.notices()) {
            match notice {
                Notice::Edit(signed) if !self.overheard.contains(signed) => {
                    remember(&mut self.overheard, *signed.clone())
                }
                _ => {}
            }
        }
    }
}

impl Liar for Meddler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        self.overhear(&message);
        if let Message::Closed { header, .. } = &message
            && std::mem::replace(&mut self.meddled_after, header.sequence) < header.sequence
            && let Some(old) = self.overheard.iter().choose(&mut voice.rng)
        {
            let change = Change::Trust(NamedQuorumSet::of_firms(1, [&old.edit.firm]));
            let forged = SignedEdit {
                edit: Edit {
                    serial: u64::MAX,
                    change,
                    ..old.edit.clone()
                },
                ..old.clone()
            };
            let endorse = |signed: &SignedEdit| Notice::Endorsement {
                edit: signed.edit.id(),
                map: header.trust_map,
            };
            let mut notices: Vec<Notice> = self
                .overheard
                .iter()
                .chain([&forged])
                .map(endorse)
                .collect();
            notices.extend([old.clone(), forged].map(|signed| Notice::Edit(signed.into())));
            if let Some(batch) = voice.batch_with(notices, Vec::new()) {
                voice.publish(&voice.peers(), Message::Batch(batch));
            }
        }
        voice.send(to, message);
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        self.overhear(message);
    }
}
