//! Hands its own firm's validators thefts that they cannot judge yet, since their inputs are the next outputs to be made.
//! A validator takes such a payment on from a colleague, so a watcher's key is enough for this lie.

use trellis_ledger::{Header, Output, Payment, PaymentBuilder, PublicKey};
use trellis_replica::Message;

use super::{Liar, Voice};

/// Enough to reach past the outputs that a validator has made since.
const THEFTS_A_LEDGER: u64 = 6;
/// No drawn charter gives a payment less.
const LIFE_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Thief {
    stole_after: u64,
}

impl Liar for Thief {
    fn hear(&mut self, voice: &mut Voice, _from: PublicKey, message: &Message) {
        if let Message::Closed { header, .. } = message
            && header.sequence > self.stole_after
        {
            self.stole_after = header.sequence;
            let thefts = (0..THEFTS_A_LEDGER).filter_map(|place| theft(voice, header, place));
            let thefts = Message::Handoff(thefts.collect());
            voice.send(&sibling_validators(voice), thefts);
        }
    }
}

fn theft(voice: &Voice, tip: &Header, place: u64) -> Option<Payment> {
    let draft = PaymentBuilder {
        expiry_ms: tip.close_time_ms.checked_add(LIFE_MS)?,
        inputs: vec![tip.output_count.checked_add(place)?],
        outputs: vec![Output {
            owner: voice.me(),
            asset: 0,
            amount: 1 << 50,
        }],
        ..PaymentBuilder::default()
    };
    draft.sign(&voice.network, &[&voice.key]).ok()
}

fn sibling_validators(voice: &Voice) -> Vec<PublicKey> {
    let (roster, me) = (voice.roster(), voice.me());
    let Some(own) = roster.id(&me) else {
        return Vec::new();
    };
    let siblings = roster.nodes_of(roster.firm_index(own)) & roster.validators();
    let keys = siblings.iter().map(|node| roster.key(node));
    keys.filter(|key| *key != me).collect()
}
