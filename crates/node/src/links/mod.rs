//! Links with other nodes: mutually authenticated TLS over TCP, keyed to the trust map.
//!
//! A link is three connections, one for each [`Channel`], that come up and go down together. Each channel has a
//! thread of its own, so a vote waits neither for a batch's bytes nor for their encryption, and history is decoded
//! at a low priority. A fourth thread dials, accepts and shakes hands.

mod carry;
mod handshake;
mod keeper;
mod listener;
mod outbox;
mod switchboard;
mod tls;

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use trellis_ledger::trust::Roster;
use trellis_ledger::{PublicKey, SecretKey};
use trellis_replica::Channel;

pub(crate) use switchboard::Switchboard;

use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::threads::{Priority, TaskThread};
use crate::{Hooks, NodeConfig, NodeError};
use handshake::Handshaker;
use keeper::Keeper;

/// After any work the lanes' thread rests this long, deaf to its sockets, so that many batches share one waking.
const LANES_NAP: Duration = Duration::from_millis(5);

/// Dropping it closes every link.
pub(crate) struct Links {
    pub switchboard: Arc<Switchboard>,
    roster: watch::Sender<Option<Arc<Roster>>>,
    _keeper: TaskThread,
    _carriers: [TaskThread; 3],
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
        let [votes, lanes, history] = Channel::ALL.map(|channel| carrier(channel, inbox.clone()));
        let carrier_threads = [votes?, lanes?, history?];
        let carriers = carrier_threads
            .each_ref()
            .map(|thread| thread.handle.clone());
        let switchboard = Switchboard::start(
            key.public(),
            hooks,
            inbox.clone(),
            metrics.clone(),
            &carriers,
        );
        let (roster, rosters) = watch::channel(roster);
        let handshaker = Handshaker::new(config.network, key)?;
        let keeper = Arc::new(Keeper {
            switchboard: switchboard.clone(),
            handshaker,
            rosters,
            carriers,
        });

        let thread = TaskThread::spawn("links", Priority::Votes, || ())?;
        thread
            .handle
            .spawn(keeper.clone().follow_rosters(config.links.seeds.clone()));
        match (config.links.listen, bound) {
            (Some(_), Some(bound)) => thread
                .handle
                .spawn(async move { listener::listen(&keeper, bound).await }),
            (_, bound) => thread
                .handle
                .spawn(listener::listen_as_mapped(keeper, bound)),
        };
        Ok(Links {
            switchboard,
            roster,
            _keeper: thread,
            _carriers: carrier_threads,
        })
    }

    pub fn follow(&self, roster: Arc<Roster>) {
        self.roster.send_replace(Some(roster));
    }
}

fn address_of(key: &PublicKey, roster: &Option<Arc<Roster>>) -> Option<String> {
    let roster = roster.as_ref()?;
    Some(roster.node(roster.id(key)?).address.clone())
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

fn carrier(channel: Channel, inbox: Arc<Inbox>) -> io::Result<TaskThread> {
    match channel {
        Channel::Votes => TaskThread::spawn("votes", Priority::Votes, move || inbox.nudge()),
        Channel::Lanes => TaskThread::spawn("lanes", Priority::Votes, move || {
            inbox.nudge();
            std::thread::sleep(LANES_NAP);
        }),
        Channel::History => {
            TaskThread::spawn("history", Priority::Background, move || inbox.nudge())
        }
    }
}
