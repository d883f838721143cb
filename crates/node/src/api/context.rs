//! What every route works from, and the one place that decides which ledger a client may see.
//!
//! The replica serves only once it is as far as it ever was before a restart. Each read then reflects the replica's
//! tip at some moment during the request, whether it comes from the replica, the log or the indexes. So no read that
//! begins after another has ended can reflect an earlier ledger.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;
use trellis_client::api::{AS_OF_HEADER, ErrorCode};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, Hash, Header, Ledger, PublicKey, Seal};
use trellis_replica::{Halt, History, MapHistory, Now, Replica, TryLater};

use super::access::Permit;
use super::body::JSON;
use super::budget::{Budget, DOWNLOAD_BYTES, MAX_WORKERS, UPLOAD_BYTES};
use super::clients::Client;
use super::failure::Failure;
use super::indexes::Indexes;
use super::payments::Desk;
use super::routes::LastMargins;
use super::seals::VerifiedSeals;
use crate::{Handle, View};

/// How long a request waits for a worker thread.
const WORKER_WAIT: Duration = Duration::from_secs(5);
const PULSE_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Api {
    pub handle: Handle,
    pub key: PublicKey,
    pub genesis: Arc<Genesis>,
    pub network: Hash,
    pub desk: Desk,
    pub indexes: Indexes,
    pub maps: Mutex<MapHistory>,
    pub margins: LastMargins,
    pub verified_seals: VerifiedSeals,
    pub uploads: Budget,
    downloads: Budget,
    workers: Arc<Semaphore>,
    /// The latest ledger that the replica has shown to anyone. Its [`View`] follows at the end of the same turn.
    shown: AtomicU64,
    /// When the replica last answered a health check.
    pulse: tokio::sync::Mutex<Option<Instant>>,
}

impl Api {
    pub fn new(handle: Handle, key: PublicKey, desk: Desk) -> Api {
        let genesis = handle.genesis();
        Api {
            key,
            network: genesis.hash(),
            genesis,
            desk,
            indexes: Indexes::default(),
            maps: Mutex::new(MapHistory::new(handle.history().clone())),
            margins: LastMargins::default(),
            verified_seals: VerifiedSeals::default(),
            uploads: Budget::new(UPLOAD_BYTES),
            downloads: Budget::new(DOWNLOAD_BYTES),
            workers: Arc::new(Semaphore::new(MAX_WORKERS)),
            shown: AtomicU64::new(0),
            pulse: Default::default(),
            handle,
        }
    }

    /// The ledger that a read which begins now must reflect.
    pub async fn served(&self) -> Result<View, TryLater> {
        let (shown, mut views) = (
            self.shown.load(Ordering::Relaxed),
            self.handle.view().clone(),
        );
        let view = views
            .wait_for(|view| view.tip.sequence >= shown)
            .await
            .map_err(|_| TryLater::NotInSync)?;
        if view.serving {
            Ok(view.clone())
        } else {
            Err(TryLater::NotInSync)
        }
    }

    /// Notes that a client is about to see the replica's state after this ledger.
    pub fn show(&self, sequence: u64) -> u64 {
        self.shown.fetch_max(sequence, Ordering::Relaxed);
        sequence
    }

    /// Asks the replica, if it is serving, and gives the ledger that its answer reflects too. `ask` must be quick.
    pub async fn ask<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&mut Replica, Now) -> Result<T, Halt> + Send + 'static,
    ) -> Result<(u64, T), Failure> {
        let asked = self.handle.call(|replica, now| {
            replica
                .is_serving()
                .then(|| Ok((replica.state().tip().sequence, ask(replica, now)?)))
                .transpose()
        });
        let (as_of, answer) = asked.await?.ok_or(TryLater::NotInSync)?;
        Ok((self.show(as_of), answer))
    }

    /// Whether the replica takes turns. Strangers may ask, so they get one call at a time, and share its outcome.
    pub async fn check_pulse(&self) -> Result<(), Failure> {
        let check = async {
            let mut last = self.pulse.lock().await;
            if last.is_none_or(|last| last.elapsed() >= PULSE_GAP) {
                self.handle.call(|_, _| Ok(())).await?;
                *last = Some(Instant::now());
            }
            Ok(())
        };
        let stuck = |_| {
            Failure::new(
                ErrorCode::TryLater,
                "this node's replica is stuck; check its disk",
            )
        };
        tokio::time::timeout(WORKER_WAIT, check)
            .await
            .map_err(stuck)?
    }

    /// A reply that may be long. It counts against a budget until the client has taken it.
    pub fn download(
        &self,
        as_of: u64,
        media_type: &'static str,
        bytes: Vec<u8>,
    ) -> Result<Response, Failure> {
        let body = self.downloads.hold(bytes)?;
        Ok(([(CONTENT_TYPE, media_type)], [(AS_OF_HEADER, as_of)], body).into_response())
    }

    pub fn download_json(
        &self,
        as_of: u64,
        reply: &impl serde::Serialize,
    ) -> Result<Response, Failure> {
        self.download(
            as_of,
            JSON,
            serde_json::to_vec(reply).expect("the API's types have only strings for keys"),
        )
    }

    pub fn history(&self) -> &dyn History {
        &**self.handle.history()
    }

    /// Blocks, as do the two below.
    pub fn header(&self, view: &View, sequence: u64) -> Result<Header, Failure> {
        reached(view, sequence)?;
        self.history()
            .header(sequence)?
            .ok_or_else(|| not_held(sequence))
    }

    pub fn ledger(&self, view: &View, sequence: u64) -> Result<Ledger, Failure> {
        reached(view, sequence)?;
        if sequence == 0 {
            return Err(Failure::new(
                ErrorCode::NotFound,
                "ledger 0 has a header but no body; see /v1/genesis",
            ));
        }
        self.history()
            .ledger(sequence)?
            .ok_or_else(|| not_held(sequence))
    }

    /// The trust map that the ledger left.
    pub fn roster_after(&self, view: &View, sequence: u64) -> Result<Arc<Roster>, Failure> {
        if self.header(view, sequence)?.trust_map == view.roster.hash() {
            return Ok(view.roster.clone());
        }
        let map = self
            .maps
            .lock()
            .map_after(sequence)?
            .ok_or_else(|| not_held(sequence))?;
        Ok(Arc::new(Roster::new(map)))
    }
}

/// The [`Api`] as one request uses it. Work that is started through it is charged to that request's client.
#[derive(Clone)]
pub(crate) struct Context {
    api: Arc<Api>,
    client: Option<Arc<Client>>,
    /// A request that has begun its work may finish, even if that puts its client in debt.
    has_begun_work: Arc<AtomicBool>,
}

impl FromRequestParts<Arc<Api>> for Context {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Context, Infallible> {
        let permit = parts.extensions.get::<Permit>();
        Ok(Context {
            api: api.clone(),
            client: permit.and_then(Permit::client).cloned(),
            has_begun_work: Arc::default(),
        })
    }
}

impl Deref for Context {
    type Target = Api;

    fn deref(&self) -> &Api {
        &self.api
    }
}

impl Context {
    /// `None` on a node that needs no tokens.
    pub fn client(&self) -> Option<&Arc<Client>> {
        self.client.as_ref()
    }

    /// For work whose outcome all clients share.
    pub fn free_of_charge(self) -> Context {
        Context {
            client: None,
            ..self
        }
    }

    /// Runs work that blocks or takes long on a worker thread, and charges the client for its processor time.
    pub async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Api) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let deadline = tokio::time::Instant::now() + WORKER_WAIT;
        let acquire = async |workers: &Arc<Semaphore>| {
            let waited = tokio::time::timeout_at(deadline, workers.clone().acquire_owned()).await;
            waited.ok()?.ok()
        };
        let mut own_worker = None;
        if let Some(client) = &self.client {
            own_worker = Some(
                acquire(&client.workers)
                    .await
                    .ok_or_else(|| client.refuse_as_busy())?,
            );
            if !self.has_begun_work.swap(true, Ordering::Relaxed) {
                client.check_not_in_debt()?;
            }
        }
        let worker = acquire(&self.workers).await.ok_or_else(Failure::busy)?;
        let (api, client) = (self.api.clone(), self.client.clone());
        let done = tokio::task::spawn_blocking(move || {
            let (_held, began) = ((worker, own_worker), thread_processor_time());
            let outcome = work(&api);
            client.inspect(|client| {
                client.charge_time(thread_processor_time().saturating_sub(began))
            });
            outcome
        });
        done.await.map_err(|_| Failure::busy())?
    }

    /// The replica's seals on a ledger and those in the archive, which it never waits for. Unchecked.
    pub async fn seals(&self, sequence: u64) -> Result<(u64, Vec<Seal>), Failure> {
        let (as_of, at_hand) = self.ask(move |replica, _| replica.seals(sequence)).await?;
        let stored = self
            .work(move |api| Ok(api.history().seals(sequence).unwrap_or_default()))
            .await?;
        let by_signer: BTreeMap<_, _> = stored
            .into_iter()
            .chain(at_hand)
            .map(|seal| (seal.signer, seal))
            .collect();
        Ok((as_of, by_signer.into_values().collect()))
    }
}

/// Unlike the time that passes, this does not grow while the machine is busy with something else.
fn thread_processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .unwrap_or_default()
}

fn reached(view: &View, sequence: u64) -> Result<(), Failure> {
    let tip = view.tip.sequence;
    if sequence <= tip {
        return Ok(());
    }
    Err(Failure::new(
        ErrorCode::NotYet,
        format!("this node is at ledger {tip}; ask for ledger {sequence} again later"),
    ))
}

fn not_held(sequence: u64) -> Failure {
    Failure::new(
        ErrorCode::TryLater,
        format!("this node is still fetching ledger {sequence}; try another"),
    )
}
