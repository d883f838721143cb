//! Everything that the API can ask of the replica.
//!
//! Commands run on the replica's thread, and votes wait meanwhile, so each must be quick. A reply that tells of ledgers is
//! held until they are durable.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;
use trellis_ledger::accounts::SealedAccounts;
use trellis_ledger::trust::{Governance, Motion, Roster, SealedMotions, SignedEdit, Verdict};
use trellis_ledger::{Hash, Payment, PaymentView, Rejection, Rulebook, Seal, State};
use trellis_replica::{
    Answer, EditNotTaken, Evidence, Halt, Now, OutputState, Progress, Replica, Status, Try,
    TryLater,
};

use crate::answer_queue::{AnswerQueue, InitialStatus, StatusUpdate, Subscriber};
use crate::held_reads::HeldReads;

pub(crate) enum Command {
    /// Shows that the replica's thread is running.
    Ping(oneshot::Sender<()>),
    Status(oneshot::Sender<Status>),
    Governance(oneshot::Sender<(u64, Governance)>),
    /// Asks which payments would be refused, before their signatures are checked.
    Screen {
        payments: Vec<QueuedPayment>,
        reply: oneshot::Sender<Screened>,
    },
    /// Hands over well signed payments. Their statuses go to the [`AnswerQueue`].
    Submit {
        payments: Vec<QueuedPayment>,
        places: QueuePlaces,
    },
    /// Sends a payment's status to the [`AnswerQueue`], and replies with the ledger that it reflects.
    Subscribe {
        id: Hash,
        subscriber: Subscriber,
        reply: oneshot::Sender<u64>,
    },
    // The rest are carried out only while the replica is serving.
    /// For each payment, its confirmation if a ledger after `sequence` has taken it.
    ConfirmedAfter {
        payments: Vec<Sought>,
        sequence: u64,
        reply: Reply<Vec<Option<Answer>>>,
    },
    Progress(Vec<Hash>, Reply<Result<Vec<Progress>, TryLater>>),
    Output(u64, Reply<OutputState>),
    Supplies(Reply<Vec<u64>>),
    /// The seals at hand on a ledger.
    Seals(u64, Reply<Vec<Seal>>),
    /// Asks peers for more seals on a ledger, which was agreed under `roster`. The reply is whether it did.
    RequestSeals {
        sequence: u64,
        roster: Arc<Roster>,
        reply: Reply<bool>,
    },
    /// The names of the validators that keep up with the ledgers.
    PresentValidators(Reply<Vec<String>>),
    Evidence(Reply<Vec<Evidence>>),
    Edits(Reply<Vec<(Motion, Option<Verdict>)>>),
    /// As yet without seals.
    Motions(Reply<SealedMotions>),
    /// As yet without seals.
    Accounts(Reply<SealedAccounts>),
    SubmitEdit(Box<SignedEdit>, Reply<Result<(), EditNotTaken>>),
}

/// Gets `None` if the replica is not serving.
pub(crate) type Reply<T> = oneshot::Sender<Option<AsOf<T>>>;

/// A value, with the last ledger that the replica had applied when it gave it.
pub(crate) struct AsOf<T> {
    pub sequence: u64,
    pub close_time_ms: u64,
    pub roster: Arc<Roster>,
    pub rulebook: Arc<Rulebook>,
    pub last_decision: Option<Hash>,
    pub value: T,
}

/// A payment on its way from a request to the replica.
pub(crate) struct QueuedPayment {
    pub subscriber: Subscriber,
    pub id: Hash,
    /// It may keep its whole request in memory.
    pub payment: Payment,
    pub attempt: Try,
    /// The checks that it has passed so far.
    pub checked: trellis_ledger::Checked,
}

/// A payment that a ledger may have taken.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sought {
    pub id: Hash,
    /// While this input of it is unspent, none has. That takes one cache miss to see, and looking for the id a dozen.
    pub input: Option<u64>,
}

/// Payments' room in the API's queues, which is freed once the replica has seen them.
pub(crate) struct QueuePlaces {
    pub own: OwnedSemaphorePermit,
    pub shared: OwnedSemaphorePermit,
}

/// The payments are returned, since it is cheapest to free them on the thread that allocated them.
#[derive(Default)]
pub(crate) struct Screened {
    pub payments: Vec<QueuedPayment>,
    /// For each, why it would be refused.
    pub refusals: Vec<Option<TryLater>>,
}

impl Command {
    /// A [`Halt`] stops the node. A reply that nobody waits for any more is dropped.
    pub fn execute(
        self,
        replica: &mut Replica,
        now: Now,
        answers: &Arc<AnswerQueue>,
        reads: &mut HeldReads,
    ) -> Result<(), Halt> {
        match self {
            Command::Ping(reply) => _ = reply.send(()),
            Command::Status(reply) => _ = reply.send(replica.status(now)),
            Command::Governance(reply) => {
                let state = replica.state();
                let read = (state.tip().sequence, state.governance().clone());
                reads.hold(replica, move || drop(reply.send(read)));
            }
            Command::Screen { payments, reply } => _ = reply.send(screen(replica, now, payments)),
            Command::Submit { payments, places } => {
                let views = payments.iter().map(|queued| queued.payment.view());
                replica.state().spent().prefetch(views);
                let statuses = payments
                    .into_iter()
                    .map(|queued| submit(replica, now, queued));
                let statuses = statuses.collect::<Result<_, _>>()?;
                tell(replica, reads, answers, statuses, Some(Instant::now()));
                drop(places);
            }
            Command::Subscribe {
                id,
                subscriber,
                reply,
            } => {
                let update = StatusUpdate::Answer(replica.payment(&id));
                let status = InitialStatus {
                    id,
                    update,
                    subscriber,
                };
                tell(replica, reads, answers, vec![status], None);
                let sequence = replica.state().tip().sequence;
                reads.hold(replica, move || _ = reply.send(sequence));
            }
            Command::ConfirmedAfter {
                payments,
                sequence,
                reply,
            } => if_serving(replica, reads, reply, |replica| {
                let spent = replica.state().spent();
                let look_up = |it: &Sought| match it.input {
                    Some(input) if !spent.is_spent(input) => None,
                    _ => replica.confirmed_after(&it.id, sequence),
                };
                Ok(payments.iter().map(look_up).collect())
            })?,
            Command::Progress(ids, reply) => {
                if_serving(replica, reads, reply, |replica| replica.progress(now, &ids))?
            }
            Command::Output(number, reply) => {
                if_serving(replica, reads, reply, |replica| replica.output(number))?
            }
            Command::Supplies(reply) => if_serving(replica, reads, reply, |replica| {
                Ok(replica.state().supplies().to_vec())
            })?,
            Command::Seals(sequence, reply) => {
                if_serving(replica, reads, reply, |replica| replica.seals(sequence))?
            }
            Command::RequestSeals {
                sequence,
                roster,
                reply,
            } => if_serving(replica, reads, reply, |replica| {
                replica.want_seals(now, sequence, roster)
            })?,
            Command::PresentValidators(reply) => if_serving(replica, reads, reply, |replica| {
                Ok(replica.status(now).present)
            })?,
            Command::Evidence(reply) => if_serving(replica, reads, reply, |replica| {
                Ok(replica.evidence().cloned().collect())
            })?,
            Command::Edits(reply) => {
                if_serving(replica, reads, reply, |replica| Ok(replica.edits()))?
            }
            Command::Motions(reply) => if_serving(replica, reads, reply, |replica| {
                Ok(SealedMotions::of(replica.state()))
            })?,
            Command::Accounts(reply) => if_serving(replica, reads, reply, |replica| {
                Ok(SealedAccounts::of(replica.state()))
            })?,
            Command::SubmitEdit(signed, reply) => if_serving(replica, reads, reply, |replica| {
                Ok(replica.submit_edit(*signed))
            })?,
        }
        Ok(())
    }
}

/// Only the statuses that tell of ledgers are held.
fn tell(
    replica: &Replica,
    reads: &mut HeldReads,
    answers: &Arc<AnswerQueue>,
    mut statuses: Vec<InitialStatus>,
    submitted: Option<Instant>,
) {
    let held = Vec::from_iter(statuses.extract_if(.., |it| it.update.tells_of_ledgers()));
    answers.push_initial(statuses, submitted);
    if !held.is_empty() {
        let answers = answers.clone();
        reads.hold(replica, move || answers.push_initial(held, submitted));
    }
}

fn if_serving<T: Send + 'static>(
    replica: &mut Replica,
    reads: &mut HeldReads,
    reply: Reply<T>,
    answer: impl FnOnce(&mut Replica) -> Result<T, Halt>,
) -> Result<(), Halt> {
    let state = replica.state();
    let served = match replica.is_serving() {
        true => Some(AsOf {
            sequence: state.tip().sequence,
            close_time_ms: state.tip().close_time_ms,
            roster: state.roster().clone(),
            rulebook: state.rulebook().clone(),
            last_decision: state.governance().last_decision(),
            value: answer(replica)?,
        }),
        false => None,
    };
    reads.hold(replica, move || drop(reply.send(served)));
    Ok(())
}

fn screen(replica: &mut Replica, now: Now, payments: Vec<QueuedPayment>) -> Screened {
    replica
        .state()
        .spent()
        .prefetch(payments.iter().map(|it| it.payment.view()));
    let mut refusal = replica.screen(now);
    let refusals = payments
        .iter()
        .map(|queued| refusal(queued.payment.view(), &queued.id, queued.attempt))
        .collect();
    Screened { payments, refusals }
}

fn submit(replica: &mut Replica, now: Now, queued: QueuedPayment) -> Result<InitialStatus, Halt> {
    let (id, payment) = (queued.id, queued.payment.view());
    let answer = match replica.is_serving() {
        true => replica.submit(now, payment.to_payment(), queued.checked, queued.attempt)?,
        false => Answer::TryLater(TryLater::NotInSync),
    };
    let update = if answer == Answer::Unknown
        && let Some(otherwise) = ruled_out(replica.state(), payment)
    {
        let as_of = replica.state().tip().sequence;
        StatusUpdate::TooOld { as_of, otherwise }
    } else {
        StatusUpdate::Answer(answer)
    };
    Ok(InitialStatus {
        id,
        update,
        subscriber: queued.subscriber,
    })
}

/// Why no later ledger can take the payment, if it is for one of the two reasons that a confirmed payment would give.
fn ruled_out(state: &State, payment: PaymentView) -> Option<Answer> {
    if payment.expiry_ms() <= state.tip().close_time_ms {
        return Some(Answer::Expired);
    }
    let spent = payment
        .inputs()
        .find(|input| state.spent().is_spent(*input));
    spent.map(|input| Answer::Rejected(Rejection::SpentInput { input }))
}
