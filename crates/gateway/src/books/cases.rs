//! Recalls, as the API shows and lists them.

use serde::Deserialize;
use trellis_books::records::{Answer, CaseState};
use trellis_books::rows::Case;
use trellis_books::{Id, Party, Row, Text};
use utoipa::IntoParams;

use super::Books;
use super::former::NOT_REBUILDING;
use super::paging::Conditions;
use super::tables::Stored;
use crate::database::{Cell, Columns, Result};
use crate::error::{ErrorCode, Reply};
use crate::model::{
    Recall, RecallDirection, RecallPage, RecallStatus, check_text, name_of, read_id,
};

/// A recall must meet all that is given.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RecallFilter {
    #[param(inline)]
    pub direction: Option<RecallDirection>,
    #[param(inline)]
    pub status: Option<RecallStatus>,
    /// The other one.
    pub firm: Option<String>,
    /// The remittance's.
    pub reference: Option<String>,
}

/// A case that the gateway has something to do for.
#[derive(sqlx::FromRow)]
pub struct CaseWork {
    pub id: String,
    pub partner: String,
    #[sqlx(try_from = "Cell")]
    pub created_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub changed: u64,
}

impl Stored for Case {
    const TABLE: &str = "posted_cases";
    const CHANGING: &[&str] = &["status", "due_ms", "changed"];

    fn columns(&self, row: &mut Columns) {
        row.text("direction", name_of(direction_of(self)))
            .text("status", name_of(RecallStatus::of(self.state)))
            .text("partner", &self.opening.partner)
            .text("reference", self.opening.reference)
            .integer("created_ms", self.created_ms)
            .integer("due_ms", self.due_ms.min(i64::MAX as u64))
            .integer("changed", self.changed);
    }
}

fn direction_of(case: &Case) -> RecallDirection {
    match case.opening.is_own() {
        true => RecallDirection::Sent,
        false => RecallDirection::Received,
    }
}

impl Books {
    pub async fn case(&self, id: Id) -> Reply<Option<Case>> {
        self.look(move |rows| rows.tables.cases.get(&id).cloned())
            .await
    }

    /// By the id that the API gives it.
    pub async fn find_case(&self, id: &str) -> Reply<Case> {
        let unknown = || ErrorCode::NotFound.because("there is no recall with that id");
        let id = read_id("rec_", id).ok_or_else(unknown)?;
        let find = || async { self.case(id).await?.ok_or_else(unknown) };
        self.find_in_the_present(find).await
    }

    /// Whom the recall or the payment with that id is about.
    pub async fn party_to_recall(&self, id: &str) -> Option<Party> {
        let (case, payment) = (read_id("rec_", id), read_id("pay_", id));
        let found = self.look(move |rows| match case {
            Some(id) => Some(rows.tables.cases.get(&id)?.opening.customer.clone()),
            None => match &rows.tables.answers.get(&payment?)?.answer {
                Answer::Order(order, _) => Some(order.payer.clone()),
                _ => None,
            },
        });
        found.await.ok()?
    }

    /// The firm's own that have not ended, and its partners' that are due by then, as far as they are saved.
    pub async fn case_work(&self, now_ms: u64) -> Result<Vec<CaseWork>> {
        let sql = &format!(
            "SELECT id, partner, created_ms, changed FROM posted_cases
             WHERE status IN ('unsent', 'open', 'withdrawing') AND (direction = 'sent' OR due_ms <= $1) AND {NOT_REBUILDING}"
        );
        let mut session = self.database.as_saved().read().await?;
        session.query(sql, vec![now_ms.into()]).await
    }

    /// The close time of that `ledger`, if it has credited that remittance to the customer.
    pub async fn credited_ms(
        &self,
        customer: &Text,
        ledger: u64,
        reference: Id,
    ) -> Result<Option<u64>> {
        let sql = "SELECT close_time_ms FROM posted_entries WHERE customer = $1 AND ledger = $2 AND reference = $3";
        let (ledger, reference) = (ledger.min(i64::MAX as u64), reference.to_string());
        let params = vec![
            customer.as_str().into(),
            ledger.into(),
            reference.as_str().into(),
        ];
        let found: Option<(i64,)> = self.database.read().await?.first(sql, params).await?;
        Ok(found.map(|it| it.0.unsigned_abs()))
    }

    pub async fn search_cases(
        &self,
        filter: &RecallFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<RecallPage> {
        let mut texts = filter.firm.iter().chain(&filter.reference);
        texts.try_for_each(|it| check_text("a firm or a reference", it))?;
        let mut conditions = Conditions::default();
        conditions.add_any("direction = ?", filter.direction.map(name_of));
        conditions.add_any("status = ?", filter.status.map(name_of));
        conditions.add_any("partner = ?", filter.firm.clone());
        conditions.add_any("reference = ?", filter.reference.clone());
        let page = self.page_of(conditions, "created_ms", cursor, limit);
        let (rows, next) = page.await?;
        let recalls = rows.iter().map(|it| self.show_case(it)).collect();
        Ok(RecallPage { recalls, next })
    }

    pub async fn show_case_with_note(&self, case: &Case) -> Reply<Recall> {
        let note = match case.opening.details {
            Some(hash) => self.details(hash).await?.shown(),
            None => None,
        };
        Ok(Recall {
            note,
            ..self.show_case(case)
        })
    }

    pub fn show_case(&self, case: &Case) -> Recall {
        let (it, assets) = (&case.opening, self.assets());
        let amount = |units| assets.format(it.money.asset, units);
        Recall {
            id: format!("rec_{}", case.key()),
            direction: direction_of(case),
            status: RecallStatus::of(case.state),
            firm: it.partner.to_string(),
            customer: it.customer.customer.to_string(),
            account: it.customer.account().map(Text::to_string),
            reference: it.reference.to_string(),
            payment: format!("pay_{}", it.senders_id),
            reason: it.reason,
            amount: amount(it.money.amount),
            asset: assets.code(it.money.asset),
            locked_amount: (!it.is_own()).then(|| amount(case.locked)),
            lock_awaits_review: case.awaits_review,
            returned_amount: amount(case.returned),
            return_payment: case.payment.map(|id| format!("pay_{id}")),
            code: match case.state {
                CaseState::Refused(code) => Some(code),
                _ => None,
            },
            created_ms: case.created_ms,
            due_ms: case.due_ms,
            extended: case.is_extended,
            idempotency_key: it.key.as_ref().map(|key| key.text.to_string()),
            note: None,
            statements: case.statements.clone(),
        }
    }
}
