//! Several nodes as one: a request that fails at one, or is late there, goes to the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use trellis_ledger::{Hash, Payment};

use super::Outcome;
use super::hedging::{Hedging, RECHECK};
use super::word::{Asking, final_word};
use crate::{Client, ClientError};

/// How long a read goes on trying.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// How long a read looks for a node that is not stalled.
const SECOND_OPINION: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Cheap to clone. It stays with the node that last answered.
#[derive(Clone, Debug)]
pub struct Nodes {
    clients: Arc<[Client]>,
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    favourite: AtomicUsize,
    reads: Mutex<Hedging>,
    payments: Mutex<Hedging>,
}

/// One try of a request, at one node.
pub struct Attempt {
    /// Its place among the clients that [`Nodes::new`] was given.
    pub node: usize,
    /// A hedge, or a second round of the nodes. That one node is down is no reason to give way at the next, so moving
    /// on within the first round is not a repeat.
    pub is_repeat: bool,
}

impl Attempt {
    pub(super) fn asking(&self) -> Asking {
        if self.is_repeat {
            Asking::SendingAgain
        } else {
            Asking::Sending
        }
    }
}

impl Nodes {
    /// At least one of them must keep indexes, as watchers do. List nodes of different firms, since each counts as a witness.
    pub fn new(clients: Vec<Client>) -> Result<Nodes, ClientError> {
        if clients.is_empty() {
            return Err(ClientError::Settings(
                "a wallet needs the URL of at least one node".into(),
            ));
        }
        let shared = Arc::new(Shared {
            favourite: AtomicUsize::default(),
            reads: Mutex::new(Hedging::new(clients.len())),
            payments: Mutex::new(Hedging::new(clients.len())),
        });
        let clients = clients.into();
        Ok(Nodes { clients, shared })
    }

    /// The same nodes, of which any that belongs to another network counts as failed.
    pub fn on_network(&self, network: Hash) -> Nodes {
        let bound = self.clients.iter().map(|it| it.on_network(network));
        Nodes {
            clients: bound.collect(),
            shared: self.shared.clone(),
        }
    }

    /// The newest ledger that each node has shown, by its URL. Each request names it, and takes no answer from before it.
    pub fn last_ledgers(&self) -> BTreeMap<String, u64> {
        let last = |node: &Client| (node.url().to_owned(), node.last_ledger());
        self.clients.iter().map(last).collect()
    }

    /// Takes up the [`Nodes::last_ledgers`] of an earlier run. Each binds only the node that gave it, so a liar locks out no other.
    pub fn recall(&self, last_ledgers: &BTreeMap<String, u64>) {
        for node in self.clients.iter() {
            node.note_ledger(last_ledgers.get(node.url()).copied().unwrap_or(0));
        }
    }

    /// The first good reply. `request` may run at several nodes at once. It gives up after some seconds, or as soon as
    /// no node's error invites a retry.
    pub async fn ask<T, F>(&self, request: impl Fn(Client) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let attempt = |attempt: Attempt| request(self.clients[attempt.node].clone());
        self.race(Kind::Read, attempt).await
    }

    /// A node that is cut off answers promptly, with its last ledger, for ever. So if a reply seems `stalled_since` some time,
    /// all the nodes are asked, and the one with the newest reply becomes the favourite.
    pub(super) async fn ask_the_newest<T, F>(
        &self,
        request: impl Fn(Client) -> F,
        stalled_since: impl Fn(&T) -> Option<u64>,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut newest = self.ask(&request).await?;
        let mut others = FuturesUnordered::new();
        if self.clients.len() > 1 && stalled_since(&newest).is_some() {
            for (node, client) in self.clients.iter().enumerate() {
                others.push(request(client.clone()).map(move |reply| (node, reply)));
            }
        }
        let deadline = Instant::now() + SECOND_OPINION;
        while let Some(since) = stalled_since(&newest)
            && let Ok(Some((node, reply))) = timeout_at(deadline, others.next()).await
        {
            if let Ok(reply) = reply
                && stalled_since(&reply).is_none_or(|later| later > since)
            {
                self.shared.favourite.store(node, Ordering::Relaxed);
                newest = reply;
            }
        }
        Ok(newest)
    }

    /// As [`Nodes::ask_several`], but it asks all at once, until the replies `are_enough`.
    pub(super) async fn ask_all<T, F>(
        &self,
        request: impl Fn(Client) -> F,
        are_enough: impl Fn(&[T]) -> bool,
    ) -> Vec<T>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let lacking = |all: &[T]| if are_enough(all) { 0 } else { usize::MAX };
        self.ask_several(request, lacking).await
    }

    /// Asks as many nodes at once as replies are `lacking`, given those so far, and each node once. After the first reply it
    /// waits only some seconds for more.
    pub(super) async fn ask_several<T, F>(
        &self,
        request: impl Fn(Client) -> F,
        lacking: impl Fn(&[T]) -> usize,
    ) -> Vec<T>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let (mut unasked, began) = (self.different(), Instant::now());
        let (mut open, mut replies, mut deadline) = (FuturesUnordered::new(), Vec::new(), None);
        while let wanted @ 1.. = lacking(&replies) {
            while open.len() < wanted
                && let Some(node) = unasked.next()
            {
                open.push(request(node.clone()));
            }
            let ended = match deadline {
                Some(deadline) => timeout_at(deadline, open.next()).await.ok().flatten(),
                None => open.next().await,
            };
            let Some(reply) = ended else { break };
            if reply.is_ok() {
                deadline.get_or_insert(Instant::now() + PATIENCE + began.elapsed());
            }
            replies.extend(reply);
        }
        replies
    }

    /// Each URL once, beginning with the favourite.
    fn different(&self) -> impl Iterator<Item = &Client> {
        let (earlier, later) = self
            .clients
            .split_at(self.shared.favourite.load(Ordering::Relaxed));
        let (mut nodes, mut urls) = (Vec::from_iter(later.iter().chain(earlier)), BTreeSet::new());
        nodes.retain(|it| urls.insert(it.url()));
        nodes.into_iter()
    }

    pub(super) fn count(&self) -> usize {
        self.different().count()
    }

    /// Has later requests begin at the node after the one at `url`.
    pub(super) fn move_past(&self, url: &str) {
        if let Some(place) = self.clients.iter().position(|it| it.url() == url) {
            (self.shared.favourite).store((place + 1) % self.clients.len(), Ordering::Relaxed);
        }
    }

    /// Sends the same bytes to one node after another until one gives a final answer, however long that takes. It
    /// fails only if every node refuses the request itself, as for a wrong token, or has [forgotten](ClientError::Forgotten) the payment.
    ///
    /// The answer is one node's word. A [`Notary`](super::Notary) takes more than that.
    pub async fn deliver(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        let attempt = |it: Attempt| final_word(self.client(&it), payment, it.asking());
        self.deliver_by(attempt).await
    }

    pub(super) fn client(&self, attempt: &Attempt) -> &Client {
        &self.clients[attempt.node]
    }

    /// [`Nodes::deliver`] for a caller that makes each attempt itself, such as one that sends many payments in a request.
    pub async fn deliver_by<T, F>(&self, attempt: impl Fn(Attempt) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        self.race(Kind::Payment, attempt).await
    }

    /// Makes attempts until one succeeds, and then drops those that are still open.
    async fn race<T, F>(&self, kind: Kind, attempt: impl Fn(Attempt) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let (hedging, patience) = match kind {
            Kind::Read => (&self.shared.reads, PATIENCE),
            Kind::Payment => (&self.shared.payments, Duration::MAX),
        };
        let (began, delay) = (Instant::now(), hedging.lock().begin());
        let favourite = self.shared.favourite.load(Ordering::Relaxed);
        let mut race = Race::new(self.clients.len(), favourite, delay);
        let mut open = FuturesUnordered::new();
        loop {
            if race.is_due()
                && let Some(next) = race.next_attempt(&mut hedging.lock())
            {
                let node = next.node;
                open.push(attempt(next).map(move |reply| (node, reply)));
            }
            let (node, reply) = tokio::select! {
                biased;
                Some(ended) = open.next() => ended,
                () = sleep_until(race.next_at) => continue,
            };
            match reply {
                Ok(reply) => {
                    hedging.lock().note_answer(node, began);
                    self.shared.favourite.store(node, Ordering::Relaxed);
                    return Ok(reply);
                }
                Err(error) => race.note_failure(node, error),
            }
            if let Some(error) = race.failure(began.elapsed() >= patience) {
                return Err(error);
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Read,
    Payment,
}

/// Where one request has been sent, and when it goes to the next node.
struct Race {
    /// The nodes without an open attempt, the one to try next first.
    idle: VecDeque<usize>,
    /// Each node's latest error.
    errors: Vec<Option<ClientError>>,
    /// The newest attempt, while it is open. Any further one is then a hedge.
    waiting_for: Option<Sent>,
    next_at: Instant,
    /// After this long an attempt is late.
    delay: Duration,
    /// The backoff after each round in which every node that was tried has failed.
    pause: Duration,
    tries_left_in_round: usize,
}

struct Sent {
    node: usize,
    at: Instant,
    was_overtaken: bool,
}

impl Race {
    fn new(nodes: usize, favourite: usize, delay: Duration) -> Race {
        Race {
            idle: (favourite..nodes).chain(0..favourite).collect(),
            errors: vec![None; nodes],
            waiting_for: None,
            next_at: Instant::now(),
            delay,
            pause: FIRST_PAUSE,
            tries_left_in_round: nodes,
        }
    }

    fn is_due(&self) -> bool {
        self.next_at <= Instant::now()
    }

    fn next_attempt(&mut self, hedging: &mut Hedging) -> Option<Attempt> {
        let now = Instant::now();
        self.next_at = now + RECHECK;
        let node = *self.idle.front()?;
        if let Some(sent) = &mut self.waiting_for {
            // Overtaken twice running, since one ledger's answers reach different nodes at slightly different times.
            let is_overtaken = hedging.is_overtaken(sent.node, sent.at);
            let is_left_behind = is_overtaken && sent.was_overtaken;
            sent.was_overtaken = is_overtaken;
            if !is_left_behind && !hedging.try_spend() {
                return None;
            }
        }
        let is_repeat = self.waiting_for.is_some() || self.errors[node].is_some();
        self.idle.pop_front();
        self.tries_left_in_round = self.tries_left_in_round.saturating_sub(1);
        self.waiting_for = Some(Sent {
            node,
            at: now,
            was_overtaken: false,
        });
        self.next_at = now + self.delay;
        Some(Attempt { node, is_repeat })
    }

    fn note_failure(&mut self, node: usize, error: ClientError) {
        self.errors[node] = Some(error);
        self.idle.push_back(node);
        if self.waiting_for.take_if(|sent| sent.node == node).is_none() {
            return;
        }
        self.next_at = Instant::now();
        if self.tries_left_in_round == 0 {
            self.tries_left_in_round = self.idle.len();
            self.next_at += self.pause;
            self.pause = LONGEST_PAUSE.min(self.pause * 2);
        }
    }

    /// The error to give up with, once every node has failed, and either none invites a retry or the time is up.
    fn failure(&self, is_out_of_time: bool) -> Option<ClientError> {
        let errors: Vec<&ClientError> = self
            .errors
            .iter()
            .map(Option::as_ref)
            .collect::<Option<_>>()?;
        if !is_out_of_time && errors.iter().any(|error| error.may_retry()) {
            return None;
        }
        // What a node said tells more than another's silence.
        let said = errors.iter().find(|error| error.code().is_some());
        Some((*said.unwrap_or(&errors[0])).clone())
    }
}
