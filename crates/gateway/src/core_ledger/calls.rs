//! Gathering questions into calls, and reading each one's answer.

use std::sync::Arc;
use std::time::Duration;

use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use trellis_books::Text;

use crate::SetupError;
use crate::clock::{now_ms, timestamp};
use crate::config::{self, without_byte_order_mark};
use crate::error::Reply;
use crate::iso_reason::IsoReason;
use crate::model::{
    CORE_QUESTIONS, CoreAnswer, CoreAnswers, CoreQuestion, Event, account_id, check_name,
};
use crate::webhooks::{Caller, Failure, FailureLog};

const MOST_QUESTIONS: usize = 200;
/// A call takes no more questions once it is this long. Its reply may be as long.
const CALL_BYTES: usize = 256 << 10;
const GATHERING: Duration = Duration::from_millis(2);
const CALLS_AT_ONCE: usize = 32;
const CALL_TIME: Duration = Duration::from_secs(1);
/// If every call is taken, a question waits for one to end.
const PATIENCE: Duration = CALL_TIME.saturating_mul(2);
/// Of each kind. More could not be sent in time.
const WAITING_QUESTIONS: usize = CALLS_AT_ONCE * MOST_QUESTIONS;

pub struct Account {
    pub id: Text,
    pub name: String,
    pub since_ms: Option<u64>,
}

pub type Verdict = Result<Account, IsoReason>;

struct Asked {
    question: Box<RawValue>,
    verdict: oneshot::Sender<Verdict>,
}

/// Its task ends when it is dropped.
pub struct Calls {
    offers: mpsc::Sender<Asked>,
    look_ups: mpsc::Sender<Asked>,
}

struct Line {
    caller: Caller,
    url: String,
    failures: FailureLog,
}

impl Calls {
    pub fn start(config: &config::Core, http: reqwest::Client) -> Result<Calls, SetupError> {
        let line = Line {
            caller: Caller::new(http, &config.secret, CALL_BYTES)?,
            url: config.url.clone(),
            failures: FailureLog::default(),
        };
        let [offers, look_ups] = [(); 2].map(|()| mpsc::channel(WAITING_QUESTIONS));
        tokio::spawn(Arc::new(line).send_all(offers.1, look_ups.1));
        Ok(Calls {
            offers: offers.0,
            look_ups: look_ups.0,
        })
    }

    /// `None` unless the core gives a well-formed answer in time.
    pub async fn ask(&self, question: &CoreQuestion) -> Option<Verdict> {
        let queue = match question.offer {
            Some(_) => &self.offers,
            None => &self.look_ups,
        };
        let (verdict, answered) = oneshot::channel();
        let question = to_raw_value(question).expect("a question has only strings for keys");
        queue.try_send(Asked { question, verdict }).ok()?;
        timeout(PATIENCE, answered).await.ok()?.ok()
    }
}

impl Line {
    async fn send_all(
        self: Arc<Self>,
        mut offers: mpsc::Receiver<Asked>,
        mut look_ups: mpsc::Receiver<Asked>,
    ) {
        let places = Arc::new(Semaphore::new(CALLS_AT_ONCE));
        while let Ok(place) = places.clone().acquire_owned().await {
            let first = tokio::select! {
                biased;
                first = offers.recv() => first,
                first = look_ups.recv() => first,
            };
            let Some(first) = first else { return };
            if offers.len() + look_ups.len() < MOST_QUESTIONS {
                sleep(GATHERING).await;
            }
            let more =
                std::iter::from_fn(|| offers.try_recv().or_else(|_| look_ups.try_recv()).ok());
            let (line, call) = (self.clone(), fill(std::iter::once(first).chain(more)));
            if !call.is_empty() {
                tokio::spawn(async move {
                    line.call(call).await;
                    drop(place);
                });
            }
        }
    }

    async fn call(&self, call: Vec<Asked>) {
        let id = format!("ask_{}", hex::encode(rand::random::<[u8; 16]>()));
        let note = |failure| (self.failures).note("the core gave no answer", &id, &failure);
        let answers = match timeout(CALL_TIME, self.answers_to(&id, &call)).await {
            Ok(Ok(answers)) => answers,
            Ok(Err(failure)) => return note(failure),
            Err(_) => return note(Failure::new(format!("it took over {CALL_TIME:?}"))),
        };
        for (asked, answer) in call.into_iter().zip(answers) {
            match read(&answer) {
                Ok(verdict) => _ = asked.verdict.send(verdict),
                Err(why) => note(Failure::new(why.into())),
            }
        }
    }

    async fn answers_to(
        &self,
        id: &str,
        call: &[Asked],
    ) -> Result<Vec<serde_json::Value>, Failure> {
        let event = Event {
            kind: CORE_QUESTIONS,
            timestamp: timestamp(now_ms()),
            data: Vec::from_iter(call.iter().map(|it| &it.question)),
        };
        let body = serde_json::to_string(&event).expect("it has only strings for keys");
        let (status, reply) = self.caller.post(&self.url, id, body).await?;
        // The parser's own message could quote a name.
        match serde_json::from_slice(without_byte_order_mark(&reply)) {
            _ if status != StatusCode::OK => Err(format!("it answered {status}, and not 200")),
            Ok(CoreAnswers { answers }) if answers.len() == call.len() => Ok(answers),
            _ => Err("its reply must have `answers`, with one for each question".into()),
        }
        .map_err(Failure::new)
    }
}

/// Takes the questions of one call, and drops those that nobody waits for any more.
fn fill(waiting: impl Iterator<Item = Asked>) -> Vec<Asked> {
    let (mut call, mut bytes) = (Vec::new(), 0);
    for asked in waiting.filter(|it| !it.verdict.is_closed()) {
        bytes += asked.question.get().len();
        call.push(asked);
        if call.len() == MOST_QUESTIONS || bytes >= CALL_BYTES {
            break;
        }
    }
    call
}

/// The error is for the log, so it quotes nothing.
fn read(answer: &serde_json::Value) -> Result<Verdict, &'static str> {
    const UNFIT: &str = "an answer needs a `reason`, or else an `account` and a `name`";
    let answer = CoreAnswer::deserialize(answer).map_err(|_| UNFIT)?;
    if let Some(reason) = answer.reason {
        return Ok(Err(reason));
    }
    let (id, name) = answer.account.zip(answer.name).ok_or(UNFIT)?;
    let checked: Reply<Text> = check_name(&name).and_then(|()| account_id(&id));
    let id = checked.map_err(|_| {
        "an `account` has up to 64 letters, digits and _.:- and a `name` has 1 to 100 printable characters"
    })?;
    let since_ms = answer.since_ms;
    Ok(Ok(Account { id, name, since_ms }))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_call_is_bounded_in_questions_and_in_bytes_and_loses_none() {
        let sizes = |count, bytes| {
            let ask = |_| {
                let (verdict, answered) = oneshot::channel();
                let question = to_raw_value(&"a".repeat(bytes)).unwrap();
                (Asked { question, verdict }, answered)
            };
            let (asked, _waiting): (Vec<_>, Vec<_>) = (0..count).map(ask).unzip();
            let mut asked = asked.into_iter();
            let calls = std::iter::repeat_with(|| fill(asked.by_ref()).len());
            Vec::from_iter(calls.take_while(|it| *it > 0))
        };
        assert_eq!(sizes(450, 10), [200, 200, 50]);
        assert_eq!(sizes(60, 10_000), [27, 27, 6]);
    }

    #[test]
    fn only_a_whole_yes_with_no_reason_is_a_yes() {
        let outcome = |answer| read(&answer).ok().map(|it| it.err());
        let yes = json!({"account": "a1", "name": "Ann", "reason": null});
        assert_eq!(outcome(yes), Some(None));
        let both = json!({"account": "a1", "name": "Ann", "reason": "AC04"});
        assert_eq!(outcome(both), Some(Some(IsoReason::AC04)));
        for unfit in [
            json!({}),
            json!(true),
            json!({"account": "a1"}),
            json!({"account": "+254700000001", "name": "Ann"}),
            json!({"account": "a1", "name": "A\nn"}),
        ] {
            assert_eq!(outcome(unfit), None);
        }
    }
}
