//! A transfer: up to four moves out of accounts, which settle together once every party has agreed.
//!
//! It is written as a payment of format 2 that has no inputs or signers, and its id is that payment's. So whoever can
//! index, show or prove a payment and its outputs can do the same for a settled transfer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::payment::ID;
use crate::{
    AssetId, Hash, JOINT_FORMAT, MAX_REFERENCE_BYTES, Output, PaymentView, PublicKey, encode,
};

pub const MAX_MOVES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    /// It is a party, and its balance is credited.
    Account(PublicKey),
    /// It gets an output, and has no say.
    Address(PublicKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    pub from: PublicKey,
    pub to: Payee,
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub moves: Vec<Move>,
    /// The last close time at which it can settle.
    pub expiry_ms: u64,
    /// Every member can read it.
    pub reference: Vec<u8>,
}

/// All that a transfer's id follows from, but the network.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// The id of the append that initiates it.
    pub append: Hash,
    /// Its place among that append's steps.
    pub place: u16,
    pub initiator: PublicKey,
    pub terms: Terms,
}

impl Terms {
    /// Every account in a move, once each, in the order in which they first appear.
    pub fn parties(&self) -> Vec<PublicKey> {
        let mut parties = Vec::with_capacity(2 * self.moves.len());
        for party in self.moves.iter().flat_map(Move::accounts) {
            if !parties.contains(&party) {
                parties.push(party);
            }
        }
        parties
    }

    /// One for each move to an address, in order.
    pub fn outputs(&self) -> impl Iterator<Item = Output> + Clone {
        self.moves.iter().filter_map(|it| match it.to {
            Payee::Account(_) => None,
            Payee::Address(owner) => Some(Output {
                owner,
                asset: it.asset,
                amount: it.amount,
            }),
        })
    }

    pub fn is_well_formed(&self, initiator: &PublicKey) -> bool {
        let is_sound = |it: &Move| it.amount > 0 && it.to != Payee::Account(it.from);
        self.moves.len() <= MAX_MOVES
            && self.reference.len() <= MAX_REFERENCE_BYTES
            && self.moves.iter().all(is_sound)
            && (self.moves.iter().flat_map(Move::accounts)).any(|party| party == *initiator)
    }
}

impl Move {
    fn accounts(&self) -> impl Iterator<Item = PublicKey> {
        let payee = match self.to {
            Payee::Account(account) => Some(account),
            Payee::Address(_) => None,
        };
        [self.from].into_iter().chain(payee)
    }
}

impl Transfer {
    /// `None` unless its terms are well formed.
    pub fn id(&self, network: &Hash) -> Option<Hash> {
        let is_sound = self.terms.is_well_formed(&self.initiator);
        is_sound.then(|| ID.hash_parts(&[&network.0, &self.payment_bytes()]))
    }

    /// Its terms must be well formed.
    pub(crate) fn payment_bytes(&self) -> Vec<u8> {
        let Terms {
            moves,
            expiry_ms,
            reference,
        } = &self.terms;
        let extension = encode(&(self.append, self.place, self.initiator, moves));
        let outputs = self.terms.outputs();
        let counts = [0, outputs.clone().count(), 0, 0, reference.len()];
        let mut bytes = Vec::with_capacity(256);
        bytes.push(JOINT_FORMAT);
        bytes.extend(counts.map(|count| count as u8));
        bytes.extend(expiry_ms.to_le_bytes());
        outputs.for_each(|output| bytes.extend(output.to_bytes()));
        bytes.extend(reference);
        bytes.extend((extension.len() as u16).to_le_bytes());
        bytes.extend(extension);
        bytes
    }
}

impl PaymentView<'_> {
    /// Whether it has the form in which ledgers list a settled transfer. No ledger takes such a payment from a lane.
    pub fn is_transfer(self) -> bool {
        self.format() == JOINT_FORMAT && self.inputs().len() + self.signers().len() == 0
    }

    /// The transfer that it stands for.
    pub fn transfer(self) -> Option<Transfer> {
        let extension = self.is_transfer().then(|| self.extension_bytes())?;
        let (append, place, initiator, moves) = borsh::from_slice(extension).ok()?;
        let terms = Terms {
            moves,
            expiry_ms: self.expiry_ms(),
            reference: self.reference().into(),
        };
        terms.is_well_formed(&initiator).then_some(Transfer {
            append,
            place,
            initiator,
            terms,
        })
    }
}
