//! A wallet: one key, the outputs that it owns, and a record of what it has sent.
//!
//! [`Wallet::pay`] reserves outputs, signs, writes the payment to disk, and only then sends it, to one node after
//! another, until a receipt or other nodes bear a final answer out. If that is later than usual, it asks a second node without waiting for the
//! first. An idempotency key stands for one payment's bytes for ever: the wallet never
//! signs a second under the same key, whatever a node says, so neither a crash nor a lying node can make it pay twice.
//! If its journal lacks payments of its key, as after a restore, it decides no new key until [`Wallet::resume`].
//!
//! ```no_run
//! # async fn example(key: trellis_ledger::SecretKey, network: trellis_ledger::Hash) -> Result<(), Box<dyn std::error::Error>> {
//! use trellis_client::Client;
//! use trellis_client::wallet::{Nodes, Order, Outcome, Wallet};
//!
//! let nodes = Nodes::new(vec![Client::new("http://127.0.0.1:7401")?, Client::new("http://127.0.0.1:7403")?])?;
//! let wallet = Wallet::open(key, network, nodes, "payments".as_ref()).await?;
//! let payee = "trl1...".parse()?;
//! let paid = wallet.pay("invoice-1041", &Order::pay(payee, 0, 12_50)).await?;
//! assert!(matches!(paid.outcome, Outcome::Confirmed { .. }));
//! # Ok(()) }
//! ```

mod account;
mod amount;
mod baton;
mod claims;
mod clock;
mod error;
mod following;
mod guard;
mod hedging;
mod history;
mod incoming;
mod journal;
mod nodes;
mod notary;
mod order;
mod origin;
mod paying;
mod present_chain;
mod proof;
mod purse;
mod sending;
mod shared;
mod signing;
mod staleness;
#[cfg(test)]
mod tests;
mod used_keys;
mod word;

pub use amount::{AmountError, format_amount, parse_amount};
pub use error::{MAX_KEY_BYTES, WalletError};
pub use incoming::Incoming;
pub use nodes::{Attempt, Nodes};
pub use notary::Notary;
pub use order::{Order, Outcome, Paid, Source};
pub use origin::Origin;
pub use paying::Wallet;
pub use proof::MapFile;
pub use trellis_ledger::{Proof, ProofError, Verifier};
