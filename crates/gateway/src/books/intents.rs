//! Payment requests and holds, as the API shows and lists them.

use std::time::Duration;

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::timeout;
use trellis_books::records::{Reason, ReviewState};
use trellis_books::rows::{Incoming, Intended, IntentState};
use trellis_books::{AUTHORIZATION_MS, Id, Text};
use utoipa::{IntoParams, ToSchema};

use super::Books;
use super::paging::Conditions;
use super::references::{reference_column, reference_text};
use super::tables::{Stored, decode};
use crate::clock::now_ms;
use crate::database::{Columns, Result};
use crate::error::Reply;
use crate::model::{
    Day, Hold, HoldStatus, IntentKind, PaidBy, Qr, RequestToPay, RequestToPayStatus,
    ScannedRequest, incoming_id, name_of,
};

/// A payment request must meet all that is given.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RequestToPayFilter {
    /// The payee's id or phone number.
    pub to: Option<String>,
    /// The whole of it.
    pub reference: Option<String>,
    pub status: Option<RequestToPayStatus>,
    /// These are listed whatever their status.
    #[serde(skip)]
    #[param(ignore)]
    pub kept: Vec<Id>,
    /// The first day, in UTC, on which it may have been made.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

/// A hold must meet all that is given.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HoldFilter {
    /// The payer's id or phone number.
    pub from: Option<String>,
    /// The payee's.
    pub to: Option<String>,
    /// The whole of it.
    pub reference: Option<String>,
    pub status: Option<HoldStatus>,
    /// These are listed whatever their status.
    #[serde(skip)]
    #[param(ignore)]
    pub kept: Vec<Id>,
    /// The first day, in UTC, on which it may have been placed.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

#[derive(Serialize, ToSchema)]
pub struct RequestToPayPage {
    /// Newest first.
    pub payment_requests: Vec<RequestToPay>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct HoldPage {
    /// Newest first.
    pub holds: Vec<Hold>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

fn add_status(conditions: &mut Conditions, status: Option<String>, kept: &[Id]) {
    let others = String::from_iter(kept.iter().map(|id| format!(" OR id = '{id}'")));
    conditions.add_any(&format!("(status = ?{others})"), status);
}

fn kind_of(row: &Intended) -> IntentKind {
    match row.intent.payer {
        Some(_) => IntentKind::Hold,
        None => IntentKind::Request,
    }
}

/// What its state is called, for either kind.
fn statuses(row: &Intended) -> (RequestToPayStatus, HoldStatus) {
    match row.state {
        IntentState::Open | IntentState::Paying => (RequestToPayStatus::Open, HoldStatus::Open),
        IntentState::Paid(_) => (RequestToPayStatus::Paid, HoldStatus::Captured),
        IntentState::Cancelled => (RequestToPayStatus::Cancelled, HoldStatus::Voided),
        IntentState::Expired => (RequestToPayStatus::Expired, HoldStatus::Expired),
    }
}

impl Stored for Intended {
    const TABLE: &str = "posted_intents";
    const CHANGING: &[&str] = &["status", "ledger", "place"];

    fn columns(&self, row: &mut Columns) {
        let (intent, kind) = (&self.intent, kind_of(self));
        let entry = match &self.state {
            IntentState::Paid(it) if matches!(it.by, Incoming::Remittance(_)) => {
                Some((it.ledger, it.place))
            }
            _ => None,
        };
        let ((ledger, place), (request, hold)) = (entry.unzip(), statuses(self));
        let status = match kind {
            IntentKind::Request => name_of(request),
            IntentKind::Hold => name_of(hold),
        };
        row.text("kind", kind.prefix())
            .optional_text("payer", intent.payer.as_ref())
            .text("payee", &intent.payee.customer)
            .optional_text("reference", reference_column(&intent.reference))
            .text("status", status)
            .integer("created_ms", self.created_ms)
            .integer("expires_ms", self.expires_ms())
            .optional_integer("ledger", ledger)
            .optional_integer("place", place.map(u64::from));
    }
}

impl Books {
    pub async fn intent(&self, kind: IntentKind, id: Id) -> Reply<Intended> {
        let find = || async {
            let found = self.look(move |rows| rows.tables.intents.get(&id).cloned());
            (found.await?.filter(|it| kind_of(it) == kind)).ok_or_else(|| kind.unknown())
        };
        self.find_in_the_present(find).await
    }

    /// For a payment request whose payment has just been authorized. If it could expire before that settles, this waits to see,
    /// since the payer would otherwise hear nothing.
    pub async fn see_out_request(&self, id: Id) -> Reply<()> {
        let mut postings = self.in_memory();
        loop {
            let close_time_ms = postings.borrow_and_update().close_time_ms;
            let row = self.intent(IntentKind::Request, id).await?;
            let left_ms = row.expires_ms().saturating_sub(now_ms());
            if left_ms > AUTHORIZATION_MS || matches!(row.state, IntentState::Paid(_)) {
                return Ok(());
            } else if close_time_ms > row.expires_ms() {
                return Err(Reason::NoLongerOpen.into());
            } else if timeout(Duration::from_millis(left_ms), postings.changed())
                .await
                .is_err()
            {
                self.await_the_present().await?;
            }
        }
    }

    /// Returns once no authorization of that payment request is open.
    pub async fn wait_while_paying(&self, id: Id) -> Reply<()> {
        let mut postings = self.in_memory();
        let is_paying = move |rows: &mut trellis_books::Books| {
            (rows.tables.intents.get(&id)).is_some_and(|it| it.state == IntentState::Paying)
        };
        while self.look(is_paying).await? && postings.changed().await.is_ok() {}
        Ok(())
    }

    /// Up to `most` that are open, and have expired by that close time.
    pub async fn overdue_intents(&self, close_time_ms: u64, most: u64) -> Result<Vec<Id>> {
        let sql = "SELECT body FROM posted_intents WHERE status = 'open' AND expires_ms <= $1 ORDER BY expires_ms LIMIT $2";
        let params = vec![close_time_ms.into(), most.into()];
        let bodies: Vec<(String,)> = self
            .database
            .as_saved()
            .read()
            .await?
            .query(sql, params)
            .await?;
        let id = |(body,): &(String,)| Ok(decode::<Intended>(body)?.intent.key.id);
        bodies.iter().map(id).collect()
    }

    /// For whoever has the request's QR code.
    pub async fn scan(&self, id: Id) -> Reply<ScannedRequest> {
        let row = self.intent(IntentKind::Request, id).await?;
        let (request, payee) = (self.show_request(&row), &row.intent.payee);
        let payee = self.customer_of(payee).await?;
        let is_open = request.status == RequestToPayStatus::Open;
        Ok(ScannedRequest {
            firm: self.firm().into(),
            name: match payee.filter(|_| is_open) {
                Some(payee) => payee.known_name()?.map(String::from),
                None => None,
            },
            status: request.status,
            amount: request.amount,
            asset: request.asset,
            reference: request.reference,
            expires_ms: request.expires_ms,
        })
    }

    pub async fn search_requests(
        &self,
        filter: &RequestToPayFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<RequestToPayPage> {
        let mut conditions = Conditions::default();
        conditions.add("kind = ?", IntentKind::Request.prefix());
        conditions.add_any("payee = ?", self.id_sought(&filter.to).await?);
        conditions.add_any("reference = ?", filter.reference.as_ref().map(hex::encode));
        add_status(&mut conditions, filter.status.map(name_of), &filter.kept);
        conditions.add_days("created_ms", filter.first_day, filter.last_day)?;
        let (rows, next) = self
            .page_of(conditions, "created_ms", cursor, limit)
            .await?;
        let payment_requests = try_join_all(rows.iter().map(|it| self.request_now(it))).await?;
        Ok(RequestToPayPage {
            payment_requests,
            next,
        })
    }

    pub async fn search_holds(
        &self,
        filter: &HoldFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<HoldPage> {
        let mut conditions = Conditions::default();
        conditions.add("kind = ?", IntentKind::Hold.prefix());
        conditions.add_any("payer = ?", self.id_sought(&filter.from).await?);
        conditions.add_any("payee = ?", self.id_sought(&filter.to).await?);
        conditions.add_any("reference = ?", filter.reference.as_ref().map(hex::encode));
        add_status(&mut conditions, filter.status.map(name_of), &filter.kept);
        conditions.add_days("created_ms", filter.first_day, filter.last_day)?;
        let (rows, next) = self
            .page_of(conditions, "created_ms", cursor, limit)
            .await?;
        let holds = try_join_all(rows.iter().map(|it| self.hold_now(it))).await?;
        Ok(HoldPage { holds, next })
    }

    /// With what has become of its payment's review, which a webhook leaves out.
    pub async fn request_now(&self, row: &Intended) -> Reply<RequestToPay> {
        let payment = self.paid_by_now(row).await?;
        Ok(RequestToPay {
            payment,
            ..self.show_request(row)
        })
    }

    pub async fn hold_now(&self, row: &Intended) -> Reply<Hold> {
        let payment = self.paid_by_now(row).await?;
        Ok(Hold {
            payment,
            ..self.show_hold(row)
        })
    }

    async fn paid_by_now(&self, row: &Intended) -> Reply<Option<PaidBy>> {
        let mut payment = self.paid_by(row);
        if let Some(PaidBy {
            review: Some(review),
            locked,
            ..
        }) = &mut payment
        {
            *locked = self.review_row(review).await?.state != ReviewState::Allowed;
        }
        Ok(payment)
    }

    pub fn show_request(&self, row: &Intended) -> RequestToPay {
        let (intent, assets) = (&row.intent, self.assets());
        let qr = Qr {
            firm: Text::new(self.firm()).expect("the trust map has checked the firm's name"),
            request: intent.key.id,
        };
        RequestToPay {
            id: IntentKind::Request.id(intent.key.id),
            idempotency_key: intent.key.text.to_string(),
            qr: qr.to_string(),
            status: statuses(row).0,
            to: intent.payee.customer.to_string(),
            account: intent.payee.account().map(Text::to_string),
            amount: assets.format(intent.money.asset, intent.money.amount),
            asset: assets.code(intent.money.asset),
            reference: reference_text(&intent.reference),
            created_ms: row.created_ms,
            expires_ms: row.expires_ms(),
            payment: self.paid_by(row),
        }
    }

    pub fn show_hold(&self, row: &Intended) -> Hold {
        let (intent, assets) = (&row.intent, self.assets());
        Hold {
            id: IntentKind::Hold.id(intent.key.id),
            idempotency_key: intent.key.text.to_string(),
            status: statuses(row).1,
            from: intent
                .payer
                .as_ref()
                .map(Text::to_string)
                .unwrap_or_default(),
            to: intent.payee.customer.to_string(),
            amount: assets.format(intent.money.asset, intent.money.amount),
            asset: assets.code(intent.money.asset),
            reference: reference_text(&intent.reference),
            created_ms: row.created_ms,
            expires_ms: row.expires_ms(),
            payment: self.paid_by(row),
        }
    }

    fn paid_by(&self, row: &Intended) -> Option<PaidBy> {
        let IntentState::Paid(it) = &row.state else {
            return None;
        };
        Some(PaidBy {
            id: incoming_id(it.by),
            firm: it.firm.as_ref().map(Text::to_string),
            amount: self.assets().format(row.intent.money.asset, it.amount),
            ledger: it.ledger,
            review: (it.review.as_ref()).map(|it| self.review_ids.id_of(it.as_str())),
            locked: false,
        })
    }

    /// The type and the data of its webhook.
    pub(super) fn intent_event(&self, row: &Intended) -> (&'static str, serde_json::Value) {
        let (request, hold) = match statuses(row).0 {
            RequestToPayStatus::Open => ("payment_request.created", "hold.placed"),
            RequestToPayStatus::Paid => ("payment_request.paid", "hold.captured"),
            RequestToPayStatus::Cancelled => ("payment_request.cancelled", "hold.voided"),
            RequestToPayStatus::Expired => ("payment_request.expired", "hold.expired"),
        };
        match kind_of(row) {
            IntentKind::Request => (request, json!(self.show_request(row))),
            IntentKind::Hold => (hold, json!(self.show_hold(row))),
        }
    }
}
