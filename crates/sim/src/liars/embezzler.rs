//! Opens an account as its firm's admin, and fills its lane with actions that no honest node would pass on: malformed and
//! oversized appends, moves out of others' accounts, others' appends under its own key, transfers as if they were
//! payments, and copies.

use std::collections::VecDeque;

use rand::RngExt;
use trellis_ledger::accounts::{Append, Move, Payee, Step, Terms};
use trellis_ledger::{Hash, Payment, PaymentBuilder, PublicKey};
use trellis_replica::Message;

use super::voice::remember;
use super::{Liar, Voice};
use crate::keys::admin_keys;
use crate::rng::SeededRng;
use crate::writers::{Writer, junk_action, transfers_of};

/// No drawn charter gives a payment less.
const LIFE_MS: u64 = 5_000;
/// After that the run would only grow. Its appends name all before them, and can name 256.
const MOST_LEDGERS: u32 = 100;
const LEDGERS_WITH_LARGE_JUNK: u32 = 10;

#[derive(Default)]
pub(super) struct Embezzler {
    writer: Option<Writer>,
    overheard: VecDeque<Payment>,
    acted_after: u64,
    ledgers: u32,
}

impl Embezzler {
    fn actions(&mut self, voice: &mut Voice, expiry_ms: u64) -> Option<Vec<Payment>> {
        let (rng, network) = (&mut SeededRng::new(voice.rng.random()), voice.network);
        let node = voice.roster().id(&voice.me())?;
        let (firm, name) = (voice.roster().firm(node), format!("liar-{}", node.0));
        let writer =
            (self.writer).get_or_insert_with(|| Writer::new(network, &firm.name, 0, &name));
        let mut actions = vec![writer.opening(&admin_keys(firm).0, expiry_ms)];
        if let Some(victim) = self.overheard.back() {
            let (view, me) = (victim.view(), writer.address);
            let transfers = Vec::from_iter(transfers_of(&network, victim).into_iter().take(4));
            let ids = transfers.iter().map(|it| it.view().id(&network));
            let theft = theft(me, view.account()?, ids, expiry_ms);
            actions.extend(transfers);
            let stolen = PaymentBuilder {
                expiry_ms,
                action: view.action(),
                ..PaymentBuilder::default()
            };
            actions.extend(stolen.sign(&network, &[&writer.key()]));
            actions.push(writer.append(theft, expiry_ms));
        }
        let signer = (&network, &writer.key(), writer.address);
        let (append, is_early) = (
            writer.placed(Append::default()),
            self.ledgers < LEDGERS_WITH_LARGE_JUNK,
        );
        actions.extend(self.overheard.front().cloned());
        let junk = junk_action(rng, signer, append, expiry_ms, is_early);
        writer.adopt(&junk);
        actions.push(junk);
        Some(actions)
    }
}

/// It tries to take the victim's money, and meddles with the victim's `transfers`.
fn theft(
    me: PublicKey,
    victim: PublicKey,
    transfers: impl Iterator<Item = Hash>,
    expiry_ms: u64,
) -> Vec<Step> {
    let moves = vec![Move {
        from: victim,
        to: Payee::Account(me),
        asset: 0,
        amount: 1,
    }];
    let mut steps = vec![Step::Initiate(Terms {
        moves,
        expiry_ms,
        reference: Vec::new(),
    })];
    for transfer in transfers {
        steps.push(Step::Authorize {
            transfer,
            initiator: victim,
            expiry_ms,
        });
        steps.push(Step::Cancel { transfer });
    }
    steps
}

impl Liar for Embezzler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Closed { header, .. } = &message
            && std::mem::replace(&mut self.acted_after, header.sequence) < header.sequence
            && self.ledgers < MOST_LEDGERS
            && let Some(actions) = self.actions(voice, header.close_time_ms + LIFE_MS)
            && let Some(batch) =
                voice.batch(actions.iter().flat_map(Payment::bytes).copied().collect())
        {
            self.ledgers += 1;
            voice.publish(&voice.peers(), Message::Batch(batch));
        }
        voice.send(to, message);
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        let payments = message.batches().iter().flat_map(|it| it.payments());
        for append in payments.filter(|it| it.bytes().len() < 2_000 && it.append().is_some()) {
            remember(&mut self.overheard, append.to_payment());
        }
    }
}
