//! Finding a payee by phone number, and the lists of partners, desks and assets.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Caller, InPath, InQuery, Page};
use super::state::{Api, Reply, Routes, Shared};
use crate::config::Scope;
use crate::model::{Asset, AssetPage, DeskPage, FoundPayees, PartnerPage};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(find_payees))
        .routes(routes!(list_partners))
        .routes(routes!(list_desks))
        .routes(routes!(list_assets))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asking {
    /// The id or phone number of your customer who asks. Each then gets only a share of your firm's daily look-ups.
    from: Option<String>,
    /// The account in your core that asks, if `from` is the pool.
    from_account: Option<String>,
    /// Ask only this partner.
    firm: Option<String>,
}

/// Find who has a phone number
///
/// It asks only the partners that serve such numbers. If none has it, the error is `unknown_payee`. Scope: `pay`.
#[utoipa::path(get, path = "/v1/payees/{phone}", tag = "remittances",
    params(("phone" = String, Path, description = "In E.164 form, such as `+254700000001`"), Asking),
    responses((status = 200, description = "At least one payee", body = FoundPayees)))]
pub async fn find_payees(
    api: Shared,
    caller: Caller,
    InPath(phone): InPath<String>,
    InQuery(Asking {
        from,
        from_account,
        firm,
    }): InQuery<Asking>,
) -> Reply<FoundPayees> {
    caller.needs(Scope::Pay)?;
    let found = api.remittances.find_payees(
        &phone,
        firm.as_deref(),
        from.as_deref(),
        from_account.as_deref(),
    );
    found.await.map(Json)
}

/// The firms that this one deals with: the phone numbers that they serve, their terms, and which are down
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/partners", tag = "remittances", params(Page),
    responses((status = 200, description = "In the order of their names", body = PartnerPage)))]
pub async fn list_partners(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<PartnerPage> {
    caller.needs(Scope::Read)?;
    let (partners, next) = page_of(api.remittances.partners(), &page, |it| &it.firm);
    Ok(Json(PartnerPage { partners, next }))
}

/// The partners that run a desk and are answering, with their prices
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/desks", tag = "remittances", params(Page),
    responses((status = 200, description = "In the order of their names", body = DeskPage)))]
pub async fn list_desks(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<DeskPage> {
    caller.needs(Scope::Read)?;
    let (desks, next) = page_of(api.remittances.desks(), &page, |it| &it.firm);
    Ok(Json(DeskPage { desks, next }))
}

/// The network's assets
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/assets", tag = "payments", params(Page),
    responses((status = 200, description = "In the order of their codes", body = AssetPage)))]
pub async fn list_assets(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<AssetPage> {
    caller.needs(Scope::Read)?;
    let (assets, next) = page_of(assets(&api), &page, |it| &it.code);
    Ok(Json(AssetPage { assets, next }))
}

/// In the order of their codes.
pub fn assets(api: &Api) -> Vec<Asset> {
    let rulebook = api.books.rulebook();
    let mut all = Vec::from_iter(rulebook.assets.iter().map(|it| Asset {
        code: it.code.clone(),
        decimals: it.decimals,
        freezable: it.freezable,
    }));
    all.sort_by(|left, right| left.code.cmp(&right.code));
    all
}

/// For a short list that is sorted by `key`. A cursor is the last key of the page before.
fn page_of<T>(mut all: Vec<T>, page: &Page, key: fn(&T) -> &String) -> (Vec<T>, Option<String>) {
    all.retain(|it| Some(key(it)) > page.cursor.as_ref());
    let has_more = all.len() > page.limit();
    all.truncate(page.limit());
    let next = all.last().filter(|_| has_more).map(key).cloned();
    (all, next)
}
