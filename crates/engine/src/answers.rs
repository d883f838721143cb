//! The last part of a request's way: reading its key's answer, and waiting for what an outcome must wait for.

use std::collections::BTreeMap;

use trellis_books::rows::Answered;
use trellis_books::{Change, Decision, Id, Request, Table};
use trellis_pages::{Twin, Version};

use crate::interface::{Outcome, Step};
use crate::limits::RUNNING_MS;
use crate::memory::{Awaited, Memory};
use crate::outbox::{Asker, Outbox};
use crate::queue::Job;

pub struct Ended {
    pub job: Job,
    pub decision: Decision,
    /// Its record may have done nothing, as a `Shortfall` does if the money came in time. Without an answer it is decided again.
    pub may_be_void: bool,
}

#[derive(Default)]
pub struct Answers {
    pub ended: Vec<Ended>,
    /// They wait until their keys' transfers have a result, and have not been looked up yet.
    pub new_watches: Vec<(Id, Asker)>,
    rows: Awaited,
    /// A posting wakes only those whose answers it has changed.
    watches: BTreeMap<Id, Vec<Asker>>,
    erasures: Vec<Erasure>,
}

struct Erasure {
    asker: Asker,
    step: Step,
    /// One in which the database has destroyed the keys.
    version: Option<Version>,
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
        let found = memory.attempt(out, |books| {
            let mut find = |id| books.tables.answers.get(&id).cloned().map(Box::new);
            Ok(Vec::from_iter(ids().map(|id| id.and_then(&mut find))))
        });
        self.rows = found.as_ref().err().copied();
        let Ok(mut found) = found else {
            return Vec::new();
        };
        let watched = found.split_off(self.ended.len());
        for ((id, asker), answer) in std::mem::take(&mut self.new_watches)
            .into_iter()
            .zip(watched)
        {
            match answer {
                Some(it) if it.answer.is_pending() => {
                    self.watches.entry(id).or_default().push(asker)
                }
                answer => out.end(asker.ticket, done(answer)),
            }
        }
        let mut again = Vec::new();
        for (ended, answer) in std::mem::take(&mut self.ended).into_iter().zip(found) {
            let Ended { job, decision, .. } = &ended;
            match job.errand.asker {
                _ if ended.may_be_void && answer.is_none() => again.push(ended.job),
                Some(asker) if *decision == Decision::Done && is_erasure(&job.asked.request) => {
                    let (step, version) = (memory.posted(), None);
                    self.erasures.push(Erasure {
                        asker,
                        step,
                        version,
                    });
                }
                Some(asker) => {
                    let decision = *decision;
                    out.end(asker.ticket, Outcome::Decided { decision, answer });
                }
                None => {}
            }
        }
        again
    }

    pub fn note_posting(&mut self, changes: &Table<Answered>, out: &mut Outbox) {
        if self.watches.is_empty() {
            return;
        }
        let settled = changes
            .changes()
            .filter(|it| !it.row.is_some_and(|row| row.answer.is_pending()));
        for change in settled {
            for asker in self.watches.remove(change.key).into_iter().flatten() {
                out.end(asker.ticket, done(change.row.cloned().map(Box::new)));
            }
        }
    }

    /// An erasure is done once the database, this folder and that of each twin which runs have destroyed its keys. The first two
    /// have those of the postings up to `followed`.
    pub fn note_exchange(
        &mut self,
        followed: Step,
        now: Version,
        twins: &[Twin],
        out: &mut Outbox,
    ) {
        self.erasures.retain_mut(|it| {
            if it.step > followed {
                return true;
            }
            it.version.take_if(|it| !now.includes(*it));
            let version = *it.version.get_or_insert(now);
            let has_erased = |twin: &Twin| twin.in_step.is_some_and(|it| it.includes(version));
            let is_done = (twins.iter()).all(|it| it.silent_ms >= RUNNING_MS || has_erased(it));
            if is_done {
                out.end(it.asker.ticket, done(None));
            }
            !is_done
        });
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        self.ended.retain(|it| it.job.waits_on(now_ms, out));
        (self.new_watches).retain(|(_, it)| it.waits_on(now_ms, out));
        self.erasures.retain(|it| it.asker.waits_on(now_ms, out));
        self.watches.retain(|_, askers| {
            askers.retain(|it| it.waits_on(now_ms, out));
            !askers.is_empty()
        });
    }
}

fn is_erasure(request: &Request) -> bool {
    matches!(
        request,
        Request::Change {
            change: Change::Erasure(_),
            ..
        }
    )
}

fn done(answer: Option<Box<Answered>>) -> Outcome {
    let decision = Decision::Done;
    Outcome::Decided { decision, answer }
}
