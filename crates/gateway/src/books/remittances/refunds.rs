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
    /// How far the refunds of those of these received remittances have come that have one.
    pub async fn refunds_sent(
        &self,
        references: Vec<&String>,
    ) -> Reply<HashMap<String, PaymentStatus>> {
        let references = Vec::from_iter(references.into_iter().filter_map(|it| read_id(it)));
        let found = self.look(move |rows| {
            let status = |reference: &Id| {
                let status = match rows
                    .tables
                    .claims
                    .get(&Claim::RefundSent(*reference))?
                    .is_final
                {
                    true => PaymentStatus::Confirmed,
                    false => PaymentStatus::Pending,
                };
                Some((reference.to_string(), status))
            };
            references.iter().filter_map(status).collect()
        });
        found.await
    }

    /// The remittance that a customer has received under that reference, and its id at the sender's firm. Only books that
    /// were ready before they looked say that there is none, since others may have yet to post it.
    pub async fn received_remittance(&self, reference: &str) -> Reply<(Received, Id)> {
        check_text("a reference", reference)?;
        let reference = read_id(reference);
        let find = || self.look(move |rows| rows.tables.received.get(&reference?).cloned());
        let mut found = find().await?;
        if found.is_none() && reference.is_some() {
            self.await_the_present().await?;
            found = find().await?;
        }
        if let Some(received) = found
            && let Source::Remittance { senders_id } = received.credit.source
        {
            return Ok((received, senders_id));
        }
        Err(ErrorCode::NotFound.because("no remittance has been received with that reference"))
    }
}
