//! Watches what one peer accepts, and then offers it another ledger for that slot as sealed history.
//!
//! Each slot has its own victim. The liar keeps its acceptance of the commit and its seal from that victim, so that the
//! slot stays open there while everyone else closes it.

use rand::RngExt;
use rand::seq::IndexedRandom;
use trellis_ledger::{Ledger, PublicKey, Seal};
use trellis_replica::{Envelope, HistoryReply, HistoryRequest, Message, Summary};

use super::forger::empty_ledger_after;
use super::{Liar, Voice};

/// How far ahead it claims to be, so that the victim asks for history at once.
const CLAIMED_LEAD: u64 = 9;

#[derive(Default)]
pub(super) struct HistoryRewriter {
    attack: Option<Attack>,
}

struct Attack {
    slot: u64,
    victim: PublicKey,
    /// Otherwise it strikes at the victim's first statement.
    waits_for_commit: bool,
    forgery: Option<Ledger>,
}

impl HistoryRewriter {
    /// An attack lasts until the victim has moved on, or the others are two slots further.
    fn choose_victim(&mut self, voice: &mut Voice, slot: u64) {
        let is_over = |attack: &Attack| {
            slot > attack
                .slot
                .saturating_add(u64::from(attack.forgery.is_some()))
        };
        if self.attack.as_ref().is_none_or(is_over) {
            self.attack = voice.peers().choose(&mut voice.rng).map(|victim| Attack {
                slot,
                victim: *victim,
                waits_for_commit: voice.rng.random_bool(0.8),
                forgery: None,
            });
        }
    }
}

impl Attack {
    /// Whether `message` would help the victim to close the slot truly.
    fn must_withhold(&self, message: &Message) -> bool {
        match message {
            Message::Statement(said) => {
                said.slot >= self.slot && said.statement.accepted().is_some()
            }
            Message::Closed { header, .. } | Message::Seals { header, .. } => {
                header.sequence >= self.slot
            }
            Message::HistoryReply(_) => self.forgery.is_some(),
            _ => false,
        }
    }

    fn strike_if_ready(&mut self, voice: &mut Voice, said: &Envelope) {
        let is_ready = !self.waits_for_commit || said.statement.accepted().is_some();
        if is_ready && said.slot == self.slot && self.forgery.is_none() {
            self.forgery = voice
                .header_before(self.slot)
                .filter(|parent| parent.sequence + 1 == self.slot)
                .and_then(|parent| empty_ledger_after(voice.network, parent));
            let claim = Summary::bare(self.slot.saturating_add(CLAIMED_LEAD)).into();
            voice.send(&[self.victim], claim);
        }
    }

    fn answer(&self, voice: &Voice, request: &Message) -> Option<Message> {
        let forgery = self.forgery.as_ref()?;
        let header = forgery.header.clone();
        let seals = || vec![Seal::sign(&voice.network, &voice.key, &forgery.header)];
        let reply = match request {
            Message::WantSeals(_) => {
                return Some(Message::Seals {
                    header,
                    seals: seals(),
                });
            }
            Message::HistoryRequest(
                HistoryRequest::Ledgers { .. } | HistoryRequest::Bodies { .. },
            ) => HistoryReply::Ledgers(vec![forgery.clone()]),
            Message::HistoryRequest(_) => HistoryReply::Headers {
                headers: vec![header],
                seals: seals(),
            },
            _ => return None,
        };
        Some(Message::HistoryReply(Box::new(reply)))
    }
}

impl Liar for HistoryRewriter {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Statement(said) = &message
            && said.node == voice.me()
        {
            self.choose_victim(voice, said.slot);
        }
        let mut to = to.to_vec();
        if let Some(attack) = self.attack.as_ref().filter(|it| it.must_withhold(&message)) {
            to.retain(|peer| *peer != attack.victim);
        }
        voice.send(&to, message);
    }

    fn hear(&mut self, voice: &mut Voice, from: PublicKey, message: &Message) {
        let Some(attack) = self.attack.as_mut().filter(|it| it.victim == from) else {
            return;
        };
        match message {
            Message::Statement(said) if said.node == from => attack.strike_if_ready(voice, said),
            request => {
                if let Some(answer) = attack.answer(voice, request) {
                    voice.send(&[from], answer);
                }
            }
        }
    }
}
