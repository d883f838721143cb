//! Sends, with each statement, many stale and far-future ones, and asks for things that never were.

use std::collections::VecDeque;

use rand::RngExt;
use trellis_ledger::{MAX_WINDOW, PublicKey};
use trellis_replica::{HistoryRequest, Message, Ping, Position, SlotSummary, Summary};

use super::swap::exchanged;
use super::voice::remember;
use super::{Liar, Voice};

/// The dearest summary to answer: every slot from `slot` on is late, nothing is held, and none of `unheard` is heard.
pub fn ask_for_everything(slot: u64, unheard: &[PublicKey]) -> Message {
    let slots = vec![SlotSummary::new(true, Default::default()); MAX_WINDOW as usize];
    Summary::new(slot, unheard, &[], slots).into()
}

#[derive(Default)]
pub(super) struct Flooder {
    /// Old statements, its own and others'.
    stale: VecDeque<Message>,
    /// The replica's last statement to draw a flood. Resending draws none, or two flooders would feed each other.
    flooded: Option<Position>,
}

impl Liar for Flooder {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Statement(said) = &message
            && said.node == voice.me()
            && Some(said.position()) > self.flooded
        {
            self.flooded = Some(said.position());
            let (peers, far) = (voice.peers(), voice.rng.random_range(2..1_000_000));
            let made_up = voice.made_up_hash();
            let first = said
                .statement
                .value()
                .unwrap_or(trellis_scp::Value(made_up.0));
            let statement = exchanged(&said.statement, first, trellis_scp::Value(made_up.0));
            let slots = [
                0,
                said.slot.saturating_sub(1),
                said.slot.saturating_add(1),
                said.slot.saturating_add(2),
                said.slot.saturating_add(far),
                u64::MAX,
            ];
            let mut flood =
                Vec::from(slots.map(|slot| voice.statement(slot, far as u32, statement)));
            flood.extend(self.stale.iter().step_by(8).cloned());
            flood.extend([
                ask_for_everything(slots[far as usize % slots.len()], &peers),
                Message::WantProposal(made_up),
                Message::WantBatches(vec![made_up]),
                Message::WantSeals(u64::MAX),
                Message::Pong {
                    ping: Ping {
                        sent_ms: u64::MAX,
                        tag: [0; 8],
                    },
                    answered_ms: far,
                },
                Message::Due(said.slot.saturating_add(1)),
                Message::WantSeal(said.slot),
                Message::HistoryRequest(HistoryRequest::Headers { from: u64::MAX }),
                Message::HistoryRequest(HistoryRequest::Ledgers {
                    from: u64::MAX,
                    count: u32::MAX,
                }),
            ]);
            flood
                .into_iter()
                .for_each(|message| voice.send(&peers, message));
        }
        voice.send(to, message);
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        if let Message::Statement(_) = message {
            remember(&mut self.stale, message.clone());
        }
    }
}
