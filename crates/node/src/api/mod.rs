//! The HTTP API, and the console that is built on it.
//!
//! ```text
//!  trellis_net ─► access ─► min_ledger ─► routes ─► context ─► the replica's handle, the disk, the indexes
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
mod console;
mod context;
mod failure;
mod from_replica;
mod head_of_line;
mod indexes;
mod media;
mod min_ledger;
mod payment_request;
mod pending;
mod refusals;
mod reply;
mod retry_classifier;
mod routes;
mod seal_requests;
mod seals;
mod signature_checks;
mod submit_queue;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use coalescing::sleep_if_coalescing;
use prometheus_client::metrics::gauge::Gauge;
pub use routes::openapi;
use tokio::sync::watch;
use trellis_ledger::PublicKey;
use trellis_net::{Limits, LinkCap, ListenError, Server, TlsCertificate, open_files};

use self::access::AccessControl;
use self::clients::Clients;
use self::context::Api;
use crate::NodeError;
use crate::answer_queue::AnswerQueue;
use crate::api_config::Tokens;
pub use crate::api_config::{ApiClient, ApiConfig, ApiConfigError};
use crate::handle::Handle;

/// What the API's bytes pass through.
pub(crate) struct Port<'a> {
    pub tls: Option<&'a TlsCertificate>,
    pub link_cap: Option<Arc<LinkCap>>,
}

/// Binds the port, and serves on the current runtime for as long as that lives.
pub(crate) fn start(
    config: &ApiConfig,
    mut tokens: watch::Receiver<Tokens>,
    Port { tls, link_cap }: Port,
    index_folder: &Path,
    key: PublicKey,
    handle: Handle,
    answers: Arc<AnswerQueue>,
) -> Result<(), NodeError> {
    config.check(&tokens.borrow())?;
    let server = bind(config, tls)?.behind(link_cap);
    show_expiry(tls, &handle);
    let clients = Arc::new(Clients::new(&tokens.borrow_and_update(), handle.metrics()));
    let access = AccessControl::new(config, clients.clone(), handle.metrics());
    let api = Arc::new(Api::new(handle, key, answers, clients.budgets.clone()));
    tokio::spawn(async move {
        while tokens.changed().await.is_ok() {
            clients.replace(&tokens.borrow_and_update());
        }
    });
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
    tokio::spawn(access.serve(server, routes::router(api)));
    Ok(())
}

fn show_expiry(tls: Option<&TlsCertificate>, handle: &Handle) {
    let gauge = Gauge::<i64>::default();
    handle.metrics().register(
        "certificate_expiry_timestamp_seconds",
        "When the API's certificate expires; 0 without TLS",
        gauge.clone(),
    );
    if let Some(mut expires_s) = tls.map(TlsCertificate::expires_s) {
        expires_s.mark_changed();
        tokio::spawn(async move {
            while expires_s.changed().await.is_ok() {
                gauge.set(*expires_s.borrow_and_update() as i64);
            }
        });
    }
}

fn bind(config: &ApiConfig, tls: Option<&TlsCertificate>) -> Result<Server, ListenError> {
    let limits = Limits {
        connections: open_files::max_api_connections(),
        connections_each: Some(128),
        streams: Some(budget::MAX_REQUESTS as u32),
        // Enough for the headers of a request with a token.
        first_bytes: 512,
        next_request: Duration::from_secs(10),
    };
    Server::bind(config.listen, tls, limits)
}
