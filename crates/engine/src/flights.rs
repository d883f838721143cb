//! The appends that this gateway and its twins have in flight.
//!
//! The ledger accepts two appends only if the author of one knew of the other. So each turn leaves its appends in the database,
//! and twins name them in their own. Only speed depends on that: an append that loses is decided again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_books::rows::Account;
use trellis_books::{Bindings, Decision, Flight, Request, Writer};
use trellis_ledger::Hash;
use trellis_ledger::accounts::{Append, ShortId};

use crate::answers::{Ended, IfUnanswered};
use crate::interface::{Output, SentTransfer};
use crate::limits::TIDYING_MS;
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::queue::Job;

/// Twice as many as the books remember.
const REMEMBERED_NAMES: usize = 1_024;

#[derive(Default)]
pub struct Flights {
    open: BTreeMap<Hash, Open>,
    /// Of the turn that is being committed.
    uncommitted: Vec<(Hash, Append, Option<Arc<Bindings>>)>,
    /// A twin may not have posted the ledger that ended one, so it stays in the database until that is saved.
    ended: VecDeque<Past>,
    /// How many of those the exchange under way deletes. They may name phone numbers, so only its reply ends that duty.
    deleting: usize,
    /// What each of the latest appends names, whether it has ended or not.
    names: BTreeMap<ShortId, Vec<ShortId>>,
}

struct Open {
    flight: Arc<Flight>,
    is_own: bool,
    is_sent: bool,
    /// How many appends its basis has.
    basis: u64,
    jobs: Vec<Job>,
}

struct Past {
    id: Hash,
    /// Not its step, since memory that starts again from an earlier ledger counts all steps as saved.
    ledger: u64,
    ended_ms: u64,
}

/// The jobs of the appends that have ended.
#[derive(Default)]
pub struct Landed {
    pub accepted: Vec<Ended>,
    pub given_up: Vec<Job>,
    pub has_any: bool,
}

impl Flights {
    /// Whether the database should have none.
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.ended.is_empty()
    }

    pub fn has_own(&self) -> bool {
        self.open.values().any(|it| it.is_own)
    }

    /// For one that the writer has just signed. It is sent once its turn is committed.
    pub fn add_own(&mut self, flight: Flight, bindings: Option<Bindings>, jobs: Vec<Job>) {
        let append = self.add(flight.into(), true, jobs);
        (self.uncommitted).push((append.0, append.1, bindings.map(Arc::new)));
    }

    pub fn turn(&self) -> Vec<Arc<Flight>> {
        let open = self
            .uncommitted
            .iter()
            .filter_map(|it| self.open.get(&it.0));
        open.map(|it| it.flight.clone()).collect()
    }

    /// For one that the database has. Returns whether it was new.
    pub fn adopt(
        &mut self,
        flight: Flight,
        writer: &mut Writer,
        ledger: u64,
        ended_ms: u64,
    ) -> bool {
        let (id, is_new) = (
            flight.id,
            !self.names.contains_key(&ShortId::of(&flight.id)),
        );
        if is_new {
            writer.adopt(flight.clone());
            self.add(flight.into(), false, Vec::new());
        } else if !self.open.contains_key(&id) && self.ended.iter().all(|it| it.id != id) {
            // A restore has brought it back.
            self.ended.push_back(Past {
                id,
                ledger,
                ended_ms,
            });
        }
        is_new
    }

    fn add(&mut self, flight: Arc<Flight>, is_own: bool, jobs: Vec<Job>) -> (Hash, Append) {
        let append = (flight.payment.view().append()).expect("a flight is an append");
        let (id, basis, is_sent) = (flight.id, append.basis.count, false);
        self.names.insert(ShortId::of(&id), append.names.clone());
        let open = Open {
            flight,
            is_own,
            is_sent,
            basis,
            jobs,
        };
        self.open.insert(id, open);
        (id, append)
    }

    /// The turn is committed, so its appends leave.
    pub fn launch(&mut self, memory: &Memory, out: &mut Outbox) {
        for (id, append, bindings) in self.uncommitted.drain(..) {
            let Some(open) = self.open.get_mut(&id) else {
                continue;
            };
            open.send(out);
            let transfers = append.transfers(memory.head().address, id);
            let mut initiated = BTreeMap::from_iter(transfers.map(|it| (it.place, it)));
            for Job { asked, asker, .. } in &mut open.jobs {
                let sent = match &asked.request {
                    Request::Authorize { transfer, .. } => Some((transfer.clone(), None)),
                    request => step_of(&open.flight, request)
                        .and_then(|it| Some((initiated.remove(&it)?, bindings.clone()))),
                };
                asker.note_sent(
                    sent.map(|(transfer, bindings)| SentTransfer { transfer, bindings }),
                );
            }
        }
    }

    /// Twins' appends are watched too, since their authors may have died before they sent them.
    pub fn send_adopted(&mut self, out: &mut Outbox) {
        let adopted = self
            .open
            .values_mut()
            .filter(|it| !it.is_own && !it.is_sent);
        adopted.for_each(|it| it.send(out));
    }

    /// The turn has lost, or nobody knows. If it was committed after all, its appends come back like those of a dead twin.
    pub fn abandon(&mut self, writer: &mut Writer) -> Vec<Job> {
        let ids = Vec::from_iter(self.uncommitted.drain(..).map(|it| it.0));
        writer.release(|it| ids.contains(&it.id));
        let mut jobs = Vec::new();
        for id in ids {
            self.names.remove(&ShortId::of(&id));
            jobs.extend(self.open.remove(&id).into_iter().flat_map(|it| it.jobs));
        }
        jobs
    }

    /// Ends those that memory has posted, and those that have no chance left.
    pub fn land(
        &mut self,
        memory: &Memory,
        writer: &mut Writer,
        ended_ms: u64,
        out: &mut Outbox,
    ) -> Landed {
        let (head, mut landed) = (memory.head(), Landed::default());
        let ledger = head.last.sequence;
        let Some(account) = head.account.as_ref() else {
            return landed;
        };
        let mut has_rival = false;
        writer.release(|it| {
            let winner = self.winner_over(it.id, account);
            has_rival |= winner.is_some_and(|it| !self.names.contains_key(it));
            winner.is_some()
        });
        // This comes last, since it also forgets the witnesses that are no longer in flight.
        writer.release_ended(head, account.basis.count);
        let is_over = |id: &Hash, _: &mut Open| writer.flights().iter().all(|it| it.id != *id);
        for (id, open) in self.open.extract_if(.., is_over) {
            let is_accepted = account.has_accepted(&id);
            if open.is_sent {
                out.push(Output::Ended { id, is_accepted });
            }
            match is_accepted {
                true => landed.accepted.extend(open.accepted()),
                false => landed.given_up.extend(open.jobs),
            }
            self.ended.push_back(Past {
                id,
                ledger,
                ended_ms,
            });
            landed.has_any = true;
        }
        if has_rival && !landed.given_up.is_empty() {
            out.push(Output::Beaten);
        }
        if self.names.len() > REMEMBERED_NAMES {
            let open = Vec::from_iter(self.open.keys().map(ShortId::of));
            (self.names).retain(|id, _| open.contains(id) || account.recent.contains(id));
        }
        landed
    }

    /// An accepted append that keeps this one out, by the ledger's own rule. One that no turn has told of counts as naming none.
    fn winner_over<'a>(&self, id: Hash, account: &'a Account) -> Option<&'a ShortId> {
        let since = account.basis.count.saturating_sub(self.open[&id].basis) as usize;
        let names = |one: &ShortId, other: &ShortId| {
            (self.names.get(one)).is_some_and(|it| it.binary_search(other).is_ok())
        };
        let (own, mut later) = (ShortId::of(&id), account.recent.iter().rev().take(since));
        later.find(|other| **other != own && !names(&own, other) && !names(other, &own))
    }

    /// When an exchange is due only to delete some. The tables have the ledger `saved`.
    pub fn tidying_ms(&self, saved: u64) -> Option<u64> {
        let first = self.ended.front().filter(|it| it.ledger <= saved);
        first.map(|it| it.ended_ms + TIDYING_MS)
    }

    /// For an exchange that begins.
    pub fn begin_deleting(&mut self, saved: u64) -> Vec<Hash> {
        self.deleting = self
            .ended
            .iter()
            .take_while(|it| it.ledger <= saved)
            .count();
        let ids = self.ended.iter().take(self.deleting).map(|it| it.id);
        ids.filter(|it| !self.open.contains_key(it)).collect()
    }

    pub fn note_deleted(&mut self) {
        self.ended.drain(..std::mem::take(&mut self.deleting));
    }

    pub fn sweep(&mut self, out: &mut Outbox) {
        for open in self.open.values_mut() {
            open.jobs.retain(|it| out.keeps(&*it.asker));
        }
    }
}

impl Open {
    fn send(&mut self, out: &mut Outbox) {
        let (flight, is_own) = (self.flight.clone(), self.is_own);
        out.push(Output::Send { flight, is_own });
        self.is_sent = true;
    }

    fn accepted(self) -> impl Iterator<Item = Ended> {
        self.jobs.into_iter().map(move |job| {
            let request = &job.asked.request;
            let may_be_void = request.payment().is_some()
                && !matches!(request, Request::Refer(_))
                && step_of(&self.flight, request).is_none();
            let if_unanswered = match may_be_void {
                true => IfUnanswered::DecideAgain,
                false => IfUnanswered::GiveDecision,
            };
            let decision = Decision::Done;
            Ended {
                job,
                decision,
                if_unanswered,
            }
        })
    }
}

fn step_of(flight: &Flight, request: &Request) -> Option<u16> {
    flight.step_of(request.payment()?)
}
