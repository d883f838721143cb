//! Approving, pausing, resuming, cancelling and retrying.

use std::sync::Arc;

use tokio::time::Instant;
use trellis_books::records::{PayoutAction, Reason, Steering};
use trellis_books::rows::{Payout, PayoutStatus};
use trellis_books::{Credential, Decision, Id, Request};

use super::{Payouts, read_id};
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{self};
use crate::orders::{PATIENCE, unrecorded};

impl Payouts {
    /// With a `version`, it acts only on a payout that still has that. A pause or a cancellation is answered once no row can be paid.
    pub async fn steer(
        self: &Arc<Self>,
        id: &str,
        token: &Credential,
        action: PayoutAction,
        version: Option<u32>,
    ) -> Reply<model::Payout> {
        let id = read_id(id)?;
        let present = self
            .books
            .find_in_the_present(|| self.find(id))
            .await?
            .version;
        let stops = matches!(action, PayoutAction::Pause(_) | PayoutAction::Cancel);
        // A request that waits here must not undo a pause that is answered meanwhile.
        let bound = version.or((!stops).then_some(present));
        let decision = self.record(id, action, Some(token), bound).await?;
        let mut payout = self.find(id).await?;
        let is_repeated =
            bound == payout.version.checked_sub(1) && payout.last_action == Some(action);
        match decision {
            Decision::Done => {}
            Decision::Declined(Reason::NoLongerOpen)
                if payout.status() == PayoutStatus::Completed =>
            {
                return self.show(payout).await;
            }
            // It has been retried since.
            Decision::Declined(Reason::NoLongerOpen) => {
                return Err(unrecorded(Decision::Overtaken));
            }
            Decision::Overtaken if is_repeated => {}
            Decision::Overtaken if version.is_some() => {
                return Err(ErrorCode::AlreadyDecided.because(format!(
                    "the payout's version is {} by now, so nothing was done; look at it again",
                    payout.version
                )));
            }
            Decision::Declined(Reason::Declined) => {
                return Err(ErrorCode::Declined.because(
                    "an account's payout cannot be retried, since the core may have released its money; order a new one",
                ));
            }
            Decision::Stopped => {
                return Err(ErrorCode::AlreadyDecided.because("that payout has been cancelled"));
            }
            Decision::OwnOrder => {
                return Err(ErrorCode::Forbidden.because(
                    "a payout must be approved by another token than the one that ordered it",
                ));
            }
            decision => return Err(unrecorded(decision)),
        }
        if stops {
            self.record(id, PayoutAction::Fence, None, None).await?;
            payout = self.wait_while(id, Payout::is_stopping, PATIENCE).await?;
            if payout.is_stopping() {
                return Err(ErrorCode::TryLater.because(
                    "no more rows begin, but some are still under way; send the same request again",
                ));
            }
        }
        match action {
            PayoutAction::Cancel => self.end_reviews(&payout, token).await?,
            PayoutAction::Resume => self.remind_reviews(&payout),
            _ => {}
        }
        self.show(payout).await
    }

    pub(super) async fn record(
        &self,
        payout: Id,
        action: PayoutAction,
        token: Option<&Credential>,
        version: Option<u32>,
    ) -> Reply<Decision> {
        let by = token.map(|it| it.name.clone());
        let request = Request::Steer {
            steering: Steering { payout, action, by },
            version,
        };
        Ok(self
            .intake
            .ask(request, &grounds(token), Instant::now() + PATIENCE)
            .await?
            .decision)
    }
}
