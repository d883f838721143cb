//! Checking the objects of an archive that a replay of its ledgers never reads, and that its nodes rely on all the same.

use std::collections::BTreeSet;

use trellis_ledger::snapshot::{Manifest, part_hash};
use trellis_ledger::{Hash, PublicKey};
use trellis_replica::StorageError;

use crate::archive::{Archive, ForkNotes, HEADERS, OBJECT, UNFINISHED, Volume, get, list};
use crate::restore_point::{RESTORE_POINTS, RestorePoint, SNAPSHOTS, get_part, part_name};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveFlaw {
    #[error(
        "the archive's node found a fork at ledger {0}, and nothing shows yet that the firms have kept this chain; \
         start that node on the chain that they keep"
    )]
    OpenFork(u64),
    #[error("{0} is damaged; put it back from a copy, or delete it")]
    Damaged(String),
    #[error(
        "{0} is missing, and the newest restore point of the node {1} needs it; put it back from a copy, or delete that restore point"
    )]
    Missing(String, PublicKey),
}

/// The first thing wrong.
pub fn inspect(archive: &dyn Archive) -> Result<Option<ArchiveFlaw>, StorageError> {
    if let Some(sequence) = ForkNotes::list(archive)?.open_at() {
        return Ok(Some(ArchiveFlaw::OpenFork(sequence)));
    }
    type IsSound = fn(&str, &[u8]) -> bool;
    let checks: [(_, IsSound); 4] = [
        (HEADERS, |name, bytes| {
            Volume::of(bytes).is_some_and(|it| it.name() == name)
        }),
        (SNAPSHOTS, |name, bytes| ends_in(name, part_hash(bytes))),
        (UNFINISHED, |name, bytes| ends_in(name, OBJECT.hash(bytes))),
        (RESTORE_POINTS, |name, bytes| {
            owner_of(name).is_some_and(|it| RestorePoint::signed_by(&it, bytes).is_some())
        }),
    ];
    for (folder, is_sound) in checks {
        for name in list(archive, folder)?.into_iter().filter(|it| is_ours(it)) {
            if get(archive, &name)?.is_some_and(|bytes| !is_sound(&name, &bytes)) {
                return Ok(Some(ArchiveFlaw::Damaged(name)));
            }
        }
    }
    let points = list(archive, RESTORE_POINTS)?;
    for owner in BTreeSet::from_iter(points.iter().filter_map(|it| owner_of(it))) {
        if let Some(point) = RestorePoint::newest(archive, &owner, u64::MAX)?
            && let Some(name) = first_missing(archive, &point)?
        {
            return Ok(Some(ArchiveFlaw::Missing(name, owner)));
        }
    }
    Ok(None)
}

/// Other programs leave files in folders too, such as `.DS_Store`.
fn is_ours(name: &str) -> bool {
    let mut last_part = name.chars().rev().take_while(|it| *it != '/');
    last_part.all(|it| it.is_ascii_hexdigit() || it == '-')
}

fn ends_in(name: &str, hash: Hash) -> bool {
    name.ends_with(&hash.to_string())
}

fn owner_of(restore_point: &str) -> Option<PublicKey> {
    restore_point.split('/').nth(1)?.parse().ok()
}

fn first_missing(
    archive: &dyn Archive,
    point: &RestorePoint,
) -> Result<Option<String>, StorageError> {
    let (sequence, hash) = (point.snapshot.header.sequence, point.snapshot.manifest);
    let manifest = get_part(archive, sequence, hash)?;
    let Some(Manifest { pieces, chunks }) = manifest.and_then(|it| borsh::from_slice(&it).ok())
    else {
        return Ok(Some(part_name(sequence, hash)));
    };
    let parts = pieces.into_iter().chain(chunks.iter().map(|it| it.hash));
    let volumes = point.gaps.pruned().iter().map(Volume::name);
    let mut needed = parts.map(|it| part_name(sequence, it)).chain(volumes);
    let mut held = Volume::list_names(archive)?;
    held.extend(list(archive, SNAPSHOTS)?);
    Ok(needed.find(|it| !held.contains(it)))
}
