//! The appends that this gateway and its twins have in flight.
//!
//! The ledger accepts two appends only if the author of one knew of the other. So each turn leaves its appends in the database,
//! and twins name them in their own. Only speed depends on that: an append that loses is decided again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_books::rows::{Account, Head};
use trellis_books::{Decision, Flight, Request, Writer};
use trellis_ledger::Hash;
use trellis_ledger::accounts::{Append, ShortId, Step};
use trellis_pages::{Process, Twin};

use crate::answers::Ended;
use crate::interface::Output;
use crate::limits::{ENDED_FLIGHT_MS, OVERDUE_MS, TAKEOVER_MS};
use crate::outbox::Outbox;
use crate::queue::Job;

/// Twice as many as the books remember.
const REMEMBERED_NAMES: usize = 1_024;

pub struct Flights {
    me: Process,
    open: BTreeMap<Hash, Open>,
    /// Of the turn that is being committed.
    uncommitted: Vec<Hash>,
    ended: VecDeque<Past>,
    /// Those that the database need not keep any longer. They may name phone numbers, so this is emptied only by a reply.
    old: Vec<Hash>,
    /// What each of the latest appends names, whether it has ended or not.
    names: BTreeMap<ShortId, Vec<ShortId>>,
}

struct Open {
    shared: Shared,
    /// How many appends its basis has.
    basis: u64,
    jobs: Vec<Job>,
    since_ms: u64,
    is_sent: bool,
}

struct Shared {
    flight: Arc<Flight>,
    /// Who makes its offers, if it has any to make.
    offerer: Option<Process>,
    author: Process,
}

struct Past {
    shared: Shared,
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
    pub fn new(me: Process) -> Flights {
        Flights {
            me,
            open: BTreeMap::new(),
            uncommitted: Vec::new(),
            ended: VecDeque::new(),
            old: Vec::new(),
            names: BTreeMap::new(),
        }
    }

    pub fn has_own(&self) -> bool {
        self.open.values().any(|it| it.shared.author == self.me)
    }

    /// For one that the writer has just signed. It is sent once its turn is committed.
    pub fn add_own(&mut self, flight: Flight, jobs: Vec<Job>, now_ms: u64) {
        self.uncommitted.push(flight.id);
        self.add(self.me, flight, jobs, now_ms);
    }

    /// Returns whether it was new.
    pub fn adopt(
        &mut self,
        author: Process,
        flight: Flight,
        writer: &mut Writer,
        now_ms: u64,
    ) -> bool {
        let is_new = !self.names.contains_key(&ShortId::of(&flight.id));
        if is_new {
            writer.adopt(flight.clone());
            self.add(author, flight, Vec::new(), now_ms);
        } else if !self.open.contains_key(&flight.id)
            && self.ended.iter().all(|it| it.shared.flight.id != flight.id)
        {
            // A restore has brought it back.
            self.old.push(flight.id);
        }
        is_new
    }

    fn add(&mut self, author: Process, flight: Flight, jobs: Vec<Job>, since_ms: u64) {
        let Append {
            basis,
            names,
            steps,
            ..
        } = append_of(&flight);
        let initiates = steps.iter().any(|it| matches!(it, Step::Initiate(_)));
        self.names.insert(ShortId::of(&flight.id), names);
        let id = flight.id;
        let shared = Shared {
            flight: flight.into(),
            offerer: initiates.then_some(author),
            author,
        };
        let (basis, is_sent) = (basis.count, false);
        self.open.insert(
            id,
            Open {
                shared,
                basis,
                jobs,
                since_ms,
                is_sent,
            },
        );
    }

    /// The turn's page is durable, so its appends leave.
    pub fn launch(&mut self, head: &Head, out: &mut Outbox) {
        for id in self.uncommitted.drain(..) {
            let Some(open) = self.open.get_mut(&id) else {
                continue;
            };
            open.send(out);
            open.shared.offerer = None;
            let (flight, mut told) = (&open.shared.flight, Vec::new());
            let append = append_of(flight);
            let mut initiated =
                BTreeMap::from_iter(append.transfers(head.address, id).map(|it| (it.place, it)));
            for Job { asked, errand } in &mut open.jobs {
                errand.items = None;
                let transfer = match &asked.request {
                    Request::Authorize { transfer, .. } => Some(transfer.clone()),
                    request => step_of(flight, request).and_then(|it| initiated.remove(&it)),
                };
                told.extend(errand.asker.map(|it| it.ticket).zip(transfer));
            }
            if !told.is_empty() {
                out.push(Output::Transfers(told));
            }
        }
    }

    /// The turn has lost, or nobody knows. If it was committed after all, its appends come back like those of a dead twin.
    pub fn abandon(&mut self, writer: &mut Writer) -> Vec<Job> {
        let ids = std::mem::take(&mut self.uncommitted);
        writer.release(|it| ids.contains(&it.id));
        let mut jobs = Vec::new();
        for id in ids {
            self.names.remove(&ShortId::of(&id));
            jobs.extend(self.open.remove(&id).into_iter().flat_map(|it| it.jobs));
        }
        jobs
    }

    /// Ends those that `head` has posted, and those that have no chance left.
    pub fn land(
        &mut self,
        head: &Head,
        writer: &mut Writer,
        now_ms: u64,
        out: &mut Outbox,
    ) -> Landed {
        let mut landed = Landed::default();
        let Some(account) = head.account.as_ref() else {
            return landed;
        };
        writer.release(|it| self.is_beaten(it.id, account));
        // This comes last, since it also forgets the witnesses that are no longer in flight.
        writer.release_ended(head, account.basis.count);
        let is_over = |id: &Hash, _: &mut Open| writer.flights().iter().all(|it| it.id != *id);
        for (id, mut open) in self.open.extract_if(.., is_over) {
            let is_accepted = account.has_accepted(&id);
            if is_accepted {
                let flight = &open.shared.flight;
                landed.accepted.extend(open.jobs.into_iter().map(|job| {
                    let request = &job.asked.request;
                    Ended {
                        may_be_void: request.payment().is_some()
                            && step_of(flight, request).is_none(),
                        decision: Decision::Done,
                        job,
                    }
                }));
            } else {
                landed.given_up.extend(open.jobs);
                open.shared.offerer = None;
            }
            if open.is_sent {
                out.push(Output::Ended { id, is_accepted });
            }
            let (shared, ended_ms) = (open.shared, now_ms);
            self.ended.push_back(Past { shared, ended_ms });
            landed.has_any = true;
        }
        if self.names.len() > REMEMBERED_NAMES {
            let open = Vec::from_iter(self.open.keys().map(ShortId::of));
            (self.names).retain(|id, _| open.contains(id) || account.recent.contains(id));
        }
        landed
    }

    /// By the ledger's own rule. An accepted append that no page has told of counts as naming none.
    fn is_beaten(&self, id: Hash, account: &Account) -> bool {
        let since = account.basis.count.saturating_sub(self.open[&id].basis) as usize;
        let names = |one: &ShortId, other: &ShortId| {
            (self.names.get(one)).is_some_and(|it| it.binary_search(other).is_ok())
        };
        let (own, mut later) = (ShortId::of(&id), account.recent.iter().rev().take(since));
        later.any(|other| !names(&own, other) && !names(other, &own))
    }

    /// Sends the appends of twins that have fallen silent, and has their offers made.
    pub fn take_over(&mut self, twins: &[Twin], now_ms: u64, out: &mut Outbox) {
        let runs =
            |who: Process| (twins.iter()).any(|it| it.process == who && it.silent_ms < TAKEOVER_MS);
        for open in self.open.values_mut().filter(|it| !it.is_sent) {
            if !runs(open.shared.author) || now_ms >= open.since_ms + OVERDUE_MS {
                open.send(out);
            }
        }
        let open = self.open.values_mut().map(|it| &mut it.shared);
        for shared in open.chain(self.ended.iter_mut().map(|it| &mut it.shared)) {
            if shared.offerer.take_if(|it| !runs(*it)).is_some() {
                out.push(Output::Adopted(shared.flight.clone()));
            }
        }
    }

    /// For an exchange that begins.
    pub fn old(&mut self, now_ms: u64) -> Vec<Hash> {
        let old = (self.ended).partition_point(|it| it.ended_ms + ENDED_FLIGHT_MS <= now_ms);
        (self.old).extend(self.ended.drain(..old).map(|it| it.shared.flight.id));
        self.old.clone()
    }

    pub fn note_deleted(&mut self) {
        self.old.clear();
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        for open in self.open.values_mut() {
            open.jobs.retain(|it| it.waits_on(now_ms, out));
        }
    }
}

impl Open {
    fn send(&mut self, out: &mut Outbox) {
        let Flight { id, payment, .. } = &*self.shared.flight;
        let (id, append) = (*id, payment.clone());
        out.push(Output::Send { id, append });
        self.is_sent = true;
    }
}

fn append_of(flight: &Flight) -> Append {
    (flight.payment.view().append()).expect("a flight is an append")
}

fn step_of(flight: &Flight, request: &Request) -> Option<u16> {
    flight.step_of(request.payment()?)
}
