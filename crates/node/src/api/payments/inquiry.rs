//! One request's payments, each of which gets exactly one reply: as soon as it is settled, or when the wait is over.

use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use trellis_client::api::{self, Delay, ErrorCode, PaymentStatus};
use trellis_ledger::{Hash, Malformed, Payment};
use trellis_replica::{Answer, Replica, TryLater};
use trellis_store::index::{Place, Reader};

use super::reply::Reply;
use super::{Asker, Item, Word};
use crate::View;
use crate::api::context::{Api, Context};
use crate::api::failure::Failure;
use crate::api::from_replica;
use crate::api::indexes::watchers;
use crate::api::retry_classifier::Habits;

/// In a rush, a client that has waited a ledger and this much more hears "try later", though its payment goes on. It
/// would soon send it elsewhere anyway, but take this node for dead, and so leave its part of the next ledgers empty.
const OVERDUE: Duration = Duration::from_millis(1_400);
const USUAL_LEDGER_MS: u64 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unheard,
    Pending,
    Replied,
}

pub(crate) struct Inquiry {
    api: Context,
    payments: Vec<(Hash, Progress)>,
    unreplied: usize,
    /// Replies that needed no word from the replica.
    ready: Vec<(u32, Reply)>,
    words: mpsc::UnboundedReceiver<(u32, Word)>,
    /// `None` once the wait is over.
    deadline: Option<Instant>,
    /// When a submission is [`OVERDUE`], until then.
    overdue: Option<Instant>,
    /// The tip when it began. Every word of the replica's reflects at least that ledger.
    began_at: u64,
}

impl Inquiry {
    /// The first `retried` of the payments have been sent before, if the client says.
    pub fn submit(
        api: &Context,
        payments: Vec<Result<Payment, Malformed>>,
        retried: Option<u32>,
        habits: &mut Habits,
        wait: Duration,
    ) -> Inquiry {
        let (now, is_rush) = (api.handle.now(), api.handle.view().borrow().rationing);
        let mut which_try = habits.judge(now.steady_ms, retried, is_rush);
        let (mut inquiry, asker) = Inquiry::new(api, payments.len(), wait);
        let overdue =
            Duration::from_millis(api.genesis.charter.ledger_ms.max(USUAL_LEDGER_MS)) + OVERDUE;
        inquiry.overdue = (overdue < wait).then(|| Instant::now() + overdue);
        let mut items = Vec::with_capacity(payments.len());
        for (index, payment) in (0..).zip(payments) {
            match payment {
                Ok(payment) => {
                    let id = payment.view().id(&api.network);
                    inquiry.payments[index as usize].0 = id;
                    let life_ms = payment.view().expiry_ms().saturating_sub(now.wall_ms);
                    let which = which_try(index, life_ms.min(api.genesis.charter.max_lifetime_ms));
                    items.push(Item {
                        asker: Asker {
                            index,
                            ..asker.clone()
                        },
                        id,
                        payment,
                        which,
                    });
                }
                Err(malformed) => inquiry.reply(
                    index,
                    Reply::Error(ErrorCode::MalformedPayment.because(malformed)),
                ),
            }
        }
        api.desk.enqueue(api.client(), items);
        inquiry
    }

    pub async fn look_up(api: &Context, id: Hash, wait: Duration) -> Inquiry {
        let ((mut inquiry, asker), door) = (Inquiry::new(api, 1, wait), api.desk.door.clone());
        inquiry.payments[0].0 = id;
        let asked = api.handle.call(move |replica, _| {
            door.first_words(vec![(id, Word::Answer(replica.payment(&id)), asker)], None);
            Ok(replica.state().tip().sequence)
        });
        asked.await.map(|as_of| api.show(as_of)).ok();
        inquiry
    }

    fn new(api: &Context, count: usize, wait: Duration) -> (Inquiry, Asker) {
        let (sender, words) = mpsc::unbounded_channel();
        let deadline = (!wait.is_zero()).then(|| Instant::now() + wait);
        let payments = vec![(Hash::default(), Progress::Unheard); count];
        let began_at = api.handle.view().borrow().tip.sequence;
        let inquiry = Inquiry {
            api: api.clone(),
            payments,
            unreplied: count,
            ready: Vec::new(),
            words,
            deadline,
            overdue: None,
            began_at,
        };
        (
            inquiry,
            Asker {
                words: sender,
                index: 0,
                waits_until: deadline,
            },
        )
    }

    pub fn is_over(&self) -> bool {
        self.unreplied == 0 && self.ready.is_empty()
    }

    /// The reply to an inquiry about one payment.
    pub async fn only(mut self) -> Result<api::Answer, Failure> {
        let (_, reply) = self.next().await.pop().ok_or_else(Failure::busy)?;
        reply.into_result().map_err(Failure)
    }

    /// Waits for more replies. There is at least one, unless the inquiry is over.
    pub async fn next(&mut self) -> Vec<(u32, Reply)> {
        while self.ready.is_empty() && self.unreplied > 0 {
            let words = self.listen().await;
            if !words.is_empty() {
                self.answer(words).await;
            }
        }
        std::mem::take(&mut self.ready)
    }

    /// Words that call for a reply.
    async fn listen(&mut self) -> Vec<(u32, Word)> {
        let mut words = Vec::new();
        let heard = self.words.recv_many(&mut words, usize::MAX);
        let heard = match self.overdue.or(self.deadline) {
            Some(deadline) => timeout_at(deadline, heard).await,
            None => Ok(heard.await),
        };
        match heard {
            Err(_) if self.overdue.take().is_some() => {
                let is_rush = self.api.handle.view().borrow().rationing;
                return self.all(
                    |progress| is_rush && progress != Progress::Replied,
                    try_later(TryLater::Overloaded),
                );
            }
            Err(_) => {
                self.deadline = None;
                self.api.desk.door.ring();
                return self.all(
                    |progress| progress == Progress::Pending,
                    Word::Answer(Answer::Pending),
                );
            }
            // Nobody is left to say more, so the replica has stopped.
            Ok(0) => {
                return self.all(
                    |progress| progress != Progress::Replied,
                    try_later(TryLater::NotInSync),
                );
            }
            Ok(_) => {}
        }
        words.retain(|(index, word)| {
            let progress = &mut self.payments[*index as usize].1;
            let waits_on = self.deadline.is_some() && word.is_pending();
            if waits_on && *progress == Progress::Unheard {
                *progress = Progress::Pending;
            }
            !waits_on
        });
        words
    }

    fn all(&self, is_among: impl Fn(Progress) -> bool, word: Word) -> Vec<(u32, Word)> {
        (0..)
            .zip(&self.payments)
            .filter(|(_, (_, progress))| is_among(*progress))
            .map(|(index, _)| (index, word))
            .collect()
    }

    async fn answer(&mut self, mut words: Vec<(u32, Word)>) {
        // The reply must reflect at least the ledger that the words do.
        for (_, word) in &words {
            if let Word::Answer(Answer::Confirmed { ledger: as_of, .. })
            | Word::TooOld { as_of, .. } = word
            {
                self.api.show(*as_of);
            }
        }
        let (mut view, mut asked_at) = (self.api.served().await.ok(), None);
        let has_moved = view
            .as_ref()
            .is_some_and(|view| view.tip.sequence > self.began_at);
        if has_moved && words.iter().any(|(_, word)| word.can_go_stale()) {
            asked_at = self.ask_again(&mut words).await;
            view = self.api.served().await.ok().filter(|_| asked_at.is_some());
        }
        let is_searched = match &view {
            Some(view) => self.search_indexes(view, &mut words).await,
            None => Ok(false),
        };
        if asked_at.is_some() {
            // So that no reply names an earlier ledger than the one before it.
            words.sort_by_key(|(_, word)| !word.can_go_stale());
        }
        self.ready.reserve(words.len());
        for (index, word) in words {
            let id = self.payments[index as usize].0;
            let status = match (word, &view, &is_searched) {
                (Word::BadSignature, ..) => {
                    let message = "a signature fails; sign again for this network. Another copy may be well signed";
                    self.reply(
                        index,
                        Reply::Error(ErrorCode::BadSignature.because(message)),
                    );
                    continue;
                }
                (Word::Answer(Answer::TryLater(TryLater::Overloaded)), Some(view), _) => {
                    self.reply(
                        index,
                        Reply::Overloaded {
                            id,
                            as_of: asked_at.unwrap_or(view.tip.sequence),
                        },
                    );
                    continue;
                }
                (_, None, _) => from_replica::try_later(TryLater::NotInSync),
                (Word::Answer(Answer::Unknown) | Word::TooOld { .. }, Some(view), searched) => {
                    match searched {
                        Ok(true) => PaymentStatus::Unknown {
                            watchers: Vec::new(),
                        },
                        Ok(false) => PaymentStatus::Unknown {
                            watchers: watchers(&view.roster),
                        },
                        Err(Failure(error)) => PaymentStatus::TryLater {
                            reason: Delay::NotInSync,
                            message: error.message.clone(),
                        },
                    }
                }
                (Word::Answer(answer), ..) => status(answer),
            };
            // The node may have come into sync since it refused, but the refusal reflects no ledger.
            let is_in_sync = !matches!(
                status,
                PaymentStatus::TryLater {
                    reason: Delay::NotInSync,
                    ..
                }
            );
            let tip = view
                .as_ref()
                .filter(|_| is_in_sync)
                .map(|view| view.tip.sequence);
            let as_of = tip.map(|tip| asked_at.filter(|_| word.can_go_stale()).unwrap_or(tip));
            self.reply(index, Reply::Answer(api::Answer { id, as_of, status }));
        }
    }

    /// A ledger may have taken a payment since it was put off or called pending or unknown, and a reply that names that
    /// ledger must say so. Returns the ledger that the words then reflect.
    async fn ask_again(&self, words: &mut [(u32, Word)]) -> Option<u64> {
        let stale = words.iter().filter(|(_, word)| word.can_go_stale());
        let ids: Vec<Hash> = stale
            .map(|(index, _)| self.payments[*index as usize].0)
            .collect();
        let ask = move |replica: &mut Replica, _| {
            Ok(Vec::from_iter(ids.iter().map(|id| replica.payment(id))))
        };
        // Boxed because it is rare, and would otherwise be part of every waiting request.
        let (as_of, answers) = Box::pin(self.api.ask(ask)).await.ok()?;
        for ((_, word), answer) in words
            .iter_mut()
            .filter(|(_, word)| word.can_go_stale())
            .zip(answers)
        {
            if matches!(answer, Answer::Confirmed { .. }) {
                *word = Word::Answer(answer);
            }
        }
        Some(as_of)
    }

    /// Settles what the replica could not, where the indexes can. Says whether they were searched.
    async fn search_indexes(
        &self,
        view: &View,
        words: &mut [(u32, Word)],
    ) -> Result<bool, Failure> {
        let is_open =
            |word: &Word| matches!(word, Word::Answer(Answer::Unknown) | Word::TooOld { .. });
        let ids: Vec<Hash> = words
            .iter()
            .filter(|(_, word)| is_open(word))
            .map(|(index, _)| self.payments[*index as usize].0)
            .collect();
        if ids.is_empty() || self.api.indexes.are_off() {
            return Ok(false);
        }
        let search =
            move |_: &Api, reader: &Reader| ids.iter().map(|id| reader.place(id)).collect();
        // Boxed because it is rare and large, and would otherwise be part of every waiting request.
        let places: Vec<Option<Place>> =
            Box::pin(self.api.read_index(view.tip.clone(), search)).await?;
        for ((_, word), place) in words
            .iter_mut()
            .filter(|(_, word)| is_open(word))
            .zip(places)
        {
            *word = Word::Answer(match (place, *word) {
                (
                    Some(Place {
                        ledger,
                        first_output,
                    }),
                    _,
                ) => Answer::Confirmed {
                    ledger,
                    first_output,
                },
                (None, Word::TooOld { otherwise, .. }) => otherwise,
                (None, _) => Answer::Unknown,
            });
        }
        Ok(true)
    }

    /// Only the first reply to each payment counts.
    fn reply(&mut self, index: u32, reply: Reply) {
        if std::mem::replace(&mut self.payments[index as usize].1, Progress::Replied)
            != Progress::Replied
        {
            self.unreplied -= 1;
            self.ready.push((index, reply));
        }
    }
}

fn try_later(why: TryLater) -> Word {
    Word::Answer(Answer::TryLater(why))
}

fn status(answer: Answer) -> PaymentStatus {
    match answer {
        Answer::Confirmed {
            ledger,
            first_output,
        } => PaymentStatus::Confirmed {
            ledger,
            first_output,
        },
        Answer::Rejected(rejection) => PaymentStatus::Rejected {
            rejection,
            message: rejection.to_string(),
        },
        Answer::Expired => PaymentStatus::Expired,
        Answer::Pending => PaymentStatus::Pending,
        Answer::Unknown => PaymentStatus::Unknown {
            watchers: Vec::new(),
        },
        Answer::TryLater(why) => from_replica::try_later(why),
    }
}
