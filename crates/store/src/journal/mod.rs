//! The vote journal: two small files, overwritten in turn.
//!
//! The files are filled once when they are made, so a sync has no block to allocate and no size to record. A
//! generation begins with the whole journal and goes on with entries until its file is full.
//!
//! A torn write must be dropped, since nothing that depends on it left the node. A damaged one must not be, and on
//! the disk the two look alike. So every write is made twice, under one sync: whatever was synced outlives any one
//! bad page. After worse damage, or if the files come from a backup, the journal lacks the write that its [`mark`]
//! names, and the node starts with amnesia.
//!
//! Each generation names the node's key. Another node's journal would let this one contradict its own votes, so it is
//! refused.

mod mark;
mod sector;

use borsh::BorshDeserialize;
use trellis_ledger::PublicKey;
use trellis_replica::{Journal, JournalEntry, StorageError};

use self::sector::PAGE_BYTES;
use crate::disk::{Files, Handle};
use crate::{Name, OpenError, Options};

pub(crate) use mark::{Mark, MarkFile};

const NAMES: [Name; 2] = [Name::Votes(0), Name::Votes(1)];
/// A journal that has a mark numbers its generations from here, so that it can tell a lost mark from one that it never
/// had. That needs no new field, which the program before could not read.
const FIRST_MARKED_GENERATION: u64 = 1 << 32;
/// A first journal is only this large. It is brought to its full size when it is opened.
const FIRST_JOURNAL_BYTES: u64 = 4096;

pub(crate) struct VoteJournal {
    folder: Files,
    files: [Handle; 2],
    file_bytes: u64,
    owner: PublicKey,
    journal: Journal,
    generation: u64,
    /// Which of the files holds the generation.
    current: usize,
    writes: u32,
    /// The CRC of those writes.
    check: u32,
    end: u64,
    /// Until [`VoteJournal::take_mark`].
    mark: Option<MarkFile>,
}

enum Reading {
    Whole {
        owner: PublicKey,
        journal: Box<Journal>,
        /// How many of the generation's writes are whole.
        count: u32,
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

    /// The first journal of a key that has never voted. It gets its mark when it is opened.
    pub fn found(files: &Files, owner: PublicKey) -> Result<(), StorageError> {
        VoteJournal::replace(files, FIRST_JOURNAL_BYTES, owner, Journal::default(), None).map(drop)
    }

    /// Replaces whatever is there. Until it returns, a start finds either that, no journal, or `journal`.
    pub fn create(
        files: &Files,
        options: &Options,
        journal: Journal,
    ) -> Result<VoteJournal, StorageError> {
        let (owner, mark) = (options.key.public(), open_mark(options)?);
        VoteJournal::replace(files, options.journal_bytes, owner, journal, mark)
    }

    fn replace(
        files: &Files,
        file_bytes: u64,
        owner: PublicKey,
        journal: Journal,
        mark: Option<MarkFile>,
    ) -> Result<VoteJournal, StorageError> {
        NAMES.into_iter().try_for_each(|name| files.remove(name))?;
        files.sync_names()?;
        let pair = [files.create(NAMES[0])?, files.create(NAMES[1])?];
        let mut created = VoteJournal {
            folder: files.clone(),
            files: pair,
            file_bytes,
            owner,
            journal,
            generation: 0,
            current: 1,
            writes: 0,
            check: 0,
            end: 0,
            mark,
        };
        created.fill()?;
        created.begin_generation()?;
        files.sync_names()?;
        Ok(created)
    }

    /// `None` if it is missing or damaged. One that is behind its mark comes with amnesia.
    pub fn open(files: &Files, options: &Options) -> Result<Option<VoteJournal>, OpenError> {
        let (Some(first), Some(second)) = (files.open(NAMES[0])?, files.open(NAMES[1])?) else {
            return Ok(None);
        };
        let mut bad_pages = 0;
        let contents = [
            read_pages(&first, &mut bad_pages)?,
            read_pages(&second, &mut bad_pages)?,
        ];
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
        let newest = generations.last().map_or(0, |(generation, ..)| *generation);
        for (generation, current, writes) in generations.iter().rev() {
            let (journal, count) = match read(writes) {
                Reading::Whole { owner, .. } if owner != options.key.public() => {
                    return Err(OpenError::OtherNode {
                        found: owner,
                        wanted: options.key.public(),
                    });
                }
                Reading::Whole { journal, count, .. } => (*journal, count),
                Reading::Unborn => continue,
                Reading::Damaged => break,
            };
            let mark = open_mark(options)?;
            let is_current = match mark.as_ref().map(MarkFile::newest) {
                // Two journals that were begun after a loss of both disks start alike. So one that has gone on to a
                // fence must have been marked for that.
                Some(Some(mark)) => holds(&generations, mark) && (journal.amnesia || !mark.amnesia),
                Some(None) if newest >= FIRST_MARKED_GENERATION => false,
                // Nothing says how far it had come, and two pages can hold both copies of a write.
                _ => bad_pages < 2,
            };
            let mut opened = VoteJournal {
                folder: files.clone(),
                files: [first, second],
                file_bytes: options.journal_bytes,
                owner: options.key.public(),
                journal,
                generation: *generation,
                current: *current,
                writes: count,
                check: check_of(writes, count - 1).unwrap_or(0),
                end: 0,
                mark,
            };
            opened.resume(is_current, newest)?;
            return Ok(Some(opened));
        }
        tracing::warn!(
            "the vote journal is damaged; this node will not sign for slots that it may have voted in"
        );
        Ok(None)
    }

    /// Goes on in a generation after `newest`, since the last write may have been found in one copy only.
    fn resume(&mut self, is_current: bool, newest: u64) -> Result<(), StorageError> {
        self.fill()?;
        if is_current {
            // The marked write may be in the file that is about to be overwritten.
            self.mark_last_write()?;
        } else {
            tracing::warn!(
                "the vote journal does not match the vote mark, so one of them is old, damaged or lost; this node will \
                 not sign for slots that it may have voted in"
            );
            self.journal.apply(JournalEntry::Amnesia);
        }
        self.generation = newest;
        self.begin_generation()
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// From now on the caller marks the writes, so that the next need not wait for that. It must mark some write of each
    /// generation before the next generation begins.
    pub fn take_mark(&mut self) -> Option<MarkFile> {
        self.mark.take()
    }

    pub fn last_write(&self) -> Mark {
        Mark {
            generation: self.generation,
            write: self.writes - 1,
            check: self.check,
            amnesia: self.journal.amnesia,
        }
    }

    pub fn write(&mut self, entries: &[JournalEntry]) -> Result<(), StorageError> {
        entries
            .iter()
            .for_each(|entry| self.journal.apply(entry.clone()));
        let bytes = trellis_ledger::encode(entries);
        if self.end + sector::encoded_length(bytes.len()) > self.file_bytes {
            self.begin_generation()
        } else {
            self.append(&bytes)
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
        if let Some(mark) = &self.mark {
            let marked = mark.newest().map_or(0, |it| it.generation);
            self.generation = self.generation.max(marked).max(FIRST_MARKED_GENERATION);
        }
        (self.generation, self.current) = (self.generation + 1, 1 - self.current);
        (self.writes, self.check, self.end) = (0, 0, 0);
        let mut bytes = trellis_ledger::encode(&(self.owner, &self.journal));
        if !self.journal.pledged.is_empty() {
            bytes.extend(trellis_ledger::encode(&(PLEDGED, &self.journal.pledged)));
        }
        bytes.extend(self.journal.loss.iter().flat_map(trellis_ledger::encode));
        self.append(&bytes)
    }

    fn append(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        let sectors = sector::encode(self.generation, self.writes, bytes);
        let file = &self.files[self.current];
        file.write(self.end, &sectors)?;
        file.sync()?;
        (self.files.iter_mut()).try_for_each(|file| self.folder.put_back_if_lost(file))?;
        self.end += sectors.len() as u64;
        self.writes += 1;
        self.check = extended(self.check, bytes);
        self.mark_last_write()
    }

    /// That write must be durable.
    fn mark_last_write(&mut self) -> Result<(), StorageError> {
        let mark = self.last_write();
        self.mark.as_mut().map_or(Ok(()), |file| file.write(mark))
    }
}

fn open_mark(options: &Options) -> Result<Option<MarkFile>, StorageError> {
    let files = options.vote_mark.clone().map(Files);
    files.as_ref().map(MarkFile::open).transpose()
}

/// The whole file, with zeros for each page that cannot be read. Those are added to `bad_pages`.
fn read_pages(file: &Handle, bad_pages: &mut usize) -> Result<Vec<u8>, StorageError> {
    // After a failed sync the cache shows a write that the disk lacks, and the mark must never name that.
    file.drop_from_cache();
    let mut content = vec![0; file.size()? as usize];
    if !file.read(0, &mut content)? {
        for (offset, page) in (0..)
            .step_by(PAGE_BYTES)
            .zip(content.chunks_mut(PAGE_BYTES))
        {
            if !file.read(offset, page)? {
                page.fill(0);
                *bad_pages += 1;
            }
        }
    }
    Ok(content)
}

/// Whether the marked write is there, with all before it in its generation.
fn holds(generations: &[(u64, usize, sector::Writes)], mark: Mark) -> bool {
    generations.iter().any(|(generation, _, writes)| {
        *generation == mark.generation && check_of(writes, mark.write) == Some(mark.check)
    })
}

/// The CRC of the writes up to `last`, if all are whole.
fn check_of(writes: &sector::Writes, last: u32) -> Option<u32> {
    (0..=last).try_fold(0, |check, write| {
        Some(extended(check, &writes.get(&write)?.join()?))
    })
}

fn extended(check: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(check);
    hasher.update(bytes);
    hasher.finalize()
}

/// In a generation's first write, the pledges come after this byte. The loss, which may follow, begins with 0 or 1.
const PLEDGED: u8 = 2;

fn decode_first(mut bytes: &[u8]) -> Option<(PublicKey, Box<Journal>)> {
    let (owner, mut journal) = <(PublicKey, Box<Journal>)>::deserialize(&mut bytes).ok()?;
    if bytes.first() == Some(&PLEDGED) {
        (_, journal.pledged) = <(u8, _)>::deserialize(&mut bytes).ok()?;
    }
    if !bytes.is_empty() {
        journal.loss = Some(borsh::from_slice(bytes).ok()?);
    }
    Some((owner, journal))
}

/// A write begins only after the one before was synced, so only the last can be torn.
fn read(writes: &sector::Writes) -> Reading {
    let last = writes.keys().next_back().copied().unwrap_or(0);
    let bytes = |write| writes.get(&write).and_then(sector::Parts::join);
    let Some((owner, mut journal)) = bytes(0).and_then(|bytes| decode_first(&bytes)) else {
        return if last == 0 {
            Reading::Unborn
        } else {
            Reading::Damaged
        };
    };
    let mut count = last + 1;
    for write in 1..=last {
        match bytes(write).map(|bytes| borsh::from_slice::<Vec<JournalEntry>>(&bytes)) {
            Some(Ok(entries)) => entries.into_iter().for_each(|entry| journal.apply(entry)),
            None if write == last => count = last,
            _ => return Reading::Damaged,
        }
    }
    Reading::Whole {
        owner,
        journal,
        count,
    }
}
