//! Decisions that kept money from moving, and were given up with their ledgers. Without them a gateway would pay by itself, before
//! anyone had read what was lost. So they are recorded again.

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trellis_books::records::{
    Controls, PauseCause, PayoutAction, Review, ReviewState, Steering, TreasuryKind, TreasuryOrder,
    TreasuryState,
};
use trellis_books::rows::{Customer, Payout, PayoutStatus};
use trellis_books::{Authority, Change, Request};

use crate::SetupError;
use crate::intake::grounds;
use crate::operator::PATIENCE;
use crate::service::Engine;

const ASKED_AT_ONCE: usize = 1_000;

/// One that is overtaken has been decided anew meanwhile.
pub async fn decide_again(Engine { books, intake, .. }: &Engine) -> Result<(), SetupError> {
    let mut stops = Vec::from_iter(books.changed_rows().await?.into_iter().filter_map(block));
    stops.extend(
        books
            .changed_rows()
            .await?
            .into_iter()
            .filter_map(stop_payout),
    );
    stops.extend(
        books
            .changed_rows()
            .await?
            .into_iter()
            .filter_map(hold_back),
    );
    stops.extend(
        books
            .changed_rows()
            .await?
            .into_iter()
            .filter_map(end_order),
    );
    let own = grounds(Authority::Gateway);
    let asked = stream::iter(stops).map(|it| intake.ask(it, &own, Instant::now() + PATIENCE));
    let outcomes = asked
        .buffer_unordered(ASKED_AT_ONCE)
        .try_for_each(async |_| Ok(()));
    outcomes.await.map_err(|_| SetupError::RebuildUnfinished)
}

fn block((former, present): (Customer, Option<Customer>)) -> Option<Request> {
    let present = present.filter(|it| former.controls.blocked && !it.controls.blocked)?;
    Some(Request::Change {
        since: present.controls_changed,
        change: Change::Controls(Controls {
            blocked: true,
            ..present.controls
        }),
    })
}

/// One that has only lost some payments is paused, since the firm may make those in another way.
fn stop_payout((former, present): (Payout, Option<Payout>)) -> Option<Request> {
    let present =
        present.filter(|it| !it.is_cancelled && it.status() != PayoutStatus::Completed)?;
    let action = match (former.is_cancelled, present.pause) {
        (true, _) => PayoutAction::Cancel,
        (false, None) => PayoutAction::Pause(PauseCause::Requested),
        (false, Some(_)) => return None,
    };
    let (payout, by) = (present.id(), None);
    Some(Request::Steer {
        steering: Steering { payout, action, by },
        version: None,
    })
}

fn hold_back((former, present): (Review, Option<Review>)) -> Option<Request> {
    // A credit's review is named by its place in a ledger, which may now hold another credit.
    present.filter(|it| {
        it.is_open() && it.opened_ms == former.opened_ms && it.state != former.state
    })?;
    let (verdict, _) = former.verdict?;
    (verdict.state != ReviewState::Allowed).then_some(Request::Verdict(verdict))
}

/// Only the ends that moved nothing on the ledger. An issuer has paid a completed redemption through its bank.
fn end_order((former, present): (TreasuryOrder, Option<TreasuryOrder>)) -> Option<Request> {
    use TreasuryState::{AwaitingIssuer, Cancelled, Completed, Placed, Rejected};
    let present = present.filter(|it| matches!(it.state, Placed | AwaitingIssuer))?;
    let still_holds = matches!(
        (&former.key, former.kind, &former.state),
        (Some(_), _, Cancelled)
            | (None, TreasuryKind::Redemption, Completed)
            | (None, TreasuryKind::Funding, Rejected)
    );
    let ended = TreasuryOrder {
        remark: former.remark,
        ..present.then(former.state)
    };
    still_holds.then(|| Request::Treasury {
        order: ended.into(),
        by: None,
    })
}
