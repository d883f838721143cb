//! The console: plain pages and modules, compiled into the program. They use the public API and nothing else.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// The browser itself then refuses to load anything from elsewhere, or to run anything that a ledger carried.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

struct File {
    path: &'static str,
    media_type: &'static str,
    text: &'static str,
}

macro_rules! file {
    ($name:literal, $media_type:expr) => {
        File {
            path: concat!("/console/", $name),
            media_type: $media_type,
            text: include_str!($name),
        }
    };
}

const FILES: &[File] = &[
    File {
        path: "/",
        ..file!("index.html", "text/html; charset=utf-8")
    },
    file!("icon.svg", "image/svg+xml"),
    file!("style.css", "text/css; charset=utf-8"),
    file!("api.js", SCRIPT),
    file!("dom.js", SCRIPT),
    file!("graph.js", SCRIPT),
    file!("main.js", SCRIPT),
    file!("parts.js", SCRIPT),
    file!("pages/accounts.js", SCRIPT),
    file!("pages/address.js", SCRIPT),
    file!("pages/day.js", SCRIPT),
    file!("pages/ledger.js", SCRIPT),
    file!("pages/node.js", SCRIPT),
    file!("pages/overview.js", SCRIPT),
    file!("pages/payment.js", SCRIPT),
    file!("pages/trust.js", SCRIPT),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(
        Router::new(),
        |router,
         &File {
             path,
             media_type,
             text,
         }| {
            let headers = [
                (CONTENT_TYPE, media_type),
                (CONTENT_SECURITY_POLICY, POLICY),
                (X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get(async move || (headers, text)))
        },
    )
}
