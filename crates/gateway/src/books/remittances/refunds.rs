//! Finding the remittance that a refund returns.

use trellis_books::Id;
use trellis_books::records::{Received, Source};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::model::check_text;

pub(super) fn read_id(text: &str) -> Option<Id> {
    hex::FromHex::from_hex(text).ok().map(Id)
}

impl Books {
    /// The remittance that a customer has received under that reference, and its id at the sender's firm.
    pub async fn received_remittance(&self, reference: &str) -> Reply<(Received, Id)> {
        check_text("a reference", reference)?;
        let reference = read_id(reference);
        let find = || async {
            let found = self.look(move |rows| rows.tables.received.get(&reference?).cloned());
            if let Some(received) = found.await?
                && let Source::Remittance { senders_id } = received.credit.source
            {
                return Ok((received, senders_id));
            }
            Err(ErrorCode::NotFound.because("no remittance has been received with that reference"))
        };
        self.find_in_the_present(find).await
    }
}
