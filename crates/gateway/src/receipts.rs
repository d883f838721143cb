//! Receipts, with which a customer proves a payment to someone who trusts neither it nor its firm.

use std::sync::Arc;

use parking_lot::Mutex;
use trellis_books::records::{Answer, Status};
use trellis_books::{BookReceipt, Id, RecordProof, reference_within_firm};
use trellis_client::wallet::{Nodes, Verifier};
use trellis_ledger::{Hash, Proof};

use crate::books::Books;
use crate::config::Config;
use crate::error::{ErrorCode, Reply};
use crate::model::Entry;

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
        let proof = self.prove(&progress.ledger_payment, ledger).await?;
        Ok(self.with_record(proof, Some(progress.record)))
    }

    fn with_record(&self, proof: Proof, place: Option<u32>) -> BookReceipt {
        let keys = self.books.seeds().account_keys();
        let record = (keys.iter().rev())
            .find_map(|it| RecordProof::make(&proof.receipt, &it.view, place?).ok());
        BookReceipt { proof, record }
    }

    /// Also for what came from outside the firm, which has no id here.
    pub async fn of_entry(&self, entry: &Entry) -> Reply<BookReceipt> {
        if let Some(id) = &entry.payment {
            return self.of_payment(id).await;
        }
        let proof = self.prove(&entry.ledger_payment, entry.ledger).await?;
        // A remittance within the firm is one of the append's records, which are fewer than its bytes.
        let mut places = 0..proof.receipt.payment.bytes().len() as u32;
        let reference = <[u8; 16] as hex::FromHex>::from_hex(&entry.reference).map(Id);
        let is_it =
            |place: &u32| reference == Ok(reference_within_firm(entry.ledger_payment, *place));
        Ok(self.with_record(proof, places.find(is_it)))
    }

    /// A receipt is proved for a member. Once the sponsor has left the network, another stands in for it.
    fn verifier(&self) -> Reply<Verifier> {
        let (known, roster) = (self.verifier.lock().clone(), self.books.roster());
        let (map, reader) = (roster.map(), known.newest());
        let Some(other) = map
            .firms
            .first()
            .filter(|_| map.firm(&reader.firm).is_none())
        else {
            return Ok(known);
        };
        let resumed = Verifier::resume(self.books.genesis(), &other.name, known.maps().into());
        let resumed = resumed.map_err(|error| ErrorCode::TryLater.because(error))?;
        Ok(resumed.with_restarts(reader.restarts.clone()))
    }

    async fn prove(&self, payment: &Hash, ledger: u64) -> Reply<Proof> {
        let mut verifier = self.verifier()?;
        let proof = (self.nodes).prove(&mut verifier, payment, Some(ledger));
        let proof = proof.await.map_err(|error| {
            ErrorCode::TryLater.because(format!("no node has proved ledger {ledger}: {error}"))
        })?;
        *self.verifier.lock() = verifier;
        Ok(proof)
    }
}
