//! Admins that send trust edits, wise or not, and what a new map does to the promises.
//!
//! Machines keep the numbers that they had at the genesis. Replicas do not: watchers that no machine runs come and go,
//! and shift every number after theirs.

use std::collections::BTreeSet;

use trellis_ledger::trust::{
    Change, Edit, Firm, NamedQuorumSet, Node, RESTART_SPONSOR, Restart, Role, SignedEdit, Stage,
    Verdict as GateVerdict,
};
use trellis_ledger::{Charter, Ledger, SecretKey};

use trellis_replica::{CheckTier, Input, SafetyCheck};

use super::World;
use crate::event::Event;
use crate::fault::Aftermath;
use crate::incarnation::Incarnation;
use crate::keys::{admin_keys, wallets};
use crate::network::test_key;
use crate::oracle::Verdict;
use crate::plan::MOST_UNRUN;
use crate::tally::RarePath;

/// The most that an operator takes to start a node again.
const RESTART_MS: u64 = 500;
/// How many windows of ledgers the admins mostly give a change of members, before they send the next edit.
const AWAITED_WINDOWS: u64 = 3;

impl World {
    /// An edit with all the signatures that it needs, and a serial above any before it.
    pub fn sign_edit(&mut self, firm: usize, change: Change, lifetime_ms: u64) -> SignedEdit {
        let firms = &self.maps.state.roster().map().firms;
        let (firm, serial) = (&firms[firm], self.maps.signed.len() as u64 + 1);
        let (admin, next_admin) = admin_keys(firm);
        let mut signers = match change.needs_the_members() {
            true => firms.iter().map(|firm| admin_keys(firm).0).collect(),
            false => vec![admin],
        };
        match &change {
            Change::RotateAdmin(_) => signers.push(next_admin),
            Change::Admit(newcomer) => signers.push(admin_keys(newcomer).0),
            Change::Amend(_) => signers.extend(
                wallets()
                    .into_iter()
                    .filter(|key| change.incoming_keys().contains(&key.public())),
            ),
            _ => {}
        }
        let expiry_ms = self.ledger_time_ms() + lifetime_ms;
        let edit = Edit {
            network: self.chain.network,
            firm: firm.name.clone(),
            serial,
            expiry_ms,
            follows: self.maps.state.governance().decisions().precedent(&change),
            change,
        };
        self.maps.signed.insert(edit.id());
        signers.iter().fold(edit.unsigned(), SignedEdit::signed_by)
    }

    /// A restart of the chain's map, signed by the admins of its survivors.
    pub fn sign_restart(&self, restart: Restart) -> SignedEdit {
        let firms = self
            .map()
            .firms
            .iter()
            .filter(|firm| restart.survivors.contains(&firm.name));
        let admins: Vec<SecretKey> = firms.map(|firm| admin_keys(firm).0).collect();
        let last = self.maps.state.governance().motions().get(RESTART_SPONSOR);
        let edit = restart.into_edit(
            self.chain.network,
            last.map_or(0, |last| last.edit.serial) + 1,
            Some(self.maps.state.governance().occasion()),
        );
        admins.iter().fold(edit.unsigned(), SignedEdit::signed_by)
    }

    /// The machine's operator opts in to the restart, and starts its node again.
    pub fn install_restart(&mut self, at: usize, signed: &SignedEdit) {
        self.log.record(
            self.now_ms,
            format_args!("node {at} is told to {}", signed.edit.change),
        );
        self.maps.installed.insert(signed.edit.id());
        self.machines[at].restarts.push(signed.clone());
        self.crash(at, Aftermath::Kept);
        self.start_soon(at, RESTART_MS);
    }

    /// The machine's operator takes every restart out again, and starts its node again.
    pub fn remove_restarts(&mut self, at: usize) {
        (self.log).record(self.now_ms, format_args!("node {at} loses its restarts"));
        self.machines[at].restarts.clear();
        self.crash(at, Aftermath::Kept);
        self.start_soon(at, RESTART_MS);
    }

    /// Whether the machine took it on.
    pub fn submit_edit(&mut self, machine: usize, signed: SignedEdit) -> bool {
        let (
            incarnation,
            Edit {
                firm,
                serial,
                change,
                ..
            },
        ) = (self.incarnation(machine), signed.edit.clone());
        let taken = self
            .process(incarnation)
            .is_some_and(|process| process.replica.submit_edit(signed).is_ok());
        self.log.record(
            self.now_ms,
            format_args!("node {machine} takes edit {serial} of {firm}, to {change}: {taken}"),
        );
        self.wake(incarnation, self.now_ms);
        taken
    }

    /// Checks each new map against other margins than the nodes do. For controls.
    pub fn hold_maps_to(&mut self, charter: Charter) {
        self.maps.charter = charter;
    }

    pub(super) fn next_edit(&mut self) {
        let Some(gap_ms) = self.plan.edit_gap_ms.filter(|_| !self.healing) else {
            return;
        };
        if self.height() >= self.no_edits_below {
            self.send_drawn_edit();
        }
        self.events.add(
            self.now_ms + self.rng.within(0..=2 * gap_ms),
            Event::NextEdit,
        );
    }

    fn send_drawn_edit(&mut self) {
        let firm = self.rng.count(0..=self.map().firms.len() - 1);
        let of_members = self.plan.changes_members() && self.rng.percent(70);
        let drawn = of_members.then(|| self.draw_membership_change(firm));
        let drawn = drawn.flatten();
        let is_awaited = drawn.is_some() && self.rng.percent(85);
        let (firm, change) = drawn.unwrap_or_else(|| {
            let change = self.drop_departed_firms(firm);
            (firm, change.unwrap_or_else(|| self.draw_change(firm)))
        });
        let paces = self.rng.one_of([3, 10, 1_000]);
        let lifetime_ms = self.plan.pace_ms() * if is_awaited { 1_000 } else { paces };
        let signed = self.sign_edit(firm, change, lifetime_ms);
        let mut is_taken = false;
        for machine in self.rng.some_of(0..self.machines.len(), 2) {
            is_taken |= self.submit_edit(machine, signed.clone());
        }
        // Edits that come faster than ledgers only replace each other.
        if is_awaited && is_taken {
            self.no_edits_below = self.height() + AWAITED_WINDOWS * self.plan.charter.window();
        }
    }

    /// What the guide advises a firm that relies on one that has left: two thirds of those who are still there.
    fn drop_departed_firms(&mut self, index: usize) -> Option<Change> {
        let (chain, departed) = (self.maps.state.roster().clone(), self.losses().down);
        let has_left = |firm: &Firm| {
            self.roster
                .id(&firm.nodes[0].key)
                .is_some_and(|node| departed.contains(node))
        };
        let own = chain
            .quorum_set_of(&chain.map().firms[index].name)?
            .members();
        let relies_on_departed = own.iter().any(|node| has_left(chain.firm(node)));
        let staying = chain.map().firms.iter().filter(|firm| !has_left(firm));
        let staying: Vec<&String> = staying.map(|firm| &firm.name).collect();
        let need = 2 * staying.len() as u32 / 3 + 1;
        (relies_on_departed && !staying.is_empty() && self.rng.percent(50))
            .then(|| Change::Trust(NamedQuorumSet::of_firms(need, staying)))
    }

    fn draw_change(&mut self, index: usize) -> Change {
        let firms = &self.maps.state.roster().map().firms;
        let (firm, rng) = (&firms[index], &mut self.rng);
        let (node, unrun) = (
            &firm.nodes[rng.count(0..=firm.nodes.len() - 1)],
            format!("{}-unrun", firm.name),
        );
        match rng.within(0..=9) {
            0 => Change::RotateAdmin(admin_keys(firm).1.public()),
            1..=3 if firm.nodes.iter().any(|node| node.name == unrun) => Change::RetireNode(unrun),
            1..=3 if index < MOST_UNRUN => Change::PutNode(Node::new(
                &firm.name,
                &unrun,
                Role::Watcher,
                "simulated:1",
                &test_key(&unrun),
            )),
            4 if node.name != unrun => {
                let role = if node.role == Role::Watcher {
                    Role::Validator
                } else {
                    Role::Watcher
                };
                Change::PutNode(Node {
                    role,
                    ..node.clone()
                })
            }
            _ => {
                let size = rng.count(firms.len().div_ceil(2)..=firms.len());
                let (anything, two_thirds) = (rng.count(1..=size), 2 * size / 3 + 1);
                let need = rng.one_of([anything, two_thirds]) as u32;
                Change::Trust(NamedQuorumSet::of_firms(
                    need,
                    rng.some_of(firms.iter().map(|firm| &firm.name), size),
                ))
            }
        }
    }

    /// Now and then a check runs out of time.
    pub(super) fn run_safety_check(&mut self, incarnation: Incarnation, check: &SafetyCheck) {
        let in_time = !self.plan.hard_edits.contains(&check.edit().firm)
            && (check.tier == CheckTier::Thorough || !self.rng.percent(10));
        let takes_ms = if in_time {
            self.rng.within(0..=self.plan.work_ms)
        } else {
            check.time_limit_ms
        };
        self.events.add(
            self.now_ms + takes_ms,
            Event::Found(
                incarnation,
                Box::new(Input::SafetyChecked(
                    check.run_by_charter_alone(&|| in_time),
                )),
            ),
        );
    }

    /// Takes in the chain's next ledger. A new map can leave a node unprotected only if the liars exceed the margin.
    pub(super) fn check_map(&mut self, at: usize, ledger: &Ledger) -> Verdict {
        let is_refused = |(_, verdict): &(_, _)| matches!(verdict, Some(GateVerdict::Refuse(_)));
        if self
            .replica(at)
            .is_some_and(|replica| replica.edits().iter().any(is_refused))
        {
            self.tally.reach(RarePath::EditRefused);
        }
        let liars: BTreeSet<_> = self
            .plan
            .liar_set()
            .iter()
            .map(|node| self.roster.node(node).key)
            .collect();
        let edit = self.maps.extend(ledger, &liars)?;
        self.check_accounts()?;
        let Some(edit) = edit else {
            return Ok(());
        };
        if let Change::Amend(amendment) = &edit.change {
            self.follow_amendment(amendment);
            self.follow_rules();
            return Ok(());
        }
        self.tally.reach(if self.faults.is_empty() {
            RarePath::MapChanged
        } else {
            RarePath::MapChangedInFault
        });
        self.note_enacted_edit(ledger.header.sequence);
        let unaware = self.losses().unaware;
        self.follow_map();
        self.follow_rules();
        let liars = self.with_the_misled(self.unprotected());
        let with_unaware = self.with_the_misled(liars | unaware);
        let is_bearable = with_unaware == liars | unaware;
        self.intertwined = self.all_nodes() - if is_bearable { liars } else { with_unaware };
        let (sequence, owed) = (ledger.header.sequence, self.intertwined);
        self.log.record(
            self.now_ms,
            format_args!("ledger {sequence} changes the map; intertwined: {owed:?}"),
        );
        Ok(())
    }

    fn note_enacted_edit(&mut self, sequence: u64) {
        let motions = self.maps.state.governance().motions();
        let enacted = motions
            .values()
            .filter(|motion| motion.stage == Stage::Enacted { ledger: sequence });
        for motion in enacted {
            match &motion.edit.change {
                Change::Admit(_) => self.tally.reach(RarePath::FirmAdmitted),
                Change::Expel(_) => self.tally.reach(RarePath::FirmExpelled),
                Change::PutNode(node)
                    if node.role == Role::Validator
                        && node.key != test_key(&node.name).public() =>
                {
                    self.tally.reach(RarePath::KeyRotated)
                }
                _ => {}
            }
        }
    }
}
