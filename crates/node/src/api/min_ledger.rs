//! Monotonic reads: a client names the last ledger that it saw, and gets no answer from an earlier one.
//!
//! A node cannot keep that promise alone, since a machine that is put back from a snapshot does not know what it has said since.
//! It does its part once its clock shows the gap, by answering nothing until a quorum has shown it the present.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::{Instant, timeout_at};
use trellis_client::api::{ErrorCode, MIN_LEDGER_HEADER, TIP_HEADER};

use super::context::Api;
use super::failure::Failure;

/// Healthy nodes close a ledger well within this time of each other.
const WAIT: Duration = Duration::from_secs(1);

/// The earliest ledger that the client takes an answer from. It is 0 if the client names none.
pub(crate) struct MinLedger(pub u64);

impl MinLedger {
    fn of(headers: &HeaderMap) -> Result<MinLedger, Failure> {
        let mut highest = 0;
        for value in headers.get_all(MIN_LEDGER_HEADER) {
            let sequence = value.to_str().ok().and_then(|text| text.parse().ok());
            let message = "`Trellis-Min-Ledger` must be a ledger's sequence, such as 1042";
            let bad = || Failure::new(ErrorCode::BadRequest, message);
            highest = highest.max(sequence.ok_or_else(bad)?);
        }
        Ok(MinLedger(highest))
    }

    /// The tip only rises while the process runs, so whatever is read after this reflects that ledger.
    async fn wait(self, api: &Api) -> Result<(), Failure> {
        let deadline = Instant::now() + WAIT;
        if api.handle.is_in_doubt() {
            _ = timeout_at(deadline, api.handle.until_out_of_doubt()).await;
            api.check_not_in_doubt()?;
        }
        let MinLedger(wanted) = self;
        let tip = || api.handle.view().borrow().tip.sequence;
        if tip() < wanted {
            // A node that is catching up would only keep the client from trying another.
            let mut views = api.handle.view().clone();
            let over = views.wait_for(|view| view.tip.sequence >= wanted || !view.serving);
            _ = timeout_at(deadline, over).await;
        }
        match tip() {
            tip if tip >= wanted => Ok(()),
            tip => Err(Failure::new(
                ErrorCode::TryLater,
                format!(
                    "this node is at ledger {tip}, and you have seen ledger {wanted}; try again, or try another"
                ),
            )),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for MinLedger {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<MinLedger, Failure> {
        MinLedger::of(&parts.headers)
    }
}

/// Holds a request back until the node has the ledger that it names, and tells the client which to name next.
pub(super) async fn enforce(
    State(api): State<Arc<Api>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if !reflects_a_ledger(request.uri().path()) {
        return Ok(next.run(request).await);
    }
    MinLedger::of(request.headers())?.wait(&api).await?;
    let mut response = next.run(request).await;
    let tip = api.handle.latest_shown();
    response.headers_mut().insert(TIP_HEADER, tip.into());
    Ok(response)
}

/// The genesis never changes, and an operator needs a node's account of itself most when that node is behind.
fn reflects_a_ledger(path: &str) -> bool {
    let is_under = |prefix| path.starts_with(prefix);
    is_under("/v1/") && !is_under("/v1/node") && !is_under("/v1/genesis")
}
