//! What a gateway tells Prometheus. Every name begins with `trellis_gateway_`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::door::DoorMetrics;
use crate::model::Partner;

/// A part of an order's way. The names say what is waited for, and not which code does it.
#[derive(Clone, Copy)]
pub enum Stage {
    /// For each request, from when it is asked until the rows that deciding needs are in memory.
    Read,
    /// For each request, from then until its append leaves.
    Decide,
    /// For each request, from then until that append has been proven and posted.
    Ledger,
    /// For each ledger, from when a node shows it until it is downloaded and proven.
    Proof,
    /// For each offer, until the partner has answered it.
    Offer,
    /// For each call, until the back end has answered it.
    Webhook,
}

/// By [`Stage`].
const STAGES: [&str; 6] = ["read", "decide", "ledger", "proof", "offer", "webhook"];

type ByFirm = Family<[(&'static str, String); 1], Gauge>;

pub struct Metrics {
    registry: Registry,
    shown_partners: Mutex<BTreeSet<String>>,
    stage_seconds: [Histogram; STAGES.len()],
    /// By HTTP status.
    pub replies: Family<[(&'static str, u16); 1], Counter>,
    pub door: DoorMetrics,
    pub payments_signed: Counter,
    pub payments_resent: Counter,
    pub second_copies: Counter,
    pub appends_given_up: Counter,
    pub order_batch_seconds: Histogram,
    pub posting_seconds: Histogram,
    pub follower_failures: Counter,
    pub webhooks_taken: Counter,
    pub webhooks_failed: Counter,
    pub core_unanswered: Counter,
    pub ready: Gauge,
    pub reload_failed: Gauge,
    /// By certificate.
    pub expiries: Family<[(&'static str, &'static str); 1], Gauge>,
    partner_down: ByFirm,
    partner_contested: ByFirm,
    pub database_up: Gauge,
    pub alarms: Gauge,
    pub low_balances: Gauge,
    pub ledger: Gauge,
    pub ledger_age_seconds: Gauge,
    pub pending_payments: Gauge,
    pub pending_deposits: Gauge,
    pub pending_webhooks: Gauge,
}

pub fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.001, 2.0, 14))
}

impl Metrics {
    /// The books measure their `saves` themselves.
    pub fn new(saves: Histogram) -> Metrics {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("trellis_gateway");
        let all = &mut registry;
        add(
            all,
            "saving_seconds",
            "Transactions that save posted ledgers",
            saves,
        );
        let stages = Family::<[(&str, &str); 1], _>::new_with_constructor(seconds as fn() -> _);
        let stages = add(all, "stage_seconds", "The parts of an order's way", stages);
        Metrics {
            stage_seconds: STAGES.map(|name| stages.get_or_create_owned(&[("stage", name)])),
            replies: add(
                all,
                "replies",
                "Replies of the firm's API",
                Family::default(),
            ),
            door: DoorMetrics::new(all),
            payments_signed: add(
                all,
                "payments_signed",
                "Orders that this gateway put in appends",
                Counter::default(),
            ),
            second_copies: add(
                all,
                "second_copies",
                "Appends that went to a second node, since no lookout saw the first pass them on in time",
                Counter::default(),
            ),
            payments_resent: add(
                all,
                "payments_resent",
                "Appends that were sent again",
                Counter::default(),
            ),
            appends_given_up: add(
                all,
                "appends_given_up",
                "Appends whose requests were decided again",
                Counter::default(),
            ),
            order_batch_seconds: add(all, "order_batch_seconds", "The writer's turns", seconds()),
            posting_seconds: add(
                all,
                "posting_seconds",
                "Postings of proven ledgers, in memory",
                seconds(),
            ),
            follower_failures: add(
                all,
                "follower_failures",
                "Times that following failed",
                Counter::default(),
            ),
            webhooks_taken: add(
                all,
                "webhooks_taken",
                "Deliveries that got 2xx",
                Counter::default(),
            ),
            webhooks_failed: add(
                all,
                "webhooks_failed",
                "Deliveries that did not",
                Counter::default(),
            ),
            core_unanswered: add(
                all,
                "core_unanswered",
                "Questions that the core did not answer in time, or not as it should",
                Counter::default(),
            ),
            ready: add(all, "ready", "Whether /ready says so", Gauge::default()),
            reload_failed: add(
                all,
                "reload_failed",
                "Whether the last reload refused a file",
                Gauge::default(),
            ),
            expiries: add(
                all,
                "certificate_expiry_timestamp_seconds",
                "When each certificate in use expires",
                Family::default(),
            ),
            partner_down: add(
                all,
                "partner_down",
                "Whether the last message to each partner has failed",
                Family::default(),
            ),
            partner_contested: add(
                all,
                "partner_contested",
                "Sponsored partners whose names a second account claims",
                Family::default(),
            ),
            database_up: add(
                all,
                "database_up",
                "Whether the gauges below are fresh",
                Gauge::default(),
            ),
            low_balances: add(
                all,
                "low_balances",
                "Watched balances that are below their thresholds",
                Gauge::default(),
            ),
            alarms: add(
                all,
                "alarms",
                "Signs that someone else has a seed",
                Gauge::default(),
            ),
            ledger: add(
                all,
                "ledger",
                "The last ledger in the books",
                Gauge::default(),
            ),
            ledger_age_seconds: add(
                all,
                "ledger_age_seconds",
                "How long ago it closed",
                Gauge::default(),
            ),
            pending_payments: add(
                all,
                "pending_payments",
                "Signed and not settled",
                Gauge::default(),
            ),
            pending_deposits: add(
                all,
                "pending_deposits",
                "Deposits not yet swept",
                Gauge::default(),
            ),
            pending_webhooks: add(
                all,
                "pending_webhooks",
                "Events not yet taken",
                Gauge::default(),
            ),
            shown_partners: Mutex::default(),
            registry,
        }
    }

    pub fn show_partners(&self, partners: Vec<Partner>) {
        let families = [&self.partner_down, &self.partner_contested];
        let mut shown = self.shown_partners.lock();
        let firms = BTreeSet::from_iter(partners.iter().map(|it| it.firm.clone()));
        for gone in std::mem::replace(&mut *shown, firms).difference(&shown) {
            for family in families {
                family.remove(&[("firm", gone.clone())]);
            }
        }
        for it in partners {
            let (labels, states) = (
                [("firm", it.firm)],
                [it.down.is_some(), it.contested.is_some()],
            );
            for (family, is_so) in families.into_iter().zip(states) {
                family.get_or_create(&labels).set(is_so.into());
            }
        }
    }

    pub fn observe(&self, stage: Stage, took: Duration) {
        self.stage_seconds[stage as usize].observe(took.as_secs_f64());
    }

    pub async fn time<T>(&self, stage: Stage, work: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let outcome = work.await;
        self.observe(stage, began.elapsed());
        outcome
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("writing to memory cannot fail");
        text
    }
}
