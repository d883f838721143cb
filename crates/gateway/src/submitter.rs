//! Sends signed payments: to a node, or to the desk whose signature they still lack.
//!
//! Each goes at once after its commit or its release, and again from the outbox until the follower has settled it. Sending is always
//! safe and never final, so nothing here writes to the books, and a failure needs no more than another try. In between, some
//! go to a second node: see [`hedges`].

mod hedges;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use trellis_client::api::{MAX_BODY_BYTES, MAX_SUBMIT_PAYMENTS, PaymentStatus};
use trellis_client::{Client, ClientError};
use trellis_ledger::{Hash, MAX_PAYMENT_BYTES, Payment};

use self::hedges::{Copies, Hedges};
use crate::books::{Books, OutboxRow};
use crate::clock::{millis, now_ms};
use crate::follower::{Feed, Posting};
use crate::metrics::Metrics;
use crate::partners::Partners;

/// A payment that is still pending after this long is sent again, to the next node.
const OVERDUE: Duration = Duration::from_secs(2);
/// How long a node has to say whether it takes payments on.
const NODE_TIME: Duration = Duration::from_secs(1);
/// How often payments that wait are looked at, to see whether they are late.
const RECHECK: Duration = Duration::from_millis(20);
const DESK_CALLS_AT_ONCE: usize = 128;

#[derive(Clone)]
pub struct Submitter(Arc<Shared>);

struct Shared {
    network: Hash,
    nodes: Vec<Client>,
    /// The node that new payments go to first. It keeps that place until it turns them away, they are overtaken, or
    /// one is overdue.
    favourite: AtomicUsize,
    /// The favourite that each recent payment went to, and when. A twin's payments say nothing of this gateway's favourite.
    entrusted: Mutex<HashMap<String, (usize, Instant)>>,
    hedges: Mutex<Hedges>,
    has_sent: Notify,
    partners: Option<Arc<Partners>>,
}

impl Submitter {
    pub fn new(network: Hash, nodes: Vec<Client>, partners: Option<Arc<Partners>>) -> Submitter {
        Submitter(Arc::new(Shared {
            network,
            nodes,
            favourite: AtomicUsize::new(0),
            entrusted: Mutex::default(),
            hedges: Mutex::new(Hedges::new(Instant::now())),
            has_sent: Notify::new(),
            partners,
        }))
    }

    /// For payments that have just been committed, or released. It returns at once.
    pub fn send(&self, rows: Vec<OutboxRow>) {
        if !rows.is_empty() {
            let shared = self.0.clone();
            let favourite = shared.favourite.load(Ordering::Relaxed);
            let whole = rows.iter().filter(|row| row.quote.is_none());
            let now = Instant::now();
            if shared.nodes.len() > 1 {
                let mut hedges = shared.hedges.lock();
                for OutboxRow { signed, .. } in whole.clone() {
                    let id = signed.view().id(&shared.network);
                    hedges.note_sent(id, signed.clone(), favourite, now);
                }
                shared.has_sent.notify_one();
            }
            let whole = whole.map(|row| (row.id.clone(), (favourite, now)));
            shared.entrusted.lock().extend(whole);
            tokio::spawn(async move { shared.deliver(rows, favourite, false).await });
        }
    }

    /// Gives late payments to a second node.
    pub async fn hedge(self, feed: Feed, metrics: Arc<Metrics>) -> Infallible {
        let (shared, mut postings) = (&self.0, feed.subscribe());
        loop {
            let is_idle = shared.hedges.lock().is_idle();
            let mut copies = tokio::select! {
                biased;
                posting = postings.recv() => shared.note_posting(posting.as_deref().ok()),
                () = shared.has_sent.notified(), if is_idle => continue,
                () = tokio::time::sleep(RECHECK), if !is_idle => Copies::new(),
            };
            copies.extend(shared.hedges.lock().probes(Instant::now()));
            metrics.payments_resent.inc_by(copies.len() as u64);
            copies.sort_by_key(|(node, _)| *node);
            for same in copies.chunk_by(|left, right| left.0 == right.0) {
                let next = (same[0].0 + 1) % shared.nodes.len();
                for payments in requests(same.iter().map(|(_, payment)| payment.clone())) {
                    let shared = shared.clone();
                    tokio::spawn(async move { shared.send_to_nodes(payments, next, true).await });
                }
            }
        }
    }

    /// Sends overdue payments again, also those that another gateway signed.
    pub async fn resend_overdue(self, books: Arc<Books>, metrics: Arc<Metrics>) -> Infallible {
        let mut node = 0;
        loop {
            node = (node + 1) % self.0.nodes.len();
            match books
                .overdue_payments(now_ms() - millis(OVERDUE), MAX_SUBMIT_PAYMENTS)
                .await
            {
                Ok(rows) => {
                    node = self.0.pass_over_favourite(&rows).unwrap_or(node);
                    metrics.payments_resent.inc_by(rows.len() as u64);
                    // A desk that hangs must not hold up the next round for everyone else.
                    let _ =
                        tokio::time::timeout(2 * OVERDUE, self.0.deliver(rows, node, true)).await;
                }
                Err(error) => tracing::warn!(%error, "cannot read the outbox"),
            }
            let is_recent = |sent: &Instant| sent.elapsed() < 4 * OVERDUE;
            self.0
                .entrusted
                .lock()
                .retain(|_, (_, sent)| is_recent(sent));
            tokio::time::sleep(OVERDUE / 2).await;
        }
    }
}

impl Shared {
    /// `None` stands for a gap in the feed. Returns the payments that others have overtaken.
    fn note_posting(&self, posting: Option<&Posting>) -> Copies {
        let mut hedges = self.hedges.lock();
        let Some(Posting::Ledgers { applied, .. }) = posting else {
            hedges.forget_all();
            return Copies::new();
        };
        let favourite = self.favourite.load(Ordering::Relaxed);
        let (copies, has_lost) = hedges.settle(|id| applied.contains_key(id), favourite);
        if has_lost {
            let next = (favourite + 1) % self.nodes.len();
            self.favourite.store(next, Ordering::Relaxed);
        }
        copies
    }

    /// A node can say that it has taken payments on, and drop them. So if any of `overdue` went to the favourite, the
    /// next node takes its place, and is returned. Each payment counts once.
    fn pass_over_favourite(&self, overdue: &[OutboxRow]) -> Option<usize> {
        let (favourite, mut entrusted) = (
            self.favourite.load(Ordering::Relaxed),
            self.entrusted.lock(),
        );
        let sent_to = overdue.iter().filter_map(|row| entrusted.remove(&row.id));
        let lost = sent_to.filter(|(place, _)| *place == favourite).count();
        let next = (lost > 0).then_some((favourite + 1) % self.nodes.len())?;
        self.favourite.store(next, Ordering::Relaxed);
        Some(next)
    }

    async fn deliver(&self, rows: Vec<OutboxRow>, first_node: usize, is_retry: bool) {
        let (for_desks, whole): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|row| row.quote.is_some());
        let to_desks = stream::iter(for_desks)
            .for_each_concurrent(DESK_CALLS_AT_ONCE, |row| self.send_to_desk(row))
            .boxed();
        let to_nodes = async {
            for payments in requests(whole.into_iter().map(|row| row.signed)) {
                self.send_to_nodes(payments, first_node, is_retry).await;
            }
        };
        tokio::join!(to_desks, to_nodes);
    }

    async fn send_to_desk(&self, row: OutboxRow) {
        if let (Some(partners), Some(quote)) = (&self.partners, row.quote)
            && let Err(error) = partners.settle(quote, row.signed).await
        {
            tracing::debug!(payment = row.id, %error, "the desk has not signed");
        }
    }

    /// Offers the payments to each node in turn, until all have been taken on.
    async fn send_to_nodes(&self, mut payments: Vec<Payment>, first_node: usize, is_retry: bool) {
        for place in (first_node..self.nodes.len()).chain(0..first_node) {
            let offered = payments.len();
            match tokio::time::timeout(NODE_TIME, offer(&self.nodes[place], &payments, is_retry))
                .await
            {
                Ok(Ok(refused)) => payments = refused,
                Ok(Err(error)) if !error.may_retry() => {
                    tracing::warn!(%error, "a node refuses payments")
                }
                Ok(Err(_)) | Err(_) => {}
            }
            if !is_retry && payments.len() < offered.div_ceil(2) {
                // A late answer does not give a node back the place that it has lost meanwhile.
                let order = Ordering::Relaxed;
                let _ = self
                    .favourite
                    .compare_exchange(first_node, place, order, order);
            }
            if payments.is_empty() {
                return;
            }
        }
    }
}

/// Cuts the payments into lists that each fit in one request to a node.
fn requests(payments: impl Iterator<Item = Payment>) -> Vec<Vec<Payment>> {
    let (mut lists, mut bytes) = (Vec::<Vec<Payment>>::new(), 0);
    for payment in payments {
        let size = payment.bytes().len();
        match lists.last_mut() {
            Some(list)
                if bytes + MAX_PAYMENT_BYTES <= MAX_BODY_BYTES
                    && list.len() < MAX_SUBMIT_PAYMENTS =>
            {
                list.push(payment)
            }
            _ => {
                lists.push(vec![payment]);
                bytes = 0;
            }
        }
        bytes += size;
    }
    lists
}

/// Returns the payments that the node did not take on. What else it says is one node's word, and is not believed.
async fn offer(
    node: &Client,
    payments: &[Payment],
    is_retry: bool,
) -> Result<Vec<Payment>, ClientError> {
    let bytes = Vec::from_iter(payments.iter().map(|payment| &payment.bytes()[..])).concat();
    let retried = if is_retry { payments.len() } else { 0 };
    let mut answers = node
        .submit_bytes(bytes.into(), payments.len(), retried, Duration::ZERO)
        .await?;
    let mut refused = Vec::new();
    while let Some((index, answer)) = answers.next().await? {
        match answer.map(|answer| answer.status) {
            Ok(PaymentStatus::TryLater { .. }) | Err(_) => refused.push(payments[index].clone()),
            Ok(_) => {}
        }
    }
    Ok(refused)
}
