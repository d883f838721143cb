//! Which faults a network's slices can take together. Workloads are written for the full network, which is taken at
//! its word; on a smaller one, what it cannot take is skipped.

use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_quorum::analysis::{Parties, find_split};
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

use super::Episode;
use crate::network::{Network, test_key};
use crate::workload::{Action, DiskFate, FULL_FIRMS};

pub(super) struct Tolerance {
    fbas: Arc<Fbas>,
    is_full_size: bool,
}

impl Tolerance {
    pub fn of(network: &Network) -> anyhow::Result<Tolerance> {
        let roster = Roster::new(network.file.to_map(test_key, |_| "localhost:1".into())?);
        Ok(Tolerance { fbas: roster.fbas().clone(), is_full_size: network.file.firms.len() >= FULL_FIRMS })
    }

    /// Why `episodes` must not all be under way at once, if they must not.
    pub fn objection(&self, episodes: &[&Episode], may_stall: bool) -> Option<&'static str> {
        let targets = |counts: fn(&Action) -> bool| -> NodeSet {
            let episodes = episodes.iter().filter(|episode| counts(&episode.action));
            episodes.flat_map(|episode| &episode.targets).map(|node| NodeId(*node as u16)).collect()
        };
        if self.is_full_size {
            None
        } else if !self.is_safe_despite(targets(may_contradict_itself)) {
            Some("with the other liars and lost disks, it could split this network")
        } else if !may_stall && !self.is_live_without(targets(may_fall_silent)) {
            Some("it would leave healthy nodes of this network without a quorum")
        } else {
            None
        }
    }

    fn is_live_without(&self, silent: NodeSet) -> bool {
        let rest = self.fbas.nodes() - silent;
        !rest.is_empty() && self.fbas.greatest_quorum(&rest, &NodeSet::EMPTY) == rest
    }

    /// Liars agree with both sides, so it is as if every quorum set needed that many fewer.
    fn is_safe_despite(&self, liars: NodeSet) -> bool {
        let remainder = |node: NodeId| match without(self.fbas.quorum_set(node), &liars) {
            _ if liars.contains(node) => QuorumSet::flat(2, [node]),
            Some(rest) => rest,
            None => QuorumSet::flat(1, [node]),
        };
        let fbas = Fbas::new(self.fbas.nodes().iter().map(remainder).collect());
        liars.is_empty() || matches!(find_split(&fbas, &Parties::each_node(&fbas), 0, &|| true), Ok(None))
    }
}

/// What `set` still needs once `liars` have agreed, or `None` if they satisfy it alone.
fn without(set: &QuorumSet, liars: &NodeSet) -> Option<QuorumSet> {
    let inner: Vec<QuorumSet> = set.inner.iter().filter_map(|inner| without(inner, liars)).collect();
    let agreed = (set.nodes & *liars).len() + set.inner.len() - inner.len();
    (set.threshold > agreed).then(|| QuorumSet { threshold: set.threshold - agreed, nodes: set.nodes - *liars, inner })
}

fn may_contradict_itself(action: &Action) -> bool {
    matches!(action, Action::Lie(_) | Action::Kill(DiskFate::Empty | DiskFate::Old { .. }))
}

fn may_fall_silent(action: &Action) -> bool {
    match action {
        Action::Kill(_) | Action::Pause | Action::Partition { .. } | Action::Lie(_) => true,
        Action::Lag { loss, .. } => *loss >= 1.0,
        Action::Trust { .. } => false,
    }
}
