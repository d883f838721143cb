//! The network as a state machine. In one step, one honest node hears any mix of its peers' recent statements and any
//! lie. It remembers none of them, so loss, delay, reordering and restarts need no steps of their own.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::sync::{Arc, RwLock};

use stateright::{Model, Property};
use trellis_quorum::{Fbas, NodeId, QuorumSet};

use super::honest_round;
use super::lies::{self, VALUES};
use super::node::{self, Position};
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, INFINITY, Value};

pub const NO_FORK: &str = "no two nodes externalize different values";

/// The last node lies.
pub struct Graph {
    pub quorum_sets: Vec<QuorumSet>,
    /// Whether the honest nodes are intact, and so are promised progress.
    pub intact: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The highest counter that a node times out to, and the highest finite one that the liar names.
    pub counters: u32,
    /// How many of a node's latest statements can still arrive.
    pub window: usize,
    /// Whether the liar also names infinite counters, beyond those that a CONFIRM or an EXTERNALIZE implies.
    pub infinity: bool,
}

/// An index into [`Network::positions`], which keeps states small.
type Id = u16;
const SILENT: Id = 0;

/// Each honest node's latest positions, oldest first.
type State = Vec<Vec<Id>>;

pub struct Network {
    honest: Vec<Trust>,
    intact: bool,
    /// Whether the honest nodes are interchangeable, so that states which differ only in who is who count as one.
    symmetric: bool,
    bounds: Bounds,
    lies: Vec<BallotStatement>,
    positions: RwLock<Vec<Position>>,
    ids: Memo<Position, Id>,
    /// By a node, and by its own position among those that it hears from the others.
    moves: Memo<(usize, Vec<Id>), Vec<Id>>,
    recoveries: Memo<Vec<Id>, bool>,
    honest_rounds: Memo<Vec<Id>, bool>,
}

impl Network {
    pub fn new(graph: Graph, bounds: Bounds) -> Network {
        let first = &graph.quorum_sets[0];
        let fbas = Arc::new(Fbas::new(graph.quorum_sets.clone()));
        Network {
            honest: (0..fbas.node_count() as u16 - 1)
                .map(|node| node::trust(&fbas, NodeId(node)))
                .collect(),
            intact: graph.intact,
            symmetric: first.nodes == fbas.nodes()
                && graph.quorum_sets.iter().all(|other| other == first),
            bounds,
            lies: lies::all(
                (0..=bounds.counters)
                    .chain(bounds.infinity.then_some(INFINITY))
                    .collect(),
            ),
            positions: RwLock::new(vec![Position::default()]),
            ids: Memo::default(),
            moves: Memo::default(),
            recoveries: Memo::default(),
            honest_rounds: Memo::default(),
        }
    }

    pub fn describe(&self, state: &State) -> Vec<Vec<String>> {
        state
            .iter()
            .map(|history| {
                history
                    .iter()
                    .map(|id| format!("{:?}", self.position(*id)))
                    .collect()
            })
            .collect()
    }

    fn position(&self, id: Id) -> Position {
        self.positions.read().unwrap()[usize::from(id)]
    }

    fn id(&self, position: Position) -> Id {
        self.ids.get(position, |position| {
            let mut positions = self.positions.write().unwrap();
            if !positions.contains(position) {
                positions.push(*position);
            }
            positions
                .iter()
                .position(|known| known == position)
                .unwrap()
                .try_into()
                .unwrap()
        })
    }

    fn moves(&self, node: usize, view: &[Id]) -> Vec<Id> {
        let (trust, from) = (&self.honest[node], self.position(view[node]));
        let said = |(peer, id): (&Trust, &Id)| Some((peer.node, self.position(*id).said?));
        let heard: Vec<_> = self.honest.iter().zip(view).filter_map(said).collect();
        let rounds = self.bounds.counters + 1;
        let mut reached = BTreeSet::from_iter(from.after_hearing(trust, &heard, rounds));
        for lie in &self.lies {
            let lie = (NodeId(self.honest.len() as u16), *lie);
            reached.extend(from.after_hearing(trust, &[&heard[..], &[lie]].concat(), rounds));
        }
        if from
            .said
            .is_some_and(|said| said.ballot().counter < self.bounds.counters)
        {
            reached.extend(VALUES.map(|composite| from.after_bump(trust, composite)));
        }
        for (counter, value) in (1..rounds).flat_map(|counter| VALUES.map(|value| (counter, value)))
        {
            reached.insert(from.after_following(trust, Ballot { counter, value }));
        }
        reached.remove(&from);
        reached
            .iter()
            .filter_map(|to| to.said)
            .for_each(|next| assert_follows(from.said, next));
        reached
            .into_iter()
            .map(|position| self.id(position))
            .collect()
    }

    fn latest(&self, state: &State) -> impl Iterator<Item = BallotStatement> {
        latest_ids(state)
            .into_iter()
            .filter_map(|id| self.position(id).said)
    }

    fn externalized(&self, state: &State) -> Vec<Value> {
        let externalizes = self
            .latest(state)
            .filter(|said| matches!(said, BallotStatement::Externalize { .. }));
        externalizes.map(|said| said.ballot().value).collect()
    }

    fn any_honest_round_decides(&self, state: &State) -> bool {
        self.honest_rounds.get(latest_ids(state), |ids| {
            let positions: Vec<Position> = ids.iter().map(|id| self.position(*id)).collect();
            honest_round::always_decides(&self.honest, &positions, self.bounds.counters)
        })
    }

    fn recovers(&self, state: &State) -> bool {
        self.recoveries.get(latest_ids(state), |ids| {
            let positions: Vec<Position> = ids.iter().map(|id| self.position(*id)).collect();
            VALUES
                .iter()
                .all(|composite| node::recover(&self.honest, &positions, *composite))
        })
    }
}

impl Model for Network {
    type State = State;
    type Action = (usize, Id);

    fn init_states(&self) -> Vec<State> {
        vec![vec![vec![SILENT]; self.honest.len()]]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Id)>) {
        for node in 0..state.len() {
            for view in views(state, node) {
                let moves = self
                    .moves
                    .get((node, view), |(node, view)| self.moves(*node, view));
                actions.extend(moves.into_iter().map(|to| (node, to)));
            }
        }
        actions.sort_unstable();
        actions.dedup();
    }

    fn next_state(&self, state: &State, (node, to): (usize, Id)) -> Option<State> {
        let mut next = state.clone();
        let history = &mut next[node];
        history
            .pop_if(|last| *last == SILENT || self.position(*last).said == self.position(to).said);
        history.push(to);
        history.drain(..history.len().saturating_sub(self.bounds.window));
        if self.symmetric {
            next.sort_unstable();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Network>> {
        type Claim = Property<Network>;
        vec![
            Claim::always(NO_FORK, |model, state| all_equal(model.externalized(state))),
            Claim::always(
                "intact nodes accept commit for the same value",
                |model, state| {
                    !model.intact
                        || all_equal(
                            model
                                .latest(state)
                                .filter_map(|said| said.accepted_commit())
                                .collect(),
                        )
                },
            ),
            Claim::always(
                "intact nodes can finish without the liar",
                |model, state| !model.intact || model.recovers(state),
            ),
            Claim::always(
                "a round with an honest leader decides in spite of the liar",
                |model, state| !model.intact || model.any_honest_round_decides(state),
            ),
            Claim::sometimes("all externalize the lesser value", |model, state| {
                model.externalized(state) == vec![VALUES[0]; state.len()]
            }),
            Claim::sometimes("all externalize the greater value", |model, state| {
                model.externalized(state) == vec![VALUES[1]; state.len()]
            }),
        ]
    }
}

/// Every choice of one statement, or none, from each peer. The node's own entry is its latest position.
fn views(state: &State, node: usize) -> Vec<Vec<Id>> {
    let mut views = vec![latest_ids(state)];
    for peer in (0..state.len()).filter(|peer| *peer != node) {
        let choices = || state[peer].iter().copied().chain([SILENT]);
        let with = |view: &[Id], choice| [&view[..peer], &[choice], &view[peer + 1..]].concat();
        views = views
            .iter()
            .flat_map(|view| choices().map(move |choice| with(view, choice)))
            .collect();
    }
    views
}

fn latest_ids(state: &State) -> Vec<Id> {
    state
        .iter()
        .map(|history| history[history.len() - 1])
        .collect()
}

fn all_equal(values: Vec<Value>) -> bool {
    values.windows(2).all(|pair| pair[0] == pair[1])
}

fn assert_follows(last: Option<BallotStatement>, next: BallotStatement) {
    assert_eq!(next.check(), Ok(()), "{next:?}");
    if let Some(last) = last.filter(|last| *last != next) {
        assert!(
            next.supersedes(&last) && last.may_precede(&next),
            "{next:?} cannot follow {last:?}"
        );
    }
}

struct Memo<K, V>(RwLock<HashMap<K, V>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Memo(RwLock::default())
    }
}

impl<K: Eq + Hash, V: Clone> Memo<K, V> {
    fn get(&self, key: K, compute: impl FnOnce(&K) -> V) -> V {
        if let Some(known) = self.0.read().unwrap().get(&key) {
            return known.clone();
        }
        let value = compute(&key);
        self.0.write().unwrap().insert(key, value.clone());
        value
    }
}
