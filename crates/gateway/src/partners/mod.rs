//! What gateways of different firms say to each other, and asking them. `partner_api` answers. A remittance goes:
//!
//! | the sender's gateway | to | which |
//! | --- | --- | --- |
//! | asks for a quote, unless it knows the price | the desk | names a price and an expiry, and stores nothing |
//! | initiates a transfer, and at the same moment offers it | the desk, and the payee's firm | each authorize it, or decline |
//! | cancels the transfer, if one declines or is silent | the ledger | |
//!
//! Nobody reports back: each of the three learns the outcome from the ledger. All the questions that a gateway has for one
//! partner at one moment travel in one message, under one signature.

mod client;
mod connections;
mod identity;
mod link;
mod messages;
mod offer;
mod privacy;
mod quote;

pub use self::client::Partners;
pub use self::identity::{Certificate, Context, Envelope, Identity};
pub use self::link::unavailable;
pub use self::messages::{
    Greeting, MOST_QUESTIONS, MOST_SOUGHT, Message, PATH, Question, RECALLED_BYTES,
};
pub use self::offer::{Acceptance, AccountTag, Announcement, Offer, Path};
pub use self::privacy::{Conversation, DecryptionKey, Unreadable};
pub use self::quote::{DeskQuote, Wanted};
