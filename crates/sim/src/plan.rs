//! All that a seed decides before its run starts.

use std::fmt;

use trellis_ledger::Charter;
use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::{EditSafety, Roster, TrustMap, Verdict};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::Tuning;

use super::capacity::Hardware;
use super::fault::FaultKind;
use super::graph::{Graph, lopsided};
use super::guarantees::{intact, intertwined};
use super::oracle::MOST_EDITED_NODES;
use super::rng::SeededRng;
use crate::liars::Lie;

/// Only this many firms, the first ones, add a watcher that no machine runs.
pub const MOST_UNRUN: usize = 3;
const RECANTING_PERCENT: u64 = 5;
const HOARDING_PERCENT: u64 = 8;
const PERJURING_PERCENT: u64 = 6;
/// Of the runs that would have no liar.
const THIEVING_PERCENT: u64 = 30;
/// The share of runs with slow, stalling and hung disks.
const SLOW_DISK_PERCENT: u64 = 40;
/// Of the runs that have liars.
const ADAPTIVE_PERCENT: u64 = 25;
/// The runs whose processors and links fill. The rest try more orders of events, and lose single messages.
const HARDWARE_PERCENT: u64 = 25;
/// The runs whose clients also use settlement accounts.
const ACCOUNTS_PERCENT: u64 = 35;
/// No drawn graph bears more.
const HIGHEST_MARGIN: u32 = 2;
/// How many firms have a spare machine in a run that changes its members.
const SPARES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Lies(Lie),
    /// Two honest machines under one key, each linked to a part of the network.
    Twins,
    /// One of the liars that act together, see every ballot and timer, and choose their moments.
    Adapts,
}

#[derive(Clone)]
pub struct Plan {
    pub seed: u64,
    pub graph: Graph,
    pub charter: Charter,
    pub tuning: Tuning,
    pub snapshots: Option<Schedule>,
    pub liars: Vec<(NodeId, Conduct)>,
    /// Liars that adapt are honest before this slot.
    pub first_attacked_slot: u64,
    /// Whether, in every other slot, they keep the body of their second value from those whom they name it to.
    pub keeps_bodies_back: bool,
    /// The nodes of the graph that the genesis leaves out, for edits to bring in. So it does a firm that has no others.
    pub newcomers: Vec<String>,
    /// The kinds that this run draws from. Leaving most out makes the rest meet each other more often.
    pub faults: Vec<FaultKind>,
    pub fault_gap_ms: u64,
    /// Also draws losses that leave no quorum. The network must then stall, and stay safe.
    pub may_stall: bool,
    /// `None` leaves the payments to a scenario.
    pub payment_gap_ms: Option<u64>,
    /// `None` draws no actions of accounts. Otherwise the first asset is freezable.
    pub action_gap_ms: Option<u64>,
    /// More outputs in the genesis, for a steady load to spend one by one.
    pub spare_outputs: usize,
    /// Whether the store's files are about as large as a real node's. Otherwise a few ledgers fill one.
    pub large_files: bool,
    /// `None` draws no trust edits.
    pub edit_gap_ms: Option<u64>,
    /// `None` draws no amendments of the rulebook.
    pub amendment_gap_ms: Option<u64>,
    /// Whether the first asset is freezable, and clients send orders to freeze and thaw among their payments.
    pub freezes: bool,
    /// The nodes whose programs cannot run the version of the protocol after the genesis', until they are upgraded.
    pub outdated: NodeSet,
    /// The firms whose edits no check ever settles.
    pub hard_edits: Vec<String>,
    /// The most that one sync, one check of signatures or one maintenance task takes.
    pub work_ms: u64,
    /// Of the times that a node lets out what depends on a write, one in this many is checked against a power cut.
    pub power_cut_one_in: u64,
    /// Whether a batch may wait for others before its signatures are checked. With hardware it does as in a real node.
    pub checks_gather: bool,
    /// Whether inputs gather until the replica's next tick, as in a real node. Otherwise each begins a turn at once.
    pub ticks: bool,
    /// With `None`, work takes no time but for `work_ms`, and links carry any amount. With hardware, turns always go by
    /// the tick, and `work_ms` is only for the disk.
    pub hardware: Option<Hardware>,
    /// The faults end at this height, or when it is long overdue.
    pub ledgers: u64,
}

impl Plan {
    /// No faults and no liars, and the settings that are shipped: where a scenario starts from.
    pub fn calm(seed: u64, graph: Graph) -> Plan {
        Plan {
            seed,
            graph,
            // The network's hash decides who leads, so another version would change what each recorded seed does.
            charter: Charter {
                protocol: 1,
                ..Charter::default()
            },
            tuning: Tuning::default(),
            snapshots: None,
            liars: Vec::new(),
            first_attacked_slot: 1,
            keeps_bodies_back: false,
            newcomers: Vec::new(),
            faults: Vec::new(),
            fault_gap_ms: 1_000,
            may_stall: false,
            payment_gap_ms: Some(200),
            action_gap_ms: None,
            spare_outputs: 0,
            large_files: false,
            edit_gap_ms: None,
            amendment_gap_ms: None,
            freezes: false,
            outdated: NodeSet::EMPTY,
            hard_edits: Vec::new(),
            work_ms: 2,
            power_cut_one_in: 200,
            checks_gather: true,
            ticks: true,
            hardware: None,
            ledgers: 10,
        }
    }

    pub fn draw(seed: u64, graph: Option<&Graph>) -> Plan {
        let mut plan = Plan::draw_without_accounts(seed, graph);
        plan.draw_accounts();
        if seed.is_multiple_of(2) {
            plan.take_shipped_rules();
        }
        plan
    }

    /// The newest protocol, unless the firms are to move there by motions, and room for a rollback where the map has that.
    fn take_shipped_rules(&mut self) {
        if self.amendment_gap_ms.is_none() {
            self.charter.protocol = Charter::default().protocol;
        }
        let with_room = Charter {
            rollback_margin: 1,
            ..self.charter.clone()
        };
        if gate_accepts(&with_room, &Roster::new(self.genesis_map())) {
            self.charter = with_room;
        }
    }

    /// It draws from a stream of its own, and leaves the other runs just as they were.
    fn draw_accounts(&mut self) {
        let rng = &mut SeededRng::new(!self.seed.rotate_left(32) ^ 0xacc0);
        if !rng.percent(ACCOUNTS_PERCENT) {
            return;
        }
        // Where the firms amend the rules, they may have to move to protocol 2 first.
        if self.amendment_gap_ms.is_none() || rng.percent(50) {
            self.charter.protocol = 2;
        }
        self.action_gap_ms = Some(self.pace_ms() / rng.within(2..=8));
        for (_, conduct) in &mut self.liars {
            if matches!(conduct, Conduct::Lies(lie) if Lie::ALL.contains(lie)) && rng.percent(30) {
                *conduct = Conduct::Lies(Lie::Embezzle);
            }
        }
    }

    /// The plan of protocol 1 that [`Plan::draw`] adds accounts to.
    pub fn draw_without_accounts(seed: u64, graph: Option<&Graph>) -> Plan {
        // The run itself draws from another stream than this.
        let rng = &mut SeededRng::new(!seed);
        // Honest nodes make one withdraw a commit vote in one run of a hundred. So some runs have a liar for that, in a
        // firm that can block the one that needs everybody, and no other.
        let recants = graph.is_none() && rng.percent(RECANTING_PERCENT);
        let draw = |rng: &mut SeededRng| {
            if recants {
                lopsided(rng).scattered(rng)
            } else {
                draw_graph(rng)
            }
        };
        let mut plan = Plan::calm(seed, graph.cloned().unwrap_or_else(|| draw(rng)));
        let has_room =
            |plan: &Plan, more| plan.graph.node_count() + MOST_UNRUN + more <= MOST_EDITED_NODES;
        let edits = rng.percent(25) && has_room(&plan, 0);
        if edits && !recants && rng.percent(50) && has_room(&plan, SPARES + 1) {
            plan.draw_newcomers(rng);
        }
        plan.draw_margins(rng);
        // Even seeds keep the pace, the window and the timeouts that are shipped. Odd ones try others.
        if !seed.is_multiple_of(2) {
            plan.draw_settings(rng);
        }
        // Few drawn networks are large enough to spread their batches otherwise.
        plan.tuning.spread_from_nodes = rng.one_of([plan.tuning.spread_from_nodes, 0, 0, 0]);
        // A turn for each message tries more orders of events, but is too dear in a large network.
        plan.ticks |= graph.is_some();
        // Short ones make nodes forget ids, but a payment must outlive a slow slot or none could be confirmed.
        let slow_slot_ms = 2 * plan.charter.ledger_ms + 25 * plan.farthest_ms();
        plan.charter.max_lifetime_ms = rng.one_of([5_000, 15_000, 150_000]) + slow_slot_ms;
        (plan.charter.max_firm_bytes, plan.charter.max_ledger_bytes) =
            (1 << 20, rng.one_of([1, 2, 32]) << 20);
        let roster = Roster::new(plan.graph.map.clone());
        plan.liars = match recants {
            true => roster
                .nodes_of(1)
                .iter()
                .take(1)
                .map(|node| (node, Conduct::Lies(Lie::Recant)))
                .collect(),
            false if rng.percent(20) => draw_lying_firms(rng, &roster, &plan.charter),
            false => draw_liars(rng, &roster),
        };
        let share = rng.one_of([15, 30, 60, 100]);
        plan.faults = FaultKind::ALL
            .into_iter()
            .filter(|_| rng.percent(share))
            .collect();
        plan.fault_gap_ms = plan.pace_ms() * rng.spread(3..=30) / 10;
        plan.payment_gap_ms = Some(plan.pace_ms() / rng.within(1..=5));
        plan.may_stall = rng.percent(3);
        plan.work_ms = rng.one_of([0, 2, 10, 40]);
        plan.ledgers = if graph.is_none() && rng.percent(3) {
            60
        } else if plan.changes_members() {
            rng.within(15..=30)
        } else {
            rng.within(7..=14)
        };
        // A fault takes as long whatever the window, and more ledgers close meanwhile.
        plan.ledgers *= plan.charter.window().min(4);
        if edits {
            plan.draw_edits(rng);
            if rng.percent(50) {
                plan.draw_amendments(rng);
            }
        }
        if !recants && rng.percent(ADAPTIVE_PERCENT) {
            for (_, conduct) in &mut plan.liars {
                *conduct = Conduct::Adapts;
            }
        }
        plan.snapshots = rng.percent(50).then(|| Schedule {
            ledgers: rng.one_of([2, 3, 5]) * plan.charter.window().min(4),
            outputs: rng.one_of([40, u64::MAX]),
            chunk_outputs: rng.one_of([3, 50]),
        });
        if rng.percent(HARDWARE_PERCENT) {
            plan.draw_hardware(rng);
        }
        // Withholding tells only if all the liars do it, and it is their one lie.
        if !recants && rng.percent(HOARDING_PERCENT) {
            for (_, conduct) in &mut plan.liars {
                *conduct = Conduct::Lies(Lie::HoardSeals);
            }
        }
        // Runs that change their members are few, and keep the liars that they have.
        let is_free = !recants && !plan.liars.is_empty() && !plan.changes_members();
        if is_free && rng.percent(PERJURING_PERCENT) {
            let lie = match edits {
                true => rng.one_of([Lie::Perjure, Lie::FalseOutcome]),
                false => Lie::Perjure,
            };
            for (_, conduct) in &mut plan.liars {
                *conduct = Conduct::Lies(lie);
            }
        }
        if plan.liars.is_empty() && rng.percent(THIEVING_PERCENT) {
            plan.draw_thief(rng, &roster);
        }
        if rng.percent(SLOW_DISK_PERCENT) {
            // Listed twice, so that power cuts often find writes in flight.
            plan.faults.extend([FaultKind::SlowDisk; 2]);
        }
        plan
    }

    /// Any watcher or validator whose firm has another validator, if the rest of the network stays intact without it.
    fn draw_thief(&mut self, rng: &mut SeededRng, roster: &Roster) {
        let is_founder = |node| !self.newcomers.contains(&roster.node(node).name);
        let all = intact(roster.fbas(), NodeSet::EMPTY);
        let fits = |node: &NodeId| {
            let alone = NodeSet::EMPTY.with(*node);
            let siblings =
                (roster.nodes_of(roster.firm_index(*node)) & roster.validators()) - alone;
            is_founder(*node)
                && !siblings.is_empty()
                && (all - alone).is_subset(&intact(roster.fbas(), alone))
        };
        let thieves = rng.some_of(roster.fbas().nodes().iter().filter(fits), 1);
        let conduct = Conduct::Lies(Lie::HandThefts);
        self.liars = thieves.into_iter().map(|node| (node, conduct)).collect();
    }

    /// Enough for a calm network, though in some runs with little to spare.
    fn draw_hardware(&mut self, rng: &mut SeededRng) {
        let nodes = self.graph.node_count() as u64;
        self.hardware = Some(Hardware {
            millicores: rng.one_of([2_000, 20 + nodes]),
            kbit_s: rng.one_of([1_000_000, 200 * nodes]),
            ..Hardware::default()
        });
        // Each is listed twice, or among twenty other kinds it would seldom come.
        let shortages = FaultKind::SHORTAGES.into_iter().filter(|_| rng.percent(75));
        self.faults.extend(shortages.flat_map(|kind| [kind; 2]));
    }

    fn draw_settings(&mut self, rng: &mut SeededRng) {
        self.charter.ledger_ms = rng.one_of([0, 0, 0, 0, 100, 300, 1_000, 3_000]);
        self.charter.max_open_slots = rng.one_of([1, 2, 3, 5, self.charter.max_open_slots]);
        (self.tuning, self.ticks) = (draw_tuning(rng), rng.percent(50));
    }

    fn draw_newcomers(&mut self, rng: &mut SeededRng) {
        for firm in rng.some_of(0..self.graph.map.firms.len(), SPARES) {
            self.newcomers.push(self.graph.add_spare(firm));
        }
        self.newcomers.push(self.graph.add_firm());
    }

    /// Mostly the highest that the safety check accepts of the genesis. Lower ones let more edits through.
    fn draw_margins(&mut self, rng: &mut SeededRng) {
        let roster = Roster::new(self.genesis_map());
        let highest = |charter: &dyn Fn(u32) -> Charter| {
            (1..=HIGHEST_MARGIN)
                .take_while(|margin| gate_accepts(&charter(*margin), &roster))
                .count() as u64
        };
        let safety = highest(&|safety_margin| Charter {
            safety_margin,
            ..Charter::default()
        });
        let liveness = highest(&|margin| Charter {
            liveness_margin: margin as u16,
            ..Charter::default()
        });
        let mut up_to = |highest| if rng.percent(50) { highest } else { rng.within(0..=highest) } as u32;
        (self.charter.safety_margin, self.charter.liveness_margin) =
            (up_to(safety), up_to(liveness) as u16);
    }

    /// The graph without the newcomers.
    pub fn genesis_map(&self) -> TrustMap {
        let mut map = self.graph.map.clone();
        for firm in &mut map.firms {
            firm.nodes
                .retain(|node| !self.newcomers.contains(&node.name));
        }
        map.firms.retain(|firm| !firm.nodes.is_empty());
        map
    }

    /// Whether the drawn edits include admissions, expulsions and rotations of keys.
    pub fn changes_members(&self) -> bool {
        !self.newcomers.is_empty()
    }

    fn draw_edits(&mut self, rng: &mut SeededRng) {
        self.edit_gap_ms = Some(self.pace_ms() * rng.spread(3..=30) / 10);
        if let Some((_, conduct)) = self.liars.first_mut().filter(|_| rng.percent(50)) {
            *conduct = Conduct::Lies(Lie::Meddle);
        }
    }

    fn draw_amendments(&mut self, rng: &mut SeededRng) {
        self.amendment_gap_ms = Some(self.pace_ms() * rng.spread(3..=20) / 10);
        let nodes = (0..self.graph.node_count() as u16).map(NodeId);
        let share = rng.one_of([0, 20, 60]);
        self.outdated = nodes.filter(|_| rng.percent(share)).collect();
    }

    /// About how long a ledger takes when all is well, but no less than a fault needs to be felt.
    pub fn pace_ms(&self) -> u64 {
        (5 * self.farthest_ms()).max(150)
    }

    pub fn farthest_ms(&self) -> u64 {
        self.graph
            .one_way_ms
            .iter()
            .flatten()
            .max()
            .copied()
            .unwrap_or(0)
    }

    pub fn liar_set(&self) -> NodeSet {
        self.liars.iter().map(|(node, _)| *node).collect()
    }
}

fn gate_accepts(charter: &Charter, roster: &Roster) -> bool {
    let safety = EditSafety {
        charter,
        keep_going: &|| true,
    };
    safety.judge_genesis(roster) == Verdict::Endorse
}

/// Any that a network could be founded on.
fn draw_graph(rng: &mut SeededRng) -> Graph {
    loop {
        let graph = Graph::draw(rng);
        if gate_accepts(&Charter::default(), &Roster::new(graph.map.clone())) {
            return graph;
        }
    }
}

fn draw_tuning(rng: &mut SeededRng) -> Tuning {
    let mut tuning = Tuning {
        cut_bytes: rng.one_of([1, 600, 64 << 10]),
        rest_ms: rng.one_of([0, 1_000, Tuning::default().rest_ms]),
        cut_age_ms: rng.one_of([20, 250, 1_000]),
        cut_margin_ms: rng.one_of([0, 30, 30, 300]),
        ..Tuning::default()
    };
    if rng.percent(50) {
        // Timeouts that are too short for the network make leaders and ballots compete.
        tuning.timeout_margin_ms = rng.spread(1..=700);
    }
    tuning
}

/// The kinds that a run's liars draw from. Liars of one kind work together, as flatterers must to fork anything.
fn draw_lies(rng: &mut SeededRng) -> Vec<Lie> {
    let any = rng.one_of(Lie::ALL);
    rng.one_of([
        Lie::ALL.to_vec(),
        Lie::ALL.to_vec(),
        vec![any],
        vec![any, Lie::Flatter, Lie::Garble],
        vec![Lie::RewriteHistory, Lie::ForgeHistory],
    ])
}

/// Every validator of as many firms as one of the charter's margins allows for, whichever firms those are.
fn draw_lying_firms(
    rng: &mut SeededRng,
    roster: &Roster,
    charter: &Charter,
) -> Vec<(NodeId, Conduct)> {
    let both = charter.safety_margin.min(charter.liveness_margin.into());
    let count = if both > 0 && rng.percent(80) {
        both
    } else {
        charter.safety_margin
    };
    let (firms, kinds) = (
        rng.some_of(0..roster.map().firms.len(), count as usize),
        draw_lies(rng),
    );
    let nodes = firms
        .into_iter()
        .flat_map(|firm| Vec::from_iter((roster.nodes_of(firm) & roster.validators()).iter()));
    nodes
        .map(|node| (node, Conduct::Lies(kinds[rng.count(0..=kinds.len() - 1)])))
        .collect()
}

/// Mostly as many as leave a quorum intact. Now and then they may block it, or cut some nodes loose.
fn draw_liars(rng: &mut SeededRng, roster: &Roster) -> Vec<(NodeId, Conduct)> {
    let (fbas, wanted, may_block) = (
        roster.fbas(),
        rng.one_of([0, 0, 1, 1, 2, 4]),
        rng.percent(12),
    );
    let (mut liars, mut set) = (Vec::new(), NodeSet::EMPTY);
    let kinds = draw_lies(rng);
    for node in rng.some_of(roster.validators().iter(), 2 * wanted) {
        let left = if may_block {
            intertwined(fbas, set.with(node))
        } else {
            intact(fbas, set.with(node))
        };
        if liars.len() < wanted && left.len() >= 2 {
            set.insert(node);
            let lie = kinds[rng.count(0..=kinds.len() - 1)];
            liars.push((
                node,
                if rng.percent(12) {
                    Conduct::Twins
                } else {
                    Conduct::Lies(lie)
                },
            ));
        }
    }
    liars
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let roster = Roster::new(self.graph.map.clone());
        writeln!(
            f,
            "graph: {}, {} nodes",
            self.graph.shape,
            roster.node_count()
        )?;
        for node in roster.fbas().nodes().iter().take(12) {
            let set = roster.fbas().quorum_set(node);
            let (name, need) = (&roster.node(node).name, set.threshold);
            let of = set.nodes.len() + set.inner.len();
            writeln!(
                f,
                "  {} is {name}, which needs {need} of {of} among {:?}",
                node.0,
                set.members()
            )?;
        }
        let Tuning {
            timeout_margin_ms,
            cut_margin_ms,
            ..
        } = self.tuning;
        let (ledger_ms, window) = (self.charter.ledger_ms, self.charter.window());
        writeln!(
            f,
            "ledger_ms {ledger_ms}, {window} slots at a time, timeout margin {timeout_margin_ms} ms"
        )?;
        writeln!(
            f,
            "payments live {} ms, cut margin {cut_margin_ms} ms",
            self.charter.max_lifetime_ms
        )?;
        writeln!(
            f,
            "batches are spread from {} nodes",
            self.tuning.spread_from_nodes
        )?;
        writeln!(f, "hardware: {:?}", self.hardware)?;
        let (protocol, gap_ms) = (self.charter.protocol, self.action_gap_ms);
        writeln!(f, "protocol {protocol}, an action every {gap_ms:?} ms")?;
        writeln!(f, "snapshots: {:?}", self.snapshots)?;
        let (safety, liveness) = (self.charter.safety_margin, self.charter.liveness_margin);
        writeln!(
            f,
            "a trust edit every {:?} ms, within margins of {safety} and {liveness}",
            self.edit_gap_ms
        )?;
        write!(
            f,
            "liars: {:?}",
            self.liars
                .iter()
                .map(|(node, conduct)| (node.0, conduct))
                .collect::<Vec<_>>()
        )
    }
}
