//! The one call by which a gateway writes its page, hears of its twins, and makes its folder and the database agree.

use std::collections::BTreeSet;

use trellis_books::Block;
use trellis_ledger::Hash;

use crate::absorbing::{Absorber, Arrived, News, ProfileChange};
use crate::comparing::compare;
use crate::database::{Answer, Call, Database, Entry, Incarnation, Process, Stored, Twin, Version};
use crate::failure::Failure;
use crate::folder::{Folder, Summary};
use crate::key::Epoch;
use crate::lockers::Lockers;
use crate::page::{LogSecret, Page, PageName};
use crate::writing::Turn;

/// A full page has about 400 KB.
const PAGES_AT_ONCE: usize = 64;

/// One process's hold on the private log.
pub struct Log<D, F> {
    database: D,
    own: Absorber<F>,
    secret: LogSecret,
    process: Process,
    in_step: Option<Version>,
    /// The incarnation of which it has been given all flights.
    flights_of: Option<Incarnation>,
    /// The most that one call of either copy carries. Tests lower it.
    pub pages_at_once: usize,
}

#[derive(Clone, Default)]
pub struct Request {
    /// Only straight after a [`Reply`], since a turn must know of all the appends that came before it.
    pub turn: Option<Turn>,
    pub wants_turn: bool,
    pub promise: Epoch,
    pub ended_flights: Vec<Hash>,
    /// Of the ledgers that have been posted since the last [`Reply`], in their order.
    pub anchors: Vec<PageName>,
    pub profiles: Vec<ProfileChange>,
}

/// The folder and the database had the same pages at some time since the request.
#[derive(Clone)]
pub struct Reply {
    /// The turn is durable in both.
    pub is_committed: bool,
    pub may_write: bool,
    pub version: Version,
    /// The last ledger from which any twin may have answered before the request.
    pub promise: Epoch,
    pub folder: Summary,
    pub news: News,
    pub blocks: Vec<Block>,
    pub twins: Vec<Twin>,
}

impl<D: Database, F: Folder> Log<D, F> {
    pub async fn open(
        database: D,
        folder: F,
        secret: LogSecret,
        process: Process,
    ) -> Result<Log<D, F>, Failure> {
        let own = Absorber {
            summary: folder.summary().await?,
            folder,
            news: News::default(),
        };
        Ok(Log {
            database,
            own,
            secret,
            process,
            in_step: None,
            flights_of: None,
            pages_at_once: PAGES_AT_ONCE,
        })
    }

    /// While all is well, this is one statement, and one sync of the folder if there is any new page.
    pub async fn exchange(&mut self, request: Request) -> Result<Reply, Failure> {
        let mut call = Call {
            process: self.process,
            in_step: self.in_step,
            entry: None,
            wants_turn: request.wants_turn || request.turn.is_some(),
            promise: request.promise,
            ended_flights: request.ended_flights,
            newest: None,
            most_pages: self.pages_at_once,
            wants_all_flights: false,
        };
        let mut is_committed = false;
        if let Some(turn) = request.turn {
            let (folder, tips) = (&self.own.folder, self.own.summary.tips.clone());
            call.entry = (turn.into_entry(folder, &self.secret, self.process, tips)).await?;
            is_committed = call.entry.is_none();
            call.wants_turn &= !is_committed;
        }
        let mut compared = None;
        let answer = loop {
            call.newest = self.own.summary.tips.last().copied();
            call.wants_all_flights = self.flights_of.is_none();
            let mut answer = self.database.call(&call).await?;
            let incarnation = Some(answer.version.incarnation);
            self.flights_of =
                incarnation.filter(|_| call.wants_all_flights || incarnation == self.flights_of);
            // Whoever is far behind would hold up its twin with each call.
            call.wants_turn = false;
            self.own.news.flights.append(&mut answer.flights);
            if let Some(entry) = call.entry.take().filter(|_| answer.is_inserted) {
                self.own.take(vec![own_page(entry)]).await?;
                is_committed = true;
            }
            let has_gained = self.take_next(std::mem::take(&mut answer.pages)).await?;
            if self.own.summary.tips == answer.tips {
                break answer;
            } else if !has_gained {
                self.reconcile(&answer, &mut compared).await?;
            }
        };
        (self.own.follow(&request.anchors, &request.profiles)).await?;
        self.in_step = Some(answer.version);
        Ok(Reply {
            is_committed,
            may_write: answer.may_write,
            version: answer.version,
            promise: answer.promise,
            folder: self.own.summary.clone(),
            news: std::mem::take(&mut self.own.news),
            blocks: answer.blocks,
            twins: answer.twins,
        })
    }

    /// Takes pages for as long as the folder has their parents. Returns whether there were any.
    async fn take_next(&mut self, pages: Vec<Stored>) -> Result<bool, Failure> {
        let mut arrived = self.check(pages);
        let lineages = || arrived.iter().map(|it| &it.page.lineage);
        let asked = lineages().flat_map(|it| it.parents.iter().chain([&it.name]));
        let asked = Vec::from_iter(asked.copied());
        if asked.is_empty() {
            return Ok(false);
        }
        let found = asked.iter().zip(self.own.folder.has(&asked).await?);
        let mut known = BTreeSet::from_iter(found.filter_map(|(it, has)| has.then_some(*it)));
        arrived.retain(|Arrived { page, .. }| {
            page.lineage.parents.is_subset(&known) && known.insert(page.lineage.name)
        });
        let has_gained = !arrived.is_empty();
        self.own.take(arrived).await?;
        Ok(has_gained)
    }

    /// Gives each copy what it lacks. `compared` is the incarnation to which this exchange has given all the folder's pages.
    async fn reconcile(
        &mut self,
        Answer { version, tips, .. }: &Answer,
        compared: &mut Option<Incarnation>,
    ) -> Result<(), Failure> {
        let (incarnation, most) = (version.incarnation, self.pages_at_once);
        let open = tips ^ &self.own.summary.tips;
        let found = compare(&self.own.folder, &self.database, incarnation, open, most).await?;
        let mut has_changed = !found.only_in_folder.is_empty();
        for names in Vec::from_iter(found.only_in_database).chunks(most) {
            let arrived = self.check(self.database.pages(incarnation, names).await?);
            has_changed |= !arrived.is_empty();
            self.own.take(arrived).await?;
        }
        for names in Vec::from_iter(found.only_in_folder).chunks(most) {
            let entries = self.entries(names).await?;
            self.database.put_back(incarnation, &entries).await?;
        }
        // The pages are the same, and the tips are not. So someone has deleted or changed a page in the database, and no copy
        // has it any more. The log goes on without it.
        if compared.replace(incarnation) == Some(incarnation) && !has_changed {
            let mut write = self.own.empty_write();
            write.tips.clone_from(tips);
            self.own.write(write).await?;
        }
        Ok(())
    }

    fn check(&self, pages: Vec<Stored>) -> Vec<Arrived> {
        Vec::from_iter((pages.into_iter()).filter_map(|it| Arrived::check(it, &self.secret)))
    }

    /// Pages of the folder's, with those of their keys that have not ended.
    async fn entries(&self, names: &[PageName]) -> Result<Vec<Entry>, Failure> {
        let mut pages = Vec::new();
        for (name, bytes) in names.iter().zip(self.own.folder.pages(names).await?) {
            let page = Page::from_bytes(&bytes, &self.secret).ok_or(Failure::Damaged(*name))?;
            pages.push((page, bytes));
        }
        let locks = pages.iter().flat_map(|(page, _)| &page.locks);
        let mut lockers = Lockers::read(&self.own.folder, locks.map(|it| &it.customer)).await?;
        let entries = pages.into_iter().map(|(page, bytes)| Entry {
            keys: Vec::from_iter(
                (page.locks.iter()).filter_map(|it| lockers.of(&it.customer).key(it).cloned()),
            ),
            page,
            bytes,
            flights: Vec::new(),
        });
        Ok(entries.collect())
    }
}

fn own_page(entry: Entry) -> Arrived {
    let stored = Stored {
        bytes: entry.bytes,
        secrets: entry.keys.iter().map(|it| it.secret).collect(),
        flights: entry.flights,
    };
    let page = entry.page;
    Arrived { page, stored }
}
