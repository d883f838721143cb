//! The HTTP API, and the console that is built on it.
//!
//! ```text
//!  server ─► access ─► routes ─► context: the served ledger, the replica, the disk, the indexes
//!                         └────► payments: admission ─► replica ─► waiting room ─► reply
//! ```
//!
//! It has a thread of its own, which no link uses. Whatever takes long runs on a few more of low priority, and every
//! queue on the way has a bound beyond which clients hear "try later". So no client can starve agreement.

mod access;
mod body;
mod browsers;
mod budget;
mod clients;
mod config;
mod connection;
mod console;
mod context;
mod failure;
mod frames;
mod from_replica;
mod indexes;
mod nap;
mod payments;
mod read_limit;
mod retry_classifier;
mod routes;
mod seals;
mod server;

use std::path::Path;
use std::sync::Arc;

pub(crate) use config::Tokens;
pub use config::{ApiClient, ApiConfig, ApiConfigError};
pub(crate) use nap::nap_if_called_for;
pub use routes::openapi;
use tokio::sync::watch;
use trellis_ledger::PublicKey;

use self::access::AccessControl;
use self::clients::Clients;
use self::context::Api;
use self::server::Server;
use crate::{Handle, NodeError, Observer};

/// Binds the port, and serves on the current runtime for as long as that lives.
pub(crate) fn start(
    config: &ApiConfig,
    mut tokens: watch::Receiver<Tokens>,
    index_folder: &Path,
    key: PublicKey,
    handle: Handle,
) -> Result<Box<dyn Observer>, NodeError> {
    config.check()?;
    let server = Server::bind(config)?;
    let (desk, observer) = payments::open(&handle);
    let clients = Arc::new(Clients::new(&tokens.borrow_and_update(), handle.metrics()));
    let access = AccessControl::new(config, clients.clone(), handle.metrics());
    tokio::spawn(async move {
        while tokens.changed().await.is_ok() {
            clients.replace(&tokens.borrow_and_update());
        }
    });
    let api = Arc::new(Api::new(handle, key, desk));
    tokio::spawn(indexes::keep(
        api.clone(),
        config.indexes,
        index_folder.into(),
    ));
    tokio::spawn(server.run(access, routes::router(api)));
    Ok(Box::new(observer))
}
