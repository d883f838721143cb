//! What posting adds to the books, and never reads or changes again.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{AssetId, Domain, Hash, PublicKey};

use super::cases::Case;
use super::head::Link;
use super::intents::Intended;
use super::payouts::Payout;
use crate::party::Party;
use crate::records::{Controls, Cursor, Pin, Review, Threshold, TreasuryOrder};
use crate::values::{Id, Text};

const EVENT: Domain = Domain::new("trellis/books-event");

/// One change of one customer's balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub customer: Party,
    pub ledger: u64,
    /// Among the firm's entries of that ledger.
    pub place: u32,
    pub close_time_ms: u64,
    pub asset: AssetId,
    pub amount: i128,
    pub kind: EntryKind,
    pub ledger_payment: Hash,
    /// The id of the firm's own order or trade. Both entries of a payment within the firm have it.
    pub payment: Option<Id>,
    pub counterparty: Option<Counterparty>,
    pub reference: Vec<u8>,
    pub review: Option<Text>,
    /// Those of its order, or of the remittance that it credits.
    pub details: Option<Hash>,
}

/// What the account and the unswept deposits held of one asset, before the first of some ledgers and after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub opening: i128,
    pub closing: i128,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Counterparty {
    Customer(Text),
    Address(PublicKey),
    Firm(Text),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Deposit,
    Payment,
    TransferReceived,
    RemittanceSent,
    RemittanceReceived,
    RefundSent,
    RefundReceived,
    Exchange,
    /// A deposit was spent by something other than its sweep.
    UnknownSpend,
    /// Money reached or left the account, and no record says whose it is.
    Suspense,
}

/// What a webhook reports. It is either written out or names what never changes again, so its body is the same each time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Entry {
        customer: Text,
        place: u32,
    },
    /// It is confirmed or expired.
    Payment(Id),
    Review(Box<Review>),
    Controls(Controls),
    /// Its status has changed.
    Payout(Box<Payout>),
    /// A payment request or a hold has begun or ended.
    Intent(Box<Intended>),
    Freeze {
        customer: Text,
        address: PublicKey,
        asset: AssetId,
        frozen: bool,
        ledger_payment: Hash,
    },
    /// Its state has changed.
    Treasury(Box<TreasuryOrder>),
    LowBalance {
        threshold: Threshold,
        balance: i128,
    },
    PartnerAdded(Pin),
    /// It has become open, or has ended.
    Case(Box<Case>),
}

/// All of one ledger, so that a database writes one row for them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Events {
    pub ledger: Link,
    pub close_time_ms: u64,
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alarm {
    pub ledger: u64,
    /// Among the firm's alarms of that ledger.
    pub place: u32,
    /// The payment, append or transfer that raised it.
    pub ledger_payment: Hash,
    pub trouble: Trouble,
}

/// What no gateway of the firm does. Posting goes on, and the law still holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Trouble {
    #[error(
        "the account's seed does not open this append's records, so someone else has the signing key; change the seed"
    )]
    Unreadable,
    #[error(
        "this append has a record that contradicts the books, so someone else has the seed; change it"
    )]
    Contradiction,
    #[error(
        "a deposit of {0} was spent and not swept, so someone else has the seed, or an old gateway still runs"
    )]
    UnknownSpend(Text),
    #[error(
        "money has left the account that no record accounts for; look at the suspense customer, and change the seed"
    )]
    Unexplained,
    #[error("the balance of {0} is below zero")]
    Overdrawn(Text),
}

impl std::fmt::Display for Alarm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "Ledger {}, payment {}: {}.",
            self.ledger, self.ledger_payment, self.trouble
        )
    }
}

impl Entry {
    /// As the API gives it.
    pub fn cursor(&self) -> String {
        format!("{}-{}-{}", self.ledger, self.place, self.asset)
    }
}

impl Events {
    /// Each with its cursor and its `webhook-id`, which are the same in every copy of the books. The id names the ledger by
    /// its hash, so if a restart of the network gives that ledger up, no other event gets it. Ids sort as their events happened.
    pub fn numbered(&self, account: &PublicKey) -> impl Iterator<Item = (Cursor, String, &Event)> {
        let chain = hex::encode(&EVENT.hash_of(&(account, self.ledger.hash)).0[..8]);
        let ledger = self.ledger.sequence;
        (0..).zip(&self.events).map(move |(index, event)| {
            let id = event_id(ledger, index, &chain);
            (Cursor { ledger, index }, id, event)
        })
    }

    /// The `webhook-id` of the event that comes `steps` after this one, in the same ledger.
    pub fn id_after(id: &str, steps: u32) -> Option<String> {
        let Cursor { ledger, index } = Events::cursor_of(id)?;
        Some(event_id(ledger, index + steps, id.get(20..)?))
    }

    /// A text that sorts after the ids of earlier ledgers, and before all others.
    pub fn ids_from(ledger: u64) -> String {
        event_id(ledger, 0, "")
    }

    /// Where the event with this `webhook-id` is.
    pub fn cursor_of(id: &str) -> Option<Cursor> {
        let digits = id.strip_prefix("evt_")?;
        Some(Cursor {
            ledger: u64::from_str_radix(digits.get(..10)?, 16).ok()?,
            index: u32::from_str_radix(digits.get(10..16)?, 16).ok()?,
        })
    }
}

fn event_id(ledger: u64, index: u32, chain: &str) -> String {
    format!("evt_{ledger:010x}{index:06x}{chain}")
}
