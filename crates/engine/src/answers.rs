//! The last part of a request's way: reading its key's answer, and waiting for the result of a transfer.

use hashbrown::HashMap;
use trellis_books::rows::Answered;
use trellis_books::{Decision, Id, Table};

use crate::fetches::Awaited;
use crate::interface::{Asker, Outcome, Unanswered};
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::queue::Job;

pub struct Ended {
    pub job: Job,
    pub decision: Decision,
    pub if_unanswered: IfUnanswered,
}

/// What becomes of a request whose key has no answer.
#[derive(Clone, Copy)]
pub enum IfUnanswered {
    GiveDecision,
    /// Its record may have done nothing, as a `Shortfall` does if the money came in time.
    DecideAgain,
    TurnAway,
}

#[derive(Default)]
pub struct Answers {
    pub ended: Vec<Ended>,
    /// They wait until their keys' transfers have a result, and have not been looked up yet.
    pub new_watches: Vec<(Id, Box<dyn Asker>)>,
    rows: Awaited,
    /// A posting wakes only those whose answers it has changed.
    watches: HashMap<Id, Vec<Box<dyn Asker>>>,
}

impl Answers {
    /// Returns the jobs that must be decided again.
    pub fn give(&mut self, memory: &mut Memory, out: &mut Outbox) -> Vec<Job> {
        if self.ended.len() + self.new_watches.len() == 0 || memory.is_fetching(self.rows) {
            return Vec::new();
        }
        let ids = || {
            let ended = self.ended.iter().map(|it| it.job.asked.request.payment());
            ended.chain(self.new_watches.iter().map(|(id, _)| Some(*id)))
        };
        let found = memory.attempt(|books| {
            let mut find = |id| books.tables.answers.get(&id).cloned();
            Ok(Vec::from_iter(ids().map(|id| id.and_then(&mut find))))
        });
        self.rows = found.as_ref().err().copied();
        let Ok(mut found) = found else {
            return Vec::new();
        };
        let watched = found.split_off(self.ended.len());
        for ((id, asker), answer) in self.new_watches.drain(..).zip(watched) {
            match answer {
                Some(it) if it.answer.is_pending() => {
                    self.watches.entry(id).or_default().push(asker)
                }
                answer => out.end(asker, done(answer)),
            }
        }
        let mut again = Vec::new();
        for (
            Ended {
                job,
                decision,
                if_unanswered,
            },
            answer,
        ) in self.ended.drain(..).zip(found)
        {
            match (&answer, if_unanswered) {
                (None, IfUnanswered::DecideAgain) => again.push(job),
                (None, IfUnanswered::TurnAway) => out.end(job.asker, Err(Unanswered::Unready)),
                _ => out.end(job.asker, Ok(Outcome { decision, answer })),
            }
        }
        again
    }

    /// The watches of the answers that it has changed are looked up again.
    pub fn note_posting(&mut self, changes: &Table<Answered>) {
        if self.watches.is_empty() {
            return;
        }
        let is_pending = |row: &Answered| row.answer.is_pending();
        for change in changes
            .changes()
            .filter(|it| !it.row.is_some_and(is_pending))
        {
            let askers = self.watches.remove(change.key).into_iter().flatten();
            self.new_watches.extend(askers.map(|it| (*change.key, it)));
        }
    }

    /// For memory that has started again, and so may have passed over their results.
    pub fn watch_anew(&mut self) {
        let mut all = Vec::from_iter(self.watches.drain());
        all.sort_unstable_by_key(|(id, _)| *id);
        for (id, askers) in all {
            (self.new_watches).extend(askers.into_iter().map(|it| (id, it)));
        }
    }

    pub fn sweep(&mut self, out: &mut Outbox) {
        self.ended.retain(|it| out.keeps(&*it.job.asker));
        self.new_watches.retain(|(_, it)| out.keeps(&**it));
        self.watches.retain(|_, askers| {
            askers.retain(|it| out.keeps(&**it));
            !askers.is_empty()
        });
    }
}

fn done(answer: Option<Answered>) -> Result<Outcome, Unanswered> {
    let decision = Decision::Done;
    Ok(Outcome { decision, answer })
}
