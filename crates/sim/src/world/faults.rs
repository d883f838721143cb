//! Beginning and ending faults.

use super::World;
use super::losses::Loss;
use crate::event::Event;
use crate::fault::{Aftermath, Fault, FaultId, FaultKind};

/// With more at once, a run would only ever stand still.
const MOST_FAULTS: usize = 3;
/// After this many without a ledger, faults come only every few seconds.
const FAULTS_A_STANDSTILL: u64 = 5;

impl World {
    pub(super) fn next_fault(&mut self) {
        let Some(kind) = self
            .rng
            .pick(&self.plan.faults)
            .copied()
            .filter(|_| !self.healing)
        else {
            return;
        };
        let (since_ms, drawn) = self.standstill;
        if self.faults.len() < MOST_FAULTS
            && u64::from(drawn) < FAULTS_A_STANDSTILL + (self.now_ms - since_ms) / 5_000
        {
            self.standstill.1 += 1;
            self.begin_drawn(kind);
        }
        self.events.add(
            self.now_ms + self.rng.within(0..=2 * self.plan.fault_gap_ms),
            Event::NextFault,
        );
    }

    fn begin_drawn(&mut self, kind: FaultKind) {
        let fault = kind.draw(&mut self.rng, self.machines.len());
        if !self.may_draw(&fault) {
            return;
        }
        let longest_ms = self.plan.pace_ms() * self.rng.one_of([2, 8, self.plan.ledgers]) + 2_000;
        let (id, lasts_ms) = (self.begin(fault), self.rng.spread(50..=longest_ms));
        self.events.add(self.now_ms + lasts_ms, Event::EndFault(id));
        if kind == FaultKind::Disaster {
            self.draw_disaster_losses();
        }
    }

    /// As [`World::end`], but a backup is put back only if the margins have room for that now.
    pub(super) fn end_within_margins(&mut self, id: FaultId) {
        let loss = match self.faults.get(&id) {
            Some(Fault::OldDisk(at)) => Some((*at, Loss::Disk)),
            Some(Fault::OldMachine(at)) => Some((*at, Loss::MemoryUnawares)),
            _ => None,
        };
        if let Some((at, loss)) = loss
            && !self.may_lose(at, loss, false)
        {
            self.machines[at].fault_state.backup = None;
        }
        self.end(id);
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
                self.machines[*at].fault_state.held_down += 1;
                self.crash(*at, *disk);
            }),
            Fault::OldDisk(at) | Fault::OldMachine(at) => {
                let machine = &mut self.machines[*at];
                machine.fault_state.backup =
                    Some((machine.disk.copy(), machine.record.votes.count()));
            }
            Fault::FullDisk { machine, room } => self.machines[*machine].disk.set_room(Some(*room)),
            Fault::FailedSync { machine, after } => {
                self.machines[*machine].disk.fail_sync_after(Some(*after))
            }
            Fault::Damage(at, damage) => self.damage(*at, *damage),
            Fault::Depart(at) => {
                self.depart(*at);
                return id;
            }
            Fault::Pause(at) => self.machines[*at].fault_state.paused += 1,
            Fault::Skew { machine, ahead_ms } => {
                self.machines[*machine].fault_state.ahead_ms += ahead_ms
            }
            Fault::WrongClocks { machines, ahead_ms } => machines
                .iter()
                .for_each(|at| self.machines[*at].fault_state.ahead_ms += ahead_ms),
            Fault::Cut { pairs, noticed } => pairs.iter().for_each(|(from, to)| {
                self.links.cut(*from, *to, *noticed);
                if *noticed && from < to {
                    self.reset_link(*from, *to);
                }
            }),
            Fault::Starve { machines, .. } | Fault::Throttle { machines, .. } => {
                self.faults.insert(id, fault.clone());
                self.resize(machines);
            }
            Fault::SlowDisk { .. }
            | Fault::Lag { .. }
            | Fault::Delay { .. }
            | Fault::Dawdle { .. }
            | Fault::LosePackets { .. }
            | Fault::Deaf { .. } => {}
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
            Fault::OldDisk(at) => self.restore_backup(at, false),
            Fault::OldMachine(at) => self.restore_backup(at, true),
            Fault::FullDisk { machine, .. } => self.machines[machine].disk.set_room(None),
            Fault::FailedSync { machine, .. } => self.machines[machine].disk.fail_sync_after(None),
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
            Fault::WrongClocks { machines, ahead_ms } => machines
                .into_iter()
                .for_each(|at| self.machines[at].fault_state.ahead_ms -= ahead_ms),
            Fault::Cut { pairs, noticed } => pairs.into_iter().for_each(|(from, to)| {
                self.links.mend(from, to, noticed);
                if noticed && from < to {
                    self.reset_link(from, to);
                }
            }),
            Fault::Starve { machines, .. } | Fault::Throttle { machines, .. } => {
                self.resize(&machines)
            }
            Fault::SlowDisk { machines, .. } => self.end_slow_syncs(&machines),
            Fault::Damage(..)
            | Fault::Depart(_)
            | Fault::Lag { .. }
            | Fault::Delay { .. }
            | Fault::Dawdle { .. }
            | Fault::LosePackets { .. }
            | Fault::Deaf { .. } => {}
        }
    }
}
