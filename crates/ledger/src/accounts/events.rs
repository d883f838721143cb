//! What a ledger's results say of accounts, so that one ledger explains itself. Events follow the bits of
//! [`Results::applied`](crate::Results), laid end to end. A ledger of protocol 1 has none.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, PaymentView, PublicKey};

/// How an initiation or an authorization ended. Only `Settled` moved money.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Settled,
    Cancelled,
    /// Its expiry or its transfer's passed, or was too far ahead, or the key that signed it was replaced.
    Lapsed,
    /// It is an authorization of a transfer for which its account has another entry. That one stays open.
    Repeated,
    /// Its account, or its transfer's initiator, had as many entries open as it may.
    NoRoom,
    /// One of several parties has been expelled.
    Expelled,
    /// An account is frozen in an asset that it would pay.
    Frozen,
    /// An account lacks what it would pay.
    Unfunded,
    /// It would make an output below the least amount for its asset.
    BelowMinimum,
}

pub(crate) enum Event<'a> {
    /// A settled transfer, as a payment. It is the result of every party's entry.
    Leaf(PaymentView<'a>),
    Note(Note),
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Note {
    /// The result of one entry of each of `accounts`.
    Ended {
        transfer: Hash,
        outcome: Outcome,
        accounts: Vec<PublicKey>,
    } = 1,
    /// The output at this place, of the last payment or transfer, went to an account and is born spent.
    Credited {
        place: u8,
    } = 2,
    Expelled {
        account: PublicKey,
    } = 3,
}

const SETTLED: u8 = 0;

#[derive(Default)]
pub(crate) struct EventWriter {
    pub bytes: Vec<u8>,
    /// How many of the batches' payments the ledger has applied so far. Each event begins with it.
    pub after: u32,
    settled: usize,
}

impl EventWriter {
    pub fn settled(&mut self, payment: &[u8]) {
        self.bytes.extend(self.after.to_le_bytes());
        self.bytes.push(SETTLED);
        self.bytes.extend(payment);
        self.settled += 1;
    }

    /// How many transfers have settled since it was last asked.
    pub fn take_settled(&mut self) -> usize {
        std::mem::take(&mut self.settled)
    }

    pub fn note(&mut self, note: Note) {
        let written = borsh::to_writer(&mut self.bytes, &(self.after, note));
        written.expect("writing to memory cannot fail");
    }
}

/// Each event, with how many applied payments come before it. It stops at bytes that are no event, which no ledger that
/// was closed by the rules has.
pub(crate) fn read_events(mut bytes: &[u8]) -> impl Iterator<Item = (u32, Event<'_>)> {
    std::iter::from_fn(move || {
        let after = u32::deserialize_reader(&mut bytes).ok()?;
        let Some(rest) = bytes.strip_prefix(&[SETTLED]) else {
            let note = Note::deserialize_reader(&mut bytes).ok()?;
            return Some((after, Event::Note(note)));
        };
        let (payment, rest) = PaymentView::split_first(rest).ok()?;
        bytes = rest;
        Some((after, Event::Leaf(payment)))
    })
    .fuse()
}
