//! Why a call to the firm's back end failed, and telling the operator so.

use std::error::Error;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::StatusCode;
use reqwest::header::{HeaderValue, RETRY_AFTER};
use tokio::time::Instant;

/// A back end that is down fails thousands of calls, and the log needs only a sample.
const LOG_EVERY: Duration = Duration::from_secs(10);

pub struct Failure {
    reason: String,
    /// How long the back end asked to be left alone.
    pub retry_after: Duration,
    /// Whether it might take a part of the batch.
    pub wants_less: bool,
}

impl Failure {
    pub fn new(reason: String) -> Failure {
        Failure {
            reason,
            retry_after: Duration::ZERO,
            wants_less: false,
        }
    }

    pub fn of_reply(reply: &reqwest::Response) -> Failure {
        let asked = reply.headers().get(RETRY_AFTER).and_then(read_retry_after);
        Failure {
            reason: format!("it answered {}", reply.status()),
            retry_after: asked.unwrap_or_default(),
            wants_less: matches!(
                reply.status(),
                StatusCode::PAYLOAD_TOO_LARGE | StatusCode::UNPROCESSABLE_ENTITY
            ),
        }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Failure {
        // The URL may hold a password.
        let error: &dyn Error = &error.without_url();
        let causes = std::iter::successors(Some(error), |&error| error.source());
        Failure::new(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
    }
}

/// It is a number of seconds, or a date.
fn read_retry_after(header: &HeaderValue) -> Option<Duration> {
    let text = header.to_str().ok()?;
    if let Ok(seconds) = text.parse() {
        return Some(Duration::from_secs(seconds));
    }
    let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text);
    let left = date.ok()?.duration_since(jiff::Timestamp::now());
    left.try_into().ok()
}

/// When the failures of one URL were last logged.
#[derive(Default)]
pub struct FailureLog(Mutex<Option<Instant>>);

impl FailureLog {
    pub fn note(&self, what: &str, id: &str, failure: &Failure) {
        let mut last = self.0.lock();
        if last.is_none_or(|time| time.elapsed() >= LOG_EVERY) {
            *last = Some(Instant::now());
            tracing::warn!(id, "{what}: {}", failure.reason);
        }
    }
}
