//! The table of links that are up, which routes messages between them and the replica.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::Instant;
use trellis_ledger::PublicKey;
use trellis_replica::{Channel, Input, Message, SLOW_REPLY_MS};

use super::allowance::Allowance;
use super::compression::is_worth_packing;
use super::outbox::{Frame, Outbox};
use crate::hooks::{Hooks, Interceptor};
use crate::inbox::{Inbox, Item};
use crate::metrics::Metrics;
use trellis_net::{LinkCap, TokenBucket};

/// Messages on their way from the replica's thread to a channel's.
const MAX_OUTGOING: usize = 16_384;
/// Replies that wait for all peers together.
const MAX_HISTORY_BACKLOG_BYTES: usize = 96 << 20;
/// Two links between the same nodes that come up within this time of each other were dialled at once.
const CROSSING: Duration = Duration::from_secs(3);
const UPLOAD_BURST: Duration = Duration::from_millis(5);

struct Outgoing {
    to: Vec<PublicKey>,
    message: Message,
    at: Instant,
}

#[derive(PartialEq, Eq)]
pub(super) enum Origin {
    Accepted,
    /// At the address that the trust map lists for the peer.
    Dialled,
    /// Dialled at this seed's address, which may be anyone's relay.
    Detour(String),
}

pub(super) struct Link {
    pub peer: PublicKey,
    pub origin: Origin,
    can_unpack: bool,
    since: Instant,
    /// Whether the peer has been in our map while this link was up. A seed that has not is sent only requests.
    has_been_member: AtomicBool,
    outboxes: [Outbox; 3],
    /// Replies are large, so one is read into memory only for each request sent.
    history_requests: AtomicUsize,
    /// When the reply that is arriving began to, or was last reported as slow.
    reply_since: Mutex<Option<Instant>>,
    ended: watch::Sender<bool>,
}

impl Link {
    pub fn new(peer: PublicKey, origin: Origin, can_unpack: bool) -> Link {
        let (since, outboxes, ended) = (
            Instant::now(),
            Channel::ALL.map(Outbox::new),
            watch::Sender::new(false),
        );
        let (has_been_member, history_requests, reply_since) = Default::default();
        Link {
            peer,
            origin,
            can_unpack,
            since,
            has_been_member,
            outboxes,
            history_requests,
            reply_since,
            ended,
        }
    }

    pub fn mark_as_member(&self) {
        self.has_been_member.store(true, Ordering::Relaxed);
    }

    pub fn has_been_member(&self) -> bool {
        self.has_been_member.load(Ordering::Relaxed)
    }

    pub fn outbox(&self, channel: Channel) -> &Outbox {
        &self.outboxes[channel as usize]
    }

    pub fn awaits_reply(&self) -> bool {
        self.history_requests.load(Ordering::Relaxed) > 0
    }

    /// The last byte has come of a reply that [`Link::awaits_reply`] allowed.
    pub fn note_reply(&self) {
        self.history_requests.fetch_sub(1, Ordering::Relaxed);
        *self.reply_since.lock() = None;
    }

    /// Call it whenever bytes of history come. It is true once in each [`SLOW_REPLY_MS`] of one reply.
    pub fn is_reply_slow(&self) -> bool {
        if !self.awaits_reply() {
            return false;
        }
        let (mut since, now) = (self.reply_since.lock(), Instant::now());
        let is_slow = now - *since.get_or_insert(now) >= Duration::from_millis(SLOW_REPLY_MS);
        if is_slow {
            *since = Some(now);
        }
        is_slow
    }

    pub fn end(&self) {
        self.ended.send_replace(true);
    }

    pub async fn ended(&self) {
        let _ = self.ended.subscribe().wait_for(|ended| *ended).await;
    }
}

pub(crate) struct LinkTable {
    pub(super) me: PublicKey,
    pub(super) metrics: Arc<Metrics>,
    pub(super) upload: Option<TokenBucket>,
    pub(super) link_cap: Option<Arc<LinkCap>>,
    links: RwLock<HashMap<PublicKey, Arc<Link>>>,
    /// They outlast links, or a peer would get a new one with each link that it opens.
    allowances: Mutex<HashMap<PublicKey, Arc<[Allowance; 3]>>>,
    inbox: Arc<Inbox>,
    pub(super) interceptor: Option<Arc<dyn Interceptor>>,
    /// To the threads of votes and of lanes, so that a broadcast wakes its thread once and not once a peer.
    posts: [mpsc::Sender<Outgoing>; 2],
}

impl LinkTable {
    pub(super) fn start(
        me: PublicKey,
        hooks: &Hooks,
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
        channel_threads: &[tokio::runtime::Handle; 3],
    ) -> Arc<LinkTable> {
        let [(votes, posted_votes), (lanes, posted_lanes)] =
            [(); 2].map(|()| mpsc::channel(MAX_OUTGOING));
        let upload = hooks
            .upload_mbit_s
            .map(|mbit_s| TokenBucket::new(mbit_s * 1e6 / 8.0, UPLOAD_BURST));
        let (links, interceptor) = (RwLock::default(), hooks.interceptor.clone());
        let table = Arc::new(LinkTable {
            me,
            metrics,
            upload,
            link_cap: hooks.link_cap.clone(),
            links,
            allowances: Mutex::default(),
            inbox,
            interceptor,
            posts: [votes, lanes],
        });
        for (channel_thread, mut posted) in channel_threads.iter().zip([posted_votes, posted_lanes])
        {
            let table = table.clone();
            channel_thread.spawn(async move {
                while let Some(Outgoing { to, message, at }) = posted.recv().await {
                    table.fan_out(&to, &message, at);
                }
            });
        }
        table
    }

    /// Never blocks. What has no link or no room is dropped.
    pub fn send(&self, to: Vec<PublicKey>, message: Message) {
        match &self.interceptor {
            Some(interceptor) => {
                interceptor.outgoing(to, message, &mut |to, message| self.post(to, message))
            }
            None => self.post(to, message),
        }
    }

    fn post(&self, to: Vec<PublicKey>, message: Message) {
        let (channel, now) = (message.channel(), Instant::now());
        match self.posts.get(channel as usize) {
            None => self.fan_out(&to, &message, now),
            Some(post) => {
                if post
                    .try_send(Outgoing {
                        to,
                        message,
                        at: now,
                    })
                    .is_err()
                {
                    self.metrics.dropped_messages.add(channel, 1);
                }
            }
        }
    }

    fn fan_out(&self, to: &[PublicKey], message: &Message, at: Instant) {
        let (channel, frame) = (message.channel(), Frame::new(message, &self.me));
        let packed = is_worth_packing(message).then(|| frame.packed(&self.me));
        let links = self.links.read();
        for link in to.iter().filter_map(|peer| links.get(peer)) {
            if !link.has_been_member() && !is_request(message) {
                continue;
            }
            if let Message::HistoryRequest(_) = message {
                link.history_requests.fetch_add(1, Ordering::Relaxed);
            }
            let delay = self
                .interceptor
                .as_ref()
                .map_or(Duration::ZERO, |interceptor| interceptor.delay(&link.peer));
            let frame = (packed.as_ref().filter(|_| link.can_unpack)).unwrap_or(&frame);
            if !link.outbox(channel).push(frame.clone(), at, delay) {
                self.metrics.dropped_messages.add(channel, 1);
            }
        }
    }

    pub(super) fn receive(
        &self,
        from: PublicKey,
        message: Message,
        place: Option<OwnedSemaphorePermit>,
    ) {
        let post = &mut |to, message| self.post(to, message);
        if self
            .interceptor
            .as_ref()
            .is_none_or(|interceptor| interceptor.incoming(from, &message, post))
        {
            let channel = message.channel();
            let item = Item::Input(Input::Message { from, message });
            self.inbox.push_without_waking(item, place);
            // The other channels' threads do this when they run out of work.
            if channel == Channel::Votes {
                self.inbox.wake_if_ready();
            }
        }
    }

    pub(super) fn report_arriving(&self, from: PublicKey, place: OwnedSemaphorePermit) {
        let item = Item::Input(Input::HistoryArriving(from));
        self.inbox.push(item, Some(place));
    }

    /// Slow readers can fill the shared backlog, so a peer with nothing queued always has room for one reply.
    pub fn has_room_for_history(&self, peer: &PublicKey) -> bool {
        let links = self.links.read();
        let backlog = || {
            links
                .values()
                .map(|link| link.outbox(Channel::History).bytes())
                .sum::<usize>()
        };
        links
            .get(peer)
            .map(|link| link.outbox(Channel::History))
            .is_none_or(|outbox| {
                outbox.bytes() == 0 || (!outbox.is_full() && backlog() < MAX_HISTORY_BACKLOG_BYTES)
            })
    }

    /// What `peer` may send on each channel.
    pub(super) fn allowances(&self, peer: PublicKey) -> Arc<[Allowance; 3]> {
        let new = || Arc::new(Channel::ALL.map(Allowance::new));
        self.allowances
            .lock()
            .entry(peer)
            .or_insert_with(new)
            .clone()
    }

    /// Keeps only those of members, and those that a link is using.
    pub(super) fn forget_allowances(&self, is_member: impl Fn(&PublicKey) -> bool) {
        (self.allowances.lock()).retain(|key, it| is_member(key) || Arc::strong_count(it) > 1);
    }

    pub(super) fn link(&self, peer: &PublicKey) -> Option<Arc<Link>> {
        self.links.read().get(peer).cloned()
    }

    /// Both ends then dial again, and all that was queued is lost.
    pub fn end_links(&self, peers: &[PublicKey]) {
        for link in peers.iter().filter_map(|peer| self.link(peer)) {
            link.end();
        }
    }

    pub(super) fn links(&self) -> Vec<Arc<Link>> {
        self.links.read().values().cloned().collect()
    }

    /// Makes `link` the link to its peer, unless the existing one takes precedence. Returns whether it did.
    ///
    /// A peer dials only when it has no link, so a new one means that the old is dead. The exception is two nodes
    /// that dial each other at once: both then keep the link that the lower key dialled.
    pub(super) fn insert(&self, link: &Arc<Link>) -> bool {
        let by_lower_key = |link: &Link| (link.origin != Origin::Accepted) == (self.me < link.peer);
        let mut links = self.links.write();
        if let Some(old) = links.get(&link.peer) {
            if old.since.elapsed() < CROSSING && by_lower_key(old) && !by_lower_key(link) {
                return false;
            }
            old.end();
            self.notify_replica(Input::LinkDown(link.peer));
        }
        links.insert(link.peer, link.clone());
        self.metrics.links_opened.inc();
        self.notify_replica(Input::LinkUp(link.peer));
        true
    }

    /// False if another link had taken its place.
    pub(super) fn remove(&self, link: &Arc<Link>) -> bool {
        let mut links = self.links.write();
        let current = links
            .get(&link.peer)
            .is_some_and(|current| Arc::ptr_eq(current, link));
        if current {
            links.remove(&link.peer);
            self.notify_replica(Input::LinkDown(link.peer));
        }
        link.end();
        current
    }

    fn notify_replica(&self, input: Input) {
        self.inbox.push(Item::Input(input), None);
    }
}

/// The requests that a node needs in order to catch up. None holds a payment, a header or a vote.
fn is_request(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        HistoryRequest(_)
            | WantSeals(_)
            | WantSeal(_)
            | WantProposal(_)
            | WantBatches(_)
            | Summary(_)
            | RecoveryRequest { .. }
            | Ping(_)
    )
}
