//! Links with other nodes: mutually authenticated TLS over TCP, keyed to the trust map.
//!
//! A link is three connections, one for each channel, that come up and go down together. Lanes and history each have
//! a thread, so a vote waits neither for a batch's bytes nor for their encryption, and history is decoded at a low
//! priority. A third thread dials, accepts and runs handshakes.
//!
//! Votes have no thread. They are small and many, and waking a thread costs more than reading one. So the replica's thread
//! reads them all before a turn ([`Links::receive`]), and makes one write to each peer after it ([`Links::flush`]).

mod allowance;
mod compression;
mod dial;
mod handshake;
mod heartbeat;
mod listener;
mod manager;
mod old_address;
mod outbox;
mod socket;
mod table;
mod tls;
mod transport;

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use trellis_ledger::SecretKey;
use trellis_ledger::trust::Roster;

pub(crate) use old_address::OldAddress;
pub(crate) use table::LinkTable;

use crate::inbox::{Entry, Inbox};
use crate::metrics::Metrics;
use crate::threads::{LentRuntime, Priority, TaskThread};
use crate::{Hooks, NodeConfig, NodeError};
use handshake::Handshaker;
use manager::{LinkManager, address_of};

/// After any work the lanes' thread sleeps this long without polling its sockets, so that many batches share one wake-up.
const LANES_COALESCING: Duration = Duration::from_millis(5);

/// Dropping it closes every link.
pub(crate) struct Links {
    pub table: Arc<LinkTable>,
    roster: watch::Sender<Option<Arc<Roster>>>,
    inbox: Arc<Inbox>,
    _manager: TaskThread,
    votes: LentRuntime,
    _lanes: TaskThread,
    _history: TaskThread,
}

impl Links {
    pub fn start(
        config: &NodeConfig,
        key: &SecretKey,
        roster: Option<Arc<Roster>>,
        old_address: Option<&OldAddress>,
        hooks: &Hooks,
        inbox: &Arc<Inbox>,
        metrics: &Arc<Metrics>,
    ) -> Result<Links, NodeError> {
        let mapped = address_of(&key.public(), &roster).filter(|_| old_address.is_none());
        let bound = bind(config, mapped)?;
        let votes = LentRuntime::new()?;
        let (for_lanes, for_history) = (inbox.clone(), inbox.clone());
        let lanes = TaskThread::spawn("lanes", Priority::Votes, move || {
            for_lanes.wake_if_ready();
            std::thread::sleep(LANES_COALESCING);
        })?;
        let history = TaskThread::spawn("history", Priority::Background, move || {
            for_history.wake_if_ready()
        })?;
        let channel_threads = [votes.handle(), &lanes.handle, &history.handle].map(Clone::clone);
        let table = LinkTable::start(
            key.public(),
            hooks,
            inbox.clone(),
            metrics.clone(),
            &channel_threads,
        );
        let (roster, rosters) = watch::channel(roster);
        let handshaker = Handshaker::new(config.network, key)?;
        let manager = Arc::new(LinkManager {
            table: table.clone(),
            handshaker,
            rosters,
            channel_threads,
        });

        let thread = TaskThread::spawn("links", Priority::Votes, || ())?;
        thread
            .handle
            .spawn(manager.clone().follow_rosters(config.links.seeds.clone()));
        match (config.links.listen, bound) {
            (Some(_), Some(bound)) => thread
                .handle
                .spawn(async move { listener::listen(&manager, bound).await }),
            (_, bound) => thread
                .handle
                .spawn(listener::listen_as_mapped(manager, bound)),
        };
        Ok(Links {
            table,
            roster,
            inbox: inbox.clone(),
            _manager: thread,
            votes,
            _lanes: lanes,
            _history: history,
        })
    }

    /// Reads the votes that have arrived, and then does as [`Inbox::take`]. While it waits, votes come and go.
    pub fn receive(&self, deadline: Instant, entries: &mut Vec<Entry>) -> bool {
        self.receive_until(deadline, std::future::pending(), entries)
    }

    /// The same, but it stops waiting when `woken` is ready.
    pub fn receive_until(
        &self,
        deadline: Instant,
        woken: impl Future<Output = ()>,
        entries: &mut Vec<Entry>,
    ) -> bool {
        // The first round finds the sockets that have something, and the second reads them.
        self.votes.run_one_round();
        self.votes.run_one_round();
        self.votes.run_until(async {
            tokio::select! {
                biased;
                is_open = self.inbox.take(deadline, entries) => is_open,
                () = woken => true,
            }
        })
    }

    /// Writes the votes that have been sent since the last call, as far as their sockets have room.
    pub fn flush(&self) {
        self.votes.run_one_round();
    }

    pub fn follow(&self, roster: Arc<Roster>) {
        self.roster.send_replace(Some(roster));
    }
}

/// An address from the map that is not this machine's may just be out of date, so the node starts without it.
fn bind(
    config: &NodeConfig,
    mapped: Option<String>,
) -> Result<Option<std::net::TcpListener>, NodeError> {
    let Some(address) = config
        .links
        .listen
        .map(|listen| listen.to_string())
        .or(mapped)
    else {
        return Ok(None);
    };
    match listener::bind(&address) {
        Err(error) if config.links.listen.is_some() || error.kind() == io::ErrorKind::AddrInUse => {
            Err(trellis_net::ListenError { address, error }.into())
        }
        bound => Ok(bound.ok()),
    }
}
