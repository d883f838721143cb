//! The part of a remittance's sender in its refunds. The writer sees to it that they return no more than the payee got.

use std::sync::Arc;

use serde_json::json;
use trellis_books::Id;
use trellis_books::records::{Answer, Destination, Order, Status};
use trellis_ledger::AssetId;

use super::present::Present;
use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::model::Customer;
use crate::money::Money;
use crate::partners::{Partners, Path, Wanted};

/// A desk's margins and a change of price may make a refund differ this much from what the sender paid. What the payee
/// got can always be returned instead.
const LEEWAY_PERCENT: u128 = 10;

pub struct Refunds {
    pub books: Arc<Books>,
    pub partners: Arc<Partners>,
    pub default_desk: Option<String>,
}

impl Refunds {
    /// The remittance `id`, the part of what its payee got that `path` returns, and its sender. It must have been sent to `firm`,
    /// and come back in the payee's asset, unless a desk has changed it back.
    ///
    /// The partner chooses that desk, and may be it. So the side that bears the loss sets the price: less than the sender
    /// paid is a refund only if this firm's own choice of desk gives no more.
    pub async fn find_sender(
        &self,
        firm: &str,
        id: &str,
        path: &Path,
        present: &Present<'_>,
    ) -> Reply<(Id, u64, Customer)> {
        let detail = json!({ "refund_of": id });
        self.books
            .audit(&format!("partner {firm}"), "announced a refund", &detail)
            .await?;
        let mut found = self.find_remittance(firm, id).await;
        if found.is_err() {
            present.reach().await?;
            found = self.find_remittance(firm, id).await;
        }
        let Order {
            key,
            payer,
            paid,
            received,
            ..
        } = found?;
        let declined = |why| Err(ErrorCode::Declined.because(why));
        let money = path.received;
        let part = if money.asset == received.asset {
            money
        } else {
            path.price
        };
        if money.asset != received.asset {
            // What the sender paid for that part.
            let share = u128::from(paid.amount) * u128::from(part.units.min(received.amount))
                / u128::from(received.amount.max(1));
            let gap = share.abs_diff(money.units.into());
            let was_changed_back = (part.asset, money.asset) == (received.asset, paid.asset);
            if !was_changed_back || 100 * gap > LEEWAY_PERCENT * share {
                return declined(
                    "a refund is what the payee got, or that changed back into about what the sender paid",
                );
            } else if u128::from(money.units) < share
                && money.units < self.fair_price(part, paid.asset).await?
            {
                return declined(
                    "its own desk gives more for that money; refund what the payee got, with no exchange",
                );
            }
        }
        let sender = self.books.customer_of(&payer).await?;
        let gone = || ErrorCode::UnknownPayee.because("it no longer has that sender");
        Ok((key.id, part.units, sender.ok_or_else(gone)?))
    }

    async fn find_remittance(&self, firm: &str, id: &str) -> Reply<Order> {
        let id = (id.strip_prefix("pay_")).and_then(|it| hex::FromHex::from_hex(it).ok().map(Id));
        let found = self
            .books
            .look(move |rows| Some(rows.tables.answers.get(&id?)?.answer.clone()));
        let is_theirs = |it: &Order| matches!(&it.to, Destination::Remittance { firm: to } if to.as_str() == firm);
        match found.await? {
            Some(Answer::Order(order, progress))
                if is_theirs(&order) && progress.status != Status::Expired =>
            {
                let early =
                    || ErrorCode::TryLater.because("it has not seen that remittance paid yet");
                (progress.status != Status::Pending)
                    .then_some(order)
                    .ok_or_else(early)
            }
            _ => Err(ErrorCode::Declined.because("it has no record of sending that remittance")),
        }
    }

    /// How much of `payee_asset` this firm's own choice of desk gives for `price` today.
    async fn fair_price(&self, price: Money, payee_asset: AssetId) -> Reply<u64> {
        let unpriced = || {
            ErrorCode::Declined.because(
                "it has no desk's price to check that refund by; refund what the payee got, with no exchange",
            )
        };
        let desk = self.default_desk.as_deref().ok_or_else(unpriced)?;
        if self.partners.has_struck(desk) {
            return Err(ErrorCode::TryLater
                .because("it has no desk to check that refund by until it is restarted"));
        }
        let wanted = Wanted::ToPay { price, payee_asset };
        match self.partners.quote(desk, wanted).await {
            Ok(quote) => Ok(quote.received.units),
            Err(error) if error.retry => {
                Err(ErrorCode::TryLater.because("its desk does not answer"))
            }
            Err(_) => Err(unpriced()),
        }
    }
}
