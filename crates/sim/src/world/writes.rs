//! What the writer's threads do in real life: take each write through the disk, in the time that the disk needs.

use trellis_replica::{Effect, Halt};
use trellis_store::Stage;

use super::World;
use crate::event::Event;
use crate::fault::Fault;
use crate::incarnation::Incarnation;
use crate::oracle::Verdict;
use crate::tally::RarePath;

impl World {
    /// How long the machine's next sync takes.
    pub(super) fn draw_sync_ms(&mut self, at: usize) -> u64 {
        let mut took_ms = self.rng.within(0..=self.plan.work_ms);
        for fault in self.faults.values() {
            if let Fault::SlowDisk {
                machines,
                sync_ms,
                per_mille,
            } = fault
                && machines.contains(&at)
                && self.rng.within(0..=999) < *per_mille
            {
                took_ms = took_ms.max(*sync_ms);
            }
        }
        took_ms
    }

    /// Begins every step that is ready, at `from_ms`. The disk sees nothing of a step until it ends, or the machine crashes.
    pub(super) fn begin_steps(&mut self, incarnation: Incarnation, from_ms: u64) {
        let at = incarnation.machine;
        while let Some(stage) = self.running(at).writer.begin() {
            let is_sync = self.running(at).writer.will_sync(stage);
            let took_ms = if is_sync { self.draw_sync_ms(at) } else { 0 };
            self.running(at).steps_began_ms[stage as usize] = from_ms;
            (self.events).add(from_ms + took_ms, Event::Written(incarnation, stage));
        }
    }

    pub(super) fn finish_step(&mut self, incarnation: Incarnation, stage: Stage) -> Verdict {
        let (at, now_ms) = (incarnation.machine, self.now_ms);
        let is_paused = self.machines[at].fault_state.paused > 0;
        let Some(process) = self.process(incarnation) else {
            return Ok(());
        };
        let is_news = process.writer.finish(stage);
        let began_ms = process.steps_began_ms[stage as usize];
        process.longest_sync_ms = process.longest_sync_ms.max(now_ms.saturating_sub(began_ms));
        self.maintenance_soon(incarnation);
        // The turn that comes when it is woken goes on from here.
        if is_paused {
            return Ok(());
        }
        if !is_news {
            self.begin_steps(incarnation, now_ms);
            return Ok(());
        }
        let offset_ms = self.running(at).steady_offset_ms;
        let now = self.machines[at].clock(now_ms, offset_ms);
        let process = self.running(at);
        let longest_ms = std::mem::take(&mut process.longest_sync_ms);
        (process.replica).note_sync(std::time::Duration::from_millis(longest_ms));
        let released = process.replica.release(now);
        if self.let_out(incarnation, released)? {
            self.begin_steps(incarnation, now_ms);
            let deadline_ms = self.running(at).replica.deadline();
            self.wake(
                incarnation,
                deadline_ms.saturating_sub(offset_ms).max(now_ms + 1),
            );
        }
        Ok(())
    }

    /// Shows the oracles all that is now durable, and carries the effects out. Returns whether the process still runs.
    pub(super) fn let_out(
        &mut self,
        incarnation: Incarnation,
        released: Result<Vec<Effect>, Halt>,
    ) -> Result<bool, crate::Broken> {
        let at = incarnation.machine;
        let effects = match released {
            Ok(effects) => effects,
            Err(halt) => return self.halted(at, halt, RarePath::CrashInTurn).map(|()| false),
        };
        self.check_listings(at, &effects)?;
        self.check_effects(at, &effects)?;
        self.check_durability(at, &effects)?;
        let replica = &self.running(at).replica;
        let reached = [replica.durable_write(), replica.published_write()];
        let gates = self.held_checks.entry(at).or_default().iter_mut();
        let checks = Vec::from_iter(gates.zip(reached).flat_map(|(it, write)| it.release(write)));
        checks.into_iter().try_for_each(|it| it(self, &effects))?;
        self.check_early_seals(at, &effects)?;
        (effects.into_iter()).for_each(|effect| self.effect(incarnation, effect));
        Ok(true)
    }

    /// Runs `check` once the replica's state as it is now is durable, and gives it the effects that leave then.
    pub(super) fn once_durable(
        &mut self,
        at: usize,
        check: impl FnOnce(&mut World, &[Effect]) -> Verdict + Send + 'static,
    ) {
        let write = self.running(at).replica.last_write();
        self.held_checks.entry(at).or_default()[0].hold(write, Box::new(check));
    }

    /// The same for what a client is shown, which a node holds only until the write is published.
    pub(super) fn once_published(
        &mut self,
        at: usize,
        check: impl FnOnce(&mut World, &[Effect]) -> Verdict + Send + 'static,
    ) {
        let write = self.running(at).replica.last_write();
        self.held_checks.entry(at).or_default()[1].hold(write, Box::new(check));
    }

    /// The machine is about to crash, so each step under way gets as far as chance takes it.
    pub(super) fn interrupt_steps(&mut self, at: usize) {
        let machine = &self.machines[at];
        let Some(process) = (machine.process.as_ref()).filter(|_| !machine.disk.has_blown()) else {
            return;
        };
        for stage in Stage::ALL {
            if process.writer.will_sync(stage) && self.rng.percent(50) {
                machine.disk.reattach();
                machine.disk.set_fuse(Some(self.rng.within(0..=2)));
                process.writer.finish(stage);
            }
        }
    }

    /// A sync under way ends as soon as its disk is well again.
    pub(super) fn end_slow_syncs(&mut self, machines: &[usize]) {
        let now_ms = self.now_ms;
        self.events.reschedule(|event, at_ms| match event {
            Event::Written(it, _) if machines.contains(&it.machine) => at_ms.min(now_ms),
            _ => at_ms,
        });
    }
}
