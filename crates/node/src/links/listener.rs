//! Accepts connections, and joins each peer's three into a link.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use trellis_ledger::PublicKey;

use super::handshake::{Connection, HANDSHAKE_TIMEOUT, LinkError};
use super::keeper::Keeper;
use super::switchboard::Origin;
use crate::open_files;
use crate::token_bucket::TokenBucket;

/// Connections that the kernel holds until they are accepted. They take no file descriptor meanwhile.
const BACKLOG: i32 = 1_024;
/// Strangers must not be able to fill the log either.
const COMPLAINT_GAP: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A new link comes with fresh rations, and is sent our whole lane again. So a member cannot have one at will.
const LINKS_PER_S: f64 = 1.0;
const LINKS_BURST: Duration = Duration::from_secs(10);

pub(super) fn bind(address: &str) -> io::Result<std::net::TcpListener> {
    let address = address
        .to_socket_addrs()?
        .next()
        .ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Listens at whichever address the trust map gives this node. `bound` is the first such address, if it was usable.
pub(super) async fn listen_as_mapped(
    keeper: Arc<Keeper>,
    mut bound: Option<std::net::TcpListener>,
) {
    let (me, mut rosters) = (keeper.switchboard.me, keeper.rosters.clone());
    let mapped = |roster: &Option<_>| super::address_of(&me, roster);
    loop {
        let address = mapped(&rosters.borrow());
        let listening = async {
            match (bound.take(), &address) {
                (Some(listener), _) => listen(&keeper, listener).await,
                (None, Some(address)) => listen(&keeper, bind_in_the_end(address).await).await,
                (None, None) => std::future::pending().await,
            }
        };
        tokio::select! {
            () = listening => return,
            moved = rosters.wait_for(|roster| mapped(roster) != address) => if moved.is_err() { return },
        }
    }
}

async fn bind_in_the_end(address: &str) -> std::net::TcpListener {
    loop {
        match bind(address) {
            Ok(listener) => return listener,
            Err(error) => tracing::warn!(
                address,
                "peers cannot dial this node: {error}; set `listen` under [links]"
            ),
        }
        sleep(COMPLAINT_GAP).await;
    }
}

pub(super) async fn listen(keeper: &Arc<Keeper>, listener: std::net::TcpListener) {
    let listener = match TcpListener::from_std(listener) {
        Ok(listener) => listener,
        Err(error) => return tracing::error!("peers cannot dial this node: {error}"),
    };
    let mut porch = Porch {
        keeper,
        tasks: JoinSet::new(),
        max_handshakes: open_files::max_handshakes(),
        oldest: VecDeque::new(),
        met: HashMap::new(),
        link_rates: HashMap::new(),
        quiet_until: Instant::now(),
    };
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    porch.greet(socket, address);
                    // A handshake that was pushed out closes its socket only when its task next runs.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!("cannot accept a peer's connection: {error}");
                    sleep(RETRY_GAP).await;
                }
            },
            Some(greeted) = porch.tasks.join_next() => match greeted {
                Ok((_, Ok(connection))) => porch.admit(connection),
                Ok((address, Err(error))) => porch.refuse(address, error),
                Err(_pushed_out) => {}
            },
        }
    }
}

/// Connections that are not yet part of a link.
struct Porch<'a> {
    keeper: &'a Arc<Keeper>,
    tasks: JoinSet<(SocketAddr, Result<Connection, LinkError>)>,
    /// One more pushes out the oldest, so strangers who connect and then stall cannot keep members out.
    max_handshakes: usize,
    oldest: VecDeque<AbortHandle>,
    /// At most two connections of each member.
    met: HashMap<PublicKey, Vec<Connection>>,
    /// How fast each member has been opening links.
    link_rates: HashMap<PublicKey, TokenBucket>,
    quiet_until: Instant,
}

impl Porch<'_> {
    fn greet(&mut self, socket: TcpStream, address: SocketAddr) {
        self.oldest.retain(|task| !task.is_finished());
        if self.oldest.len() >= self.max_handshakes {
            self.oldest.pop_front().inspect(AbortHandle::abort);
        }
        let keeper = self.keeper.clone();
        self.oldest.push_back(self.tasks.spawn(async move {
            let handshake = keeper
                .handshaker
                .accept(socket, |key| keeper.is_member(key));
            (
                address,
                timeout(HANDSHAKE_TIMEOUT, handshake)
                    .await
                    .unwrap_or_else(|late| Err(late.into())),
            )
        }));
    }

    fn admit(&mut self, connection: Connection) {
        let peer = connection.peer;
        let mut met = self.met.remove(&peer).unwrap_or_default();
        met.retain(|earlier| {
            earlier.link_id == connection.link_id && earlier.channel != connection.channel
        });
        met.push(connection);
        match <[Connection; 3]>::try_from(met) {
            Ok(connections) if self.may_link(peer) => {
                self.keeper.open(connections, Origin::Accepted)
            }
            Ok(_) => _ = self.keeper.switchboard.metrics.links_refused.inc(),
            Err(met) => drop(self.met.insert(peer, met)),
        }
    }

    fn may_link(&mut self, peer: PublicKey) -> bool {
        // A key that was retired must not hold its sockets for good.
        self.met.retain(|key, _| self.keeper.is_member(key));
        self.link_rates.retain(|key, _| self.keeper.is_member(key));
        self.link_rates
            .entry(peer)
            .or_insert_with(|| TokenBucket::new(LINKS_PER_S, LINKS_BURST))
            .try_take(1)
    }

    fn refuse(&mut self, address: SocketAddr, error: LinkError) {
        self.keeper.switchboard.metrics.links_refused.inc();
        if error.needs_an_operator() && Instant::now() >= self.quiet_until {
            self.quiet_until = Instant::now() + COMPLAINT_GAP;
            tracing::warn!(%address, "refused a link: {error}");
        }
    }
}
