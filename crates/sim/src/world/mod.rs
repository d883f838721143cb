//! A whole network in one thread, moved on one event at a time.

mod accounts;
mod amendments;
mod attacks;
mod capacity;
mod checks;
mod early_seals;
mod edits;
mod fairness;
mod faults;
mod healing;
mod inspect;
mod join;
mod lifecycle;
mod listing;
mod losses;
mod margins;
mod membership;
mod paths;
mod payments;
mod power_cuts;
mod signing;
mod timing;
mod turn;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Checked, Hash, PublicKey};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{Answer, Effect, Gate, Message, Sealed};

use crate::adversary::Attack;
use crate::capacity::Capacity;
use crate::clients::{Clients, genesis_of};
use crate::disk::SimDisk;
use crate::event::{Event, EventQueue};
use crate::fault::{Fault, FaultId};
use crate::guarantees::{MapInForce, intact};
use crate::holders::AccountTraffic;
use crate::incarnation::Incarnation;
use crate::liars::Lying;
use crate::links::Links;
use crate::log::EventLog;
use crate::machine::{Machine, Process};
use crate::meter::{Meter, Readings};
use crate::network::test_key;
use crate::oracle::{Answers, ChainModel, Listings, Maps, Steps, Verdict, ensure};
use crate::plan::{Conduct, Plan};
use crate::rng::SeededRng;
use crate::tally::{RarePath, Tally};

/// A run that sends more than this over the average link is feeding on itself.
const MOST_MESSAGES_PER_LINK: u64 = 20_000;
/// A plan of many ledgers gets at least what a calm network sends for those.
const MESSAGES_PER_LINK_AND_LEDGER: u64 = 4;

/// What a scenario has asked the oracles of [`fairness`] for.
#[derive(Default)]
struct Fairness {
    /// The machines of the firms that keep within their shares.
    modest: Vec<usize>,
    /// If refusals are judged, until when they are excused.
    excused_until_ms: Option<u64>,
}

/// It is given the effects that leave with it.
type HeldCheck = Box<dyn FnOnce(&mut World, &[Effect]) -> Verdict + Send>;

pub struct World {
    /// What nodes would still have sent when they stopped. None of it is delivered, since a driver need not succeed.
    pub last_words: Vec<trellis_replica::Effect>,
    plan: Plan,
    rng: SeededRng,
    now_ms: u64,
    events: EventQueue,
    /// The chain's latest map, with only the nodes that have a machine.
    roster: Arc<Roster>,
    /// That map, after all those before it.
    past_maps: Vec<MapInForce>,
    machines: Vec<Machine>,
    machines_of: BTreeMap<PublicKey, Vec<usize>>,
    links: Links,
    capacity: Option<Capacity>,
    faults: BTreeMap<FaultId, Fault>,
    /// Faults and payments are drawn until the healing begins.
    healing: bool,
    /// Admins draw no edit until the chain is this high.
    no_edits_below: u64,
    /// The nodes whose operators will override amnesia, should the healed network wait for them.
    operators: NodeSet,
    /// When the chain last grew, and how many faults were drawn since.
    standstill: (u64, u32),
    /// By sequence, when each ledger was first closed. Close times would do only if all clocks were true.
    closed_ms: Vec<u64>,
    clients: Clients,
    traffic: AccountTraffic,
    /// By machine, the checks that wait for its writes to be durable, and those that wait for them to be published.
    held_checks: BTreeMap<usize, [Gate<HeldCheck>; 2]>,
    /// What the liars that adapt are doing to each open slot.
    attacks: BTreeMap<u64, Attack>,
    /// The outcome of checking a batch is the same on every machine, so it is worked out once.
    checked: BTreeMap<Hash, Vec<Checked>>,
    /// The nodes that are held to the promises.
    intertwined: NodeSet,
    chain: ChainModel,
    maps: Maps,
    answers: Answers,
    steps: Steps,
    listings: Listings,
    /// By sequence, the machines that have sealed a header early which the chain has yet to reach, and its hash.
    unjudged_early_seals: BTreeMap<u64, Vec<(usize, Hash)>>,
    /// The seals that machines have had for their clients, and when, if someone wants them.
    sealed: Option<Vec<(u64, usize, Sealed)>>,
    log: EventLog,
    tally: Tally,
    /// Every message that was sent, if someone wants them.
    overheard: Option<Vec<Message>>,
    /// Every answer to a client, with its time, if someone wants them.
    told: Option<Vec<(u64, Hash, Answer)>>,
    meter: Option<Meter>,
    fairness: Fairness,
    /// Folds in the time, place and outcome of every turn.
    fingerprint: u64,
}

impl World {
    pub fn new(plan: Plan) -> World {
        trellis_ed25519::remember_claims();
        let mut rng = SeededRng::new(plan.seed);
        let roster = Arc::new(Roster::new(plan.graph.map.clone()));
        let ((genesis, outputs, bytes), blank_disk) = (genesis_of(&plan), SimDisk::default());
        trellis_store::write_genesis(Arc::new(blank_disk.clone()), &genesis, &bytes)
            .expect("a sound disk takes a genesis");
        let genesis = Arc::new(genesis);
        let maps = Maps::new(&genesis);
        let chain = ChainModel::new(genesis, &outputs);
        let machines = machines(&plan, &roster, chain.network, &blank_disk, &mut rng);
        let mut machines_of: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        machines
            .iter()
            .enumerate()
            .for_each(|(at, machine)| machines_of.entry(machine.public).or_default().push(at));
        let firm = |machine: usize| roster.firm_index(machines[machine].node);
        let links = Links::new(machines.len(), |from, to| {
            plan.graph.one_way_ms[firm(from)][firm(to)]
        });
        let mut world = World {
            intertwined: NodeSet::EMPTY,
            past_maps: Vec::new(),
            last_words: Vec::new(),
            now_ms: 0,
            events: EventQueue::default(),
            faults: BTreeMap::new(),
            healing: false,
            no_edits_below: 0,
            operators: NodeSet::EMPTY,
            standstill: (0, 0),
            closed_ms: vec![0],
            checked: BTreeMap::new(),
            answers: Answers::default(),
            steps: Steps::default(),
            log: EventLog::default(),
            tally: Tally {
                runs: 1,
                ..Tally::default()
            },
            fingerprint: 0,
            capacity: plan.hardware.map(|it| Capacity::new(it, machines.len())),
            traffic: AccountTraffic::new(plan.seed),
            plan,
            rng,
            roster,
            machines,
            machines_of,
            links,
            clients: Clients::new(),
            held_checks: BTreeMap::new(),
            attacks: BTreeMap::new(),
            listings: Listings::default(),
            unjudged_early_seals: BTreeMap::new(),
            sealed: None,
            overheard: None,
            told: None,
            meter: None,
            fairness: Default::default(),
            chain,
            maps,
        };
        world.open();
        world
    }

    fn open(&mut self) {
        self.follow_map();
        self.follow_rules();
        let liars = self.plan.liar_set();
        self.steps.liars = liars;
        self.intertwined = self.current_map().intertwined(liars);
        if !(self.intertwined & self.current_map().members)
            .is_subset(&intact(&self.current_map().fbas, liars))
        {
            self.tally.reach(RarePath::BlockableByLiars);
        }
        self.partition_twins();
        for machine in 0..self.machines.len() {
            self.start_soon(machine, 50);
        }
        self.events.add(self.plan.pace_ms(), Event::NextPayment);
        self.events.add(self.plan.pace_ms(), Event::NextAction);
        self.events.add(self.plan.pace_ms(), Event::NextEdit);
        self.events.add(self.plan.pace_ms(), Event::NextAmendment);
        let first_fault_ms =
            self.rng.one_of([0, 2_000, 2_000]) + self.rng.within(0..=2 * self.plan.pace_ms());
        self.events.add(first_fault_ms, Event::NextFault);
        if !self.adaptive_liars().is_empty() {
            self.events.add(0, Event::Adversary);
        }
    }

    /// Each peer reaches one twin, or now and then both.
    fn partition_twins(&mut self) {
        for second in self.roster.node_count()..self.machines.len() {
            let first = self.machines[second].node.index();
            for peer in 0..self.machines.len() {
                if let Some(twin) =
                    self.rng
                        .one_of([Some(first), Some(first), Some(second), Some(second), None])
                {
                    self.links.cut(twin, peer, true);
                    self.links.cut(peer, twin, true);
                }
            }
        }
    }

    /// Prints every event from now on.
    pub fn trace(&mut self) {
        self.log.trace = true;
    }

    /// The messages that were sent since the last call. Before the first, none are kept.
    pub fn overhear(&mut self) -> Vec<Message> {
        self.overheard.replace(Vec::new()).unwrap_or_default()
    }

    /// The answers that clients were given since the last call, each with its time. Before the first, none are kept.
    pub fn take_answers(&mut self) -> Vec<(u64, Hash, Answer)> {
        self.told.replace(Vec::new()).unwrap_or_default()
    }

    /// From now on traffic and waits are measured.
    pub fn start_meter(&mut self) {
        self.meter = Some(Meter::new(self.machines.len()));
        self.read_meter();
    }

    /// What was measured since the last call.
    pub fn read_meter(&mut self) -> Readings {
        let meter = self.meter.as_mut();
        let mut readings = meter.map(Meter::take_readings).unwrap_or_default();
        let processors = self.capacity.iter_mut().flat_map(|it| &mut it.processors);
        for (traffic, processor) in readings.traffic.iter_mut().zip(processors) {
            traffic.cpu_us = processor.take_used_us();
        }
        readings
    }

    /// Takes effect at the machine's next start. The node then counts as a liar for what it has forgotten.
    pub fn override_amnesia(&mut self, machine: usize, from_slot: u64) {
        let machine = &mut self.machines[machine];
        machine.override_amnesia_from = Some(from_slot);
        machine.record.votes.excuse_forgotten();
        machine.record.ever_served = 0;
    }

    /// From its next start on, the machine fetches no ledger before `first` that a snapshot has let it skip.
    pub fn leave_out_history(&mut self, machine: usize, first: u64) {
        self.machines[machine].fetch_history_from = first;
    }

    /// The whole plan: faults, healing, progress.
    pub fn run(&mut self) -> Verdict {
        let (ledgers, overdue_ms) = (
            self.plan.ledgers,
            30_000 + 2 * self.plan.ledgers * self.plan.pace_ms(),
        );
        // Once an edit has left nobody intertwined, the model of the chain stands still, however many ledgers the nodes close.
        let has_come = |world: &World, at| {
            world
                .replica(at)
                .is_some_and(|it| it.state().tip().sequence >= ledgers)
        };
        let unjudged = |world: &World| {
            world.intertwined.is_empty()
                && (0..world.machines.len()).all(|machine| has_come(world, machine))
        };
        self.run_until(overdue_ms, |world| {
            world.height() >= ledgers || unjudged(world)
        })?;
        self.heal()
    }

    pub fn run_for(&mut self, ms: u64) -> Verdict {
        self.run_until(ms, |_| false).map(drop)
    }

    /// Stops right after the event that makes `done` true, and tells whether that came within `most_ms`.
    pub fn run_until(
        &mut self,
        most_ms: u64,
        mut done: impl FnMut(&World) -> bool,
    ) -> Result<bool, crate::Broken> {
        let limit_ms = self.now_ms + most_ms;
        let per_link = MOST_MESSAGES_PER_LINK.max(
            self.plan
                .ledgers
                .saturating_mul(MESSAGES_PER_LINK_AND_LEDGER),
        );
        let most_messages = per_link * (self.machines.len() as u64).pow(2);
        while !done(self) {
            // What was sent outside a turn, or had waited for room in a socket, leaves now.
            if (self.capacity.as_ref()).is_some_and(|it| it.connections.has_unflushed()) {
                self.flush();
            }
            let Some((at_ms, event)) = self.events.next_by(limit_ms) else {
                self.now_ms = limit_ms;
                return Ok(false);
            };
            self.now_ms = at_ms;
            self.carry_out(event)?;
            ensure!(
                self.tally.messages < most_messages,
                Survival,
                "the nodes have sent {most_messages} messages"
            );
        }
        Ok(true)
    }

    fn carry_out(&mut self, event: Event) -> Verdict {
        match event {
            Event::Start(machine) => {
                return self.attributed_to(machine, |world| world.start(machine));
            }
            Event::Turn(incarnation) => {
                return self.attributed_to(incarnation.machine, |world| world.turn(incarnation));
            }
            Event::Written(incarnation, stage) => {
                return self
                    .attributed_to(incarnation.machine, |it| it.finish_step(incarnation, stage));
            }
            Event::Maintenance(incarnation) => {
                return self
                    .attributed_to(incarnation.machine, |world| world.maintenance(incarnation));
            }
            Event::Serve {
                incarnation,
                to,
                request,
            } => {
                return self
                    .attributed_to(incarnation.machine, |it| it.serve(incarnation, to, request));
            }
            Event::Join(incarnation) => self.ask_for_genesis(incarnation),
            Event::Deliver { from, to, message } => self.deliver(from, to, message, None),
            Event::Enter(direction, write) => self.enter_pipe(direction, *write),
            Event::Drain(machine, direction) => self.drain(machine, direction),
            Event::Checked(incarnation) => self.run_checker(incarnation),
            Event::NoticeLink { incarnation, peer } => self.notice_link(incarnation, peer),
            Event::Check(incarnation) => self.check_batches(incarnation),
            Event::Submit(machine, payment) => self.submit(machine, payment),
            Event::NextPayment => self.next_payment(),
            Event::NextAction => self.next_action(),
            Event::Found(incarnation, finding) => self.input(incarnation, *finding),
            Event::NextEdit => self.next_edit(),
            Event::Adversary => self.tick_adversary(),
            Event::NextAmendment => self.next_amendment(),
            Event::NextFault => self.next_fault(),
            Event::EndFault(fault) => self.end_within_margins(fault),
        }
        Ok(())
    }

    fn attributed_to(
        &mut self,
        machine: usize,
        act: impl FnOnce(&mut World) -> Verdict,
    ) -> Verdict {
        act(self).map_err(|broken| crate::Broken {
            what: format!("node {machine}: {}", broken.what),
            ..broken
        })
    }

    fn incarnation(&self, machine: usize) -> Incarnation {
        Incarnation {
            machine,
            number: self.machines[machine].incarnations,
        }
    }

    fn is_alive(&self, incarnation: Incarnation) -> bool {
        self.incarnation(incarnation.machine) == incarnation
            && self.machines[incarnation.machine].is_up()
    }

    fn process(&mut self, incarnation: Incarnation) -> Option<&mut Process> {
        let machine = &mut self.machines[incarnation.machine];
        machine
            .process
            .as_mut()
            .filter(|_| machine.incarnations == incarnation.number)
    }

    fn is_held_to_promises(&self, machine: usize) -> bool {
        self.intertwined.contains(self.machines[machine].node)
    }
}

fn machines(
    plan: &Plan,
    roster: &Arc<Roster>,
    network: Hash,
    blank_disk: &SimDisk,
    rng: &mut SeededRng,
) -> Vec<Machine> {
    let twins = plan
        .liars
        .iter()
        .filter(|(_, conduct)| *conduct == Conduct::Twins)
        .map(|(node, _)| *node);
    let machine = |node: NodeId| {
        let name = roster.node(node).name.clone();
        let (key, disk) = (test_key(&name), blank_disk.copy());
        trellis_store::Store::init(Arc::new(disk.clone()), key.public())
            .expect("a sound disk takes a first journal");
        let lying = plan.liars.iter().find_map(|(liar, conduct)| match conduct {
            Conduct::Lies(lie) if *liar == node => Some(Lying::new(
                *lie,
                network,
                roster.clone(),
                key.clone(),
                rng.seed(),
            )),
            _ => None,
        });
        let (public, fault_state, record) = (key.public(), Default::default(), Default::default());
        Machine {
            node,
            name,
            key,
            public,
            disk,
            lying,
            process: None,
            joining: None,
            incarnations: 0,
            override_amnesia_from: None,
            fetch_history_from: 1,
            restarts: Vec::new(),
            newest_protocol: plan.charter.protocol + u16::from(!plan.outdated.contains(node)),
            fault_state,
            record,
        }
    };
    roster
        .fbas()
        .nodes()
        .iter()
        .chain(twins)
        .map(machine)
        .collect()
}
