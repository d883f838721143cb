//! Decisions that kept money from moving, and were given up with their ledgers. Without them a gateway would pay by itself, before
//! anyone had read what was lost. So they are recorded again, and so are erasures and changes of names and phone numbers.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trellis_books::records::{
    CaseAction, CaseStep, Controls, PauseCause, PayoutAction, Profile, Reason, Review, ReviewState,
    Setting, Steering, TreasuryKind, TreasuryOrder, TreasuryState,
};
use trellis_books::rows::{Case, Customer, InForce, Payout, PayoutStatus};
use trellis_books::{Authority, Change, Party, Request, Text};

use super::lost_refusals;
use crate::SetupError;
use crate::books::Fork;
use crate::books::tables::Stored;
use crate::error::Reply;
use crate::giving_up::PATIENCE;
use crate::intake::grounds;
use crate::service::Engine;

const ASKED_AT_ONCE: usize = 1_000;

pub async fn decide_again(engine: &Engine) -> Result<(), SetupError> {
    let fork = engine.books.fork().await?;
    let erased = engine.books.erased_after(fork.kept).await?;
    ask_for_each(engine, |rows| erase(rows, fork, &erased)).await?;
    let accounts = erased.iter().filter_map(|it| erase_account(it));
    ask_all(engine, Ok(accounts.collect())).await?;
    ask_for_each(engine, |rows| describe(rows, fork)).await?;
    ask_for_each(engine, |rows| restrict(rows, fork)).await?;
    ask_for_each(engine, |rows| set_again(rows, fork)).await?;
    ask_for_each(engine, stop_payout).await?;
    ask_for_each(engine, hold_back).await?;
    ask_for_each(engine, end_order).await?;
    ask_for_each(engine, lock_again).await?;
    ask_all(engine, lost_refusals::of_reviews(&engine.books).await).await?;
    ask_all(engine, lost_refusals::of_redemptions(&engine.books).await).await
}

/// `decide` gets each row that has changed, as it was and as it is.
async fn ask_for_each<R: Stored>(
    engine: &Engine,
    decide: impl Fn((R, Option<R>)) -> Option<Request>,
) -> Result<(), SetupError> {
    let stops = engine
        .books
        .changed_rows()
        .await?
        .into_iter()
        .filter_map(decide);
    ask_all(engine, Ok(stops.collect())).await
}

/// A request that is overtaken has been decided anew meanwhile.
async fn ask_all(
    Engine { intake, .. }: &Engine,
    stops: Reply<Vec<Request>>,
) -> Result<(), SetupError> {
    let (own, unfinished) = (grounds(Authority::Gateway), |_| {
        SetupError::RebuildUnfinished
    });
    let asked = stream::iter(stops.map_err(unfinished)?)
        .map(|it| intake.ask(it, &own, Instant::now() + PATIENCE));
    let outcomes = asked
        .buffer_unordered(ASKED_AT_ONCE)
        .try_for_each(async |_| Ok(()));
    outcomes.await.map_err(unfinished)
}

/// Or else the next restore would bring the details back. A customer who has been given new ones since keeps them.
fn erase(
    (former, present): (Customer, Option<Customer>),
    fork: Fork,
    erased: &HashSet<String>,
) -> Option<Request> {
    let since = present?.changed;
    let Profile { id, details, .. } = former.profile;
    (erased.contains(id.as_str()) && details.is_none() && since <= fork.repeated).then_some(
        Request::Change {
            change: Change::Erasure(id.into()),
            since,
        },
    )
}

/// No row says whether an account has new details since, so it loses those too.
fn erase_account(key: &str) -> Option<Request> {
    let (pool, account) = Party::split_key(key);
    let party = Party::of_account(Text::new(pool).ok()?, Text::new(account?).ok()?);
    let (change, since) = (Change::Erasure(party), 0);
    Some(Request::Change { change, since })
}

/// The database has only a customer's last name and phone number, so its profile must name those. A customer whose creation was
/// lost is created again if the firm had restricted it, or it would come back free. A profile from after the `fork` is newer than
/// the lost one, so it keeps its name and number.
fn describe((former, present): (Customer, Option<Customer>), fork: Fork) -> Option<Request> {
    let Customer {
        profile, controls, ..
    } = former;
    let is_restricted =
        controls.blocked || !controls.daily_limits.is_empty() || !profile.accepts_remittances;
    let Some(present) = present else {
        let (change, since) = (profile.into(), 0);
        return is_restricted.then_some(Request::Change { change, since });
    };
    let is_superseded = present.changed > fork.repeated;
    if is_superseded && former.changed <= fork.kept {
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
fn restrict((former, present): (Customer, Option<Customer>), fork: Fork) -> Option<Request> {
    let present = present?;
    let is_superseded = present.controls_changed > fork.repeated;
    if is_superseded && former.controls_changed <= fork.kept {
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

/// Of a lost policy, only what it took away or changed counts. Its new tokens and partners come when a gateway records its file
/// again, which first stops the work of any former token of that name.
fn set_again((former, present): (InForce, Option<InForce>), fork: Fork) -> Option<Request> {
    let since = present.as_ref().map_or(0, |it| it.changed);
    let setting = match (former.setting, present.map(|it| it.setting)) {
        (Setting::Policy(mut lost), Some(Setting::Policy(mut kept))) => {
            (lost.tokens)
                .retain(|name, it| kept.tokens.get(name).is_some_and(|old| old.hash == it.hash));
            kept.partners.retain(|it| lost.partners.contains(it));
            (kept.tokens, kept.rules) = (lost.tokens, lost.rules);
            let (dealing, lost) = (&mut kept.dealing, lost.dealing);
            dealing.deal_with = dealing.deal_with.min(lost.deal_with);
            dealing.except.extend(lost.except);
            (dealing.terms, dealing.partner_terms) = (lost.terms, lost.partner_terms);
            Setting::Policy(kept)
        }
        (lost @ Setting::Rate { .. }, _)
        | (lost @ (Setting::KeyPrefix(_) | Setting::Pin(_)), None) => lost,
        _ => return None,
    };
    let change = Change::Setting(setting);
    (former.changed > fork.kept && since <= fork.repeated)
        .then_some(Request::Change { change, since })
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

/// Also if the case had ended, since its return may be lost.
fn lock_again((former, present): (Case, Option<Case>)) -> Option<Request> {
    let present = present?;
    let had_more = former.locked > present.locked || former.awaits_review && !present.awaits_review;
    (had_more || former.payment != present.payment).then(|| {
        Request::CaseStep(CaseStep {
            case: present.opening.id(),
            action: CaseAction::Lock { more: 0 },
            by: None,
            statement: None,
        })
    })
}

/// The ends that moved nothing on the ledger hold again. An issuer has paid a completed redemption through its bank.
///
/// The firm's own redemption fails if it has lost its payment or its failure. Its issuer would take a new payment for a new order.
fn end_order((former, present): (TreasuryOrder, Option<TreasuryOrder>)) -> Option<Request> {
    use TreasuryKind::{Funding, Redemption};
    use TreasuryState::{AwaitingIssuer, Cancelled, Completed, Failed, Placed, Rejected};
    let present = present.filter(|it| matches!(it.state, Placed | AwaitingIssuer))?;
    let ended = match (&former.key, former.kind, &former.state) {
        (Some(_), _, Cancelled) | (None, Redemption, Completed) | (None, Funding, Rejected) => {
            TreasuryOrder {
                remark: former.remark,
                ..present.then(former.state)
            }
        }
        (Some(_), Redemption, AwaitingIssuer | Completed | Rejected | Failed)
            if present.state == Placed =>
        {
            TreasuryOrder {
                problem: former.problem.or(Some(Reason::Declined)),
                ..present.then(Failed)
            }
        }
        _ => return None,
    };
    Some(Request::Treasury {
        order: ended.into(),
        by: None,
    })
}

#[cfg(test)]
mod tests {
    use trellis_books::records::Key;
    use trellis_books::{Id, Money};

    use super::*;

    /// Bug 1329.
    #[test]
    fn a_redemption_that_had_been_paid_or_had_failed_does_not_pay_by_itself() {
        use TreasuryState::{AwaitingIssuer, Completed, Failed, Placed};
        let (id, text) = (Id([1; 16]), || Text::new("any").unwrap());
        let placed = TreasuryOrder {
            id,
            version: 0,
            kind: TreasuryKind::Redemption,
            key: Some(Key {
                id,
                text: text(),
                request: Default::default(),
                token: text(),
            }),
            partner: text(),
            customer: text(),
            money: Money {
                asset: 0,
                amount: 1,
            },
            bank_reference: text(),
            created_ms: 0,
            state: Placed,
            link: None,
            payment: None,
            remark: None,
            problem: None,
        };
        for lost in [AwaitingIssuer, Completed, Failed] {
            let asked = end_order((placed.then(lost), Some(placed.clone())));
            assert!(
                matches!(asked, Some(Request::Treasury { order, .. }) if order.state == Failed)
            );
        }
    }

    /// Bug 1330.
    #[test]
    fn a_lost_rate_holds_again_unless_the_new_chain_has_a_newer_one() {
        let rate = |changed| InForce {
            setting: Setting::Rate {
                buys: 0,
                sells: 1,
                rate: changed,
                fee: 0,
            },
            changed,
        };
        let fork = Fork {
            kept: 10,
            repeated: 11,
        };
        let holds_again = |present| set_again((rate(20), Some(rate(present))), fork).is_some();
        assert_eq!([5, 11, 12].map(holds_again), [true, true, false]);
    }
}
