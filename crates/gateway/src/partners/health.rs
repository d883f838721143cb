//! Whether a partner answers.

use tokio::sync::watch;

use crate::clock::now_ms;
use crate::model::Outage;

/// It may quote the partner.
const MOST_ERROR_CHARACTERS: usize = 300;

/// By the last message to it that has ended. `None` before the first.
pub struct Health {
    firm: String,
    last: watch::Sender<Option<Result<(), Outage>>>,
}

impl Health {
    pub fn new(firm: &str) -> Health {
        Health {
            firm: firm.into(),
            last: watch::Sender::new(None),
        }
    }

    pub fn note_answer(&self) {
        if !self.is_up() && self.last.send_replace(Some(Ok(()))).is_some() {
            tracing::info!(firm = self.firm, "a partner answers");
        }
    }

    pub fn note_failure(&self, error: &str) {
        let error = String::from_iter(error.chars().take(MOST_ERROR_CHARACTERS));
        if self.is_up() {
            tracing::warn!(firm = self.firm, error, "a partner is down");
        }
        let since_ms = self.outage().map_or_else(now_ms, |it| it.since_ms);
        (self.last).send_replace(Some(Err(Outage { since_ms, error })));
    }

    pub fn is_up(&self) -> bool {
        matches!(*self.last.borrow(), Some(Ok(())))
    }

    pub fn outage(&self) -> Option<Outage> {
        self.last.borrow().clone()?.err()
    }

    pub async fn until_down(&self) {
        let mut last = self.last.subscribe();
        let _ = last.wait_for(|it| matches!(it, Some(Err(_)))).await;
    }
}
