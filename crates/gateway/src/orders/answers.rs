//! What the posted books say of a key.

use std::time::Duration;

use tokio::time::Instant;
use trellis_books::records::{Answer, Refusal};
use trellis_books::rows::Answered;
use trellis_books::{Decision, Id};

use super::ordering::Ordering;
use super::{Orders, unrecorded};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{Particulars, Payment, PaymentKind, check_text};

impl Orders {
    /// The reply to a request whose key has `answered`. It waits while that is pending, until the request's deadline.
    pub async fn answer(&self, it: &Ordering, mut answered: Answered) -> Reply<Payment> {
        check_same_request(it, &answered)?;
        if answered.answer.is_pending() {
            let settled = self.books.settled_from(answered, it.deadline).await?;
            answered = settled.ok_or_else(ApiError::withdrawn)?;
            check_same_request(it, &answered)?;
        }
        let request = &it.asked.request;
        let to = request["to"]
            .as_str()
            .or(request["owner"].as_str())
            .map(String::from);
        // The request says all that the details of these would, so they need no read, and a restore changes no answer.
        let is_told = !matches!(it.asked.kind, PaymentKind::Remittance | PaymentKind::Refund);
        let told = is_told.then(|| Particulars {
            to: to.clone(),
            ..Particulars::default()
        });
        let mut payment = self.show(&answered, told).await?;
        // A refund's request names no payee. Its `to` only serves the request's hash, and is not what the first answer showed.
        if payment.details_lost && it.asked.kind != PaymentKind::Refund {
            payment.to = to.unwrap_or_default();
        }
        Ok(payment)
    }

    pub async fn find(&self, id: &str, wait: Duration) -> Reply<Payment> {
        check_text("an id", id)?;
        let unknown = || ErrorCode::NotFound.because("there is no payment with that id");
        let bytes = id
            .strip_prefix("pay_")
            .and_then(|it| hex::FromHex::from_hex(it).ok());
        let found = self
            .books
            .settled(Id(bytes.ok_or_else(unknown)?), Instant::now() + wait)
            .await?;
        let paid = found.filter(|it| !matches!(it.answer, Answer::Refused(_) | Answer::Intent(_)));
        self.show(&paid.ok_or_else(unknown)?, None).await
    }

    pub async fn show_refusal(&self, refusal: &Refusal) -> Reply<ApiError> {
        let mut error = ApiError::from(refusal.reason);
        if let Some(hash) = refusal.details
            && let Some(message) = self.books.details(hash).await?.shown()
        {
            error = error.code.because(message);
        }
        Ok(ApiError {
            unpaid: true,
            ..error
        })
    }

    async fn show(&self, answered: &Answered, told: Option<Particulars>) -> Reply<Payment> {
        let told = match (&answered.answer, told) {
            (Answer::Refused(refusal), _) => return Err(self.show_refusal(refusal).await?),
            (_, None) => match answered.answer.details() {
                Some(hash) => self.books.details(hash).await?.particulars(),
                None => None,
            },
            (_, told) => told,
        };
        Ok(self
            .books
            .show_payment(answered, told)
            .expect("it is no refusal"))
    }
}

fn check_same_request(it: &Ordering, answered: &Answered) -> Reply<()> {
    let is_same = answered
        .answer
        .key()
        .is_some_and(|key| key.is_for(it.key.request));
    is_same
        .then_some(())
        .ok_or_else(|| unrecorded(Decision::KeyReused))
}
