//! Erasing a customer who has payouts. Their rows are its personal details, and each row that is sent would describe it anew.

use std::sync::Arc;

use trellis_books::Credential;
use trellis_books::records::PayoutAction;

use super::Payouts;
use crate::error::{ErrorCode, Reply};
use crate::model::PayoutStatus::{AwaitingApproval, Paused, Pausing, Running};
use crate::model::check_id;

impl Payouts {
    /// Cancels the customer's payouts that have not ended, and erases it. If it has any, the token must be one that `may_cancel`.
    pub async fn erase_payer(
        self: &Arc<Self>,
        token: &Credential,
        customer: &str,
        may_cancel: bool,
    ) -> Reply<()> {
        check_id(customer)?;
        self.cancel_all(token, customer, may_cancel).await?;
        let erased = self.orders.erase(token, customer).await;
        // One may have been ordered in between, and has no rows left.
        if erased.as_ref().is_err_and(|_| !may_cancel) {
            return erased;
        }
        self.cancel_all(token, customer, true).await.and(erased)
    }

    async fn cancel_all(
        self: &Arc<Self>,
        token: &Credential,
        customer: &str,
        may_cancel: bool,
    ) -> Reply<()> {
        for status in [AwaitingApproval, Running, Pausing, Paused] {
            let first = || self.books.payouts(Some(customer), Some(status), None, 1);
            while let Some(payout) = first().await?.payouts.pop() {
                if !may_cancel {
                    return Err(ErrorCode::Forbidden.because(format!("this would cancel the payout {}, so it also needs the scope \"pay\" or \"review\" until that has ended", payout.id)));
                }
                match self
                    .steer(&payout.id, token, PayoutAction::Cancel, None)
                    .await
                {
                    // It has just ended by itself.
                    Err(error) if error.code == ErrorCode::NoLongerOpen => {}
                    cancelled => _ = cancelled?,
                }
            }
        }
        Ok(())
    }
}
