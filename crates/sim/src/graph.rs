//! Trust graphs, drawn or read from a network file, with the distances between their firms.

use trellis_ledger::trust::{Firm, Member, NamedQuorumSet, Node, Role, TrustMap};

use super::rng::SeededRng;
use crate::network::{Network, test_key};

#[derive(Clone, Debug)]
pub struct Graph {
    pub shape: &'static str,
    pub map: TrustMap,
    /// From each firm to each.
    pub one_way_ms: Vec<Vec<u64>>,
}

fn firm_name(firm: usize) -> String {
    format!("f{firm}")
}

fn of_firms(need: usize, firms: impl IntoIterator<Item = usize>) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need as u32, firms.into_iter().map(firm_name))
}

fn two_thirds(count: usize) -> usize {
    2 * count / 3 + 1
}

impl Graph {
    /// Firms `f0`, `f1` and so on, each with that many validators and that quorum set, all 10 ms apart.
    pub fn new(
        shape: &'static str,
        firms: impl IntoIterator<Item = (usize, NamedQuorumSet)>,
    ) -> Graph {
        let firm = |(index, (validators, trusts))| {
            let name = firm_name(index);
            let mut firm = Firm {
                admin: test_key(&name).public(),
                name,
                trusts,
                nodes: Vec::new(),
            };
            (1..=validators)
                .for_each(|number| add_node(&mut firm, &number.to_string(), Role::Validator));
            firm
        };
        let firms: Vec<Firm> = firms.into_iter().enumerate().map(firm).collect();
        Graph {
            shape,
            one_way_ms: vec![vec![10; firms.len()]; firms.len()],
            map: TrustMap { firms },
        }
    }

    /// `count` firms of one validator, each of which needs any `need` of them.
    pub fn flat(need: usize, count: usize) -> Graph {
        Graph::new("flat", vec![(1, of_firms(need, 0..count)); count])
    }

    pub fn node_count(&self) -> usize {
        self.map.firms.iter().map(|firm| firm.nodes.len()).sum()
    }

    pub fn with_watcher(mut self, firm: usize) -> Graph {
        add_node(&mut self.map.firms[firm], "w1", Role::Watcher);
        self
    }

    /// Adds a spare machine to the firm, for a rotation of keys. Returns its name.
    pub fn add_spare(&mut self, firm: usize) -> String {
        add_node(&mut self.map.firms[firm], "spare", Role::Watcher);
        format!("{}-spare", firm_name(firm))
    }

    /// Adds a firm that nobody relies on, beside the first and with its quorum set. Returns the name of its validator.
    pub(crate) fn add_firm(&mut self) -> String {
        let name = firm_name(self.map.firms.len());
        let mut firm = Firm {
            admin: test_key(&name).public(),
            name,
            trusts: self.map.firms[0].trusts.clone(),
            nodes: Vec::new(),
        };
        add_node(&mut firm, "1", Role::Validator);
        let validator = firm.nodes[0].name.clone();
        self.map.firms.push(firm);
        self.one_way_ms.push(self.one_way_ms[0].clone());
        self.one_way_ms.iter_mut().for_each(|row| row.push(row[0]));
        validator
    }

    pub fn of_network(network: &Network) -> anyhow::Result<Graph> {
        let firms = || 0..network.file.firms.len();
        let from = |from| {
            firms()
                .map(|to| network.file.round_trip_ms(from, to) / 2)
                .collect()
        };
        let map = network.file.to_map(test_key, |_| "simulated:1".into())?;
        Ok(Graph {
            shape: "from a file",
            map,
            one_way_ms: firms().map(from).collect(),
        })
    }

    /// It need not have quorum intersection.
    pub fn draw(rng: &mut SeededRng) -> Graph {
        let shapes = [
            flat,
            flat,
            tiers,
            tiers,
            mesh,
            ring,
            nested,
            lopsided,
            crowded,
            hub,
            self_needing,
        ];
        rng.one_of(shapes)(rng).scattered(rng)
    }

    /// With drawn distances, and perhaps a watcher.
    pub(super) fn scattered(mut self, rng: &mut SeededRng) -> Graph {
        let firms = self.map.firms.len();
        let farthest = rng.one_of([2, 30, 80, 160, 160, 400]);
        self.one_way_ms = (0..firms)
            .map(|_| (0..firms).map(|_| rng.within(1..=farthest)).collect())
            .collect();
        if rng.percent(40) {
            self.with_watcher(rng.count(0..=firms - 1))
        } else {
            self
        }
    }
}

fn add_node(firm: &mut Firm, suffix: &str, role: Role) {
    let name = format!("{}-{suffix}", firm.name);
    firm.nodes.push(Node::new(
        &firm.name,
        &name,
        role,
        "simulated:1",
        &test_key(&name),
    ));
}

fn flat(rng: &mut SeededRng) -> Graph {
    let (need, count) = rng.one_of([
        (1, 1),
        (2, 2),
        (2, 3),
        (3, 4),
        (3, 4),
        (3, 4),
        (4, 5),
        (4, 5),
        (5, 7),
        (5, 7),
    ]);
    Graph::flat(need, count)
}

/// Enough firms of several validators that some are neither a batch's author nor about to lead, and so have go-betweens.
fn crowded(rng: &mut SeededRng) -> Graph {
    Graph::new(
        "crowded",
        (0..6).map(|_| (rng.one_of([1, 2, 3, 3]), of_firms(5, 0..6))),
    )
}

/// A top tier that trusts itself, in which a firm may run three validators, and outer firms that trust part of it.
fn tiers(rng: &mut SeededRng) -> Graph {
    let top = rng.count(4..=5);
    let mut firms: Vec<_> = (0..top)
        .map(|_| (1, of_firms(two_thirds(top), 0..top)))
        .collect();
    firms[0].0 = rng.one_of([1, 2, 3, 3]);
    for outer in top..top + rng.count(1..=2) {
        let mut trusted = rng.some_of(0..outer, 4);
        trusted.extend(rng.percent(50).then_some(outer));
        firms.push((1, of_firms(two_thirds(trusted.len()), trusted)));
    }
    Graph::new("tiers", firms)
}

/// Each firm trusts a different majority, with or without itself.
fn mesh(rng: &mut SeededRng) -> Graph {
    let count = rng.count(5..=8);
    let trusts = |_| {
        let size = rng.count(count - 2..=count);
        (1, of_firms(two_thirds(size), rng.some_of(0..count, size)))
    };
    Graph::new("mesh", (0..count).map(trusts))
}

/// Each firm trusts the next few, so that most of its quorum is nodes that it does not name.
fn ring(rng: &mut SeededRng) -> Graph {
    let count = rng.count(4..=7);
    let (first, span) = (rng.count(0..=1), rng.count(2..=count - 1));
    let need = if span > 2 && rng.percent(80) {
        span - 1
    } else {
        span
    };
    Graph::new(
        "ring",
        (0..count).map(|firm| {
            (
                1,
                of_firms(need, (firm + first..).take(span).map(|at| at % count)),
            )
        }),
    )
}

fn nested(rng: &mut SeededRng) -> Graph {
    let group = |need, firms: std::ops::Range<usize>| Member::Group(of_firms(need, firms));
    let inner = NamedQuorumSet {
        need: 2,
        members: vec![group(1, 3..5), Member::Firm(firm_name(5)), group(1, 6..7)],
    };
    let named = Member::Validator("f7-1".into());
    let members = vec![
        group(2, 0..2),
        Member::Firm(firm_name(2)),
        Member::Group(inner),
        named,
    ];
    let trusts = [NamedQuorumSet { need: 3, members }, of_firms(6, 0..8)];
    Graph::new(
        "nested",
        (0..8).map(|_| (1, trusts[usize::from(rng.percent(20))].clone())),
    )
}

/// One firm that everybody needs, one that needs everybody, and one that believes a single other.
pub(super) fn lopsided(rng: &mut SeededRng) -> Graph {
    let members = vec![Member::Firm(firm_name(0)), Member::Group(of_firms(2, 1..4))];
    let mut firms = vec![(1, NamedQuorumSet { need: 2, members }); 4];
    firms[0].0 = rng.one_of([1, 3]);
    firms.push((1, of_firms(5, 0..5)));
    firms.push((1, of_firms(1, [rng.count(0..=4)])));
    Graph::new("lopsided", firms)
}

fn firm_and(firm: usize, group: NamedQuorumSet) -> NamedQuorumSet {
    NamedQuorumSet {
        need: 2,
        members: vec![Member::Firm(firm_name(firm)), Member::Group(group)],
    }
}

/// Everybody needs `f0`, which is content with one other firm. The safety check finds that safe against a liar, even that firm.
fn hub(rng: &mut SeededRng) -> Graph {
    let count = rng.count(5..=6);
    let mut firms = vec![(1, firm_and(0, of_firms(count - 2, 1..count))); count];
    let relied_on = of_firms(1, 1..=rng.count(1..=3));
    firms[0].1 = if rng.percent(25) {
        firm_and(0, relied_on)
    } else {
        relied_on
    };
    Graph::new("hub", firms)
}

/// Firms whose every slice holds themselves: in the top tier, outside it, or a pair that also need each other.
fn self_needing(rng: &mut SeededRng) -> Graph {
    let top = rng.count(4..=5);
    let share = rng.one_of([0, 50, 100]);
    let inner = |firm| match rng.percent(share) {
        true => (
            1,
            firm_and(
                firm,
                of_firms(top - 2, (0..top).filter(|other| *other != firm)),
            ),
        ),
        false => (1, of_firms(top - 1, 0..top)),
    };
    let mut firms: Vec<_> = (0..top).map(inner).collect();
    let mut outer = firm_and(top, of_firms(top - 1, 0..top));
    if rng.percent(30) {
        outer.need += 1;
        outer.members.push(Member::Firm(firm_name(top + 1)));
        firms.push((1, outer.clone()));
    }
    firms.push((rng.one_of([1, 1, 3]), outer));
    Graph::new("self-needing", firms)
}
