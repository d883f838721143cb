//! A client of one node, over HTTP/2. It never retries: only the caller knows which node to try next.

mod lines;
mod pause;
mod routes;
mod transport;
mod trust;

pub use lines::{Answers, LedgerStream};
pub use transport::{Client, ClientError, ClientOptions, MAX_REPLY_BYTES};
