//! Keys that had an answer in the lost ledgers, and that a gateway would now pay with no further request.

use trellis_books::Request;
use trellis_books::records::{Review, ReviewState, TreasuryOrder, TreasuryState, Verdict};
use trellis_books::rows::Refused;

use crate::books::Books;
use crate::error::Reply;

/// For the payments that were refused after their review. One that is being screened again waits for a person.
pub async fn of_reviews(books: &Books) -> Reply<Vec<Request>> {
    let mut lost = books.changed_rows::<Refused>().await?;
    lost.retain(|(_, present)| present.is_none());
    let stops = books.look(move |rows| {
        Vec::from_iter(lost.iter().filter_map(|(Refused { refusal, .. }, _)| {
            let review = rows
                .tables
                .reviews
                .get(&Review::id_of_order(refusal.key.id))?;
            match review.state {
                ReviewState::Allowed => Some(Request::Refuse {
                    refusal: refusal.clone(),
                    payer: review.customer.clone(),
                }),
                ReviewState::Screening => Some(Request::Verdict(Verdict {
                    review: review.id.clone(),
                    state: ReviewState::Held,
                    details: refusal.details,
                    by: None,
                })),
                _ => None,
            }
        }))
    });
    stops.await
}

/// For the firm's own redemptions whose payment had begun, and has lost its end. Their issuer would take a new payment for a
/// new order.
pub async fn of_redemptions(books: &Books) -> Reply<Vec<Request>> {
    let mut refusals = Vec::new();
    for (former, present) in books.changed_rows::<TreasuryOrder>().await? {
        if let Some(order) = present.filter(|it| it.key.is_some() && it.version < former.version)
            && let TreasuryState::Paying { by, .. } = &order.state
        {
            refusals.push(books.refusal_of_payment(&order, by).await?);
        }
    }
    Ok(refusals)
}
