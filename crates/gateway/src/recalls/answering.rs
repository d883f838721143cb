//! The payee's firm's side of a case. A step that has been taken is harmless to ask for again, so only a return needs a key.

use std::time::Duration;

use trellis_books::records::{CaseAction, CaseState, RefusalCode};
use trellis_books::rows::Case;
use trellis_books::{Credential, Row};

use super::Recalls;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{Payment, Recall, RecallStatus, RefundRequest, name_of};

impl Recalls {
    pub async fn lock(&self, token: &Credential, id: &str) -> Reply<Recall> {
        let case = self.find_received(id).await?;
        if case.opening.customer.is_account() {
            let why = "that account's money is in your core, so lock it there";
            return Err(ErrorCode::Declined.because(why));
        }
        let lock = CaseAction::Lock { more: 0 };
        self.take(token, &case, lock, CaseState::Open).await
    }

    pub async fn extend(&self, token: &Credential, id: &str) -> Reply<Recall> {
        let case = self.find_received(id).await?;
        (self.take(token, &case, CaseAction::Extend, CaseState::Open)).await
    }

    pub async fn refuse(&self, token: &Credential, id: &str, code: RefusalCode) -> Reply<Recall> {
        let (case, refused) = (self.find_received(id).await?, CaseState::Refused(code));
        (self.take(token, &case, CaseAction::Become(refused), refused)).await
    }

    pub async fn give_back(
        &self,
        token: &Credential,
        key: &str,
        id: &str,
        request: &RefundRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let case = self.find_received(id).await?;
        if request.amount.is_none() {
            return Err(ErrorCode::BadRequest.because("give the amount to return"));
        }
        let reference = case.opening.reference.to_string();
        let sent =
            (self.remittances).send_back(token, key, &reference, request, Some(case.key()), wait);
        sent.await.map_err(in_words_of_recalls)
    }

    async fn take(
        &self,
        token: &Credential,
        case: &Case,
        action: CaseAction,
        then: CaseState,
    ) -> Reply<Recall> {
        let taken = self.orders.step_case(case.key(), action, Some(token), None);
        match taken.await.map_err(in_words_of_recalls)? {
            case if case.state == then => Ok(self.books.show_case(&case)),
            case => Err(already_decided(&case)),
        }
    }

    async fn find_received(&self, id: &str) -> Reply<Case> {
        let case = self.books.find_case(id).await?;
        let why = "only the payee's firm can lock, extend, return or refuse a recall";
        ((!case.opening.is_own()).then_some(case)).ok_or_else(|| ErrorCode::BadRequest.because(why))
    }
}

pub(super) fn already_decided(case: &Case) -> ApiError {
    let status = name_of(RecallStatus::of(case.state));
    ErrorCode::AlreadyDecided.because(format!("the recall is {status}, and not by this decision"))
}

/// The books' own messages for these speak of payment requests and holds.
fn in_words_of_recalls(error: ApiError) -> ApiError {
    let message = match error.code {
        ErrorCode::NoLongerOpen => {
            "that recall has ended or is overdue; a refund is still possible"
        }
        ErrorCode::WrongAmount => {
            "that is more than the recall asks for, or than is left to refund"
        }
        _ => return error,
    };
    ApiError {
        message: message.into(),
        ..error
    }
}
