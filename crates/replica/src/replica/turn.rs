//! One turn: each component runs in a fixed order.

use trellis_ledger::{Applied, Hash, Ledger};

use super::{Replica, check_protocol};
use crate::availability::Decided;
use crate::context::Context;
use crate::durable::vote_journal::VoteJournal;
use crate::liveness::{Signs, Stall};
use crate::mempool::Cut;
use crate::recovery::{
    LaterSeals, Records, Recovery, ReplayBudget, Replayable, SealsWanted, SuccessorsWanted,
};
use crate::seals::Seals;
use crate::{Effect, Halt, Now, TryLater};

impl Replica {
    /// Returns the effects that may leave now. The rest come from a later turn, or from [`Replica::release`].
    pub fn advance(&mut self, now: Now) -> Result<Vec<Effect>, Halt> {
        self.shared.begin_turn(now);
        if self.halt.is_none() {
            let outcome = self.step_all();
            self.halt_when_durable(outcome)?;
        }
        self.release(now)
    }

    fn step_all(&mut self) -> Result<(), Halt> {
        self.step_repair()?;
        self.step_catch_up()?;
        self.step_restart();
        loop {
            self.step_handshake()?;
            let Some(decided) = self.step_slots()? else {
                break;
            };
            self.close(decided)?;
        }
        self.step_liveness()?;
        self.send_clients_on_if_behind();
        self.step_lane()?;
        self.step_governance()?;
        self.end_rest_if_needed();
        self.acknowledge()?;
        self.seals
            .gather_on_map_changes(&mut self.shared.context())?;
        self.step_exchange();
        self.consensus.measure_slice(&self.shared.view());
        if self.clock_monitor.step(&mut self.shared.context()) {
            self.consensus
                .report_round_trips(&mut self.shared.context());
            self.availability.repeat_region(&mut self.shared.context());
        }
        self.seals.save(&mut self.shared.context())?;
        self.consensus.record_tip(&self.shared.view());
        self.end_turn();
        self.seal_early()
    }

    /// Works out the ledgers of the values that we have accepted, while the disk syncs those acceptances. The early seals wait
    /// for the same write, and so leave in the same packets.
    fn seal_early(&mut self) -> Result<(), Halt> {
        while self.follows_slots()
            && let Some(value) = self.consensus.next_to_seal_early(&self.shared.view())
            && let Some(body) = self.availability.body_ahead(&self.shared.view(), &value)
        {
            let header = (self.shared).apply_ahead(body.proposal, body.batches, &body.checked)?;
            self.consensus
                .seal_early(&mut self.shared.context(), &header);
            self.end_turn();
        }
        Ok(())
    }

    /// Once seals have proved a slot's ledger we say no more in it, since that proof may have counted on us.
    fn follows_slots(&self) -> bool {
        self.shared.view().can_follow_slots()
            && !self.recovery.is_replaying()
            && self.shared.has_room_for_ledgers()
    }

    /// When `advance` must be called again, on the steady clock, if no input comes first.
    pub fn deadline(&self) -> u64 {
        self.shared.deadline()
    }

    fn step_repair(&mut self) -> Result<(), Halt> {
        if self.recovery.step_repair(&mut self.shared.context())? {
            self.shared.read_fetched_ledgers()?;
        }
        Ok(())
    }

    fn step_restart(&mut self) {
        let is_shared = (self.governance.roll_call()).step(&mut self.shared.context());
        let is_news = self.shared.set_restart_shared(is_shared);
        self.consensus.follow_restart(&self.shared.view(), is_news);
    }

    fn step_handshake(&mut self) -> Result<(), Halt> {
        let slot = self.slot_progress();
        let cx = &mut self.shared.context();
        let overridden = self
            .recovery
            .step_override(cx, self.consensus.journal(), slot);
        self.consensus.record(overridden);
        let fence = self.recovery.step_handshake(cx, self.consensus.journal())?;
        self.consensus.record(fence);
        Ok(())
    }

    fn step_catch_up(&mut self) -> Result<(), Halt> {
        if self.replay(Recovery::next_stranded)? {
            let cx = &mut self.shared.context();
            cx.wake_at(cx.now.steady_ms);
            self.announce_tip(Seals::announce_tip)?;
        }
        let journal = self.consensus.journal();
        if self
            .recovery
            .step_snapshot(&mut self.shared.context(), journal)
        {
            return Ok(());
        }
        if !self.recovery.is_replaying() {
            self.make_up_for_seals()?;
            self.prove_headers();
        }
        if self.recovery.is_replaying() {
            self.replay(|recovery, cx, _, budget| recovery.next_downloaded(cx, budget))?;
            if !self.recovery.is_replaying() {
                self.end_replay()?;
            }
            self.recovery.step_downloads(&mut self.shared.context());
        }
        if !self.recovery.is_replaying() {
            let slot = self.slot_progress();
            let cx = &mut self.shared.context();
            if self.recovery.stop_trailing_if_due(cx) {
                // The network may be waiting for our vote.
                self.consensus.rejoin(cx, self.seals.book());
            }
            let is_left_behind = self.consensus.is_left_behind(cx);
            let records = Records {
                seals: self.seals.book(),
                journal: self.consensus.journal(),
            };
            let wanted = self
                .recovery
                .step_headers(cx, records, slot, is_left_behind);
            for SealsWanted(sequence) in wanted {
                self.seals.collect_proof_of(sequence);
                self.seals.request_for_proof(cx, sequence);
            }
        }
        Ok(())
    }

    /// Tries the other proofs of a run whose seals are overdue.
    fn make_up_for_seals(&mut self) -> Result<(), Halt> {
        let (cx, seals) = (&mut self.shared.context(), self.seals.book());
        let journal = self.consensus.journal();
        self.recovery.step_backing(cx, Records { seals, journal });
        if let Some(SuccessorsWanted { sequence, roster }) =
            self.recovery.step_later_keys(cx, seals)
        {
            self.seals.request_from_successors(cx, sequence, roster);
        }
        Ok(())
    }

    pub(super) fn prove_headers(&mut self) {
        let view = &self.shared.view();
        let records = Records {
            seals: self.seals.book(),
            journal: self.consensus.journal(),
        };
        self.recovery.replay_if_proved(view, records);
    }

    /// Applies ledgers that were agreed without us, for as long as `next` has one. Returns whether there were any.
    fn replay(
        &mut self,
        next: impl Fn(
            &mut Recovery,
            &mut Context,
            &VoteJournal,
            &mut ReplayBudget,
        ) -> Result<Option<Replayable>, Halt>,
    ) -> Result<bool, Halt> {
        if !self.shared.has_room_for_ledgers() {
            return Ok(false);
        }
        let (mut budget, mut any) = (ReplayBudget::default(), false);
        while let Some(Replayable { ledger, summary }) = next(
            &mut self.recovery,
            &mut self.shared.context(),
            self.consensus.journal(),
            &mut budget,
        )? {
            let applied = self.shared.apply_fetched(&ledger, summary)?;
            (self.seals).keep_proof(&mut self.shared.context(), &ledger.header, None)?;
            self.append(ledger, applied, None)?;
            any = true;
        }
        Ok(any)
    }

    fn end_replay(&mut self) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        self.seals.save_on(cx, cx.state.tip())?;
        let is_level = self.recovery.finish_if_level(cx);
        if self.recovery.is_trailing() {
            // Our tip would make us count as present, and get us turns as a leader.
            return self.announce_tip(|_, _| ());
        }
        self.announce_tip(Seals::announce_tip)?;
        if is_level {
            // What was said in the slot that we have reached went by while we were not listening.
            self.consensus
                .rejoin(&mut self.shared.context(), self.seals.book());
        }
        Ok(())
    }

    /// Takes the open slots as far as they can go, but stops as soon as the first can be applied.
    fn step_slots(&mut self) -> Result<Option<Decided>, Halt> {
        self.availability.forget_missing(&self.shared.view());
        self.pass_on_body_events();
        if !self.follows_slots() {
            return Ok(None);
        }
        // We sign nothing in that slot, so it must not close by agreement: our seal would have no acceptance behind it.
        let first = self.consensus.open_slots().start;
        if self.consensus.awaits_replay(&self.shared.view(), first) {
            let cx = &mut self.shared.context();
            cx.wake_at(cx.now.steady_ms);
            return Ok(None);
        }
        for slot in self.consensus.open_slots() {
            if self.consensus.is_voting(slot) != self.may_sign_in(slot) {
                self.restart_scp(slot);
            }
        }
        let cx = &mut self.shared.context();
        let extra_wait_ms = self.availability.extra_wait_ms(cx);
        self.consensus.on_queueing(cx, extra_wait_ms);
        let has_batches = self.availability.has_honest_batches(cx);
        let wants_ledgers = self.availability.wants_ledgers(
            cx,
            self.consensus.is_idle(),
            self.consensus.acknowledging_ms(),
        ) || self.mempool.wants_ledgers(cx)
            || self.governance.wants_ledgers();
        self.consensus.plan(cx, has_batches, wants_ledgers);
        if let Some(LaterSeals { value, sealers }) =
            self.recovery.later_seals(cx, self.seals.book())
        {
            let next = self.consensus.open_slots().start;
            self.consensus.count_as_externalized(next, sealers, value);
            if self.may_vote_in(next) {
                let cx = &mut self.shared.context();
                (self.consensus).pledge(cx, sealers, self.recovery.values_of_run());
            }
        }
        for slot in self.consensus.open_slots() {
            if let Some(decided) = self.step_slot(slot)? {
                return Ok(Some(decided));
            }
        }
        Ok(None)
    }

    fn step_slot(&mut self, slot: u64) -> Result<Option<Decided>, Halt> {
        loop {
            self.consensus.advance_scp(&mut self.shared.context(), slot);
            if !(self.gather_bodies(slot)?
                || self.judge_outcomes(slot)?
                || self.foresee_accepted(slot)?
                || self.propose(slot)?)
            {
                break;
            }
        }
        let is_next = slot == self.consensus.open_slots().start;
        let value = is_next.then(|| self.decided_value()).flatten();
        let value = value.filter(|value| !self.proof_awaits_journal(slot, value));
        let cx = &mut self.shared.context();
        Ok(value.and_then(|value| self.availability.decided_body(cx, &value)))
    }

    /// The proof of a change of the map has our vote, and is given to all for good. If a power cut kept it and not the
    /// journal's entry, whoever showed us that vote would give us amnesia.
    fn proof_awaits_journal(&mut self, slot: u64, value: &Hash) -> bool {
        let must_wait = self.consensus.may_need_proof(&self.shared.view(), value)
            && (self.consensus.journal().has_unwritten_vote_in(slot)
                || self.shared.writes().hold_ledger(slot));
        if must_wait {
            self.shared.wake_after_next_write();
        }
        must_wait
    }

    fn restart_scp(&mut self, slot: u64) {
        let (voting, seals) = (self.may_sign_in(slot), self.seals.book());
        self.consensus
            .restart_scp(&mut self.shared.context(), slot, voting, seals);
        if voting && !self.may_vote_in(slot) {
            self.consensus.only_accept_in(slot);
        }
    }

    fn pass_on_body_events(&mut self) {
        for event in self.availability.take_events(&self.shared.view()) {
            self.consensus.on_body_event(&self.shared.view(), event);
        }
    }

    /// Works on every body that consensus is waiting for. Returns whether it can now go on with one.
    fn gather_bodies(&mut self, slot: u64) -> Result<bool, Halt> {
        let cx = &mut self.shared.context();
        let wants = self.consensus.wants(cx, slot);
        if let Some(ledger) = self.recovery.lockstep_ledger(slot)
            && wants.iter().any(|want| want.value == ledger.header.value)
        {
            self.availability.take_body(cx, &cx.key.clone(), ledger)?;
        }
        self.availability
            .gather(cx, &wants, self.recovery.is_in_lockstep())?;
        self.pass_on_body_events();
        Ok(
            !wants.is_empty()
                && self.consensus.wants(&self.shared.view(), slot).len() < wants.len(),
        )
    }

    /// Returns whether consensus can now vote for another value.
    fn judge_outcomes(&mut self, slot: u64) -> Result<bool, Halt> {
        let is_news = self.consensus.is_voting(slot)
            && (self.availability).judge_outcomes(&mut self.shared.context(), slot)?;
        self.pass_on_body_events();
        Ok(is_news)
    }

    /// Returns whether consensus has learned if the value that it has accepted changes the map.
    fn foresee_accepted(&mut self, slot: u64) -> Result<bool, Halt> {
        let cx = &mut self.shared.context();
        if slot == cx.tip() + 1
            && let Some(value) = self.consensus.unforeseen(cx)
            && let Some(names_its_change) = self.availability.names_its_change(cx, &value)?
        {
            self.consensus.on_foreseen(value, names_its_change);
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns whether we proposed.
    fn propose(&mut self, slot: u64) -> Result<bool, Halt> {
        let cx = &mut self.shared.context();
        let Some(request) = self.consensus.proposal_request(cx, slot) else {
            return Ok(false);
        };
        let Some(value) = self.availability.propose(cx, request)? else {
            return Ok(false);
        };
        self.pass_on_body_events();
        self.consensus.on_own_proposal(slot, value);
        Ok(true)
    }

    fn publish(&mut self, cuts: impl IntoIterator<Item = Cut>) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        for Cut { batch, checked } in cuts {
            let leaders = self.consensus.coming_leaders(cx);
            self.availability.publish(cx, batch, checked, leaders)?;
        }
        Ok(())
    }

    /// Turns the first open slot's decision into the next ledger.
    fn close(&mut self, decided: Decided) -> Result<(), Halt> {
        let Decided {
            proposal,
            batches,
            checked,
            arrived_ms,
        } = decided;
        let (ledger, applied) = self.shared.apply_agreed(proposal, batches, &checked)?;
        let cx = &mut self.shared.context();
        let commit = self.consensus.proof_of(cx, &ledger.header);
        self.seals.keep_proof(cx, &ledger.header, commit)?;
        self.consensus.keep_acceptances(cx);
        self.consensus.review_slot(cx, &ledger, &checked);
        self.append(ledger, applied, Some(arrived_ms))?;
        let piggyback_ms = self.consensus.piggyback_ms();
        self.announce_tip(|seals, cx| seals.announce_agreed(cx, piggyback_ms))?;
        // Seals on the next ledger that came early have counted as votes. Only now can they be seen to have another parent.
        self.halt_if_forked(self.state().tip().sequence + 1)?;
        let cx = &mut self.shared.context();
        let relayed = self.consensus.heard_through_relays(cx) - cx.recently_heard();
        self.recovery.look_for_backlog(cx, !relayed.is_empty());
        if self.recovery.is_serving(cx) {
            self.consensus.forget_forgeries(cx);
        }
        Ok(())
    }

    /// Tells every component of a ledger that was just applied, agreed or fetched, and moves the window on.
    fn append(
        &mut self,
        ledger: Ledger,
        applied: Applied,
        proposed_ms: Option<u64>,
    ) -> Result<(), Halt> {
        let slot = self.consensus.scp_of(ledger.header.sequence);
        let certificate = slot.and_then(|it| it.commit_certificate());
        let ledger = (self.shared).append(ledger, certificate, applied, proposed_ms)?;
        check_protocol(self.state(), self.shared.view().config)?;
        let cx = &mut self.shared.context();
        if cx.chain.has_just_changed_map() {
            self.seals.on_map_change(cx);
            self.consensus.on_map_change(cx);
            cx.emit(Effect::Roster(cx.membership.roster.clone()));
        }
        // Time stands still within a turn, so what applying the ledger took shows only in the next.
        cx.wake_at(cx.now.steady_ms + 1);
        self.liveness.on_ledger(cx, &ledger);
        self.recovery.on_ledger(&ledger.header);
        self.availability.on_ledger(cx);
        let is_lost = self.mempool.on_ledger(cx, &ledger, self.consensus.pace())?;
        let late = (self.availability).late_batches(cx, self.consensus.batch_patience_ms(cx));
        if is_lost || !late.is_empty() {
            self.consensus.seek_partners(cx, late);
        }
        let opened = self.consensus.on_ledger(cx, &ledger);
        cx.emit(Effect::Closed(ledger));
        self.pass_on_body_events();
        opened.for_each(|slot| self.restart_scp(slot));
        Ok(())
    }

    /// Seals the tip, and has `announce` tell peers of it.
    fn announce_tip(&mut self, announce: impl FnOnce(&Seals, &mut Context)) -> Result<(), Halt> {
        let (key, tip) = (self.shared.key(), self.state().tip().clone());
        let own = self.seals.own_seal(&self.shared.view(), &tip);
        self.on_seals(&key, &tip, own.as_slice())?;
        announce(&self.seals, &mut self.shared.context());
        Ok(())
    }

    /// A batch that we have just cut may give the network something to do.
    fn end_rest_if_needed(&mut self) {
        let cx = &mut self.shared.context();
        let is_following = cx.can_follow_slots() && !self.recovery.is_replaying();
        if is_following
            && self.consensus.is_resting()
            && (self.availability.wants_ledgers(
                cx,
                self.consensus.is_idle(),
                self.consensus.acknowledging_ms(),
            ) || self.mempool.wants_ledgers(cx))
        {
            self.consensus.plan(cx, false, true);
            cx.wake_at(cx.now.steady_ms);
        }
    }

    fn step_exchange(&mut self) {
        let in_lockstep = self.recovery.is_in_lockstep();
        let cx = &mut self.shared.context();
        let is_trailing = self.recovery.declines_live_messages(cx) && !in_lockstep;
        let needs_link = self.recovery.needs_link_for_history(cx);
        (self.consensus).decline_live_messages(cx, in_lockstep, is_trailing, needs_link);
        if cx.membership.me.is_some()
            && !self.recovery.is_replaying()
            && !is_trailing
            && !self.slot_progress().is_decided
            && !self.recovery.needs_link_for_headers(&self.shared.view())
        {
            self.consensus.exchange_if_due(
                &mut self.shared.context(),
                self.seals.book(),
                in_lockstep,
            );
        }
    }

    fn step_liveness(&mut self) -> Result<(), Halt> {
        let carried_to = self.shared.context().carried_to();
        let view = &self.shared.view();
        let relayed = self.consensus.heard_through_relays(view);
        let signs = Signs {
            has_clients: self.mempool.pending_count() > 0,
            due_ms: self.slot_progress().due_ms,
            interval_ms: self.consensus.interval_ms(),
            // A copy of what we hear directly anyway does not show that its author hears us.
            heard_through_relays: relayed - view.recently_heard(),
            relayed_both_ways: relayed & carried_to,
        };
        // Until we serve, clients are turned away as it is.
        if !self.recovery.is_serving(view) {
            return Ok(());
        }
        for event in self.liveness.step(&mut self.shared.context(), signs) {
            let cx = &mut self.shared.context();
            match event {
                Stall::Found => self.mempool.turn_clients_away(cx, TryLater::Stalled),
                Stall::SeekWayAround => {
                    // Copies would add to the history that waits on our link. The empty batch adds next to nothing, and
                    // is the only way for a node that declines live messages to learn that its payments get through.
                    if !self.recovery.declines_live_messages(cx) {
                        if self.recovery.needs_link_for_history(cx) {
                            continue;
                        }
                        self.consensus.seek_partners(cx, Vec::new());
                    }
                    let cut = self.mempool.carry(cx, Vec::new());
                    self.publish(cut)?;
                }
            }
        }
        Ok(())
    }

    fn step_lane(&mut self) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        self.availability.step(cx)?;
        let view = **cx;
        let forecast = || self.consensus.forecast(&view);
        let cuts = self.mempool.step(
            cx,
            self.liveness.is_stalled(),
            self.consensus.pace(),
            forecast,
        );
        self.publish(cuts)
    }

    fn acknowledge(&mut self) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        // A leader must not count on a node that cannot vote.
        let may_vote = cx.membership.is_voter()
            && self
                .consensus
                .is_voting(self.consensus.open_slots().end - 1)
            && !self.recovery.is_replaying();
        let turns = match may_vote {
            true => self.consensus.coming_turns(cx),
            false => Vec::new(),
        };
        (self.availability).acknowledge(cx, &turns, self.consensus.interval_ms())
    }

    fn step_governance(&mut self) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        if !self.recovery.is_serving(cx) {
            return Ok(());
        }
        let notices = self.governance.step(cx).into_iter();
        let cuts = Vec::from_iter(notices.filter_map(|it| self.mempool.carry(cx, it)));
        self.publish(cuts)
    }
}
