//! Processes start, stop and crash, and their links come and go with them.

use std::sync::Arc;

use trellis_ledger::PublicKey;
use trellis_replica::{Config, Envelope, Halt, Input, Replica, Storage, StorageError};
use trellis_store::{OpenError, Opened, Options, Store};

use super::World;
use crate::disk::SimDisk;
use crate::event::Event;
use crate::fault::{Aftermath, FaultKind};
use crate::incarnation::Incarnation;
use crate::machine::Process;
use crate::oracle::{Broken, Promise, Verdict, ensure};
use crate::tally::RarePath;

/// A process that stopped by itself is started again within this time.
const RESTART_MS: u64 = 1_500;

impl World {
    pub(super) fn start_soon(&mut self, machine: usize, within_ms: u64) {
        self.events.add(
            self.now_ms + self.rng.spread(1..=within_ms),
            Event::Start(machine),
        );
    }

    pub(super) fn start(&mut self, at: usize) -> Verdict {
        let machine = &mut self.machines[at];
        if machine.is_up() || machine.fault_state.held_down > 0 || machine.fault_state.departed {
            return Ok(());
        }
        if !self.healing
            && self.plan.faults.contains(&FaultKind::CrashInWrite)
            && self.rng.percent(10)
        {
            machine.fault_state.fused =
                Some(
                    self.rng
                        .one_of([Aftermath::Kept, Aftermath::Synced, Aftermath::Torn]),
                );
            machine.disk.set_fuse(Some(self.rng.spread(1..=20) - 1));
        }
        let options = self.store_options(at);
        let machine = &self.machines[at];
        let Opened {
            store,
            recovered,
            writer,
            maintenance,
            ..
        } = match Store::open(Arc::new(machine.disk.clone()), options) {
            Ok(opened) => opened,
            Err(OpenError::NoGenesis)
                if machine.fault_state.forgot_through.is_some() || machine.fault_state.damaged =>
            {
                self.begin_joining(at);
                return Ok(());
            }
            Err(OpenError::Storage(error)) => {
                return self.halted(at, error.into(), RarePath::CrashInRecovery);
            }
            Err(error) => {
                return Err(Broken {
                    promise: Promise::Survival,
                    what: format!("it cannot start: {error}"),
                });
            }
        };
        let (tip, journal) = (recovered.state.tip().sequence, recovered.journal.is_some());
        self.log.record(
            self.now_ms,
            format_args!("node {at} starts at ledger {tip}, with a journal: {journal}"),
        );
        self.note_journal_at_start(at, recovered.journal.as_ref());
        let history = store.history();
        self.check_recovery(at, &recovered, &*history)?;
        let machine = &mut self.machines[at];
        let (key, override_amnesia_from) = (machine.key.clone(), machine.override_amnesia_from);
        let config = Config {
            key,
            seed: self.rng.bytes(),
            override_amnesia_from,
            newest_protocol: machine.newest_protocol,
            restarts: trellis_ledger::trust::Restarts::new(machine.restarts.clone()),
            tuning: self.plan.tuning,
        };
        let steady_offset_ms = self.rng.one_of([0, 1_000_000_000]);
        let now = machine.clock(self.now_ms, steady_offset_ms);
        let replica = match Replica::start(config, Box::new(store), recovered, now) {
            Ok(replica) => replica,
            Err(halt) => return self.halted(at, halt, RarePath::CrashInRecovery),
        };
        machine.incarnations += 1;
        machine.process = Some(Process {
            durable_position: replica.last_vote().map(Envelope::position),
            replica,
            history,
            writer,
            steps_began_ms: [0; 3],
            longest_sync_ms: 0,
            maintenance,
            scheduler: Default::default(),
            inbox: Default::default(),
            checks: Default::default(),
            read: None,
            checking: Vec::new(),
            owed: Default::default(),
            steady_offset_ms,
            next_turn_ms: None,
            busy_until_ms: 0,
            next_tick_ms: 0,
            last_read: None,
            maintenance_scheduled: false,
            idle_turns: 0,
        });
        self.wake(self.incarnation(at), self.now_ms);
        self.reset_links(at);
        Ok(())
    }

    pub(super) fn store_options(&self, at: usize) -> Options {
        let machine = &self.machines[at];
        let sizes = match self.plan.large_files {
            true => Options {
                log_segment_bytes: 1 << 20,
                journal_bytes: 256 << 10,
                ..Options::new(&machine.key)
            },
            false => Options::tiny(&machine.key),
        };
        Options {
            snapshots: self.plan.snapshots,
            fetch_history_from: machine.fetch_history_from,
            // The same faults strike it as any file, but a backup of the disk leaves it out.
            vote_mark: Some(Arc::new(machine.disk.clone())),
            // No simulated node has an archive, so none would prune a smaller volume.
            volume_ledgers: Options::new(&machine.key).volume_ledgers,
            ..sizes
        }
    }

    /// The process has stopped by itself, which only its own disk, a snapshot or an outdated program can excuse.
    pub(super) fn halted(&mut self, at: usize, halt: Halt, if_crashed: RarePath) -> Verdict {
        self.log
            .record(self.now_ms, format_args!("node {at} stops: {halt}"));
        let words = self.replica(at).map(|it| it.last_words(&halt));
        self.last_words.extend(words.unwrap_or_default());
        if !matches!(halt, Halt::Storage(_)) {
            self.check_unannounced_ledgers(at)?;
        }
        let (machine, misled) = (&self.machines[at], !self.is_held_to_promises(at));
        let (crashed, mut aftermath) = (machine.disk.has_blown(), Aftermath::Kept);
        match halt {
            Halt::SnapshotFetched(_) => {
                self.machines[at].record.snapshots_fetched += 1;
                self.tally.reach(RarePath::SnapshotFetched);
            }
            Halt::Storage(_) if crashed => {
                aftermath = machine.fault_state.fused.unwrap_or(aftermath);
                self.tally.reach(if_crashed);
            }
            Halt::Storage(StorageError::Full(_)) if machine.disk.was_full() => {
                self.tally.reach(RarePath::StoppedByFullDisk);
            }
            Halt::Storage(StorageError::Failed(_)) if machine.disk.has_failed_a_sync() => {}
            Halt::Storage(StorageError::Damaged(_)) if machine.fault_state.damaged => {}
            Halt::Storage(_) => ensure!(false, Survival, "with a sound disk, it stopped: {halt}"),
            Halt::Outdated { in_force, .. } => {
                let is_right =
                    (machine.newest_protocol + 1..=self.chain.protocol).contains(&in_force);
                // The oracles never hear of the ledger on which it stops, so it may be the first to have closed that.
                let is_ahead =
                    in_force == self.chain.protocol + 1 && in_force > machine.newest_protocol;
                ensure!(
                    is_right || is_ahead || misled,
                    Survival,
                    "it stopped: {halt}"
                );
                self.machines[at].newest_protocol = in_force;
            }
            Halt::RestartNotInstalled(id) => {
                let is_lacking = machine.restarts.iter().all(|it| it.edit.id() != id);
                // A plan that no ledger has taken is no reason to stop.
                let is_right = is_lacking && self.maps.taken_restarts.contains(&id);
                ensure!(is_right || misled, Survival, "it stopped: {halt}");
            }
            Halt::RestartWithdrawn(id) => {
                let is_lacking = machine.restarts.iter().all(|it| it.edit.id() != id);
                let is_right = is_lacking && self.maps.installed.contains(&id);
                ensure!(is_right, Survival, "it stopped: {halt}");
            }
            _ => ensure!(misled, Agreement, "it stopped: {halt}"),
        }
        self.crash(at, aftermath);
        self.start_soon(at, RESTART_MS);
        Ok(())
    }

    pub(super) fn crash(&mut self, at: usize, aftermath: Aftermath) {
        self.count_paths(at);
        self.interrupt_steps(at);
        self.held_checks.remove(&at);
        if let Some(capacity) = &mut self.capacity {
            capacity.connections.close(at);
        }
        let machine = &mut self.machines[at];
        // Whatever the process would write on its way out must not land.
        machine.disk.set_fuse(Some(0));
        let was_running = machine.is_up();
        (machine.process, machine.joining) = (None, None);
        machine.disk.reattach();
        // The next process does not wait for this one's syncs.
        machine.disk.take_syncs();
        (machine.fault_state.fused, machine.record.nonce) = (None, None);
        match aftermath {
            Aftermath::Kept => {}
            Aftermath::Synced | Aftermath::Torn => machine
                .disk
                .cut_power(&mut self.rng, aftermath == Aftermath::Torn),
            Aftermath::Empty => {
                (machine.disk, machine.record.closed) = (SimDisk::default(), 0);
                machine.record.votes.lose();
                self.forget(at, false);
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

    /// The node has ended these links itself.
    pub(super) fn relink(&mut self, at: usize, peers: &[PublicKey]) {
        let machines = peers.iter().filter_map(|key| self.machines_of.get(key));
        for peer in Vec::from_iter(machines.flatten().copied()) {
            self.log.record(
                self.now_ms,
                format_args!("node {at} ends its link with {peer}"),
            );
            self.tally.links_ended += 1;
            if self.capacity.is_some() {
                self.drop_queued(at, peer);
                self.drop_queued(peer, at);
            }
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
                3 * self.links.link(machine, peer).one_way_ms() + self.rng.spread(1..=200);
            self.events.add(
                self.now_ms + dial_ms,
                Event::NoticeLink {
                    incarnation: self.incarnation(machine),
                    peer,
                },
            );
        }
    }

    pub(super) fn notice_link(&mut self, incarnation: Incarnation, peer: usize) {
        if !self.is_alive(incarnation) {
            return;
        }
        let (key, link) = (
            self.machines[peer].public,
            self.links.link(incarnation.machine, peer),
        );
        let connection = link.connection().filter(|_| self.machines[peer].is_up());
        let known = std::mem::replace(&mut link.known, connection);
        if known != connection {
            self.log.detail(
                self.now_ms,
                format_args!("{} has link {connection:?} to {peer}", incarnation.machine),
            );
            for input in known
                .map(|_| Input::LinkDown(key))
                .into_iter()
                .chain(connection.map(|_| Input::LinkUp(key)))
            {
                self.input(incarnation, input);
            }
        }
    }
}
