//! What every route works from: the state that all requests share, and one request's use of it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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
use trellis_replica::{History, MapHistory, TryLater};
use trellis_store::index::{IndexError, Reader};

use super::access::Permit;
use super::activity::ActivityLog;
use super::budget::{Budgets, MAX_WORKERS, Share};
use super::caches::{CachedMargins, ReceiptMakers, VerifiedSeals};
use super::clients::Client;
use super::failure::Failure;
use super::indexes::{Indexes, watchers};
use super::media::JSON;
use super::pending::{self, ConfirmationTimes};
use super::seal_requests::SealRequests;
use super::submit_queue::SubmitQueue;
use crate::answer_queue::AnswerQueue;
use crate::archive_readers::work_for_client;
use crate::command::AsOf;
use crate::handle::{Handle, Unavailable, View};

/// How long a request waits for a worker thread.
const WORKER_WAIT: Duration = Duration::from_secs(5);
/// A health check that succeeded stands for this long.
const HEALTH_CHECK_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Api {
    pub handle: Handle,
    pub key: PublicKey,
    pub genesis: Arc<Genesis>,
    pub network: Hash,
    pub submit_queue: SubmitQueue,
    pub answers: Arc<AnswerQueue>,
    pub confirmation_times: Arc<ConfirmationTimes>,
    pub activity: ActivityLog,
    pub indexes: Indexes,
    pub maps: Mutex<MapHistory>,
    pub margins: Arc<tokio::sync::Mutex<Option<CachedMargins>>>,
    pub verified_seals: VerifiedSeals,
    pub seal_requests: SealRequests,
    pub receipt_makers: ReceiptMakers,
    pub budgets: Budgets,
    workers: Arc<Semaphore>,
    /// When the replica last answered a health check.
    last_healthy: tokio::sync::Mutex<Option<Instant>>,
}

impl Api {
    pub fn new(handle: Handle, key: PublicKey, answers: Arc<AnswerQueue>, budgets: Budgets) -> Api {
        let genesis = handle.genesis();
        Api {
            key,
            network: genesis.hash(),
            genesis,
            submit_queue: SubmitQueue::new(handle.clone()),
            confirmation_times: pending::start(handle.metrics(), answers.clone()),
            answers,
            activity: ActivityLog::default(),
            indexes: Indexes::default(),
            maps: Mutex::new(MapHistory::new(handle.history().clone())),
            margins: Default::default(),
            verified_seals: VerifiedSeals::default(),
            seal_requests: SealRequests::default(),
            receipt_makers: ReceiptMakers::default(),
            budgets,
            workers: Arc::new(Semaphore::new(MAX_WORKERS)),
            last_healthy: Default::default(),
            handle,
        }
    }

    /// The ledger that a read which begins now must reflect.
    pub async fn served(&self) -> Result<View, Failure> {
        Ok(self.handle.served().await?)
    }

    pub fn check_not_in_doubt(&self) -> Result<(), Failure> {
        if !self.handle.is_in_doubt() {
            return Ok(());
        }
        // The end of a doubt waits for a write, so it lasts for as long as the disk hangs.
        Err(match self.handle.view().borrow().refusal {
            Some(TryLater::SlowDisk) => Unavailable::SlowDisk.into(),
            _ => Unavailable::NotServing.into(),
        })
    }

    /// Whether the replica's thread responds. Strangers may ask, so one ping is sent at a time, and they share its outcome.
    pub async fn check_health(&self) -> Result<(), Failure> {
        let check = async {
            let mut last = self.last_healthy.lock().await;
            if last.is_none_or(|last| last.elapsed() >= HEALTH_CHECK_GAP) {
                self.handle.ping().await?;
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
        let body = self.budgets.downloads.hold(bytes)?;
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
        reached(view, sequence)?;
        let header = self.history().header(sequence)?;
        if header.is_some_and(|header| header.trust_map == view.roster.hash()) {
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

    /// For a stream, which waits until its client is out of debt, and so must not be refused for that.
    pub fn allowing_debt(self) -> Context {
        self.has_begun_work.store(true, Ordering::Relaxed);
        self
    }

    /// Room for so many bytes of a reply whose length is not known when its headers leave.
    pub fn room_to_stream(&self, bytes: usize) -> Result<Share, Failure> {
        self.budgets.download(self.client.as_deref(), bytes)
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
            let (_held, began) = (own_worker, thread_processor_time());
            let outcome = work_for_client(worker, || work(&api));
            client.inspect(|client| {
                client.charge_time(thread_processor_time().saturating_sub(began))
            });
            outcome
        });
        done.await.map_err(|_| Failure::busy())?
    }

    /// Runs `read` on the indexes as they were just after `as_of`, which the node must have served.
    pub async fn read_index<T: Send + 'static>(
        &self,
        as_of: Header,
        read: impl FnOnce(&Api, &Reader) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, Failure> {
        if self.indexes.are_off() {
            let watchers = watchers(&self.handle.view().borrow().roster).join(", ");
            let message = format!(
                "this node keeps no indexes; ask one that does, such as a watcher ({watchers})"
            );
            return Err(Failure::new(ErrorCode::NoIndex, message));
        }
        self.indexes.wait_for(as_of.sequence).await;
        self.work(move |api| Ok(api.indexes.read(&as_of, |reader| read(api, reader))?))
            .await
    }

    /// The unchecked seals on a ledger: the replica's, and any in the archive.
    pub async fn seals(&self, sequence: u64) -> Result<AsOf<Vec<Seal>>, Failure> {
        let at_hand = self.handle.seals(sequence).await?;
        let stored = self
            .work(move |api| Ok(api.history().seals(sequence).unwrap_or_default()))
            .await?;
        let by_signer: BTreeMap<_, _> = stored
            .into_iter()
            .chain(at_hand.value)
            .map(|seal| (seal.signer, seal))
            .collect();
        Ok(AsOf {
            value: by_signer.into_values().collect(),
            ..at_hand
        })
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
