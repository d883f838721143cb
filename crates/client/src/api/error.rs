//! Why a request failed. An error is about the request, and is never an answer about a payment's id.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every reply whose HTTP status is an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The kind of error, for programs.
    pub code: ErrorCode,
    /// Whether the same request may succeed later, or at another node.
    pub retry: bool,
    /// What is wrong and what to do about it, for people.
    pub message: String,
}

/// The kinds of error. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path, query or body is not of the documented form.
    BadRequest,
    /// The bytes are not a payment, so they have no id.
    MalformedPayment,
    /// A signature in these bytes fails. That says nothing about a well-signed payment with the same id.
    BadSignature,
    /// No ledger would take this trust edit: it is stale, or lacks a signature.
    BadEdit,
    /// The node needs a token, and the request has none that it knows.
    Unauthorized,
    /// There is no such route.
    NotFound,
    /// The route does not take this HTTP method.
    MethodNotAllowed,
    /// This node does not hold that yet. It may lag.
    NotYet,
    /// This node keeps no indexes. Ask a watcher.
    NoIndex,
    /// The request's body took too long to arrive.
    TooSlow,
    /// The request's body is over a limit.
    TooLarge,
    /// The route does not take a body of this `Content-Type`.
    UnsupportedMediaType,
    /// The client has used up its rate for now.
    RateLimited,
    /// This node is starting, catching up, indexing or busy.
    TryLater,
}

impl ErrorCode {
    /// The status of a reply that carries this code.
    pub fn http_status(self) -> u16 {
        match self {
            ErrorCode::BadRequest
            | ErrorCode::MalformedPayment
            | ErrorCode::BadSignature
            | ErrorCode::BadEdit => 400,
            ErrorCode::Unauthorized => 401,
            ErrorCode::NotFound | ErrorCode::NotYet | ErrorCode::NoIndex => 404,
            ErrorCode::MethodNotAllowed => 405,
            ErrorCode::TooSlow => 408,
            ErrorCode::TooLarge => 413,
            ErrorCode::UnsupportedMediaType => 415,
            ErrorCode::RateLimited => 429,
            ErrorCode::TryLater => 503,
        }
    }

    /// An error of this kind, with a message for people.
    pub fn because(self, message: impl ToString) -> ApiError {
        use ErrorCode::{NoIndex, NotYet, RateLimited, TooSlow, TryLater};
        let retry = matches!(self, NotYet | NoIndex | TooSlow | RateLimited | TryLater);
        ApiError {
            code: self,
            retry,
            message: message.to_string(),
        }
    }
}
