//! Recognising the idempotency keys of payments that restored books have forgotten.
//!
//! A payment has no room for its key, since its reference is the customer's. But its signature is [salted](crate::salted)
//! with the id that follows from the key. So the books keep the signature of each unknown spend, and try every new key
//! against those of the same payer and price.

use std::collections::HashMap;

use serde::Serialize;
use serde_json::json;
use trellis_client::api::Address;
use trellis_ledger::{Hash, PaymentView, Signature};

use super::Books;
use super::rows::EntryRow;
use crate::database::{Cell, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::salted::SaltedKey;

#[derive(Serialize, sqlx::FromRow)]
pub(super) struct ForgottenRow {
    customer: String,
    price: String,
    #[sqlx(try_from = "Cell")]
    ledger_payment: Hash,
    #[sqlx(try_from = "Cell")]
    signer: Address,
    signature: String,
}

impl ForgottenRow {
    /// For an unknown spend that may have been its customer's order. The payer signs first.
    pub fn of(entry: &EntryRow, payment: PaymentView) -> Option<ForgottenRow> {
        let (signer, signature) = payment.signers().zip(payment.signatures()).next()?;
        (entry.amount <= 0).then(|| ForgottenRow {
            customer: entry.customer.clone(),
            price: entry.amount.unsigned_abs().to_string(),
            ledger_payment: entry.ledger_payment,
            signer: Address(signer),
            signature: hex::encode(signature.0),
        })
    }
}

/// An order under a key that the books do not know.
pub(super) struct NewKey<'a> {
    /// The payment's id, which follows from the key.
    pub id: &'a str,
    pub customer: &'a str,
    /// It is zero for a payment of the customer to itself.
    pub price: u64,
}

impl Books {
    /// The answers for those of `keys` that have paid, by their ids. They are not `unpaid`, and are never recorded.
    pub(super) async fn recognise(
        &self,
        session: &mut Session,
        keys: &[NewKey<'_>],
    ) -> Result<HashMap<String, ApiError>> {
        let given =
            |key: &NewKey| json!({ "customer": key.customer, "price": key.price.to_string() });
        let given = Vec::from_iter(keys.iter().map(given));
        let sql = "SELECT * FROM forgotten WHERE (customer, price) IN (SELECT customer, price FROM given)";
        let rows: Vec<ForgottenRow> = session
            .query_given("forgotten", &given, sql, vec![])
            .await?;
        let (mut signers, mut paid) = (HashMap::new(), HashMap::new());
        for row in rows {
            let signer = signers.entry(row.signer.0).or_insert_with(|| {
                let seeds = self.seeds.all();
                let mut own = seeds.iter().map(|keys| keys.customer(&row.customer));
                let key = own.find(|key| key.public() == row.signer.0);
                key.as_ref().map(SaltedKey::of)
            });
            let signature = hex::FromHex::from_hex(&row.signature).map(Signature);
            let (Some(signer), Ok(signature)) = (signer, signature) else {
                continue;
            };
            let price = row.price.parse();
            let is_it = |key: &&NewKey| {
                key.customer == row.customer
                    && price == Ok(key.price)
                    && signer.has_used(key.id, &row.ledger_payment, &signature)
            };
            if let Some(key) = keys.iter().find(is_it) {
                let why = format!(
                    "that idempotency key has paid, in the ledger payment {}, which these books lost in a restore; do not pay again",
                    row.ledger_payment
                );
                paid.insert(key.id.into(), ErrorCode::KeyReused.because(why));
            }
        }
        Ok(paid)
    }
}
