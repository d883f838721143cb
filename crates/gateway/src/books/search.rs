//! Listing and searching the payments that the firm has made.
//!
//! Each index or column adds to the cost of every payment, so only the customer, the time and the status have any. A search
//! by a payee, a firm or an id on the ledger decodes the rows that those leave. It runs on the reports' connections, for which no payment waits.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use trellis_books::Text;
use trellis_books::records::{Answer, Destination};
use trellis_books::rows::{Answered, Customer};
use trellis_client::api::Address;
use trellis_ledger::{Hash, PublicKey};
use utoipa::{IntoParams, ToSchema};

use super::Books;
use super::paging::{Conditions, end_page};
use super::tables::{decode, find};
use crate::database::{self, Cell, Session};
use crate::error::ApiError;
use crate::model::{Day, Particulars, Payment, PaymentStatus, check_text};
use crate::typed::{is_phone, readings, trimmed};

/// A payment must meet all that is given.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PaymentFilter {
    /// The id or phone number of the customer who pays.
    pub customer: Option<String>,
    /// The whole of a payment's `id`, `idempotency_key`, `ledger_payment` or `to`. A phone number also finds payments to the customer who has it now.
    pub search: Option<String>,
    /// The other firm of a remittance or an exchange.
    pub firm: Option<String>,
    pub status: Option<PaymentStatus>,
    /// The first day, in UTC, on which it may have been made.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

#[derive(Serialize, ToSchema)]
pub struct PaymentPage {
    /// Newest first.
    pub payments: Vec<Payment>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

/// A search decodes this many at a time.
const ROWS_AT_ONCE: usize = 10_000;

#[derive(sqlx::FromRow)]
struct AnswerRow {
    id: String,
    body: String,
    #[sqlx(try_from = "Cell")]
    created_ms: u64,
}

/// What a search may mean, in the forms that a record has.
struct Sought {
    texts: Vec<String>,
    hashes: Vec<Hash>,
    addresses: Vec<PublicKey>,
    /// The personal details that have one of `texts` as their payee.
    details: HashSet<Hash>,
    /// The customers who have one of `texts` as their number. Their ids mean nothing at another firm, or as a key.
    holders: Vec<String>,
    holders_details: HashSet<Hash>,
}

impl Books {
    /// The id of the customer that a filter names. A name that is nobody's stands for itself, and finds nothing.
    pub async fn id_sought(&self, name: &Option<String>) -> Result<Option<String>, ApiError> {
        let Some(name) = name else { return Ok(None) };
        let found = self.seek_customer(name).await?;
        Ok(Some(found.map_or_else(|| name.clone(), |it| it.id)))
    }

    pub async fn search_payments(
        &self,
        filter: &PaymentFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<PaymentPage, ApiError> {
        let customer = self.id_sought(&filter.customer).await?;
        let read = |text: &str| check_text("a search", trimmed(text)).map(|()| readings(text));
        let firms = filter.firm.as_deref().map(read).transpose()?;
        let texts = filter.search.as_deref().map(read).transpose()?;
        let phones = texts.iter().flatten().filter(|it| is_phone(it)).collect();
        let holders = Vec::from_iter(self.phone_owners(phones).await?.into_values());
        let mut session = self.database.snapshot().await?;
        let sought = match texts {
            Some(texts) => Some(Sought::new(&mut session, texts, holders).await?),
            None => None,
        };
        let ids = match &sought {
            Some(sought) => self.only_ids(&mut session, sought).await?,
            None => None,
        };
        let is_wanted = |it: &Answered| {
            sought
                .as_ref()
                .is_none_or(|sought| sought.is_in(it, self.firm()))
                && (firms.as_ref())
                    .is_none_or(|firms| firms.iter().any(|firm| other_firm(it) == Some(firm)))
        };
        let step = if sought.is_some() || firms.is_some() {
            ROWS_AT_ONCE
        } else {
            limit + 1
        };
        let (mut found, mut cursor) = (Vec::new(), cursor.map(String::from));
        loop {
            let mut conditions = filter.conditions(customer.as_deref())?;
            if let Some(ids) = &ids {
                conditions.add_one_of("id", ids);
            }
            let (sql, params) =
                conditions.page(("posted_answers", "created_ms"), cursor.as_deref(), step)?;
            let mut rows: Vec<AnswerRow> = session.query(&sql, params).await?;
            cursor = end_page(&mut rows, step, |row| (row.created_ms, &row.id));
            for row in rows {
                let answered = decode(&row.body)?;
                found.extend(is_wanted(&answered).then_some((row, answered)));
            }
            if cursor.is_none() || found.len() > limit {
                break;
            }
        }
        let next = end_page(&mut found, limit, |(row, _)| (row.created_ms, &row.id));
        let answers = Vec::from_iter(found.into_iter().map(|(_, answered)| answered));
        let payments = self.show_payments(&mut session, &answers).await?;
        Ok(PaymentPage { payments, next })
    }

    /// If a search can mean nothing but a payment's id or its key, the rows that could have it. An id follows from its key.
    async fn only_ids(
        &self,
        session: &mut Session,
        sought: &Sought,
    ) -> database::Result<Option<Vec<String>>> {
        let names = Vec::from_iter(
            sought
                .texts
                .iter()
                .filter_map(|it| Text::new(it.as_str()).ok()),
        );
        let may_be_more = !(sought.hashes.is_empty()
            && sought.addresses.is_empty()
            && sought.details.is_empty()
            && sought.holders.is_empty())
            || sought.texts.iter().any(|it| {
                self.roster()
                    .map()
                    .firm(crate::firm_name::sponsor_of(it))
                    .is_some()
            })
            || !find::<Customer>(session, &names).await?.is_empty();
        let ids = sought
            .texts
            .iter()
            .flat_map(|it| [it.clone(), self.keys().payment_id(it)]);
        let digits = ids.filter_map(|id| id.strip_prefix("pay_").map(String::from));
        Ok((!may_be_more).then(|| digits.collect()))
    }
}

impl PaymentFilter {
    fn conditions(&self, customer: Option<&str>) -> Result<Conditions, ApiError> {
        let mut conditions = Conditions::default();
        if let Some(id) = customer {
            conditions.add("customer = ?", id);
        }
        if let Some(status) = serde_json::json!(self.status).as_str() {
            conditions.add("status = ?", status);
        }
        conditions.add_days("created_ms", self.first_day, self.last_day)?;
        Ok(conditions)
    }
}

impl Sought {
    async fn new(
        session: &mut Session,
        mut texts: Vec<String>,
        holders: Vec<String>,
    ) -> database::Result<Sought> {
        texts.sort();
        texts.dedup();
        let details = details_that_name(session, &texts).await?;
        let holders_details = details_that_name(session, &holders).await?;
        let addresses = texts.iter().filter_map(|it| it.parse::<Address>().ok());
        Ok(Sought {
            hashes: texts.iter().filter_map(|it| it.parse().ok()).collect(),
            addresses: addresses.map(|it| it.0).collect(),
            texts,
            details,
            holders,
            holders_details,
        })
    }

    fn is_in(&self, Answered { id, answer, .. }: &Answered, own_firm: &str) -> bool {
        let is = |text: &str| self.texts.iter().any(|it| it == text);
        let (progress, is_named) = match answer {
            Answer::Refused(_) | Answer::Intent(_) => return false,
            Answer::Keyless(it, progress) => (progress, is(it.to.as_str())),
            Answer::Trade(trade, progress) => (progress, is(trade.firm.as_str())),
            Answer::Order(order, progress) => {
                let is_payee = match &order.to {
                    Destination::Customer(payee) => {
                        let payee = &payee.customer;
                        is(payee.as_str()) || self.holders.iter().any(|it| it == payee.as_str())
                    }
                    Destination::Remittance { firm } if firm.as_str() == own_firm => order
                        .details
                        .is_some_and(|it| self.holders_details.contains(&it)),
                    Destination::Address(owner) | Destination::Freeze { owner, .. } => {
                        self.addresses.contains(owner)
                    }
                    _ => false,
                };
                let is_told = order.details.is_some_and(|it| self.details.contains(&it));
                (progress, is_payee || is_told || is(order.key.text.as_str()))
            }
        };
        let mut ids = self.texts.iter().filter_map(|it| it.strip_prefix("pay_"));
        is_named
            || self.hashes.contains(&progress.ledger_payment)
            || ids.any(|it| it == id.to_string())
    }
}

/// The personal details that have one of `payees` as their payee.
async fn details_that_name(
    session: &mut Session,
    payees: &[String],
) -> database::Result<HashSet<Hash>> {
    let has = session.either("strpos", "instr");
    let sql = format!("SELECT id, details FROM personal_details WHERE {has}(details, $1) > 0");
    let mut details = HashSet::new();
    for text in payees {
        let field = format!("\"to\":{}", serde_json::json!(text));
        for (id, told) in session
            .query::<(String, String)>(&sql, vec![field.as_str().into()])
            .await?
        {
            let is_payee = serde_json::from_str(&told)
                .is_ok_and(|it: Particulars| it.to.as_ref() == Some(text));
            details.extend(id.parse::<Hash>().ok().filter(|_| is_payee));
        }
    }
    Ok(details)
}

fn other_firm(answered: &Answered) -> Option<&str> {
    match &answered.answer {
        Answer::Keyless(it, _) => Some(it.to.as_str()),
        Answer::Trade(trade, _) => Some(trade.firm.as_str()),
        Answer::Order(order, _) => match &order.to {
            Destination::Remittance { firm, .. } | Destination::Refund { firm, .. } => {
                Some(firm.as_str())
            }
            _ => None,
        },
        Answer::Refused(_) | Answer::Intent(_) => None,
    }
}
