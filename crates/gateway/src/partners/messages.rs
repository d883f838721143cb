//! The requests between gateways. Each reply, and each answer within one, is `{"Ok": …}` or `{"Err": an ApiError}`.

use serde::{Deserialize, Serialize};

use super::offer::{AccountTag, Offer};
use super::privacy::EncryptionKey;
use super::quote::Wanted;
use crate::books::Sought;

pub const PATH: &str = "/partner/v1";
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
    /// Gets an answer to each, in order.
    Ask(Vec<Q>),
    /// The same, with the questions and the answers encrypted. See [`super::privacy`].
    Private(String),
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// Gets a `Payee`.
    LookUp { payee: String },
    /// Gets a `ScannedRequest` for the payment request with this id.
    Scan(#[serde(with = "hex")] [u8; 16]),
    /// Gets a `DeskQuote`.
    Quote(Wanted),
    /// Gets an `Acceptance`.
    Offer(Box<Offer>),
    /// Gets a `Recalled` or null for each, or for as many of the first as fit in a reply. It has a message to itself.
    Recall(Vec<Sought>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub key: EncryptionKey,
    pub account: AccountTag,
}

impl Question {
    pub(super) fn names_people(&self) -> bool {
        match self {
            Question::LookUp { .. } | Question::Scan(_) | Question::Recall(_) => true,
            Question::Quote(_) => false,
            Question::Offer(offer) => offer.announcement.is_some(),
        }
    }
}
