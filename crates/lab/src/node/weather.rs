//! What happens to a node's messages on their way: distance, partitions, lag, loss, thin links and lies.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Mutex, RwLock};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, PublicKey, SecretKey};
use trellis_node::{Interceptor, Sender};
use trellis_replica::Message;

use super::{Conditions, Cut};
use crate::workload::LieMode;
use trellis_sim::liars::{Lie, Lying, Outgoing};
use trellis_sim::network::{Network, test_key};

/// On a throttled uplink, connections take turns at one packet each. The header is that of TCP, IP and TLS.
const PACKET_BYTES: usize = 1_500;
const HEADER_BYTES: usize = 74;

pub(super) struct Weather {
    network: Hash,
    roster: Arc<Roster>,
    key: SecretKey,
    /// Each peer's number, and the time that a message takes to reach it.
    peers: HashMap<PublicKey, (usize, Duration)>,
    now: RwLock<Current>,
    /// Apart from `now`, because `delay` is called while that is held, and a waiting writer would block it for ever.
    lag_ms: AtomicU64,
    uplink: Mutex<Option<Uplink>>,
}

/// What a throttled node has left.
struct Uplink {
    mbit_s: f64,
    /// When all that it has been given will have left.
    idle_from: Instant,
}

struct Current {
    conditions: Conditions,
    rng: Mutex<ChaCha8Rng>,
    liar: Option<Mutex<Lying>>,
}

impl Weather {
    pub fn new(
        network: &Network,
        hash: Hash,
        key: SecretKey,
        link_delay: bool,
    ) -> anyhow::Result<Weather> {
        let keys: Vec<PublicKey> = network
            .nodes
            .iter()
            .map(|node| test_key(&node.name).public())
            .collect();
        let me = keys
            .iter()
            .position(|known| *known == key.public())
            .context("the key is of no node in the network")?;
        let round_trip = |peer: usize| {
            network
                .file
                .round_trip_ms(network.nodes[me].firm, network.nodes[peer].firm)
        };
        let delay = |peer| Duration::from_millis(if link_delay { round_trip(peer) } else { 0 }) / 2;
        let peers = keys
            .into_iter()
            .enumerate()
            .map(|(peer, key)| (key, (peer, delay(peer))))
            .collect();
        let map = network.file.to_map(test_key, |_| "localhost:1".into())?;
        let calm = Current {
            conditions: Conditions::default(),
            rng: ChaCha8Rng::seed_from_u64(0).into(),
            liar: None,
        };
        Ok(Weather {
            network: hash,
            roster: Arc::new(Roster::new(map)),
            key,
            peers,
            now: RwLock::new(calm),
            lag_ms: AtomicU64::new(0),
            uplink: Mutex::new(None),
        })
    }

    pub fn set(&self, conditions: Conditions) {
        tracing::info!("the lab sets {conditions:?}");
        let mut now = self.now.write();
        if conditions.lie != now.conditions.lie {
            let lying = |mode| {
                Lying::new(
                    lie(mode),
                    self.network,
                    self.roster.clone(),
                    self.key.clone(),
                    conditions.seed,
                )
            };
            now.liar = conditions.lie.map(lying).map(Mutex::new);
        }
        now.rng = ChaCha8Rng::seed_from_u64(conditions.seed).into();
        self.lag_ms.store(conditions.lag_ms, Ordering::Relaxed);
        let idle_from = Instant::now();
        *self.uplink.lock() = conditions.mbit_s.map(|mbit_s| Uplink { mbit_s, idle_from });
        now.conditions = conditions;
    }

    fn is_across(&self, cut: &Cut, peer: &PublicKey) -> bool {
        self.peers
            .get(peer)
            .is_none_or(|(number, _)| !cut.side.contains(number))
    }

    fn transmit(&self, now: &Current, Outgoing { mut to, message }: Outgoing, send: Sender) {
        let Conditions { cuts, loss, .. } = &now.conditions;
        to.retain(|peer| !cuts.iter().any(|cut| self.is_across(cut, peer)));
        if *loss > 0.0 {
            let mut rng = now.rng.lock();
            to.retain(|_| rng.random::<f64>() >= *loss);
        }
        send(to, message);
    }
}

impl Interceptor for Weather {
    fn outgoing(&self, to: Vec<PublicKey>, message: Message, send: Sender) {
        let now = self.now.read();
        match &now.liar {
            None => self.transmit(&now, Outgoing { to, message }, send),
            Some(liar) => liar
                .lock()
                .outgoing(&to, message)
                .into_iter()
                .for_each(|lie| self.transmit(&now, lie, send)),
        }
    }

    fn incoming(&self, from: PublicKey, message: &Message, send: Sender) -> bool {
        let now = self.now.read();
        if now
            .conditions
            .cuts
            .iter()
            .any(|cut| !cut.one_way && self.is_across(cut, &from))
        {
            return false;
        }
        let Some(mut liar) = now.liar.as_ref().map(Mutex::lock) else {
            return true;
        };
        liar.incoming(from, message)
            .into_iter()
            .for_each(|lie| self.transmit(&now, lie, send));
        !liar.hides(message)
    }

    fn delay(&self, to: &PublicKey) -> Duration {
        let distance = self
            .peers
            .get(to)
            .map_or(Duration::ZERO, |(_, delay)| *delay);
        distance + Duration::from_millis(self.lag_ms.load(Ordering::Relaxed))
    }

    fn pace(&self, waiting_bytes: usize) -> Option<(usize, Duration)> {
        let mut uplink = self.uplink.lock();
        let (uplink, now) = (uplink.as_mut()?, Instant::now());
        let bytes = waiting_bytes.min(PACKET_BYTES - HEADER_BYTES);
        let takes_s = ((bytes + HEADER_BYTES) * 8) as f64 / (uplink.mbit_s * 1e6);
        // A packet leaves when the one before it is through, since timers are too coarse to time each packet's own end.
        let leaves = uplink.idle_from.max(now);
        uplink.idle_from = leaves + Duration::from_secs_f64(takes_s);
        Some((bytes, leaves - now))
    }
}

fn lie(mode: LieMode) -> Lie {
    match mode {
        LieMode::Equivocate => Lie::Equivocate,
        LieMode::Withhold => Lie::Withhold,
        LieMode::Invalid => Lie::Invalid,
        LieMode::BadHistory => Lie::BadHistory,
        LieMode::Flood => Lie::Flood,
    }
}
