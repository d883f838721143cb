//! Finding the remittance that a refund returns.

use std::collections::HashMap;

use trellis_books::Id;
use trellis_books::records::{Claim, Received, Source};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::model::{PaymentStatus, check_text};

pub(super) fn read_id(text: &str) -> Option<Id> {
    hex::FromHex::from_hex(text).ok().map(Id)
}

impl Books {
    /// Those of these received remittances that have been refunded in full, or have a refund under way.
    pub async fn refunds_sent(
        &self,
        references: Vec<&String>,
    ) -> Reply<HashMap<String, PaymentStatus>> {
        let references = Vec::from_iter(references.into_iter().filter_map(|it| read_id(it)));
        let found = self.look(move |rows| {
            let status = |reference: &Id| {
                let claim = Claim::RefundSent(*reference);
                let status = match (
                    rows.tables.left_of(claim),
                    rows.tables.claims.get(&claim)?.is_open,
                ) {
                    (0, _) => PaymentStatus::Confirmed,
                    (_, true) => PaymentStatus::Pending,
                    (_, false) => return None,
                };
                Some((reference.to_string(), status))
            };
            references.iter().filter_map(status).collect()
        });
        found.await
    }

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
