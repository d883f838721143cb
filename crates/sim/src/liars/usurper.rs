//! Offers a node that is far behind a snapshot of its own making, and changes of the map under which its word would do.
//!
//! The changes make both its own firm and the victim's trust it alone. They bear its own seal, and its signature under
//! every other validator's name too. So they pass if either the seals or their number go unchecked.

use trellis_ledger::snapshot::SealedSnapshot;
use trellis_ledger::trust::{Change, Edit, MapChange, NamedQuorumSet};
use trellis_ledger::{Header, PublicKey, Seal};
use trellis_replica::{HistoryReply, Message};

use super::{Liar, Voice};

/// Further than any run goes.
const FAR_AHEAD: u64 = 1_000_000;

pub(super) struct Usurper;

impl Liar for Usurper {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], mut message: Message) {
        let changes = || own_changes(voice, to.first()?);
        match &mut message {
            Message::Snapshots(offer) => {
                offer.snapshots.truncate(1);
                if let Some(last) = changes().and_then(|mut changes| changes.pop()) {
                    for sealed in &mut offer.snapshots {
                        let mut forgery = sealed.snapshot.clone();
                        forgery.header = last.header.clone();
                        forgery.header.sequence += 1;
                        *sealed = SealedSnapshot::sign(&voice.network, &voice.key, forgery);
                    }
                }
            }
            Message::HistoryReply(reply) if matches!(**reply, HistoryReply::MapChanges(_)) => {
                **reply = HistoryReply::MapChanges(changes().unwrap_or_default());
            }
            _ => {}
        }
        voice.send(to, message);
    }
}

/// They lead on from the map that was in force when it began to lie.
fn own_changes(voice: &Voice, victim: &PublicKey) -> Option<Vec<MapChange>> {
    let roster = voice.roster();
    let firm_of = |key| Some(roster.firm(roster.id(key)?).name.clone());
    let me = voice.me();
    let (own_firm, mut map) = (firm_of(&me)?, roster.map().clone());
    let mut changes = Vec::new();
    for (sequence, firm) in (FAR_AHEAD..).zip([own_firm.clone(), firm_of(victim)?]) {
        let edit = Edit {
            network: voice.network,
            firm,
            serial: u64::MAX,
            expiry_ms: u64::MAX,
            follows: None,
            change: Change::Trust(NamedQuorumSet::of_firms(1, [&own_firm])),
        };
        map = edit.applied_to(&map).ok()?;
        // Its replica moves on between the offer and the changes, but only these two fields must stay the same.
        let header = Header {
            sequence,
            trust_map: map.hash(),
            ..voice.header_before(u64::MAX)?.clone()
        };
        let own = Seal::sign(&voice.network, &voice.key, &header);
        let under_the_name_of = |node| Seal {
            signer: roster.key(node),
            ..own
        };
        let seals = roster.validators().iter().map(under_the_name_of).collect();
        changes.push(MapChange {
            header,
            edit,
            seals,
            commits: Vec::new(),
        });
    }
    Some(changes)
}
