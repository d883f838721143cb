//! Everything that one node can say to another. Links are authenticated, so the sender is always known.
//!
//! Any message may be lost, repeated or overtaken. That costs time, and nothing else.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::snapshot::SealedSnapshot;
use trellis_ledger::trust::SignedEdit;
use trellis_ledger::{
    Batch, Commit, Domain, Hash, Header, Payment, Proposal, PublicKey, Seal, SecretKey, Signature,
};
use trellis_scp::Certificate;

pub(crate) use crate::wire::acknowledgement::ShortHash;
use crate::{
    Acknowledgement, Envelope, HistoryReply, HistoryRequest, Outline, Pledge, RecoveryResponse,
    ShortIds, Summary,
};

/// Only nodes with the same one can link, so raising it would stop a running network. A new version of the protocol
/// instead adds kinds of message at the end of [`Message`], and sends them only once that version is in force.
pub const WIRE_VERSION: u16 = 13;

/// The most batches that one [`Message::WantBatches`] is answered with.
pub(crate) const MAX_WANTED_BATCHES: usize = 32;

/// The most batches in one [`Message::Forwarded`].
pub(crate) const MAX_FORWARDED_BATCHES: usize = 32;

/// The most snapshots of one [`SnapshotOffer`] that count.
pub(crate) const MAX_OFFERED_SNAPSHOTS: usize = 2;

pub(crate) fn short_hash(batch: &Hash) -> ShortHash {
    batch.0.as_chunks().0[0]
}

/// Measures the round trip, and the difference between two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    /// By the sender's wall clock.
    pub sent_ms: u64,
    /// Only the sender can work it out. So a peer cannot answer a ping before it arrives, and seem nearer than it is.
    pub tag: [u8; 8],
}

impl Ping {
    pub(crate) fn new(secret: &[u8; 32], sent_ms: u64) -> Ping {
        let hash = Domain::new("trellis/ping").hash_parts(&[secret, &sent_ms.to_le_bytes()]);
        let tag = hash.0.as_chunks().0[0];
        Ping { sent_ms, tag }
    }
}

/// Messages of one channel never wait behind those of a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    Votes,
    Lanes,
    History,
}

impl Channel {
    pub const ALL: [Channel; 3] = [Channel::Votes, Channel::Lanes, Channel::History];

    /// No honest message on this channel is longer.
    pub const fn max_message_bytes(self) -> usize {
        match self {
            Channel::Votes | Channel::Lanes => 512 << 10,
            Channel::History => 52 << 20,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own statement, or one that it relays.
    Statement(Envelope),
    Proposal(Proposal),
    /// A quorum's statements in `slot`, from anyone who holds them.
    Certificate {
        slot: u64,
        certificate: Certificate,
    },
    /// What the sender holds in its open slots, for the receiver to send what it lacks.
    Summary(Summary),
    /// The sender has applied this ledger. A watcher seals it only when asked.
    Closed {
        header: Header,
        seal: Option<Seal>,
    },
    /// Seals that were asked for, or are relayed.
    Seals {
        header: Header,
        seals: Vec<Seal>,
    },
    /// `to` does not hear the receiver, so for a few seconds the sender passes on what the receiver says.
    Carrying {
        to: PublicKey,
        /// As in the summary of `to`.
        is_late: bool,
    },
    WantProposal(Hash),
    WantBatches(Vec<Hash>),
    /// Asks for all the seals that the receiver holds on a ledger.
    WantSeals(u64),
    /// Asks for the receiver's own alone.
    WantSeal(u64),
    /// To a slot's first leader, whose proposal is late. It may be resting, unaware of payments that the sender holds.
    Due(u64),
    /// `requester` has just started. The receiver responds, and passes the request on to `unreached`. If that names
    /// the requester too, those pass it further.
    RecoveryRequest {
        requester: PublicKey,
        nonce: Hash,
        unreached: Vec<PublicKey>,
    },
    RecoveryResponse(Box<RecoveryResponse>),
    Ping(Ping),
    Pong {
        ping: Ping,
        /// The wall clock of whoever answers.
        answered_ms: u64,
    },
    Batch(Batch),
    /// Payments that a node without a lane admitted, for a validator to pack.
    Handoff(Vec<Payment>),
    HistoryRequest(HistoryRequest),
    HistoryReply(Box<HistoryReply>),
    /// A trust edit that a watcher took on, for a validator of its firm to pack.
    Edit(Box<SignedEdit>),
    /// The sender's round trip to each voter in milliseconds, in the order of their numbers.
    RoundTrips(Vec<u16>),
    /// For a node that asks for headers: the edit by which its own firm has since chosen another quorum set.
    NewerSet(Box<SignedEdit>),
    /// The sender is far behind, at ledger `tip`.
    WantSnapshots {
        tip: u64,
    },
    Snapshots(Box<SnapshotOffer>),
    /// The newest version of the protocol that the sender can run.
    CanRun(u16),
    /// From its author, a batch for the receiver to keep and to forward to these nodes, by their numbers in the trust map.
    Spread {
        to: Vec<u16>,
        batch: Batch,
    },
    /// Batches that their authors have asked the sender to pass on.
    Forwarded(#[borsh(deserialize_with = "read_forwarded")] Vec<Batch>),
    Region(Region),
    /// From its proposer, in the place of a proposal.
    Outline(Outline),
    /// Asks for batches that an outline lists.
    WantOutlined(ShortIds),
    /// The sender is too far behind to use [live](Message::is_live) messages, and wants only the receiver's tip. That holds
    /// for a few seconds, or until it says that it is waiting in a recent slot.
    FarBehind,
    /// Asks whether the receiver has installed this restart, and for what it holds on that from the validators in `unheard`.
    WantInstalled {
        restart: Hash,
        unheard: Vec<PublicKey>,
    },
    /// The sender's own word, or one that it relays.
    Installed(Installed),
    /// Asks for the commit certificate of this ledger.
    WantCommits(u64),
    /// That one, perhaps after an earlier one whose value names an outcome.
    Commits(Vec<Commit>),
    /// A quorum's seals do not satisfy the sender's quorum set. It asks what its firm and its partners have signed since `tip`.
    WantLaterEdits {
        tip: u64,
    },
    /// Their changes of keys, and the last quorum set that the receiver's firm chose, in the order in which they took effect.
    LaterEdits(Vec<SignedEdit>),
    /// The sender's own, for those who need it and are behind with it.
    Pledge(Pledge),
    /// The sender is a voter, has newly received these batches of the receiver's, and has found their payments well signed. It says nothing
    /// of the sender's disk.
    Have(Vec<ShortHash>),
    /// For a coming leader, from a voter or from a node that carries its words.
    Acknowledgement(Box<Acknowledgement>),
    /// Asks for batches that the receiver has acknowledged.
    WantAcknowledged(Vec<ShortHash>),
    /// The sender's own [early seal](trellis_ledger::EarlySeal) on the header with this hash. It is never relayed.
    EarlySeal {
        sequence: u64,
        header: Hash,
        signature: Signature,
    },
}

/// A node's word that it has installed a restart, and acts on no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Installed {
    pub node: PublicKey,
    /// The restart's id, which covers the network's hash.
    pub restart: Hash,
    pub signature: Signature,
}

impl Installed {
    pub fn sign(key: &SecretKey, restart: Hash) -> Installed {
        let node = key.public();
        let signature = key.sign(&Installed::digest(node, restart));
        Installed {
            node,
            restart,
            signature,
        }
    }

    pub(crate) fn is_signed(&self) -> bool {
        let digest = Installed::digest(self.node, self.restart);
        self.node.verifies(&digest, &self.signature)
    }

    fn digest(node: PublicKey, restart: Hash) -> Hash {
        Domain::new("trellis/restart-installed").hash_of(&(node, restart))
    }
}

/// Each batch is hashed as it is read, before anyone has been charged for it.
fn read_forwarded<R: std::io::Read>(reader: &mut R) -> std::io::Result<Vec<Batch>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_FORWARDED_BATCHES {
        return Err(std::io::Error::other("too many batches"));
    }
    (0..count)
        .map(|_| Batch::deserialize_reader(reader))
        .collect()
}

/// With whom the sender can share a forwarder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Region {
    /// The region's label, which is the key of one of its nodes.
    pub anchor: PublicKey,
    /// False while its own lane keeps its uplink busy.
    pub will_forward: bool,
}

/// The snapshots that the sender holds past the receiver's tip.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    /// The sender's own header there, if it holds that.
    pub at_your_tip: Option<Header>,
    pub snapshots: Vec<SealedSnapshot>,
}

#[derive(Debug, thiserror::Error)]
#[error("undecodable message: {0}")]
pub struct Undecodable(#[from] std::io::Error);

impl From<Summary> for Message {
    fn from(summary: Summary) -> Message {
        Message::Summary(summary)
    }
}

impl Message {
    pub fn channel(&self) -> Channel {
        match self {
            Message::Batch(_)
            | Message::Spread { .. }
            | Message::Forwarded(_)
            | Message::Handoff(_)
            | Message::Edit(_) => Channel::Lanes,
            Message::HistoryReply(_) => Channel::History,
            _ => Channel::Votes,
        }
    }

    /// Whether it is about the newest slots, and so of no use to a node that is far behind.
    pub(crate) fn is_live(&self) -> bool {
        use Message::*;
        matches!(
            self,
            Statement(_)
                | Certificate { .. }
                | Closed { .. }
                | Acknowledgement(_)
                | EarlySeal { .. }
        ) || matches!(self, Proposal(_) | Outline(_) | Batch(_) | Forwarded(_))
    }

    /// The batches that it carries on the lanes' channel.
    pub fn batches(&self) -> &[Batch] {
        match self {
            Message::Batch(batch) | Message::Spread { batch, .. } => std::slice::from_ref(batch),
            Message::Forwarded(batches) => batches,
            _ => &[],
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        trellis_ledger::encode(self)
    }

    /// This also hashes any batches, so a node does it before the replica's thread.
    pub fn decode(bytes: &[u8]) -> Result<Message, Undecodable> {
        Ok(borsh::from_slice(bytes)?)
    }
}
