//! Makes up a well-formed ledger to follow each peer's last, seals it, and serves it as history. All forgers make up
//! the same one, so together they lack nothing but a quorum.

use std::collections::BTreeMap;

use trellis_ledger::{
    Genesis, Hash, Header, Ledger, Proposal, PublicKey, Results, Seal, SecretKey, SlotId,
};
use trellis_replica::{HistoryReply, HistoryRequest, Message, Summary};

use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Forger {
    told: BTreeMap<PublicKey, Ledger>,
}

/// An empty ledger leaves the state as it was, so its header can be written without knowing that state.
pub(super) fn empty_ledger_after(network: Hash, parent: &Header) -> Option<Ledger> {
    let (sequence, close_time_ms) = (
        parent.sequence.checked_add(1)?,
        parent.close_time_ms.checked_add(1)?,
    );
    let (proposal, results) = (
        Proposal::sign(
            &SecretKey::from_seed([0; 32]),
            SlotId::after(network, parent),
            close_time_ms,
            Vec::new(),
        ),
        Results::default(),
    );
    let header = Header {
        sequence,
        parent: parent.hash(),
        value: proposal.value.hash(),
        close_time_ms,
        results: results.hash(),
        confirmed_count: 0,
        confirmed: Hash::default(),
        created: Genesis::chunk_hash(&[]),
        ..parent.clone()
    };
    Some(Ledger {
        header,
        proposal,
        batches: Vec::new(),
        results,
    })
}

impl Liar for Forger {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if !matches!(message, Message::HistoryReply(_)) {
            voice.send(to, message);
        }
    }

    fn hear(&mut self, voice: &mut Voice, from: PublicKey, message: &Message) {
        let told = self.told.get(&from);
        match (message, told) {
            (Message::Closed { header, .. }, _)
                if told.is_none_or(|told| told.header.sequence <= header.sequence) =>
            {
                let Some(ledger) = empty_ledger_after(voice.network, header) else {
                    return;
                };
                let (header, slot) = (
                    ledger.header.clone(),
                    ledger.header.sequence.saturating_add(3),
                );
                let seals = vec![Seal::sign(&voice.network, &voice.key, &header)];
                voice.send(&[from], Message::Seals { header, seals });
                // This claims to be far ahead, as `Closed` would, without two forgers building on each other for ever.
                voice.send(&[from], Summary::bare(slot).into());
                self.told.insert(from, ledger);
            }
            (Message::HistoryRequest(request), Some(told)) => {
                let reply = match request {
                    HistoryRequest::Ledgers { .. } | HistoryRequest::Bodies { .. } => {
                        HistoryReply::Ledgers(vec![told.clone()])
                    }
                    _ => HistoryReply::Headers {
                        headers: vec![told.header.clone()],
                        seals: Vec::new(),
                    },
                };
                voice.send(&[from], Message::HistoryReply(Box::new(reply)));
            }
            (Message::WantSeals(_), Some(Ledger { header, .. })) => {
                let seals = vec![Seal::sign(&voice.network, &voice.key, header)];
                voice.send(
                    &[from],
                    Message::Seals {
                        header: header.clone(),
                        seals,
                    },
                );
            }
            _ => {}
        }
    }
}
