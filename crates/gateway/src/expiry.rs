//! Records the expiry of payment requests and holds, which frees a hold's money and sends the webhook.
//!
//! Nothing is paid after its time even without that record. Any gateway may write it, and only the first counts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use trellis_books::records::Ending;
use trellis_books::{Authority, Request};

use crate::books::Books;
use crate::http::REPLY_TIME;
use crate::intake::{Intake, grounds};

const AT_ONCE: u64 = 4_096;
const PAUSE: Duration = Duration::from_millis(500);

pub async fn end_expired(books: Arc<Books>, intake: Intake) -> Infallible {
    loop {
        let close_time_ms = books.postings().borrow().close_time_ms;
        let overdue = books.overdue_intents(close_time_ms, AT_ONCE).await;
        let overdue = overdue.inspect_err(
            |error| tracing::debug!(%error, "cannot look for expired requests and holds"),
        );
        let own = grounds(Authority::Gateway);
        let end = |intent| {
            intake.ask(
                Request::End(Ending { intent, by: None }),
                &own,
                Instant::now() + REPLY_TIME,
            )
        };
        let ended = join_all(overdue.unwrap_or_default().into_iter().map(end)).await;
        if (ended.iter().flatten().count() as u64) < AT_ONCE {
            sleep(PAUSE).await;
        }
    }
}
