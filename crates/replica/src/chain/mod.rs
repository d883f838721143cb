//! The ledgers that we have applied, the state that they leave, and who is in the network by that state.
//!
//! Every other component reads this one through its view. Only the router changes it.

mod ahead;
mod clock;
mod confirmations;
mod limits;
mod membership;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_ledger::trust::{Restarts, Roster, SignedEdit};
use trellis_ledger::{
    Applied, Batch, Checked, Commit, Diverged, Genesis, Hash, Header, Ledger, Output, Payment,
    PaymentView, Proposal, PublicKey, Rejection, Seal, State, Summary, Value,
};

use self::ahead::Ahead;
use self::clock::LedgerClock;
use self::confirmations::RecentConfirmations;
use self::limits::{LAST_BYTES, MARGIN_WINDOWS, RECENT_LEDGERS, SHORTEST_LEDGER_MS};
use crate::durable::disk::Disk;
use crate::jobs::recall::Record;
use crate::{Answer, Certificate, History, MapHistory, Now, StorageError, TryLater};

pub use confirmations::is_read_at_start;
pub(crate) use limits::LAST_WINDOWS;
pub(crate) use membership::Membership;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputState {
    Unspent(Output),
    Spent,
    NotYet,
}

pub(crate) struct Chain {
    key: PublicKey,
    restarts: Restarts,
    genesis: Arc<Genesis>,
    network: Hash,
    history: Arc<dyn History>,
    state: State,
    ahead: Ahead,
    /// Under the map that the open slots run under.
    membership: Membership,
    /// The map under which the tip was agreed. After a start it is the current one.
    tip_roster: Arc<Roster>,
    /// The hash of the rulebook that `membership` was worked out under, and the occasion then.
    basis: (Hash, Hash),
    /// Newest first, each with the size of its batches.
    last_ledgers: VecDeque<(Arc<Ledger>, usize)>,
    /// Those that [`History`] does not show yet, oldest first.
    in_flight: VecDeque<Record>,
    /// What was read on another thread for the message that is being handled.
    recalled: Vec<Record>,
    /// The ledgers whose certificates no peer may have.
    withheld: Vec<u64>,
    confirmations: RecentConfirmations,
    clock: LedgerClock,
}

/// An amendment can change the margin, and any edit or decision voids an installed restart, even one that changes nothing.
fn basis_of(state: &State) -> (Hash, Hash) {
    (state.tip().rulebook, state.governance().occasion())
}

impl Chain {
    /// `salt` must be secret.
    pub fn load(
        key: PublicKey,
        restarts: Restarts,
        state: State,
        history: Arc<dyn History>,
        salt: Hash,
        now: Now,
    ) -> Result<Chain, StorageError> {
        Ok(Chain {
            key,
            genesis: history.genesis(),
            network: state.network(),
            membership: Membership::of(&state, &restarts, &key),
            restarts,
            tip_roster: state.roster().clone(),
            basis: basis_of(&state),
            ahead: Ahead::default(),
            last_ledgers: VecDeque::new(),
            in_flight: VecDeque::new(),
            recalled: Vec::new(),
            withheld: Vec::new(),
            confirmations: RecentConfirmations::load(&*history, &state, salt)?,
            clock: LedgerClock::new(state.tip().close_time_ms, now),
            history,
            state,
        })
    }

    pub fn apply_agreed(
        &mut self,
        disk: &mut Disk,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
    ) -> Result<(Ledger, Applied), StorageError> {
        if let Some(foreseen) = self.ahead.take(proposal.value.hash()) {
            self.state = foreseen.state;
            return Ok((foreseen.ledger, foreseen.applied));
        }
        self.state
            .close(proposal, batches, checked, |number| disk.output(number))
    }

    pub fn apply_ahead(
        &mut self,
        disk: &mut Disk,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
    ) -> Result<Header, StorageError> {
        (self.ahead).push(disk, &self.state, proposal, batches, checked)
    }

    /// Those after the tip that we have worked out, and that may never close.
    pub fn headers_ahead(&self) -> impl Iterator<Item = &Header> {
        self.ahead.headers()
    }

    /// What those would leave.
    pub fn state_ahead(&self) -> &State {
        self.ahead.state(&self.state)
    }

    pub fn apply_fetched(
        &mut self,
        ledger: &Ledger,
        summary: Summary,
    ) -> Result<Applied, Diverged> {
        self.ahead.take(ledger.header.value);
        self.state.replay_with(ledger, summary)
    }

    /// Records the ledger that was just applied. Until then the membership is still that of its slot.
    /// `proposed_ms` is when its proposal reached us, unless we fetched the ledger.
    pub fn append(
        &mut self,
        disk: &mut Disk,
        ledger: Ledger,
        certificate: Option<&Certificate>,
        applied: Applied,
        proposed_ms: Option<u64>,
        now: Now,
    ) -> Result<Arc<Ledger>, StorageError> {
        disk.append_ledger(&ledger, certificate, &applied, &self.state)?;
        let sequence = ledger.header.sequence;
        self.in_flight.push_back(Record {
            sequence,
            header: Some(ledger.header.clone()),
            certificate: certificate.cloned(),
            value: Some(ledger.proposal.value.clone()),
            ..Record::default()
        });
        self.tip_roster = self.membership.roster.clone();
        let basis = basis_of(&self.state);
        let has_new_basis = std::mem::replace(&mut self.basis, basis) != basis;
        if has_new_basis || self.state.roster().hash() != self.tip_roster.hash() {
            self.membership = Membership::of(&self.state, &self.restarts, &self.key);
        }
        self.confirmations.push(
            &ledger.header,
            applied.confirmations,
            &self.state.rulebook().charter,
        );
        // A close time that was raised past its parent's was not yet the time when the proposal came.
        let proposed_ms = proposed_ms
            .filter(|_| ledger.header.close_time_ms == ledger.proposal.value.close_time_ms);
        self.clock
            .on_ledger(ledger.header.close_time_ms, proposed_ms, now);
        let ledger = Arc::new(ledger);
        self.keep(ledger.clone());
        Ok(ledger)
    }

    fn keep(&mut self, ledger: Arc<Ledger>) {
        let bytes = ledger.size();
        self.last_ledgers.push_front((ledger, bytes));
        let (most, mut later_bytes) = ((LAST_WINDOWS * self.state.window()) as usize, 0);
        self.last_ledgers.truncate(most);
        self.last_ledgers.retain(|(_, bytes)| {
            let has_room = later_bytes < LAST_BYTES;
            later_bytes += bytes;
            has_room
        });
    }

    pub fn ledgers_in_flight(&self) -> u64 {
        self.in_flight.len() as u64
    }

    pub fn forget_published(&mut self) {
        let published = self.history.tip();
        self.in_flight.retain(|it| it.sequence > published);
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn network(&self) -> &Hash {
        &self.network
    }

    pub fn history(&self) -> &dyn History {
        &*self.history
    }

    pub fn map_history(&self) -> MapHistory {
        MapHistory::new(self.history.clone())
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn clock(&self) -> &LedgerClock {
        &self.clock
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Records whether all the survivors have the restart that is under way. Returns whether that is news.
    pub fn set_restart_shared(&mut self, is_shared: bool) -> bool {
        self.membership.set_restart_shared(is_shared)
    }

    pub fn tip_roster(&self) -> &Arc<Roster> {
        &self.tip_roster
    }

    /// Whether the last ledger that was appended changed the trust map.
    pub fn has_just_changed_map(&self) -> bool {
        self.tip_roster.hash() != self.membership.roster.hash()
    }

    /// Whether `key` is in the current map, or in the one that the tip was agreed under.
    pub fn is_member(&self, key: &PublicKey) -> bool {
        self.membership.roster.id(key).is_some() || self.tip_roster.id(key).is_some()
    }

    /// Those that are still in memory, newest first.
    pub fn last_ledgers(&self) -> impl Iterator<Item = &Ledger> {
        self.last_ledgers.iter().map(|(ledger, _)| &**ledger)
    }

    /// The header of a ledger that we have applied.
    pub fn header(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        let mut in_memory = self
            .last_ledgers()
            .map(|ledger| &ledger.header)
            .chain([self.state.tip()]);
        match in_memory.find(|header| header.sequence == sequence) {
            Some(header) => Ok(Some(header.clone())),
            None => match self.at_hand(sequence) {
                Some(record) => Ok(record.header.clone()),
                None => self.history.header_at_hand(sequence),
            },
        }
    }

    /// Those in the log. Like the next four, it takes what was recalled in place of a read.
    pub fn seals(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        let recalled = self.recalled(sequence).map(|it| Ok(it.seals.clone()));
        recalled.unwrap_or_else(|| self.history.seals_at_hand(sequence))
    }

    pub fn withhold_certificates(&mut self, ledgers: Vec<u64>) {
        self.withheld = ledgers;
    }

    pub fn certificate(&self, sequence: u64) -> Result<Option<Certificate>, StorageError> {
        if self.withheld.contains(&sequence) {
            return Ok(None);
        }
        let recalled = self.at_hand(sequence).map(|it| Ok(it.certificate.clone()));
        recalled.unwrap_or_else(|| self.history.certificate(sequence))
    }

    pub fn commits(&self, sequence: u64) -> Result<Vec<Commit>, StorageError> {
        let recalled = self.recalled(sequence).map(|it| Ok(it.commits.clone()));
        recalled.unwrap_or_else(|| self.history.commits_at_hand(sequence))
    }

    pub fn value(&self, sequence: u64) -> Result<Option<Value>, StorageError> {
        let recalled = self.at_hand(sequence).map(|it| Ok(it.value.clone()));
        recalled.unwrap_or_else(|| self.history.value_at_hand(sequence))
    }

    pub fn change_of_keys(&self, sequence: u64) -> Result<Option<SignedEdit>, StorageError> {
        let recalled = self.recalled(sequence);
        let recalled = recalled.map(|it| Ok(it.change_of_keys.clone()));
        recalled.unwrap_or_else(|| self.history.change_of_keys(sequence))
    }

    /// Whether reading this ledger's records may have to wait for the disk.
    pub fn needs_recall(&self, sequence: u64) -> bool {
        sequence < self.state.tip().sequence.saturating_sub(RECENT_LEDGERS)
            && self.recalled(sequence).is_none()
    }

    pub fn set_recalled(&mut self, records: Vec<Record>) {
        self.recalled = records;
    }

    fn at_hand(&self, sequence: u64) -> Option<&Record> {
        let first = self.in_flight.front().map(|it| it.sequence);
        let index = first.and_then(|first| sequence.checked_sub(first));
        (index.and_then(|it| self.in_flight.get(it as usize))).or_else(|| self.recalled(sequence))
    }

    fn recalled(&self, sequence: u64) -> Option<&Record> {
        self.recalled.iter().find(|it| it.sequence == sequence)
    }

    /// Our own header, if it shows that `theirs` is of another chain.
    pub fn rival_of(&self, theirs: &Header) -> Result<Option<Header>, StorageError> {
        let tip = self.state.tip();
        Ok(if theirs.sequence <= tip.sequence {
            self.header(theirs.sequence)?.filter(|ours| ours != theirs)
        } else {
            (theirs.sequence == tip.sequence + 1 && theirs.parent != tip.hash())
                .then(|| tip.clone())
        })
    }

    /// The last slot that anyone can have come to by now, had ledgers closed back to back ever since our tip.
    pub fn furthest_possible_slot(&self, now: Now) -> u64 {
        let tip = self.state.tip();
        self.furthest_near_slot()
            + self.clock.now_ms(now).saturating_sub(tip.close_time_ms) / SHORTEST_LEDGER_MS
    }

    /// The last slot that is possible whatever the time. Unlike the furthest possible one, it never moves back.
    pub fn furthest_near_slot(&self) -> u64 {
        self.state.tip().sequence + MARGIN_WINDOWS * self.state.window()
    }

    pub fn output(&self, disk: &mut Disk, number: u64) -> Result<OutputState, StorageError> {
        Ok(if number >= self.state.tip().output_count {
            OutputState::NotYet
        } else if self.state.spent().is_spent(number) {
            OutputState::Spent
        } else {
            OutputState::Unspent(disk.output(number)?)
        })
    }

    pub fn has_spent_input(&self, payment: PaymentView) -> bool {
        payment
            .inputs()
            .any(|input| self.state.spent().is_spent(input))
    }

    /// Reads the recent ledgers that were damaged or skipped at the start, in case they have been fetched since.
    pub fn read_fetched_ledgers(&mut self) -> Result<(), StorageError> {
        self.confirmations.read_fetched(&*self.history, &self.state)
    }

    /// `Confirmed`; or "try later" while a damaged or skipped ledger may hold the payment; or `None` if no recent ledger does.
    pub fn look_up(&self, id: &Hash) -> Option<Answer> {
        self.confirmations.look_up(id)
    }

    pub fn confirmed_after(&self, id: &Hash, sequence: u64) -> Option<Answer> {
        self.confirmations.confirmed_after(id, sequence)
    }

    /// What to say of a payment that the next ledger could not take, or `None` if it could. `Confirmed`, `Rejected`
    /// and `Expired` are final, so each is said only when it is certain. `checked` learns of any check that passes.
    pub fn judge(
        &self,
        disk: &mut Disk,
        now: Now,
        payment: &Payment,
        checked: &mut Checked,
    ) -> Result<Option<Answer>, StorageError> {
        let id = &checked.id();
        let (charter, expiry_ms) = (&self.state.rulebook().charter, payment.view().expiry_ms());
        // Expiry is judged by close times alone. Our clock only spares a payment from being called too early.
        let opens_ms = expiry_ms
            .saturating_sub(charter.max_lifetime_ms)
            .min(self.clock.now_ms(now));
        let soonest_ms = self
            .state
            .tip()
            .close_time_ms
            .saturating_add(1)
            .max(opens_ms);
        let read = |input| disk.output(input);
        let our_lanes =
            |()| (self.state).check_growth(&self.key, payment.view(), self.clock.now_ms(now));
        let judged = self
            .state
            .judge_with(payment.view(), soonest_ms, checked, read)?;
        let Err(rejection) = judged.and_then(our_lanes) else {
            return Ok(None);
        };
        Ok(Some(match rejection {
            _ if rejection.may_be_a_copy() => match self.look_up(id) {
                Some(answer) => answer,
                None if !self.confirmations.covers(expiry_ms, charter) => Answer::Unknown,
                None if rejection == Rejection::Expired => Answer::Expired,
                None => Answer::Rejected(rejection),
            },
            _ if rejection.is_for_good() => Answer::Rejected(rejection),
            _ => self
                .look_up(id)
                .unwrap_or(Answer::TryLater(TryLater::NotYet(rejection))),
        }))
    }
}
