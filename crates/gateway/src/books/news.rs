//! The events of the last few ledgers, with the rows that they name, in memory. Their webhooks so wait for no save.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_books::records::Received;
use trellis_books::rows::{Answered, Entry, Events, Head};
use trellis_books::{Id, Posted, Tables};

use super::tables::{Stored, find};
use crate::clock::now_ms;
use crate::database::{Result, Session};

const MOST_LEDGERS: usize = 64;
/// They take about 40 MB.
const MOST_EVENTS: usize = 1 << 16;
/// Books that are catching up keep none.
const MOST_AGE_MS: u64 = 10_000;

/// One ledger's. Any row that it lacks is in the database, once that ledger is saved.
pub struct News {
    pub events: Events,
    /// The credits, by their places.
    pub entries: HashMap<u32, Entry>,
    pub answers: HashMap<Id, Answered>,
    pub received: HashMap<Id, Received>,
}

/// Consecutive ledgers, by their numbers. One without events has no news.
#[derive(Default)]
pub struct LatestNews(Mutex<VecDeque<(u64, Option<Arc<News>>)>>);

/// The news of some ledgers, by their numbers.
#[derive(Default)]
pub struct Happenings(pub(super) HashMap<u64, Arc<News>>);

impl From<Events> for News {
    fn from(events: Events) -> News {
        News {
            events,
            entries: HashMap::new(),
            answers: HashMap::new(),
            received: HashMap::new(),
        }
    }
}

impl LatestNews {
    /// For the one ledger that has led to `head`.
    pub fn add(&self, head: &Head, posted: &Posted, changes: &Tables) {
        let (ledger, events) = (head.last.sequence, posted.events.first());
        if head.close_time_ms.abs_diff(now_ms()) > MOST_AGE_MS
            || events.is_some_and(|it| it.events.len() > MOST_EVENTS)
        {
            return self.0.lock().clear();
        }
        let credits = posted.entries.iter().filter(|it| it.amount > 0);
        let answers = changes.answers.changes().filter_map(|it| it.row);
        let received = changes.received.changes().filter_map(|it| it.row);
        let news = events.map(|events| News {
            events: events.clone(),
            entries: credits.map(|it| (it.place, it.clone())).collect(),
            answers: answers
                .filter(|it| !it.answer.is_pending())
                .map(|it| (it.id, it.clone()))
                .collect(),
            received: received.map(|it| (it.reference, it.clone())).collect(),
        });
        let mut latest = self.0.lock();
        if latest.back().is_some_and(|it| it.0 + 1 != ledger) {
            latest.clear();
        }
        latest.push_back((ledger, news.map(Arc::new)));
        let count =
            |it: &(u64, Option<Arc<News>>)| it.1.as_ref().map_or(0, |it| it.events.events.len());
        while latest.len() > MOST_LEDGERS || latest.iter().map(count).sum::<usize>() > MOST_EVENTS {
            latest.pop_front();
        }
    }

    pub fn of(&self, ledger: u64) -> Option<Arc<News>> {
        self.0.lock().iter().find(|it| it.0 == ledger)?.1.clone()
    }

    /// That of the ledgers after `first` up to `last`, if memory has them all.
    pub fn between(&self, first: u64, last: u64) -> Option<Vec<Arc<News>>> {
        let latest = self.0.lock();
        let found = latest.iter().filter(|it| first < it.0 && it.0 <= last);
        (found.clone().count() as u64 == last.checked_sub(first)?)
            .then(|| found.filter_map(|it| it.1.clone()).collect())
    }

    /// The same, for as many of them as memory has.
    pub fn among(&self, first: u64, last: u64) -> Vec<Arc<News>> {
        let latest = self.0.lock();
        let found = latest.iter().filter(|it| first < it.0 && it.0 <= last);
        found.filter_map(|it| it.1.clone()).collect()
    }

    /// That of the ledgers after `saved`, if memory has it from the first of them on.
    pub fn after(&self, saved: u64) -> Option<Vec<Arc<News>>> {
        let latest = self.0.lock();
        let later = latest.iter().filter(|it| it.0 > saved);
        (latest.front()?.0 <= saved + 1).then(|| later.filter_map(|it| it.1.clone()).collect())
    }
}

impl Happenings {
    pub(super) fn entry(&self, ledger: u64, place: u32) -> Option<&Entry> {
        self.0.get(&ledger)?.entries.get(&place)
    }

    pub(super) async fn answers(
        &self,
        session: &mut Session,
        ids: Vec<Id>,
    ) -> Result<Vec<Answered>> {
        self.rows(session, ids, |it| &it.answers).await
    }

    pub(super) async fn received(
        &self,
        session: &mut Session,
        ids: Vec<Id>,
    ) -> Result<Vec<Received>> {
        self.rows(session, ids, |it| &it.received).await
    }

    async fn rows<R: Stored<Key = Id> + Clone>(
        &self,
        session: &mut Session,
        mut ids: Vec<Id>,
        table: fn(&News) -> &HashMap<Id, R>,
    ) -> Result<Vec<R>> {
        let mut rows = Vec::new();
        ids.retain(|id| {
            let row = self.0.values().find_map(|it| table(it).get(id));
            rows.extend(row.cloned());
            row.is_none()
        });
        rows.extend(find::<R>(session, &ids).await?);
        Ok(rows)
    }
}
