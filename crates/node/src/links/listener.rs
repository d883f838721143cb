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
use super::manager::{LinkManager, address_of};
use super::table::Origin;
use trellis_net::TokenBucket;
use trellis_net::open_files;

/// Connections that the kernel holds until they are accepted. They take no file descriptor meanwhile.
const BACKLOG: i32 = 1_024;
/// Warnings are this far apart at least, so that strangers cannot fill the log.
const WARNING_GAP: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A new link is sent our whole lane again. So each member may open links only at this rate.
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
    manager: Arc<LinkManager>,
    mut bound: Option<std::net::TcpListener>,
) {
    let (me, mut rosters) = (manager.table.me, manager.rosters.clone());
    let mapped = |roster: &Option<_>| address_of(&me, roster);
    loop {
        let address = mapped(&rosters.borrow());
        let listening = async {
            match (bound.take(), &address) {
                (Some(listener), _) => listen(&manager, listener).await,
                (None, Some(address)) => listen(&manager, bind_with_retries(address).await).await,
                (None, None) => std::future::pending().await,
            }
        };
        tokio::select! {
            () = listening => return,
            moved = rosters.wait_for(|roster| mapped(roster) != address) => if moved.is_err() { return },
        }
    }
}

async fn bind_with_retries(address: &str) -> std::net::TcpListener {
    loop {
        match bind(address) {
            Ok(listener) => return listener,
            Err(error) => tracing::warn!(
                address,
                "peers cannot dial this node: {error}; set `listen` under [links]"
            ),
        }
        sleep(WARNING_GAP).await;
    }
}

pub(super) async fn listen(manager: &Arc<LinkManager>, listener: std::net::TcpListener) {
    let listener = match TcpListener::from_std(listener) {
        Ok(listener) => listener,
        Err(error) => return tracing::error!("peers cannot dial this node: {error}"),
    };
    let mut pending = PendingConnections {
        manager,
        tasks: JoinSet::new(),
        max_handshakes: open_files::max_handshakes(),
        oldest: VecDeque::new(),
        partial_links: HashMap::new(),
        link_rates: HashMap::new(),
        quiet_until: Instant::now(),
    };
    loop {
        tokio::select! {
            // A peer counts its link as up once the handshakes end. If those waited here behind new connections, we would
            // dial it in vain meanwhile, and then replace a live link by one that it had given up.
            biased;
            Some(finished) = pending.tasks.join_next() => match finished {
                Ok((_, Ok(connection))) => pending.add_to_link(connection),
                Ok((address, Err(error))) => pending.refuse(address, error),
                Err(_pushed_out) => {}
            },
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    pending.start_handshake(socket, address);
                    // A handshake that was pushed out closes its socket only when its task next runs.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!("cannot accept a peer's connection: {error}");
                    sleep(RETRY_GAP).await;
                }
            },
        }
    }
}

/// Connections that are not yet part of a link.
struct PendingConnections<'a> {
    manager: &'a Arc<LinkManager>,
    tasks: JoinSet<(SocketAddr, Result<Connection, LinkError>)>,
    /// One more pushes out the oldest, so strangers who connect and then stall cannot keep members out.
    max_handshakes: usize,
    oldest: VecDeque<AbortHandle>,
    /// Connections that have finished their handshakes and wait for the rest of their link: two of each member at most.
    partial_links: HashMap<PublicKey, Vec<Connection>>,
    /// How fast each member has been opening links.
    link_rates: HashMap<PublicKey, TokenBucket>,
    quiet_until: Instant,
}

impl PendingConnections<'_> {
    fn start_handshake(&mut self, socket: TcpStream, address: SocketAddr) {
        self.oldest.retain(|task| !task.is_finished());
        if self.oldest.len() >= self.max_handshakes {
            self.oldest.pop_front().inspect(AbortHandle::abort);
        }
        let manager = self.manager.clone();
        self.oldest.push_back(self.tasks.spawn(async move {
            let handshake = manager
                .handshaker
                .accept(socket, |key| manager.is_member(key));
            (
                address,
                timeout(HANDSHAKE_TIMEOUT, handshake)
                    .await
                    .unwrap_or_else(|late| Err(late.into())),
            )
        }));
    }

    fn add_to_link(&mut self, connection: Connection) {
        let peer = connection.peer;
        let mut partial = self.partial_links.remove(&peer).unwrap_or_default();
        partial.retain(|earlier| {
            earlier.link_id == connection.link_id && earlier.channel != connection.channel
        });
        partial.push(connection);
        match <[Connection; 3]>::try_from(partial) {
            Ok(connections) if self.may_link(peer) => {
                self.manager.open(connections, Origin::Accepted)
            }
            Ok(_) => _ = self.manager.table.metrics.links_refused.inc(),
            Err(partial) => drop(self.partial_links.insert(peer, partial)),
        }
    }

    fn may_link(&mut self, peer: PublicKey) -> bool {
        // A key that was retired must not hold its sockets for good.
        self.partial_links
            .retain(|key, _| self.manager.is_member(key));
        self.link_rates.retain(|key, _| self.manager.is_member(key));
        self.link_rates
            .entry(peer)
            .or_insert_with(|| TokenBucket::new(LINKS_PER_S, LINKS_BURST))
            .try_take(1)
    }

    fn refuse(&mut self, address: SocketAddr, error: LinkError) {
        self.manager.table.metrics.links_refused.inc();
        if error.needs_an_operator() && Instant::now() >= self.quiet_until {
            self.quiet_until = Instant::now() + WARNING_GAP;
            tracing::warn!(%address, "refused a link: {error}");
        }
    }
}
