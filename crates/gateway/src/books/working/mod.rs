//! The **working set:** the rows that are in use, in memory, as the last proven ledger has left them.
//!
//! The ledger is the books' write-ahead log, so an answer need not wait until its rows are in the database. Ledgers are posted
//! here, and [saved](super::saving) behind. All of it may be lost at any time, and those ledgers are then posted again.

mod fetched;
mod holders;
mod phones;
mod state;
mod trail;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::timeout;
use trellis_books::rows::{Address, Head};
use trellis_books::{Books as Rows, Extract, Posted, RowsNeeded, Stop, post};
use trellis_ledger::Hash;

use self::fetched::Fetched;
pub use self::phones::Phones;
use self::state::attempt;
pub use self::state::{Lag, State, Unsaved};
use super::details;
use super::loading::{read_head, with_rows};
use super::memory::Trust;
use super::news::LatestNews;
use crate::database::{Database, DatabaseError, Needed, Patience, Result, Session};

/// A thread that has waited this long for the working set hands its other tasks to another, since a posting may have it.
const SHORT_WAIT: Duration = Duration::from_micros(500);

pub struct WorkingSet {
    database: Database,
    /// Never held during I/O. An async lock would stay idle while its next holder queues behind thousands of woken orders.
    state: Mutex<State>,
    /// A reader whose [`Phones`] were outdated once holds up postings, or an import could keep it from ever ending.
    postings: RwLock<()>,
    head: watch::Sender<Arc<Head>>,
    lag: watch::Sender<Lag>,
    era: AtomicU64,
    pub news: LatestNews,
}

impl WorkingSet {
    pub fn new(database: &Database, head: Arc<Head>) -> WorkingSet {
        WorkingSet {
            database: database.as_saved(),
            state: State::new(0, head.clone()).into(),
            postings: RwLock::default(),
            head: watch::Sender::new(head),
            lag: watch::Sender::default(),
            era: AtomicU64::new(0),
            news: LatestNews::default(),
        }
    }

    pub fn head(&self) -> Arc<Head> {
        self.head.borrow().clone()
    }

    /// It rises at each posted erasure, and whenever memory starts again. It does so before the head moves.
    pub fn era(&self) -> u64 {
        self.era.load(Ordering::SeqCst)
    }

    pub fn heads(&self) -> watch::Receiver<Arc<Head>> {
        self.head.subscribe()
    }

    pub fn lag(&self) -> Lag {
        *self.lag.borrow()
    }

    pub async fn until(&self, holds: impl FnMut(&Lag) -> bool) {
        let _ = self.lag.subscribe().wait_for(holds).await;
    }

    /// Returns once all that is posted now has been saved, or forgotten.
    pub async fn saved(&self) {
        let posted = self.lag().posted;
        self.until(|lag| lag.saved >= posted).await;
    }

    pub async fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let soon = self.state.try_lock_for(SHORT_WAIT);
        let mut state = soon.unwrap_or_else(|| block_in_place(|| self.state.lock()));
        let outcome = change(&mut state);
        if let Some(unused) = state.evict() {
            spawn_blocking(move || drop(unused));
        }
        self.era.store(state.era, Ordering::SeqCst);
        if !Arc::ptr_eq(&self.head(), &state.head) {
            self.head.send_replace(state.head.clone());
        }
        if self.lag() != state.lag {
            self.lag.send_replace(state.lag);
        }
        outcome
    }

    /// The newest head, even if that is behind, and a read of the database that is no newer.
    pub async fn newest(&self) -> Result<(Arc<Head>, Session)> {
        let saved = self.lag().saved;
        let mut session = self.database.even_if_behind().rows().await?;
        let head = read_head(&mut session).await?;
        let own = self.change(|it| it.meet(saved, &head).map(|_| it.head.clone()));
        Ok((own.await.unwrap_or_else(|| head.into()), session))
    }

    /// The last ledger from which any gateway on the database may have answered. Memory may not have it yet, but has all that
    /// is saved.
    pub async fn promised(&self) -> Result<u64> {
        let (saved, freshness) = (self.lag().saved, self.database.freshness());
        let mut session = self.database.rows_at_once().await?;
        if !matches!(freshness.needed(), Needed::Ledger(it) if it <= self.head().last.sequence) {
            let head = read_head(&mut session).await?;
            self.change(|state| state.meet(saved, &head)).await;
        }
        Ok(freshness.promised())
    }

    /// The same, once memory has it.
    pub async fn catch_up(&self) -> Result<u64> {
        let (patience, mut heads, mut first) = (Patience::new(), self.heads(), None);
        loop {
            let promised = match self.promised().await {
                Err(DatabaseError::Behind) => None,
                promised => Some(*first.get_or_insert(promised?)),
            };
            let last = heads.borrow_and_update().last.sequence;
            match promised {
                Some(promised) if promised <= last => return Ok(promised),
                _ => _ = timeout(patience.next_pause()?, heads.changed()).await,
            }
        }
    }

    /// Runs `rules` on what memory has, unless that is from before the ledger `at_least`. It fetches nothing.
    pub async fn glance(&self, at_least: u64, mut rules: impl FnMut(&mut Rows)) {
        let rules = |rows: &mut Rows| {
            if rows.head.last.sequence >= at_least {
                rules(rows);
            }
            Ok(())
        };
        let _ = self
            .change(|state| Phones::default().attempt(state, rules))
            .await;
    }

    /// Runs `rules` again until they have all their rows, as one ledger from `at_least` on has left them.
    pub async fn read<T>(
        &self,
        at_least: u64,
        phones: &mut Phones,
        mut rules: impl FnMut(&mut Rows) -> std::result::Result<T, RowsNeeded>,
    ) -> Result<T> {
        let mut rules = |rows: &mut Rows| match rows.head.last.sequence >= at_least {
            true => rules(rows).map(Ok),
            false => Ok(Err(DatabaseError::Behind)),
        };
        let (mut held, mut fetched) = (None, None::<Fetched>);
        loop {
            let run = self.change(|state| {
                let fits = fetched
                    .take()
                    .is_none_or(|it| phones.lend(state, |state| it.give_to(state)));
                fits.then(|| phones.attempt(state, &mut rules))
            });
            let wanted = match run.await {
                Some(Ok(found)) => return found,
                Some(Err(wanted)) => wanted,
                None => break,
            };
            if wanted.phones.wanted().next().is_some() {
                if phones.was_outdated() && held.is_none() {
                    held = Some(self.postings.read().await);
                }
                phones.note_fetch(self.lag().posted);
            }
            fetched = Some(Fetched::from(&self.database, self.lag().saved, wanted).await?);
        }
        // A twin may go on saving ledgers before this gateway has posted them, so only a snapshot is sure to get to the end.
        let mut session = self.database.even_if_behind().rows().await?;
        let mut rows = Rows::partial(read_head(&mut session).await?);
        with_rows(&mut session, &mut rows, rules).await?
    }

    /// Posts a ledger, and returns the addresses that it adds. It does nothing unless memory stays at `last` until then.
    pub async fn post(
        &self,
        last: &Arc<Head>,
        ledger: Extract<'_>,
        trust: Option<&Trust>,
    ) -> Result<std::result::Result<Vec<Address>, Stop>> {
        let (_alone, run) = (self.postings.write().await, [ledger]);
        let mut fetched: Option<Fetched> = None;
        let (addresses, details) = loop {
            let posting = self.change(|state| {
                if let Some(fetched) = fetched.take() {
                    fetched.give_to(state);
                }
                if !Arc::ptr_eq(&state.head, last) {
                    return Ok(Ok(Default::default()));
                }
                block_in_place(|| {
                    let posted = attempt(&mut state.rows, |rows| post(rows, &run))?;
                    Ok(posted.map(|posted| self.note_posting(state, posted, trust)))
                })
            });
            match posting.await {
                Ok(Ok(posted)) => break posted,
                Ok(Err(stop)) => return Ok(Err(stop)),
                Err(wanted) => {
                    fetched = Some(Fetched::from(&self.database, self.lag().saved, wanted).await?)
                }
            }
        };
        if !details.is_empty() {
            let are_kept = details::are_all_kept(&self.database, details).await;
            self.change(|state| state.note_details(matches!(are_kept, Ok(true))))
                .await;
        }
        Ok(Ok(addresses))
    }

    /// Returns the new addresses, and the hashes of the new details.
    fn note_posting(
        &self,
        state: &mut State,
        posted: Posted,
        trust: Option<&Trust>,
    ) -> (Vec<Address>, BTreeSet<Hash>) {
        let Unsaved {
            head,
            changes,
            posted,
            ..
        } = state.note_posting(posted, trust.cloned());
        self.news.add(head, posted, changes);
        let addresses = changes.addresses.changes().filter_map(|it| it.row.cloned());
        let (addresses, details) = (addresses.collect(), details::new_in(&changes.customers));
        if !details.is_empty() {
            state.new_details = u64::MAX;
        }
        (addresses, details)
    }
}
