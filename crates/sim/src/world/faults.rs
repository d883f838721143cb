//! Beginning and ending faults.

use trellis_quorum::NodeSet;

use super::World;
use crate::event::Event;
use crate::fault::{Aftermath, Damage, Fault, FaultId};

/// With more at once, a run would only ever stand still.
const MOST_FAULTS: usize = 3;
/// After this many without a ledger, faults come only every few seconds.
const FAULTS_A_STANDSTILL: u64 = 5;

impl World {
    pub(super) fn next_fault(&mut self) {
        let Some(kind) = self.rng.pick(&self.plan.faults).filter(|_| !self.healing) else {
            return;
        };
        let (since_ms, drawn) = self.standstill;
        if self.faults.len() < MOST_FAULTS
            && u64::from(drawn) < FAULTS_A_STANDSTILL + (self.now_ms - since_ms) / 5_000
        {
            self.standstill.1 += 1;
            let fault = kind.draw(&mut self.rng, self.machines.len());
            let longest_ms =
                self.plan.pace_ms() * self.rng.one_of([2, 8, self.plan.ledgers]) + 2_000;
            let (id, lasts_ms) = (self.begin(fault), self.rng.spread(50..=longest_ms));
            self.events.add(self.now_ms + lasts_ms, Event::EndFault(id));
        }
        self.events.add(
            self.now_ms + self.rng.within(0..=2 * self.plan.fault_gap_ms),
            Event::NextFault,
        );
    }

    /// The fault lasts until [`World::end`] or [`World::heal`].
    pub fn begin(&mut self, fault: Fault) -> FaultId {
        self.tally.faults_done += 1;
        let id = FaultId(self.tally.faults_done);
        self.log.record(
            self.now_ms,
            format_args!("fault {} begins: {fault:?}", id.0),
        );
        match &fault {
            Fault::Crash {
                machines,
                fuse: Some(writes),
                disk,
            } => machines.iter().for_each(|at| {
                self.machines[*at].fault_state.fused = Some(*disk);
                self.machines[*at].disk.set_fuse(Some(*writes));
            }),
            Fault::Crash {
                machines,
                fuse: None,
                disk,
            } => machines.iter().for_each(|at| {
                let spared = *disk == Aftermath::Empty && !self.may_forget(*at);
                self.machines[*at].fault_state.held_down += 1;
                self.crash(*at, if spared { Aftermath::Kept } else { *disk });
            }),
            Fault::OldDisk(at) => {
                let machine = &mut self.machines[*at];
                machine.fault_state.backup =
                    Some((machine.disk.copy(), machine.record.votes.count()));
            }
            Fault::FullDisk { machine, room } => self.machines[*machine].disk.set_room(Some(*room)),
            Fault::Damage(at, damage) => self.damage(*at, *damage),
            Fault::Pause(at) => self.machines[*at].fault_state.paused += 1,
            Fault::Skew { machine, ahead_ms } => {
                self.machines[*machine].fault_state.ahead_ms += ahead_ms
            }
            Fault::Cut { pairs, noticed } => pairs.iter().for_each(|(from, to)| {
                self.links.cut(*from, *to, *noticed);
                if *noticed && from < to {
                    self.reset_link(*from, *to);
                }
            }),
            Fault::Lag { .. } | Fault::Deaf { .. } => {}
        }
        self.faults.insert(id, fault);
        id
    }

    pub fn end(&mut self, id: FaultId) {
        let Some(fault) = self.faults.remove(&id) else {
            return;
        };
        self.log
            .record(self.now_ms, format_args!("fault {} ends", id.0));
        match fault {
            Fault::Crash {
                machines,
                fuse: Some(_),
                ..
            } => {
                machines
                    .into_iter()
                    .for_each(|at| self.machines[at].disk.set_fuse(None));
            }
            Fault::Crash {
                machines,
                fuse: None,
                ..
            } => machines.into_iter().for_each(|at| {
                self.machines[at].fault_state.held_down -= 1;
                self.start_soon(at, 1_000);
            }),
            Fault::OldDisk(at) => self.restore_backup(at),
            Fault::FullDisk { machine, .. } => self.machines[machine].disk.set_room(None),
            // The damage is more likely to be found by a start than by a read.
            Fault::Damage(at, _) if self.rng.percent(70) => {
                self.crash(at, Aftermath::Kept);
                self.start_soon(at, 100);
            }
            Fault::Pause(at) => {
                self.machines[at].fault_state.paused -= 1;
                self.wake(self.incarnation(at), self.now_ms);
            }
            Fault::Skew { machine, ahead_ms } => {
                self.machines[machine].fault_state.ahead_ms -= ahead_ms
            }
            Fault::Cut { pairs, noticed } => pairs.into_iter().for_each(|(from, to)| {
                self.links.mend(from, to, noticed);
                if noticed && from < to {
                    self.reset_link(from, to);
                }
            }),
            Fault::Damage(..) | Fault::Lag { .. } | Fault::Deaf { .. } => {}
        }
    }

    fn restore_backup(&mut self, at: usize) {
        let Some((disk, statements)) = self.machines[at].fault_state.backup.take() else {
            return;
        };
        if self.may_forget(at) {
            self.log
                .record(self.now_ms, format_args!("node {at} gets an old disk"));
            self.crash(at, Aftermath::Kept);
            let machine = &mut self.machines[at];
            (machine.disk, machine.record.closed) = (disk, 0);
            machine.record.votes.roll_back(statements);
            self.start_soon(at, 1_000);
        }
    }

    /// Damages each record on the machine's disk that holds `bytes`, and tells how many there were.
    pub fn damage_copies_of(&mut self, at: usize, bytes: &[u8]) -> usize {
        self.machines[at].fault_state.damaged = true;
        self.machines[at].disk.damage_copies_of(bytes)
    }

    fn damage(&mut self, at: usize, damage: Damage) {
        if self.may_forget(at) {
            let machine = &mut self.machines[at];
            machine.fault_state.damaged = true;
            let Some((file, byte)) = machine.disk.damage(&mut self.rng, damage) else {
                return;
            };
            if damage == Damage::BlankStretch && file.starts_with("votes") {
                // With both copies of its last writes gone, nothing tells the journal from an old one.
                machine.record.votes.roll_back(0);
            }
            self.log.record(
                self.now_ms,
                format_args!("node {at} has {file} damaged at byte {byte}"),
            );
        }
    }

    /// A node that loses its memory counts as faulty until everyone is past the slots that it forgot. So it may do so
    /// only if that takes nothing from what is promised to the others, and leaves a quorum to catch up from.
    fn may_forget(&mut self, at: usize) -> bool {
        let (fbas, node) = (self.roster.fbas(), self.machines[at].node);
        let faulty = (fbas.nodes() - self.intertwined) | self.forgetful().with(node);
        let bearable = self.plan.expect_too_much
            || !self.intertwined.contains(node)
            || (self.lost_under_any_map(faulty) == faulty
                && self.past_maps.iter().all(|fbas| {
                    self.intertwined
                        .iter()
                        .all(|node| !fbas.satisfies(node, &faulty))
                        && fbas.satisfies(node, &self.intact_under_every_map(faulty))
                }));
        if bearable {
            let slot = self.machines[at]
                .record
                .votes
                .last_slot()
                .max(self.height() + 1);
            self.machines[at].fault_state.forgot_through = Some(slot);
        } else {
            self.tally.faults_skipped += 1;
        }
        bearable
    }

    pub(super) fn forgetful(&self) -> NodeSet {
        let watched = || {
            self.machines
                .iter()
                .filter(|machine| self.intertwined.contains(machine.node))
        };
        let slowest = watched()
            .map(|machine| machine.record.closed)
            .min()
            .unwrap_or(0);
        let forgetful = watched().filter(|machine| {
            let mute = |slot| {
                self.roster.validators().contains(machine.node)
                    && machine.record.votes.last_slot() <= slot
            };
            machine.fault_state.damaged
                || machine
                    .fault_state
                    .forgot_through
                    .is_some_and(|slot| slowest < slot || mute(slot))
        });
        forgetful.map(|machine| machine.node).collect()
    }
}
