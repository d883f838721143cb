//! An account's log in the clear, for checkers and supervisors.

use serde::Serialize;
use trellis_ledger::Hash;
use trellis_ledger::accounts::Outcome;

use crate::reader::{Appended, Extract, Fact};
use crate::records::Record;

#[derive(Serialize)]
pub struct Line<'a> {
    pub ledger: u64,
    pub close_time_ms: u64,
    #[serde(flatten)]
    pub logged: Logged<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Logged<'a> {
    Record {
        append: Hash,
        index: u32,
        /// That of a deal which has one.
        transfer: Option<Hash>,
        /// `None` stands for all records of an append that no key opened.
        record: Option<&'a Record>,
    },
    Result {
        transfer: Hash,
        outcome: Outcome,
    },
}

impl Extract<'_> {
    /// The firm's records, and its transfers' results, in the ledger's order.
    pub fn lines(&self) -> Vec<Line<'_>> {
        let result = |transfer, outcome| vec![Logged::Result { transfer, outcome }];
        let logged = self.facts.iter().flat_map(|fact| match fact {
            Fact::Appended(appended) => records_of(appended),
            Fact::Settled { id, .. } => result(*id, Outcome::Settled),
            Fact::Ended { transfer, outcome } => result(*transfer, *outcome),
            _ => Vec::new(),
        });
        Vec::from_iter(logged.map(|logged| Line {
            ledger: self.header.sequence,
            close_time_ms: self.header.close_time_ms,
            logged,
        }))
    }
}

fn records_of<'a>(appended: &'a Appended) -> Vec<Logged<'a>> {
    let logged = |index, record: Option<&'a Record>| Logged::Record {
        append: appended.id,
        index,
        transfer: match record {
            Some(Record::Deal(deal)) => appended.transfer_of(deal.route),
            _ => None,
        },
        record,
    };
    match &appended.records {
        Some((_, records)) => {
            Vec::from_iter((0..).zip(records).map(|(at, it)| logged(at, Some(it))))
        }
        None => vec![logged(0, None)],
    }
}
