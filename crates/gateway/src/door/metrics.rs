//! What the door tells Prometheus.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::bulkhead::Kind;
use super::rule::{Culprit, Rule, Strain, TARGET_WAIT_MS, Verdict};
use super::waits::Queue;

#[derive(Clone, Default)]
pub struct DoorMetrics {
    verdicts: Family<[(&'static str, &'static str); 2], Counter>,
    strains: Family<[(&'static str, &'static str); 1], Counter>,
    inside: Gauge,
    waiting: Gauge,
    own_wait_ms: Gauge,
    horizon_ms: Gauge,
}

impl DoorMetrics {
    pub fn new(registry: &mut Registry) -> DoorMetrics {
        let (it, door) = (Self::default(), registry.sub_registry_with_prefix("door"));
        let help =
            "Requests that were let in, or refused because of the gateway, the ledger or a partner";
        door.register("verdicts", help, it.verdicts.clone());
        let help = "How often the door found that a queue had stood for too long";
        door.register("strains", help, it.strains.clone());
        for (name, help, gauge) in [
            ("inside", "Requests let in and unanswered", &it.inside),
            ("waiting", "Requests that wait to be let in", &it.waiting),
            ("own_wait_ms", "How long work waits here", &it.own_wait_ms),
            ("horizon_ms", "How long an order may take", &it.horizon_ms),
        ] {
            door.register(name, help, gauge.clone());
        }
        it
    }

    pub(super) fn count(&self, kind: &Kind, verdict: Verdict) {
        let kind = match kind {
            Kind::Payment => "payment",
            Kind::Remittance { .. } => "remittance",
            Kind::Read | Kind::Balances => "read",
        };
        let verdict = match verdict {
            Verdict::Enter { .. } => "admitted",
            Verdict::Refuse { culprit, .. } => match culprit {
                Culprit::Gateway => "gateway",
                Culprit::Ledger => "ledger",
                Culprit::Partner => "partner",
            },
        };
        let labels = [("kind", kind), ("verdict", verdict)];
        self.verdicts.get_or_create(&labels).inc();
    }

    pub(super) fn note_wait(&self, queue: Queue, wait_ms: u64) {
        let strains = self.strains.get_or_create(&[("queue", queue.name())]);
        strains.inc_by((wait_ms > TARGET_WAIT_MS).into());
    }

    pub(super) fn note<T>(&self, rule: &Rule<T>, strain: Strain) {
        self.inside.set(rule.inside() as i64);
        self.waiting.set(rule.waiting() as i64);
        self.own_wait_ms.set(strain.wait_ms as i64);
        self.horizon_ms.set(rule.horizon_ms() as i64);
    }
}
