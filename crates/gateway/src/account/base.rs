//! Writing the base with which an account's books begin, until the ledgers have one that is whole. That may be another copy's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use trellis_books::records::{BaseName, Carried, Chunk, Record};
use trellis_books::rows::Stage;
use trellis_books::{Books, Decision, Logged, Reader, Request, Stop, Writer, post};
use trellis_ledger::Ledger;

use super::network::Network;
use crate::SetupError;
use crate::books::Opening;
use crate::follower::Ledgers;
use crate::seeds::Seeds;

/// They take 1.5 MB of a ledger.
const CHUNKS_IN_FLIGHT: usize = 32;
const RESEND_TIME: Duration = Duration::from_secs(2);
const IN_MEMORY: &str = "these books are all in memory";

pub struct BaseWriter<'a> {
    network: &'a Network<'a>,
    seeds: &'a Seeds,
    ledgers: Ledgers,
    reader: Reader,
    /// They only count chunks.
    books: Books,
    writer: Writer,
    /// The chunks that no ledger has been seen to accept.
    unposted: VecDeque<Request>,
    /// How often all appends in flight have been sent again, each time to the next node, and when that is due.
    resends: (usize, Instant),
}

impl<'a> BaseWriter<'a> {
    pub fn new(network: &'a Network<'a>, seeds: &'a Seeds, opening: &Opening) -> BaseWriter<'a> {
        let (id, keys, head) = (network.config.network, seeds.account_keys(), &opening.head);
        let views = Vec::from_iter(keys.iter().map(|it| it.view.clone()));
        BaseWriter {
            network,
            seeds,
            ledgers: Ledgers::after(
                network.config,
                network.nodes,
                head.last.sequence,
                opening.trust.clone(),
            ),
            reader: Reader::new(id, head.address, views, 1),
            books: Books::whole(head.clone()),
            writer: Writer::new(id, keys, network.lifetime_ms()),
            unposted: VecDeque::new(),
            resends: (0, Instant::now()),
        }
    }

    /// `items` are the books as `ledger` left them.
    pub fn offer(&mut self, ledger: u64, items: Vec<Carried>) {
        self.unposted = Chunk::split(ledger, items.iter().cloned())
            .map(Request::Base)
            .collect();
    }

    /// Returns the first base that is whole.
    pub async fn finish(mut self) -> Result<BaseName, SetupError> {
        loop {
            if let Some(base) = self.read_up_to(u64::MAX).await? {
                return Ok(base);
            }
        }
    }

    /// The same, but it gives up after ledger `last`.
    pub async fn read_up_to(&mut self, last: u64) -> Result<Option<BaseName>, SetupError> {
        while self.books.head.last.sequence < last {
            let ledger = self.ledgers.next().await;
            self.take(&ledger)?;
            if let Stage::Loading { base, .. } = self.books.head.stage {
                return Ok(Some(base));
            }
            self.write()?;
        }
        Ok(None)
    }

    /// All that a whole base carries. This writer must not have read any ledger yet.
    pub async fn read_items(mut self, base: BaseName) -> Vec<Carried> {
        let mut chunks = BTreeMap::new();
        while chunks.len() < base.chunks as usize {
            let ledger = self.ledgers.next().await;
            for line in self.reader.read(&ledger).lines() {
                if let Logged::Record {
                    record: Some(Record::Base(chunk)),
                    ..
                } = line.logged
                    && chunk.base == base
                    && chunk.index < base.chunks
                {
                    chunks
                        .entry(chunk.index)
                        .or_insert_with(|| chunk.items.clone());
                }
            }
        }
        chunks.into_values().flatten().collect()
    }

    fn take(&mut self, ledger: &Ledger) -> Result<(), SetupError> {
        let posted = post(&mut self.books, &[self.reader.read(ledger)]).expect(IN_MEMORY);
        let accepted = match posted {
            Ok(posted) => posted.appends,
            Err(Stop::MissingSeed { .. }) => return Err(self.seeds.missing()),
            Err(stop) => return Err(SetupError::Config(stop.to_string())),
        };
        let is_own = |id| self.writer.flights().iter().any(|it| it.id == id);
        let has_rival = !accepted.iter().copied().all(is_own);
        self.writer.release(|flight| {
            let has_expired = flight.payment.view().expiry_ms() < ledger.header.close_time_ms;
            has_rival || has_expired || accepted.contains(&flight.id)
        });
        Ok(())
    }

    fn write(&mut self) -> Result<(), SetupError> {
        let (turn, due) = &mut self.resends;
        if self.writer.flights().is_empty() {
            *due = Instant::now() + RESEND_TIME;
        } else if Instant::now() >= *due {
            (*turn, *due) = (*turn + 1, Instant::now() + RESEND_TIME);
            for flight in self.writer.flights() {
                self.network
                    .submitter
                    .send_all(vec![flight.payment.clone()], *turn);
            }
        }
        let mut place = 0;
        while let Some(chunk) = self
            .unposted
            .get(place)
            .filter(|_| place < CHUNKS_IN_FLIGHT)
        {
            let written = self.writer.decide(&mut self.books, &[chunk.clone().into()]);
            let written = written.expect(IN_MEMORY);
            if let Some(flight) = written.flight {
                self.network.submitter.send_all(vec![flight.payment], 0);
            }
            match written.decisions[0] {
                Decision::Done => drop(self.unposted.remove(place)),
                Decision::Malformed => {
                    return Err(SetupError::Config(
                        "a row of the old books fits in no append".into(),
                    ));
                }
                _ => place += 1,
            }
        }
        Ok(())
    }
}
