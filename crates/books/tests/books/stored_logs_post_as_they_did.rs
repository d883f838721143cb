//! A firm's log stays in the ledger for good, and books are rebuilt from it. If a later program posted an old record in another
//! way, rebuilt books would contradict answers that were given, and a key that has paid could pay again.
//!
//! `stored/logs.bin` has ledgers as release 0.2.0 wrote them, and `stored/posted.txt` a hash of the rows, entries, events and
//! alarms that it made of each firm's log. **Neither is ever recorded anew.** If this test fails, undo the change, and put the
//! new rule in `deciding/`.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use trellis_books::records::Record;
use trellis_books::rows::{Head, Link};
use trellis_books::{Logged, Posted, post};
use trellis_ledger::{Domain, Hash, Ledger, encode};

use crate::network::*;
use crate::scene::FIRMS;

const POSTED: Domain = Domain::new("trellis/test-posted");
/// No stored log changes its seed more often than this.
const SEEDS: u32 = 3;

#[derive(BorshDeserialize)]
struct Log {
    name: String,
    network: Hash,
    start: Link,
    ledgers: Vec<Ledger>,
}

impl Log {
    fn all() -> Vec<Log> {
        borsh::from_slice(include_bytes!("stored/logs.bin")).unwrap()
    }

    fn empty_gateway(&self, firm: Firm) -> Gateway {
        let mut net = Network::new(1);
        net.hash = self.network;
        let mut gateway = Gateway::new(&net, firm, SEEDS);
        gateway.books.head = Head::new(net.address(firm), self.start);
        gateway
    }

    /// It covers the books after each ledger, and not only after the last.
    fn digest(&self, firm: Firm) -> Hash {
        let (mut gateway, mut digest) = (self.empty_gateway(firm), Hash::default());
        while let Some(ledger) = self.ledgers.get(gateway.books.head.last.sequence as usize) {
            gateway.reader.has_read_all(&gateway.books.head);
            let run = [gateway.reader.read(ledger)];
            let Posted {
                entries,
                events,
                alarms,
                days,
                erased,
                appends,
                freezes: _,
            } = post(&mut gateway.books, &run).unwrap().unwrap();
            gateway.books.commit();
            let history = format!("{entries:?} {days:?}");
            let added = encode(&(history, events, alarms, erased, appends));
            digest = POSTED.hash_of(&(digest, gateway.contents(), added));
        }
        digest
    }
}

#[test]
fn the_logs_of_an_earlier_release_give_the_rows_and_events_that_they_gave_then() {
    let mut pinned = include_str!("stored/posted.txt").lines();
    for log in Log::all() {
        let digest = POSTED.hash_of(&FIRMS.map(|firm| log.digest(firm)));
        assert_eq!(Some(&*format!("{digest} {}", log.name)), pinned.next());
    }
    assert_eq!(pinned.next(), None);
}

#[test]
fn the_stored_logs_have_every_kind_of_record() {
    // An older program cannot read an append that has a new kind of record, so a new kind needs a new `RecordsVersion`.
    let kind = |record: &Record| match record {
        Record::Base(_) => 0,
        Record::Customer(_) => 1,
        Record::Controls(_) => 2,
        Record::Erasure { .. } => 3,
        Record::Deal(_) => 4,
        Record::Cancellation(_) => 5,
        Record::Refusal(_) => 6,
        Record::Referral(_) => 7,
        Record::Verdict(_) => 8,
        Record::Setting(_) => 9,
        Record::Payout(_) => 10,
        Record::Steering(_) => 11,
        Record::Intent(_) => 12,
        Record::Ending(_) => 13,
        Record::Ping => 14,
        Record::Treasury(_) => 15,
        Record::Shortfall(_) => 16,
        Record::Case(_) => 17,
        Record::CaseStep(_) => 18,
    };
    let mut seen = BTreeSet::new();
    for log in Log::all() {
        let mut reader = log.empty_gateway(NORTH).reader;
        for ledger in &log.ledgers {
            for line in reader.read(ledger).lines() {
                if let Logged::Record { record, .. } = line.logged {
                    seen.extend(record.map(kind));
                }
            }
        }
    }
    assert_eq!(seen, BTreeSet::from_iter(0..16));
}
