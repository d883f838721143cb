//! Who the payee is, which the sender's firm learns only after it has written its record.

use std::sync::Arc;

use serde_json::json;
use trellis_ledger::Hash;

use crate::books::Books;
use crate::books::batcher::Batcher;
use crate::books::details::describe;
use crate::error::Reply;
use crate::ivms101::Person;

pub struct Described {
    writes: Batcher<(Hash, String), ()>,
    reads: Batcher<Hash, bool>,
}

impl Described {
    pub fn new(books: &Arc<Books>) -> Described {
        let write = async |books: Arc<Books>, payees: Vec<(Hash, String)>| {
            let ticket = books.details.cache.ticket();
            let mut session = books.database.short_transaction().await?;
            let spared = describe(&mut session, &payees).await?;
            books.database.commit_with_spare(session, &spared).await?;
            books.details.cache.note_written(ticket, &spared);
            Ok(vec![(); payees.len()])
        };
        let read = async |books: Arc<Books>, transfers: Vec<Hash>| {
            let awaited = books.being_recalled(transfers.clone()).await?;
            Ok(transfers.iter().map(|it| awaited.contains(it)).collect())
        };
        let (writer, reader) = (books.clone(), books.clone());
        Described {
            writes: Batcher::overlapping(&books.database, move |payees| {
                write(writer.clone(), payees)
            }),
            reads: Batcher::new(move |transfers| read(reader.clone(), transfers)),
        }
    }

    /// Adds to an order's `details` what the payee's firm has said of the payee, which may be nothing.
    pub async fn keep(&self, details: Hash, payee: Option<&Person>) -> Reply<()> {
        self.writes.ask((details, json!(payee).to_string())).await
    }

    pub async fn is_awaited(&self, transfer: Hash) -> Reply<bool> {
        self.reads.ask(transfer).await
    }
}
