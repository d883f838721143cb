//! `trellis gateway`: the service that a firm runs beside its nodes, so that its own programs need no wallet.
//! `docs/gateway.md` is the guide.
//!
//! Three rules make money move exactly once, whatever is killed and when:
//!
//! 1. A payment's signed bytes are committed to the database, under its idempotency key, before anyone else sees them.
//! 2. Only the follower decides what became of a payment, and only from ledgers that seals prove.
//! 3. Whatever touches money is one transaction, under a lock in the database. No gateway keeps anything in memory
//!    that it needs after a restart, so several can share a database.
//!
//! | module | does |
//! | --- | --- |
//! | `api` | The firm's REST API, and the back office's pages |
//! | `payments` | Turns a request for a payment or a remittance into an order, and waits for the outcome |
//! | `intake` | Gathers orders, so that many share one transaction (group commit) |
//! | `submitter` | Sends signed payments to nodes and desks until they are settled (a transactional outbox) |
//! | `follower` | Reads ledgers, checks their seals, and posts them to the books |
//! | `partners` | Asks other firms' gateways, and checks who answers |
//! | `partner_api` | Answers them, as a payee's firm and as an exchange desk |
//! | `announcement` | The terms of a remittance, and the reference that stands for them |
//! | `ivms101` | Describes a remittance's sender and payee, in the travel rule's standard form |
//! | `typed` | Reads phone numbers, searches and names as people type them |
//! | `camt053` | Writes a customer's statement as an ISO 20022 message |
//! | `webhooks` | Delivers events, and asks the screening service |
//! | `reviewer` | Moves along the payments and credits that are held |
//! | `lapsed` | Clears away the announcements that were never paid |
//! | `sweeper` | After a change of seed, has the money at old addresses moved to the new ones |
//! | `watch` | Finds out whether the machine was restored from an image or a snapshot, before anything is paid |
//! | `past` | Learns what came before the books: freezes, the outputs of the genesis, and other books of the same seed |
//! | `recall` | Asks partners for the announcements that restored books have lost |
//! | `salted` | Signs so that restored books can recognise a payment's idempotency key |
//! | `office` | Reconciles the books with the ledger, and mends them |
//! | `books` | Every transaction and query |
//! | `account_books` | Stores the books of a settlement account, which nothing serves yet |
//! | `database` | What differs between PostgreSQL and SQLite |
//! | `service` | Starts all of the above |

mod account_books;
mod announcement;
mod api;
mod books;
mod camt053;
mod clock;
pub mod config;
mod database;
mod error;
mod follower;
mod http;
mod intake;
mod ivms101;
mod keys;
mod lapsed;
mod metrics;
mod model;
mod money;
mod office;
mod partner_api;
mod partners;
mod past;
mod payments;
mod recall;
mod reviewer;
mod salted;
mod seeds;
mod service;
mod submitter;
mod sweeper;
#[cfg(test)]
#[path = "../../books/tests/books/network.rs"]
mod test_network;
pub mod typed;
mod watch;
mod webhooks;

pub use account_books::AccountBooks;
pub use api::openapi;
pub use books::{Alarms, BEACON};
pub use error::{ApiError, SetupError};
pub use keys::Keys;
pub use model::{AuditCheck, Balance, CustomerDetails, Day, Entry, Rate, Reconciliation, check_id};
pub use office::{Coverage, Office};
pub use partners::Certificate;
pub use service::{open_office, serve};
