//! Small trust maps, and what they promise to whom. That is worked out by brute force, without the code under test.

use std::sync::Arc;

use rand::{Rng, RngExt};
use trellis_quorum::analysis::Parties;
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};
use trellis_scp::Federation;

const MOST_NODES: usize = 8;

/// A set of nodes, with a bit for each.
pub type Mask = u32;

pub fn members(mask: Mask) -> impl Iterator<Item = usize> {
    (0..MOST_NODES).filter(move |node| mask & 1 << node != 0)
}

pub fn nodes_of(mask: Mask) -> NodeSet {
    members(mask).map(|node| NodeId(node as u16)).collect()
}

pub fn mask_of(nodes: NodeSet) -> Mask {
    nodes.iter().map(|node| 1 << node.0).sum()
}

#[derive(Clone)]
pub struct Map {
    pub sets: Vec<QuorumSet>,
    firm_of: Vec<usize>,
    /// For each set of nodes, those whose quorum sets it satisfies.
    satisfied: Vec<Mask>,
}

impl Map {
    fn new(sets: Vec<QuorumSet>, firm_of: Vec<usize>) -> Map {
        let satisfied_by = |nodes: NodeSet| {
            let sets = sets.iter().enumerate();
            let satisfied = sets.filter(|(_, set)| set.is_satisfied_by(&nodes));
            satisfied.map(|(node, _)| 1 << node).sum()
        };
        let satisfied = (0..1 << sets.len()).map(|mask| satisfied_by(nodes_of(mask)));
        Map {
            satisfied: satisfied.collect(),
            sets,
            firm_of,
        }
    }

    /// A flat map, one whose firms have several nodes, or one in which each firm makes its own choice. It may be unsafe.
    pub fn draw(rng: &mut impl Rng) -> Map {
        let (is_nested, is_lopsided) = (rng.random_bool(0.4), rng.random_bool(0.5));
        let (mut firm_of, mut firms) = (Vec::new(), Vec::new());
        for _ in 0..rng.random_range(3..=7) {
            let size = rng.random_range(1..=if is_nested { 3 } else { 1 });
            let nodes = firm_of.len()..firm_of.len() + size;
            if nodes.end <= MOST_NODES {
                firm_of.resize(nodes.end, firms.len());
                let nodes = nodes.map(|it| NodeId(it as u16));
                firms.push(QuorumSet::flat(size / 2 + 1, nodes));
            }
        }
        let trusted_by_many = rng.random_range(2..=firms.len());
        let mut choose = |_| {
            let chance = |firm| if firm < trusted_by_many { 0.85 } else { 0.2 };
            let mut trusted = firms.clone();
            let mut places = 0..;
            trusted.retain(|_| !is_lopsided || rng.random_bool(chance(places.next().unwrap())));
            if trusted.is_empty() {
                trusted.push(firms[0].clone());
            }
            let count = trusted.len();
            let needed = match rng.random_bool(0.6) {
                true => count - (count - 1) / 3,
                false => rng.random_range(count.div_ceil(2)..=count),
            };
            QuorumSet::nested(needed, trusted)
        };
        let chosen = Vec::from_iter((0..firms.len()).map(&mut choose));
        let set_of = |firm: &usize| chosen[if is_lopsided { *firm } else { 0 }].clone();
        Map::new(firm_of.iter().map(set_of).collect(), firm_of)
    }

    pub fn all(&self) -> Mask {
        (1 << self.sets.len()) - 1
    }

    fn count_firms(&self, nodes: Mask) -> usize {
        let firms = members(nodes).fold(0u32, |all, node| all | 1 << self.firm_of[node]);
        firms.count_ones() as usize
    }

    /// The largest part of `nodes` that is satisfied by itself and the `liars`.
    fn greatest_group(&self, mut nodes: Mask, liars: Mask) -> Mask {
        while nodes & !self.satisfied[(nodes | liars) as usize] != 0 {
            nodes &= self.satisfied[(nodes | liars) as usize];
        }
        nodes
    }

    pub fn greatest_quorum(&self, nodes: Mask) -> Mask {
        self.greatest_group(nodes, 0)
    }

    /// Whether a node of `these` and one of `those` have quorums that share no honest node.
    pub fn can_split(&self, liars: Mask, these: Mask, those: Mask) -> bool {
        let honest = self.all() & !liars;
        let mut sides = (1..honest).filter(|side| side & liars == 0);
        sides.any(|side| {
            self.greatest_group(side, liars) & these != 0
                && self.greatest_group(honest & !side, liars) & those != 0
        })
    }

    /// Whether these liars can neither split the others nor make a quorum.
    pub fn bears(&self, liars: Mask) -> bool {
        self.greatest_quorum(liars) == 0 && !self.can_split(liars, self.all(), self.all())
    }

    /// The safety check.
    fn has_margin(&self, margin: usize) -> bool {
        let mut liars = (0..=self.all()).filter(|it| self.count_firms(*it) <= margin);
        liars.all(|it| self.bears(it))
    }

    /// The map in which `survivors` are one more slice of every node.
    fn widened(&self, survivors: &QuorumSet) -> Map {
        let either = |set: &QuorumSet| QuorumSet::nested(1, vec![survivors.clone(), set.clone()]);
        Map::new(self.sets.iter().map(either).collect(), self.firm_of.clone())
    }

    fn federation(&self, margin: usize) -> Federation {
        let fbas = Arc::new(Fbas::new(self.sets.clone()));
        Federation::new(fbas, Parties::new(self.firm_of.clone()), margin)
    }
}

/// A map that passes the safety check, with its liars.
pub struct Setting {
    pub map: Map,
    pub margin: usize,
    pub liars: Mask,
    pub federation: Arc<Federation>,
    pub restart: Option<Restart>,
}

/// A restart that `trellis recover` would call proved.
pub struct Restart {
    pub survivors: Mask,
    pub map: Map,
    pub federation: Arc<Federation>,
}

impl Setting {
    pub fn draw(rng: &mut impl Rng) -> Setting {
        let mut maps = std::iter::repeat_with(|| Map::draw(rng));
        let map = maps.find(|map| map.has_margin(0)).unwrap();
        let highest = (1..).take_while(|it| map.has_margin(*it)).count();
        let margin = highest.saturating_sub(usize::from(rng.random_bool(0.2)));
        let most_lying_firms = margin + usize::from(rng.random_bool(0.3)) * rng.random_range(1..=2);
        let mut liars = 0;
        for _ in 0..rng.random_range(0..=2 * most_lying_firms + 1) {
            let more = liars | 1 << rng.random_range(0..map.sets.len());
            if map.count_firms(more) <= most_lying_firms && more != map.all() {
                liars = more;
            }
        }
        let mut tries = (0..if rng.random_bool(0.3) { 4 } else { 0 })
            .map(|_| (rng.random::<Mask>() | rng.random::<Mask>()) & map.all());
        Setting {
            restart: tries.find_map(|survivors| Restart::plan(&map, margin, survivors)),
            federation: Arc::new(map.federation(margin)),
            map,
            margin,
            liars,
        }
    }

    /// The map by which it is judged who is intertwined.
    pub fn widest_map(&self) -> &Map {
        self.restart.as_ref().map_or(&self.map, |it| &it.map)
    }

    pub fn is_within_margin(&self) -> bool {
        self.map.count_firms(self.liars) <= self.margin
    }

    /// Those of the honest nodes in `live` that are owed progress. With more liars than the margin, they must be intact.
    pub fn owed_progress(&self, live: Mask) -> Mask {
        let (map, quorum) = (self.widest_map(), self.map.greatest_quorum(live));
        let faulty = map.all() & !quorum;
        let is_intact = || map.bears(faulty) && map.satisfied[faulty as usize] & quorum == 0;
        match self.is_within_margin() || is_intact() {
            true => quorum,
            false => 0,
        }
    }
}

impl Restart {
    fn plan(old: &Map, margin: usize, survivors: Mask) -> Option<Restart> {
        let all = QuorumSet::flat(survivors.count_ones() as usize, nodes_of(survivors).iter());
        let map = Some(old.widened(&all)).filter(|it| survivors != 0 && it.has_margin(margin))?;
        let slices = Arc::new(Fbas::new(vec![all; old.sets.len()]));
        let widened = Arc::new(Fbas::new(map.sets.clone()));
        Some(Restart {
            federation: Arc::new(map.federation(margin).restarting(widened, slices)),
            survivors,
            map,
        })
    }
}
