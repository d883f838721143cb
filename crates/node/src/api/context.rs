//! What every route works from, and the one place that decides which ledger a client may see.
//!
//! The replica serves only once it is as far as it ever was before a restart. Each read then reflects the replica's
//! tip at some moment during the request, whether it comes from the replica, the log or the indexes. So no read that
//! begins after another has ended can reflect an earlier ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trellis_client::api::{AS_OF_HEADER, ErrorCode};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, Hash, Header, Ledger, PublicKey, Seal};
use trellis_replica::{Halt, History, MapHistory, Now, Replica, TryLater};

use super::body::{Budget, JSON};
use super::failure::Failure;
use super::indexes::Indexes;
use super::payments::Desk;
use super::routes::LastMargins;
use super::seals::VerifiedSeals;
use crate::{Handle, View};

/// Threads that read the disk or think for clients at once.
const MAX_WORKERS: usize = 4;
/// How long a request waits for one of those.
const WORKER_WAIT: Duration = Duration::from_secs(5);
const PULSE_GAP: Duration = Duration::from_secs(1);
pub(super) const UPLOAD_BYTES: usize = 32 << 20;
/// Room for two of the largest ledgers.
pub(super) const DOWNLOAD_BYTES: usize = 128 << 20;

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

    /// Runs work that blocks or takes long, apart from the API's thread.
    pub async fn work<T: Send + 'static>(
        self: &Arc<Api>,
        work: impl FnOnce(&Api) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let place = tokio::time::timeout(WORKER_WAIT, self.workers.clone().acquire_owned()).await;
        let (place, api) = (
            place.ok().and_then(Result::ok).ok_or_else(Failure::busy)?,
            self.clone(),
        );
        let done = tokio::task::spawn_blocking(move || {
            let _place = place;
            work(&api)
        });
        done.await.map_err(|_| Failure::busy())?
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

    /// The replica's seals on a ledger and those in the archive, which it never waits for. Unchecked.
    pub async fn seals(self: &Arc<Api>, sequence: u64) -> Result<(u64, Vec<Seal>), Failure> {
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
