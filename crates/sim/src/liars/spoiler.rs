//! Votes as an honest node does, but signs its seals and attestations badly, and passes on no certificate. Its own link
//! vouches for what it sends, so a peer that does not check could close a change of the map and be unable to prove it.

use trellis_ledger::{PublicKey, Seal};
use trellis_replica::Message;
use trellis_scp::Kind;

use super::{Liar, Voice};

pub(super) struct Spoiler;

impl Liar for Spoiler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], mut message: Message) {
        let me = voice.me();
        let spoil = |seal: &mut Seal| seal.signature.0[0] ^= u8::from(seal.signer == me);
        match &mut message {
            Message::Closed { seal, .. } => seal.iter_mut().for_each(spoil),
            Message::Seals { seals, .. } => seals.iter_mut().for_each(spoil),
            Message::EarlySeal { signature, .. } => signature.0[0] ^= 1,
            Message::Statement(said) if said.statement.kind() == Kind::Attest => {
                said.signature.0[0] ^= 1;
            }
            Message::Certificate { .. }
            | Message::Commits(_)
            | Message::Snapshots(_)
            | Message::HistoryReply(_) => return,
            _ => {}
        }
        voice.send(to, message);
    }
}
