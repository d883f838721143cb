//! A machine's cores. Turns come first, and the checker gets what they leave, but at least a third.

use super::cost::WAKING_US;

const CORE: u64 = 1_000;

/// A step of a turn, in microseconds of one core.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// On the replica's thread, which can use one core at most.
    pub serial_us: u64,
    /// On the threads of the API and the lanes, which can run beside it.
    pub parallel_us: u64,
}

/// Times are in microseconds since the run began.
#[derive(Clone)]
pub struct Processor {
    millicores: u64,
    turn_until_us: u64,
    checks_until_us: u64,
    used_us: u64,
}

impl Processor {
    pub fn new(millicores: u64) -> Processor {
        Processor {
            millicores,
            turn_until_us: 0,
            checks_until_us: 0,
            used_us: 0,
        }
    }

    /// What the checker has left to do goes at the new speed. So does a step of a turn, if that is quicker: a starved
    /// machine's step can take many seconds. Returns how many times as quick it is, as a fraction.
    pub fn resize(&mut self, now_us: u64, millicores: u64) -> (u64, u64) {
        let old = self.millicores.min(CORE);
        let new = millicores.clamp(old, CORE);
        self.turn_until_us = now_us + self.turn_until_us.saturating_sub(now_us) * old / new;
        let left_us = self.checks_until_us.saturating_sub(now_us);
        self.checks_until_us = now_us + left_us * self.millicores / millicores;
        self.millicores = millicores;
        (new, old)
    }

    /// Returns when this step is done, after those before it.
    pub fn run(&mut self, now_us: u64, work: Work) -> u64 {
        let (start_us, cost_us) = (
            now_us.max(self.turn_until_us),
            work.serial_us + work.parallel_us,
        );
        let mut takes_us = cost_us * CORE / self.millicores;
        if self.checks_until_us > start_us {
            let checks_left_us = self.checks_until_us - start_us;
            self.checks_until_us += takes_us.min(2 * checks_left_us);
            takes_us += checks_left_us.min(takes_us / 2);
        }
        self.used_us += cost_us;
        self.turn_until_us = start_us + takes_us.max(work.serial_us);
        self.turn_until_us
    }

    /// The replica's thread waits, for the disk or to be woken. Returns when it goes on.
    pub fn block(&mut self, now_us: u64, for_us: u64) -> u64 {
        self.turn_until_us = now_us.max(self.turn_until_us) + for_us;
        self.turn_until_us
    }

    pub fn turn_until_us(&self) -> u64 {
        self.turn_until_us
    }

    /// A thread that has only a share of a core must wait for its turn at it.
    pub fn waking_us(&self) -> u64 {
        WAKING_US * CORE / self.millicores.min(CORE)
    }

    /// On one core or less, the checker must wait for a step that is under way.
    pub fn begin_checks(&mut self, now_us: u64, cost_us: u64) {
        let taken = self.turn_until_us.saturating_sub(now_us) * self.millicores.min(CORE);
        self.used_us += cost_us;
        self.checks_until_us = now_us + (taken + cost_us * CORE) / self.millicores;
    }

    pub fn checks_until_us(&self) -> u64 {
        self.checks_until_us
    }

    /// The work that it was given since the last call.
    pub fn take_used_us(&mut self) -> u64 {
        std::mem::take(&mut self.used_us)
    }
}
