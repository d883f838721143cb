//! A route refuses the query parameters that it does not know. A misspelt filter would otherwise answer another question.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Query, Request};
use axum::http::{Method, Uri};
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::MethodRouter;
use utoipa::openapi::OpenApi;

use super::state::Api;
use crate::error::{ApiError, ErrorCode};

/// For a route that is not in the OpenAPI document.
pub fn taking(
    names: &'static [&'static str],
    route: MethodRouter<Arc<Api>>,
) -> MethodRouter<Arc<Api>> {
    route.route_layer(from_fn(move |request: Request, next: Next| async move {
        check(request.uri(), names)?;
        Ok::<Response, ApiError>(next.run(request).await)
    }))
}

/// Each of the `routes` takes what the `document` says that it does.
pub fn as_documented(routes: Router<Arc<Api>>, document: &OpenApi) -> Router<Arc<Api>> {
    let mut known = HashMap::new();
    for (path, item) in &document.paths.paths {
        let operations = [
            (Method::GET, &item.get),
            (Method::HEAD, &item.get),
            (Method::POST, &item.post),
            (Method::PUT, &item.put),
        ];
        for (method, operation) in operations.into_iter().filter(|it| it.1.is_some()) {
            let operation = serde_json::json!(operation);
            let all = operation["parameters"].as_array().into_iter().flatten();
            let names = all
                .filter(|it| it["in"] == "query")
                .filter_map(|it| it["name"].as_str());
            known.insert(
                (method, path.clone()),
                Vec::from_iter(names.map(String::from)),
            );
        }
    }
    let known = Arc::new(known);
    routes.route_layer(from_fn(
        move |path: MatchedPath, request: Request, next: Next| {
            let names = known.get(&(request.method().clone(), path.as_str().into()));
            let checked = names.map_or(Ok(()), |names| check(request.uri(), names));
            async move {
                checked?;
                Ok::<Response, ApiError>(next.run(request).await)
            }
        },
    ))
}

fn check(uri: &Uri, known: &[impl AsRef<str>]) -> Result<(), ApiError> {
    let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(uri)
        .map_err(|error| ErrorCode::BadRequest.because(error.body_text()))?;
    let known = Vec::from_iter(known.iter().map(AsRef::as_ref));
    let Some((name, _)) = given.iter().find(|it| !known.contains(&it.0.as_str())) else {
        return Ok(());
    };
    let takes = if known.is_empty() {
        "none".into()
    } else {
        known.join(", ")
    };
    Err(ErrorCode::BadRequest.because(format!(
        "{name:?} is no parameter of this route, which takes {takes}"
    )))
}
