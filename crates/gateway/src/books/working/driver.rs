//! The engine's thread: it gives the engine what has come, and has its outputs carried out elsewhere.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use tokio::time::sleep;
use trellis_books::{Asked, Id};
use trellis_engine::{Asker, Call, Engine, Fetch, Look, Now, Output, ReadLedger, Reply};
use trellis_ledger::Hash;

use super::courier::{Parcel, Poster};
use super::exchange::{Exchanger, Known};
use super::fetching;
use super::shared::Shared;
use crate::clock::{millis, now_ms};
use crate::database::DatabaseError;

/// So that a flood of requests cannot keep the engine from running.
const INPUTS_AT_ONCE: usize = 16_384;
/// A busy engine lets requests gather for this long. Waking it for each would cost more than the request does.
const GATHERING_TIME: Duration = Duration::from_micros(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// Whoever has the engine write to the account. The engine's thread calls it, so it must be quick.
pub trait Author: Send {
    /// Before each run.
    fn brief(&mut self, engine: &mut Engine, now_ms: u64);
    /// After a run that has taken a turn.
    fn note_turn(&mut self, took: Duration);
    /// For `Send`, `Ended` and `Beaten`.
    fn carry_out(&mut self, output: Output);
}

type Change = Box<dyn FnOnce(&mut Engine) + Send>;

pub enum Input {
    Ask(Box<Asked>, Box<dyn Asker>),
    Watch(Id, Box<dyn Asker>),
    Look(Box<dyn Look>),
    Ledger(Box<ReadLedger>, Poster),
    Rows(Box<Fetch>),
    Reply(Option<Box<Reply>>),
    Change(Change, Option<oneshot::Sender<()>>),
    Author(Box<dyn Author>),
    End,
}

pub struct Driver {
    engine: Engine,
    shared: Arc<Shared>,
    exchanger: Exchanger,
    author: Option<Box<dyn Author>>,
    /// For the tasks that it starts.
    inbox: Sender<Input>,
    courier: Sender<Vec<Parcel>>,
    posters: VecDeque<Poster>,
    /// They wait for the outputs of the next run.
    told: Vec<oneshot::Sender<()>>,
    started: Instant,
}

impl Driver {
    pub fn new(
        engine: Engine,
        shared: Arc<Shared>,
        inbox: Sender<Input>,
        courier: Sender<Vec<Parcel>>,
    ) -> Driver {
        Driver {
            engine,
            exchanger: Exchanger::new(&shared.database),
            shared,
            author: None,
            inbox,
            courier,
            posters: VecDeque::new(),
            told: Vec::new(),
            started: Instant::now(),
        }
    }

    pub fn run(mut self, inputs: Receiver<Input>) {
        loop {
            let wait = (self.engine.wake_ms()).map_or(Duration::MAX, |it| {
                Duration::from_millis(it).saturating_sub(self.started.elapsed())
            });
            let first = inputs.recv_timeout(wait).ok();
            let is_request = matches!(
                first,
                Some(Input::Ask(..) | Input::Look(_) | Input::Watch(..))
            );
            if is_request && self.engine.is_busy() {
                std::thread::sleep(GATHERING_TIME.min(wait));
            }
            let now_ms = millis(self.started.elapsed());
            for input in first
                .into_iter()
                .chain(inputs.try_iter())
                .take(INPUTS_AT_ONCE)
            {
                if !self.take(input, now_ms) {
                    return;
                }
            }
            self.run_engine(now_ms);
        }
    }

    /// Returns whether to go on.
    fn take(&mut self, input: Input, now_ms: u64) -> bool {
        let engine = &mut self.engine;
        match input {
            Input::Ask(asked, asker) => engine.ask(*asked, asker),
            Input::Watch(id, asker) => engine.watch(id, asker),
            Input::Look(look) => engine.look(look, now_ms),
            Input::Ledger(ledger, poster) => {
                self.posters.push_back(poster);
                engine.take_ledger(*ledger);
            }
            Input::Rows(fetch) => engine.take_rows(*fetch, now_ms),
            Input::Reply(reply) => engine.take_reply(reply.map(|it| *it), now_ms),
            Input::Change(change, done) => {
                change(engine);
                self.told.extend(done);
            }
            Input::Author(author) => {
                self.author = Some(author);
                engine.begin_writing(now_ms);
            }
            Input::End => return false,
        }
        true
    }

    fn run_engine(&mut self, ms: u64) {
        let (began, mut parcels) = (Instant::now(), Vec::new());
        (self.author.iter_mut()).for_each(|it| it.brief(&mut self.engine, ms));
        let (clock_ms, entropy) = (now_ms(), Hash(rand::random()));
        for output in self.engine.run(Now {
            ms,
            clock_ms,
            entropy,
        }) {
            let mut poster = || self.posters.pop_front().expect("each ledger has one");
            match output {
                Output::Posted(posting) => parcels.push(Parcel::Posting(Ok(posting), poster())),
                Output::Unposted(why) => parcels.push(Parcel::Posting(Err(why), poster())),
                Output::Fetch(fetch) => self.fetch(fetch),
                Output::Exchange(call) => {
                    let author = self.author.as_mut().filter(|_| !call.flights.is_empty());
                    author
                        .into_iter()
                        .for_each(|it| it.note_turn(began.elapsed()));
                    self.exchange(call);
                }
                Output::Send { .. } | Output::Ended { .. } | Output::Beaten => {
                    (self.author.as_mut().expect("only a writer has appends")).carry_out(output)
                }
                Output::Outcome(..)
                | Output::Looked(..)
                | Output::Restarted { .. }
                | Output::Evicted(_) => parcels.push(Parcel::Output(output)),
            }
        }
        parcels.extend(self.told.drain(..).map(Parcel::Done));
        if !parcels.is_empty() {
            let _ = self.courier.send(parcels);
        }
    }

    fn fetch(&self, mut fetch: Box<Fetch>) {
        let (shared, inbox) = (self.shared.clone(), self.inbox.clone());
        tokio::spawn(async move {
            let _ = inbox.send(match fetching::fill(&shared.database, &mut fetch).await {
                Ok(()) => Input::Rows(fetch),
                Err(error) => {
                    note_failure(&shared, error).await;
                    Input::Change(Box::new(move |it| it.note_failed_fetch(fetch.id)), None)
                }
            });
        });
    }

    fn exchange(&self, call: Box<Call>) {
        let (shared, inbox, exchanger) = (
            self.shared.clone(),
            self.inbox.clone(),
            self.exchanger.clone(),
        );
        let (saved, last_saved) =
            shared.with_backlog(|it| (it.lag().saved, it.saved_head().last.sequence));
        let last_posted = self.engine.head().last.sequence;
        tokio::spawn(async move {
            let known = Known {
                last_saved,
                last_posted,
            };
            let reply = match exchanger.exchange(&call, known).await {
                Ok((reply, strange)) => {
                    if let Some(head) = strange {
                        let _ = inbox.send(Input::Change(
                            Box::new(move |it| it.meet(head, saved)),
                            None,
                        ));
                    }
                    Some(reply.into())
                }
                Err(error) => {
                    note_failure(&shared, error).await;
                    None
                }
            };
            let _ = inbox.send(Input::Reply(reply));
        });
    }
}

async fn note_failure(shared: &Shared, error: DatabaseError) {
    *shared.failure.lock() = Some(error.into());
    sleep(PAUSE_AFTER_FAILURE).await;
}
