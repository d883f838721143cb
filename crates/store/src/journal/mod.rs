//! The vote journal: two small files, overwritten in turn.
//!
//! The files are filled once when they are made, so a sync has no block to allocate and no size to record. A
//! generation begins with the whole journal and goes on with entries until its file is full.
//!
//! A torn write must be dropped, since nothing that depends on it left the node. A damaged one must not be, and on
//! the disk the two look alike. So every write is made twice, under one sync: whatever was synced outlives any one
//! bad page. If worse damage is followed by a sound write, it is detected, and the node starts with amnesia. Otherwise
//! the journal looks like an older one, which the recovery handshake must catch.
//!
//! Each generation names the node's key. Another node's journal would let this one contradict its own votes, so it is
//! refused.

mod sector;

use trellis_ledger::PublicKey;
use trellis_replica::{Journal, JournalEntry, StorageError};

use crate::disk::{Files, Handle};
use crate::{Name, OpenError};

const NAMES: [Name; 2] = [Name::Votes(0), Name::Votes(1)];

pub(crate) struct VoteJournal {
    files: [Handle; 2],
    file_bytes: u64,
    owner: PublicKey,
    journal: Journal,
    generation: u64,
    /// Which of the files holds the generation.
    current: usize,
    writes: u32,
    end: u64,
}

enum Reading {
    Whole {
        owner: PublicKey,
        journal: Box<Journal>,
    },
    /// The generation's first write was never finished, so the one before still stands.
    Unborn,
    Damaged,
}

impl VoteJournal {
    /// Whether there is a journal, or the remains of one.
    pub fn exists(files: &Files) -> Result<bool, StorageError> {
        Ok(files.list()?.iter().any(|name| NAMES.contains(name)))
    }

    /// Replaces whatever is there. Until it returns, a start finds either that, no journal, or `journal`.
    pub fn create(
        files: &Files,
        file_bytes: u64,
        owner: PublicKey,
        journal: Journal,
    ) -> Result<VoteJournal, StorageError> {
        NAMES.into_iter().try_for_each(|name| files.remove(name))?;
        files.sync_names()?;
        let pair = [files.create(NAMES[0])?, files.create(NAMES[1])?];
        let mut created = VoteJournal {
            files: pair,
            file_bytes,
            owner,
            journal,
            generation: 0,
            current: 1,
            writes: 0,
            end: 0,
        };
        created.fill()?;
        created.begin_generation()?;
        files.sync_names()?;
        Ok(created)
    }

    /// `None` if it is missing or damaged.
    pub fn open(
        files: &Files,
        file_bytes: u64,
        owner: PublicKey,
    ) -> Result<Option<VoteJournal>, OpenError> {
        let (Some(first), Some(second)) = (files.open(NAMES[0])?, files.open(NAMES[1])?) else {
            return Ok(None);
        };
        let contents = [first.read_all()?, second.read_all()?];
        if contents.iter().any(Vec::is_empty) {
            return Ok(None);
        }
        let mut generations = Vec::new();
        for (file, content) in contents.iter().enumerate() {
            let found = sector::gather(NAMES[file], content)?;
            generations.extend(
                found
                    .into_iter()
                    .map(|(generation, writes)| (generation, file, writes)),
            );
        }
        generations.sort_by_key(|(generation, ..)| *generation);
        let generation = generations.last().map_or(0, |(generation, ..)| *generation);
        for (_, current, writes) in generations.into_iter().rev() {
            let journal = match read(&writes) {
                Reading::Whole { owner: found, .. } if found != owner => {
                    return Err(OpenError::OtherNode {
                        found,
                        wanted: owner,
                    });
                }
                Reading::Whole { journal, .. } => *journal,
                Reading::Unborn => continue,
                Reading::Damaged => break,
            };
            let mut opened = VoteJournal {
                files: [first, second],
                file_bytes,
                owner,
                journal,
                generation,
                current,
                writes: 0,
                end: 0,
            };
            opened.fill()?;
            // The last write may have been found in one copy only, and is about to be relied on.
            opened.begin_generation()?;
            return Ok(Some(opened));
        }
        tracing::warn!(
            "the vote journal is damaged; this node will not sign for slots that it may have voted in"
        );
        Ok(None)
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    pub fn write(&mut self, entries: &[JournalEntry]) -> Result<(), StorageError> {
        entries
            .iter()
            .for_each(|entry| self.journal.apply(entry.clone()));
        let sectors = sector::encode(
            self.generation,
            self.writes,
            &trellis_ledger::encode(entries),
        );
        if self.end + sectors.len() as u64 > self.file_bytes {
            self.begin_generation()
        } else {
            self.append(&sectors)
        }
    }

    /// Syncs both files too: one must be durable before the other is overwritten.
    fn fill(&self) -> Result<(), StorageError> {
        for file in &self.files {
            let size = file.size()?;
            if size < self.file_bytes {
                file.write(size, &vec![0; (self.file_bytes - size) as usize])?;
            }
            file.sync()?;
        }
        Ok(())
    }

    fn begin_generation(&mut self) -> Result<(), StorageError> {
        (self.generation, self.current, self.writes, self.end) =
            (self.generation + 1, 1 - self.current, 0, 0);
        self.append(&sector::encode(
            self.generation,
            0,
            &trellis_ledger::encode(&(self.owner, &self.journal)),
        ))
    }

    fn append(&mut self, sectors: &[u8]) -> Result<(), StorageError> {
        let file = &self.files[self.current];
        file.write(self.end, sectors)?;
        file.sync()?;
        self.end += sectors.len() as u64;
        self.writes += 1;
        Ok(())
    }
}

/// A write begins only after the one before was synced, so only the last can be torn.
fn read(writes: &sector::Writes) -> Reading {
    let last = writes.keys().next_back().copied().unwrap_or(0);
    let bytes = |write| writes.get(&write).and_then(sector::Parts::join);
    let Some((owner, mut journal)) =
        bytes(0).and_then(|bytes| borsh::from_slice::<(PublicKey, Box<Journal>)>(&bytes).ok())
    else {
        return if last == 0 {
            Reading::Unborn
        } else {
            Reading::Damaged
        };
    };
    for write in 1..=last {
        match bytes(write).map(|bytes| borsh::from_slice::<Vec<JournalEntry>>(&bytes)) {
            Some(Ok(entries)) => entries.into_iter().for_each(|entry| journal.apply(entry)),
            None if write == last => {}
            _ => return Reading::Damaged,
        }
    }
    Reading::Whole { owner, journal }
}
