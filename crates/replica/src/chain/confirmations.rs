//! The ids of recently confirmed payments, without which a copy could not be told from a double spend.
//!
//! Ids go into one hash table after another, and each table is dropped whole. A look-up tries them in turn, at a cache
//! miss each. So a new table is sized by how many ids are remembered, which keeps them few at any rate of payments.
//!
//! At 100,000 a second there are 17 million to remember, so only a fingerprint of each is kept.

use std::collections::VecDeque;

use hashbrown::HashTable;
use trellis_ledger::{Charter, Confirmation, Domain, Hash, Header, State};

use super::limits::{IDS_PER_INDEX, INDEX_DIVISOR, REMEMBERED_MS, REMEMBERED_WINDOWS};
use crate::{Answer, History, StorageError, TryLater};

/// The payments that one ledger confirmed.
struct Page {
    sequence: u64,
    /// An upper bound, if the ledger's header is damaged too.
    close_time_ms: u64,
    /// The ledger could not be read, so the page is empty until the ledger has been repaired.
    is_damaged: bool,
    /// The number of the ledger's first output.
    first_output: u64,
    records: Vec<Record>,
}

struct Record {
    fingerprint: Fingerprint,
    /// How many outputs the ledger had made before this payment's.
    outputs_before: u32,
}

const FINGERPRINT: Domain = Domain::new("trellis/fingerprint");

/// 96 bits of an id, hashed under a secret. Among 17 million, another id has the same with a chance of about 2^-72. A
/// plain prefix would not do, since anyone could search for two payments that share one.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Fingerprint([u32; 3]);

impl Fingerprint {
    fn of(id: &Hash, salt: &Hash) -> Fingerprint {
        Fingerprint::from_hash(FINGERPRINT.hash([salt.0, id.0].as_flattened()).0)
    }

    fn of_each(confirmations: &[Confirmation], salt: &Hash) -> impl Iterator<Item = Fingerprint> {
        let salted = Vec::from_iter(confirmations.iter().map(|it| [salt.0, it.id.0]));
        let hashes = FINGERPRINT.hash_pairs(&salted);
        hashes.into_iter().map(Fingerprint::from_hash)
    }

    fn from_hash(hash: [u8; 32]) -> Fingerprint {
        let words = hash.as_chunks().0;
        Fingerprint([0, 1, 2].map(|index| u32::from_le_bytes(words[index])))
    }

    fn table_hash(self) -> u64 {
        u64::from(self.0[0]) << 32 | u64::from(self.0[1])
    }
}

/// Where some of the pages' ids are. It may outlive those pages.
struct Index {
    /// The ids, numbered in the order that they came.
    places: HashTable<u32>,
    runs: Vec<Run>,
    /// Neither this index nor an older one has a later ledger.
    last_sequence: u64,
}

/// From this place until the next run's, an index has one ledger's ids, from this position on.
struct Run {
    place: u32,
    sequence: u64,
    position: u32,
}

impl Page {
    fn damaged(sequence: u64, close_time_ms: u64) -> Page {
        Page {
            sequence,
            close_time_ms,
            is_damaged: true,
            first_output: 0,
            records: Vec::new(),
        }
    }
}

pub(super) struct RecentConfirmations {
    /// Newest first, with no ledger missing in between.
    pages: VecDeque<Page>,
    /// Newest first.
    indexes: VecDeque<Index>,
    /// Every ledger that closed after this is among the pages. `None` if every ledger is.
    complete_after_ms: Option<u64>,
    /// The ledger before the oldest page, while we have yet to read it. Only a gap in our history holds that up.
    unread: Option<u64>,
    /// Secret, so that nobody can grind ids that collide.
    salt: Hash,
}

impl RecentConfirmations {
    /// Reads back as many ledgers as a node that had never stopped would remember.
    pub fn load(
        history: &dyn History,
        state: &State,
        salt: Hash,
    ) -> Result<RecentConfirmations, StorageError> {
        let mut recent = RecentConfirmations {
            pages: VecDeque::new(),
            indexes: VecDeque::new(),
            complete_after_ms: None,
            unread: Some(state.tip().sequence),
            salt,
        };
        recent.read_back(history, state)?;
        Ok(recent)
    }

    /// Adds older pages, until they are stale or a snapshot has skipped their ledger.
    fn read_back(&mut self, history: &dyn History, state: &State) -> Result<(), StorageError> {
        let (charter, gaps) = (&history.genesis().charter, history.gaps());
        while let Some(sequence) = self.unread.take() {
            if sequence == 0 {
                self.complete_after_ms = None;
                break;
            }
            let latest_ms = (self.pages.back()).map_or(state.tip().close_time_ms, |later| {
                later.close_time_ms.saturating_sub(1)
            });
            let header = history.header_at_hand(sequence)?;
            let close_time_ms = header.map_or(latest_ms, |header| header.close_time_ms);
            self.complete_after_ms = Some(close_time_ms);
            if self.is_stale(close_time_ms, charter) {
                break;
            }
            if gaps.iter().any(|gap| gap.contains(&sequence)) {
                self.unread = Some(sequence);
                break;
            }
            let page = self.read_page(history, state, sequence)?;
            self.pages
                .push_back(page.unwrap_or_else(|| Page::damaged(sequence, close_time_ms)));
            self.unread = Some(sequence - 1);
        }
        Ok(())
    }

    /// Reads the ledgers that were damaged or skipped at the start, in case they have been fetched since.
    pub fn read_fetched(
        &mut self,
        history: &dyn History,
        state: &State,
    ) -> Result<(), StorageError> {
        self.read_back(history, state)?;
        for index in 0..self.pages.len() {
            if self.pages[index].is_damaged
                && let Some(page) = self.read_page(history, state, self.pages[index].sequence)?
            {
                self.pages[index] = page;
            }
        }
        Ok(())
    }

    fn read_page(
        &mut self,
        history: &dyn History,
        state: &State,
        sequence: u64,
    ) -> Result<Option<Page>, StorageError> {
        let ledger = match history.ledger(sequence) {
            Err(StorageError::Unreachable(_)) => history.ledger_at_hand(sequence)?,
            read => read?,
        };
        Ok(ledger.map(|ledger| self.page(&ledger.header, ledger.confirmations(&state.network()))))
    }

    pub fn push(&mut self, header: &Header, confirmations: Vec<Confirmation>, charter: &Charter) {
        let page = self.page(header, confirmations);
        self.pages.push_front(page);
        while let Some(oldest_ms) = self
            .pages
            .back()
            .map(|page| page.close_time_ms)
            .filter(|at| self.is_stale(*at, charter))
        {
            self.pages.pop_back();
            (self.complete_after_ms, self.unread) = (Some(oldest_ms), None);
        }
        let oldest = self.pages.back().map_or(0, |page| page.sequence);
        while self
            .indexes
            .pop_back_if(|index| index.last_sequence < oldest)
            .is_some()
        {}
    }

    /// Whether we would know if a payment with this expiry had been confirmed.
    pub fn covers(&self, expiry_ms: u64, charter: &Charter) -> bool {
        self.complete_after_ms
            .is_none_or(|after_ms| expiry_ms.saturating_sub(charter.max_lifetime_ms) > after_ms)
    }

    /// `Confirmed`; or "try later" while a damaged or skipped ledger may hold the payment; or `None` if no recent ledger does.
    pub fn look_up(&self, id: &Hash) -> Option<Answer> {
        let fingerprint = Fingerprint::of(id, &self.salt);
        let confirmed = (self.indexes.iter()).find_map(|index| self.find(index, fingerprint));
        confirmed.or_else(|| {
            let is_lacking = self.unread.is_some() || self.pages.iter().any(|page| page.is_damaged);
            is_lacking.then_some(Answer::TryLater(TryLater::NotInSync))
        })
    }

    pub fn confirmed_after(&self, id: &Hash, sequence: u64) -> Option<Answer> {
        let fingerprint = Fingerprint::of(id, &self.salt);
        let later = self
            .indexes
            .iter()
            .take_while(|index| index.last_sequence > sequence);
        later
            .filter_map(|index| self.find(index, fingerprint))
            .find(|answer| matches!(answer, Answer::Confirmed { ledger, .. } if *ledger > sequence))
    }

    fn is_stale(&self, close_time_ms: u64, charter: &Charter) -> bool {
        self.pages
            .get((REMEMBERED_WINDOWS * charter.window()) as usize)
            .is_some_and(|later| later.close_time_ms > needed_until_ms(close_time_ms, charter))
    }

    /// Makes a page, and indexes it.
    fn page(&mut self, header: &Header, confirmations: Vec<Confirmation>) -> Page {
        let first_output = confirmations.first().map_or(0, |first| first.first_output);
        let fingerprints = Fingerprint::of_each(&confirmations, &self.salt).zip(&confirmations);
        let records = Vec::from_iter(fingerprints.map(|(fingerprint, confirmation)| Record {
            fingerprint,
            outputs_before: (confirmation.first_output - first_output) as u32,
        }));
        for (position, record) in (0..).zip(&records) {
            let index = self.index_with_room();
            let (place, sequence) = (index.places.len() as u32, header.sequence);
            if place == 0 || position == 0 {
                index.last_sequence = index.last_sequence.max(sequence);
                index.runs.push(Run {
                    place,
                    sequence,
                    position,
                });
            }
            index
                .places
                .insert_unique(record.fingerprint.table_hash(), place, |_| {
                    unreachable!("a table with room does not grow")
                });
        }
        Page {
            sequence: header.sequence,
            close_time_ms: header.close_time_ms,
            is_damaged: false,
            first_output,
            records,
        }
    }

    fn index_with_room(&mut self) -> &mut Index {
        let newest = self.indexes.front();
        if newest.is_none_or(|index| index.places.len() == index.places.capacity()) {
            let remembered: usize = self.pages.iter().map(|page| page.records.len()).sum();
            self.indexes.push_front(Index {
                places: HashTable::with_capacity(IDS_PER_INDEX.max(remembered / INDEX_DIVISOR)),
                runs: Vec::new(),
                last_sequence: newest.map_or(0, |index| index.last_sequence),
            });
        }
        &mut self.indexes[0]
    }

    fn find(&self, index: &Index, fingerprint: Fingerprint) -> Option<Answer> {
        let tip = self.pages.front()?.sequence;
        index
            .places
            .iter_hash(fingerprint.table_hash())
            .find_map(|place| {
                let run = &index.runs[index.runs.partition_point(|run| run.place <= *place) - 1];
                let page = self.pages.get(tip.checked_sub(run.sequence)? as usize)?;
                let record = page
                    .records
                    .get((run.position + place - run.place) as usize)?;
                (record.fingerprint == fingerprint).then_some(Answer::Confirmed {
                    ledger: page.sequence,
                    first_output: page.first_output + u64::from(record.outputs_before),
                })
            })
    }
}

/// Whether a node that started at `tip` might read this ledger back, to learn which payments were confirmed lately.
pub fn is_read_at_start(
    history: &dyn History,
    sequence: u64,
    tip: u64,
) -> Result<bool, StorageError> {
    let charter = &history.genesis().charter;
    let later = tip.saturating_sub(REMEMBERED_WINDOWS * charter.window());
    let headers = history.header(sequence)?.zip(history.header(later)?);
    Ok(headers.is_none_or(|(header, later)| {
        later.close_time_ms <= needed_until_ms(header.close_time_ms, charter)
    }))
}

fn needed_until_ms(close_time_ms: u64, charter: &Charter) -> u64 {
    close_time_ms
        .saturating_add(charter.max_lifetime_ms)
        .saturating_add(REMEMBERED_MS)
}
