//! The routes, and the OpenAPI document that is generated from them.

mod accounts;
mod addresses;
mod ledgers;
mod margins;
mod network;
mod node;
mod payments;
mod progress;
mod receipts;
mod seals;
mod statement;
mod stream;
mod trust;
mod unions;

use std::future::ready;
use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
use trellis_client::api::NETWORK_HEADER;
use trellis_client::api::{ApiError, ErrorCode, MAX_PAGE};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::context::Api;
use super::failure::Failure;
use super::media::JSON;
use super::min_ledger;

const DEFAULT_PAGE: u32 = 100;

static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    openapi()
        .to_json()
        .expect("the document has only strings for keys")
});

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Trellis",
        description = "One node's HTTP API. Amounts are strings of digits in an asset's smallest unit. Every read names \
                       the ledger that it reflects, as `as_of` or in the header `Trellis-As-Of`. Send the highest \
                       `Trellis-Tip` that a node has given you as `Trellis-Min-Ledger`, and it answers from no earlier ledger."
    ),
    security((), ("token" = [])),
    components(schemas(ApiError))
)]
struct Frame;

/// Canonical bytes, as `docs/protocol.md` gives them.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
struct RawBytes(#[expect(dead_code, reason = "it only lends the document a schema")] Vec<u8>);

fn documented() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(<Frame as utoipa::OpenApi>::openapi())
        .routes(routes!(payments::submit))
        .routes(routes!(payments::submit_many))
        .routes(routes!(payments::payment_status))
        .routes(routes!(receipts::payment_details))
        .routes(routes!(receipts::receipt))
        .routes(routes!(ledgers::headers))
        .routes(routes!(ledgers::latest_ledger))
        .routes(routes!(stream::stream_ledgers))
        .routes(routes!(ledgers::ledger))
        .routes(routes!(ledgers::ledger_payments))
        .routes(routes!(ledgers::ledger_totals))
        .routes(routes!(ledgers::ledger_bytes))
        .routes(routes!(seals::seals))
        .routes(routes!(ledgers::trust_map_after))
        .routes(routes!(addresses::output))
        .routes(routes!(addresses::balances))
        .routes(routes!(addresses::holders))
        .routes(routes!(addresses::outputs))
        .routes(routes!(addresses::largest_outputs))
        .routes(routes!(addresses::history))
        .routes(routes!(statement::statement))
        .routes(routes!(accounts::accounts))
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::sealed_accounts))
        .routes(routes!(accounts::ledger_effects))
        .routes(routes!(progress::progress))
        .routes(routes!(trust::trust_map))
        .routes(routes!(trust::map_changes))
        .routes(routes!(trust::edits, trust::submit_edit))
        .routes(routes!(trust::motions))
        .routes(routes!(network::network))
        .routes(routes!(network::rulebook))
        .routes(routes!(network::frozen_owners))
        .routes(routes!(network::genesis))
        .routes(routes!(network::genesis_chunk))
        .routes(routes!(margins::margins))
        .routes(routes!(node::node_status))
        .routes(routes!(node::recovery_info))
        .routes(routes!(node::activity))
        .routes(routes!(node::evidence))
        .routes(routes!(node::health))
        .routes(routes!(node::ready))
        .routes(routes!(node::metrics))
}

pub(super) fn router(api: Arc<Api>) -> Router {
    let no_route = async || {
        Failure::new(
            ErrorCode::NotFound,
            "there is no such route; /openapi.json lists them",
        )
    };
    let no_method = async || {
        Failure::new(
            ErrorCode::MethodNotAllowed,
            "this route does not take that method",
        )
    };
    // A key has the same address on every network, so a client cannot tell from a reply's body that it asked the wrong node.
    let network = HeaderValue::try_from(api.network.to_string()).expect("a hash is hexadecimal");
    let name_network = move |reply: Response| ready(([(NETWORK_HEADER, network.clone())], reply));
    Router::from(documented())
        .route(
            "/openapi.json",
            get(async || ([(CONTENT_TYPE, JSON)], DOCUMENT.as_str())),
        )
        .merge(super::console::routes())
        .fallback(no_route)
        .method_not_allowed_fallback(no_method)
        .layer(from_fn_with_state(api.clone(), min_ledger::enforce))
        .layer(map_response(name_network))
        .with_state(api)
}

/// What every node serves at `/openapi.json`.
pub fn openapi() -> OpenApi {
    let mut document = documented().into_openapi();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", token);
    unions::spell_out(&mut components.schemas);
    let paths = document.paths.paths.values_mut();
    for operation in paths
        .flat_map(|path| [&mut path.get, &mut path.post])
        .flatten()
    {
        for (status, meaning) in [
            ("4XX", "The request is refused"),
            ("503", "Try later, or try another node"),
        ] {
            let content = Content::new(Some(Ref::from_schema_name("ApiError")));
            let response = ResponseBuilder::new()
                .description(meaning)
                .content(JSON, content);
            operation
                .responses
                .responses
                .insert(status.into(), response.into());
        }
    }
    document
}

fn page_size(limit: Option<u32>) -> usize {
    limit.unwrap_or(DEFAULT_PAGE).clamp(1, MAX_PAGE) as usize
}
