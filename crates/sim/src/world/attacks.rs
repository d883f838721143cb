//! Showing the [adversary](crate::adversary) the network, and delivering what it says.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use trellis_ledger::SlotId;
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::Message;

use super::World;
use crate::adversary::{Attack, Delivery, Sight, TICK_MS, Victim};
use crate::event::Event;
use crate::oracle::Broken;
use crate::plan::Conduct;

/// Far longer than any slot that ends at all.
const LONGEST_SLOT_MS: u64 = 120_000;

impl World {
    /// Runs until all of `nodes` have closed the ledgers of `slots`. Returns the time from when the first of them began
    /// each slot until the last closed its ledger, which includes any wait for earlier ones. It gives up on a slot
    /// after two minutes, and that time is then the last.
    pub fn time_slots_at(&mut self, nodes: NodeSet, slots: Range<u64>) -> Result<Vec<u64>, Broken> {
        let (mut began_ms, mut times) = (BTreeMap::new(), Vec::new());
        let has_closed = |world: &World, slot| {
            let mut replicas = nodes.iter().map(|node| world.replica(node.index()));
            replicas.all(|it| it.is_some_and(|it| it.state().tip().sequence >= slot))
        };
        for slot in slots.clone() {
            let limit_ms = self.now_ms + LONGEST_SLOT_MS;
            while !has_closed(self, slot) && self.now_ms < limit_ms {
                for open in self.open_slots() {
                    if !began_ms.contains_key(&open) && self.has_begun(nodes, open) {
                        began_ms.insert(open, self.now_ms);
                    }
                }
                self.run_for(TICK_MS)?;
            }
            let began_ms = began_ms.get(&slot).copied();
            times.push(self.now_ms - began_ms.unwrap_or(limit_ms - LONGEST_SLOT_MS));
            if !has_closed(self, slot) {
                break;
            }
        }
        Ok(times)
    }

    fn open_slots(&self) -> Range<u64> {
        let first = self.height() + 1;
        first..first + self.plan.charter.window()
    }

    /// Whether any of `nodes` is waiting for the slot's first leader, or is past that.
    fn has_begun(&self, nodes: NodeSet, slot: u64) -> bool {
        let mut replicas = nodes.iter().filter_map(|node| self.replica(node.index()));
        replicas.any(|it| {
            it.has_begun(slot) || it.slot(slot).is_some_and(|it| it.nominated().is_some())
        })
    }

    pub(super) fn adaptive_liars(&self) -> NodeSet {
        let liars = self.plan.liars.iter();
        liars
            .filter(|(_, conduct)| *conduct == Conduct::Adapts)
            .map(|(node, _)| *node)
            .collect()
    }

    /// Whether the adversary keeps this message of a liar's replica from leaving.
    pub(super) fn is_silenced(&self, from: usize, message: &Message) -> bool {
        let machine = &self.machines[from];
        let (author, sequence) = match message {
            Message::Statement(said) => (said.node, said.slot),
            Message::Proposal(proposal) => (proposal.value.proposer, proposal.value.sequence),
            Message::Outline(outline) => (outline.value.proposer, outline.value.sequence),
            Message::Certificate { slot, .. } => (machine.public, *slot),
            _ => return false,
        };
        author == machine.public
            && sequence >= self.plan.first_attacked_slot
            && self.adaptive_liars().contains(machine.node)
    }

    pub(super) fn tick_adversary(&mut self) {
        self.events.add(self.now_ms + TICK_MS, Event::Adversary);
        let open = self.open_slots();
        self.attacks.retain(|slot, _| open.contains(slot));
        for slot in open.start.max(self.plan.first_attacked_slot)..open.end {
            for Delivery { from, to, message } in self.attack(slot) {
                let (from, to) = (from.index(), to.index());
                if self.machines[from].is_up() && self.links.is_open(from, to) {
                    self.deliver(
                        self.incarnation(from),
                        self.incarnation(to),
                        Rc::new(message),
                        None,
                    );
                }
            }
        }
    }

    fn attack(&mut self, slot: u64) -> Vec<Delivery> {
        let ongoing = self.attacks.remove(&slot);
        let liars = self.adaptive_liars();
        let honest = self.roster.validators() - liars;
        if ongoing.is_none() && !self.has_begun(honest, slot) {
            return Vec::new();
        }
        let sight = self.sight(honest, slot);
        let mut attack = ongoing.unwrap_or_else(|| {
            let key = |liar: NodeId| (liar, self.machines[liar.index()].key.clone());
            Attack::new(
                &sight,
                liars.iter().map(key).collect(),
                self.plan.seed ^ slot << 32,
            )
        });
        let deliveries = attack.tick(&sight);
        self.attacks.insert(slot, attack);
        deliveries
    }

    fn sight(&self, honest: NodeSet, sequence: u64) -> Sight<'_> {
        let is_up = |node: &NodeId| self.machines[node.index()].is_up();
        let victims = honest.iter().filter_map(|node| self.victim(node, sequence));
        Sight {
            now_ms: self.now_ms,
            slot: SlotId {
                sequence,
                ..SlotId::after(self.chain.network, self.chain.tip())
            },
            tip_close_time_ms: self.chain.tip().close_time_ms,
            fbas: self.roster.fbas(),
            running: honest.iter().filter(is_up).collect(),
            victims: victims.collect(),
            work_ms: self.plan.work_ms,
            farthest_ms: self.plan.farthest_ms(),
            keeps_body_back: self.plan.keeps_bodies_back && !sequence.is_multiple_of(2),
        }
    }

    fn victim(&self, node: NodeId, slot: u64) -> Option<Victim<'_>> {
        let process = self.machines[node.index()].process.as_ref()?;
        let (slot, deadline_ms) = (
            process.replica.slot(slot)?,
            process.replica.deadline_in(slot),
        );
        Some(Victim {
            node,
            slot,
            deadline_ms: deadline_ms.map(|ms| ms.saturating_sub(process.steady_offset_ms)),
        })
    }
}
