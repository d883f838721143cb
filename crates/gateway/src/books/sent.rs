//! What the back office shows of a payment that a customer has sent, beyond what the API does.

use trellis_books::records::{Answer, Claim};

use super::Books;
use super::references::reference_text;
use crate::error::Reply;
use crate::model::read_id;

#[derive(Default)]
pub struct Sent {
    pub reference: Option<String>,
    /// How much the payee has given back, if anything, and the asset's code.
    pub refunded: Option<(String, String)>,
}

impl Books {
    pub async fn sent(&self, payment: &str) -> Reply<Sent> {
        let id = read_id("pay_", payment);
        let found = self.look(move |rows| {
            let Answer::Order(order, _) = rows.tables.answers.get(&id?)?.answer.clone() else {
                return None;
            };
            let claim = rows.tables.claims.get(&Claim::RefundReceived(id?));
            Some((
                claim.map_or(0, |it| it.used.min(order.received.amount)),
                order,
            ))
        });
        let (Some((refunded, order)), assets) = (found.await?, self.assets()) else {
            return Ok(Sent::default());
        };
        let asset = order.received.asset;
        Ok(Sent {
            reference: reference_text(&order.reference),
            refunded: (refunded > 0).then(|| (assets.format(asset, refunded), assets.code(asset))),
        })
    }
}
