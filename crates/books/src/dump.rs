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
        /// Of a deal within the firm that reached the ledger after its deadline, and so moved nothing.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        lapsed: bool,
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
            Fact::Appended(appended) => records_of(appended, self.header.close_time_ms),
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

fn records_of<'a>(appended: &'a Appended, close_time_ms: u64) -> Vec<Logged<'a>> {
    let logged = |index, record: Option<&'a Record>| {
        let (transfer, deadline_ms) = match record {
            Some(Record::Deal(deal)) => (appended.transfer_of(deal.route), deal.deadline_ms),
            _ => (None, None),
        };
        Logged::Record {
            append: appended.id,
            index,
            transfer,
            record,
            lapsed: transfer.is_none() && deadline_ms.is_some_and(|it| it < close_time_ms),
        }
    };
    match &appended.contents {
        Some((_, records)) => {
            Vec::from_iter((0..).zip(records).map(|(at, it)| logged(at, Some(it))))
        }
        None => vec![logged(0, None)],
    }
}
