//! The safety check of trust edits: does the map that an edit would leave keep the charter's margins?
//!
//! Every validator asks before it endorses, and `trellis trust plan` asks beforehand. The answer depends on nothing
//! but the arguments, and running out of time is never a yes.

use std::collections::BTreeMap;

use trellis_quorum::analysis::{self, KeepGoing, OutOfTime};
use trellis_quorum::{NodeId, NodeSet};

use super::{Change, Edit, NamedQuorumSet, Node, Refusal, Roster};
use crate::{Amendment, Charter, Rulebook};

/// The nodes, as whoever checks an edit sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Presence {
    /// Those that are taking part now.
    pub present: NodeSet,
    /// Those that say that they can run the version of the protocol after the one in force.
    pub upgraded: NodeSet,
}

impl Edit {
    /// Whether an honest validator endorses this edit, of the map or of the rulebook.
    pub fn verdict(
        &self,
        roster: &Roster,
        rulebook: &Rulebook,
        presence: &Presence,
        keep_going: KeepGoing<'_>,
    ) -> Verdict {
        let charter = &rulebook.charter;
        match self.verdict_by_charter_alone(roster, rulebook, presence, keep_going) {
            Verdict::Endorse => EditSafety {
                charter,
                keep_going,
            }
            .judge_room(roster, self),
            verdict => verdict,
        }
    }

    /// The same, for firms that are known to have chosen their rollback margin.
    pub fn verdict_by_charter_alone(
        &self,
        roster: &Roster,
        rulebook: &Rulebook,
        presence: &Presence,
        keep_going: KeepGoing<'_>,
    ) -> Verdict {
        let under = |charter| EditSafety {
            charter,
            keep_going,
        };
        if self.restart().is_some() {
            let reason = "a restart is not endorsed, but installed; see `trellis recover`".into();
            return Refusal::Unusable { reason }.into();
        }
        let Change::Amend(amendment) = &self.change else {
            return under(&rulebook.charter).judge(roster, self, &presence.present);
        };
        match (rulebook.amended(amendment), amendment) {
            (Err(error), _) => Refusal::Unusable {
                reason: error.to_string(),
            }
            .into(),
            (Ok(_), Amendment::SetCharter(new)) => {
                under(new).judge_succession(&rulebook.charter, roster, presence)
            }
            (Ok(_), Amendment::SetCeilings(new)) => {
                match new
                    .0
                    .keys()
                    .find_map(|firm| roster.map().position(firm).err())
                {
                    Some(unknown) => Refusal::Unusable {
                        reason: unknown.to_string(),
                    }
                    .into(),
                    None => Verdict::Endorse,
                }
            }
            (
                Ok(_),
                Amendment::AddAsset(_) | Amendment::SetIssuer { .. } | Amendment::SetJunkRules(_),
            ) => Verdict::Endorse,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Endorse,
    Refuse(Refusal),
    Unknown,
}

impl From<Refusal> for Verdict {
    fn from(refusal: Refusal) -> Verdict {
        Verdict::Refuse(refusal)
    }
}

impl From<OutOfTime> for Verdict {
    fn from(_: OutOfTime) -> Verdict {
        Verdict::Unknown
    }
}

/// Any verdict but an endorsement ends the checks.
type Passed = Result<(), Verdict>;

/// Judges maps and edits against `charter`, for as long as `keep_going` allows.
#[derive(Clone, Copy)]
pub struct EditSafety<'a> {
    pub charter: &'a Charter,
    pub keep_going: KeepGoing<'a>,
}

impl EditSafety<'_> {
    /// Judges a network's first map, in which every firm must have the full liveness margin.
    pub fn judge_genesis(&self, roster: &Roster) -> Verdict {
        self.check_safety(roster)
            .err()
            .unwrap_or_else(|| self.judge_liveness(roster))
    }

    /// Whether the map keeps the safety margin and the rollback margin.
    pub fn judge_safety(&self, roster: &Roster) -> Verdict {
        self.check_safety(roster).err().unwrap_or(Verdict::Endorse)
    }

    /// Whether every firm has the full liveness margin when all validators are present. An expulsion may end that.
    pub fn judge_liveness(&self, roster: &Roster) -> Verdict {
        let margin = self.charter.liveness_margin as usize;
        let checked = self.check_liveness(roster, &roster.validators(), margin, |_| margin + 1);
        checked.err().unwrap_or(Verdict::Endorse)
    }

    /// Judges what `edit` does to the map of `before`, whose nodes in `present` are taking part now.
    pub fn judge(&self, before: &Roster, edit: &Edit, present: &NodeSet) -> Verdict {
        let after = match edit.applied_to(before.map()) {
            Ok(map) => Roster::new(map),
            Err(error) => {
                return Refusal::Unusable {
                    reason: error.to_string(),
                }
                .into();
            }
        };
        let checks = || {
            check_new_name(before, edit)?;
            self.check_safety(&after)?;
            self.check_no_firm_takes_over(before, &after)?;
            self.check_nobody_is_worse_off(before, &after, edit, present)
        };
        checks().err().unwrap_or(Verdict::Endorse)
    }

    /// Judges putting this charter in the place of `old`. A margin that rises must be there already. A new version of
    /// the protocol stops the nodes that cannot run it, and no firm may be worse off for that.
    pub(super) fn judge_succession(
        &self,
        old: &Charter,
        roster: &Roster,
        presence: &Presence,
    ) -> Verdict {
        let checks = || {
            // A network that is too slow already may take any step toward a better pace.
            if self.charter.ledger_ms > old.ledger_ms
                && let Err(too_slow) = self.charter.check_pace()
            {
                let reason = too_slow.to_string();
                return Err(Refusal::Unusable { reason }.into());
            }
            if self.charter.safety_margin > old.safety_margin
                || self.charter.rollback_margin > old.rollback_margin
            {
                self.check_safety(roster)?;
            }
            if self.charter.liveness_margin > old.liveness_margin {
                let margin = self.charter.liveness_margin as usize;
                self.check_liveness(roster, &roster.validators(), margin, |_| margin + 1)?;
            }
            if self.charter.protocol > old.protocol {
                self.check_upgrade_strands_nobody(roster, presence)?;
            }
            Ok(())
        };
        checks().err().unwrap_or(Verdict::Endorse)
    }

    /// Each firm that is present keeps a running validator, and what it has of the liveness margin.
    fn check_upgrade_strands_nobody(&self, roster: &Roster, presence: &Presence) -> Passed {
        let margin = self.charter.liveness_margin as usize;
        let present = presence.present & roster.validators();
        let had = self.failures_to_strand(roster, &present, margin)?;
        let going_on = present & presence.upgraded;
        let refusal = |firm, down| Refusal::Outdated {
            protocol: self.charter.protocol,
            firm,
            down,
            outdated: roster.short_names(&(present - going_on)),
        };
        let going_firms = roster.firm_names(&going_on);
        let mut present_firms = roster.firm_names(&present).into_iter();
        if let Some(firm) = present_firms.find(|firm| !going_firms.contains(firm)) {
            return Err(refusal(firm, Vec::new()).into());
        }
        match self.check_liveness(roster, &going_on, margin, |firm| had[firm]) {
            Err(Verdict::Refuse(Refusal::Stranded { firm, down, .. })) => {
                Err(refusal(firm, down).into())
            }
            other => other,
        }
    }

    /// For an edit to a quorum set: the threshold closest to its own with which it would be endorsed.
    pub fn nearest_threshold(
        &self,
        before: &Roster,
        edit: &Edit,
        present: &NodeSet,
    ) -> Result<Option<u32>, OutOfTime> {
        let Change::Trust(asked) = &edit.change else {
            return Ok(None);
        };
        let mut thresholds: Vec<u32> = (1..=asked.members.len() as u32).rev().collect();
        thresholds.sort_by_key(|need| need.abs_diff(asked.need));
        for need in thresholds {
            let change = Change::Trust(NamedQuorumSet {
                need,
                ..asked.clone()
            });
            let edit = Edit {
                change,
                ..edit.clone()
            };
            let verdict = match self.judge(before, &edit, present) {
                Verdict::Endorse => self.judge_room(before, &edit),
                verdict => verdict,
            };
            match verdict {
                Verdict::Endorse => return Ok(Some(need)),
                Verdict::Unknown => return Err(OutOfTime),
                Verdict::Refuse(_) => {}
            }
        }
        Ok(None)
    }

    fn check_safety(&self, roster: &Roster) -> Passed {
        let (firms, twice) = (roster.parties(), self.charter.double_voters() as usize);
        if let Some(split) = analysis::find_split(roster.fbas(), &firms, twice, self.keep_going)? {
            return Err(Refusal::split(roster, &split).into());
        }
        // A firm that was put back signs no edit that it would not have signed before, so only liars count here.
        if let Some(firms) = self.quorum_within(roster, self.charter.safety_margin as usize)? {
            return Err(Refusal::Capture { firms }.into());
        }
        self.check_no_firm_splits_from_its_past(roster)
    }

    /// Firms that never chose a rollback margin keep the default one, for as long as their map has room for it.
    fn judge_room(&self, before: &Roster, edit: &Edit) -> Verdict {
        let Some(charter) = &self.charter.with_presumed_margin() else {
            return Verdict::Endorse;
        };
        let presumed = EditSafety { charter, ..*self };
        let after = edit
            .applied_to(before.map())
            .ok()
            .filter(|it| it != before.map());
        let Some(Err(verdict)) = after.map(|it| presumed.check_safety(&Roster::new(it))) else {
            return Verdict::Endorse;
        };
        match (presumed.judge_safety(before), verdict) {
            (Verdict::Refuse(_), _) => Verdict::Endorse,
            (Verdict::Endorse, Verdict::Refuse(why)) => {
                let reason = format!(
                    "it takes away the map's room for a machine that is put back from a snapshot: {why}. To give that \
                     room up, the firms first move to protocol 3, one version at a time, and add `rollback_margin=0` to that last motion"
                );
                Refusal::Unusable { reason }.into()
            }
            _ => Verdict::Unknown,
        }
    }

    /// The search for a split writes the double voters off. But a firm that was put back is honest, and its clients rely on
    /// it. So each of its slices must hold a firm that does not vote twice.
    fn check_no_firm_splits_from_its_past(&self, roster: &Roster) -> Passed {
        if self.charter.rollback_margin == 0 {
            return Ok(());
        }
        let (firms, twice) = (roster.parties(), self.charter.double_voters() as usize);
        match analysis::find_small_slice(roster.fbas(), &firms, twice, self.keep_going)? {
            Some((node, others)) => Err(Refusal::Rollback {
                firm: roster.firm(node).name.clone(),
                liars: roster.firm_names(&others),
            }
            .into()),
            None => Ok(()),
        }
    }

    /// Even under a charter that fears no liar, no firm may become a quorum by itself. Its one admin key could then
    /// admit and expel firms, and it could close ledgers faster than the others can follow.
    fn check_no_firm_takes_over(&self, before: &Roster, after: &Roster) -> Passed {
        match self.quorum_within(after, 1)? {
            Some(firms)
                if after.map().firms.len() > 1 && self.quorum_within(before, 1)?.is_none() =>
            {
                Err(Refusal::Capture { firms }.into())
            }
            _ => Ok(()),
        }
    }

    fn quorum_within(
        &self,
        roster: &Roster,
        firms: usize,
    ) -> Result<Option<Vec<String>>, OutOfTime> {
        let quorum =
            analysis::find_small_quorum(roster.fbas(), &roster.parties(), firms, self.keep_going)?;
        Ok(quorum.map(|quorum| roster.firm_names(&quorum)))
    }

    /// Every firm keeps what it had of the liveness margin. Asking for no more than that lets a network that is short
    /// of its margin win it back, by edits of which only the last may bring any gain.
    ///
    /// An expulsion need only leave each firm the quorum that it has. A quorum of admins has chosen it, and the others
    /// may be unable to keep both margins without the firm that goes. Safety is never traded.
    fn check_nobody_is_worse_off(
        &self,
        before: &Roster,
        after: &Roster,
        edit: &Edit,
        present: &NodeSet,
    ) -> Passed {
        let margin = match edit.change {
            Change::Expel(_) => 0,
            _ => self.charter.liveness_margin as usize,
        };
        let carried_over = |same: fn(&Node, &Node) -> bool| -> NodeSet {
            let was_present = |node: &NodeId| {
                present
                    .iter()
                    .any(|old| same(before.node(old), after.node(*node)))
            };
            after.validators().iter().filter(was_present).collect()
        };

        // With every validator present. A newcomer must stand as many failures as the worst-off member does.
        let had = self.failures_to_strand(before, &before.validators(), margin)?;
        let least = had.values().copied().min().unwrap_or(0);
        self.check_liveness(after, &after.validators(), margin, |firm| {
            had.get(firm).copied().unwrap_or(least)
        })?;

        // With those that are present today.
        let had = self.failures_to_strand(before, present, margin)?;
        let owed = |firm: &str| had.get(firm).copied().unwrap_or(0);
        self.check_liveness(
            after,
            &carried_over(|old, new| old.name == new.name),
            margin,
            owed,
        )?;

        // While a node restarts with its new key or address, ledgers must go on. A firm that cannot do without that
        // node waits for it, as at any reboot. If that were refused, its quorum set would be a veto on new keys.
        let undisturbed =
            carried_over(|old, new| (old.key, &old.address) == (new.key, &new.address));
        if after.holds_a_quorum(&undisturbed) {
            return Ok(());
        }
        self.check_liveness(after, &undisturbed, 0, owed)
    }

    /// For each firm, how many other firms must fail to leave it without a quorum. Any number over `margin` is
    /// given as `margin + 1`.
    fn failures_to_strand<'a>(
        &self,
        roster: &'a Roster,
        present: &NodeSet,
        margin: usize,
    ) -> Result<BTreeMap<&'a str, usize>, OutOfTime> {
        let firms = roster.parties();
        let outages =
            analysis::halting_outages(roster.fbas(), &firms, present, margin, self.keep_going)?;
        let sizes = outages
            .iter()
            .map(|outage| outage.map_or(margin + 1, |down| firms.among(&down).len()));
        Ok(roster
            .map()
            .firms
            .iter()
            .map(|firm| firm.name.as_str())
            .zip(sizes)
            .collect())
    }

    /// `owed` says how many other firms' failures it must take, at the least, to strand each firm.
    fn check_liveness(
        &self,
        roster: &Roster,
        present: &NodeSet,
        margin: usize,
        owed: impl Fn(&str) -> usize,
    ) -> Passed {
        let outages = analysis::halting_outages(
            roster.fbas(),
            &roster.parties(),
            present,
            margin,
            self.keep_going,
        )?;
        for (index, (firm, outage)) in roster.map().firms.iter().zip(outages).enumerate() {
            let down = outage.map(|down| roster.firm_names(&down));
            if let Some(down) = down.filter(|down| down.len() < owed(&firm.name)) {
                let relied_on = roster
                    .nodes_of(index)
                    .iter()
                    .next()
                    .map(|node| roster.fbas().closure(node));
                let absent = roster.short_names(&(relied_on.unwrap_or(NodeSet::EMPTY) - *present));
                return Err(Refusal::Stranded {
                    firm: firm.name.clone(),
                    down,
                    absent,
                }
                .into());
            }
        }
        Ok(())
    }
}

/// Firms and nodes share one set of names. A firm that could give a node any name could block each admission, by taking
/// one of the newcomer's while the motion is being signed.
fn check_new_name(before: &Roster, Edit { firm, change, .. }: &Edit) -> Passed {
    let Change::PutNode(Node { name, .. }) = change else {
        return Ok(());
    };
    let mut nodes = before.map().firms.iter().flat_map(|it| &it.nodes);
    if name.starts_with(&format!("{firm}-")) || nodes.any(|it| it.name == *name) {
        return Ok(());
    }
    let reason = format!("the name of a new node of {firm} must begin with `{firm}-`");
    Err(Refusal::Unusable { reason }.into())
}
