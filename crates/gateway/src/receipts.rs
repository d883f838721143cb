//! Receipts, with which a customer proves a payment to someone who trusts neither it nor its firm.

use std::sync::Arc;

use parking_lot::Mutex;
use trellis_books::records::{Answer, Status};
use trellis_books::{BookReceipt, Id, RecordProof};
use trellis_client::wallet::{Nodes, Verifier};

use crate::books::Books;
use crate::config::Config;
use crate::error::{ErrorCode, Reply};

pub struct Receipts {
    books: Arc<Books>,
    nodes: Nodes,
    /// It remembers the chain of trust maps, which a receipt carries.
    verifier: Mutex<Verifier>,
}

impl Receipts {
    pub fn new(config: &Config, books: Arc<Books>, nodes: Nodes) -> Receipts {
        let verifier = Verifier::new(books.genesis(), config.sponsor());
        Receipts {
            verifier: verifier.with_restarts(config.restarts.clone()).into(),
            books,
            nodes,
        }
    }

    pub async fn of_payment(&self, id: &str) -> Reply<BookReceipt> {
        let digits = id.strip_prefix("pay_");
        let id = digits.and_then(|it| hex::FromHex::from_hex(it).ok().map(Id));
        let found = (self.books).look(move |rows| rows.tables.answers.get(&id?).cloned());
        let progress = match found.await?.map(|it| it.answer) {
            Some(Answer::Order(_, it) | Answer::Trade(_, it) | Answer::Keyless(_, it)) => it,
            _ => return Err(ErrorCode::NotFound.because("there is no payment with that id")),
        };
        let ledger = match progress.status {
            Status::Confirmed { ledger } => ledger,
            Status::Pending => return Err(ErrorCode::TryLater.because("it is still pending")),
            Status::Expired => {
                return Err(ErrorCode::NotFound.because("it has expired, and so has no receipt"));
            }
        };
        let mut verifier = self.verifier.lock().clone();
        let proof = (self.nodes).prove(&mut verifier, &progress.ledger_payment, Some(ledger));
        let proof = proof.await.map_err(|error| {
            ErrorCode::TryLater.because(format!("no node has proved ledger {ledger}: {error}"))
        })?;
        *self.verifier.lock() = verifier;
        let keys = self.books.seeds().account_keys();
        let record = (keys.iter().rev())
            .find_map(|it| RecordProof::make(&proof.receipt, &it.view, progress.record).ok());
        Ok(BookReceipt { proof, record })
    }
}
