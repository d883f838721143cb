//! Keeps a link with every node of the trust map: dials, accepts, and follows changes to the map.
//!
//! Both ends of a missing link dial. So a node that comes back has its links at once, and a node that has moved
//! reaches peers that still have its old address.
//!
//! Whoever answers at an address can relay the connection to any other node, with no key of its own, and then delay or
//! drop what passes. So an address of the map gives a link only with the key that is listed there. A seed may have any
//! key, but such a *detour* never takes the place of a link, and lasts only until the key's own address answers.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Node, Roster};
use trellis_replica::Channel;

use super::handshake::{Connection, HANDSHAKE_TIMEOUT, Handshaker, LinkError};
use super::table::{Link, LinkTable, Origin};
use super::transport::run_channel;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_secs(3);
/// How long a link stays up after its peer's key has left the map. That peer's seal on the ledger that retired it
/// arrives after that ledger, and the proof of the change may need it.
const RETIREMENT_GRACE: Duration = Duration::from_secs(5);

/// `None` while a joining node has no genesis.
pub(super) type Rosters = watch::Receiver<Option<Arc<Roster>>>;

pub(super) struct LinkManager {
    pub table: Arc<LinkTable>,
    pub handshaker: Handshaker,
    pub rosters: Rosters,
    /// The thread of each channel.
    pub channel_threads: [tokio::runtime::Handle; 3],
}

impl LinkManager {
    pub fn is_member(&self, key: &PublicKey) -> bool {
        *key != self.table.me
            && self
                .rosters
                .borrow()
                .as_ref()
                .is_some_and(|roster| roster.id(key).is_some())
    }

    fn name(&self, key: &PublicKey) -> String {
        let roster = self.rosters.borrow();
        let name = roster
            .as_ref()
            .and_then(|roster| Some(roster.node(roster.id(key)?).name.clone()));
        name.unwrap_or_else(|| key.to_string())
    }

    /// The key that the trust map lists at `address`, unless it lists several: a firm can claim another's address.
    fn key_at(&self, address: &str) -> Option<PublicKey> {
        let roster = self.rosters.borrow();
        let mut keys = nodes(&roster)
            .filter(|node| node.address == address)
            .map(|node| node.key);
        keys.next().filter(|_| keys.next().is_none())
    }

    fn is_listed_at(&self, key: &PublicKey, address: &str) -> bool {
        address_of(key, &self.rosters.borrow()).is_some_and(|listed| listed == address)
    }

    /// Keeps one dialler for each seed and each address in the map.
    pub async fn follow_rosters(self: Arc<Self>, seeds: Vec<String>) {
        let mut rosters = self.rosters.clone();
        let mut diallers: HashMap<String, AbortHandle> = HashMap::new();
        loop {
            let roster = rosters.borrow_and_update().clone();
            let others = nodes(&roster).filter(|node| node.key != self.table.me);
            let addresses: BTreeSet<&String> =
                others.map(|node| &node.address).chain(&seeds).collect();
            diallers
                .extract_if(|address, _| !addresses.contains(address))
                .for_each(|(_, task)| task.abort());
            for address in addresses {
                let dial = || {
                    tokio::spawn(
                        self.clone()
                            .keep_dialling(address.clone(), seeds.contains(address)),
                    )
                };
                diallers
                    .entry(address.clone())
                    .or_insert_with(|| dial().abort_handle());
            }
            self.table
                .links()
                .into_iter()
                .for_each(|link| self.review(link));
            if rosters.changed().await.is_err() {
                return;
            }
        }
    }

    /// Marks a link whose peer is in the current map, and schedules the end of one whose peer has left it.
    fn review(&self, link: Arc<Link>) {
        if self.is_member(&link.peer) {
            link.mark_as_member();
        } else if link.has_been_member() || link.origin == Origin::Accepted {
            tokio::spawn(async move {
                sleep(RETIREMENT_GRACE).await;
                link.end();
            });
        }
    }

    /// Dials `address` whenever there is no link with the node that should be there, nor with the one last found there.
    async fn keep_dialling(self: Arc<Self>, address: String, is_seed: bool) {
        let (mut found, mut retry, mut last_warning) = (None, FIRST_RETRY, String::new());
        loop {
            if let Some(link) = self.link_for(&address, is_seed, found) {
                let since = Instant::now();
                link.ended().await;
                if since.elapsed() > SLOWEST_RETRY {
                    retry = FIRST_RETRY;
                }
            } else {
                match self.dial(&address, is_seed).await {
                    // Operators share one list of seeds, so it may well name this node.
                    Err(LinkError::Itself) if is_seed => return,
                    Ok(peer) => found = Some(peer),
                    Err(LinkError::Misplaced(peer)) if is_seed => found = Some(peer),
                    Err(error)
                        if error.needs_an_operator() && last_warning != error.to_string() =>
                    {
                        last_warning = error.to_string();
                        tracing::warn!(address, "no link: {error}");
                    }
                    Err(error) => tracing::debug!(address, "no link: {error}"),
                }
            }
            sleep(retry.mul_f64(rand::random_range(0.5..1.0))).await;
            retry = SLOWEST_RETRY.min(2 * retry);
        }
    }

    /// The link that makes it needless to dial `address`, where `found` answered last.
    fn link_for(
        &self,
        address: &str,
        is_seed: bool,
        found: Option<PublicKey>,
    ) -> Option<Arc<Link>> {
        let keys = [self.key_at(address), found].into_iter().flatten();
        let will_do = |link: &Arc<Link>| match self.is_listed_at(&link.peer, address) {
            true => !matches!(&link.origin, Origin::Detour(seed) if seed != address),
            false => is_seed,
        };
        keys.filter_map(|key| self.table.link(&key)).find(will_do)
    }

    /// What a link with `peer` at `address` would be, if there may be one.
    fn origin_at(
        &self,
        address: &str,
        is_seed: bool,
        peer: &PublicKey,
    ) -> Result<Origin, LinkError> {
        if self.is_listed_at(peer, address) {
            Ok(Origin::Dialled)
        } else if is_seed && self.table.link(peer).is_none() {
            // We may be behind, and a later map may have added the seed's key, moved it or put it back.
            Ok(Origin::Detour(address.into()))
        } else if is_seed || self.is_member(peer) {
            Err(LinkError::Misplaced(*peer))
        } else {
            Err(LinkError::Stranger(*peer))
        }
    }

    async fn dial(self: &Arc<Self>, address: &str, is_seed: bool) -> Result<PublicKey, LinkError> {
        let link_id = rand::random();
        let check = |peer: &PublicKey| self.origin_at(address, is_seed, peer).map(drop);
        let [votes, lanes, history] = Channel::ALL.map(|channel| {
            self.handshaker
                .dial_checking(address, link_id, channel, check)
        });
        let connections: [Connection; 3] = timeout(HANDSHAKE_TIMEOUT, async {
            tokio::try_join!(votes, lanes, history)
        })
        .await??
        .into();
        let peer = connections[0].peer;
        if connections.iter().any(|connection| connection.peer != peer) {
            return Err(LinkError::Protocol("several nodes answer at one address"));
        }
        let origin = match self.origin_at(address, is_seed, &peer) {
            // Another link has come up during the handshakes. The peer may have put this one in its place already.
            Err(_) if is_seed => Origin::Detour(address.into()),
            origin => origin?,
        };
        self.open(connections, origin);
        Ok(peer)
    }

    /// Makes a link of one peer's three connections, which lasts until any of them fails.
    pub fn open(self: &Arc<Self>, connections: [Connection; 3], origin: Origin) {
        let can_unpack = connections.iter().all(Connection::can_unpack);
        let link = Arc::new(Link::new(connections[0].peer, origin, can_unpack));
        self.review(link.clone());
        if !self.table.insert(&link) {
            return;
        }
        self.table
            .forget_allowances(|key| self.is_member(key) || *key == link.peer);
        let mut tasks = JoinSet::new();
        for connection in connections {
            let channel_thread = &self.channel_threads[connection.channel as usize];
            tasks.spawn_on(
                run_channel(self.table.clone(), link.clone(), connection),
                channel_thread,
            );
        }
        let (manager, peer) = (self.clone(), self.name(&link.peer));
        tracing::debug!(peer, "link up");
        tokio::spawn(async move {
            let failure = tokio::select! {
                Some(ended) = tasks.join_next() => ended.ok().and_then(Result::err),
                () = link.ended() => None,
            };
            match (manager.table.remove(&link), failure) {
                (true, Some(error)) if error.needs_an_operator() => {
                    tracing::warn!(peer, "link dropped: {error}")
                }
                (true, Some(LinkError::Io(error))) => {
                    tracing::info!(peer, "link down: {}", error.kind())
                }
                (true, Some(error @ LinkError::Silent)) => {
                    tracing::info!(peer, "link down: {error}")
                }
                _ => tracing::debug!(peer, "link closed"),
            }
        });
    }
}

fn nodes(roster: &Option<Arc<Roster>>) -> impl Iterator<Item = &Node> {
    roster
        .iter()
        .flat_map(|roster| &roster.map().firms)
        .flat_map(|firm| &firm.nodes)
}

/// Where the trust map says that the node with this key listens.
pub(super) fn address_of(key: &PublicKey, roster: &Option<Arc<Roster>>) -> Option<String> {
    let roster = roster.as_ref()?;
    Some(roster.node(roster.id(key)?).address.clone())
}
