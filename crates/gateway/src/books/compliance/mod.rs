//! What `[compliance]` adds to the books. `docs/compliance.md` is the guide.
//!
//! Money is checked in two places, and nowhere else. Every payment that a customer's key signs passes the gate in the
//! transaction that signs it (`orders::gate`). Every credit passes the quarantine in the transaction that enters
//! it (`posting::quarantine`). Whatever either stops becomes one of the [`reviews`].
//!
//! Reviews and controls change only under the lock for signing, so once a block has been answered, nothing more is signed.

mod audit;
pub mod controls;
pub mod reviews;

use serde::Serialize;

use super::Books;
use super::rows::EventRow;
use crate::clock::timestamp;
use crate::error::{ApiError, ErrorCode};
use crate::model::Event;

impl Books {
    pub fn has_compliance(&self) -> bool {
        self.policy.is_some()
    }

    /// Otherwise a block would be recorded, and never enforced.
    fn needs_compliance(&self) -> Result<(), ApiError> {
        let lacking = || {
            ErrorCode::NotFound.because("this gateway's configuration has no [compliance] section")
        };
        self.policy.as_ref().map(drop).ok_or_else(lacking)
    }

    /// `None` without a webhook. An event's id follows from its `subject`, so it stays the same even if the books are rebuilt.
    pub(super) fn event(
        &self,
        kind: &'static str,
        subject: &str,
        time_ms: u64,
        data: impl Serialize,
    ) -> Option<EventRow> {
        self.has_webhook.then(|| {
            let event = Event {
                kind,
                timestamp: timestamp(time_ms),
                data,
            };
            EventRow {
                id: self.event_id(subject),
                body: serde_json::to_string(&event).expect("an event has only strings for keys"),
                attempts: 0,
                due_ms: time_ms,
            }
        })
    }

    pub(super) fn event_id(&self, subject: &str) -> String {
        self.keys.id("evt", "event", subject.as_bytes())
    }
}
