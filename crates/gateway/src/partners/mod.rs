//! What gateways of different firms say to each other, and asking them. `partner_api` answers. A remittance goes:
//!
//! | the sender's gateway | to | which |
//! | --- | --- | --- |
//! | keeps a request for prices open | each desk | answers it as soon as a price changes |
//! | asks every 30 s which phone prefixes it serves, and for its terms | each partner | lists them |
//! | looks a phone number up | those that serve it | each give a masked name and a token, or nothing |
//! | initiates a transfer, and at the same moment offers it | the desk, and the payee's firm | each authorize it, or decline |
//! | asks who the payee is, if it has not been told | the payee's firm | answers once it has been paid |
//! | cancels the transfer, if one declines or is silent | the ledger | |
//!
//! Nobody reports back: each of the three learns the outcome from the ledger. All the questions that a gateway has for one
//! partner at one moment travel in one message, under one signature.

mod by_partner;
mod cards;
mod cases;
mod client;
mod contact;
mod contacts;
mod health;
mod identity;
mod link;
mod messages;
mod offer;
mod privacy;
mod published_urls;
mod quote;
mod session;
mod terms;
mod treasury;
mod unpaid;

pub use self::by_partner::ByPartner;
pub use self::cards::Cards;
pub use self::cases::{CaseNotice, CaseReport, Signed};
pub use self::client::Partners;
pub use self::contacts::Contacts;
pub use self::identity::{Certificate, Context, Envelope, Identity, Impostor, MAX_AGE_MS};
pub use self::link::unavailable;
pub use self::messages::{
    Greeting, HOLDING_TIME, MOST_PRICES, MOST_QUESTIONS, MOST_SOUGHT, Match, Message, PASS, PATH,
    Question, RECALLED_BYTES, VERSION,
};
pub use self::offer::{Acceptance, AccountTag, Announcement, Beneficiary, Offer, Path, bound_to};
pub use self::privacy::{Conversation, DecryptionKey, Unreadable};
pub use self::quote::{DeskQuote, PriceList, Wanted};
pub use self::session::Sessions;
pub use self::terms::{Told, WithTerms};
pub use self::treasury::{BANK_REFERENCE, TREASURY_ORDER, TreasuryNotice, TreasuryReport};
