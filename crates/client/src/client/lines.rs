//! Replies that arrive one line of JSON at a time.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::{Client, ClientError};
use crate::api::{Answer, AnswerLine, ApiError, LedgerInfo};

const MAX_LINE_BYTES: usize = 64 << 10;
/// A node sends an empty line every five seconds while no ledger closes.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

pub(super) struct Lines {
    client: Client,
    body: Incoming,
    unread: BytesMut,
}

impl Lines {
    pub fn new(client: &Client, body: Incoming) -> Lines {
        Lines {
            client: client.clone(),
            body,
            unread: BytesMut::new(),
        }
    }

    /// The next line that is not empty. The end of the reply is an error, since callers know when to stop.
    async fn next<T: DeserializeOwned>(
        &mut self,
        deadline: impl Fn(&Client) -> Instant,
    ) -> Result<T, ClientError> {
        loop {
            while let Some(end) = self.unread.iter().position(|byte| *byte == b'\n') {
                let line = (end > 0).then(|| self.client.parse(&self.unread[..end]));
                self.unread.advance(end + 1);
                if let Some(line) = line {
                    return line;
                }
            }
            if self.unread.len() > MAX_LINE_BYTES {
                return Err(self.client.garbled("a line has no end"));
            }
            let frame = self.client.in_time(deadline(&self.client), async {
                self.body.frame().await.transpose()
            });
            let frame = frame
                .await?
                .ok_or_else(|| self.client.unreachable("it ended its reply early"))?;
            self.unread
                .extend_from_slice(frame.data_ref().map_or(&[], |data| data));
        }
    }
}

/// The answers to many payments, in the order in which the node learns them.
pub struct Answers {
    lines: Lines,
    answered: Vec<bool>,
    left: usize,
    deadline: Instant,
}

impl Answers {
    pub(super) fn new(lines: Lines, payments: usize, deadline: Instant) -> Answers {
        Answers {
            lines,
            answered: vec![false; payments],
            left: payments,
            deadline,
        }
    }

    /// A payment's place in the request and the word on it, or `None` once each has had exactly one. Dropping the
    /// future loses nothing.
    pub async fn next(&mut self) -> Result<Option<(usize, Result<Answer, ApiError>)>, ClientError> {
        if self.left == 0 {
            return Ok(None);
        }
        let AnswerLine {
            index,
            answer,
            error,
        } = self.lines.next(|_| self.deadline).await?;
        let unanswered = self
            .answered
            .get_mut(index as usize)
            .filter(|answered| !**answered);
        let (Some(answered), Some(word)) = (unanswered, answer.map(Ok).or(error.map(Err))) else {
            return Err(self
                .lines
                .client
                .garbled("a line answers nothing that was asked"));
        };
        if let Ok(Answer {
            as_of: Some(as_of), ..
        }) = word
        {
            self.lines.client.note_ledger(as_of);
        }
        *answered = true;
        self.left -= 1;
        Ok(Some((index as usize, word)))
    }
}

/// Every ledger from some sequence on, without gaps.
pub struct LedgerStream(pub(super) Lines);

impl LedgerStream {
    /// Waits for the next ledger. After an error, open a new stream from the next sequence that you need.
    pub async fn next(&mut self) -> Result<LedgerInfo, ClientError> {
        let deadline = |client: &Client| client.deadline(LONGEST_SILENCE);
        let ledger: LedgerInfo = self.0.next(deadline).await?;
        self.0.client.note_ledger(ledger.as_of);
        Ok(ledger)
    }
}
