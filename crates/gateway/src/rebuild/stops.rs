//! Decisions that kept money from moving, and were given up with their ledgers. Without them a gateway would pay by itself, before
//! anyone had read what was lost. So they are recorded again, and so are changes of names and phone numbers.

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trellis_books::records::{
    Controls, PauseCause, PayoutAction, Profile, Review, ReviewState, Steering, TreasuryKind,
    TreasuryOrder, TreasuryState,
};
use trellis_books::rows::{Customer, Payout, PayoutStatus};
use trellis_books::{Authority, Change, Request};

use crate::SetupError;
use crate::books::tables::Stored;
use crate::giving_up::PATIENCE;
use crate::intake::grounds;
use crate::service::Engine;

const ASKED_AT_ONCE: usize = 1_000;

pub async fn decide_again(engine: &Engine) -> Result<(), SetupError> {
    let fork = engine.books.fork().await?;
    ask_for_each(engine, |rows| describe(rows, fork)).await?;
    ask_for_each(engine, |rows| restrict(rows, fork)).await?;
    ask_for_each(engine, stop_payout).await?;
    ask_for_each(engine, hold_back).await?;
    ask_for_each(engine, end_order).await
}

/// `decide` gets each row that has changed, as it was and as it is. A request that is overtaken has been decided anew meanwhile.
async fn ask_for_each<R: Stored>(
    Engine { books, intake, .. }: &Engine,
    decide: impl Fn((R, Option<R>)) -> Option<Request>,
) -> Result<(), SetupError> {
    let stops = books.changed_rows().await?.into_iter().filter_map(decide);
    let own = grounds(Authority::Gateway);
    let asked = stream::iter(stops).map(|it| intake.ask(it, &own, Instant::now() + PATIENCE));
    let outcomes = asked
        .buffer_unordered(ASKED_AT_ONCE)
        .try_for_each(async |_| Ok(()));
    outcomes.await.map_err(|_| SetupError::RebuildUnfinished)
}

/// The database has only a customer's last name and phone number, so its profile must name those. A customer whose creation was
/// lost is created again if the firm had restricted it, or it would come back free. A profile from after the `fork` is newer than
/// the lost one, so it keeps its name and number.
fn describe((former, present): (Customer, Option<Customer>), fork: u64) -> Option<Request> {
    let Customer {
        profile, controls, ..
    } = former;
    let is_restricted =
        controls.blocked || !controls.daily_limits.is_empty() || !profile.accepts_remittances;
    let Some(present) = present else {
        let (change, since) = (profile.into(), 0);
        return is_restricted.then_some(Request::Change { change, since });
    };
    let is_superseded = present.changed > fork;
    if is_superseded && former.changed <= fork {
        return None;
    }
    let newest = if is_superseded {
        &present.profile
    } else {
        &profile
    };
    let profile = Profile {
        details: newest.details,
        accepts_remittances: profile.accepts_remittances && present.profile.accepts_remittances,
        ..present.profile.clone()
    };
    (profile != present.profile).then(|| Request::Change {
        change: profile.into(),
        since: present.changed,
    })
}

/// A block that was lifted in the lost ledgers stays, since its end would let payments go that nobody has looked at again.
/// Controls from after the `fork` keep their limits. A lost block is added even to those, since their author may not have known of it.
fn restrict((former, present): (Customer, Option<Customer>), fork: u64) -> Option<Request> {
    let present = present?;
    let is_superseded = present.controls_changed > fork;
    if is_superseded && former.controls_changed <= fork {
        return None;
    }
    let newest = if is_superseded { &present } else { &former };
    let controls = Controls {
        blocked: former.controls.blocked || present.controls.blocked,
        ..newest.controls.clone()
    };
    (controls != present.controls).then_some(Request::Change {
        since: present.controls_changed,
        change: Change::Controls(controls),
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
