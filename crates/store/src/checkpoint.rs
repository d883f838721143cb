//! Checkpoints, which bound how much of the log a start must read.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, State};
use trellis_replica::StorageError;

use crate::disk::{Files, Handle};
use crate::gaps::Gaps;
use crate::log::{Index, Position};
use crate::{Name, Options};

/// The one before the newest is kept, so that damage to that does not mean a replay of all history.
const KEPT: usize = 2;
/// For each this much of an old network's state, a checkpoint waits for as many ledgers again. Otherwise writing
/// checkpoints would be most of a node's work.
const SMALL_STATE_BYTES: u64 = 16 << 20;
const STAGGER: Domain = Domain::new("trellis/checkpoint-stagger");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    /// Every later ledger, and every batch that must outlast a restart, is at or after this position.
    pub tail: Position,
    pub gaps: Gaps,
    pub state: State,
}

/// When the next checkpoint is due: at this sequence, or once this many bytes were appended to the log.
pub(crate) struct Due {
    pub sequence: u64,
    pub appended_bytes: u64,
}

impl Due {
    /// After between half an interval and a whole one, so that nodes do not all write theirs at once.
    pub fn after(options: &Options, state: &State, appended_bytes: u64) -> Due {
        let sequence = state.tip().sequence;
        let ledgers =
            options.checkpoint_ledgers * (1 + state.spent().list_bytes() / SMALL_STATE_BYTES);
        let draw = u64::from(STAGGER.hash_of(&(options.salt, sequence)).0[0]);
        let part = |interval: u64| interval - interval / 2 * draw / 256;
        Due {
            sequence: sequence + part(ledgers),
            appended_bytes: appended_bytes + part(options.checkpoint_bytes),
        }
    }
}

impl Checkpoint {
    /// The newest sound one. Damaged ones are removed.
    pub fn load(files: &Files, network: &Hash) -> Result<Option<Checkpoint>, StorageError> {
        for name in names(files)?.into_iter().rev() {
            match files.load::<Checkpoint>(name)? {
                Some(checkpoint) if checkpoint.state.network() == *network => {
                    return Ok(Some(checkpoint));
                }
                Some(_) => {
                    return Err(StorageError::Failed(format!(
                        "{name} belongs to another network"
                    )));
                }
                None => files.remove(name)?,
            }
        }
        Ok(None)
    }

    /// All the sound ones, oldest first. There are none unless a start would have one to fall back on.
    pub fn load_all(files: &Files) -> Result<Vec<Checkpoint>, StorageError> {
        let names = Some(names(files)?).filter(|names| names.len() >= KEPT);
        let loaded = names.into_iter().flatten().map(|name| files.load(name));
        loaded.filter_map(Result::transpose).collect()
    }

    /// The log must be synced as far as the state. `outputs` are the files written since the last checkpoint.
    pub fn save(
        &self,
        files: &Files,
        index: &Index,
        outputs: &[Handle],
    ) -> Result<(), StorageError> {
        outputs.iter().try_for_each(Handle::sync)?;
        index.sync()?;
        files.sync_names()?;
        files.save(Name::Checkpoint(self.state.tip().sequence), self)?;
        names(files)?
            .into_iter()
            .rev()
            .skip(KEPT)
            .try_for_each(|old| files.erase(old))
    }
}

fn names(files: &Files) -> Result<Vec<Name>, StorageError> {
    Ok(files
        .list()?
        .into_iter()
        .filter(|name| matches!(name, Name::Checkpoint(_)))
        .collect())
}
