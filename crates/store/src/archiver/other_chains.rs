//! Setting aside what an archive holds of a chain that its node has given up, so that readers find only one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use trellis_replica::{History, StorageError};

use crate::archive::{Abandoned, Archive, Bundle, BundleId, FOLDER_LEDGERS};
use crate::gaps::Gap;

/// Makes the archive's readers get `ledgers`, which are in the bundle `ours`, as `history` has them. `listed` are the
/// bundles near them.
pub(super) fn set_others_aside(
    archive: &dyn Archive,
    history: &dyn History,
    ours: &BundleId,
    ledgers: RangeInclusive<u64>,
    listed: &[BundleId],
) -> Result<(), StorageError> {
    let mut abandoned = Abandoned::list(archive)?;
    abandoned.set(archive, ours, false)?;
    for id in listed.iter().filter(|id| *id != ours) {
        // Its headers are linked, so one that is ours vouches for all before it. Later ones get their turn.
        let sequence = id.last.min(*ledgers.end());
        if sequence >= id.first.max(*ledgers.start())
            && !abandoned.contains(id)
            && let Some(bundle) = at_odds(archive, history, *id, sequence)?
        {
            set_aside(archive, &mut abandoned, &bundle, sequence)?;
        }
    }
    keep_shared_ledgers(archive, history, *ledgers.start(), listed, &abandoned)
}

/// Compares the archive with the newest of `ledgers` that it has, and sets aside all that is of another chain. This need not wait
/// until the node has archived the ledgers that both chains share. Returns whether the archive ends before the last of `ledgers`.
pub(super) fn compare_newest(
    archive: &dyn Archive,
    history: &dyn History,
    ledgers: RangeInclusive<u64>,
) -> Result<bool, StorageError> {
    let mut abandoned = Abandoned::list(archive)?;
    let served_near = |sequence| -> Result<Vec<BundleId>, StorageError> {
        let mut listed = BundleId::list_near(archive, sequence)?;
        listed.retain(|id| !abandoned.contains(id) && id.first <= sequence);
        Ok(listed)
    };
    let (mut near, mut newest) = (Some(*ledgers.end()), None);
    while let (Some(sequence), None) = (near.filter(|it| ledgers.contains(it)), newest) {
        newest = served_near(sequence)?
            .iter()
            .map(|id| id.last.min(sequence))
            .max();
        near = (sequence - sequence % FOLDER_LEDGERS).checked_sub(1);
    }
    let (mut next, mut earliest) = (newest, None);
    while let Some(sequence) = next.take().filter(|it| ledgers.contains(it)) {
        for id in served_near(sequence)?
            .into_iter()
            .filter(|id| id.contains(sequence))
        {
            if let Some(bundle) = at_odds(archive, history, id, sequence)? {
                (next, earliest) = (id.first.checked_sub(1), Some((bundle, sequence)));
            }
        }
    }
    if let Some((bundle, sequence)) = earliest {
        set_aside(archive, &mut abandoned, &bundle, sequence)?;
    }
    Ok(newest < Some(*ledgers.end()))
}

/// The bundle, if it is sound and its ledger `sequence` is not the node's.
fn at_odds(
    archive: &dyn Archive,
    history: &dyn History,
    id: BundleId,
    sequence: u64,
) -> Result<Option<Bundle>, StorageError> {
    let Some(header) = history.header(sequence)? else {
        return Ok(None);
    };
    let differs = |bundle: &Bundle| {
        bundle
            .entry(sequence)
            .is_some_and(|it| it.ledger.header != header)
    };
    Ok(Bundle::get(archive, id)?.filter(differs))
}

fn set_aside(
    archive: &dyn Archive,
    abandoned: &mut Abandoned,
    bundle: &Bundle,
    sequence: u64,
) -> Result<(), StorageError> {
    tracing::warn!(
        "{} in the archive is of another chain than this node's. It is set aside, with all that follow from it",
        bundle.id.name()
    );
    // The first goes last, so that a node which is interrupted finds them all again.
    let chain = with_descendants(archive, bundle, sequence)?;
    (chain.iter().rev()).try_for_each(|id| abandoned.set(archive, id, true))
}

/// A node that lacks the ledgers of `gap` cannot tell where in it two chains part. So if the archive has the last of them,
/// but readers would not get the node's own, it must fetch more: back to the ledger that this returns.
pub(super) fn first_to_replace(
    archive: &dyn Archive,
    gap: &Gap,
) -> Result<Option<u64>, StorageError> {
    let abandoned = Abandoned::list(archive)?;
    let (mut first, mut is_ours_served, mut is_other_served) = (None, false, false);
    for id in BundleId::list_near(archive, gap.last)? {
        if id.contains(gap.last)
            && let Some(bundle) = Bundle::get(archive, id)?
        {
            let entry = bundle.entry(gap.last);
            let is_ours = entry.is_some_and(|it| it.ledger.header.hash() == gap.last_hash);
            is_ours_served |= is_ours && !abandoned.contains(&id);
            is_other_served |= !is_ours && !abandoned.contains(&id);
            first.get_or_insert(id.first.max(gap.first));
        }
    }
    Ok(first.filter(|_| is_other_served || !is_ours_served))
}

/// A bundle that is set aside may begin before the chains part. The node need not have those ledgers, so any before its
/// `first` that readers would now lack get a bundle of their own.
fn keep_shared_ledgers(
    archive: &dyn Archive,
    history: &dyn History,
    first: u64,
    listed: &[BundleId],
    abandoned: &Abandoned,
) -> Result<(), StorageError> {
    let (aside, served): (Vec<&BundleId>, Vec<_>) =
        listed.iter().partition(|id| abandoned.contains(id));
    let is_served = |sequence| served.iter().any(|id| id.contains(sequence));
    for id in aside.into_iter().filter(|id| id.contains(first - 1)) {
        if !(id.first..first).all(is_served)
            && let Some(header) = history.header(first)?
            && let Some(bundle) = Bundle::get(archive, *id)?
            && (bundle.entry(first - 1)).is_some_and(|it| it.ledger.header.hash() == header.parent)
        {
            let shared = (id.first..first).filter_map(|sequence| bundle.entry(sequence));
            Bundle::put(archive, &Vec::from_iter(shared.cloned()))?;
        }
    }
    Ok(())
}

/// `first`, and the bundles that have or follow its ledger `sequence`. They may reach far past the node's own tip.
fn with_descendants(
    archive: &dyn Archive,
    first: &Bundle,
    sequence: u64,
) -> Result<Vec<BundleId>, StorageError> {
    let hashes_of = |bundle: &Bundle| {
        let later = bundle.headers().filter(|it| it.sequence >= sequence);
        Vec::from_iter(later.map(|it| (it.sequence, it.hash())))
    };
    let (mut chain, mut known) = (vec![first.id], BTreeSet::from_iter(hashes_of(first)));
    for id in BundleId::list_all(archive)? {
        let reach = known.last().map_or(0, |(sequence, _)| sequence + 1);
        if id != first.id
            && id.last >= sequence
            && id.first <= reach
            && let Some(bundle) = Bundle::get(archive, id)?
            && bundle.headers().any(|it| {
                known.contains(&(it.sequence, it.hash()))
                    || known.contains(&(it.sequence.wrapping_sub(1), it.parent))
            })
        {
            known.retain(|(sequence, _)| sequence + 1 >= id.first);
            known.extend(hashes_of(&bundle));
            chain.push(id);
        }
    }
    Ok(chain)
}
