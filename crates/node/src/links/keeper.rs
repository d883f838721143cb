//! Keeps a link with every node of the trust map: dials, accepts, and follows changes to the map.
//!
//! Both ends of a missing link dial. So a node that comes back has its links at once, and a node that has moved
//! reaches peers that still have its old address.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Node, Roster};
use trellis_replica::Channel;

use super::carry::carry;
use super::handshake::{Connection, HANDSHAKE_TIMEOUT, Handshaker, LinkError};
use super::switchboard::{Link, Origin, Switchboard};

const FIRST_RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_secs(3);
/// A key that has left the map is told nothing on a new link, but keeps one that it has for this long. Its seal on the
/// ledger that retired it comes after that ledger, and the proof of the change may need it.
const FAREWELL: Duration = Duration::from_secs(5);

/// `None` while a joining node has no genesis.
pub(super) type Rosters = watch::Receiver<Option<Arc<Roster>>>;

pub(super) struct Keeper {
    pub switchboard: Arc<Switchboard>,
    pub handshaker: Handshaker,
    pub rosters: Rosters,
    /// The thread of each channel.
    pub carriers: [tokio::runtime::Handle; 3],
}

impl Keeper {
    pub fn is_member(&self, key: &PublicKey) -> bool {
        *key != self.switchboard.me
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

    /// Keeps one dialler for each seed and each address in the map.
    pub async fn follow_rosters(self: Arc<Self>, seeds: Vec<String>) {
        let mut rosters = self.rosters.clone();
        let mut diallers: HashMap<String, AbortHandle> = HashMap::new();
        loop {
            let roster = rosters.borrow_and_update().clone();
            let others = nodes(&roster).filter(|node| node.key != self.switchboard.me);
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
            self.switchboard
                .links()
                .into_iter()
                .for_each(|link| self.review(link));
            if rosters.changed().await.is_err() {
                return;
            }
        }
    }

    /// Fits a link to the map in force.
    fn review(&self, link: Arc<Link>) {
        if self.is_member(&link.peer) {
            link.confide();
        } else if link.is_confided_in() || link.origin == Origin::Accepted {
            tokio::spawn(async move {
                sleep(FAREWELL).await;
                link.end();
            });
        }
    }

    /// Dials `address` whenever there is no link with the node that should be there, nor with the one last found there.
    async fn keep_dialling(self: Arc<Self>, address: String, is_seed: bool) {
        let (mut found, mut retry, mut complaint) = (None, FIRST_RETRY, String::new());
        loop {
            let keys = [self.key_at(&address), found];
            if let Some(link) = keys
                .iter()
                .flatten()
                .find_map(|key| self.switchboard.link(key))
            {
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
                    Err(error) if error.needs_an_operator() && complaint != error.to_string() => {
                        complaint = error.to_string();
                        tracing::warn!(address, "no link: {error}");
                    }
                    Err(error) => tracing::debug!(address, "no link: {error}"),
                }
            }
            sleep(retry.mul_f64(rand::random_range(0.5..1.0))).await;
            retry = SLOWEST_RETRY.min(2 * retry);
        }
    }

    async fn dial(self: &Arc<Self>, address: &str, is_seed: bool) -> Result<PublicKey, LinkError> {
        let link_id = rand::random();
        let [votes, lanes, history] =
            Channel::ALL.map(|channel| self.handshaker.dial(address, link_id, channel));
        let connections: [Connection; 3] = timeout(HANDSHAKE_TIMEOUT, async {
            tokio::try_join!(votes, lanes, history)
        })
        .await??
        .into();
        let peer = connections[0].peer;
        if connections.iter().any(|connection| connection.peer != peer) {
            return Err(LinkError::Protocol("several nodes answer at one address"));
        }
        // We may be behind, and a later map may have added the seed's key, or put it back.
        if !is_seed && !self.is_member(&peer) {
            return Err(LinkError::Stranger(peer));
        }
        self.open(connections, Origin::Dialled);
        Ok(peer)
    }

    /// Makes a link of one peer's three connections, which lasts until any of them fails.
    pub fn open(self: &Arc<Self>, connections: [Connection; 3], origin: Origin) {
        let link = Arc::new(Link::new(connections[0].peer, origin));
        self.review(link.clone());
        if !self.switchboard.plug(&link) {
            return;
        }
        let mut tasks = JoinSet::new();
        for connection in connections {
            let carrier = &self.carriers[connection.channel as usize];
            tasks.spawn_on(
                carry(self.switchboard.clone(), link.clone(), connection),
                carrier,
            );
        }
        let (keeper, peer) = (self.clone(), self.name(&link.peer));
        tracing::debug!(peer, "link up");
        tokio::spawn(async move {
            let failure = tokio::select! {
                Some(ended) = tasks.join_next() => ended.ok().and_then(Result::err),
                () = link.ended() => None,
            };
            match (keeper.switchboard.unplug(&link), failure) {
                (true, Some(error)) if error.needs_an_operator() => {
                    tracing::warn!(peer, "link dropped: {error}")
                }
                (true, Some(LinkError::Io(error))) => {
                    tracing::info!(peer, "link down: {}", error.kind())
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
