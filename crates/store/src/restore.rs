//! Rebuilding a store from an archive, trusting nothing but the network's hash and the node's own key and vote journal.
//!
//! A folder with no ledgers first takes a snapshot from the node's own archive, if that has one. The ledgers after it are
//! read twice. The first pass only finds how far they are proved, so that no ledger which is not
//! ever reaches the log, even if the restore is interrupted. One that is interrupted goes on where it was.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_ledger::snapshot::Manifest;
use trellis_ledger::trust::{Edit, Follower, Restarts};
use trellis_ledger::{Hash, Header, Seal, State};
use trellis_replica::{
    History, Journal, LOOSE_BATCH_WINDOWS, Missing, Storage, StorageError, is_read_at_start,
};

use crate::archive::{Archive, ArchivedHistory, LOST, Unfinished, genesis_chunk_name, unreachable};
use crate::restore_point::{RestorePoint, get_part};
use crate::{Disk, OpenError, Opened, Options, Store, read_genesis, write_genesis};

/// Seals are checked only on changes of the map, and on this many of the last ledgers that have any.
const SEALED_CANDIDATES: usize = 1_024;
/// The log is synced, and maintenance is run, after this many ledgers.
const SYNC_LEDGERS: u64 = 64;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(
        "the archive or the data folder is of the network {0}, not of the one in the configuration"
    )]
    OtherNetwork(Hash),
    #[error("ledger {0} in the archive does not follow from the one before it; audit the archive")]
    Broken(u64),
    #[error(
        "the data folder has the ledgers up to {tip}, but the archive goes on with the restart {restart}, which is not \
         installed. Do not start the node yet: if you trust that restart, run `trellis recover install` and restore again"
    )]
    RestartNotInstalled { tip: u64, restart: Hash },
    #[error(
        "the data folder lacks ledger {0}, and a restore only adds to a folder's end. For all history, remove every file \
         in its `store` but `votes-*`, and restore again"
    )]
    NotAllHistory(u64),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[derive(Debug, PartialEq, Eq)]
pub struct Restored {
    /// The ledger that the replay went on from: a snapshot's, or the last that the folder had.
    pub replayed_from: u64,
    /// The store's last ledger now.
    pub tip: u64,
    /// The archive's. Those in between are missing, damaged, or lack a quorum's seals.
    pub archived: u64,
    /// Set if the vote journal shows that the node had closed ledgers after `tip`, up to this one at least.
    pub lost_up_to: Option<u64>,
}

/// `after_sync` is called now and then with the store, so that the caller can show progress and keep to a disk budget.
pub fn restore(
    archive: Arc<dyn Archive>,
    network: Hash,
    disk: Arc<dyn Disk>,
    options: Options,
    mut after_sync: impl FnMut(&mut Opened) -> Result<(), StorageError>,
) -> Result<Restored, RestoreError> {
    let history = ArchivedHistory::open(archive.clone())?;
    let own_genesis = read_genesis(disk.clone())?;
    let mut found = own_genesis
        .iter()
        .map(|it| it.hash())
        .chain([history.genesis().hash()]);
    if let Some(other) = found.find(|hash| *hash != network) {
        return Err(RestoreError::OtherNetwork(other));
    }
    if own_genesis.is_none() {
        write_genesis(disk.clone(), &history.genesis(), &[])?;
    }
    let (restarts, own_archive) = (options.restarts.clone(), options.archive.clone());
    let mut opened = Store::open(disk.clone(), options.clone())?;
    restore_first_outputs(&history, &mut opened.store)?;
    if opened.recovered.state.tip().sequence == 0 && fetch_newest_snapshot(&history, &mut opened)? {
        drop(opened);
        opened = Store::open(disk, options)?;
    }
    let replayed_from = opened.recovered.state.tip().sequence;
    let recovered = &opened.recovered;
    let (proved, lacking) = last_proved(
        &history,
        &restarts,
        recovered.state.clone(),
        recovered.journal.as_ref(),
    )?;
    for sequence in replayed_from + 1..=proved {
        let (store, state) = (&mut opened.store, &mut opened.recovered.state);
        let ledger = history
            .ledger(sequence)?
            .ok_or(RestoreError::Broken(sequence))?;
        let applied = state
            .replay(&ledger)
            .map_err(|_| RestoreError::Broken(sequence))?;
        store.append_ledger(&ledger, None, &applied, state)?;
        store.append_seals(sequence, &history.seals(sequence)?)?;
        copy_commits(&history, sequence, store)?;
        if sequence.is_multiple_of(SYNC_LEDGERS) || sequence == proved {
            store.sync_log()?;
            while opened.maintenance.run_one() {}
            after_sync(&mut opened)?;
        }
    }
    keep_open_slots(&*archive, own_archive.as_deref(), &history, &mut opened)?;
    if let Some(restart) = lacking {
        return Err(RestoreError::RestartNotInstalled {
            tip: proved,
            restart,
        });
    }
    let journal = opened.recovered.journal.as_ref();
    let closed = journal.and_then(|it| it.closed.keys().next_back().copied());
    Ok(Restored {
        lost_up_to: closed.filter(|it| *it > proved),
        replayed_from,
        tip: proved,
        archived: history.tip(),
    })
}

fn copy_commits(
    history: &dyn History,
    sequence: u64,
    store: &mut Store,
) -> Result<(), StorageError> {
    match &history.commits(sequence)?[..] {
        [] => Ok(()),
        commits => store.keep_commits(sequence, commits),
    }
}

fn restore_first_outputs(history: &dyn History, store: &mut Store) -> Result<(), StorageError> {
    for piece in store.missing(usize::MAX)? {
        if let Missing::Chunk(index) = piece {
            let lost = || unreachable(&genesis_chunk_name(index), LOST);
            store.mend_chunk(index, &history.genesis_chunk(index)?.ok_or_else(lost)?)?;
        }
    }
    Ok(())
}

/// Returns whether the store has one to install. The ledgers before it stay in the node's own archive.
fn fetch_newest_snapshot(
    history: &ArchivedHistory,
    opened: &mut Opened,
) -> Result<bool, StorageError> {
    let (options, mut end) = (opened.store.shared.options.clone(), u64::MAX);
    let Some((archive, archiver)) = options.archive.as_deref().zip(opened.archiver.as_mut()) else {
        return Ok(false);
    };
    // The firm may have lost its own archive too, and be restoring from another's.
    let newest = |end| {
        RestorePoint::newest(archive, &options.key.public(), end).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot look for a snapshot in this node's own archive; replaying from the genesis");
            None
        })
    };
    while let Some(point) = newest(end) {
        end = point.snapshot.header.sequence;
        if history.header(end)?.as_ref() != Some(&point.snapshot.header) {
            continue;
        }
        archiver.identify()?;
        match fetch_snapshot(archive, point, history, &mut opened.store) {
            Err(StorageError::Damaged(what)) => {
                tracing::warn!("{what} is missing or damaged in the archive")
            }
            Ok(false) => {}
            outcome => return outcome,
        }
    }
    Ok(false)
}

/// False if the snapshot lies behind a restart that is not installed. A replay stops at that restart, and names it.
fn fetch_snapshot(
    archive: &dyn Archive,
    RestorePoint { snapshot, gaps }: RestorePoint,
    history: &ArchivedHistory,
    store: &mut Store,
) -> Result<bool, StorageError> {
    let sequence = snapshot.header.sequence;
    let lost = || StorageError::Damaged(format!("a part of the snapshot of ledger {sequence}"));
    let part = |hash| get_part(archive, sequence, hash)?.ok_or_else(lost);
    let manifest: Manifest = borsh::from_slice(&part(snapshot.manifest)?).map_err(|_| lost())?;
    let mut contents = Vec::new();
    for hash in &manifest.pieces {
        contents.extend(part(*hash)?);
    }
    let state = borsh::from_slice::<State>(&contents).ok();
    let state = state
        .filter(|it| it.network() == history.genesis().hash())
        .ok_or_else(lost)?;
    let enacted = state.map_changes().iter().map(|(_, edit)| edit);
    let pending = state.governance().pending().into_iter().map(|it| &*it.edit);
    if !(enacted.chain(pending)).all(|edit| store.shared.options.restarts.allow(edit)) {
        return Ok(false);
    }
    for index in store.begin_snapshot(&state, &manifest)? {
        store.keep_snapshot_chunk(index, &part(manifest.chunks[index as usize].hash)?)?;
    }
    // Whoever comes from an old trust map needs these, also while the archive is down.
    for (header, _) in state.map_changes().iter() {
        store.append_seals(header.sequence, &history.seals_on(header)?)?;
        copy_commits(history, header.sequence, store)?;
    }
    copy_recent_ledgers(history, &snapshot.header, store)?;
    store.commit_staging(&contents, &manifest, Some(gaps))?;
    Ok(true)
}

/// A start reads the last few minutes' ledgers, and must not need the archive for them, wherever the restore has stopped.
/// So those up to `last` go into the log before its snapshot counts. Peers must send any that the archive lacks.
fn copy_recent_ledgers(
    history: &ArchivedHistory,
    last: &Header,
    store: &mut Store,
) -> Result<(), StorageError> {
    let mut hash = last.hash();
    for sequence in (1..=last.sequence).rev() {
        let ledger = history.ledger(sequence)?;
        let Some(ledger) = ledger.filter(|it| it.header.hash() == hash) else {
            break;
        };
        let entry = store.write_ledger(&ledger, None);
        store.unsynced.ledgers.push(entry);
        store.append_seals(sequence, &history.seals_on(&ledger.header)?)?;
        if !is_read_at_start(history, sequence, last.sequence)? {
            break;
        }
        hash = ledger.header.parent;
    }
    Ok(())
}

struct Candidate {
    header: Header,
    seals: Vec<Seal>,
}

/// The last ledger after `state` that a quorum has sealed, or that our journal says we closed. Beside it is the id of a
/// restart that the archive goes on with, if that is none of `restarts`.
fn last_proved(
    history: &dyn History,
    restarts: &Restarts,
    mut state: State,
    journal: Option<&Journal>,
) -> Result<(u64, Option<Hash>), RestoreError> {
    let (mut reader, mut proved) = (Follower::at(&state, restarts), state.tip().sequence);
    let (mut candidates, mut lacking) = (VecDeque::new(), None);
    while let Some(ledger) = history.ledger(state.tip().sequence + 1)? {
        lacking = restarts.lacking_for(&state, &ledger.batches).map(Edit::id);
        if lacking.is_some() {
            break;
        }
        let sequence = ledger.header.sequence;
        state
            .replay(&ledger)
            .map_err(|_| RestoreError::Broken(sequence))?;
        let candidate = Candidate {
            seals: history.seals(sequence)?,
            header: ledger.header,
        };
        let changes_map = candidate.header.trust_map != reader.roster.hash();
        let is_ours = journal.is_some_and(|it| it.closed.get(&sequence) == Some(&candidate.header));
        let Candidate { header, seals } = &candidate;
        if is_ours || changes_map && reader.is_proved(header, seals, &history.commits(sequence)?) {
            (reader, proved) = (Follower::at(&state, restarts), sequence);
            candidates.clear();
        } else if changes_map {
            // Seals under a map that is not proved would prove nothing.
            break;
        } else if !candidate.seals.is_empty() {
            candidates.push_front(candidate);
            candidates.truncate(SEALED_CANDIDATES);
        }
    }
    let sealed = candidates
        .iter()
        .find(|it| reader.is_convinced_by(&it.header, &it.seals));
    Ok((sealed.map_or(proved, |it| it.header.sequence), lacking))
}

/// Gives the store the proposals and batches of the slots after its tip, so that the network can agree on those again.
/// `archive` may be of a node that never got the body of a value that this one voted for, which only `own_archive` then has.
fn keep_open_slots(
    archive: &dyn Archive,
    own_archive: Option<&dyn Archive>,
    history: &dyn History,
    opened: &mut Opened,
) -> Result<(), StorageError> {
    let (store, state) = (&mut opened.store, &opened.recovered.state);
    let tip = state.tip().sequence;
    let least_tip = tip.saturating_sub(state.window());
    let mut open = Unfinished::get_since(archive, least_tip)?;
    match own_archive.map(|own| Unfinished::get_since(own, least_tip)) {
        Some(Ok(own)) => {
            open.proposals.extend(own.proposals);
            open.batches.extend(own.batches);
        }
        Some(Err(error)) => {
            tracing::warn!(%error, "cannot read the open slots in this node's own archive")
        }
        None => {}
    }
    for sequence in tip + 1..=tip + 2 * state.window() {
        if let Some(ledger) = history.ledger(sequence)? {
            open.proposals.push(ledger.proposal);
            open.batches.extend(ledger.batches);
        }
    }
    for batch in open
        .batches
        .iter()
        .filter(|it| it.is_signed_by_its_author(&state.network()))
    {
        store.keep_batch(batch)?;
    }
    // The log is not pruned past a proposal until its slot closes, and anyone can sign one for a slot that never will.
    // Nothing is lost by this bound, since the batches of a later slot would be dropped before it closed.
    let near = tip + 1..=tip + LOOSE_BATCH_WINDOWS * state.window();
    for proposal in &open.proposals {
        if near.contains(&proposal.value.sequence)
            && proposal.is_whole()
            && proposal.value.is_signed()
        {
            store.keep_proposal(proposal)?;
        }
    }
    store.sync_log()
}
