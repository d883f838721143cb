//! Our own opinion of who should not lead, which we state whenever we propose. See [`super::advice`] for how opinions add
//! up. That takes a few windows, and until then we ask to skip the rounds of a firm that has just wasted one.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{ADVICE_DELAY_WINDOWS, LEADER_PENALTY};
use crate::backoff::Penalties;
use crate::bodies::{HoldUp, LATE_LANE_WINDOWS};
use crate::context::View;

#[derive(Default)]
pub(super) struct Reputation {
    penalties: Penalties,
    /// The last of each, with our tip at the time.
    offences: BTreeMap<PublicKey, (Offence, u64)>,
    /// For a leader and a firm, the last time that the firm's batches excused the leader.
    excuses: BTreeMap<(PublicKey, Option<usize>), Excuse>,
    /// For each firm, our tip when a leader of it was last excused.
    excused_at: BTreeMap<usize, u64>,
    /// The validators of firms that have a lane left out for bad signatures. As leaders they could list its batches all the
    /// same, and have every node check them.
    pub forgers: Vec<PublicKey>,
}

struct Excuse {
    tip: u64,
    /// How many came before it.
    earlier: u32,
}

#[derive(Clone, Copy)]
pub(super) enum Offence {
    MissedTurn,
    Slow,
    LeftOutMuch,
}

impl Offence {
    fn description(self) -> &'static str {
        match self {
            Offence::MissedTurn => "it missed its turn to lead",
            Offence::Slow => "the slot that it led was slow",
            Offence::LeftOutMuch => "its ledger left out most of what was waiting",
        }
    }
}

impl Reputation {
    pub fn penalized(&self, tip: u64) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let running = self.penalties.ends_after(tip);
        running.filter_map(|(key, _)| Some((key, self.offences.get(key)?.0.description())))
    }

    /// Those of `leaders` that we advise against for a wasted round, too lately for that advice to have taken effect.
    pub fn lately_failed(&self, view: &View, leaders: NodeSet) -> NodeSet {
        let has_failed = |node: &NodeId| {
            matches!(self.offences.get(&view.key_of(*node)), Some((Offence::MissedTurn, at))
                if view.tip() < at + view.windows(ADVICE_DELAY_WINDOWS))
        };
        match NodeSet::from_iter(leaders.iter().filter(has_failed)) {
            failed if failed.is_empty() => failed,
            failed => failed & self.avoided(view, NodeSet::EMPTY),
        }
    }

    /// Whether a failed round of `leader` is put down to another firm's batches. Liars could hide behind that, so it holds only
    /// as often as it can happen to an honest leader, which learns of it within a window and then leaves that firm out.
    pub fn excuse(&mut self, view: &View, leader: NodeId, hold_ups: &[HoldUp]) -> bool {
        let tip = view.tip();
        let back_at = |it: &Excuse| it.tip + view.windows(LATE_LANE_WINDOWS.wait(it.earlier));
        (self.excuses).retain(|_, it| tip < back_at(it) + view.windows(LATE_LANE_WINDOWS.most));
        let is_excused = hold_ups.iter().filter(|it| it.leader == leader).any(|it| {
            let key = (view.key_of(leader), it.firm);
            let earlier = match self.excuses.get(&key) {
                Some(last) if tip < back_at(last) => return tip < last.tip + view.window(),
                Some(last) => last.earlier + 1,
                None => 0,
            };
            self.excuses.insert(key, Excuse { tip, earlier });
            true
        });
        if is_excused {
            (self.excused_at).insert(view.roster().firm_index(leader), tip);
        }
        is_excused
    }

    /// Whether the tip's slot was open while a round of another firm than `leader`'s failed, and was excused. Such a round holds
    /// later slots back, at some nodes longer than at others, so their leaders may seem late.
    pub fn follows_a_hold_up(&self, view: &View, leader: NodeId) -> bool {
        let own = view.roster().firm_index(leader);
        let mut others = self.excused_at.iter().filter(|(firm, _)| **firm != own);
        others.any(|(_, tip)| (tip + 1..tip + view.window()).contains(&view.tip()))
    }

    /// Firms have other numbers now.
    pub fn on_map_change(&mut self) {
        self.excuses.clear();
        self.excused_at.clear();
    }

    /// A firm's validators fail and lie together, so all of them answer for one.
    pub fn penalize(&mut self, view: &View, leader: NodeId, offence: Offence) {
        let (roster, mut ledgers) = (view.roster(), 0);
        self.offences.retain(|key, _| roster.id(key).is_some());
        let firm = roster.nodes_of(roster.firm_index(leader)) & roster.validators();
        for key in firm.iter().map(|node| view.key_of(node)) {
            self.offences.insert(key, (offence, view.tip()));
            ledgers = self.penalties.impose(LEADER_PENALTY, key, view.tip());
        }
        tracing::info!(
            leader = view.roster().node(leader).name,
            ledgers,
            "advising against a leader's firm: {}",
            offence.description()
        );
    }

    /// The `absent`, the forgers, and of the other voters those with the longest penalties. Those are of half of the firms at most, or a
    /// liar that spoiled every honest leader's turn would lead every slot.
    pub fn avoided(&self, view: &View, absent: NodeSet) -> NodeSet {
        let voters = view.membership.federation.voters();
        let forgers = self.forgers.iter().filter_map(|key| view.roster().id(key));
        let absent = absent | voters & forgers.collect();
        let present = voters - absent;
        let running = self.penalties.ends_after(view.tip());
        let running = running.filter_map(|(key, until)| Some((until, view.roster().id(key)?)));
        let mut penalized = Vec::from_iter(running.filter(|(_, node)| present.contains(*node)));
        penalized.sort_unstable();
        let (roster, mut firms) = (view.roster(), BTreeSet::new());
        let most_firms = roster.parties().among(&present).len() / 2;
        let has_room = |node: &NodeId| {
            let firm = roster.firm_index(*node);
            firms.contains(&firm) || firms.len() < most_firms && firms.insert(firm)
        };
        let longest = penalized.iter().rev().map(|(_, node)| *node);
        absent | longest.filter(has_room).collect()
    }
}
