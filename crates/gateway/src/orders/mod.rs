//! The decisions of the back end's API: from a request to the writer, and from the posted books to its answer.
//!
//! No rule is checked here that the writer does not check again, since what is read here may be out of date by the time that
//! an append is accepted. So whatever a request goes by must be in its placement or among its `Grounds`.
//!
//! A request that is malformed is refused before its idempotency key is looked at, and changes nothing.
//! Any other final answer, a refusal too, is recorded under the key, and every copy of the request gets the same.

mod answers;
mod cases;
mod contacts;
mod customers;
mod erasing;
mod intents;
mod open_deals;
mod ordering;
mod payments;
mod refunds;
mod reviews;
mod treasury;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trellis_books::records::Deal;
use trellis_books::{Decision, Grounds, Request};

use self::open_deals::OpenDeals;
pub use self::ordering::{Cleared, Ordering};
use crate::books::Books;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::Intake;
use crate::webhooks::Webhooks;

/// How long a request waits for its record to be posted, however little its `wait_ms` is. Before that there is nothing to tell.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub struct Orders {
    books: Arc<Books>,
    intake: Intake,
    /// Without it, whatever must be screened waits in a review.
    webhooks: Option<Arc<Webhooks>>,
    open_deals: OpenDeals,
}

impl Orders {
    pub fn new(books: Arc<Books>, intake: Intake, webhooks: Option<Arc<Webhooks>>) -> Orders {
        Orders {
            books,
            intake,
            webhooks,
            open_deals: OpenDeals::default(),
        }
    }

    pub async fn see_out(&self, is_affected: impl Fn(&Deal) -> bool) -> Reply<()> {
        self.open_deals.see_out(&self.books, is_affected).await
    }

    /// For a request that has no idempotency key.
    async fn ask(&self, request: Request, grounds: &Grounds) -> Reply<Decision> {
        Ok(self
            .intake
            .ask(request, grounds, Instant::now() + PATIENCE)
            .await?
            .decision)
    }
}

/// The answer to a request for which the writer has recorded nothing.
pub fn unrecorded(decision: Decision) -> ApiError {
    match decision {
        Decision::KeyReused => ErrorCode::KeyReused.because(
            "that idempotency key was used for a different request, which may have paid; send that one to find out",
        ),
        Decision::StaleKey => ErrorCode::StaleKey.because(
            "the books were restored before their upgrade, and cannot tell what became of that idempotency key; it pays nothing now, \
             but may have paid before; new keys must begin with the `key_prefix` of /v1/status",
        ),
        Decision::OwnOrder => ErrorCode::Forbidden.because("a payment must be allowed by another token than the one that asked for it"),
        Decision::Revoked => ErrorCode::Unauthorized.because("that token has been revoked"),
        Decision::TooManyRefusals => ErrorCode::TryLater.because(
            "it would be refused or held, and too many have been just now; send the same request again in 10 s",
        ),
        Decision::TooManyCases => ErrorCode::TryLater.because("too many of that firm's recalls are open"),
        Decision::PhoneTaken => ErrorCode::PhoneTaken.because("another customer has that phone number; take it from that one first"),
        Decision::PhoneInDoubt => ApiError::phone_in_doubt(),
        Decision::NotThePool => ErrorCode::BadRequest.because("only the customer that [core] names as its `pool` has accounts"),
        Decision::Declined(reason) => reason.into(),
        Decision::Malformed => ErrorCode::BadRequest.because("no ledger could take that request"),
        _ => ErrorCode::TryLater.because("another change came between; send the same request again"),
    }
}
