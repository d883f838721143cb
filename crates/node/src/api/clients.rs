//! The clients that have tokens: what each is charged for, and its share of what all of them use.
//!
//! A client's rate is in units of cost. A plain request, or a plain payment, costs one, and takes the node less than
//! [`TIME_PER_UNIT`]. Heavier work costs more in proportion. Some of it can be charged only once it is done, so a client
//! can go into debt, and is then refused until its rate has paid the debt off.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use trellis_client::api::ErrorCode;
use trellis_ledger::Hash;
use trellis_net::{ReadLimit, Sender, TokenBucket};

use super::budget::{Budget, Budgets, MAX_WORKERS, Quota, Share, UsedUp};
use super::failure::Failure;
use crate::Metrics;
use crate::api_config::{ApiClient, Tokens};

/// Processor time on a worker thread that costs one unit.
const TIME_PER_UNIT: Duration = Duration::from_micros(100);
/// Bytes of a request's body, or of a reply, that cost one unit.
const BYTES_PER_UNIT: usize = 32 << 10;
/// Each signature of a badly signed payment costs this much more, since finding it means checking them one by one.
const BAD_SIGNATURE_UNITS: usize = 3;
/// For each unit of its rate, a client may send this many bytes that are not a body, such as headers.
const HEADER_BYTES_PER_UNIT: usize = 512;
/// One charge puts a client in debt for this long at most, so that one with a low rate can still get a statement.
const MAX_CHARGE_S: usize = 60;
/// The log names a misbehaving client this often at most.
const WARNING_GAP: Duration = Duration::from_secs(10);

pub(crate) struct Client {
    name: String,
    token_sha256: Hash,
    units_per_s: usize,
    rate: TokenBucket,
    revoked: Arc<AtomicBool>,
    warnings: TokenBucket,
    counters: ClientMetrics<Counter>,
    pub read_limit: Arc<ReadLimit>,
    /// How many clients the node has.
    pub among: usize,
    // Its shares of what all clients use: half of each, unless it is the only client. So no one token can shut out the rest.
    pub requests: Quota,
    pub workers: Arc<Semaphore>,
    pub uploads: Quota,
    pub downloads: Quota,
}

impl Client {
    pub fn token_sha256(&self) -> Hash {
        self.token_sha256
    }

    pub fn as_sender(&self) -> Sender {
        Sender::Client {
            id: self.token_sha256.0,
            read_limit: self.read_limit.clone(),
        }
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked.load(Ordering::Relaxed)
    }

    /// Charges for a request, or refuses it if the client is over its rate.
    pub fn admit_request(&self) -> Result<(), Failure> {
        self.counters.requests.inc();
        self.try_charge(1)
    }

    /// Charges one unit for each signature of a request's payments, the first of which came with the request. The client
    /// must have a unit for each payment now, and may owe the rest.
    pub fn admit_payments(&self, payments: usize, signatures: usize) -> Result<(), Failure> {
        if payments > self.units_per_s {
            let (name, most) = (&self.name, self.units_per_s);
            let message = format!("{name} may send {most} payments at once; send fewer");
            return Err(Failure::new(ErrorCode::TooLarge, message));
        }
        if signatures > 1 || payments > 1 {
            self.try_charge(payments.saturating_sub(1))?;
            self.charge(signatures.saturating_sub(payments));
        }
        Ok(())
    }

    /// For a request that has waited since it was admitted: the client may have gone into debt meanwhile.
    pub fn check_not_in_debt(&self) -> Result<(), Failure> {
        self.try_charge(0)
    }

    /// For a stream, which is slowed down rather than refused.
    pub async fn wait_and_charge(&self, units: usize) {
        self.counters.cost.inc_by(units as u64);
        self.rate.wait_for(units).await;
    }

    pub fn charge_time(&self, processor_time: Duration) {
        self.charge(processor_time.div_duration_f64(TIME_PER_UNIT) as usize);
    }

    pub fn charge_bytes(&self, bytes: usize) {
        self.charge(bytes / BYTES_PER_UNIT);
    }

    /// For badly signed payments, which had this many signatures in all.
    pub fn charge_bad_signatures(&self, payments: usize, signatures: usize) {
        self.counters.bad_signatures.inc_by(payments as u64);
        self.charge(signatures * BAD_SIGNATURE_UNITS);
        self.warn("an API client sends payments with bad signatures");
    }

    /// Counts a request that was refused because the client already uses all of one of its shares.
    pub fn refuse_as_busy(&self) -> Failure {
        self.counters.refusals.inc();
        self.warn("an API client has used up its share of this node");
        Failure::busy()
    }

    fn charge(&self, units: usize) {
        if units > 0 {
            self.counters.cost.inc_by(units as u64);
            self.rate.take(units.min(MAX_CHARGE_S * self.units_per_s));
        }
    }

    fn try_charge(&self, units: usize) -> Result<(), Failure> {
        if self.rate.try_take(units) {
            self.counters.cost.inc_by(units as u64);
            return Ok(());
        }
        self.counters.refusals.inc();
        self.warn("an API client is over its rate");
        let (name, rate) = (&self.name, self.units_per_s);
        let wait_s = self.rate.debt().as_secs() + 1;
        let message = format!(
            "{name} is over its {rate} requests a second, in which costly requests count as several; wait {wait_s} s"
        );
        Err(Failure::new(ErrorCode::RateLimited, message))
    }

    fn warn(&self, what: &str) {
        if self.warnings.try_take(1) {
            tracing::warn!(client = self.name.as_str(), "{what}");
        }
    }
}

impl Budgets {
    pub fn upload(&self, client: Option<&Client>, bytes: usize) -> Result<Share, Failure> {
        share(&self.uploads, client, |it| &it.uploads, bytes)
    }

    pub fn download(&self, client: Option<&Client>, bytes: usize) -> Result<Share, Failure> {
        share(&self.downloads, client, |it| &it.downloads, bytes)
    }

    pub fn request(&self, client: Option<&Client>) -> Result<Share, Failure> {
        share(&self.requests, client, |it| &it.requests, 1)
    }
}

fn share(
    budget: &Budget,
    client: Option<&Client>,
    quota: fn(&Client) -> &Quota,
    amount: usize,
) -> Result<Share, Failure> {
    budget
        .share(client.map(quota), amount)
        .map_err(|used_up| match (used_up, client) {
            (UsedUp::Quota, Some(client)) => client.refuse_as_busy(),
            _ => Failure::busy(),
        })
}

/// The current clients, which the operator can replace while the node runs.
pub(super) struct Clients {
    /// By the hashes of their tokens, so the time that a look-up takes tells nothing about a token.
    /// `None` if no token is needed.
    by_token: RwLock<Option<HashMap<Hash, Arc<Client>>>>,
    pub budgets: Budgets,
    metrics: ClientMetrics<ByClient>,
}

impl Clients {
    pub fn new(tokens: &Tokens, metrics: &Metrics) -> Clients {
        let clients = Clients {
            by_token: RwLock::default(),
            budgets: Budgets::default(),
            metrics: ClientMetrics::register(metrics),
        };
        clients.replace(tokens);
        clients
    }

    pub fn need_tokens(&self) -> bool {
        self.by_token.read().is_some()
    }

    pub fn find(&self, token: &str) -> Option<Arc<Client>> {
        let hash = Hash(Sha256::digest(token).into());
        self.by_token.read().as_ref()?.get(&hash).cloned()
    }

    /// Revokes every token that is not among `tokens`. Each client that stays starts afresh, with no debt.
    pub fn replace(&self, tokens: &Tokens) {
        let Tokens::Required(entries) = tokens else {
            return;
        };
        let mut by_token = self.by_token.write();
        let mut former = by_token.take().unwrap_or_default();
        let client = |entry: &ApiClient| {
            // Requests under way still point to the former record, and must learn of a later revocation too.
            let revoked = former
                .remove(&entry.token_sha256)
                .map(|c| c.revoked.clone());
            let client = self.client(entry, entries.len(), revoked.unwrap_or_default());
            (entry.token_sha256, Arc::new(client))
        };
        *by_token = Some(entries.iter().map(client).collect());
        for client in former.values() {
            client.revoked.store(true, Ordering::Relaxed);
            tracing::info!(client = client.name.as_str(), "revoked an API token");
        }
    }

    fn client(&self, entry: &ApiClient, clients: usize, revoked: Arc<AtomicBool>) -> Client {
        let units_per_s = entry.requests_per_s.get() as usize;
        Client {
            name: entry.name.clone(),
            token_sha256: entry.token_sha256,
            units_per_s,
            rate: TokenBucket::new(units_per_s as f64, Duration::from_secs(1)),
            revoked,
            warnings: TokenBucket::new(1.0 / WARNING_GAP.as_secs_f64(), WARNING_GAP),
            counters: self.metrics.of(&entry.name),
            read_limit: Arc::new(ReadLimit::new(units_per_s * HEADER_BYTES_PER_UNIT)),
            among: clients,
            requests: self.budgets.requests.quota(clients),
            workers: Arc::new(Semaphore::new(MAX_WORKERS / clients.min(2))),
            uploads: self.budgets.uploads.quota(clients),
            downloads: self.budgets.downloads.quota(clients),
        }
    }
}

type ByClient = Family<[(&'static str, String); 1], Counter>;

struct ClientMetrics<T> {
    requests: T,
    cost: T,
    refusals: T,
    bad_signatures: T,
}

impl ClientMetrics<ByClient> {
    fn register(metrics: &Metrics) -> Self {
        let family = |name, help| {
            let family = ByClient::default();
            metrics.register(name, help, family.clone());
            family
        };
        ClientMetrics {
            requests: family("api_client_requests", "Requests with this client's token"),
            cost: family(
                "api_client_cost",
                "What this client was charged, in the units of its requests_per_s",
            ),
            refusals: family(
                "api_client_refusals",
                "Requests refused because this client was over its rate or its share of the node",
            ),
            bad_signatures: family(
                "api_client_bad_signatures",
                "Payments from this client that had a bad signature",
            ),
        }
    }

    fn of(&self, name: &str) -> ClientMetrics<Counter> {
        let counter = |family: &ByClient| family.get_or_create_owned(&[("client", name.into())]);
        ClientMetrics {
            requests: counter(&self.requests),
            cost: counter(&self.cost),
            refusals: counter(&self.refusals),
            bad_signatures: counter(&self.bad_signatures),
        }
    }
}
