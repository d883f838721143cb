//! Every way in which a request can fail ends as one typed error in JSON.

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use trellis_client::api::{ApiError, ErrorCode};
use trellis_replica::{StorageError, TryLater};
use trellis_store::index::IndexError;

use crate::handle::Unavailable;

#[derive(Debug)]
pub(crate) struct Failure(pub ApiError);

impl Failure {
    pub fn new(code: ErrorCode, message: impl ToString) -> Failure {
        Failure(code.because(message))
    }

    pub fn busy() -> Failure {
        Failure::new(
            ErrorCode::TryLater,
            "this node is busy with other clients; try again shortly, or try another",
        )
    }
}

impl From<Unavailable> for Failure {
    fn from(why: Unavailable) -> Failure {
        Failure::new(ErrorCode::TryLater, why)
    }
}

impl From<TryLater> for Failure {
    fn from(why: TryLater) -> Failure {
        Failure::new(ErrorCode::TryLater, why)
    }
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Failure {
        tracing::warn!(%error, "a client's read failed");
        Failure::new(
            ErrorCode::TryLater,
            "this node cannot read that from its disk; try another",
        )
    }
}

impl From<IndexError> for Failure {
    fn from(error: IndexError) -> Failure {
        match error {
            IndexError::Log(error) => error.into(),
            IndexError::Forgotten(_) => Failure::new(ErrorCode::NoIndex, error),
            // The cause names files, which are the operator's business.
            IndexError::Unusable(_) => Failure::new(ErrorCode::TryLater, IndexError::Behind),
            IndexError::Behind | IndexError::IndexingGenesis => {
                Failure::new(ErrorCode::TryLater, error)
            }
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.code.http_status()).unwrap_or(StatusCode::BAD_REQUEST);
        let header = match self.0.code {
            ErrorCode::TryLater | ErrorCode::RateLimited => {
                Some([(RETRY_AFTER, HeaderValue::from_static("1"))])
            }
            ErrorCode::Unauthorized => {
                Some([(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))])
            }
            _ => None,
        };
        (status, header, axum::Json(self.0)).into_response()
    }
}

/// The path's parameter. Unlike [`Path`], it fails as a [`Failure`].
pub(crate) struct InPath<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for InPath<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<InPath<T>, Failure> {
        let parsed = Path::from_request_parts(parts, state).await;
        parsed
            .map(|Path(value)| InPath(value))
            .map_err(|error| Failure::new(ErrorCode::BadRequest, error.body_text()))
    }
}

/// The query's parameters. Unlike [`Query`], it fails as a [`Failure`].
pub(crate) struct InQuery<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for InQuery<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<InQuery<T>, Failure> {
        let parsed = Query::try_from_uri(&parts.uri);
        parsed
            .map(|Query(value)| InQuery(value))
            .map_err(|error| Failure::new(ErrorCode::BadRequest, error.body_text()))
    }
}
