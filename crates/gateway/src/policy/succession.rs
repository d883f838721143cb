//! Giving a token's name to a new secret.
//!
//! A payout, a review and a treasury order record only the name of the token that asked for them. After a theft, an operator
//! makes a new token of the same name, and the thief's work would go on under that. So the name is first taken out of the
//! policy, then its open work is stopped, and only then does the new secret get it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trellis_books::records::{
    Answer, PauseCause, PayoutAction, Policy, Reason, ReviewState, Status, Steering, TreasuryOrder,
    TreasuryState, Verdict,
};
use trellis_books::rows::Answered;
use trellis_books::{Authority, Decision, Request, Text};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::intake::{Intake, Outcome, grounds};

const STOPS_AT_ONCE: usize = 1_024;
const REPLACED: &str = "The token that ordered it has been replaced, so a person must decide it.";

/// The policy to record next, on the way from the `recorded` one to the `wanted` one.
pub async fn next_policy(
    books: &Books,
    intake: &Intake,
    recorded: Option<&Policy>,
    wanted: Policy,
) -> Reply<Policy> {
    // The work that a base carries belongs to the tokens of the first file.
    let Some(recorded) = recorded.filter(|it| !it.files.is_empty()) else {
        return Ok(wanted);
    };
    let mut kept = recorded.clone();
    (kept.tokens).retain(|name, old| {
        wanted
            .tokens
            .get(name)
            .is_some_and(|it| it.hash == old.hash)
    });
    let new = BTreeSet::from_iter(
        wanted
            .tokens
            .keys()
            .filter(|it| !kept.tokens.contains_key(*it)),
    );
    if new.iter().any(|it| recorded.tokens.contains_key(*it)) {
        // It has the old digest, so the file still counts as edited.
        return Ok(kept);
    } else if !new.is_empty() {
        let stops = stream::iter(stops_of(books, &new).await?).map(Ok);
        (stops.try_for_each_concurrent(STOPS_AT_ONCE, |it| stop(intake, it))).await?;
    }
    Ok(wanted)
}

async fn stop(intake: &Intake, request: Request) -> Reply<()> {
    let (own, deadline) = (grounds(Authority::Gateway), Instant::now() + REPLY_TIME);
    let Outcome { decision, answer } = intake.ask(request, &own, deadline).await?;
    // An open transfer may be cancelled, which frees its key. And a treasury order pays again if its transfer expires.
    let may_pay_again = |it: Answered| matches!(it.answer, Answer::Order(_, it) if !matches!(it.status, Status::Confirmed { .. }));
    match decision {
        Decision::Done if !answer.is_some_and(may_pay_again) => Ok(()),
        // The payment of a treasury order has a review, which is stopped like any other.
        Decision::KeyReused => Ok(()),
        _ => Err(ErrorCode::TryLater.because("a former token's work could not be stopped yet")),
    }
}

/// What stops the work that was ordered under those names. No token has them, so there can be no more of it.
async fn stops_of(books: &Books, names: &BTreeSet<&Text>) -> Reply<Vec<Request>> {
    let work = books.open_work(|name| names.contains(name)).await?;
    let mut stops = Vec::from_iter(work.payouts.iter().map(|it| Request::Steer {
        steering: Steering {
            payout: it.order.key.id,
            action: PayoutAction::Pause(PauseCause::TokenRevoked),
            by: None,
        },
        version: None,
    }));
    for order in &work.treasury_orders {
        stops.push(match &order.state {
            TreasuryState::Paying { by, .. } => books.refusal_of_payment(order, by).await?,
            _ => Request::Treasury {
                order: Box::new(TreasuryOrder {
                    problem: Some(Reason::Declined),
                    ..order.then(TreasuryState::Failed)
                }),
                by: None,
            },
        });
    }
    for review in work.reviews {
        stops.extend(match review.state {
            ReviewState::Screening => Some(Request::Verdict(Verdict {
                details: Some(
                    books
                        .keep_details(review.customer.key(), REPLACED.into())
                        .await?,
                ),
                review: review.id,
                state: ReviewState::Held,
                by: None,
            })),
            _ => books.refusal_as_revoked(&review).await?,
        });
    }
    Ok(stops)
}
