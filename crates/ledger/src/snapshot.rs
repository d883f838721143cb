//! Snapshots: all that a node needs to go on from one ledger, without the ledgers before it.
//!
//! Every node makes one at the same ledgers, in the background, and signs its hash when asked. A [`Snapshot`] names a
//! [`Manifest`], which lists the hash of every other [`Part`]. So once the signatures have proved a snapshot, each part
//! can be fetched from anyone and checked alone.
//!
//! The outputs of the genesis are left out, since the genesis proves those already.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, Header, PublicKey, SecretKey, Signature, State};

/// The encoded [`State`] is fetched in pieces of this size.
pub const PIECE_BYTES: usize = 1 << 20;

const PART: Domain = Domain::new("trellis/snapshot-part");
const SEAL: Domain = Domain::new("trellis/snapshot-seal");

/// When snapshots are made, and how they are cut. Only nodes with the same schedule sign the same snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// A snapshot follows each ledger whose sequence is a multiple of this...
    pub ledgers: u64,
    /// ...and each that takes the number of outputs past a multiple of this.
    pub outputs: u64,
    /// The most unspent outputs that go into a chunk.
    pub chunk_outputs: usize,
}

impl Default for Schedule {
    /// Two million payments at most, which take a few seconds to replay.
    fn default() -> Schedule {
        Schedule {
            ledgers: 8_192,
            outputs: 1 << 22,
            chunk_outputs: 16_384,
        }
    }
}

impl Schedule {
    pub fn is_due(&self, parent: &Header, header: &Header) -> bool {
        header.sequence.is_multiple_of(self.ledgers)
            || header.output_count / self.outputs > parent.output_count / self.outputs
    }

    /// Whether `later` is at least the distance between two snapshots ahead of `earlier`.
    pub fn is_far(&self, earlier: &Header, later: &Header) -> bool {
        later.sequence.saturating_sub(earlier.sequence) >= self.ledgers
            || later.output_count.saturating_sub(earlier.output_count) >= self.outputs
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The ledger that it follows.
    pub header: Header,
    /// The [`part_hash`] of the encoded [`Manifest`].
    pub manifest: Hash,
}

/// A snapshot, signed by a node that holds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedSnapshot {
    pub snapshot: Snapshot,
    pub signature: Signature,
}

impl SealedSnapshot {
    pub fn sign(network: &Hash, key: &SecretKey, snapshot: Snapshot) -> SealedSnapshot {
        SealedSnapshot {
            signature: key.sign(&SEAL.hash_of(&(network, &snapshot))),
            snapshot,
        }
    }

    pub fn is_signed_by(&self, network: &Hash, signer: &PublicKey) -> bool {
        signer.verifies(&SEAL.hash_of(&(network, &self.snapshot)), &self.signature)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Manifest,
    /// A piece of the encoded [`State`].
    Piece(u32),
    /// The unspent outputs in a range of numbers, laid end to end. The state's spent bits say which numbers they have.
    Chunk(u32),
}

pub fn part_hash(bytes: &[u8]) -> Hash {
    PART.hash(bytes)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub pieces: Vec<Hash>,
    /// By rising numbers.
    pub chunks: Vec<Chunk>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// From its first output to its last.
    pub numbers: Range<u64>,
    pub hash: Hash,
}

impl Manifest {
    /// `None` if it lists no such part.
    pub fn hash_of(&self, part: Part) -> Option<Hash> {
        match part {
            Part::Manifest => Some(part_hash(&crate::encode(self))),
            Part::Piece(index) => self.pieces.get(index as usize).copied(),
            Part::Chunk(index) => self.chunks.get(index as usize).map(|chunk| chunk.hash),
        }
    }
}

/// The hash of each piece of the encoded state. It holds only one piece at a time.
pub fn piece_hashes(state: &State) -> Vec<Hash> {
    let mut pieces = Pieces::default();
    state.serialize(&mut pieces).expect("hashing cannot fail");
    pieces.hashes.push(part_hash(&pieces.last));
    pieces.hashes
}

#[derive(Default)]
struct Pieces {
    hashes: Vec<Hash>,
    last: Vec<u8>,
}

impl io::Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.last.len() == PIECE_BYTES && !bytes.is_empty() {
            self.hashes.push(part_hash(&self.last));
            self.last.clear();
        }
        let taken = bytes.len().min(PIECE_BYTES - self.last.len());
        self.last.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
