//! Listing and searching the idempotency keys that were refused.

use serde::{Deserialize, Serialize};
use trellis_books::rows::Refused;
use utoipa::{IntoParams, ToSchema};

use super::Books;
use super::paging::Conditions;
use super::references::{reference_column, reference_text};
use super::tables::Stored;
use crate::database::Columns;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{Day, RefusedKey, name_of};

/// Ends the key of a refusal that refuses nothing, and only notes a fact in the log. No list shows those. A back end's keys are in ASCII.
pub const MARK: &str = "·mark";
/// What such a row has for its code.
const MARK_CODE: &str = "mark";

/// A refusal must meet all that is given.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RefusalFilter {
    /// The id or phone number of the payer, or of a payment request's payee.
    pub customer: Option<String>,
    /// The whole of the idempotency key.
    pub key: Option<String>,
    /// The whole of it.
    pub reference: Option<String>,
    pub code: Option<ErrorCode>,
    /// The first day, in UTC, on which it may have been refused.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

#[derive(Serialize, ToSchema)]
pub struct RefusalPage {
    /// Newest first.
    pub refusals: Vec<RefusedKey>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

impl Stored for Refused {
    const TABLE: &str = "posted_refusals";

    fn columns(&self, row: &mut Columns) {
        let attempt = self.refusal.attempt.as_ref();
        let reference = attempt.and_then(|it| reference_column(&it.reference));
        let code = match self.refusal.key.text.as_str().ends_with(MARK) {
            true => MARK_CODE.into(),
            false => name_of(ApiError::from(self.refusal.reason).code),
        };
        row.optional_text("customer", attempt.map(|it| &it.customer.customer))
            .optional_text("account", attempt.and_then(|it| it.customer.account()))
            .optional_text("reference", reference)
            .text("code", code)
            .integer("refused_ms", self.refused_ms.unwrap_or(0));
    }
}

impl Books {
    pub async fn search_refusals(
        &self,
        filter: &RefusalFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<RefusalPage> {
        let id_of = |key: &String| self.keys().payment_id(key).replace("pay_", "");
        let mut conditions = Conditions::default();
        conditions.add_any("customer = ?", self.id_sought(&filter.customer).await?);
        conditions.add_any("id = ?", filter.key.as_ref().map(id_of));
        conditions.add_any("reference = ?", filter.reference.as_ref().map(hex::encode));
        conditions.add_any("code = ?", filter.code.map(name_of));
        conditions.add_any("code <> ?", Some(MARK_CODE.to_owned()));
        conditions.add_days("refused_ms", filter.first_day, filter.last_day)?;
        let (rows, next) = self
            .page_of::<Refused>(conditions, "refused_ms", cursor, limit)
            .await?;
        let hashes = rows.iter().filter_map(|it| it.refusal.details).collect();
        let messages = self
            .details_of(&mut self.database.read().await?, hashes)
            .await?;
        let show = |Refused {
                        refusal,
                        refused_ms,
                    }: Refused| {
            let (error, attempt) = (ApiError::from(refusal.reason), refusal.attempt.as_ref());
            let message = refusal.details.and_then(|it| messages.get(it).shown());
            RefusedKey {
                idempotency_key: refused_ms.map(|_| refusal.key.text.to_string()),
                code: error.code,
                message: message.unwrap_or(error.message),
                customer: attempt.map(|it| it.customer.customer.to_string()),
                account: attempt.and_then(|it| Some(it.customer.account()?.to_string())),
                amount: attempt.map(|it| self.assets().format(it.money.asset, it.money.amount)),
                asset: attempt.map(|it| self.assets().code(it.money.asset)),
                reference: attempt.and_then(|it| reference_text(&it.reference)),
                refused_ms,
            }
        };
        let refusals = rows.into_iter().map(show).collect();
        Ok(RefusalPage { refusals, next })
    }
}
