//! Processes start, stop and crash, and their links come and go with them.

use std::sync::Arc;

use trellis_replica::{Config, Halt, Input, Replica, Storage, StorageError};
use trellis_store::{OpenError, Opened, Options, Store};

use super::disk::SimDisk;
use super::event::{Event, Life};
use super::fault::{Aftermath, FaultKind};
use super::machine::Process;
use super::oracle::{Broken, Promise, Verdict, ensure};
use super::tally::Rarity;
use super::world::World;

/// A process that stopped by itself is started again within this time.
const RESTART_MS: u64 = 1_500;

impl World {
    pub(super) fn start_soon(&mut self, machine: usize, within_ms: u64) {
        self.agenda.add(
            self.now_ms + self.dice.spread(1..=within_ms),
            Event::Start(machine),
        );
    }

    pub(super) fn start(&mut self, at: usize) -> Verdict {
        let machine = &mut self.machines[at];
        if machine.is_up() || machine.trouble.held_down > 0 {
            return Ok(());
        }
        if !self.healing
            && self.plan.faults.contains(&FaultKind::CrashInWrite)
            && self.dice.percent(10)
        {
            machine.trouble.fused =
                Some(
                    self.dice
                        .one_of([Aftermath::Kept, Aftermath::Synced, Aftermath::Torn]),
                );
            machine.disk.set_fuse(Some(self.dice.spread(1..=20) - 1));
        }
        let Opened {
            store,
            recovered,
            chores,
        } = match Store::open(Arc::new(machine.disk.clone()), Options::tiny(&machine.key)) {
            Ok(opened) => opened,
            Err(OpenError::NoGenesis) if machine.trouble.forgot_through.is_some() => {
                self.begin_joining(at);
                return Ok(());
            }
            Err(OpenError::Storage(error)) => {
                return self.halted(at, error.into(), Rarity::CrashInRecovery);
            }
            Err(error) => {
                return Err(Broken {
                    promise: Promise::Survival,
                    what: format!("it cannot start: {error}"),
                });
            }
        };
        let (tip, journal) = (recovered.state.tip().sequence, recovered.journal.is_some());
        self.story.tell(
            self.now_ms,
            format_args!("node {at} starts at ledger {tip}, with a journal: {journal}"),
        );
        let history = store.history();
        self.watch_recovery(at, &recovered, &*history)?;
        let machine = &mut self.machines[at];
        let (key, override_amnesia_from) = (machine.key.clone(), machine.override_amnesia_from);
        let config = Config {
            key,
            seed: self.dice.bytes(),
            override_amnesia_from,
            tuning: self.plan.tuning,
        };
        let steady_offset_ms = self.dice.one_of([0, 1_000_000_000]);
        let now = machine.clock(self.now_ms, steady_offset_ms);
        let replica = match Replica::start(config, Box::new(store), recovered, now) {
            Ok(replica) => replica,
            Err(halt) => return self.halted(at, halt, Rarity::CrashInRecovery),
        };
        machine.lives += 1;
        machine.process = Some(Process {
            replica,
            history,
            chores,
            inbox: Vec::new(),
            unchecked: Vec::new(),
            owed: Default::default(),
            steady_offset_ms,
            next_turn_ms: None,
            busy_until_ms: 0,
            chore_scheduled: false,
            idle_turns: 0,
        });
        self.wake(self.life(at), self.now_ms);
        self.reset_links(at);
        Ok(())
    }

    /// The process has stopped by itself, which only its own disk can excuse.
    pub(super) fn halted(&mut self, at: usize, halt: Halt, if_crashed: Rarity) -> Verdict {
        self.story
            .tell(self.now_ms, format_args!("node {at} stops: {halt}"));
        let (machine, misled) = (&self.machines[at], !self.is_held_to_promises(at));
        let (crashed, mut aftermath) = (machine.disk.has_blown(), Aftermath::Kept);
        match halt {
            Halt::Storage(_) if crashed => {
                aftermath = machine.trouble.fused.unwrap_or(aftermath);
                self.tally.reach(if_crashed);
            }
            Halt::Storage(StorageError::Full(_)) if machine.disk.was_full() => {
                self.tally.reach(Rarity::StoppedByFullDisk);
            }
            Halt::Storage(StorageError::Damaged(_)) if machine.trouble.damaged => {}
            Halt::Storage(_) => ensure!(false, Survival, "with a sound disk, it stopped: {halt}"),
            _ => ensure!(misled, Agreement, "it stopped: {halt}"),
        }
        self.crash(at, aftermath);
        self.start_soon(at, RESTART_MS);
        Ok(())
    }

    pub(super) fn crash(&mut self, at: usize, aftermath: Aftermath) {
        self.count_paths(at);
        let machine = &mut self.machines[at];
        // Whatever the process would write on its way out must not land.
        machine.disk.set_fuse(Some(0));
        let was_running = machine.is_up();
        (machine.process, machine.joining) = (None, None);
        machine.disk.reattach();
        // The next process does not wait for this one's syncs.
        machine.disk.take_syncs();
        (machine.trouble.fused, machine.record.nonce) = (None, None);
        match aftermath {
            Aftermath::Kept => {}
            Aftermath::Synced | Aftermath::Torn => machine
                .disk
                .cut_power(&mut self.dice, aftermath == Aftermath::Torn),
            Aftermath::Empty => {
                (machine.disk, machine.record.closed) = (SimDisk::default(), 0);
                machine.record.votes.lose();
            }
        }
        if was_running {
            self.reset_links(at);
        }
    }

    pub(super) fn reset_links(&mut self, at: usize) {
        for peer in 0..self.machines.len() {
            self.links.link(at, peer).known = None;
            self.reset_link(at, peer);
        }
    }

    /// Both ends learn, each in its own time, that the old connection is gone and whether there is a new one.
    pub(super) fn reset_link(&mut self, a: usize, b: usize) {
        if self.machines[a].node == self.machines[b].node {
            return;
        }
        self.links.reset(a, b);
        for (machine, peer) in [(a, b), (b, a)] {
            let dial_ms =
                3 * self.links.link(machine, peer).one_way_ms() + self.dice.spread(1..=200);
            self.agenda.add(
                self.now_ms + dial_ms,
                Event::NoticeLink {
                    life: self.life(machine),
                    peer,
                },
            );
        }
    }

    pub(super) fn notice_link(&mut self, life: Life, peer: usize) {
        if !self.is_alive(life) {
            return;
        }
        let (key, link) = (
            self.machines[peer].public,
            self.links.link(life.machine, peer),
        );
        let connection = link.connection().filter(|_| self.machines[peer].is_up());
        let known = std::mem::replace(&mut link.known, connection);
        if known != connection {
            self.story.detail(
                self.now_ms,
                format_args!("{} has link {connection:?} to {peer}", life.machine),
            );
            for input in known
                .map(|_| Input::LinkDown(key))
                .into_iter()
                .chain(connection.map(|_| Input::LinkUp(key)))
            {
                self.input(life, input);
            }
        }
    }
}
