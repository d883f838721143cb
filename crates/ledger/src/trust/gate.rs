//! The gate: may this edit take effect?
//!
//! Every validator asks before it endorses, and `trellis trust plan` asks beforehand. The answer depends on nothing
//! but the arguments, and running out of time is never a yes.

use trellis_quorum::analysis::{self, KeepGoing, OutOfTime};
use trellis_quorum::{NodeId, NodeSet};

use super::{Change, Edit, Node, Refusal, Roster, TrustSet};
use crate::Charter;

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

#[derive(Clone, Copy)]
pub struct Gate<'a> {
    pub charter: &'a Charter,
    pub keep_going: KeepGoing<'a>,
}

impl Gate<'_> {
    /// Judges a network's first map, in which every firm must have the full liveness margin.
    pub fn judge_genesis(&self, roster: &Roster) -> Verdict {
        let margin = self.charter.liveness_margin as usize;
        let checks = || {
            self.check_safety(roster)?;
            self.check_liveness(roster, &roster.validators(), margin, |_| margin + 1)
        };
        checks().err().unwrap_or(Verdict::Endorse)
    }

    /// Judges `edit` under the map of `before`, whose nodes in `present` are taking part now.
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
            self.check_safety(&after)?;
            self.check_no_firm_takes_over(before, &after)?;
            self.check_nobody_is_worse_off(before, &after, edit, present)
        };
        checks().err().unwrap_or(Verdict::Endorse)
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
            let change = Change::Trust(TrustSet {
                need,
                ..asked.clone()
            });
            match self.judge(
                before,
                &Edit {
                    change,
                    ..edit.clone()
                },
                present,
            ) {
                Verdict::Endorse => return Ok(Some(need)),
                Verdict::Unknown => return Err(OutOfTime),
                Verdict::Refuse(_) => {}
            }
        }
        Ok(None)
    }

    fn check_safety(&self, roster: &Roster) -> Passed {
        let (firms, margin) = (roster.parties(), self.charter.safety_margin as usize);
        if let Some(split) = analysis::find_split(roster.fbas(), &firms, margin, self.keep_going)? {
            let sides = split.sides.map(|side| roster.names(&side));
            return Err(Refusal::Split {
                liars: roster.firm_names(&split.liars),
                sides,
            }
            .into());
        }
        self.quorum_within(roster, margin)?
            .map_or(Ok(()), |firms| Err(Refusal::Capture { firms }.into()))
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

    /// Every firm keeps what it had of the liveness margin, and one that picks a quorum set gets all of it. Asking
    /// for no more than that lets a firm replace a dead validator while the network is short of its margin.
    fn check_nobody_is_worse_off(
        &self,
        before: &Roster,
        after: &Roster,
        edit: &Edit,
        present: &NodeSet,
    ) -> Passed {
        let margin = self.charter.liveness_margin as usize;
        let carried_over = |same: fn(&Node, &Node) -> bool| -> NodeSet {
            let was_present = |node: &NodeId| {
                present
                    .iter()
                    .any(|old| same(before.node(old), after.node(*node)))
            };
            after.validators().iter().filter(was_present).collect()
        };
        // As the map is meant to run; as it runs today; and while a node restarts with its new key or address.
        let views = [
            (before.validators(), after.validators(), margin, margin + 1),
            (
                *present,
                carried_over(|old, new| old.name == new.name),
                margin,
                0,
            ),
            (
                *present,
                carried_over(|old, new| (old.key, &old.address) == (new.key, &new.address)),
                0,
                0,
            ),
        ];
        for (present_before, present_after, margin, owed_to_newcomer) in views {
            let (fbas, firms) = (before.fbas(), before.parties());
            let outages =
                analysis::halting_outages(fbas, &firms, &present_before, margin, self.keep_going)?;
            let owed =
                |name: &str| match before.map().firms.iter().position(|firm| firm.name == name) {
                    Some(_) if name == edit.firm && matches!(edit.change, Change::Trust(_)) => {
                        margin + 1
                    }
                    Some(firm) => outages[firm].map_or(margin + 1, |down| firms.among(&down).len()),
                    None => owed_to_newcomer,
                };
            self.check_liveness(after, &present_after, margin, owed)?;
        }
        Ok(())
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
        for (firm, outage) in roster.map().firms.iter().zip(outages) {
            let down = outage.map(|down| roster.firm_names(&down));
            if let Some(down) = down.filter(|down| down.len() < owed(&firm.name)) {
                let absent = roster.names(&(roster.validators() - *present));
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
