//! The clients' one connection to a node. Whatever is asked over it ends up in the record, answered or not.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use trellis_client::api::{Answer, MAX_BODY_BYTES, MAX_SUBMIT_PAYMENTS, PaymentStatus};
use trellis_client::{Client, ClientError};
use trellis_ledger::MAX_PAYMENT_BYTES;

use super::entry::Entrances;
use super::order::Signed;
use crate::clock::{Clock, Micros};
use crate::record::{Ask, Exchange, Record, Word};
use crate::workload::Flaw;

/// Requests to one node are limited by a token bucket: one each `REQUEST_GAP` on average, and `REQUEST_BURST` at once.
/// Only above that rate do payments wait, and share a request.
const REQUEST_GAP: Duration = Duration::from_millis(2);
const REQUEST_BURST: u32 = 32;
/// A client that has turned elsewhere still listens to its earlier tries for this long.
const WAIT: Duration = Duration::from_secs(30);
const LOG_PAGE: usize = 4_096;

pub struct Line {
    end: Arc<End>,
    /// The load is open, so this has no bound but the run's: a client that is kept waiting shows in the latency.
    queue: mpsc::UnboundedSender<Question>,
}

struct End {
    node: usize,
    client: Client,
    clock: Clock,
    entrances: Arc<Entrances>,
    log: Arc<Log>,
    habits: Habits,
}

#[derive(Default)]
pub struct Log {
    /// In pages, so that growing never holds up the load.
    exchanges: Mutex<Vec<Vec<Exchange>>>,
    breaks: Mutex<Vec<String>>,
}

impl Log {
    fn push(&self, exchange: Exchange) {
        let mut pages = self.exchanges.lock();
        match pages.last_mut().filter(|page| page.len() < LOG_PAGE) {
            Some(page) => page.push(exchange),
            None => pages.push(vec![exchange]),
        }
    }

    pub fn move_to(&self, record: &mut Record) {
        record
            .exchanges
            .extend(self.exchanges.lock().drain(..).flatten());
        self.breaks
            .lock()
            .drain(..)
            .for_each(|cause| *record.breaks.entry(cause).or_default() += 1);
    }
}

struct Question {
    signed: Signed,
    ask: Ask,
    reply: oneshot::Sender<Exchange>,
}

impl Line {
    /// Must be called on the load's runtime.
    pub fn open(
        node: usize,
        client: Client,
        clock: Clock,
        entrances: Arc<Entrances>,
        log: Arc<Log>,
        habits: Habits,
    ) -> Line {
        let end = Arc::new(End {
            node,
            client,
            clock,
            entrances,
            log,
            habits,
        });
        let (queue, questions) = mpsc::unbounded_channel();
        tokio::spawn(gather(end.clone(), questions));
        Line { end, queue }
    }

    /// Sends at once. The answer is recorded whether or not anyone waits for it.
    pub fn ask(&self, ask: Ask, signed: &Signed) -> oneshot::Receiver<Exchange> {
        let (reply, answer) = oneshot::channel();
        let question = Question {
            signed: signed.clone(),
            ask,
            reply,
        };
        match ask {
            Ask::Status => drop(tokio::spawn(
                Request::new(&self.end, vec![question]).look_up(),
            )),
            // Bytes that are no payment would spoil a request that they shared.
            Ask::Invalid(Flaw::Malformed) => drop(tokio::spawn(
                Request::new(&self.end, vec![question]).submit(),
            )),
            Ask::Payment | Ask::Retry
                if let Err(refusal) = self.end.client.check_pause(ask == Ask::Retry) =>
            {
                Request::new(&self.end, vec![question]).hear(0, Err(refusal))
            }
            _ => drop(self.queue.send(question)),
        }
        answer
    }
}

async fn gather(end: Arc<End>, mut queue: mpsc::UnboundedReceiver<Question>) {
    // The connection is made before the run starts, so that the first payments do not wait for it.
    let client = end.client.clone();
    tokio::spawn(async move { client.latest_ledger().await });
    let mut bucket_full_at = Instant::now();
    while let Some(first) = queue.recv().await {
        let burst = REQUEST_GAP * REQUEST_BURST;
        if bucket_full_at > Instant::now() + burst {
            sleep_until(bucket_full_at - burst).await;
        }
        let mut bytes = first.signed.bytes.len();
        let mut questions = vec![first];
        while questions.len() < MAX_SUBMIT_PAYMENTS && bytes + MAX_PAYMENT_BYTES <= MAX_BODY_BYTES {
            let Ok(question) = queue.try_recv() else {
                // A request that is full takes no token, so that the bucket never limits the rate of payments.
                bucket_full_at = bucket_full_at.max(Instant::now()) + REQUEST_GAP;
                break;
            };
            bytes += question.signed.bytes.len();
            questions.push(question);
        }
        tokio::spawn(Request::new(&end, questions).submit());
    }
}

struct Request {
    end: Arc<End>,
    sent: u64,
    /// `None` once answered.
    questions: Vec<Option<Question>>,
}

impl Request {
    fn new(end: &Arc<End>, mut questions: Vec<Question>) -> Request {
        if end.habits.marks_retries {
            // The API takes retries at the front.
            questions.sort_by_key(|question| question.ask != Ask::Retry);
        }
        Request {
            end: end.clone(),
            sent: end.clock.now(),
            questions: questions.into_iter().map(Some).collect(),
        }
    }

    async fn look_up(mut self) {
        let Some(Some(question)) = self.questions.first() else {
            return;
        };
        // Boxed so that the task is small; there can be very many.
        let answer = Box::pin(self.end.client.status(&question.signed.id, Duration::ZERO)).await;
        self.hear(0, answer);
    }

    async fn submit(mut self) {
        if let Err(error) = self.read_answers().await {
            if let ClientError::Unreachable { cause, .. } = &error {
                self.end.log.breaks.lock().push(cause.clone());
            }
            (0..self.questions.len()).for_each(|place| self.hear(place, Err(error.clone())));
        }
    }

    async fn read_answers(&mut self) -> Result<(), ClientError> {
        let payments: Vec<&[u8]> = self
            .questions
            .iter()
            .flatten()
            .map(|asked| &asked.signed.bytes[..])
            .collect();
        let is_marked =
            |asked: &&Question| self.end.habits.marks_retries && asked.ask == Ask::Retry;
        let retried = self
            .questions
            .iter()
            .flatten()
            .take_while(is_marked)
            .count();
        let reply = Box::pin(self.end.client.submit_bytes(
            payments.concat().into(),
            payments.len(),
            retried,
            WAIT,
        ));
        let mut answers = reply.await?;
        while let Some((place, answer)) = answers.next().await? {
            self.hear(place, answer.map_err(ClientError::Api));
        }
        Ok(())
    }

    fn hear(&mut self, place: usize, answer: Result<Answer, ClientError>) {
        let Some(question) = self.questions[place].take() else {
            return;
        };
        if let Some(answer) = answer.as_ref().ok().filter(|_| self.end.habits.pauses) {
            (self.end.client).pause_if_refused(answer, question.ask == Ask::Retry);
        }
        let as_of = answer.as_ref().ok().and_then(|answer| answer.as_of);
        let word = word(&question.signed, answer);
        // A wallet learns nothing from what happens to other wallets.
        if word == Word::Broken && !self.end.habits.hedges {
            self.end.entrances.avoid(self.end.node);
        }
        self.record(question, as_of, word);
    }

    fn record(&self, Question { signed, ask, reply }: Question, as_of: Option<u64>, word: Word) {
        let (node, heard) = (self.end.node as u16, self.end.clock.now());
        let exchange = Exchange {
            node,
            id: signed.id,
            ask,
            sent: self.sent,
            heard,
            as_of,
            word,
        };
        self.end.log.push(exchange);
        _ = reply.send(exchange);
    }
}

/// A request that is still open when the run ends.
impl Drop for Request {
    fn drop(&mut self) {
        for question in std::mem::take(&mut self.questions).into_iter().flatten() {
            self.record(question, None, Word::Silent);
        }
    }
}

fn word(asked: &Signed, answer: Result<Answer, ClientError>) -> Word {
    match answer {
        Ok(answer) if answer.id != asked.id => Word::Garbled,
        Ok(answer) => match answer.status {
            PaymentStatus::Confirmed {
                ledger,
                first_output,
            } => Word::Confirmed {
                ledger,
                first_output,
            },
            PaymentStatus::Rejected { rejection, .. } => Word::Rejected(rejection),
            PaymentStatus::Expired => Word::Expired {
                expiry_ms: asked.expiry_ms,
            },
            PaymentStatus::Pending => Word::Pending,
            PaymentStatus::Unknown { .. } => Word::Unknown,
            PaymentStatus::TryLater { reason, .. } => Word::TryLater(Some(reason)),
        },
        Err(ClientError::Api(error)) if error.retry => Word::TryLater(None),
        Err(ClientError::Api(_)) => Word::Refused,
        Err(ClientError::Unreachable { .. }) => Word::Broken,
        Err(ClientError::Silent { .. }) => Word::Silent,
        Err(_) => Word::Garbled,
    }
}

/// What clients do beyond the retry rules of `workloads/README.md`.
#[derive(Clone, Copy)]
pub struct Habits {
    pub marks_retries: bool,
    /// After a node has said that it is overloaded, they count the next payments as refused without sending them.
    pub pauses: bool,
    /// They follow the shipped wallet's policy instead of those rules.
    pub hedges: bool,
}

/// A final word or, if the client gave up, silence.
#[derive(Clone, Copy)]
pub struct Verdict {
    pub word: Word,
    pub at: Micros,
    /// Of the first try, if that was answered.
    pub sent: Option<Micros>,
}
