//! The HTTP API, and the console that is built on it.
//!
//! ```text
//!  server ─► connection ─► access ─► routes ─► context ─► the replica's handle, the disk, the indexes
//! ```
//!
//! A submitted payment goes this way:
//!
//! 1. Its route makes a [`payment_request`], which puts it in the [`submit_queue`].
//! 2. [`signature_checks`] checks it together with whatever else has arrived, and hands it to the replica.
//! 3. The replica's initial status for it, and later its final one, come back through the answer queue to [`pending`].
//! 4. That passes each to the request, which turns it into a [`reply`].
//!
//! The API has a thread of its own, which no link uses. Whatever takes long runs on a few more of low priority, and every
//! queue on the way has a bound beyond which clients are told "try later". So no client can starve agreement.

mod access;
mod activity;
mod body;
mod browsers;
mod budget;
mod caches;
mod clients;
mod coalescing;
mod connection;
mod console;
mod context;
mod failure;
mod frames;
mod from_replica;
mod indexes;
mod media;
mod payment_request;
mod pending;
mod read_limit;
mod reply;
mod retry_classifier;
mod routes;
mod seals;
mod server;
mod signature_checks;
mod submit_queue;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

pub(crate) use coalescing::sleep_if_coalescing;
pub use routes::openapi;
use tokio::sync::watch;
use trellis_ledger::PublicKey;

use self::access::AccessControl;
use self::clients::Clients;
use self::context::Api;
use self::server::Server;
use crate::NodeError;
use crate::answer_queue::AnswerQueue;
use crate::api_config::Tokens;
pub use crate::api_config::{ApiClient, ApiConfig, ApiConfigError};
use crate::handle::Handle;

/// Binds the port, and serves on the current runtime for as long as that lives.
pub(crate) fn start(
    config: &ApiConfig,
    mut tokens: watch::Receiver<Tokens>,
    index_folder: &Path,
    key: PublicKey,
    handle: Handle,
    answers: Arc<AnswerQueue>,
) -> Result<(), NodeError> {
    config.check()?;
    let server = Server::bind(config)?;
    let clients = Arc::new(Clients::new(&tokens.borrow_and_update(), handle.metrics()));
    let access = AccessControl::new(config, clients.clone(), handle.metrics());
    tokio::spawn(async move {
        while tokens.changed().await.is_ok() {
            clients.replace(&tokens.borrow_and_update());
        }
    });
    let api = Arc::new(Api::new(handle, key, answers));
    let (indexed, own_config, folder) = (api.clone(), config.clone(), index_folder.to_owned());
    tokio::spawn(async move {
        let indexes = &indexed.indexes;
        indexes
            .follow(&indexed.handle, key, &own_config, &folder)
            .await
    });
    let sampled = api.clone();
    tokio::spawn(async move {
        sampled
            .activity
            .record(&sampled.handle, &sampled.confirmation_times)
            .await
    });
    tokio::spawn(server.run(access, routes::router(api)));
    Ok(())
}
