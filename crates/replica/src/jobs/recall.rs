//! Reading what a peer's message needs of old ledgers. Those are on the disk alone, and votes must not wait for it. So
//! the message leaves the replica, and comes back with the records.

use trellis_ledger::trust::SignedEdit;
use trellis_ledger::{Commit, Header, MAX_WINDOW, PublicKey, Seal, Value};

use crate::{Certificate, History, Message, StorageError};

/// A message that was put off, since it is about old ledgers.
#[derive(Clone, Debug)]
pub struct Recall {
    pub from: PublicKey,
    pub(crate) message: Message,
    pub(crate) ledgers: Vec<u64>,
}

/// The outcome of [`Recall::read`].
#[derive(Clone, Debug)]
pub struct Recalled {
    pub(crate) recall: Recall,
    pub(crate) records: Result<Vec<Record>, StorageError>,
}

/// Those parts of one ledger that the message needs, as far as this node holds them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    pub sequence: u64,
    pub header: Option<Header>,
    pub seals: Vec<Seal>,
    pub certificate: Option<Certificate>,
    pub commits: Vec<Commit>,
    pub value: Option<Value>,
    pub change_of_keys: Option<SignedEdit>,
}

/// The ledgers that are read in order to handle `message`, where `window` slots are open at once.
pub(crate) fn ledgers_named_by(message: &Message, window: u64) -> Vec<u64> {
    let (first, count) = match message {
        Message::WantSeals(sequence)
        | Message::WantSeal(sequence)
        | Message::WantSnapshots { tip: sequence } => (*sequence, 1),
        Message::Closed { header, .. } => (header.sequence, 1),
        Message::Summary(summary) => (summary.slot, window),
        Message::WantCommits(last) => (last.saturating_sub(MAX_WINDOW), MAX_WINDOW.min(*last) + 1),
        _ => (0, 0),
    };
    Vec::from_iter(first..first.saturating_add(count))
}

impl Recall {
    pub fn read(self, history: &dyn History) -> Recalled {
        let records = self.ledgers.iter().map(|it| self.read_one(history, *it));
        Recalled {
            records: records.collect(),
            recall: self,
        }
    }

    /// Whether it asks for seals that have left the folder. Those of retired keys cannot be made again.
    pub fn needs_archive(&self, history: &dyn History) -> bool {
        matches!(self.message, Message::WantSeals(it) if history.is_only_archived(it) == Ok(true))
    }

    /// A second answer, for one that [`Recall::needs_archive`]. It may wait long, and its failure must not stop the replica.
    pub fn read_archived(self, history: &dyn History) -> Result<Recalled, StorageError> {
        let mut records = Vec::new();
        for &sequence in &self.ledgers {
            records.push(Record {
                sequence,
                header: history.header(sequence)?,
                seals: history.seals(sequence)?,
                ..Record::default()
            });
        }
        Ok(Recalled {
            records: Ok(records),
            recall: self,
        })
    }

    fn read_one(&self, history: &dyn History, sequence: u64) -> Result<Record, StorageError> {
        let mut record = Record {
            sequence,
            ..Record::default()
        };
        record.header = history.header_at_hand(sequence)?;
        match &self.message {
            _ if sequence == 0 => {}
            Message::WantSeals(_) => record.seals = history.seals_at_hand(sequence)?,
            Message::Summary(summary) if !summary.is_bare() => {
                record.seals = history.seals_at_hand(sequence)?;
                record.certificate = history.certificate(sequence)?
            }
            Message::WantCommits(last) => {
                record.certificate = history.certificate(sequence)?;
                if record.certificate.is_some() {
                    record.value = history.value_at_hand(sequence)?;
                }
                if sequence == *last {
                    record.commits = history.commits_at_hand(sequence)?;
                }
            }
            Message::WantLaterEdits { .. } => {
                record.change_of_keys = history.change_of_keys(sequence)?
            }
            _ => {}
        }
        Ok(record)
    }
}
