//! What every route works with.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use trellis_books::Text;
use trellis_client::api::Address;
use utoipa_axum::router::OpenApiRouter;

use super::probe::Probe;
use crate::books::Books;
use crate::certificates::Certificates;
use crate::door::Door;
use crate::error::{ApiError, ErrorCode};
use crate::follower::Vouching;
use crate::forgotten_keys::ForgottenKeys;
use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::model::Customer;
use crate::office::Office;
use crate::orders::Orders;
use crate::payouts::Payouts;
use crate::policy::InForce;
use crate::recalls::Recalls;
use crate::receipts::Receipts;
use crate::remittances::Remittances;
use crate::treasury::Treasury;
use crate::typed::trimmed;

pub struct Api {
    pub firm: String,
    /// That of its `[core]`.
    pub pool: Option<String>,
    pub policy: InForce,
    pub door: Arc<Door>,
    pub books: Arc<Books>,
    pub intake: Intake,
    pub orders: Arc<Orders>,
    pub remittances: Arc<Remittances>,
    pub payouts: Arc<Payouts>,
    pub treasury: Arc<Treasury>,
    pub recalls: Arc<Recalls>,
    pub forgotten: ForgottenKeys,
    pub office: Office,
    pub receipts: Receipts,
    pub certificates: Certificates,
    pub vouching: Arc<Vouching>,
    pub probe: Probe,
    pub metrics: Arc<Metrics>,
}

pub type Shared = State<Arc<Api>>;
pub type Reply<T> = Result<Json<T>, ApiError>;
pub type Routes = OpenApiRouter<Arc<Api>>;

pub async fn find(api: &Api, name: &str) -> Result<Customer, ApiError> {
    (api.books.customer(name).await?).ok_or_else(|| no_customer(name))
}

/// Whether it is the customer that has the money which no record explains. That has balances and a history, and nothing else.
pub fn is_suspense(name: &str) -> bool {
    name == Text::suspense().as_str()
}

/// Like [`find`], but it finds the suspense customer too.
pub async fn find_holder(api: &Api, name: &str) -> Result<Customer, ApiError> {
    if !is_suspense(name) {
        return find(api, name).await;
    }
    Ok(Customer {
        phone_lost: false,
        name_lost: false,
        as_of: 0,
        id: name.into(),
        address: Address(api.books.address()),
        phone: None,
        name: None,
        accepts_remittances: false,
        details_lost: false,
    })
}

/// The same for what a person has typed into a page.
pub async fn seek(api: &Api, search: &str) -> Result<Customer, ApiError> {
    match trimmed(search) {
        name if is_suspense(name) => find_holder(api, name).await,
        _ => (api.books.seek_customer(search).await?).ok_or_else(|| no_customer(search)),
    }
}

fn no_customer(name: &str) -> ApiError {
    ErrorCode::NotFound.because(format!("there is no customer {name}"))
}
