//! What a node tells Prometheus. Every name begins with `trellis_`, and counters end in `_total`.

use parking_lot::Mutex;
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use trellis_client::api::DiskStatus;
use trellis_net::LinkCap;
use trellis_replica::{Channel, Stage, Status};

type Label = [(&'static str, &'static str); 1];

const PREFIX: &str = "trellis";
const STAGES: [(Stage, &str); 5] = [
    (Stage::Starting, "starting"),
    (Stage::CatchingUp, "catching_up"),
    (Stage::Amnesia, "amnesia"),
    (Stage::Voting, "voting"),
    (Stage::Following, "following"),
];

/// One counter for each channel.
pub(crate) struct ByChannel([Counter; 3]);

impl ByChannel {
    fn register(registry: &mut Registry, name: &str, help: &str) -> ByChannel {
        let family = Family::<Label, Counter>::default();
        let counters = ["votes", "lanes", "history"]
            .map(|channel| family.get_or_create_owned(&[("channel", channel)]));
        registry.register(name, help, family);
        ByChannel(counters)
    }

    pub fn add(&self, channel: Channel, amount: usize) {
        self.0[channel as usize].inc_by(amount as u64);
    }
}

pub(crate) struct Metrics {
    registry: Mutex<Registry>,
    pub(crate) received_bytes: ByChannel,
    pub(crate) received_messages: ByChannel,
    pub(crate) sent_bytes: ByChannel,
    pub(crate) sent_messages: ByChannel,
    pub(crate) dropped_messages: ByChannel,
    pub(crate) links_opened: Counter,
    pub(crate) links_refused: Counter,
    pub(crate) turn_seconds: Histogram,
    pub(crate) sync_seconds: Histogram,
    /// As the disk keeper last found it. `None` without a budget.
    pub(crate) disk: Mutex<Option<DiskStatus>>,
    /// The room on the data folder's disk. `None` with a budget.
    pub(crate) unbudgeted_free_bytes: Mutex<Option<u64>>,
}

impl Metrics {
    pub(crate) fn new() -> Metrics {
        let mut registry = Registry::with_prefix(PREFIX);
        let mut by_channel = |name, help| ByChannel::register(&mut registry, name, help);
        let metrics = Metrics {
            received_bytes: by_channel(
                "received_bytes",
                "Bytes from peers, without those of TLS and TCP",
            ),
            received_messages: by_channel("received_messages", "Messages from peers"),
            sent_bytes: by_channel("sent_bytes", "Bytes to peers, without those of TLS and TCP"),
            sent_messages: by_channel("sent_messages", "Messages to peers, each receiver counted"),
            dropped_messages: by_channel(
                "dropped_messages",
                "Messages not sent because a queue was full",
            ),
            links_opened: Counter::default(),
            links_refused: Counter::default(),
            turn_seconds: Histogram::new(exponential_buckets(0.000_1, 4.0, 9)),
            sync_seconds: Histogram::new(exponential_buckets(0.000_1, 4.0, 9)),
            disk: Mutex::default(),
            unbudgeted_free_bytes: Mutex::default(),
            registry: Mutex::new(registry),
        };
        metrics.register(
            "links_opened",
            "Links that came up",
            metrics.links_opened.clone(),
        );
        metrics.register(
            "links_refused",
            "Inbound peer connections that failed their handshake or were over the rate of new links",
            metrics.links_refused.clone(),
        );
        metrics.register(
            "turn_seconds",
            "Time for one pass of the replica's main loop",
            metrics.turn_seconds.clone(),
        );
        metrics.register(
            "sync_seconds",
            "Time for one sync of the log, the vote journal or the vote mark",
            metrics.sync_seconds.clone(),
        );
        metrics
    }

    pub(crate) fn register_link_cap(&self, cap: &LinkCap) {
        for (name, it) in [("link_in", &cap.inward), ("link_out", &cap.outward)] {
            let (bytes, waits) = (format!("{name}_bytes"), format!("{name}_wait_seconds"));
            self.register(&bytes, "Bytes that crossed the cap", it.bytes.clone());
            self.register(&waits, "Time that they waited", it.wait_seconds.clone());
        }
    }

    /// `name` is without the prefix.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.registry.lock().register(name, help, metric);
    }

    pub(crate) fn text(&self, status: Status) -> String {
        let mut text = String::new();
        (encode_registry(&mut text, &self.registry.lock()))
            .and_then(|()| encode_registry(&mut text, &of_status(&status)))
            .and_then(|()| encode_eof(&mut text))
            .expect("writing to memory cannot fail");
        text
    }
}

fn of_status(status: &Status) -> Registry {
    let mut registry = Registry::with_prefix(PREFIX);
    let Status {
        tip,
        slot,
        counters,
        ..
    } = status;
    let behind = status
        .catch_up
        .as_ref()
        .map_or(0, |catch_up| catch_up.target.saturating_sub(tip.sequence));
    // One that the others need hears no quorum, so it never gets past the first stage.
    let has_amnesia =
        status.stage == Stage::Amnesia || status.stage == Stage::Starting && status.has_lost_votes;
    for (name, help, value) in [
        (
            "amnesia",
            "Whether this validator is silent because it may have forgotten its votes, and is not catching up",
            f64::from(u8::from(has_amnesia)),
        ),
        (
            "serving",
            "Whether the node answers clients",
            f64::from(u8::from(status.serving)),
        ),
        (
            "ledger_sequence",
            "The last ledger applied",
            tip.sequence as f64,
        ),
        (
            "ledger_close_time_seconds",
            "The close time of the last ledger applied",
            tip.close_time_ms as f64 / 1e3,
        ),
        (
            "ledgers_behind",
            "Ledgers still to fetch while catching up",
            behind as f64,
        ),
        (
            "slot_open_seconds",
            "How long ago the next ledger's proposal was due",
            slot.open_ms as f64 / 1e3,
        ),
        (
            "slow_disk",
            "Whether the node turns clients away because its disk is slow or has hung",
            f64::from(u8::from(status.is_disk_slow)),
        ),
        (
            "write_wait_seconds",
            "How long its oldest write that is not yet durable has waited",
            status.write_wait_ms as f64 / 1e3,
        ),
        (
            "linked_peers",
            "Nodes that it has a link with",
            status.linked.len() as f64,
        ),
        (
            "present_validators",
            "Validators that keep up with the ledgers",
            status.present.len() as f64,
        ),
        (
            "passed_over_peers",
            "Peers that this node skips for now, because they failed or misbehaved",
            status.passed_over.len() as f64,
        ),
        (
            "wrong_clocks",
            "Nodes whose clocks are over two seconds from the validators' median",
            status.wrong_clocks.len() as f64,
        ),
        (
            "missing_pieces",
            "Chunks of the genesis, and damaged ledgers, that are being fetched from peers",
            status.missing_pieces as f64,
        ),
        (
            "skipped_ledgers",
            "Ledgers that a snapshot let it skip, and that it has yet to fetch",
            status
                .gaps
                .iter()
                .map(|gap| gap.end() - gap.start() + 1)
                .sum::<u64>() as f64,
        ),
        (
            "snapshot_age_ledgers",
            "Ledgers since its newest snapshot, or since the genesis",
            (tip.sequence - status.snapshots.first().unwrap_or(&0)) as f64,
        ),
        (
            "pending_payments",
            "Payments that this node has accepted and that have no final status yet",
            status.pending_payments as f64,
        ),
        (
            "relayed_validators",
            "Validators that it hears only through other nodes",
            status.relayed_validators as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        (
            "ledgers_agreed",
            "Ledgers that this node closed by following the voting",
            counters.ledgers_agreed,
        ),
        (
            "first_ballot_ledgers",
            "Agreed ledgers that took one ballot",
            counters.first_ballot_ledgers,
        ),
        (
            "ledgers_fetched",
            "Ledgers that it fetched from peers while catching up",
            counters.ledgers_fetched,
        ),
        (
            "payments_confirmed",
            "Payments in the ledgers that it applied",
            counters.payments_confirmed,
        ),
        (
            "statements_signed",
            "Statements that it signed",
            counters.statements_signed,
        ),
        (
            "batches_cut",
            "Batches that this validator made of its clients' payments",
            counters.batches_cut,
        ),
        (
            "batches_fetched",
            "Batches that it had to request, because they had not arrived by themselves",
            counters.batches_fetched,
        ),
        (
            "summaries_sent",
            "Summaries that it sent, because a slot or batch was late or a validator was not heard",
            counters.summaries_sent,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let stages = Family::<Label, Gauge>::default();
    for (stage, name) in STAGES {
        stages
            .get_or_create(&[("stage", name)])
            .set(i64::from(stage == status.stage));
    }
    registry.register("stage", "1 for the stage that the node is in", stages);
    registry
}
