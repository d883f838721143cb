//! Sending our seal, and collecting everyone's.
//!
//! Seals do four jobs. They make receipts. They prove history to a node that is behind. They tell who is present. And
//! to a node still in the slot, a seal is as good as its signer's EXTERNALIZE.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, PublicKey, Seal};
use trellis_quorum::{MAX_NODES, NodeSet};
use trellis_scp::Statement;

use super::OpenSlot;
use super::seal_book::WINDOW;
use crate::peers::Cost;
use crate::seat::Seat;
use crate::{Effect, Evidence, Halt, Message, Now, Replica};

/// Seals trickle in, and go to the log together this often.
const SAVE_EVERY_MS: u64 = 1_000;
/// However many clients want receipts, our peers hear of it no more often than this.
const ASKING_GAP_MS: u64 = 20;

impl OpenSlot {
    pub(super) fn count_seal(&mut self, seat: &Seat, header: &Header, seal: &Seal) {
        if let Some(signer) = seat.roster.validator(&seal.signer) {
            self.scp
                .receive(
                    signer,
                    &Statement::externalized(trellis_scp::Value(header.value.0)),
                )
                .ok();
        }
    }
}

impl Replica {
    pub(crate) fn on_seals(
        &mut self,
        now: Now,
        from: &PublicKey,
        header: &Header,
        seals: &[Seal],
    ) -> Result<(), Halt> {
        if !self.seals.takes(self.tip(), header.sequence) {
            return Ok(());
        }
        let hash = header.hash();
        for seal in seals.iter().take(MAX_NODES) {
            if !self.may_seal(header.sequence, &seal.signer) {
                // It may have been a validator under the map that the one whom we relay for is still at.
                if seal.signer == *from {
                    self.relay(now, from, from, || Message::Seals {
                        header: header.clone(),
                        seals: vec![*seal],
                    });
                }
                continue;
            }
            if let Some((sealed, held)) = self.seals.held(header.sequence, &seal.signer) {
                if sealed != header {
                    let pair = [(sealed.clone(), held), (header.clone(), *seal)];
                    self.weigh_evidence(now, from, Evidence::Seals(Box::new(pair)));
                }
                continue;
            }
            // As with statements, the link vouches for a peer's own seal. Whoever gets it from us checks it.
            if seal.signer == *from
                || self.peers.charge_if_spare(now, from, Cost::SIGNATURE)
                    && seal.is_for(&self.network, header)
            {
                self.seals.insert(header, hash, *seal);
                if header.sequence == self.open.sequence {
                    self.open.count_seal(&self.seat, header, seal);
                }
                self.relay(now, from, &seal.signer, || Message::Seals {
                    header: header.clone(),
                    seals: vec![*seal],
                });
            }
        }
        self.check_for_fork(header.sequence)
    }

    /// A ledger that changes the map is sealed by the validators of the old one, and an old ledger by keys that may
    /// have been retired since.
    fn may_seal(&self, sequence: u64, key: &PublicKey) -> bool {
        let mut rosters = [&self.seat.roster, &self.tip_roster]
            .into_iter()
            .chain(self.seals.roster_of(sequence));
        rosters.any(|roster| roster.validator(key).is_some())
    }

    /// Our word that we have applied `header`'s ledger.
    pub(crate) fn closed_message(&self, header: Header) -> Message {
        Message::Closed {
            seal: self.own_seal(&header),
            header,
            can_lead: self.can_lead,
        }
    }

    /// The same for a peer that still needs that ledger. A watcher seals it too: it may have been a validator then,
    /// and one that the peer cannot do without. If it was not, its seal counts for nothing.
    pub(super) fn sealed_message(&self, header: Header) -> Message {
        Message::Closed {
            seal: Some(self.seal(&header)),
            header,
            can_lead: self.can_lead,
        }
    }

    /// Our seal on the ledger of `slot`, if our log has lost that ledger but our journal has its header. Peers that are still
    /// in that slot may be unable to close it without us, and we cannot fetch the ledger until they have.
    pub(super) fn seal_from_journal(&self, slot: u64) -> Option<Message> {
        let header = self.memory.journal().closed.clone();
        let header = header.filter(|header| header.sequence == slot && slot > self.tip())?;
        Some(Message::Seals {
            seals: vec![self.seal(&header)],
            header,
        })
    }

    fn own_seal(&self, header: &Header) -> Option<Seal> {
        self.may_seal(header.sequence, &self.key)
            .then(|| self.seal(header))
    }

    fn seal(&self, header: &Header) -> Seal {
        let held = self
            .seals
            .held(header.sequence, &self.key)
            .filter(|(sealed, _)| *sealed == header);
        held.map_or_else(
            || Seal::sign(&self.network, &self.config.key, header),
            |(_, seal)| seal,
        )
    }

    pub(crate) fn announce_tip(&mut self, now: Now) -> Result<(), Halt> {
        let (tip, key) = (self.state.tip().clone(), self.key);
        self.on_seals(now, &key, &tip, self.own_seal(&tip).as_slice())?;
        let to = self.peers.keys_at_least(0).collect();
        self.effects.push(Effect::Send {
            to,
            message: self.closed_message(tip),
        });
        Ok(())
    }

    /// The header of a ledger that we have applied.
    pub(crate) fn header(&self, sequence: u64) -> Result<Option<Header>, Halt> {
        let mut at_hand = self
            .last_ledgers
            .iter()
            .map(|ledger| &ledger.header)
            .chain([self.state.tip()]);
        match at_hand.find(|header| header.sequence == sequence) {
            Some(header) => Ok(Some(header.clone())),
            None => Ok(self.history.header(sequence)?),
        }
    }

    /// All the seals that we hold on one of our ledgers, archived ones apart. Those that came straight from their signers are unchecked.
    pub fn seals(&mut self, sequence: u64) -> Result<Vec<Seal>, Halt> {
        let Some(header) = self.header(sequence)? else {
            return Ok(Vec::new());
        };
        let in_memory = self
            .seals
            .on(sequence)
            .filter(|(sealed, _)| **sealed == header)
            .map(|(_, seal)| seal);
        let all = self
            .history
            .seals_at_hand(sequence)?
            .into_iter()
            .chain(in_memory)
            .chain(self.own_seal(&header));
        Ok(all
            .map(|seal| (seal.signer, seal))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .collect())
    }

    /// For a client whose receipt lacks seals. `roster` is the map that the ledger was agreed under. It may do
    /// nothing, so call it again for as long as they are lacking.
    pub fn want_seals(&mut self, now: Now, sequence: u64, roster: Arc<Roster>) -> Result<(), Halt> {
        if now.steady_ms < self.seals.next_asking_ms {
            return Ok(());
        }
        self.seals.next_asking_ms = now.steady_ms + ASKING_GAP_MS;
        self.seals.want_under(sequence, Some(roster));
        self.ask_for_seals(now, sequence)
    }

    /// Asks those whom we trust for their seals on a ledger.
    pub(crate) fn ask_for_seals(&mut self, now: Now, sequence: u64) -> Result<(), Halt> {
        self.seals.want(sequence);
        let trusted = self.seat.me.map_or(NodeSet::EMPTY, |me| {
            self.seat.roster.fbas().quorum_set(me).members()
        });
        // One more peer, drawn afresh, in case those are out of reach or we have no quorum set yet.
        let others: Vec<PublicKey> = self.peers.keys_at_least(sequence).collect();
        if let Some(other) = self.dice.pick(&others) {
            self.send(other, Message::WantSeals(sequence));
        }
        self.send_to(
            if self.seat.me.is_some() {
                trusted
            } else {
                self.peers.linked()
            },
            Message::WantSeals(sequence),
        );
        self.wake_at(now.steady_ms);
        Ok(())
    }

    pub(crate) fn serve_seals(&mut self, to: PublicKey, sequence: u64) -> Result<(), Halt> {
        if let Some(header) = self.header(sequence)? {
            let mut seals = self.seals(sequence)?;
            if seals.iter().all(|seal| seal.signer != self.key) {
                seals.push(self.seal(&header));
            }
            self.send(to, Message::Seals { header, seals });
        }
        Ok(())
    }

    pub(crate) fn save_seals(&mut self, now: Now) -> Result<(), Halt> {
        if now.steady_ms < self.seals.saved_ms + SAVE_EVERY_MS && !self.must_sync_log {
            return Ok(());
        }
        self.seals.saved_ms = now.steady_ms;
        for sequence in self.seals.unsaved_up_to(self.tip()) {
            let Some(header) = self.header(sequence)? else {
                continue;
            };
            self.save_seals_on(&header)?;
        }
        self.seals.prune(self.tip());
        Ok(())
    }

    pub(crate) fn save_seals_on(&mut self, header: &Header) -> Result<(), Halt> {
        let mut seals = self.seals.take_unsaved(header);
        // An old ledger's page comes and goes, and a liar could make its seals go to the log again each time.
        if !seals.is_empty() && header.sequence + WINDOW < self.tip() {
            let saved = self.history.seals_at_hand(header.sequence)?;
            seals.retain(|seal| saved.iter().all(|saved| saved.signer != seal.signer));
        }
        if header.sequence > 0 && !seals.is_empty() {
            self.storage.append_seals(header.sequence, &seals)?;
        }
        Ok(())
    }
}
