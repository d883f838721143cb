//! Which faults a network's slices can take together. Workloads are written for the full network, which is taken at
//! its word; on a smaller one, and on any once edits have changed it, what it cannot take is skipped.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, EditSafety, Roster, Verdict};
use trellis_ledger::{Charter, Hash};
use trellis_quorum::analysis::{Parties, find_split, for_steps};
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

use super::{Episode, TrustRequest};
use crate::workload::{Action, DiskFate, FULL_FIRMS};
use trellis_sim::network::{Network, test_key};

/// What the safety check's search may take here. An edit that needs more is taken not to pass.
const SAFETY_CHECK_STEPS: u64 = 200_000;

#[derive(Clone)]
pub(super) struct Tolerance {
    charter: Charter,
    /// The map that the edits so far leave, if they take effect in order.
    likeliest: Arc<Roster>,
    /// Every map that may be in force and is not taken at its word.
    possible: Vec<Arc<Fbas>>,
    is_full_size: bool,
    /// The edit that led here must apply, and on this smaller network it would be refused.
    is_thwarted: bool,
}

impl Tolerance {
    pub fn of(network: &Network) -> anyhow::Result<Tolerance> {
        let likeliest = Arc::new(Roster::new(
            network.file.to_map(test_key, |_| "localhost:1".into())?,
        ));
        let is_full_size = network.file.firms.len() >= FULL_FIRMS;
        let possible = if is_full_size {
            Vec::new()
        } else {
            vec![likeliest.fbas().clone()]
        };
        Ok(Tolerance {
            charter: network.file.charter.clone(),
            likeliest,
            possible,
            is_full_size,
            is_thwarted: false,
        })
    }

    /// A schedule is made beforehand, so it cannot know which of a request's edits will win, or when. It allows for
    /// each coming first, for all coming in order, and for none having come yet.
    pub fn after(&self, request: &TrustRequest) -> Tolerance {
        let edited = |roster: &Roster, edit: &Edit| {
            let safety = EditSafety {
                charter: &self.charter,
                keep_going: &for_steps(SAFETY_CHECK_STEPS),
            };
            let passes = safety.judge(roster, edit, &roster.validators()) == Verdict::Endorse;
            edit.applied_to(roster.map())
                .ok()
                .filter(|_| passes)
                .map(|map| Arc::new(Roster::new(map)))
        };
        let mut after = Tolerance {
            is_thwarted: false,
            ..self.clone()
        };
        for (edit, _) in request.edits(Hash::default()) {
            let (first, in_order) = (
                edited(&self.likeliest, &edit),
                edited(&after.likeliest, &edit),
            );
            after.is_thwarted |=
                in_order.is_none() && request.expected.must_apply && !self.is_full_size;
            after.possible.extend(
                first
                    .iter()
                    .chain(&in_order)
                    .map(|roster| roster.fbas().clone()),
            );
            after.likeliest = in_order.unwrap_or(after.likeliest);
        }
        after.possible.dedup();
        after
    }

    /// Why `episodes` must not all be under way at once, if they must not.
    pub fn objection(&self, episodes: &[&Episode], may_stall: bool) -> Option<&'static str> {
        let targets = |counts: fn(&Action) -> bool| -> NodeSet {
            let episodes = episodes.iter().filter(|episode| counts(&episode.action));
            episodes
                .flat_map(|episode| &episode.targets)
                .map(|node| NodeId(*node as u16))
                .collect()
        };
        if self.is_thwarted {
            Some("it must apply, and this network would refuse it")
        } else if !self
            .possible
            .iter()
            .all(|fbas| is_safe_despite(fbas, targets(may_contradict_itself)))
        {
            Some("with the other liars and lost disks, it could split this network")
        } else if !may_stall
            && !self
                .possible
                .iter()
                .all(|fbas| is_live_without(fbas, targets(may_fall_silent)))
        {
            Some("it would leave healthy nodes of this network without a quorum")
        } else {
            None
        }
    }
}

fn is_live_without(fbas: &Fbas, silent: NodeSet) -> bool {
    let rest = fbas.nodes() - silent;
    !rest.is_empty() && fbas.greatest_quorum(&rest, &NodeSet::EMPTY) == rest
}

/// Liars agree with both sides, so it is as if every quorum set needed that many fewer.
fn is_safe_despite(fbas: &Fbas, liars: NodeSet) -> bool {
    let remainder = |node: NodeId| match without(fbas.quorum_set(node), &liars) {
        _ if liars.contains(node) => QuorumSet::flat(2, [node]),
        Some(rest) => rest,
        None => QuorumSet::flat(1, [node]),
    };
    let fbas = Fbas::new(fbas.nodes().iter().map(remainder).collect());
    liars.is_empty()
        || matches!(
            find_split(&fbas, &Parties::each_node(&fbas), 0, &|| true),
            Ok(None)
        )
}

/// What `set` still needs once `liars` have agreed, or `None` if they satisfy it alone.
fn without(set: &QuorumSet, liars: &NodeSet) -> Option<QuorumSet> {
    let inner: Vec<QuorumSet> = set
        .inner
        .iter()
        .filter_map(|inner| without(inner, liars))
        .collect();
    let agreed = (set.nodes & *liars).len() + set.inner.len() - inner.len();
    (set.threshold > agreed).then(|| QuorumSet {
        threshold: set.threshold - agreed,
        nodes: set.nodes - *liars,
        inner,
    })
}

fn may_contradict_itself(action: &Action) -> bool {
    matches!(
        action,
        Action::Lie(_) | Action::Kill(DiskFate::Empty | DiskFate::Old { .. })
    )
}

fn may_fall_silent(action: &Action) -> bool {
    match action {
        Action::Kill(_) | Action::Pause | Action::Partition { .. } | Action::Lie(_) => true,
        Action::Lag { loss, .. } => *loss >= 1.0,
        Action::SlowDisk { sync_ms, .. } => sync_ms.is_none(),
        Action::Starve { .. } | Action::Throttle { .. } => false,
        // An upgrade is over as soon as it begins.
        Action::Trust { .. } | Action::Upgrade | Action::Command(_) => false,
    }
}
