//! What a store does about an output that it cannot read, and what it asks its peers for.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Hash, Output, State};
use trellis_replica::{History, Missing, StorageError, is_read_at_start};

use crate::gaps::Gap;
use crate::outputs::{Lacking, Reach, read_outputs, recreate};
use crate::{Name, Store};

/// How many ledgers that are lost with their headers are asked for at a time.
const MAX_LOST_RUN: usize = 1_024;
/// A search for damaged outputs reads this many at a time.
const SEARCH_RUN: usize = 16_384;
/// It ends once it has found this many damaged, or this many ledgers to fetch for them. The next search finds the rest.
const MAX_FOUND_OUTPUTS: usize = 65_536;
const MAX_FOUND_LEDGERS: usize = 256;

impl Store {
    /// Takes the output from the log instead, and puts its file right.
    pub(super) fn recreate(&mut self, number: u64) -> Result<Output, StorageError> {
        if let Some(output) = self
            .recreated
            .as_ref()
            .and_then(|recreated| recreated.get(number))
        {
            return Ok(output);
        }
        tracing::warn!("output {number} is damaged; making it again from the log");
        self.sync_log()?;
        if self.put_right(number, Reach::FolderAndArchive)?.is_some() {
            return Err(self.want(Name::WantedOutput(number), number)?);
        }
        let output = self.recreated.as_ref().and_then(|it| it.get(number));
        output.ok_or_else(|| StorageError::Damaged(format!("output {number}")))
    }

    /// Makes all the outputs of this one's ledger again, or returns what is lacking for that.
    fn put_right(&mut self, number: u64, reach: Reach) -> Result<Option<Lacking>, StorageError> {
        let outcome = match recreate(&*self.shared, reach, number) {
            Err(StorageError::Unreachable(_)) => recreate(&*self.shared, Reach::Folder, number)?,
            outcome => outcome?,
        };
        let recreated = match outcome {
            Ok(recreated) => recreated,
            Err(lacking) => return Ok(Some(lacking)),
        };
        self.close_replaced_files()?;
        let packed = self.created.write(recreated.first, &recreated.outputs)?;
        self.shared.damage.lock().segments.extend(packed);
        self.recreated = Some(recreated);
        Ok(None)
    }

    /// Tries again each output that could not be made again. Returns what is still lacking, the most pressing first.
    pub(crate) fn mend_outputs(&mut self) -> Result<Vec<Lacking>, StorageError> {
        // A node that can vote without an output does not wait for the archive on its account.
        let noted = self.shared.damage.lock().outputs.clone();
        let noted = noted.into_iter().map(|number| (number, Reach::Folder));
        let wanted = self.wanted_outputs().into_iter();
        let mut lacking = Vec::new();
        for (number, reach) in wanted.map(|it| (it, Reach::FolderAndArchive)).chain(noted) {
            if self.created.read(number)?.is_none()
                && let Some(ledger) = self.put_right(number, reach)?
            {
                lacking.push(ledger);
            } else {
                self.shared.damage.lock().outputs.remove(&number);
                self.no_longer_want(Name::WantedOutput(number))?;
            }
        }
        Ok(lacking)
    }

    /// Damage seldom takes only one output, and each that a running node lacks makes it reopen its store. So a store that
    /// opens without one looks for the others.
    pub(crate) fn want_other_damaged_outputs(&mut self, state: &State) -> Result<(), StorageError> {
        if self.wanted_outputs().is_empty() {
            return Ok(());
        }
        let mut ledgers = BTreeSet::new();
        for number in self.find_damaged_outputs(state)? {
            // One output stands for all of its ledger. A ledger that the archive has takes no reopening.
            if ledgers.len() < MAX_FOUND_LEDGERS
                && self
                    .recreated
                    .as_ref()
                    .is_none_or(|it| it.get(number).is_none())
                && let Some(Lacking { ledger }) = self.put_right(number, Reach::Folder)?
                && self.shared.catalog.bundle_of(ledger).is_none()
                && self.shared.pruned_volume(ledger).is_none()
                && ledgers.insert(ledger)
            {
                self.shared
                    .files
                    .open_or_create(Name::WantedOutput(number))?;
                self.wanted.insert(Name::WantedOutput(number));
            }
        }
        Ok(())
    }

    fn find_damaged_outputs(&self, state: &State) -> Result<Vec<u64>, StorageError> {
        let created = self.shared.genesis.output_count..state.tip().output_count;
        let (mut unspent, mut damaged) = (state.spent().unspent_in(created).peekable(), Vec::new());
        while unspent.peek().is_some() && damaged.len() < MAX_FOUND_OUTPUTS {
            let run = Vec::from_iter(unspent.by_ref().take(SEARCH_RUN));
            let read = read_outputs(&self.shared.files, self.shared.layout, &run)?;
            let lost = run.into_iter().zip(read).filter(|(_, it)| it.is_none());
            damaged.extend(lost.map(|(number, _)| number));
        }
        Ok(damaged)
    }

    fn wanted_outputs(&self) -> Vec<u64> {
        let number = |marker: &Name| match marker {
            Name::WantedOutput(number) => Some(*number),
            _ => None,
        };
        self.wanted.iter().filter_map(number).collect()
    }

    /// A node that lacks an output still replays what the others close. Once that has spent the output, it can vote again.
    pub(super) fn forget_spent_wanted_outputs(
        &mut self,
        state: &State,
    ) -> Result<(), StorageError> {
        let wanted = self.wanted_outputs().into_iter();
        (wanted.filter(|number| state.spent().is_spent(*number)))
            .try_for_each(|number| self.no_longer_want(Name::WantedOutput(number)))
    }

    pub(super) fn want_chunk_of(&mut self, number: u64) -> Result<StorageError, StorageError> {
        self.shared
            .damage
            .lock()
            .note_chunk(number / GENESIS_CHUNK_OUTPUTS);
        self.want(Name::WantedChunk(number / GENESIS_CHUNK_OUTPUTS), number)
    }

    /// Leaves a marker file, so that the next start fetches the piece before it reads the output again.
    fn want(&mut self, marker: Name, number: u64) -> Result<StorageError, StorageError> {
        self.shared.files.open_or_create(marker)?;
        self.shared.files.sync_names()?;
        self.wanted.insert(marker);
        Ok(StorageError::Damaged(format!("output {number}")))
    }

    pub(super) fn no_longer_want(&mut self, marker: Name) -> Result<(), StorageError> {
        if self.wanted.remove(&marker) {
            self.shared.files.remove(marker)
        } else {
            Ok(())
        }
    }

    pub(super) fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, StorageError> {
        let lacking = self.mend_outputs()?;
        let (mut missing, ledgers): (Vec<_>, Vec<_>) = {
            let damage = self.shared.damage.lock();
            let chunks = damage
                .chunks
                .iter()
                .take(limit)
                .copied()
                .map(Missing::Chunk);
            (
                chunks.collect(),
                damage.ledgers.iter().rev().take(limit).copied().collect(),
            )
        };
        let lost_run = self.newest_lost_run(&ledgers)?;
        if let Some(run) = lost_run.clone().filter(|_| missing.len() < limit) {
            let (first, last) = run.into_inner();
            missing.extend((self.header_hash(last)?).map(|header| Missing::Gap {
                first,
                last,
                header,
            }));
        }
        let is_alone = |it: &u64| lost_run.as_ref().is_none_or(|run| !run.contains(it));
        let ledgers = ledgers.into_iter().filter(is_alone);
        for sequence in ledgers.take(limit - missing.len()) {
            missing.extend(
                self.header_hash(sequence)?
                    .map(|header| Missing::Ledger { sequence, header }),
            );
        }
        if missing.len() < limit {
            let mut run = None;
            for Lacking { ledger } in lacking {
                run = run.or(self.run_that_leads_to(ledger)?);
            }
            missing.extend(run.map_or_else(|| self.gap_to_fill(), |run| Ok(Some(run)))?);
        }
        Ok(missing)
    }

    /// The end of the newest run of ledgers that the index has lost too. Each header is known only from the one after it, so
    /// they are fetched as a gap is. `damaged` are newest first.
    fn newest_lost_run(
        &self,
        damaged: &[u64],
    ) -> Result<Option<RangeInclusive<u64>>, StorageError> {
        let furthest = |sequences: &mut dyn Iterator<Item = u64>| {
            let mut furthest = None;
            for sequence in sequences {
                if !self.shared.has_lost_entry(sequence)? {
                    break;
                }
                furthest = Some(sequence);
            }
            Ok::<_, StorageError>(furthest)
        };
        for &sequence in damaged {
            if let Some(last) = furthest(&mut (sequence..=self.shared.tip()))? {
                // So that the next scan need not look for the end again.
                self.shared.damage.lock().ledgers.insert(last);
                if let Some(first) = furthest(&mut (1..last).rev().take(MAX_LOST_RUN - 1))? {
                    return Ok(Some(first..=last));
                }
            }
        }
        Ok(None)
    }

    /// The ledgers to fetch, newest first, if this one was skipped, or if its header is in an archive that is down.
    fn run_that_leads_to(&self, sequence: u64) -> Result<Option<Missing>, StorageError> {
        if let Some(gap) = self.shared.gaps.lock().containing(sequence) {
            return Ok(Some(part_of(gap, gap.first)));
        }
        match self.shared.pruned_volume(sequence) {
            Some(volume) if self.shared.header_at_hand(sequence)?.is_none() => {
                Ok(self.header_hash(sequence)?.map(|header| Missing::Gap {
                    first: volume.first,
                    last: sequence,
                    header,
                }))
            }
            _ => Ok(None),
        }
    }

    /// As much of the newest gap as the node is to have.
    fn gap_to_fill(&self) -> Result<Option<Missing>, StorageError> {
        let Some(gap) = self.shared.gaps.lock().all().last().cloned() else {
            return Ok(None);
        };
        let from = self.shared.options.fetch_history_from;
        if gap.last >= from && !self.shared.is_fetching_ahead_of_the_archive() {
            return Ok(Some(part_of(&gap, from)));
        }
        let is_recent = self.shared.pruned_volume(gap.last + 1).is_none()
            && is_read_at_start(&*self.shared, gap.last + 1, self.shared.tip())?;
        if is_recent {
            return Ok(Some(part_of(&gap, gap.first)));
        }
        let (wanted, gaps) = (
            *self.shared.wanted_by_archive.lock(),
            self.shared.gaps.lock(),
        );
        Ok(wanted.and_then(|first| Some(part_of(gaps.containing(first)?, first))))
    }

    /// If the next header is lost too, asking for it notes that, and so a run of them is mended from its end.
    fn header_hash(&self, sequence: u64) -> Result<Option<Hash>, StorageError> {
        if sequence == self.tip.sequence {
            return Ok(Some(self.tip.hash()));
        }
        match self.shared.header_at_hand(sequence)? {
            Some(header) => Ok(Some(header.hash())),
            None => Ok(self
                .shared
                .header_at_hand(sequence + 1)?
                .map(|next| next.parent)),
        }
    }
}

/// The ledgers of `gap` from `first` on.
fn part_of(gap: &Gap, first: u64) -> Missing {
    Missing::Gap {
        first: gap.first.max(first),
        last: gap.last,
        header: gap.last_hash,
    }
}
