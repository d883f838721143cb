//! Which treasury order a remittance, a refund or an idempotency key belongs to.

use borsh::BorshSerialize;
use trellis_books::records::{ReviewState, TreasuryOrder};
use trellis_books::{Id, Tables};
use trellis_ledger::encode;

use crate::books::Books;
use crate::books::tables::decode;
use crate::database::Result;
use crate::error::Reply;
use crate::keys::Keys;
use crate::names::words;

const KEY_WORD: &str = "treasury-";

/// Banks change the case of a reference, and drop its spaces, punctuation and accents.
pub fn as_banks_print(reference: &str) -> String {
    words(reference).concat()
}

pub fn issuers_order_id(keys: &Keys, subject: &impl BorshSerialize) -> Id {
    Id::of(keys.tag("partner's treasury order", &encode(subject)))
}

/// That of the issuer's order for the remittance with that `reference` from `firm`.
pub fn redemption_id(keys: &Keys, firm: &str, reference: Id) -> Id {
    issuers_order_id(keys, &(1u8, firm, reference.0))
}

/// The id of the treasury order that a received remittance is a part of, if an order has that id. A funding that a review has
/// refused is a part of none, since it must be sent back.
pub fn owner_of_credit(keys: &Keys, tables: &mut Tables, reference: Id) -> Option<Id> {
    let received = tables.received.get(&reference)?;
    let review = (received.review.as_ref()).and_then(|it| tables.reviews.get(it));
    match received.credit.request {
        Some(_) if review.is_some_and(|it| it.state == ReviewState::Refused) => None,
        Some(request) => Some(request),
        None => Some(redemption_id(
            keys,
            received.credit.firm.as_str(),
            reference,
        )),
    }
}

impl Books {
    /// The idempotency key of the payment that this version of the order makes. No back end can guess it, and so none can use it first.
    pub async fn treasury_key(&self, order: &TreasuryOrder) -> Reply<String> {
        let end = self.end_of_key(order);
        let plain = self.keys().id_of_key(&end);
        // The payment may be from before the books got their prefix.
        let prefix = self.look(move |rows| match rows.tables.answers.get(&plain) {
            Some(_) => String::new(),
            None => rows.tables.key_prefix().to_owned(),
        });
        Ok(prefix.await? + &end)
    }

    pub fn is_key_of(&self, key: &str, order: &TreasuryOrder) -> bool {
        key.ends_with(&self.end_of_key(order))
    }

    fn end_of_key(&self, order: &TreasuryOrder) -> String {
        let step = encode(&(order.id, order.version));
        format!(
            "{KEY_WORD}{}",
            Id::of(self.keys().tag("treasury payment", &step))
        )
    }

    /// The order that is paying under that idempotency key.
    pub async fn owner_of_key(&self, key: &str) -> Result<Option<TreasuryOrder>> {
        if !key.contains(KEY_WORD) {
            return Ok(None);
        }
        self.saved().await;
        let paying = self.treasury_orders_with("status = $1", "paying").await?;
        Ok(paying.into_iter().find(|it| self.is_key_of(key, it)))
    }

    /// Those that `firm` has ordered from this issuer with that bank `reference`, in any spelling.
    pub async fn fundings_of(&self, firm: &str, reference: &str) -> Result<Vec<TreasuryOrder>> {
        let reference = as_banks_print(reference);
        let mut all =
            (self.treasury_orders_with("kind = 'funding' AND partner = $1", firm)).await?;
        all.retain(|it| {
            it.key.is_none() && as_banks_print(it.bank_reference.as_str()) == reference
        });
        Ok(all)
    }

    async fn treasury_orders_with(
        &self,
        condition: &str,
        value: &str,
    ) -> Result<Vec<TreasuryOrder>> {
        let sql = format!("SELECT body FROM posted_treasury_orders WHERE {condition}");
        let mut session = self.database.read().await?;
        let bodies: Vec<(String,)> = session.query(&sql, vec![value.into()]).await?;
        bodies.iter().map(|(body,)| decode(body)).collect()
    }
}
