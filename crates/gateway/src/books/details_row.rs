//! A row of personal details, and what an erasure leaves of one.

use serde::{Deserialize, Serialize};
use trellis_books::records::{are_details_of, details_hash, tied};
use trellis_books::{Id, Text};
use trellis_ledger::Hash;

use crate::database::Cell;
use crate::ivms101::Person;
use crate::model::Particulars;

#[derive(Serialize, Deserialize, sqlx::FromRow)]
pub struct DetailsRow {
    #[sqlx(try_from = "Cell")]
    pub id: Hash,
    /// Whom an erasure must name.
    pub(super) customer: String,
    /// Or else this one. It is only written.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[sqlx(skip)]
    pub(super) other_customer: Option<String>,
    /// How far the books had come when these details were read. A later erasure covers them.
    #[sqlx(try_from = "Cell")]
    pub(super) ledger: u64,
    #[sqlx(try_from = "Cell")]
    pub(super) salt: Hash,
    pub(super) details: String,
    /// That of a [`Contact`].
    pub phone: Option<String>,
    /// Who the payee's firm said that a remittance's payee is. It came after the record, whose hash does not cover it.
    #[serde(skip)]
    pub(super) beneficiary: Option<String>,
}

impl DetailsRow {
    pub fn new(customer: &Text, salt: Hash, details: String, ledger: u64) -> DetailsRow {
        DetailsRow {
            id: details_hash(&salt, &details),
            customer: customer.to_string(),
            other_customer: None,
            ledger,
            salt,
            details,
            phone: None,
            beneficiary: None,
        }
    }

    /// With the short hash of one deal's details, if there is a `tie`.
    pub fn tied_to(mut self, tie: Option<Id>) -> DetailsRow {
        self.id = tie.map_or(self.id, |it| tied(self.id, it));
        self
    }

    /// Whoever can write to the database can make details go missing, but cannot change them.
    pub(super) fn is_true(&self) -> bool {
        are_details_of(self.id, &self.salt, &self.details)
    }

    pub(super) fn with_beneficiary(&self) -> Option<String> {
        with_beneficiary(&self.details, self.beneficiary.as_ref()?)
    }
}

/// A remittance's `details`, with the `payee` that the other firm has named.
pub(super) fn with_beneficiary(details: &str, payee: &str) -> Option<String> {
    let payee: Person = serde_json::from_str(payee).ok()?;
    let mut particulars: Particulars = serde_json::from_str(details).ok()?;
    (particulars.ivms101.as_mut()?.beneficiary).get_or_insert(payee.into());
    Some(particulars.encode())
}

#[derive(Clone, Serialize, Deserialize, sqlx::FromRow)]
pub struct ErasedRow {
    #[sqlx(try_from = "Cell")]
    pub id: Hash,
    /// The other customer of a remittance within the firm, whose part is the `rest`.
    pub customer: Option<String>,
    pub rest: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub ledger: u64,
}
