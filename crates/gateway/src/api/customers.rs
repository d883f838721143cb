//! Customers, their balances and their history.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Caller, InPath, InQuery};
use super::state::{Api, Reply, Shared};
use crate::books::CustomerRow;
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::http::InBody;
use crate::model::{Balances, Customer, CustomerDetails, HistoryPage};

const DEFAULT_PAGE: u32 = 100;
const MAX_PAGE: u32 = 1_000;

/// Create a customer, or change the details that are given
///
/// The address follows from the id, and never changes. Scope: `customers`. Changing or removing a phone number that
/// the customer has also needs `pay`.
#[utoipa::path(put, path = "/v1/customers/{customer}", tag = "customers", request_body = CustomerDetails,
    params(("customer" = String, Path, description = "The firm's own id: up to 64 letters, digits and `_.:-`")),
    responses((status = 200, description = "The customer", body = Customer)))]
pub async fn put_customer(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(details): InBody<CustomerDetails>,
) -> Reply<Customer> {
    caller.needs(Scope::Customers)?;
    let may_take_phone = caller.needs(Scope::Pay).is_ok();
    let row = api.books.put_customer(id, details, may_take_phone);
    Ok(Json(row.await?.into()))
}

/// A customer
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number")),
    responses((status = 200, description = "The customer", body = Customer)))]
pub async fn get_customer(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
) -> Reply<Customer> {
    caller.needs(Scope::Read)?;
    Ok(Json(find(&api, &name).await?.into()))
}

/// What a customer holds
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/balances", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number")),
    responses((status = 200, description = "Only the assets that it holds", body = Balances)))]
pub async fn get_balances(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
) -> Reply<Balances> {
    caller.needs(Scope::Read)?;
    Ok(Json(Balances {
        balances: api.books.balances(&find(&api, &name).await?.id).await?,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The `next` of the page before.
    pub cursor: Option<String>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

impl Page {
    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE).clamp(1, MAX_PAGE) as usize
    }
}

/// What has changed a customer's balances
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/history", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number"), Page),
    responses((status = 200, description = "Newest first", body = HistoryPage)))]
pub async fn get_history(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    InQuery(page): InQuery<Page>,
) -> Reply<HistoryPage> {
    caller.needs(Scope::Read)?;
    let limit = page.limit();
    Ok(Json(
        api.books
            .whole_history(&find(&api, &name).await?.id, page.cursor.as_deref(), limit)
            .await?,
    ))
}

pub async fn find(api: &Api, name: &str) -> Result<CustomerRow, ApiError> {
    (api.books.customer(name).await?).ok_or_else(|| no_customer(name))
}

/// The same for what a person has typed into a page.
pub async fn seek(api: &Api, search: &str) -> Result<CustomerRow, ApiError> {
    (api.books.seek_customer(search).await?).ok_or_else(|| no_customer(search))
}

fn no_customer(name: &str) -> ApiError {
    ErrorCode::NotFound.because(format!("there is no customer {name}"))
}
