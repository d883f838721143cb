//! Calls the firm's own back end, by the Standard Webhooks convention.
//!
//! Each event arrives at least once, always with the same id, alone or in a batch. Calls start in the order of their events, but many are
//! under way at once, and one that fails holds up no other.

mod caller;
mod delivery;
mod failure;
mod fates;
mod leases;
mod round;
mod signer;

use reqwest::StatusCode;
use serde::Serialize;
use sha2::{Digest, Sha256};

pub use self::caller::Caller;
pub use self::delivery::{gateway_name, heed_events, pass_over_events, record_deliveries};
pub use self::failure::{Failure, FailureLog};
use crate::clock::{now_ms, timestamp};
use crate::http::MAX_BODY_BYTES;
use crate::model::{Event, Screening};
use crate::{SetupError, config};

pub struct Webhooks {
    caller: Caller,
    url: String,
    batch_size: Option<usize>,
    screening_url: Option<String>,
    failed_events: FailureLog,
    failed_questions: FailureLog,
}

impl Webhooks {
    pub fn new(
        config: &config::Webhook,
        screening_url: Option<String>,
        http: reqwest::Client,
    ) -> Result<Webhooks, SetupError> {
        Ok(Webhooks {
            caller: Caller::new(http, &config.secret, MAX_BODY_BYTES)?,
            url: config.url.clone(),
            batch_size: config.batch_size,
            screening_url,
            failed_events: FailureLog::default(),
            failed_questions: FailureLog::default(),
        })
    }

    pub fn screens(&self) -> bool {
        self.screening_url.is_some()
    }

    /// Asks the firm's screening service. Anything but a verdict, in time and with the status 200, is no answer.
    ///
    /// A service may answer a `webhook-id` that it knows as it did before. But `id` can stand for several questions, since a
    /// request that was allowed and not signed leaves its key free. So the header covers the question too.
    pub async fn screen(
        &self,
        kind: &'static str,
        id: &str,
        data: impl Serialize,
    ) -> Option<Screening> {
        let digest = Sha256::digest(serde_json::json!([kind, data]).to_string());
        let id = format!("ask_{id}_{}", hex::encode(&digest[..16]));
        let event = Event {
            kind,
            timestamp: timestamp(now_ms()),
            data,
        };
        let body = serde_json::to_string(&event).expect("an event has only strings for keys");
        let reply = self
            .caller
            .post(self.screening_url.as_ref()?, &id, body)
            .await;
        let answer = reply.and_then(|(status, body)| match status {
            StatusCode::OK => Screening::read(config::without_byte_order_mark(&body))
                .map_err(|error| Failure::new(format!("its reply is no verdict: {error}"))),
            _ => Err(Failure::new(format!("it answered {status}, and not 200"))),
        });
        let what = "the screening service gave no verdict";
        (answer.inspect_err(|failure| self.failed_questions.note(what, &id, failure))).ok()
    }
}
