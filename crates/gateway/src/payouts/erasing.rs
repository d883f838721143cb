//! Erasing a customer who has payouts. Their rows are its personal details, and each row that is sent would describe it anew.

use std::sync::Arc;

use trellis_books::records::PayoutAction;
use trellis_books::{Credential, Party};

use super::Payouts;
use crate::error::{ErrorCode, Reply};
use crate::model::PayoutStatus::{AwaitingApproval, Paused, Pausing, Running};

impl Payouts {
    /// Cancels the customer's payouts that have not ended, and erases it. If it has any, the token must be one that `may_cancel`.
    pub async fn erase_payer(
        self: &Arc<Self>,
        token: &Credential,
        customer: &Party,
        may_cancel: bool,
    ) -> Reply<()> {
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
        customer: &Party,
        may_cancel: bool,
    ) -> Reply<()> {
        for status in [AwaitingApproval, Running, Pausing, Paused] {
            while let Some(payout) = self.books.first_payout(customer, status).await? {
                if !may_cancel {
                    return Err(ErrorCode::Forbidden.because(format!("this would cancel the payout {}, so it also needs the scope \"pay\" or \"review\" until that has ended", payout)));
                }
                match self.steer(&payout, token, PayoutAction::Cancel, None).await {
                    // It has just ended by itself.
                    Err(error) if error.code == ErrorCode::NoLongerOpen => {}
                    cancelled => _ = cancelled?,
                }
            }
        }
        Ok(())
    }
}
