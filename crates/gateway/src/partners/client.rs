//! Asking other firms' gateways. Each question joins the next message to its firm, and its answer is checked against it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::value::to_raw_value;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use trellis_books::Id;
use trellis_ledger::PublicKey;

use super::connections::Connections;
use super::identity::Identity;
use super::link::{Json, Link, as_ours, unavailable};
use super::messages::{MOST_QUESTIONS, Question};
use super::offer::{Acceptance, Offer};
use super::quote::{DeskQuote, Wanted};
use crate::books::{Books, Recalled, Sought};
use crate::error::{ApiError, ErrorCode};
use crate::http::REPLY_TIME;
use crate::model::{Payee, ScannedRequest};

/// Encrypted, in base64 and with its envelope, that much still fits in a request.
const MESSAGE_BYTES: usize = 23 << 10;
/// After a message that had room to spare, questions gather for this long. So a partner gets at most 200 such in a second.
const GATHERING: Duration = Duration::from_millis(5);
/// For each partner. Each message takes a connection.
const MESSAGES_AT_ONCE: usize = 512;
const WAITING_QUESTIONS: usize = 16_384;

type Reply<T> = Result<T, ApiError>;

struct Asked {
    question: Json,
    is_private: bool,
    answer: oneshot::Sender<Reply<Json>>,
}

struct Partner {
    link: Arc<Link>,
    outbox: mpsc::Sender<Asked>,
}

pub struct Partners {
    firms: BTreeMap<String, Partner>,
    books: Arc<Books>,
}

impl Partners {
    pub fn new(
        identity: &Arc<Identity>,
        urls: &BTreeMap<String, Vec<String>>,
        http: &reqwest::Client,
        books: &Arc<Books>,
    ) -> Partners {
        let partner = |(firm, urls): (&String, &Vec<String>)| {
            let link = Link::new(firm, urls, identity.clone(), http.clone(), books.clone());
            let (link, (outbox, waiting)) = (Arc::new(link), mpsc::channel(WAITING_QUESTIONS));
            tokio::spawn(send_all(firm.clone(), link.clone(), waiting));
            (firm.clone(), Partner { link, outbox })
        };
        Partners {
            firms: urls.iter().map(partner).collect(),
            books: books.clone(),
        }
    }

    pub fn firms(&self) -> impl Iterator<Item = &str> {
        self.firms.keys().map(String::as_str)
    }

    pub async fn account(&self, firm: &str) -> Reply<PublicKey> {
        let link = &self.partner(firm)?.link;
        if firm == self.books.firm() {
            return Ok(self.books.address());
        }
        Ok((link.greeting().await?.account).address(&self.books.network(), firm))
    }

    pub async fn look_up(&self, firm: &str, payee: &str) -> Reply<Payee> {
        let payee = payee.into();
        self.ask(firm, &Question::LookUp { payee }).await
    }

    pub async fn scan(&self, firm: &str, request: Id) -> Reply<ScannedRequest> {
        let scanned = self.ask(firm, &Question::Scan(request.0)).await?;
        // It cannot pass itself off as another firm.
        Ok(ScannedRequest {
            firm: firm.into(),
            ..scanned
        })
    }

    pub async fn quote(&self, desk: &str, wanted: Wanted) -> Reply<DeskQuote> {
        let quote: DeskQuote = self.ask(desk, &Question::Quote(wanted)).await?;
        let is_as_asked = quote.desk == desk && quote.is_for(wanted);
        (is_as_asked.then_some(quote)).ok_or_else(|| unavailable(desk, "it quoted another trade"))
    }

    pub async fn offer(&self, firm: &str, offer: Offer) -> Reply<Acceptance> {
        match self.ask(firm, &Question::Offer(offer.into())).await? {
            Acceptance::Authorized(Some(payee)) if payee.check().is_err() => Err(unavailable(
                firm,
                "its description of the payee is not IVMS101",
            )),
            acceptance => Ok(acceptance),
        }
    }

    pub async fn recall(&self, firm: &str, sought: Vec<Sought>) -> Reply<Vec<Option<Recalled>>> {
        let (asked, answer) = Asked::new(&Question::Recall(sought));
        send(firm, &self.partner(firm)?.link, vec![asked]).await;
        read(firm, answer).await
    }

    async fn ask<T: DeserializeOwned>(&self, firm: &str, question: &Question) -> Reply<T> {
        let (asked, answer) = Asked::new(question);
        let queued = self.partner(firm)?.outbox.try_send(asked);
        queued.map_err(|_| unavailable(firm, "too many requests wait for it"))?;
        read(firm, answer).await
    }

    fn partner(&self, firm: &str) -> Reply<&Partner> {
        self.firms.get(firm).ok_or_else(|| {
            ErrorCode::UnknownFirm.because(format!("{firm:?} is not among this gateway's partners"))
        })
    }
}

impl Asked {
    fn new(question: &Question) -> (Asked, oneshot::Receiver<Reply<Json>>) {
        let (answer, answered) = oneshot::channel();
        let asked = Asked {
            question: to_raw_value(question).expect("a question has only strings for keys"),
            is_private: question.names_people(),
            answer,
        };
        (asked, answered)
    }
}

/// It waits long enough for one gateway to hang, and for its twin to answer.
async fn read<T: DeserializeOwned>(firm: &str, answer: oneshot::Receiver<Reply<Json>>) -> Reply<T> {
    let answer = timeout(2 * REPLY_TIME, answer)
        .await
        .ok()
        .and_then(Result::ok);
    let json = answer.ok_or_else(|| unavailable(firm, "it gave no answer"))??;
    serde_json::from_str(json.get())
        .map_err(|error| unavailable(firm, &format!("its answer is garbled: {error}")))
}

/// Runs until the outbox is dropped.
async fn send_all(firm: String, link: Arc<Link>, mut waiting: mpsc::Receiver<Asked>) {
    let (places, mut left_over) = (Arc::new(Semaphore::new(MESSAGES_AT_ONCE)), None);
    let mut connections = Connections::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        if left_over.is_none() {
            left_over = waiting.recv().await;
        }
        let Some(first) = left_over else { return };
        let message;
        (message, left_over) = fill(first, &mut waiting);
        let bytes = message.iter().map(|it| it.question.get().len()).sum();
        let connection = connections.take(bytes).await;
        let (firm, link) = (firm.clone(), link.clone());
        tokio::spawn(async move {
            if !send(&firm, &link, message).await {
                connection.forget();
            }
            drop(place);
        });
        if left_over.is_none() {
            sleep(GATHERING).await;
        }
    }
}

/// The questions of one message, and the one that did not fit. Those that nobody waits for any more are dropped.
fn fill(first: Asked, waiting: &mut mpsc::Receiver<Asked>) -> (Vec<Asked>, Option<Asked>) {
    let (mut bytes, mut message) = (first.question.get().len(), vec![first]);
    let more = std::iter::from_fn(|| waiting.try_recv().ok());
    for next in more.filter(|it| !it.answer.is_closed()) {
        bytes += 1 + next.question.get().len();
        if bytes > MESSAGE_BYTES || message.len() == MOST_QUESTIONS {
            return (message, Some(next));
        }
        message.push(next);
    }
    (message, None)
}

/// Returns whether the partner took the message.
async fn send(firm: &str, link: &Link, message: Vec<Asked>) -> bool {
    let is_private = message.iter().any(|it| it.is_private);
    let (questions, askers): (Vec<_>, Vec<_>) = message
        .into_iter()
        .map(|it| (it.question, it.answer))
        .unzip();
    let from_partner = |error: ApiError| {
        if error.code == ErrorCode::BadRequest {
            link.forget_greeting();
        }
        as_ours(firm, &error)
    };
    let reply = link.ask(questions, is_private).await;
    let is_taken = reply.is_ok();
    let answers = match reply {
        Ok(answers) => Vec::from_iter(answers.into_iter().map(|it| it.map_err(from_partner))),
        Err(error) => vec![Err(error); askers.len()],
    };
    for (asker, answer) in askers.into_iter().zip(answers) {
        let _ = asker.send(answer);
    }
    is_taken
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many questions each message has, if all wait at once and have that many bytes.
    fn message_sizes(count: usize, bytes: usize) -> Vec<usize> {
        let (outbox, mut waiting) = mpsc::channel(count);
        let _answers = Vec::from_iter((0..count).map(|_| {
            let (asked, answer) = Asked::new(&Question::LookUp {
                payee: "a".repeat(bytes),
            });
            assert!(outbox.try_send(asked).is_ok());
            answer
        }));
        let mut next = waiting.try_recv().ok();
        Vec::from_iter(std::iter::from_fn(|| {
            let message;
            (message, next) = fill(next.take()?, &mut waiting);
            Some(message.len())
        }))
    }

    #[test]
    fn questions_share_messages_that_a_partner_can_read_and_none_is_lost() {
        assert_eq!(message_sizes(150, 10), [64, 64, 22]);
        assert_eq!(message_sizes(5, 10_000), [2, 2, 1]);
    }
}
