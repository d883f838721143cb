//! Links with other nodes: mutually authenticated TLS over TCP, keyed to the trust map.
//!
//! A link is three connections, one for each [`Channel`], that come up and go down together. Each channel has a
//! thread of its own, so a vote waits neither for a batch's bytes nor for their encryption, and history is decoded
//! at a low priority. A fourth thread dials, accepts and runs handshakes.

mod compression;
mod handshake;
mod listener;
mod manager;
mod outbox;
mod table;
mod tls;
mod transport;

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use trellis_ledger::SecretKey;
use trellis_ledger::trust::Roster;
use trellis_replica::Channel;

pub(crate) use table::LinkTable;

use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::threads::{Priority, TaskThread};
use crate::{Hooks, NodeConfig, NodeError};
use handshake::Handshaker;
use manager::{LinkManager, address_of};

/// After any work the lanes' thread sleeps this long without polling its sockets, so that many batches share one wake-up.
const LANES_COALESCING: Duration = Duration::from_millis(5);

/// Dropping it closes every link.
pub(crate) struct Links {
    pub table: Arc<LinkTable>,
    roster: watch::Sender<Option<Arc<Roster>>>,
    _manager: TaskThread,
    _channel_threads: [TaskThread; 3],
}

impl Links {
    pub fn start(
        config: &NodeConfig,
        key: &SecretKey,
        roster: Option<Arc<Roster>>,
        hooks: &Hooks,
        inbox: &Arc<Inbox>,
        metrics: &Arc<Metrics>,
    ) -> Result<Links, NodeError> {
        let bound = bind(config, address_of(&key.public(), &roster))?;
        let [votes, lanes, history] =
            Channel::ALL.map(|channel| channel_thread(channel, inbox.clone()));
        let threads = [votes?, lanes?, history?];
        let channel_threads = threads.each_ref().map(|thread| thread.handle.clone());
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
            _manager: thread,
            _channel_threads: threads,
        })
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
            Err(NodeError::Listen { address, error })
        }
        bound => Ok(bound.ok()),
    }
}

fn channel_thread(channel: Channel, inbox: Arc<Inbox>) -> io::Result<TaskThread> {
    match channel {
        Channel::Votes => {
            TaskThread::spawn("votes", Priority::Votes, move || inbox.wake_if_ready())
        }
        Channel::Lanes => TaskThread::spawn("lanes", Priority::Votes, move || {
            inbox.wake_if_ready();
            std::thread::sleep(LANES_COALESCING);
        }),
        Channel::History => TaskThread::spawn("history", Priority::Background, move || {
            inbox.wake_if_ready()
        }),
    }
}
