//! A gateway's REST API, over HTTP/2, since thousands of requests wait at once.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rustls::ClientConfig;
use serde::Deserialize;
use tokio::time::timeout;

/// A gateway allows 4,096 requests on each.
const CONNECTIONS: usize = 12;
/// A gateway answers within 10 s, unless it is frozen.
const REPLY_TIME: Duration = Duration::from_secs(15);

pub struct Api {
    url: String,
    authorization: HeaderValue,
    connections: Vec<Client<HttpsConnector<HttpConnector>, Full<Bytes>>>,
    turn: AtomicUsize,
}

#[derive(Clone)]
pub struct Call {
    pub method: Method,
    pub path: String,
    pub key: Option<String>,
    pub body: Bytes,
}

/// An error of the API's, or in the same form the lack of a reply.
#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Failure {
    pub code: String,
    pub message: String,
    pub retry: bool,
    pub unpaid: bool,
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub ledger: u64,
    pub in_sync: bool,
    pub alarms: u64,
    pub pending_payments: u64,
    pub pending_deposits: u64,
    pub pending_webhooks: u64,
}

impl Call {
    pub fn get(path: impl Into<String>) -> Call {
        Call {
            method: Method::GET,
            path: path.into(),
            key: None,
            body: Bytes::new(),
        }
    }

    pub fn put(path: impl Into<String>, body: String) -> Call {
        Call {
            method: Method::PUT,
            body: body.into(),
            ..Call::get(path)
        }
    }

    pub fn post(path: &str, key: Option<String>, body: String) -> Call {
        Call {
            method: Method::POST,
            key,
            ..Call::put(path, body)
        }
    }
}

impl Failure {
    pub fn senseless(message: impl ToString) -> Failure {
        Failure {
            retry: false,
            ..Failure::passing("unreadable", message)
        }
    }

    pub fn passing(code: &str, message: impl ToString) -> Failure {
        Failure {
            code: code.into(),
            message: message.to_string(),
            retry: true,
            unpaid: false,
        }
    }
}

impl Api {
    pub fn new(url: &str, token: &str, tls: ClientConfig) -> anyhow::Result<Api> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let tls = HttpsConnectorBuilder::new().with_tls_config(tls);
        let connector = tls.https_or_http().enable_http2().wrap_connector(connector);
        let connection = |_| {
            Client::builder(TokioExecutor::new())
                .http2_only(true)
                .build(connector.clone())
        };
        Ok(Api {
            url: url.into(),
            authorization: format!("Bearer {token}").try_into()?,
            connections: (0..CONNECTIONS).map(connection).collect(),
            turn: AtomicUsize::new(0),
        })
    }

    pub async fn status(&self) -> anyhow::Result<Status> {
        Ok(serde_json::from_slice(
            &self.send(&Call::get("/v1/status")).await?,
        )?)
    }

    pub async fn metrics(&self) -> anyhow::Result<String> {
        Ok(String::from_utf8(
            self.send(&Call::get("/metrics")).await?.into(),
        )?)
    }

    /// Returns the body of a reply that is a success.
    pub async fn send(&self, call: &Call) -> Result<Bytes, Failure> {
        let reply = timeout(REPLY_TIME, self.exchange(call)).await;
        let reply = reply.map_err(anyhow::Error::from).flatten();
        match reply.map_err(|error| Failure::passing("no reply", error.root_cause()))? {
            (status, body) if status.is_success() => Ok(body),
            (status, body) => Err(serde_json::from_slice(&body).unwrap_or_else(|_| {
                Failure::senseless(format!("{status} {}", String::from_utf8_lossy(&body)))
            })),
        }
    }

    async fn exchange(&self, call: &Call) -> anyhow::Result<(StatusCode, Bytes)> {
        let mut request = Request::builder()
            .method(&call.method)
            .uri([self.url.as_str(), &call.path].concat())
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(key) = &call.key {
            request = request.header("idempotency-key", key);
        }
        // Those that are due together go on one connection, and so share its system calls.
        let connection = self.turn.fetch_add(1, Ordering::Relaxed) / 64 % CONNECTIONS;
        let request = request.body(call.body.clone().into())?;
        let reply = self.connections[connection].request(request).await?;
        Ok((
            reply.status(),
            reply.into_body().collect().await?.to_bytes(),
        ))
    }
}
