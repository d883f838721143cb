//! What gateways of different firms say to each other, and asking them. `partner_api` answers. A remittance goes:
//!
//! | the sender's gateway | to | which |
//! | --- | --- | --- |
//! | asks for a quote | the desk | names a price and an expiry, and stores nothing |
//! | announces the remittance | the payee's firm | declines, or stores the details and names the payee's address |
//! | asks for a lease | the desk | names the outputs that it will give, and sets them aside for a few seconds |
//! | signs, commits, and asks to settle | the desk | checks that its part is as leased, signs last, commits, and submits the payment |
//!
//! Nobody reports back: each of the three learns the outcome from the ledger. The desk signs last, so a sender that dies
//! ties up the desk's money only until the lease lapses. A payee's firm whose books were restored asks the
//! sender's to *recall* the announcements of remittances that have been paid.

mod client;
mod identity;
mod messages;
mod privacy;

pub use self::client::Partners;
pub use self::identity::{Certificate, Context, Envelope, Identity};
pub use self::messages::{Acceptance, DeskQuote, LEASE_TIME, MOST_SOUGHT, PATH, Request, Wanted};
pub use self::privacy::{Conversation, DecryptionKey, Unreadable};
