//! An HTTP server that strangers cannot exhaust. A node's API and both ports of a gateway are served by it.
//!
//! Anyone who can reach a port can open connections, leave them idle, and send requests that they never finish. So every
//! [`Connection`] begins as a stranger's: it is read slowly, has few requests under way, is the first to be closed when
//! room runs out, and is closed anyway after ten seconds. The program that owns the port decides who is no stranger,
//! by a token or a signature, and says so with [`Connection::set_sender`] and [`Connection::mark_in_use`].

mod connection;
mod frames;
mod holding;
mod link_cap;
pub mod open_files;
mod read_limit;
mod server;
mod tls;
mod token_bucket;
mod vain_connections;

pub use connection::{Connection, Overrun, Sender};
pub use holding::{holding, holding_until_sent};
pub use link_cap::{Capped, LinkCap};
pub use read_limit::ReadLimit;
pub use server::{Limits, ListenError, Server};
pub use tls::{TlsCertificate, TlsError};
pub use token_bucket::TokenBucket;
