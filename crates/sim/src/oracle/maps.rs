//! Every trust map that came into force, checked by trying every set of nodes. It shares nothing with the safety check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_ledger::trust::{
    Change, Edit, Firm, Member, NamedQuorumSet, Notice, Role, Stage, TrustMap,
};
use trellis_ledger::{Amendment, Charter, Genesis, Hash, Ledger, PublicKey, State};

use super::{Broken, Verdict, ensure};

/// Trying every set is too slow for more, counting the watchers that edits add.
pub const MOST_EDITED_NODES: usize = 18;

pub struct Maps {
    pub charter: Charter,
    /// The chain, replayed only to learn what it does to the map.
    pub state: State,
    /// The ids of the edits that admins have signed.
    pub signed: BTreeSet<Hash>,
    /// The ids of the restarts that any operator has installed.
    pub installed: BTreeSet<Hash>,
    /// The ids of the restarts that a ledger has taken.
    pub taken_restarts: BTreeSet<Hash>,
    /// By edit and map.
    endorsers: BTreeMap<(Hash, Hash), BTreeSet<PublicKey>>,
    /// By firm, the serial of its last edit that took effect.
    serials: BTreeMap<String, u64>,
}

impl Maps {
    pub fn new(genesis: &Genesis) -> Maps {
        let (charter, state) = (genesis.charter.clone(), State::at_genesis(genesis));
        Maps {
            charter,
            state,
            signed: BTreeSet::new(),
            installed: BTreeSet::new(),
            taken_restarts: BTreeSet::new(),
            endorsers: BTreeMap::new(),
            serials: BTreeMap::new(),
        }
    }

    /// Takes in the next ledger, and returns the edit by which it changed the map or the rulebook, if it did.
    pub fn extend(
        &mut self,
        ledger: &Ledger,
        liars: &BTreeSet<PublicKey>,
    ) -> Result<Option<Arc<Edit>>, Broken> {
        let rulebook_before = self.state.tip().rulebook;
        let (before, sequence) = (self.state.roster().clone(), ledger.header.sequence);
        ensure!(
            self.state.replay(ledger).is_ok(),
            Order,
            "ledger {sequence} does not replay to its header"
        );
        let motions = self.state.governance().motions().values();
        (self.taken_restarts).extend(motions.filter(|it| it.is_restart()).map(|it| it.id));
        for batch in &ledger.batches {
            for notice in batch.notices() {
                if let Notice::Endorsement { edit, map } = notice {
                    self.endorsers
                        .entry((*edit, *map))
                        .or_default()
                        .insert(batch.lane());
                }
            }
        }
        if ledger.header.trust_map == before.hash() && ledger.header.rulebook == rulebook_before {
            return Ok(None);
        }
        let enacted = Stage::Enacted { ledger: sequence };
        let edits: Vec<_> = self
            .state
            .governance()
            .motions()
            .values()
            .filter(|motion| motion.stage == enacted)
            .collect();
        ensure!(
            edits.len() == 1,
            Trust,
            "ledger {sequence} changes the map by {} edits",
            edits.len()
        );
        let edit = edits[0].edit.clone();
        if edit.restart().is_some() {
            ensure!(
                self.installed.contains(&edit.id()),
                Trust,
                "no operator installed {edit:?}, which took effect"
            );
            let roster = self.state.roster();
            if roster.fbas().nodes().len() <= MOST_EDITED_NODES {
                self.check_safety(&edit, &Sets::of(roster.map()))?;
            }
            return Ok(Some(edit));
        }
        let old = Sets::of(before.map());
        ensure!(
            self.signed.contains(&edit.id()),
            Trust,
            "no admin signed {edit:?}, which took effect"
        );
        let last = self.serials.insert(edit.firm.clone(), edit.serial);
        ensure!(
            last < Some(edit.serial),
            Trust,
            "{edit:?} took effect after a later one, or again"
        );
        ensure!(
            ledger.header.close_time_ms <= edit.expiry_ms,
            Trust,
            "{edit:?} took effect after its expiry"
        );
        let endorsers = self
            .endorsers
            .remove(&(edit.id(), before.hash()))
            .unwrap_or_default();
        ensure!(
            old.standing(old.with_keys(&endorsers), 0) != 0,
            Trust,
            "no quorum endorsed {edit:?} for this map"
        );
        let is_honest = old.standing(old.with_keys(liars), 0) == 0;
        match &edit.change {
            Change::Amend(Amendment::SetCharter(charter)) => {
                let replaced = std::mem::replace(&mut self.charter, charter.clone());
                if is_honest {
                    self.check_raised_margins(&edit, &replaced, &old)?;
                }
            }
            Change::Amend(_) => {}
            _ if is_honest => {
                self.check_margins(&edit, &old, &Sets::of(self.state.roster().map()))?
            }
            _ => {}
        }
        Ok(Some(edit))
    }

    fn check_raised_margins(&self, edit: &Edit, replaced: &Charter, sets: &Sets) -> Verdict {
        if self.charter.safety_margin > replaced.safety_margin
            || self.charter.rollback_margin > replaced.rollback_margin
        {
            self.check_safety(edit, sets)?;
        }
        let margin = self.charter.liveness_margin;
        let is_live = || (0..sets.nodes.len()).all(|firm| sets.is_live(firm, margin));
        ensure!(
            margin <= replaced.liveness_margin || is_live(),
            Trust,
            "{edit:?} promises a margin that is not there"
        );
        Ok(())
    }

    fn check_safety(&self, edit: &Edit, new: &Sets) -> Verdict {
        for liars in new.of_few_firms(self.charter.safety_margin) {
            ensure!(
                new.standing(liars, 0) == 0,
                Trust,
                "after {edit:?}, the nodes {liars:b} hold a quorum"
            );
        }
        for liars in new.of_few_firms(self.charter.double_voters()) {
            let honest = new.all & !liars;
            let is_side =
                |side: &usize| side & !honest == 0 && new.satisfied[side | liars] & side == *side;
            let split = (1..=new.all)
                .filter(is_side)
                .find(|side| new.standing(honest & !side, liars) != 0);
            ensure!(
                split.is_none(),
                Trust,
                "after {edit:?}, the nodes {liars:b} can split {split:?} off"
            );
        }
        Ok(())
    }

    fn check_margins(&self, edit: &Edit, old: &Sets, new: &Sets) -> Verdict {
        self.check_safety(edit, new)?;
        // Each firm is owed as much of the liveness margin as it had, and a newcomer as much as every member has.
        // An expulsion may spend it.
        let most = match edit.change {
            Change::Expel(_) => 0,
            _ => self.charter.liveness_margin,
        };
        let firms = new.map.firms.iter().enumerate();
        for ((index, firm), margin) in
            firms.flat_map(|firm| (0..=most).map(move |margin| (firm, margin)))
        {
            let owed = match old.map.firms.iter().position(|old| old.name == firm.name) {
                Some(before) => old.is_live(before, margin),
                None => (0..old.nodes.len()).all(|member| old.is_live(member, margin)),
            };
            ensure!(
                !owed || new.is_live(index, margin),
                Trust,
                "{edit:?} strands {}",
                firm.name
            );
        }
        Ok(())
    }
}

/// Sets of one map's nodes, as the bits of a number.
struct Sets<'a> {
    map: &'a TrustMap,
    all: usize,
    /// By firm.
    nodes: Vec<usize>,
    /// By set: the nodes that it satisfies.
    satisfied: Vec<usize>,
}

impl<'a> Sets<'a> {
    fn of(map: &'a TrustMap) -> Sets<'a> {
        let numbered = || {
            map.firms
                .iter()
                .flat_map(|firm| firm.nodes.iter().map(move |node| (firm, node)))
                .enumerate()
        };
        let (mut named, mut of_firm) = (
            BTreeMap::<&str, usize>::new(),
            BTreeMap::<&str, usize>::new(),
        );
        for (number, (firm, node)) in numbered() {
            *of_firm.entry(&firm.name).or_default() |= 1 << number;
            for name in [&firm.name, &node.name]
                .into_iter()
                .filter(|_| node.role == Role::Validator)
            {
                *named.entry(name).or_default() |= 1 << number;
            }
        }
        let nodes = |firm: &Firm| of_firm[firm.name.as_str()];
        let all = map.firms.iter().map(nodes).sum();
        let satisfied_by = |set| {
            map.firms
                .iter()
                .filter(|firm| satisfies(set, &firm.trusts, &named))
                .map(nodes)
                .sum()
        };
        Sets {
            map,
            all,
            nodes: map.firms.iter().map(nodes).collect(),
            satisfied: (0..=all).map(satisfied_by).collect(),
        }
    }

    fn with_keys(&self, keys: &BTreeSet<PublicKey>) -> usize {
        let nodes = self
            .map
            .firms
            .iter()
            .flat_map(|firm| &firm.nodes)
            .enumerate();
        nodes
            .filter(|(_, node)| keys.contains(&node.key))
            .map(|(number, _)| 1 << number)
            .sum()
    }

    /// The largest part of `set` that is satisfied by itself and `liars`.
    fn standing(&self, set: usize, liars: usize) -> usize {
        let rest = set & self.satisfied[set | liars];
        if rest == set {
            set
        } else {
            self.standing(rest, liars)
        }
    }

    fn of_few_firms(&self, most: u32) -> impl Iterator<Item = usize> {
        let choices =
            (0usize..1 << self.nodes.len()).filter(move |firms| firms.count_ones() <= most);
        choices.map(|firms| {
            self.nodes
                .iter()
                .enumerate()
                .filter(|(at, _)| firms >> at & 1 == 1)
                .map(|(_, nodes)| nodes)
                .sum()
        })
    }

    fn is_live(&self, firm: usize, margin: u16) -> bool {
        let margin = u32::from(margin);
        let own = self.nodes[firm];
        self.of_few_firms(margin)
            .all(|down| down & own != 0 || self.standing(self.all & !down, 0) & own != 0)
    }
}

/// `named` gives the validators that a name stands for, of which a majority must be in `set`.
fn satisfies(set: usize, trusts: &NamedQuorumSet, named: &BTreeMap<&str, usize>) -> bool {
    let agreeing = trusts.members.iter().filter(|member| match member {
        Member::Group(group) => satisfies(set, group, named),
        Member::Firm(name) | Member::Validator(name) => {
            let validators = named[name.as_str()];
            2 * (validators & set).count_ones() > validators.count_ones()
        }
    });
    agreeing.count() >= trusts.need as usize
}
