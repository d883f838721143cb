//! The firm's own API, and the OpenAPI document that is generated from it. Handlers only check the caller's scope and
//! pass the request on.

mod audit_pages;
mod audited;
mod bulk;
mod compliance;
mod controls_form;
mod customer_pages;
mod customers;
mod directory;
mod directory_pages;
mod downloads;
mod entrance;
mod entry_pages;
mod events;
mod extract;
mod facts;
mod fields;
mod forms;
mod layout;
mod merchant_pages;
mod merchants;
mod office;
mod operations;
mod pages;
mod parameters;
mod payment_pages;
mod payments;
mod payout_pages;
mod payouts;
mod probe;
mod recall_forms;
mod recall_pages;
mod recalls;
mod receipts;
mod record_pages;
mod records;
mod refund_form;
mod remittances;
mod repeats;
mod review_pages;
mod state;
mod statement;
mod treasury;
mod treasury_pages;

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

pub use self::probe::Probe;
pub use self::state::Api;
use self::state::{Routes, Shared};
use crate::error::{ApiError, ErrorCode};
use crate::http::Port;
use crate::model::Day;

/// Anyone may ask for it and never read it, so all replies share one copy.
static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    openapi()
        .to_json()
        .expect("the document has only strings for keys")
});

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Trellis gateway",
        description = "A firm's customers, payments and remittances. Amounts are decimal strings, such as \"12.50\". \
                       After an error with `retry`, or no reply at all, send the same request with the same key."
    ),
    security(("token" = [])),
    components(schemas(ApiError, Day))
)]
struct Frame;

fn documented() -> Routes {
    Routes::with_openapi(<Frame as utoipa::OpenApi>::openapi())
        .merge(customers::routes())
        .merge(payments::routes())
        .merge(bulk::routes())
        .merge(receipts::routes())
        .merge(merchants::routes())
        .merge(payouts::routes())
        .merge(treasury::routes())
        .merge(recalls::routes())
        .merge(compliance::routes())
        .merge(records::routes())
        .merge(statement::routes())
        .merge(office::routes())
        .merge(remittances::routes())
        .merge(directory::routes())
        .merge(operations::routes())
}

impl Api {
    pub async fn serve(self, port: Port) -> Infallible {
        let api = Arc::new(self);
        let router = parameters::as_documented(Router::from(documented()), &openapi())
            .route(
                "/openapi.json",
                parameters::taking(
                    &[],
                    get(async || ([(CONTENT_TYPE, "application/json")], DOCUMENT.as_str())),
                ),
            )
            .merge(pages::routes())
            .merge(audit_pages::routes())
            .merge(customer_pages::routes())
            .merge(entry_pages::routes())
            .merge(payment_pages::routes())
            .merge(review_pages::routes())
            .merge(record_pages::routes())
            .merge(payout_pages::routes())
            .merge(directory_pages::routes())
            .merge(merchant_pages::routes())
            .merge(treasury_pages::routes())
            .merge(recall_pages::routes())
            .fallback(async || {
                ErrorCode::NotFound.because("there is no such route; /openapi.json lists them")
            })
            .method_not_allowed_fallback(async || {
                ErrorCode::MethodNotAllowed.because("this route does not take that method")
            })
            .layer(from_fn_with_state(api.clone(), around))
            .with_state(api.clone());
        port.serve(router, move |parts| {
            extract::token_of(parts, &api).is_some()
        })
        .await
    }
}

/// Stands before every route. It is one layer, since each layer copies all those inside it for every request.
async fn around(api: Shared, request: Request, next: Next) -> Response {
    let (is_form, reader) = (forms::is_posted(&request), layout::Reader::of(&request));
    let state = api.clone();
    let answering = async move {
        if request.uri().path() == bulk::PATH {
            return next.run(request).await;
        }
        let (request, pass) = match entrance::admit(&state, request).await {
            Ok(admitted) => admitted,
            Err(refusal) => return refusal.into_response(),
        };
        let response = compliance::audit_changes(state, request, next).await;
        let response = response.into_response();
        if let Some(pass) = pass {
            pass.leave(response.extensions().get());
        }
        response
    };
    let response = match is_form {
        true => forms::finish(Box::pin(answering)).await,
        false => answering.await,
    };
    let status = [("status", response.status().as_u16())];
    api.metrics.replies.get_or_create(&status).inc();
    reader.error_as_page(&api, response)
}

/// What every gateway serves at `/openapi.json`.
pub fn openapi() -> OpenApi {
    let mut document = documented().into_openapi();
    events::declare(&mut document);
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", token);
    let paths = document.paths.paths.values_mut();
    for operation in paths
        .flat_map(|path| [&mut path.get, &mut path.post, &mut path.put])
        .flatten()
    {
        let content = Content::new(Some(Ref::from_schema_name("ApiError")));
        let response = ResponseBuilder::new()
            .description("`code` says why, and `retry` whether to send it again");
        operation.responses.responses.insert(
            "default".into(),
            response.content("application/json", content).into(),
        );
    }
    document
}
