//! Restarting a network that has lost its quorum for good.
//!
//! A restart names the firms that are gone, the quorum sets without them, and some *survivors*. Its operators install
//! it on their nodes. Those then take the survivors, all together, as a quorum of the old map, and go on with the very
//! slots that were open, from the votes in their journals. The first ledgers that they close carry the restart, which
//! puts the new map in force.
//!
//! So no tips are compared, and nobody reports what it accepted. If the survivors share an honest node with every quorum
//! of the old map, agreement itself keeps any ledger that was closed anywhere, and the firms that are "gone" may come
//! back at any moment. [`Restart::judge`] says whether they do.
//!
//! A ledger enacts a restart without endorsements. What protects a running network is that a node votes for no batch
//! that carries a restart which its operator has not installed, and that no reader follows one that it was not given.

use std::collections::BTreeSet;

use trellis_quorum::analysis::{self, KeepGoing, OutOfTime};
use trellis_quorum::{NodeSet, QuorumSet};

use super::{
    Change, Edit, EditSafety, FirmSet, Member, NamedQuorumSet, RESTART_SPONSOR, Refusal, Restart,
    Roster, Verdict,
};
use crate::{Charter, Hash};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestartVerdict {
    /// Within the safety margin it can neither fork the ledger nor lose a confirmed payment, whatever the others do.
    Proved,
    /// That holds only if the firms that it leaves out really are gone, and no other restart is installed.
    Unproved(Doubt),
    /// The new map is ill-formed or unsafe.
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("the survivors are too few to be part of every quorum: {0}")]
    Split(Refusal),
    #[error(
        "other firms could restart the network another way: it takes {needed} of the {core} most trusted firms to rule that out, and the survivors have {have}"
    )]
    Rival {
        have: usize,
        needed: usize,
        core: usize,
    },
}

impl Restart {
    /// Proposes quorum sets for the firms of `halted` that are not `gone`. Each keeps its choice of partners, and the
    /// share of them that it needs. If that is unsafe, every firm relies on more than two thirds of the survivors.
    pub fn propose(
        halted: &Roster,
        safety_margin: u32,
        survivors: Vec<String>,
        gone: Vec<String>,
        keep_going: KeepGoing<'_>,
    ) -> Restart {
        let firms = &halted.map().firms;
        let leavers = firms.iter().filter(|firm| gone.contains(&firm.name));
        let leavers: BTreeSet<&String> = leavers
            .flat_map(|firm| firm.nodes.iter().map(|node| &node.name).chain([&firm.name]))
            .collect();
        let staying = || firms.iter().filter(|firm| !leavers.contains(&firm.name));
        let count = survivors.len() as u32;
        let need = (2 * count / 3 + 1)
            .max((count + safety_margin) / 2 + 1)
            .min(count);
        let common = NamedQuorumSet::of_firms(need, &survivors);
        let set = |firm: &String, trusts| FirmSet {
            firm: firm.clone(),
            trusts,
        };
        let scaled = staying().filter_map(|firm| {
            let trusts = firm
                .trusts
                .scaled_without(&leavers)
                .unwrap_or_else(|| common.clone());
            (trusts != firm.trusts).then(|| set(&firm.name, trusts))
        });
        let mut restart = Restart {
            map: halted.hash(),
            safety_margin,
            survivors,
            quorum_sets: scaled.collect(),
            gone: gone.clone(),
        };
        if restart.judge_new_map(halted, keep_going) != Verdict::Endorse {
            restart.quorum_sets = staying()
                .map(|firm| set(&firm.name, common.clone()))
                .collect();
        }
        restart
    }

    /// `serial` is one more than that of the last restart that a ledger has taken, and `follows` is the present
    /// occasion. Nodes keep a plan installed after it has failed, and without `follows` later edits could revive it.
    pub fn into_edit(self, network: Hash, serial: u64, follows: Option<Hash>) -> Edit {
        Edit {
            network,
            firm: RESTART_SPONSOR.into(),
            serial,
            expiry_ms: u64::MAX,
            follows,
            change: Change::Restart(self),
        }
    }

    pub fn judge(
        &self,
        halted: &Roster,
        keep_going: KeepGoing<'_>,
    ) -> Result<RestartVerdict, OutOfTime> {
        match self.judge_new_map(halted, keep_going) {
            Verdict::Endorse => {}
            Verdict::Refuse(refusal) => return Ok(RestartVerdict::Refused(refusal)),
            Verdict::Unknown => return Err(OutOfTime),
        }
        let (margin, widened) = (
            self.safety_margin as usize,
            halted.widened(&[self.quorum_set(halted)]),
        );
        if let Some(split) =
            analysis::find_split(widened.fbas(), &halted.parties(), margin, keep_going)?
        {
            return Ok(RestartVerdict::Unproved(Doubt::Split(Refusal::split(
                &widened, &split,
            ))));
        }
        // Any two sets of this many core firms share more than the margin. Which firms are the core matters only in
        // that every restart of this map agrees on it.
        let core = halted.core_firms();
        let have = core
            .iter()
            .filter(|firm| self.survivors.contains(firm))
            .count();
        let (core, needed) = (core.len(), (core.len() + margin) / 2 + 1);
        Ok(if have < needed {
            RestartVerdict::Unproved(Doubt::Rival { have, needed, core })
        } else {
            RestartVerdict::Proved
        })
    }

    fn judge_new_map(&self, halted: &Roster, keep_going: KeepGoing<'_>) -> Verdict {
        let charter = &Charter {
            safety_margin: self.safety_margin,
            liveness_margin: 0,
            ..Charter::default()
        };
        match self.applied_to(halted.map()) {
            Ok(map) => EditSafety {
                charter,
                keep_going,
            }
            .judge_genesis(&Roster::new(map)),
            Err(error) => Refusal::Unusable {
                reason: error.to_string(),
            }
            .into(),
        }
    }

    /// Every survivor, each by most of its validators. One that `halted` lacks can never agree.
    pub fn quorum_set(&self, halted: &Roster) -> QuorumSet {
        let firms = halted.map().firms.iter().enumerate();
        let surviving = firms.filter(|(_, firm)| self.survivors.contains(&firm.name));
        let majority =
            |validators: NodeSet| QuorumSet::flat(validators.len() / 2 + 1, validators.iter());
        let majorities =
            surviving.map(|(index, _)| majority(halted.nodes_of(index) & halted.validators()));
        QuorumSet::nested(self.survivors.len().max(1), majorities.collect())
    }
}

impl NamedQuorumSet {
    /// Without `leavers`, and needing at least the same share of its members. `None` if none is left.
    fn scaled_without(&self, leavers: &BTreeSet<&String>) -> Option<NamedQuorumSet> {
        let kept = |member: &Member| match member {
            Member::Firm(name) | Member::Validator(name) => {
                (!leavers.contains(name)).then(|| member.clone())
            }
            Member::Group(group) => group.scaled_without(leavers).map(Member::Group),
        };
        let members: Vec<Member> = self.members.iter().filter_map(kept).collect();
        let need = (self.need as usize * members.len()).div_ceil(self.members.len()) as u32;
        (need > 0).then_some(NamedQuorumSet { need, members })
    }
}
