//! Charging turns and checks to a machine's processor, and moving writes along their links. A plan without hardware
//! never comes here.

use std::rc::Rc;

use trellis_ledger::Batch;
use trellis_replica::{Channel, CheckQueue, Input, Listened};

use super::World;
use crate::capacity::{Capacity, Direction, Processor, Route, Work, Write, cost};
use crate::event::Event;
use crate::fault::Fault;
use crate::incarnation::Incarnation;
use crate::machine::Arrival;
use crate::parcel::Parcel;

/// The lanes' thread naps this long, so that many batches share one wake-up.
const LANES_NAP_MS: u64 = 5;

fn payments_in(batches: &[Batch]) -> usize {
    batches.iter().map(Batch::payment_count).sum()
}

impl World {
    fn capacity(&mut self) -> &mut Capacity {
        let capacity = self.capacity.as_mut();
        capacity.expect("processors and links fill only in a plan with hardware")
    }

    fn processor(&mut self, at: usize) -> &mut Processor {
        &mut self.capacity().processors[at]
    }

    fn now_us(&self) -> u64 {
        self.now_ms * 1_000
    }

    /// Gives each of these machines the least that any fault leaves it.
    pub(super) fn resize(&mut self, resized: &[usize]) {
        let (now_ms, now_us) = (self.now_ms, self.now_us());
        let mut speed_ups = vec![(1, 1); self.machines.len()];
        for &at in resized {
            let mut left = self.capacity().hardware;
            for fault in self.faults.values() {
                match fault {
                    Fault::Starve {
                        machines,
                        millicores,
                    } if machines.contains(&at) => {
                        left.millicores = left.millicores.min(*millicores)
                    }
                    Fault::Throttle { machines, kbit_s } if machines.contains(&at) => {
                        left.kbit_s = left.kbit_s.min(*kbit_s)
                    }
                    _ => {}
                }
            }
            speed_ups[at] = self.processor(at).resize(now_us, left.millicores);
            for direction in [Direction::Up, Direction::Down] {
                self.capacity().pipe(at, direction).kbit_s = left.kbit_s;
                self.drain_when_due(at, direction);
            }
        }
        let sooner_ms = |at: usize, at_ms: u64| {
            let (new, old) = speed_ups[at];
            now_ms + at_ms.saturating_sub(now_ms) * old / new
        };
        self.events.reschedule(|event, at_ms| match event {
            Event::Enter(Direction::Up, write) => sooner_ms(write.route.from.machine, at_ms),
            Event::Serve { incarnation, .. } => sooner_ms(incarnation.machine, at_ms),
            _ => at_ms,
        });
        for &at in resized {
            let incarnation = self.incarnation(at);
            if let Some(process) = self.process(incarnation) {
                process.busy_until_ms = sooner_ms(at, process.busy_until_ms);
                let free_ms = process.busy_until_ms;
                self.wake(incarnation, free_ms);
                self.events.add(now_ms, Event::Checked(incarnation));
            }
        }
    }

    /// Reading the sockets comes before a turn. Returns whether the turn can begin now, with all that was read in the
    /// inbox. Otherwise it begins when the reading is paid for, so that a node which is swamped sees its timers run out.
    pub(super) fn read_sockets(&mut self, incarnation: Incarnation) -> bool {
        let at = incarnation.machine;
        if self.running(at).read.is_none() {
            let now_ms = self.now_ms;
            let writes = self.capacity().connections.read(at, now_ms);
            let done_ms = self.pay_for_reading(at, &writes) / 1_000;
            let process = self.running(at);
            process.replica.note_listened(Listened {
                sent_ms: process.busy_until_ms + process.steady_offset_ms,
                read_ms: now_ms + process.steady_offset_ms,
            });
            process.read = Some(writes);
            if done_ms > now_ms {
                (process.busy_until_ms, process.next_turn_ms) = (done_ms, None);
                self.wake(incarnation, done_ms);
                return false;
            }
        }
        for Write { route, parcels } in self.running(at).read.take().unwrap_or_default() {
            for parcel in parcels {
                let place = self.capacity().connections.place(route, &parcel);
                self.deliver(route.from, route.to, parcel.message.clone(), Some(place));
            }
        }
        true
    }

    /// Returns when the replica's thread is done with it.
    fn pay_for_reading(&mut self, at: usize, writes: &[Write]) -> u64 {
        let mut work = Work {
            serial_us: cost::TURN_US,
            parallel_us: 0,
        };
        for write in writes {
            let moving = self.moving(write);
            work.serial_us += moving.serial_us + write.parcels.len() as u64 * cost::MESSAGE_US;
            work.parallel_us += moving.parallel_us;
        }
        work.parallel_us += self.api_us(at);
        let now_us = self.now_us();
        let processor = self.processor(at);
        if processor.turn_until_us() < now_us {
            processor.block(now_us, processor.waking_us());
        }
        processor.run(now_us, work)
    }

    /// What the API's thread spends on the payments that have arrived. An overloaded node checks only those that it has room for.
    fn api_us(&self, at: usize) -> u64 {
        let machine = &self.machines[at];
        let process = machine
            .process
            .as_ref()
            .expect("only a running machine takes a turn");
        let now = machine.clock(self.now_ms, process.steady_offset_ms);
        let mut screen = process
            .replica
            .is_overloaded()
            .then(|| process.replica.screen(now));
        let (mut checked, mut refused) = (0, 0);
        for entry in process.inbox.iter() {
            let Arrival::Payment(payment) = &entry.arrival else {
                continue;
            };
            let refusal = screen.as_mut().and_then(|screen| {
                let id = payment.view().id(&self.chain.network);
                screen(payment.view(), &id, self.clients.which_try(&id))
            });
            *if refusal.is_some() {
                &mut refused
            } else {
                &mut checked
            } += 1;
        }
        let refusal_us = self.plan.hardware.map_or(0, |it| it.refusal_us);
        match checked + refused {
            0 => 0,
            _ => cost::REQUEST_US + cost::checks_us(checked) + refused * refusal_us,
        }
    }

    /// What it costs to write this to a socket, or to read it from one. The replica's thread moves only the votes.
    fn moving(&mut self, write: &Write) -> Work {
        let packets = write.packets(self.capacity().hardware.packet_bytes);
        let cost_us = packets * cost::PACKET_US + write.bytes() / cost::BYTES_A_US;
        let serial_us = u64::from(write.route.channel == Channel::Votes) * cost_us;
        Work {
            serial_us,
            parallel_us: cost_us - serial_us,
        }
    }

    /// Pays for the signatures checked since the turn began, the payments that it `applied` and the machine's syncs. Returns when its effects leave.
    pub(super) fn pay_for_turn(
        &mut self,
        at: usize,
        applied: u64,
        syncs: u64,
        blocked_ms: u64,
    ) -> u64 {
        let serial_us = cost::signatures_us(trellis_ed25519::take_effort())
            + applied * cost::APPLY_US
            + syncs * cost::SYNC_US;
        let now_us = self.now_us();
        let processor = self.processor(at);
        processor.run(
            now_us,
            Work {
                serial_us,
                parallel_us: 0,
            },
        );
        processor.block(now_us, blocked_ms * 1_000) / 1_000
    }

    /// What a real node's driver does between a turn's effects and its sleep.
    pub(super) fn end_turn(&mut self, incarnation: Incarnation) {
        self.flush();
        let (at, now_us) = (incarnation.machine, self.now_us());
        let processor = self.processor(at);
        let (ended_us, waking_us) = (processor.turn_until_us(), processor.waking_us());
        let process = self.running(at);
        let tick_us = now_us + process.replica.tick().as_micros() as u64;
        let late_us = ended_us.saturating_sub(tick_us) + waking_us;
        process
            .replica
            .note_tick(std::time::Duration::from_micros(late_us));
        (process.busy_until_ms, process.next_tick_ms) = (ended_us / 1_000, tick_us / 1_000);
        if self.capacity().connections.has_arrivals(at) {
            self.wake(incarnation, (tick_us / 1_000).max(self.now_ms + 1));
        }
    }

    /// Hands one copy of a message to its connection.
    pub(super) fn enqueue(&mut self, from: Incarnation, to: usize, parcel: &Rc<Parcel>) {
        let is_deaf = |fault: &Fault| fault.deafens(to, &parcel.message);
        if !self.links.is_open(from.machine, to) || self.faults.values().any(is_deaf) {
            return;
        }
        let route = Route {
            from,
            to: self.incarnation(to),
            channel: parcel.message.channel(),
        };
        if !self.capacity().connections.send(route, parcel.clone())
            && let Some(meter) = &mut self.meter
        {
            meter.on_dropped(to);
        }
    }

    /// Writes leave one after another, each as soon as it is paid for.
    pub(super) fn flush(&mut self) {
        let now_us = self.now_us();
        for write in self.capacity().connections.flush() {
            let work = self.moving(&write);
            let leaves_us = self.processor(write.route.from.machine).run(now_us, work);
            let event = Event::Enter(Direction::Up, Box::new(write));
            self.events.add(leaves_us / 1_000, event);
        }
    }

    pub(super) fn enter_pipe(&mut self, direction: Direction, write: Write) {
        let at = match direction {
            Direction::Up => write.route.from.machine,
            Direction::Down => write.route.to.machine,
        };
        let now_ms = self.now_ms;
        let capacity = self.capacity();
        let bytes = write.bytes_with_headers(capacity.hardware.packet_bytes);
        let pipe = capacity.pipe(at, direction);
        let was_idle = pipe.next_ms().is_none();
        match pipe.offer(now_ms, bytes, write) {
            Some(write) => self.leave_pipe(direction, write),
            None if was_idle => self.drain_when_due(at, direction),
            None => {}
        }
    }

    /// The link has ended, so what waits in its sender's outboxes and sockets is never sent.
    pub(super) fn drop_queued(&mut self, from: usize, to: usize) {
        let is_theirs = |route: &Route| route.from.machine == from && route.to.machine == to;
        self.capacity().connections.empty_outboxes(is_theirs);
        for (at, direction) in [(from, Direction::Up), (to, Direction::Down)] {
            for write in self.capacity().pipe(at, direction).remove(is_theirs) {
                self.capacity().connections.lose(&write);
            }
            self.drain_when_due(at, direction);
        }
    }

    fn drain_when_due(&mut self, at: usize, direction: Direction) {
        if let Some(next_ms) = self.capacity().pipe(at, direction).next_ms() {
            self.events
                .add(next_ms.max(self.now_ms), Event::Drain(at, direction));
        }
    }

    pub(super) fn drain(&mut self, at: usize, direction: Direction) {
        let now_ms = self.now_ms;
        let pipe = self.capacity().pipe(at, direction);
        // A change of speed leaves an event behind that is not due.
        if pipe.next_ms().is_some_and(|next_ms| next_ms <= now_ms) {
            let passed = pipe.drain(now_ms);
            // A write enters the downlink only when it is through the uplink, but a real receiver sees its bytes all along.
            for Route { from, to, .. } in std::mem::take(&mut pipe.slow_replies) {
                if self.links.is_open(from.machine, to.machine) {
                    let peer = self.machines[from.machine].public;
                    self.input(to, Input::HistoryArriving(peer));
                }
            }
            for write in passed {
                self.leave_pipe(direction, write);
            }
            self.drain_when_due(at, direction);
        }
    }

    fn leave_pipe(&mut self, direction: Direction, write: Write) {
        let Route { from, to, .. } = write.route;
        if let Direction::Down = direction {
            return self.arrive_at_socket(write);
        }
        let (pair, first) = ((from.machine, to.machine), &write.parcels[0].message);
        let lags = self.faults.values();
        let lags = lags.filter(|fault| {
            matches!(
                fault,
                Fault::Lag { .. } | Fault::Delay { .. } | Fault::LosePackets { .. }
            )
        });
        match self
            .links
            .delays(&mut self.rng, lags, pair, first, self.now_ms)
        {
            [Some(delay_ms), _] => self.events.add(
                self.now_ms + delay_ms,
                Event::Enter(Direction::Down, Box::new(write)),
            ),
            _ => self.capacity().connections.lose(&write),
        }
    }

    fn arrive_at_socket(&mut self, write: Write) {
        let Route { from, to, channel } = write.route;
        let packets = write.packets(self.capacity().hardware.packet_bytes);
        if let Some(meter) = &mut self.meter {
            meter.on_packets(to.machine, packets);
        }
        let nap_ms = u64::from(channel == Channel::Lanes) * LANES_NAP_MS;
        if let Some(tick_ms) = self.process(to).map(|process| process.next_tick_ms) {
            self.capacity().connections.arrive(write);
            return self.wake(to, tick_ms.max(self.now_ms + nap_ms));
        }
        // A machine that is fetching its genesis has no turns.
        self.capacity().connections.lose(&write);
        for parcel in write.parcels {
            self.deliver(from, to, parcel.message.clone(), None);
        }
    }

    pub(super) fn queue_check(&mut self, incarnation: Incarnation, batch: Batch) {
        let now_ms = self.now_ms;
        let process = self.running(incarnation.machine);
        let state = |checks: &CheckQueue| (checks.is_ready(), checks.deadline_ms());
        let before = state(&process.checks);
        process
            .checks
            .push(now_ms.max(process.busy_until_ms), batch);
        if state(&process.checks) != before {
            self.wake_checker(incarnation);
        }
    }

    /// Has the checker look at its queue when that will next be ready, unless it is at work and will look anyway.
    pub(super) fn wake_checker(&mut self, incarnation: Incarnation) {
        let now_ms = self.now_ms;
        let process = self.running(incarnation.machine);
        let ready_ms = (process.checks.is_ready()).then_some(process.busy_until_ms);
        if let Some(at_ms) = ready_ms.or(process.checks.deadline_ms())
            && process.checking.is_empty()
        {
            (self.events).add(at_ms.max(now_ms), Event::Checked(incarnation));
        }
    }

    /// Ends the checker's groups if those are paid for, and begins the next if the queue is ready.
    pub(super) fn run_checker(&mut self, incarnation: Incarnation) {
        let (at, now_ms) = (incarnation.machine, self.now_ms);
        let done_ms = self.processor(at).checks_until_us() / 1_000;
        let Some(process) = self.process(incarnation) else {
            return;
        };
        if !process.checking.is_empty() && done_ms > now_ms {
            return self.events.add(done_ms, Event::Checked(incarnation));
        }
        let checked = std::mem::take(&mut process.checking).concat();
        let was_at_work = !checked.is_empty();
        self.report_checks(incarnation, checked);
        let process = self.running(at);
        if process.checks.deadline_ms().is_some_and(|ms| ms <= now_ms) {
            process.checks.hurry();
        }
        process.checking = process.checks.take_groups(now_ms);
        let costs_us = (process.checking.iter()).map(|it| cost::checks_us(payments_in(it) as u64));
        if let Some(cost_us) = costs_us.reduce(|sum, it| sum + it) {
            let processor = self.processor(at);
            processor.begin_checks(now_ms * 1_000, cost_us);
            let done_ms = processor.checks_until_us() / 1_000;
            self.events.add(done_ms, Event::Checked(incarnation));
        } else if was_at_work {
            self.wake_checker(incarnation);
        }
    }
}
