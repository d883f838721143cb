//! A treasury order's money moves by ordinary remittances and refunds. Only that order may make them.

use trellis_books::Premise;
use trellis_books::records::{Destination, Order, Purpose, TreasuryOrder};

use super::Remittances;
use crate::books::owner_of_credit;
use crate::error::{ErrorCode, Reply};
use crate::model::Details;
use crate::partners::TREASURY_ORDER;

impl Remittances {
    /// Declines an order that would refund or pay a part of another's treasury order. The premise is that none comes to own it.
    pub(super) async fn check_owner(&self, order: &Order) -> Reply<Option<Premise>> {
        let (owner, premise) = match (&order.to, order.purpose) {
            (&Destination::Refund { of, .. }, _) => {
                let keys = self.books.keys().clone();
                let found = self.books.look(move |rows| {
                    let id = owner_of_credit(&keys, &mut rows.tables, of)?;
                    let owner = rows.tables.treasury_orders.get(&id).cloned();
                    let version = owner.as_ref().map(|it| it.version);
                    Some((owner, Some(Premise::TreasuryOrder { id, version })))
                });
                found.await?.unwrap_or_default()
            }
            (Destination::Remittance { firm }, Some(Purpose::Request(request)))
                if self.counterparts(firm.as_str())?.is_issuer =>
            {
                let pays_it = |it: &TreasuryOrder| (&it.partner, it.link) == (firm, Some(request));
                let open = self.books.open_treasury_orders().await?;
                match open.into_iter().find(pays_it) {
                    // The version that pays may not be saved yet.
                    Some(saved) => (self.books.treasury_order(saved.id).await?, None),
                    None => (None, None),
                }
            }
            _ => (None, None),
        };
        match owner.filter(|it| !self.books.is_key_of(order.key.text.as_str(), it)) {
            Some(owner) => Err(ErrorCode::Declined.because(format!(
                "that belongs to the treasury order tre_{}, and only completing or rejecting the order moves its money",
                owner.id
            ))),
            None => Ok(premise),
        }
    }

    /// Tells an issuer that the remittance under `key` is a redemption, if it is one.
    pub(super) async fn name_owner(&self, key: &str, details: &mut Details) -> Reply<()> {
        if details.contains_key(TREASURY_ORDER) {
            return Err(ErrorCode::BadRequest.because(format!(
                "only the gateway gives the detail {TREASURY_ORDER}; use another name"
            )));
        }
        if let Some(order) = self
            .books
            .owner_of_key(key)
            .await?
            .filter(|it| it.key.is_some())
        {
            details.insert(TREASURY_ORDER.into(), format!("tre_{}", order.id));
        }
        Ok(())
    }
}
