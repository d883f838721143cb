//! The statement from which a firm's core ledger posts.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Caller, InQuery};
use super::state::{Reply, Routes, Shared};
use crate::config::Scope;
use crate::error::ErrorCode;
use crate::model::{StatementPage, to_text};

/// A page of that many takes about 5 MB of memory.
const MOST_LINES: u32 = 5_000;
const USUAL_LINES: u32 = 1_000;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_pool_statement))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// The `next` of the page before. Without it, the statement begins with its first line.
    after: Option<String>,
    /// By default 1,000; at most 5,000.
    limit: Option<u32>,
}

/// Every change of the pool's balance, oldest first
///
/// It needs `[core]` in the configuration. `stale_cursor` means that lines which were listed may no longer hold. Scope: `read`.
#[utoipa::path(get, path = "/v1/statement", tag = "customers", params(Wanted),
    responses((status = 200, description = "The next lines, which may be none", body = StatementPage)))]
pub async fn get_pool_statement(
    api: Shared,
    caller: Caller,
    InQuery(Wanted { after, limit }): InQuery<Wanted>,
) -> Reply<StatementPage> {
    caller.needs(Scope::Read)?;
    let pool = api.pool.as_ref().ok_or_else(|| {
        ErrorCode::NotFound
            .because("this gateway has no [core], and so no pool; see a customer's history")
    })?;
    let limit = limit.unwrap_or(USUAL_LINES).clamp(1, MOST_LINES) as usize;
    let pool = to_text("the pool", pool)?;
    let page = api.books.running_statement(&pool, after.as_deref(), limit);
    page.await.map(Json)
}
