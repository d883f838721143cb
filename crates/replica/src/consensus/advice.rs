//! What the leaders of recent ledgers have advised: how far apart slots should be, and who should not lead them.
//!
//! Each node forms its own opinion of both, and states it when it proposes. Nodes then act on the *median* opinion of the
//! firms whose proposals became the last few ledgers. They all read that from the same ledgers, so they agree, and no
//! minority can move it outside the range of honest opinions.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::{Advice, Value};
use trellis_quorum::{NodeId, NodeSet};

use super::limits::ADVISING_LEDGERS_PER_FIRM;
use crate::context::View;

/// The values of the last ledgers, oldest first.
pub(super) struct Advisers(VecDeque<Value>);

fn advising_ledgers(view: &View) -> u64 {
    ADVISING_LEDGERS_PER_FIRM * (u64::from(view.charter().safety_margin) + 1)
}

impl Advisers {
    /// A ledger that is damaged or was skipped is left out. Until it is old, we may then differ from others about a leader.
    pub fn load(view: &View) -> Advisers {
        let first = (view.tip() + 1).saturating_sub(advising_ledgers(view) + view.window());
        let read = |sequence| view.chain.history().ledger(sequence).ok().flatten();
        let ledgers = (first.max(1)..=view.tip()).filter_map(read);
        Advisers(ledgers.map(|ledger| ledger.proposal.value).collect())
    }

    pub fn on_ledger(&mut self, view: &View, value: &Value) {
        self.0.push_back(value.clone());
        if self.0.len() as u64 > advising_ledgers(view) + view.window() {
            self.0.pop_front();
        }
    }

    /// Each firm's newest value among the ledgers up to `last`.
    fn by_firm(&self, view: &View, last: u64) -> impl Iterator<Item = &Value> {
        let (roster, voters) = (view.roster(), view.membership.federation.voters());
        let counted = (last + 1).saturating_sub(advising_ledgers(view))..=last;
        let values = self.0.iter().filter(|it| counted.contains(&it.sequence));
        let by_firm = values.filter_map(|value| {
            let proposer = roster
                .id(&value.proposer)
                .filter(|it| voters.contains(*it))?;
            Some((roster.firm_index(proposer), value))
        });
        BTreeMap::from_iter(by_firm).into_values()
    }

    /// As of the tip. Nodes whose tips differ a little get nearly the same answer, which is all that the pace needs.
    pub fn interval_ms(&self, view: &View) -> Option<u64> {
        let advised = self.by_firm(view, view.tip());
        let mut intervals = Vec::from_iter(advised.map(|it| u64::from(it.advice.interval_ms)));
        intervals.sort_unstable();
        let middle = intervals.len().checked_sub(1)? / 2;
        Some(intervals[middle])
    }

    /// The validators that most of the advising firms, and more than may be lying, would not have lead `slot`. It goes by
    /// the ledgers that every node has applied before it opens that slot.
    pub fn passed_over(&self, view: &View, slot: u64) -> NodeSet {
        // Advice names nodes by their numbers, which hold under one map only.
        let is_of_this_map = |value: &&Value| value.trust_map == view.roster().hash();
        let avoided = |value: &Value| avoided_by(&value.advice, view);
        let advised = self.by_firm(view, slot.saturating_sub(view.window()));
        let opinions = Vec::from_iter(advised.filter(is_of_this_map).map(avoided));
        let enough = (opinions.len() / 2).max(view.charter().safety_margin as usize) + 1;
        let named = opinions.iter().fold(NodeSet::EMPTY, |all, it| all | *it);
        let against = |node: &NodeId| opinions.iter().filter(|it| it.contains(*node)).count();
        named.iter().filter(|it| against(it) >= enough).collect()
    }
}

fn avoided_by(advice: &Advice, view: &View) -> NodeSet {
    let named = advice.avoid.iter().map(|number| NodeId(*number));
    let known = named.filter(|node| node.index() < view.roster().node_count());
    known.collect()
}
