//! What the node's threads do in real life: feed the replica, and carry out its effects.

use std::rc::Rc;

use trellis_ledger::{Batch, Hash, Payment, PublicKey, check_batches};
use trellis_replica::{
    Answer, Effect, Halt, HistoryReply, HistoryRequest, Input, Message, Now, StorageError, Urgency,
    mark_funded, serve,
};

use super::World;
use crate::capacity::Place;
use crate::event::Event;
use crate::incarnation::Incarnation;
use crate::liars::Outgoing;
use crate::log::Summary;
use crate::machine::{Arrival, Process, Waiting};
use crate::oracle::{Verdict, ensure};
use crate::parcel::Parcel;
use crate::tally::RarePath;

/// A replica that asks for this many turns in a row, each at once and for nothing, is spinning.
const MOST_IDLE_TURNS: u32 = 100;
/// A turn cannot be ended early, so a sync within one takes no longer than this even on a disk that hangs.
const MOST_BLOCKED_MS: u64 = 5_000;
/// One message in this many goes through its encoding. The others are only shared, which is far cheaper.
const ENCODED_ONE_IN: u64 = 16;

impl World {
    pub(super) fn wake(&mut self, incarnation: Incarnation, at_ms: u64) {
        let Some(process) = self.process(incarnation) else {
            return;
        };
        let at_ms = at_ms.max(process.busy_until_ms);
        if process.next_turn_ms.is_none_or(|next_ms| at_ms < next_ms) {
            process.next_turn_ms = Some(at_ms);
            self.events.add(at_ms, Event::Turn(incarnation));
        }
    }

    fn arrive(&mut self, incarnation: Incarnation, arrival: Arrival, place: Option<Place>) {
        let has_hardware = self.capacity.is_some();
        if let Some(process) = self.process(incarnation) {
            let urgency = match &arrival {
                // Where work takes no time, nothing needs to go first, and drawn delays try every order.
                _ if !has_hardware => Urgency::Now,
                Arrival::Input(input) => Urgency::of(input),
                Arrival::Payment(_) => Urgency::Soon,
            };
            process.inbox.push(
                Waiting {
                    arrival,
                    _place: place,
                },
                urgency,
            );
            let at_ms = (process.next_tick_ms).max(process.inbox.ready_ms().unwrap_or(0));
            self.wake(incarnation, at_ms.max(self.now_ms));
        }
    }

    pub(super) fn input(&mut self, incarnation: Incarnation, input: Input) {
        self.input_in_place(incarnation, input, None);
    }

    fn input_in_place(&mut self, incarnation: Incarnation, input: Input, place: Option<Place>) {
        if self.is_alive(incarnation) && self.machines[incarnation.machine].joining.is_some() {
            return self.input_while_joining(incarnation.machine, input);
        }
        self.arrive(incarnation, Arrival::Input(Box::new(input)), place);
    }

    pub fn submit(&mut self, machine: usize, payment: Payment) {
        let id = payment.view().id(&self.chain.network);
        self.answers.sent(id, &payment);
        if let Some(meter) = &mut self.meter {
            meter.on_submitted(machine, id, self.now_ms);
        }
        self.arrive(self.incarnation(machine), Arrival::Payment(payment), None);
    }

    /// From now on that payment's client says that it is trying again.
    pub fn declare_retry(&mut self, id: Hash) {
        self.clients.declared_retries.insert(id);
    }

    pub(super) fn deliver(
        &mut self,
        from: Incarnation,
        to: Incarnation,
        message: Rc<Message>,
        place: Option<Place>,
    ) {
        // What a dead process sent may or may not have left its machine.
        if !self.is_alive(to) || (!self.is_alive(from) && self.rng.percent(50)) {
            return;
        }
        self.log.detail(
            self.now_ms,
            format_args!("{} <- {} {}", to.machine, from.machine, Summary(&message)),
        );
        let from = self.machines[from.machine].public;
        if let Some(lies) = self.machines[to.machine]
            .lying
            .as_mut()
            .map(|lying| lying.incoming(from, &message))
        {
            lies.into_iter().for_each(|lie| self.transmit(to, lie));
        }
        if !self.machines[to.machine]
            .lying
            .as_ref()
            .is_some_and(|lying| lying.hides(&message))
        {
            self.input_in_place(
                to,
                Input::Message {
                    from,
                    message: Rc::unwrap_or_clone(message),
                },
                place,
            );
        }
    }

    pub(super) fn turn(&mut self, incarnation: Incarnation) -> Verdict {
        let (at, now_ms, paused) = (
            incarnation.machine,
            self.now_ms,
            self.machines[incarnation.machine].fault_state.paused > 0,
        );
        let Some(process) = self
            .process(incarnation)
            .filter(|process| process.next_turn_ms == Some(now_ms))
        else {
            return Ok(());
        };
        if paused {
            process.next_turn_ms = None;
            return Ok(());
        }
        let has_hardware = self.capacity.is_some();
        if has_hardware && !self.read_sockets(incarnation) {
            return Ok(());
        }
        // Whatever was checked before now was not this replica's work.
        trellis_ed25519::take_effort();
        let process = self.running(at);
        process.next_turn_ms = None;
        let (mut arrivals, offset_ms) = (Vec::new(), process.steady_offset_ms);
        process.inbox.take(now_ms, &mut arrivals);
        let now = self.machines[at].clock(now_ms, offset_ms);
        let Process {
            replica, scheduler, ..
        } = self.running(at);
        let mut idle = arrivals.is_empty();
        for waiting in arrivals {
            scheduler.push(replica.shares(now), waiting.arrival.source(), waiting);
        }
        self.tally.turns += 1;
        let replica = &self.running(at).replica;
        let before = (replica.may_vote(), replica.counters());
        let writers_syncs = self.machines[at].disk.take_syncs();
        let room = self.machines[at].disk.room();
        self.running(at).replica.note_free_bytes(room);
        while let Process {
            replica, scheduler, ..
        } = self.running(at)
            && let Some(waiting) = scheduler.pop(replica.shares(now))
        {
            idle = false;
            if let Err(halt) = self.take_in(at, now, waiting.arrival)? {
                return self.halted(at, halt, RarePath::CrashInTurn);
            }
        }
        self.check_service(at)?;
        let effects = match self.running(at).replica.advance(now) {
            Ok(effects) => effects,
            Err(halt) => return self.halted(at, halt, RarePath::CrashInTurn),
        };
        // The replica's own thread syncs only for rare things, such as a repair.
        let syncs = self.machines[at].disk.take_syncs();
        let blocked_ms = (0..syncs)
            .map(|_| self.draw_sync_ms(at).min(MOST_BLOCKED_MS))
            .sum();
        let counters = self.running(at).replica.counters();
        let applied = counters.payments_confirmed - before.1.payments_confirmed;
        let free_ms = match has_hardware {
            true => self.pay_for_turn(at, applied, syncs + writers_syncs, blocked_ms),
            false => now_ms + blocked_ms,
        };
        self.running(at).busy_until_ms = free_ms;
        self.fingerprint =
            (self.fingerprint.rotate_left(5) ^ now_ms << 24 ^ (at << 12 ^ effects.len()) as u64)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.check_turns_statements(at, counters.statements_signed - before.1.statements_signed);
        self.check_acceptance(at, before);
        if let Err(halt) = self.check_reads(at)? {
            return self.halted(at, halt, RarePath::CrashInTurn);
        }
        self.let_out(incarnation, Ok(effects))?;
        self.begin_steps(incarnation, free_ms);
        if has_hardware {
            self.end_turn(incarnation);
            self.note_shortage(at);
        } else if self.plan.ticks {
            let process = self.running(at);
            process.next_tick_ms = now_ms + process.replica.tick().as_millis() as u64;
        }
        let process = self.running(at);
        let deadline_ms = process.replica.deadline().saturating_sub(offset_ms);
        process.idle_turns = if idle && deadline_ms <= now_ms {
            process.idle_turns + 1
        } else {
            0
        };
        ensure!(
            process.idle_turns < MOST_IDLE_TURNS,
            Survival,
            "its deadline stays in the past, so it spins"
        );
        self.wake(incarnation, deadline_ms.max(now_ms + 1));
        Ok(())
    }

    pub(super) fn running(&mut self, at: usize) -> &mut Process {
        self.machines[at]
            .process
            .as_mut()
            .expect("only a running machine takes a turn")
    }

    fn take_in(
        &mut self,
        at: usize,
        now: Now,
        arrival: Arrival,
    ) -> Result<Result<(), Halt>, crate::Broken> {
        match arrival {
            Arrival::Input(input) => {
                self.check_input(at, &input);
                Ok(self.running(at).replica.handle(now, *input))
            }
            Arrival::Payment(payment) => {
                let id = payment.view().id(&self.chain.network);
                let which = self.clients.which_try(&id);
                // Simulated clients sign soundly, and checking each payment alone would slow every run.
                #[allow(clippy::disallowed_methods)]
                let checked = trellis_ledger::Checked::assume_signed(id);
                let answer = match self
                    .running(at)
                    .replica
                    .submit(now, payment, checked, which)
                {
                    Ok(answer) => answer,
                    Err(halt) => return Ok(Err(halt)),
                };
                self.check_refusal(answer)?;
                if answer == Answer::Pending {
                    self.running(at).owed.insert(id);
                }
                let is_serving = self.running(at).replica.is_serving();
                let tell = move |world: &mut World, _: &[Effect]| {
                    world.tell(world.now_ms, id, answer);
                    world.check_submission(at, id, answer, is_serving)
                };
                match answer.tells_of_ledgers() {
                    true => self.once_published(at, tell),
                    false => tell(self, &[])?,
                }
                Ok(Ok(()))
            }
        }
    }

    fn tell(&mut self, at_ms: u64, id: Hash, answer: Answer) {
        if let Some(told) = &mut self.told {
            told.push((at_ms, id, answer));
        }
    }

    pub(super) fn effect(&mut self, incarnation: Incarnation, effect: Effect) {
        let (at, has_hardware) = (incarnation.machine, self.capacity.is_some());
        // It is no work, and draws nothing.
        if let Effect::Sealed(sealed) = effect {
            return self.show_sealed(at, sealed);
        }
        let work_ms = if has_hardware { 0 } else { self.plan.work_ms };
        let done_ms =
            self.running(at).busy_until_ms.max(self.now_ms) + self.rng.within(0..=work_ms);
        match effect {
            Effect::Send { to, message } => self.send(incarnation, to, message),
            Effect::Check(batch) if has_hardware => self.queue_check(incarnation, batch),
            Effect::HurryChecks if has_hardware => {
                self.running(at).checks.hurry();
                self.wake_checker(incarnation);
            }
            Effect::Check(batch) => {
                self.running(at).checks.push(done_ms, batch);
                // A node waits for more to check together, unless it is hurried.
                let wait_ms = self.rng.one_of([0, 50, 400]) * u64::from(self.plan.checks_gather);
                self.events
                    .add(done_ms + wait_ms, Event::Check(incarnation));
            }
            // Ledgers that arrive just in time are never offered, so both ways are taken.
            Effect::Prepare(fetched) => fetched
                .upgrade()
                .iter()
                .for_each(|it| it.prepare(&self.chain.network)),
            Effect::HurryChecks => self.events.add(done_ms, Event::Check(incarnation)),
            // A hurry follows, and wakes the checker.
            Effect::CheckFirst(batches) => self.running(at).checks.check_first(&batches),
            Effect::DropChecks(batches) => drop(self.running(at).checks.take_out(&batches)),
            Effect::Serve { to, request } => self.events.add(
                done_ms,
                Event::Serve {
                    incarnation,
                    to,
                    request,
                },
            ),
            Effect::Recall(recall) => {
                let recalled = recall.read(&*self.running(at).history);
                let input = Box::new(Input::Recalled(Box::new(recalled)));
                self.events.add(done_ms, Event::Found(incarnation, input));
            }
            Effect::Answers(answers) => {
                for (id, answer) in answers {
                    self.running(at).owed.remove(&id);
                    self.tell(done_ms, id, answer);
                    if let Some(meter) = &mut self.meter {
                        meter.on_answer(at, id, answer, done_ms);
                    }
                }
            }
            Effect::CheckSafety(check) => self.run_safety_check(incarnation, &check),
            Effect::Relink(peers) => self.relink(at, &peers),
            Effect::Roster(roster) => self.running(at).checks.follow(roster),
            Effect::Closed(_) | Effect::Sealed(_) => {}
        }
    }

    pub(super) fn send(&mut self, from: Incarnation, to: Vec<PublicKey>, message: Message) {
        if self.is_silenced(from.machine, &message) {
            return;
        }
        match self.machines[from.machine].lying.as_mut() {
            Some(lying) => lying
                .outgoing(&to, message)
                .into_iter()
                .for_each(|lie| self.transmit(from, lie)),
            None => self.transmit(from, Outgoing { to, message }),
        }
    }

    /// Sends a message in a machine's name that its replica knows nothing of, for a scenario to play a liar by hand.
    pub fn forge(&mut self, from: usize, to: &[usize], message: Message) {
        self.steps.liars.insert(self.machines[from].node);
        let to = to
            .iter()
            .map(|machine| self.machines[*machine].public)
            .collect();
        self.transmit(self.incarnation(from), Outgoing { to, message });
    }

    fn transmit(&mut self, from: Incarnation, Outgoing { to, mut message }: Outgoing) {
        // No client has sent what a liar hands over, and the oracle must know a payment to judge a refusal of it.
        if let Message::Handoff(payments) = &message
            && (self.machines[from.machine].lying.is_some()
                || self.steps.liars.contains(self.machines[from.machine].node))
        {
            for payment in payments {
                let id = payment.view().id(&self.chain.network);
                self.answers.sent(id, payment);
            }
        }
        if self.tally.messages.is_multiple_of(ENCODED_ONE_IN) {
            let bytes = message.encode();
            assert!(
                bytes.len() <= message.channel().max_message_bytes(),
                "too long: {}",
                Summary(&message)
            );
            let decoded = Message::decode(&bytes);
            // A liar can build what the wire cannot carry. Its peers get what they would decode, if anything.
            if self.machines[from.machine].lying.is_none() {
                assert_eq!(decoded.as_ref().ok(), Some(&message), "its encoding");
            }
            let Ok(decoded) = decoded else { return };
            message = decoded;
        }
        self.listings.on_sent(&message);
        self.overheard
            .iter_mut()
            .for_each(|overheard| overheard.push(message.clone()));
        let busy_until_ms = self
            .process(from)
            .map_or(0, |process| process.busy_until_ms);
        let (message, leaves_ms) = (Rc::new(message), self.now_ms.max(busy_until_ms));
        let machines = to.iter().filter_map(|key| self.machines_of.get(key));
        let (to, sender) = (
            Vec::from_iter(machines.flatten().copied()),
            &self.machines[from.machine],
        );
        self.tally.messages += to.len() as u64;
        if let Message::Acknowledgement(_) = *message {
            self.tally.acknowledgements += to.len() as u64;
        }
        if self.meter.is_some() || self.capacity.is_some() {
            let parcel = Rc::new(Parcel::new(message.clone(), &sender.public));
            if let Some(meter) = &mut self.meter {
                meter.on_sent(from.machine, &to, &parcel);
            }
            if self.capacity.is_some() {
                return to.iter().for_each(|to| self.enqueue(from, *to, &parcel));
            }
        }
        for machine in to {
            let delays = self.links.delays(
                &mut self.rng,
                self.faults.values(),
                (from.machine, machine),
                &message,
                leaves_ms,
            );
            for delay_ms in delays.into_iter().flatten() {
                let to = Incarnation {
                    machine,
                    number: self.machines[machine].incarnations,
                };
                self.events.add(
                    leaves_ms + delay_ms,
                    Event::Deliver {
                        from,
                        to,
                        message: message.clone(),
                    },
                );
            }
        }
    }

    pub(super) fn check_batches(&mut self, incarnation: Incarnation) {
        let now_ms = self.now_ms;
        while let Some(process) = self.process(incarnation) {
            process.checks.hurry();
            match process.checks.take_groups(now_ms).concat() {
                batches if batches.is_empty() => return,
                batches => self.report_checks(incarnation, batches),
            }
        }
    }

    pub(super) fn report_checks(&mut self, incarnation: Incarnation, batches: Vec<Batch>) {
        for batch in batches {
            let (hash, network) = (batch.hash(), &self.chain.network);
            let mut checked = self
                .checked
                .entry(hash)
                .or_insert_with(|| check_batches(network, std::slice::from_ref(&batch)).remove(0))
                .clone();
            let now_ms = self.now_ms;
            if let Some(process) = self.process(incarnation) {
                process.checks.on_checked(now_ms, &batch, &checked);
                mark_funded(
                    &*process.history,
                    &Vec::from_iter(batch.payments()),
                    &mut checked,
                );
            }
            self.input(
                incarnation,
                Input::Checked {
                    batch: hash,
                    checked,
                },
            );
        }
    }

    pub(super) fn serve(
        &mut self,
        incarnation: Incarnation,
        to: PublicKey,
        request: HistoryRequest,
    ) -> Verdict {
        let paused = self.machines[incarnation.machine].fault_state.paused > 0;
        let Some(process) = self.process(incarnation).filter(|_| !paused) else {
            return Ok(());
        };
        let reply = serve(&*process.history, request);
        let fault_state = &self.machines[incarnation.machine].fault_state;
        ensure!(
            reply.is_ok() || fault_state.damaged,
            Survival,
            "with a sound disk, it cannot serve {request:?}: {reply:?}"
        );
        self.send(
            incarnation,
            vec![to],
            Message::HistoryReply(Box::new(
                reply.unwrap_or(HistoryReply::Unavailable(request)),
            )),
        );
        Ok(())
    }

    pub(super) fn maintenance_soon(&mut self, incarnation: Incarnation) {
        if !std::mem::replace(
            &mut self.running(incarnation.machine).maintenance_scheduled,
            true,
        ) {
            self.events.add(
                self.now_ms + self.rng.spread(1..=1_000),
                Event::Maintenance(incarnation),
            );
        }
    }

    pub(super) fn maintenance(&mut self, incarnation: Incarnation) -> Verdict {
        let Some(process) = self.process(incarnation) else {
            return Ok(());
        };
        process.maintenance_scheduled = false;
        if process.maintenance.run_one() {
            self.maintenance_soon(incarnation);
        }
        if self.machines[incarnation.machine].disk.has_blown() {
            let crash = StorageError::Failed("the machine crashed during maintenance".into());
            return self.halted(
                incarnation.machine,
                crash.into(),
                RarePath::CrashInMaintenance,
            );
        }
        Ok(())
    }
}
