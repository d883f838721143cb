//! `trellis gateway`: the service that a firm runs beside its nodes, so that its own programs need no wallet.
//! `docs/gateway.md` is the guide.
//!
//! Three rules make money move exactly once, whatever is killed, copied or restored:
//!
//! 1. Every decision is a record in an append to the firm's account, which the ledger refuses from a stale copy.
//! 2. Only posting changes the books, and only from ledgers that seals prove.
//! 3. Every answer comes from the posted books.
//!
//! | module | does |
//! | --- | --- |
//! | `api` | The firm's REST API, and the back office's pages |
//! | `door` | Lets in no more than the gateway can carry, and refuses the rest before any work is done for it |
//! | `orders` | Takes each decision of the API to the writer, past the screening service, and gives its answer |
//! | `intake` | Decides requests in groups, and answers each once its append is posted |
//! | `submitter` | Sends appends and sweeps to nodes |
//! | `follower` | Reads ledgers, checks their seals, and posts them to the books |
//! | `sweeper` | Moves deposits from customers' addresses into the account |
//! | `remittances` | Finds payees and quotes. Prices a remittance or a refund, offers it to its partners, and cancels it if they do not take it |
//! | `payouts` | Reads a payout's rows, and sends each as a payment or a remittance |
//! | `partners` | Asks other firms' gateways, and checks who answers |
//! | `partner_api` | Answers them, as a payee's firm and as an exchange desk |
//! | `card` | What a gateway publishes on the ledger, so that partners find it |
//! | `ivms101` | Describes a remittance's sender and payee, in the travel rule's standard form |
//! | `typed` | Reads phone numbers, searches and names as people type them |
//! | `names` | Says whether two spellings are of one name, or of one bank reference |
//! | `phone_prefix` | Reads the beginnings of phone numbers, by which firms say whom they serve |
//! | `sheet` | Reads CSV as spreadsheets save it, and makes text safe for them |
//! | `camt053` | Writes a customer's statement as an ISO 20022 message |
//! | `webhooks` | Delivers events, and asks the screening service |
//! | `core_ledger` | Asks the firm's own ledger about its accounts, if the gateway is only their rail |
//! | `iso_reason` | ISO 20022's reasons for refusing a payment |
//! | `reviewer` | Moves along the payments and credits that are held |
//! | `expiry` | Records that payment requests and holds have expired |
//! | `treasury` | Takes funding and redemption orders through their steps, at a firm and at an issuer |
//! | `recalls` | Asks a partner to return a remittance, and answers a partner that asks |
//! | `office` | Reconciles the books with the ledger |
//! | `account` | Finds the account from the seeds, opens it, and writes its base |
//! | `policy` | Records the tokens, rules and partners of `gateway.toml`, and says which are in force |
//! | `reload` | Reads that file and the `certificates` again on SIGHUP |
//! | `rotation` | Moves the account and its customers to a new seed |
//! | `operator` | What commands change in the books |
//! | `upgrade` | Moves books from before accounts onto one |
//! | `moving` | Copies books from SQLite to PostgreSQL |
//! | `books` | Every transaction and query |
//! | `database` | What differs between PostgreSQL and SQLite |
//! | `service` | Starts all of the above |

mod account;
mod api;
mod books;
mod camt053;
mod card;
mod certificates;
mod clock;
pub mod config;
mod core_ledger;
mod database;
mod door;
mod error;
mod expiry;
pub mod firm_name;
mod follower;
mod forgotten_keys;
mod giving_up;
mod http;
mod intake;
mod iso_reason;
mod ivms101;
mod keys;
mod metrics;
mod model;
mod money;
mod moving;
mod names;
mod new_seed;
mod objecting;
mod office;
mod operator;
mod orders;
mod partner_api;
mod partners;
mod payouts;
pub mod phone_prefix;
mod policy;
mod rebuild;
mod recalls;
mod receipts;
mod reload;
mod remittances;
pub mod request_threads;
mod reviewer;
mod rotation;
mod seeds;
mod service;
pub mod sheet;
mod submitter;
mod sweeper;
#[cfg(test)]
#[path = "../../books/tests/books/network.rs"]
mod test_network;
mod treasury;
pub mod typed;
mod unscreened;
mod upgrade;
mod webhooks;
mod winding_up;

pub use account::{Applicant, Authority};
pub use api::openapi;
pub use books::{Books, Lost, Opening, Owner, ShowProgress, Task, Trust};
pub use card::claim_digest;
pub use error::{ApiError, SetupError};
pub use keys::Keys;
pub use model::{AuditCheck, Balance, CustomerDetails, Day, Entry, Rate, Reconciliation, check_id};
pub use moving::move_books;
pub use new_seed::note_new_seed;
pub use office::{Coverage, Office};
pub use operator::Operator;
pub use orders::Orders;
pub use partners::Certificate;
pub use rebuild::rebuild;
pub use seeds::Seeds;
pub use service::{
    Engine, catch_up, open_office, serve, upgrade_books, upgrade_without_books, view_account,
};
pub use upgrade::IfInDoubt;
pub use winding_up::{Claimant, PaidOut, WindingUp};
