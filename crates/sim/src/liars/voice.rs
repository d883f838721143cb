//! What every liar has at hand: its key, a seeded RNG, a short memory, and a way to speak.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_ledger::trust::{Notice, Roster};
use trellis_ledger::{
    Batch, BatchRef, Domain, Hash, Header, Proposal, PublicKey, SecretKey, SlotId,
};
use trellis_replica::{Envelope, Message, Outline};
use trellis_scp::Statement;

/// How many headers, and how many forgeries, a liar remembers.
const MEMORY: usize = 64;
/// How many batches it remembers, to fill in its own outlines.
const KNOWN_BATCHES: usize = 4_096;
const HALVES: Domain = Domain::new("trellis-lab/halves");

#[derive(Clone, Debug)]
pub struct Outgoing {
    pub to: Vec<PublicKey>,
    pub message: Message,
}

pub struct Voice {
    pub network: Hash,
    pub key: SecretKey,
    pub rng: ChaCha8Rng,
    roster: Arc<Roster>,
    peers: BTreeSet<PublicKey>,
    headers: VecDeque<Header>,
    /// The highest batch number seen in any lane. Numbers follow the clock, so one above it is fresh.
    batch_number: u64,
    /// Forged proposals and batches, which the replica knows nothing of and so cannot serve.
    published: VecDeque<Message>,
    known_batches: VecDeque<BatchRef>,
    outgoing: Vec<Outgoing>,
}

impl Voice {
    pub(super) fn new(network: Hash, roster: Arc<Roster>, key: SecretKey, seed: u64) -> Voice {
        Voice {
            network,
            key,
            rng: ChaCha8Rng::seed_from_u64(seed),
            roster,
            peers: BTreeSet::new(),
            headers: VecDeque::new(),
            batch_number: 0,
            published: VecDeque::new(),
            known_batches: VecDeque::new(),
            outgoing: Vec::new(),
        }
    }

    /// Half of the proposals that it sends to several nodes go as outlines.
    pub fn send(&mut self, to: &[PublicKey], message: Message) {
        let message = match message {
            Message::Proposal(it) if to.len() > 1 && it.value.hash().0[0] < 128 => {
                Message::Outline(Outline::of(&it))
            }
            other => other,
        };
        if !to.is_empty() {
            self.outgoing.push(Outgoing {
                to: to.to_vec(),
                message,
            });
        }
    }

    /// Sends a forged proposal or batch, and from now on serves it to whoever asks.
    pub fn publish(&mut self, to: &[PublicKey], forgery: Message) {
        remember(&mut self.published, forgery.clone());
        self.send(to, forgery);
    }

    pub fn me(&self) -> PublicKey {
        self.key.public()
    }

    /// The map that was in force when it began to lie.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Everyone that it has spoken with.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.peers.iter().copied().collect()
    }

    /// Divides `peers` in two, the same way each time for one `occasion`.
    pub fn halves(&self, peers: &[PublicKey], occasion: u64) -> (Vec<PublicKey>, Vec<PublicKey>) {
        peers
            .iter()
            .partition(|peer| HALVES.hash_of(&(peer, occasion)).0[0].is_multiple_of(2))
    }

    pub fn statement(&self, slot: u64, serial: u32, statement: Statement) -> Message {
        Message::Statement(Envelope::sign(
            &self.network,
            &self.key,
            slot,
            serial,
            statement,
        ))
    }

    /// `statement` in the place of `said`, under its own key.
    pub fn instead_of(&self, said: &Envelope, statement: Statement) -> Message {
        Message::Statement(Envelope::sign_at(
            &self.network,
            &self.key,
            said.slot,
            said.position(),
            statement,
        ))
    }

    /// The last header before `slot` that the replica has announced.
    pub fn header_before(&self, slot: u64) -> Option<&Header> {
        self.headers
            .iter()
            .filter(|header| header.sequence < slot)
            .max_by_key(|header| header.sequence)
    }

    pub fn proposal(
        &self,
        sequence: u64,
        close_time_ms: u64,
        manifest: Vec<BatchRef>,
    ) -> Option<Proposal> {
        let slot = SlotId {
            sequence,
            ..SlotId::after(self.network, self.header_before(sequence)?)
        };
        Some(Proposal::sign(&self.key, slot, close_time_ms, manifest))
    }

    /// How a manifest names `batch`, if the lanes are still numbered as they were when it began to lie.
    pub fn refer_to(&self, batch: &Batch) -> Option<BatchRef> {
        let lane = self.roster.id(&batch.lane())?.0;
        Some(BatchRef {
            lane,
            number: batch.number(),
            hash: batch.hash(),
        })
    }

    /// A batch for its own lane, numbered above all before it.
    pub fn batch(&mut self, payments: Vec<u8>) -> Option<Batch> {
        self.batch_with(Vec::new(), payments)
    }

    pub fn batch_with(&mut self, notices: Vec<Notice>, payments: Vec<u8>) -> Option<Batch> {
        self.batch_number = self.batch_number.checked_add(1)?;
        Batch::sign(
            &self.network,
            &self.key,
            self.batch_number,
            notices,
            payments,
        )
        .ok()
    }

    pub fn made_up_hash(&mut self) -> Hash {
        Hash(self.rng.random())
    }

    /// Turns its replica's outline back into the proposal, which is what liars work on.
    pub(super) fn spelled_out(&self, message: Message) -> Message {
        let Message::Outline(outline) = &message else {
            return message;
        };
        let known = self.known_batches.iter().map(|it| (it.hash, || Some(*it)));
        let proposal = outline.fill_in(known).ok().filter(Proposal::is_whole);
        proposal.map_or(message, Message::Proposal)
    }

    fn notice_batches(&mut self, message: &Message) {
        for batch in message.batches() {
            self.batch_number = self.batch_number.max(batch.number());
            if self.known_batches.len() == KNOWN_BATCHES {
                self.known_batches.pop_front();
            }
            self.known_batches.extend(self.refer_to(batch));
        }
    }

    pub(super) fn notice_said(&mut self, to: &[PublicKey], message: &Message) {
        self.peers.extend(to);
        match message {
            Message::Closed { header, .. } if self.headers.back() != Some(header) => {
                remember(&mut self.headers, header.clone());
            }
            _ => self.notice_batches(message),
        }
    }

    pub(super) fn notice_heard(&mut self, from: PublicKey, message: &Message) {
        self.peers.insert(from);
        self.notice_batches(message);
        let wanted = self
            .published
            .iter()
            .filter(|forgery| match (message, forgery) {
                (Message::WantProposal(hash), Message::Proposal(proposal)) => {
                    proposal.value.hash() == *hash
                }
                (Message::WantBatches(hashes), Message::Batch(batch)) => {
                    hashes.contains(&batch.hash())
                }
                (Message::WantOutlined(ids), Message::Batch(batch)) => ids.contains(&batch.hash()),
                _ => false,
            });
        self.outgoing.extend(wanted.map(|forgery| Outgoing {
            to: vec![from],
            message: forgery.clone(),
        }));
    }

    pub(super) fn take_outgoing(&mut self) -> Vec<Outgoing> {
        std::mem::take(&mut self.outgoing)
    }
}

pub(super) fn remember<T>(memory: &mut VecDeque<T>, item: T) {
    if memory.len() == MEMORY {
        memory.pop_front();
    }
    memory.push_back(item);
}
