//! The requests between gateways. Each reply, and each answer within one, is `{"Ok": …}` or `{"Err": an ApiError}`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::identity::Envelope;
use super::offer::{AccountTag, Offer};
use super::privacy::EncryptionKey;
use super::quote::Wanted;
use super::treasury::TreasuryNotice;
use crate::books::Sought;
use crate::model::PayeeToken;

pub const PATH: &str = "/partner/v1";
/// Of these messages. From 2 on, a gateway takes offers with a `binding_path`, and recalls with short hashes.
pub const VERSION: u32 = 2;
/// With a gateway of an earlier one, no transfer would settle.
pub const LEAST_VERSION: u32 = 1;
/// A header with the sender's signed [`Message::Hello`]. A gateway reads little from strangers, and this shows whose a new
/// connection is before its first message has been read.
pub const PASS: &str = "trellis-pass";
/// How long a gateway holds a request for something that has not happened yet (long polling).
pub const HOLDING_TIME: Duration = Duration::from_secs(3);
/// In a desk's list, which then fits in a reply. Any others must be quoted.
pub const MOST_PRICES: usize = 512;
/// In one message. Their answers then fit in one reply.
pub const MOST_QUESTIONS: usize = 64;
/// In one [`Question::Recall`].
pub const MOST_SOUGHT: usize = 256;
/// The answer to that ends once it is this long. With the longest details on top, it still fits in a reply.
pub const RECALLED_BYTES: usize = 32 << 10;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Message<Q = Question> {
    /// Gets a [`Greeting`].
    Hello,
    /// Gets a `PriceList`, as soon as a price has changed after the ledger `since`, or else after the [`HOLDING_TIME`].
    /// A firm that runs no desk gives null at once.
    Prices { since: u64 },
    /// Gets the list of the phone prefixes that the firm serves.
    Prefixes,
    /// Gets an answer to each, in order.
    Ask(Vec<Q>),
    /// The same, with the questions and the answers encrypted. See [`super::privacy`].
    Private(String),
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// Gets a `Payee`. `sender` is as in the next.
    LookUp {
        payee: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        sender: Option<String>,
    },
    /// Gets a [`Match`], or null if nobody there has that number. `sender` is the pseudonym of the person who asks.
    Find {
        phone: String,
        sender: Option<String>,
    },
    /// Gets a `ScannedRequest` for the payment request with this id.
    Scan(#[serde(with = "hex")] [u8; 16]),
    /// Gets a `DeskQuote`.
    Quote(Wanted),
    /// Gets an `Acceptance`.
    Offer(Box<Offer>),
    /// Gets a `Beneficiary`, for the remittance with this reference. The message is held until one that it names has been paid.
    Beneficiary {
        #[serde(with = "hex")]
        reference: [u8; 16],
        /// That of its announcement. The reference is public, and this shows that the asker is the sender.
        #[serde(with = "hex")]
        id: [u8; 16],
    },
    /// Gets a `Recalled` or null for each, or for as many of the first as fit in a reply. It has a message to itself.
    Recall(Vec<Sought>),
    /// Gets the id of the customer to whom an issuer's redemptions are paid.
    Reserve,
    /// Gets a `TreasuryReport`.
    Treasury(TreasuryNotice),
    /// It has a signed `CaseNotice`, and gets a signed `CaseReport`, or null while the firm's records are of version 1.
    Case(Box<Envelope>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub key: EncryptionKey,
    pub account: AccountTag,
    #[serde(default)]
    pub version: u32,
    /// Whether it reads the private messages of a [session](super::session).
    #[serde(default)]
    pub has_sessions: bool,
    /// Whether it knows [`Question::Case`]. One that it does not know would spoil a whole message.
    #[serde(default)]
    pub has_recalls: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Match {
    pub masked_name: Option<String>,
    pub token: PayeeToken,
}

impl Question {
    pub(super) fn names_people(&self) -> bool {
        match self {
            Question::LookUp { .. }
            | Question::Find { .. }
            | Question::Scan(_)
            | Question::Reserve
            | Question::Treasury(_)
            | Question::Case(_)
            | Question::Beneficiary { .. }
            | Question::Recall(_) => true,
            Question::Quote(_) => false,
            Question::Offer(offer) => offer.announcement.is_some(),
        }
    }
}
