//! Is a network still safe if some given nodes may vote twice, on top of any few parties?

use super::{KeepGoing, OutOfTime, Parties, find_small_slice, find_split};
use crate::{Fbas, NodeSet, QuorumSet};

/// Whether the quorums of any two nodes share one that is neither among the `suspects` nor of any `liars` further parties.
/// The suspects are honest, so their own quorums count too.
pub fn has_room_for(
    fbas: &Fbas,
    parties: &Parties,
    suspects: &NodeSet,
    liars: usize,
    go: KeepGoing<'_>,
) -> Result<bool, OutOfTime> {
    let sets = (fbas.nodes().iter()).map(|node| granting(fbas.quorum_set(node), suspects));
    let Some(rest) = Option::from_iter(sets).map(Fbas::new) else {
        return Ok(false);
    };
    // The search for a split writes the liars off, but one that was only put back must not be split from its past.
    Ok(
        find_small_slice(&rest, parties, liars.saturating_add(1), go)?.is_none()
            && find_split(&rest, parties, liars, go)?.is_none(),
    )
}

/// What `set` still asks for if the `granted` agree to anything, or `None` if that is nothing.
fn granting(set: &QuorumSet, granted: &NodeSet) -> Option<QuorumSet> {
    let inner = Vec::from_iter(set.inner.iter().filter_map(|it| granting(it, granted)));
    let agreeing = (set.nodes & *granted).len() + set.inner.len() - inner.len();
    (agreeing < set.threshold).then(|| QuorumSet {
        threshold: set.threshold - agreeing,
        nodes: set.nodes - *granted,
        inner,
    })
}
