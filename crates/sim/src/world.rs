//! A whole network in one thread, moved on one event at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Checked, Hash, PublicKey};
use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_replica::Message;

use super::clients::{Clients, genesis_of};
use super::dice::Dice;
use super::disk::SimDisk;
use super::event::{Agenda, Event, Life};
use super::fault::Fault;
use super::inflict::FaultId;
use super::links::Links;
use super::machine::{Machine, Process};
use super::oracle::{Answers, Books, Maps, Verdict, ensure};
use super::plan::{Conduct, Plan};
use super::story::Story;
use super::tally::{Rarity, Tally};
use super::tolerance::{intact, intertwined};
use crate::liars::Lying;
use crate::network::test_key;

/// A run that sends more than this over the average link is feeding on itself.
const MOST_MESSAGES_PER_LINK: u64 = 20_000;

pub struct World {
    pub(super) plan: Plan,
    pub(super) dice: Dice,
    pub(super) now_ms: u64,
    pub(super) agenda: Agenda,
    /// The chain's latest map, with only the nodes that have a machine.
    pub(super) roster: Arc<Roster>,
    /// The quorum sets of that map, and of all before it.
    pub(super) past_maps: Vec<Arc<Fbas>>,
    pub(super) machines: Vec<Machine>,
    pub(super) machines_of: BTreeMap<PublicKey, Vec<usize>>,
    pub(super) links: Links,
    pub(super) faults: BTreeMap<FaultId, Fault>,
    /// Faults and payments are drawn until the healing begins.
    pub(super) healing: bool,
    /// When the chain last grew, and how many faults were drawn since.
    pub(super) standstill: (u64, u32),
    /// By sequence, when each ledger was first closed. Close times would do only if all clocks were true.
    pub(super) closed_ms: Vec<u64>,
    pub(super) clients: Clients,
    /// The outcome of checking a batch is the same on every machine, so it is worked out once.
    pub(super) checked: BTreeMap<Hash, Vec<Checked>>,
    /// The nodes that are held to the promises.
    pub(super) intertwined: NodeSet,
    pub(super) books: Books,
    pub(super) maps: Maps,
    pub(super) answers: Answers,
    pub(super) story: Story,
    pub(super) tally: Tally,
    /// Every message that was sent, if someone wants them.
    pub(super) overheard: Option<Vec<Message>>,
    /// Folds in the time, place and outcome of every turn.
    pub(super) fingerprint: u64,
}

impl World {
    pub fn new(plan: Plan) -> World {
        trellis_ed25519::remember_claims();
        let mut dice = Dice::new(plan.seed);
        let roster = Arc::new(Roster::new(plan.graph.map.clone()));
        let ((genesis, outputs, bytes), blank_disk) = (genesis_of(&plan), SimDisk::default());
        trellis_store::write_genesis(Arc::new(blank_disk.clone()), &genesis, &bytes)
            .expect("a sound disk takes a genesis");
        let genesis = Arc::new(genesis);
        let maps = Maps::new(&genesis);
        let books = Books::new(genesis, &outputs);
        let machines = machines(&plan, &roster, books.network, &blank_disk, &mut dice);
        let mut machines_of: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        machines
            .iter()
            .enumerate()
            .for_each(|(at, machine)| machines_of.entry(machine.public).or_default().push(at));
        let firm = |machine: usize| roster.firm_index(machines[machine].node);
        let links = Links::new(machines.len(), |from, to| {
            plan.graph.one_way_ms[firm(from)][firm(to)]
        });
        let (fbas, liars) = (roster.fbas(), plan.liar_set());
        let mut world = World {
            intertwined: if plan.expect_too_much {
                fbas.nodes() - liars
            } else {
                intertwined(fbas, liars)
            },
            past_maps: vec![fbas.clone()],
            now_ms: 0,
            agenda: Agenda::default(),
            faults: BTreeMap::new(),
            healing: false,
            standstill: (0, 0),
            closed_ms: vec![0],
            checked: BTreeMap::new(),
            answers: Answers::default(),
            story: Story::default(),
            tally: Tally {
                runs: 1,
                ..Tally::default()
            },
            fingerprint: 0,
            plan,
            dice,
            roster,
            machines,
            machines_of,
            links,
            clients: Clients::new(),
            overheard: None,
            books,
            maps,
        };
        world.open();
        world
    }

    fn open(&mut self) {
        if !self
            .intertwined
            .is_subset(&intact(self.roster.fbas(), self.plan.liar_set()))
        {
            self.tally.reach(Rarity::Befouled);
        }
        self.part_twins();
        for machine in 0..self.machines.len() {
            self.start_soon(machine, 50);
        }
        self.agenda.add(self.plan.pace_ms(), Event::NextPayment);
        self.agenda.add(self.plan.pace_ms(), Event::NextEdit);
        let first_fault_ms =
            self.dice.one_of([0, 2_000, 2_000]) + self.dice.within(0..=2 * self.plan.pace_ms());
        self.agenda.add(first_fault_ms, Event::NextFault);
    }

    /// Each peer reaches one twin, or now and then both.
    fn part_twins(&mut self) {
        for second in self.roster.node_count()..self.machines.len() {
            let first = self.machines[second].node.index();
            for peer in 0..self.machines.len() {
                if let Some(twin) =
                    self.dice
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
        self.story.trace = true;
    }

    /// The messages that were sent since the last call. Before the first, none are kept.
    pub fn overhear(&mut self) -> Vec<Message> {
        self.overheard.replace(Vec::new()).unwrap_or_default()
    }

    /// Takes effect at the machine's next start.
    pub fn override_amnesia(&mut self, machine: usize, from_slot: u64) {
        self.machines[machine].override_amnesia_from = Some(from_slot);
    }

    /// The whole plan: faults, healing, progress.
    pub fn run(&mut self) -> Verdict {
        let (ledgers, overdue_ms) = (
            self.plan.ledgers,
            30_000 + 2 * self.plan.ledgers * self.plan.pace_ms(),
        );
        // Once an edit has left nobody intertwined, the books stand still, however many ledgers the nodes close.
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
    ) -> Result<bool, super::Broken> {
        let limit_ms = self.now_ms + most_ms;
        let most_messages = MOST_MESSAGES_PER_LINK * (self.machines.len() as u64).pow(2);
        while !done(self) {
            let Some((at_ms, event)) = self.agenda.next_by(limit_ms) else {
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
            Event::Start(machine) => return self.blaming(machine, |world| world.start(machine)),
            Event::Turn(life) => return self.blaming(life.machine, |world| world.turn(life)),
            Event::Chore(life) => return self.blaming(life.machine, |world| world.chore(life)),
            Event::Serve { life, to, request } => {
                return self.blaming(life.machine, |it| it.serve(life, to, request));
            }
            Event::Join(life) => self.ask_for_genesis(life),
            Event::Deliver { from, to, message } => self.deliver(from, to, message),
            Event::NoticeLink { life, peer } => self.notice_link(life, peer),
            Event::Check(life) => self.check_batches(life),
            Event::Submit(machine, payment) => self.submit(machine, payment),
            Event::NextPayment => self.next_payment(),
            Event::Found(life, finding) => self.input(life, *finding),
            Event::NextEdit => self.next_edit(),
            Event::NextFault => self.next_fault(),
            Event::EndFault(fault) => self.end(fault),
        }
        Ok(())
    }

    pub(super) fn blaming(
        &mut self,
        machine: usize,
        act: impl FnOnce(&mut World) -> Verdict,
    ) -> Verdict {
        act(self).map_err(|broken| super::Broken {
            what: format!("node {machine}: {}", broken.what),
            ..broken
        })
    }

    pub(super) fn life(&self, machine: usize) -> Life {
        Life {
            machine,
            number: self.machines[machine].lives,
        }
    }

    pub(super) fn is_alive(&self, life: Life) -> bool {
        self.life(life.machine) == life && self.machines[life.machine].is_up()
    }

    pub(super) fn process(&mut self, life: Life) -> Option<&mut Process> {
        let machine = &mut self.machines[life.machine];
        machine
            .process
            .as_mut()
            .filter(|_| machine.lives == life.number)
    }

    pub(super) fn is_held_to_promises(&self, machine: usize) -> bool {
        self.intertwined.contains(self.machines[machine].node)
    }
}

fn machines(
    plan: &Plan,
    roster: &Roster,
    network: Hash,
    blank_disk: &SimDisk,
    dice: &mut Dice,
) -> Vec<Machine> {
    let twins = plan
        .liars
        .iter()
        .filter(|(_, conduct)| *conduct == Conduct::Twins)
        .map(|(node, _)| *node);
    let machine = |node: NodeId| {
        let name = roster.node(node).name.clone();
        let (key, disk) = (test_key(&name), blank_disk.copy());
        trellis_store::Store::init(Arc::new(disk.clone()))
            .expect("a sound disk takes a first journal");
        let lying = plan.liars.iter().find_map(|(liar, conduct)| match conduct {
            Conduct::Lies(lie) if *liar == node => {
                Some(Lying::new(*lie, network, key.clone(), dice.seed()))
            }
            _ => None,
        });
        let (public, trouble, record) = (key.public(), Default::default(), Default::default());
        Machine {
            node,
            name,
            key,
            public,
            disk,
            lying,
            process: None,
            joining: None,
            lives: 0,
            override_amnesia_from: None,
            trouble,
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
