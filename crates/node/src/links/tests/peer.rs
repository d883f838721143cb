//! A node's links on real sockets, with the test in the replica's place.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use trellis_ledger::trust::{Firm, NamedQuorumSet, Node, Role, Roster, TrustMap};
use trellis_ledger::{Hash, PublicKey, SecretKey};
use trellis_replica::{Input, Message};

use crate::inbox::{Entry, Item};
use crate::links::Links;
use crate::metrics::Metrics;
use crate::threads::{Priority, Thread};
use crate::{Hooks, NodeConfig};

pub const NETWORK: Hash = Hash([7; 32]);
/// Nothing listens here.
pub const NOWHERE: &str = "127.0.0.1:1";
/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// On a loopback address of its own, so that no other test can take the port before it is used.
pub fn free_address() -> String {
    let host = Ipv4Addr::new(
        127,
        rand::random_range(1..255),
        rand::random(),
        rand::random_range(1..255),
    );
    TcpListener::bind((host, 0))
        .unwrap()
        .local_addr()
        .unwrap()
        .to_string()
}

pub fn roster(nodes: &[(u8, &str)]) -> Arc<Roster> {
    let node = |&(number, at): &(u8, &str)| {
        Node::new(
            "firm",
            &format!("n{number}"),
            Role::Validator,
            at,
            &key(number),
        )
    };
    let (nodes, trusts) = (
        nodes.iter().map(node).collect(),
        NamedQuorumSet::of_firms(1, ["firm"]),
    );
    Arc::new(Roster::new(TrustMap {
        firms: vec![Firm {
            name: "firm".into(),
            admin: key(0).public(),
            trusts,
            nodes,
        }],
    }))
}

pub struct Peer {
    pub key: PublicKey,
    pub links: Arc<Links>,
    taken: VecDeque<Input>,
    /// Dropping the sender ends the thread.
    _ticking: (mpsc::Sender<()>, Thread),
}

impl Peer {
    pub fn start(number: u8, roster: &Arc<Roster>) -> Peer {
        Peer::configured(number, Some(roster.clone()), &NodeConfig::new(NETWORK))
    }

    /// It dials `seed`, and nobody can dial it.
    pub fn seeded(number: u8, roster: Option<Arc<Roster>>, seed: String) -> Peer {
        let mut config = NodeConfig::new(NETWORK);
        (config.links.seeds, config.links.listen) =
            (vec![seed], Some("127.0.0.1:0".parse().unwrap()));
        Peer::configured(number, roster, &config)
    }

    pub fn configured(number: u8, roster: Option<Arc<Roster>>, config: &NodeConfig) -> Peer {
        let (key, inbox, metrics) = (key(number), Arc::default(), Arc::new(Metrics::new()));
        let links = Links::start(
            config,
            &key,
            roster,
            None,
            &Hooks::default(),
            &inbox,
            &metrics,
        )
        .unwrap();
        // A replica moves its votes in each turn, but a test attends to one peer at a time.
        let (links, (alive, dropped)) = (Arc::new(links), mpsc::channel());
        let ticked = links.clone();
        let ticking = Thread::spawn("ticking", Priority::Votes, move || {
            while dropped.recv_timeout(Duration::from_millis(1))
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                ticked.flush();
            }
        });
        Peer {
            key: key.public(),
            links,
            _ticking: (alive, ticking.unwrap()),
            taken: VecDeque::new(),
        }
    }

    /// Passes over inputs until one is `wanted`.
    pub fn until<T>(&mut self, mut wanted: impl FnMut(Input) -> Option<T>) -> T {
        let (deadline, mut entries) = (Instant::now() + PATIENCE, Vec::new());
        loop {
            if let Some(found) = std::iter::from_fn(|| self.taken.pop_front()).find_map(&mut wanted)
            {
                return found;
            }
            assert!(Instant::now() < deadline, "it never came");
            self.links.receive(deadline, &mut entries);
            let input = |Entry { item, .. }| {
                if let Item::Input(input) = item {
                    Some(input)
                } else {
                    None
                }
            };
            self.taken.extend(entries.drain(..).filter_map(input));
        }
    }

    pub fn until_linked(&mut self, with: PublicKey) {
        self.until(|input| matches!(input, Input::LinkUp(peer) if peer == with).then_some(()));
    }

    pub fn until_unlinked(&mut self, with: PublicKey) {
        self.until(|input| matches!(input, Input::LinkDown(peer) if peer == with).then_some(()));
    }

    pub fn next_message(&mut self) -> (PublicKey, Message) {
        self.until(|input| {
            if let Input::Message { from, message } = input {
                Some((from, message))
            } else {
                None
            }
        })
    }

    pub fn send(&self, to: &Peer, message: Message) {
        self.links.table.send(vec![to.key], message);
    }
}

/// Only the first dials, so no second link can come and take the place of the first.
pub fn linked_pair() -> (Peer, Peer) {
    let roster = roster(&[(1, NOWHERE), (2, &free_address())]);
    let mut config = NodeConfig::new(NETWORK);
    config.links.listen = Some("127.0.0.1:0".parse().unwrap());
    let (mut two, mut one) = (
        Peer::start(2, &roster),
        Peer::configured(1, Some(roster), &config),
    );
    one.until_linked(two.key);
    two.until_linked(one.key);
    (one, two)
}
