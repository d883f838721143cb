//! Everything that one honest validator has stated, over all of its lives and disks.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::MAX_WINDOW;
use trellis_replica::{Envelope, Journal, Position};
use trellis_scp::{Kind, Statement, Value};

use super::{Verdict, ensure};

#[derive(Default)]
pub struct Votes {
    /// By slot, in the order in which they first left the node.
    said: BTreeMap<u64, Vec<Said>>,
    /// How many there are in all.
    count: u64,
    /// By slot, all that has reached its journal, whether or not it has left.
    signed: BTreeMap<u64, Vec<Said>>,
    /// The values that it has pledged, with their slots.
    pledged: BTreeSet<(u64, Value)>,
    /// In this life, a peer has shown it a statement that its old disk knows nothing of.
    exposed: bool,
    /// Where its journal ended when this life began.
    kept: Option<Position>,
    /// The fence that it began with, for a loss that it had already got over. What it forgot then is no news to it.
    fence: u64,
}

struct Said {
    number: u64,
    envelope: Envelope,
    memory: Memory,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Memory {
    Held,
    /// The disk was lost or damaged, which the node can tell.
    Lost,
    /// The disk and the vote mark were put back to before it, which only a peer can tell.
    RolledBack,
    /// The operator has made the node vote although it had lost this.
    Overridden,
}

impl Votes {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn is_exposed(&self) -> bool {
        self.exposed
    }

    pub fn last_slot(&self) -> u64 {
        self.said.last_key_value().map_or(0, |(slot, _)| *slot)
    }

    pub fn has_signed(&self, envelope: &Envelope) -> bool {
        let mut signed = self.signed.get(&envelope.slot).into_iter().flatten();
        signed.any(|it| it.envelope == *envelope)
    }

    /// Records a new statement, and checks it against the node's own past as `proof/no_wedge.py` does. That past includes
    /// what it has lost, which its fence must keep it away from.
    pub fn sign(&mut self, envelope: Envelope) -> Verdict {
        let (slot, new) = (envelope.slot, envelope.statement);
        let may_follow = |before: &Envelope| {
            let old = before.statement;
            let has_left_round = new.kind() < Kind::Accept && new.round() < old.round();
            let hides_lock = matches!((old, new), (Statement::Commit(ballot), Statement::Request { locked_in, .. }) if locked_in < ballot.round);
            before.position() < envelope.position()
                && (before.slot != slot || !(has_left_round || hides_lock || old.contradicts(&new)))
        };
        let near = self.signed.range(slot.saturating_sub(MAX_WINDOW)..);
        let mut binding = near
            .flat_map(|(_, it)| it)
            .filter(|it| self.binds(it.memory));
        let broken = binding.find(|it| !may_follow(&it.envelope));
        let broken = broken.map(|it| format!("it signed {:?}, and then {envelope:?}", it.envelope));
        self.signed.entry(slot).or_default().push(Said {
            number: self.count,
            envelope,
            memory: Memory::Held,
        });
        ensure!(broken.is_none(), Consistency, "{}", broken.unwrap());
        Ok(())
    }

    /// Whether the node is held to a statement. It is not with an old disk that no peer has exposed, or after an override.
    fn binds(&self, memory: Memory) -> bool {
        memory != Memory::Overridden && (memory != Memory::RolledBack || self.exposed)
    }

    /// Records a statement that leaves the node. Returns whether the node has contradicted itself in a way that is allowed: with an old disk that no peer had
    /// exposed, or by its operator's override.
    pub fn record(&mut self, envelope: &Envelope) -> Result<bool, super::Broken> {
        let earlier = self.said.entry(envelope.slot).or_default();
        if let Some(same) = earlier.iter_mut().find(|said| said.envelope == *envelope) {
            // An old disk can lead its node to sign the very same statement again. Its journal then holds that one.
            if same.memory == Memory::RolledBack {
                (same.memory, same.number) = (Memory::Held, self.count);
                self.count += 1;
            }
            return Ok(false);
        }
        ensure!(
            envelope.statement.is_well_formed(),
            Consistency,
            "it made the ill-formed {envelope:?}"
        );
        let mut excused = false;
        for Said {
            envelope: before,
            memory,
            ..
        } in earlier.iter()
        {
            let consistent = before.position() != envelope.position()
                && !before.statement.contradicts(&envelope.statement);
            let unaware = *memory == Memory::RolledBack && !self.exposed;
            ensure!(
                consistent || unaware || *memory == Memory::Overridden,
                Consistency,
                "it stated {before:?}, and then {envelope:?}"
            );
            excused |= !consistent;
        }
        earlier.push(Said {
            number: self.count,
            envelope: envelope.clone(),
            memory: Memory::Held,
        });
        self.count += 1;
        Ok(excused)
    }

    pub fn accepted_commit(&self, slot: u64, value: Value) -> bool {
        let mut said = self.said.get(&slot).into_iter().flatten();
        said.any(|said| said.envelope.statement.accepted() == Some(value))
            || self.pledged.contains(&(slot, value))
    }

    /// What its journal has ever held as accepted in `slot`, on any disk.
    pub fn accepted(&self, slot: u64) -> impl Iterator<Item = Value> {
        let signed = self.signed.get(&slot).into_iter().flatten();
        signed.filter_map(|it| it.envelope.statement.accepted())
    }

    /// Its seal has left it. That stands for an acceptance in its journal, which a crash may have kept from leaving.
    pub fn seal(&mut self, slot: u64, value: Value) {
        if self.accepted(slot).any(|it| it == value) {
            self.pledge(slot, value);
        }
    }

    pub fn pledge(&mut self, slot: u64, value: Value) {
        self.pledged.insert((slot, value));
    }

    pub fn lose(&mut self) {
        self.lose_since(0);
    }

    /// The disk is now as it was when [`Votes::count`] gave `count`, and the node can tell by its vote mark.
    pub fn lose_since(&mut self, count: u64) {
        self.all()
            .filter(|said| said.memory == Memory::Held && said.number >= count)
            .for_each(|said| said.memory = Memory::Lost);
    }

    /// The operator has overridden the node's amnesia.
    pub fn excuse_forgotten(&mut self) {
        self.all()
            .filter(|said| said.memory != Memory::Held)
            .for_each(|said| said.memory = Memory::Overridden);
    }

    /// The disk and the vote mark are now as they were when [`Votes::count`] gave `count`.
    pub fn roll_back(&mut self, count: u64) {
        self.all()
            .filter(|said| said.number >= count)
            .for_each(|said| said.memory = Memory::RolledBack);
    }

    /// The node has been handed `shown`, as something that it said, by a peer that it asked.
    pub fn show(&mut self, shown: &Envelope) {
        let newest_held = self.newest_held().max(self.kept);
        let forgotten = self
            .all()
            .any(|said| said.memory == Memory::RolledBack && said.envelope == *shown);
        self.exposed |=
            forgotten && Some(shown.position()) > newest_held && shown.slot > self.fence;
    }

    /// Unless its disk is `damaged`, its journal must hold the newest statement that it let out in each slot that can still be open.
    pub fn restart(&mut self, journal: Option<&Journal>, damaged: bool, window: u64) -> Verdict {
        let kept = journal.and_then(Journal::last_vote).map(Envelope::position);
        let sent = self.newest_held();
        (self.exposed, self.kept) = (false, kept);
        self.fence = journal
            .filter(|journal| !journal.amnesia)
            .map_or(0, |journal| journal.fence);
        ensure!(
            damaged || kept >= sent,
            Durability,
            "it had sent statement {sent:?}, but its journal ends at {kept:?}"
        );
        let Some((journal, newest)) = journal.zip(sent).filter(|_| !damaged) else {
            return Ok(());
        };
        // A node that is its own quorum and has no links goes on voting unheard, and its journal then lets old slots go.
        let outrun = kept.map_or(0, |kept| kept.frontier.saturating_sub(2 * MAX_WINDOW));
        let closed = newest.frontier.saturating_sub(window).max(outrun);
        let open = self.said.range(closed + 1..);
        for Said { envelope, .. } in open
            .flat_map(|(_, said)| said)
            .filter(|said| said.memory == Memory::Held)
        {
            let kept = journal
                .votes
                .get(&envelope.slot)
                .map(|vote| vote.envelope.position());
            ensure!(
                kept >= Some(envelope.position()),
                Durability,
                "it had sent {envelope:?}, but in that slot its journal ends at {kept:?}"
            );
        }
        Ok(())
    }

    fn newest_held(&self) -> Option<Position> {
        let held = self
            .said
            .values()
            .flatten()
            .filter(|said| said.memory == Memory::Held);
        held.map(|said| said.envelope.position()).max()
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Said> {
        (self.said.values_mut().chain(self.signed.values_mut())).flatten()
    }
}
