//! Honest nodes, the messages between them, and the checks that run on every statement.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::{Config, Nomination, Paths, Saved, Slot, Statement, Timing, Value};

use crate::graphs::Graph;

pub const TIMING: Timing = Timing {
    led_rounds: 4,
    first_round_ms: 600,
    round_increment_ms: 200,
    first_ballot_ms: 1000,
    ballot_increment_ms: 500,
    max_ms: 5000,
};
pub const DELAY_MS: u64 = 110;
/// No body of this value ever turns up.
pub const INVALID: Value = Value([255; 32]);

pub fn value(number: u8) -> Value {
    Value([number; 32])
}

pub enum Event {
    Statement(NodeId, Statement),
    Body(Value),
    Restart,
    Wake,
}

pub struct Node {
    pub slot: Slot,
    pub history: Vec<Saved>,
    pub decided_ms: Option<u64>,
    config: Config,
    leaders: Vec<NodeId>,
    fetching: Vec<Value>,
    alarm_ms: Option<u64>,
}

pub struct Network {
    pub nodes: BTreeMap<NodeId, Node>,
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    /// Each message takes up to this much longer than [`DELAY_MS`].
    pub jitter_ms: u64,
    /// Until `healed_ms`, messages between these nodes and the other honest ones are held up.
    pub cut_off: NodeSet,
    pub healed_ms: u64,
    pub paths: Paths,
    events: BTreeMap<u64, Vec<(NodeId, Event)>>,
}

impl Network {
    pub fn new(graph: &Graph, led_rounds: u32, leaders: Vec<NodeId>, seed: u64) -> Network {
        let fbas = Arc::new(graph.fbas.clone());
        let node = |id| {
            let config = Config {
                fbas: fbas.clone(),
                node: id,
                voting: true,
                timing: Timing {
                    led_rounds,
                    ..TIMING
                },
            };
            let mut slot = Slot::new(config.clone(), 0);
            slot.set_leaders(leaders.clone(), 0);
            let leaders = leaders.clone();
            (
                id,
                Node {
                    slot,
                    history: Vec::new(),
                    decided_ms: None,
                    config,
                    leaders,
                    fetching: Vec::new(),
                    alarm_ms: None,
                },
            )
        };
        let nodes: BTreeMap<_, _> = (fbas.nodes() - graph.liars).iter().map(node).collect();
        let events = BTreeMap::from([(0, nodes.keys().map(|id| (*id, Event::Wake)).collect())]);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Network {
            nodes,
            rng,
            now_ms: 0,
            jitter_ms: 0,
            cut_off: NodeSet::EMPTY,
            healed_ms: 0,
            paths: Paths::default(),
            events,
        }
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    pub fn send(&mut self, to: NodeId, event: Event) {
        let delay_ms = DELAY_MS + self.rng.random_range(0..=self.jitter_ms);
        self.schedule(self.now_ms + delay_ms, to, event);
    }

    pub fn schedule(&mut self, at_ms: u64, to: NodeId, event: Event) {
        self.events.entry(at_ms).or_default().push((to, event));
    }

    pub fn run_until(&mut self, end_ms: u64) {
        while let Some(due) = self.events.first_entry().filter(|due| *due.key() <= end_ms) {
            let (now_ms, events) = due.remove_entry();
            self.now_ms = now_ms;
            for (id, event) in events {
                self.deliver(id, event);
                self.react(id);
            }
        }
        self.now_ms = end_ms;
    }

    /// The distinct values that nodes have externalized.
    pub fn decisions(&self) -> Vec<Value> {
        let mut decisions: Vec<Value> = self
            .nodes
            .values()
            .filter_map(|node| node.slot.externalized())
            .collect();
        decisions.sort();
        decisions.dedup();
        decisions
    }

    /// When the last node decided, if all have.
    pub fn finished_ms(&self) -> Option<u64> {
        self.nodes
            .values()
            .try_fold(0, |last, node| Some(node.decided_ms?.max(last)))
    }

    fn deliver(&mut self, id: NodeId, event: Event) {
        let node = self.nodes.get_mut(&id).unwrap();
        match event {
            Event::Statement(from, statement) => node.slot.receive(from, &statement).unwrap(),
            Event::Body(value) => node.slot.validated(value),
            Event::Wake => {}
            Event::Restart => {
                node.slot = match node.history.last() {
                    Some(saved) => Slot::restore(node.config.clone(), saved.clone(), self.now_ms),
                    None => Slot::new(node.config.clone(), self.now_ms),
                };
                node.slot.set_leaders(node.leaders.clone(), self.now_ms);
                node.fetching.clear();
                for peer in self.ids() {
                    self.repeat(peer, id);
                }
            }
        }
    }

    fn react(&mut self, id: NodeId) {
        let now_ms = self.now_ms;
        let node = self.nodes.get_mut(&id).unwrap();
        node.slot.advance(now_ms);
        let proposal = node.slot.wants_proposal().then(|| value(10 + id.0 as u8));
        if let Some(proposal) = proposal {
            node.slot.propose(proposal);
            node.slot.advance(now_ms);
        }
        self.paths = self.paths | node.slot.paths();
        node.decided_ms = node.decided_ms.or(node.slot.externalized().map(|_| now_ms));
        let spoke = node
            .slot
            .take_statement()
            .map(|saved| node.record(saved))
            .is_some();
        let alarm_ms = node.slot.next_deadline();
        let new_alarm_ms =
            alarm_ms.filter(|_| std::mem::replace(&mut node.alarm_ms, alarm_ms) != alarm_ms);
        let mut wanted = node.slot.wanted();
        wanted.retain(|value| *value != INVALID && !node.fetching.contains(value));
        node.fetching.extend(&wanted);

        new_alarm_ms
            .into_iter()
            .for_each(|at_ms| self.schedule(at_ms, id, Event::Wake));
        for value in wanted {
            let round_trip_ms = 2 * DELAY_MS + self.rng.random_range(0..=self.jitter_ms);
            self.schedule(now_ms + round_trip_ms, id, Event::Body(value));
        }
        for peer in self.ids().into_iter().filter(|_| spoke) {
            proposal
                .into_iter()
                .for_each(|proposal| self.send(peer, Event::Body(proposal)));
            self.repeat(id, peer);
        }
    }

    fn repeat(&mut self, from: NodeId, to: NodeId) {
        if let Some(saved) = self.nodes[&from].history.last() {
            let event = Event::Statement(from, saved.statement.clone());
            if self.now_ms < self.healed_ms
                && self.cut_off.contains(from) != self.cut_off.contains(to)
            {
                self.schedule(self.healed_ms, to, event);
            } else {
                self.send(to, event);
            }
        }
    }
}

impl Node {
    pub fn set_leaders(&mut self, leaders: Vec<NodeId>) {
        self.slot.set_leaders(leaders.clone(), 0);
        self.leaders = leaders;
    }

    fn record(&mut self, saved: Saved) {
        assert_eq!(saved.statement.check(), Ok(()), "{saved:?}");
        for earlier in &self.history {
            assert!(
                earlier.statement != saved.statement,
                "{saved:?} was said before"
            );
            assert!(
                !earlier.statement.contradicts(&saved.statement),
                "{saved:?} contradicts {earlier:?}"
            );
        }
        if let Some(last) = self.history.last() {
            assert!(
                in_order(&last.statement, &saved.statement),
                "peers would take {saved:?} for older than {last:?}"
            );
        }
        self.history.push(saved);
    }
}

/// Beside a nomination that has grown, a ballot statement that went backward is a contradiction.
fn in_order(earlier: &Statement, later: &Statement) -> bool {
    let stamped = |statement: &Statement, votes| Statement {
        nomination: Some(Nomination {
            voted: (0..votes).map(value).collect(),
            accepted: Vec::new(),
        }),
        ..statement.clone()
    };
    !stamped(earlier, 1).contradicts(&stamped(later, 2))
}
