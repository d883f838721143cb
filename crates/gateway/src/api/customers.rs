//! Customers.

use axum::Json;
use trellis_books::Party;
use utoipa_axum::routes;

use super::extract::{Caller, InPath, InQuery, Page};
use super::state::{Api, Reply, Routes, Shared, find};
use crate::config::Scope;
use crate::error::ApiError;
use crate::http::InBody;
use crate::model::{Customer, CustomerDetails, CustomerPage, account_id, check_id, id_or_phone};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(put_customer, get_customer))
        .routes(routes!(list_customers))
        .routes(routes!(erase_customer))
        .routes(routes!(erase_account))
}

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
    check_id(&id)?;
    details.check()?;
    api.forgotten
        .check_before_creating(vec![id_or_phone(&id)?])
        .await?;
    api.orders
        .put_customer(&caller.token, &id, &details, may_take_phone)
        .await
        .map(Json)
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
    Ok(Json(find(&api, &name).await?))
}

/// All customers
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers", tag = "customers", params(Page),
    responses((status = 200, description = "In the order of their ids", body = CustomerPage)))]
pub async fn list_customers(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<CustomerPage> {
    caller.needs(Scope::Read)?;
    let found = api
        .books
        .list_customers(page.cursor.as_deref(), page.limit());
    found.await.map(Json)
}

/// `{}`. An erasure cannot be narrowed, so any field is refused.
#[derive(serde::Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ErasureRequest {}

/// Erase a customer's personal details
///
/// Its name, its phone number and the details of its payments go for good, also from the audit log and from any backup that is
/// restored later. Its payouts that have not ended are cancelled, which also needs `pay` or `review`.
/// Its id, money and history stay. Scope: `erase`.
#[utoipa::path(post, path = "/v1/customers/{customer}/erasure", tag = "customers", request_body = ErasureRequest,
    params(("customer" = String, Path, description = "Its id")),
    responses((status = 200, description = "What is left of the customer", body = Customer)))]
pub async fn erase_customer(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(ErasureRequest {}): InBody<ErasureRequest>,
) -> Reply<Customer> {
    caller.needs(Scope::Erase)?;
    check_id(&id)?;
    erase(&api, &caller, id_or_phone(&id)?.into()).await?;
    Ok(Json(find(&api, &id).await?))
}

#[derive(serde::Serialize, utoipa::ToSchema)]
pub struct ErasedAccount {
    account: String,
}

/// Erase the personal details of an account in your core
///
/// As for a customer. The pool and its other accounts keep theirs. Scope: `erase`.
#[utoipa::path(post, path = "/v1/accounts/{account}/erasure", tag = "customers", request_body = ErasureRequest,
    params(("account" = String, Path, description = "Its id")),
    responses((status = 200, description = "Nothing is left of them", body = ErasedAccount)))]
pub async fn erase_account(
    api: Shared,
    caller: Caller,
    InPath(account): InPath<String>,
    InBody(ErasureRequest {}): InBody<ErasureRequest>,
) -> Reply<ErasedAccount> {
    caller.needs(Scope::Erase)?;
    let id = account_id(&account)?;
    let party = Party::of_account(api.books.pool().await?, id);
    erase(&api, &caller, party).await?;
    Ok(Json(ErasedAccount { account }))
}

async fn erase(api: &Api, caller: &Caller, party: Party) -> Result<(), ApiError> {
    let may_cancel = caller.needs(Scope::Pay).or(caller.needs(Scope::Review));
    (api.payouts
        .erase_payer(&caller.token, &party, may_cancel.is_ok()))
    .await
}
