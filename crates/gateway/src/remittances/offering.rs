//! Initiating a transfer, offering it to its other parties, and cancelling it unless they authorize it.
//!
//! What a partner answers can lead to a cancellation, and to nothing else. Only the transfer's result in a ledger ends it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, SetOnce, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trellis_books::records::{Answer, Cancellation, Status};
use trellis_books::rows::Answered;
use trellis_books::{Authority, Id, Placement, Premise, Request, Text};
use trellis_engine::SentTransfer;
use trellis_ledger::Hash;

use super::Remittances;
use super::standing::Conduct;
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::intake::{grounds, undecided};
use crate::ivms101::Person;
use crate::metrics::Stage;
use crate::model::Particulars;
use crate::orders::Ordering;
use crate::partners::{Acceptance, Announcement, DeskQuote, Offer, Path, unavailable};

/// A transfer is cancelled by any copy of its request that has seen it stay open for this long.
pub const SILENCE: Duration = REPLY_TIME;
/// A copy that finds it open counts from when it was decided, and waits at least this long. That time is the last ledger's,
/// which on a resting network is seconds too early.
const LEAST_SILENCE: Duration = Duration::from_secs(2);
/// A network that only rests takes a cancellation well within this time.
const LAST_CHANCE: Duration = Duration::from_secs(3);
const CANCELLING_PAUSE: Duration = Duration::from_millis(500);
/// After this long, a paid remittance looks for its payee's description in the books, where a recall may have put it.
const DESCRIPTION_TIME: Duration = Duration::from_secs(1);

pub struct Exchange {
    pub desk: String,
    /// Without one, it is offered at the price that the desk has sent ahead.
    pub quote: Option<DeskQuote>,
    /// Whether the request named the quote.
    pub is_chosen: bool,
}

/// What the other parties must hear of an order.
pub struct Plan {
    /// The payee's.
    pub firm: String,
    pub path: Path,
    pub announcement: Announcement,
    pub binding: Hash,
    /// Whether all parties take a path to a root of bindings, and short hashes of details.
    pub is_compact: bool,
    pub exchange: Option<Exchange>,
    /// The order's.
    pub details: Hash,
    /// What it goes by in the firm's own books.
    pub premises: Vec<Premise>,
    /// One at each of the other parties.
    pub places: Vec<OwnedSemaphorePermit>,
    objection: Mutex<Option<Objection>>,
    /// What the payee's firm has said of the payee, once the books have that.
    described: SetOnce<Option<Box<Person>>>,
    /// Set once the request no longer waits for a transfer of this plan to pay.
    abandoned: SetOnce<()>,
    /// Set once a transfer of this plan has been initiated. That of another copy of the request may come first.
    initiated: SetOnce<()>,
    conduct: Conduct,
}

#[derive(Clone)]
enum Objection {
    PriceChanged,
    Other(ApiError),
}

impl Plan {
    pub fn new(
        firm: &str,
        path: Path,
        announcement: Announcement,
        exchange: Option<Exchange>,
    ) -> Plan {
        let conduct = Conduct::under(exchange.as_ref().and_then(|it| it.quote.as_ref()));
        Plan {
            firm: firm.into(),
            path,
            binding: announcement.binding(),
            is_compact: false,
            announcement,
            exchange,
            details: Hash::default(),
            premises: Vec::new(),
            places: Vec::new(),
            objection: Mutex::default(),
            described: SetOnce::new(),
            abandoned: SetOnce::new(),
            initiated: SetOnce::new(),
            conduct,
        }
    }

    pub fn quote(&self) -> Option<&DeskQuote> {
        self.exchange.as_ref()?.quote.as_ref()
    }

    /// Another copy of the request may have paid instead.
    pub fn has_paid(&self, answered: &Answered) -> bool {
        matches!(&answered.answer, Answer::Order(order, progress)
            if order.details == Some(self.details) && matches!(progress.status, Status::Confirmed { .. }))
    }

    /// What the books have of it, unless the payee's firm is slow to describe the payee.
    pub async fn whole_details(&self) -> Option<Particulars> {
        let payee = timeout(DESCRIPTION_TIME, self.described.wait())
            .await
            .ok()?;
        Some(self.announcement.particulars(payee.as_deref().cloned()))
    }

    pub fn note_described(&self, payee: Option<Box<Person>>) {
        let _ = self.described.set(payee);
    }

    pub fn was_initiated(&self) -> bool {
        self.initiated.initialized()
    }

    pub fn has_missed_the_price(&self) -> bool {
        matches!(*self.objection.lock(), Some(Objection::PriceChanged))
    }
}

impl Remittances {
    /// The key's final answer, or `None` if it is undecided again.
    pub(super) async fn initiate(
        self: &Arc<Self>,
        it: &Ordering,
        placement: Placement,
        plan: &Arc<Plan>,
        patience: Duration,
    ) -> Reply<Option<Answered>> {
        let _attending = self.orphans.attend(plan.details);
        let outcome = self.place_and_offer(it, placement, plan, patience).await;
        if !matches!(&outcome, Ok(Some(answered)) if plan.has_paid(answered)) {
            let _ = plan.abandoned.set(());
            // If this gateway has only run out of time, and nobody has objected, the transfer may well have paid.
            let has_failed = outcome.is_ok() || plan.objection.lock().is_some();
            if has_failed && let Some(others) = &self.counterparts {
                others
                    .standing
                    .note_failure(&self.books, &plan.conduct, &plan.firm)
                    .await;
            }
        }
        outcome
    }

    async fn place_and_offer(
        self: &Arc<Self>,
        it: &Ordering,
        placement: Placement,
        plan: &Arc<Plan>,
        patience: Duration,
    ) -> Reply<Option<Answered>> {
        let (payer, (tell, mut initiated)) = (
            placement.order.payer.key().clone(),
            mpsc::unbounded_channel(),
        );
        // If an append is given up, the order is decided again, and that is another transfer.
        let offer_each = async {
            while let Some(sent) = initiated.recv().await {
                let _ = plan.initiated.set(());
                tokio::spawn(
                    self.clone()
                        .offer_or_cancel(plan.clone(), sent, payer.clone()),
                );
            }
            Ok(())
        };
        let place = async {
            match self.orders.place(it, placement, Some(tell)).await {
                Err(error) if error == ApiError::withdrawn() => Ok(None),
                placed => placed.map(Some),
            }
        };
        // An append in flight keeps `tell` for as long as no ledger closes, and `try_later` must not wait for that.
        let (placed, ()) = tokio::try_join!(place, offer_each)?;
        let answered = match placed {
            Some(answered) => self.await_or_cancel(it, answered, |_| patience).await?,
            None => None,
        };
        match (answered, plan.objection.lock().clone()) {
            (None, Some(Objection::Other(error))) if error.retry => Err(error),
            (answered, _) => Ok(answered),
        }
    }

    /// Waits while the key's transfer is open, and cancels it after a silence, or once the copy that initiated it is gone.
    pub(super) async fn await_result(
        &self,
        it: &Ordering,
        answered: Answered,
        patience: Duration,
    ) -> Reply<Option<Answered>> {
        let rest = |age| SILENCE.saturating_sub(age).min(patience);
        self.await_or_cancel(it, answered, rest).await
    }

    /// `patience` is given the transfer's age.
    async fn await_or_cancel(
        &self,
        it: &Ordering,
        answered: Answered,
        patience: impl Fn(Duration) -> Duration,
    ) -> Reply<Option<Answered>> {
        let open_transfer = |answered: &Answered| match &answered.answer {
            Answer::Order(order, progress)
                if answered.answer.is_pending() && order.key.is_for(it.key.request) =>
            {
                Some(*progress)
            }
            _ => None,
        };
        let Some(progress) = open_transfer(&answered) else {
            return Ok(Some(answered));
        };
        // A lapse would use up the key, so the cancellation must come well before it.
        let left = Duration::from_millis(progress.expires_ms.saturating_sub(now_ms()));
        let age = Duration::from_millis(now_ms().saturating_sub(progress.created_ms));
        let deadline = Instant::now() + patience(age).max(LEAST_SILENCE).min(left / 2);
        let mut found = tokio::select! {
            biased;
            found = self.books.settled_from(answered.clone(), deadline) => found?,
            () = self.orphans.until_orphaned(answered.answer.details()) => Some(answered.clone()),
        };
        if found.as_ref().and_then(open_transfer) == Some(progress) {
            self.cancel_for_a_reply(Cancellation {
                transfer: progress.ledger_payment,
                reason: None,
                details: None,
            })
            .await?;
            found = self.books.settled(answered.id, Instant::now()).await?;
        }
        // Another copy of the request may have begun anew.
        Ok(found.filter(|it| open_transfer(it).is_none()))
    }

    async fn offer_or_cancel(self: Arc<Self>, plan: Arc<Plan>, sent: SentTransfer, payer: Text) {
        let id = (sent.transfer)
            .id(&self.books.network())
            .expect("the writer has checked it");
        let Err(objection) = self.offer(&plan, &sent, Id::of(id)).await else {
            return;
        };
        *plan.objection.lock() = Some(objection.clone());
        let (mut reason, mut details) = (None, None);
        if let Objection::Other(error) = objection
            && !error.retry
        {
            reason = error.code.reason();
            details = self.books.keep_details(&payer, error.message).await.ok();
        }
        let cancellation = Cancellation {
            transfer: id,
            reason,
            details,
        };
        // While the database is away, no other copy of the request learns that the transfer is in vain.
        let began = Instant::now();
        while self.cancel(cancellation.clone()).await.is_err() && began.elapsed() < SILENCE {
            sleep(CANCELLING_PAUSE).await;
        }
    }

    /// The request has waited already. If no ledger has closed meanwhile, its reply does not wait as long again.
    async fn cancel_for_a_reply(&self, cancellation: Cancellation) -> Reply<()> {
        let is_stalled = self.books.is_stalled();
        let patience = if is_stalled { LAST_CHANCE } else { REPLY_TIME };
        let cancelled = timeout(patience, tokio::spawn(self.cancel(cancellation))).await;
        (cancelled.map_err(|_| undecided())?).expect("asking does not panic")
    }

    fn cancel(&self, cancellation: Cancellation) -> impl Future<Output = Reply<()>> + use<> {
        let (intake, own) = (self.intake.clone(), grounds(Authority::Gateway));
        async move {
            let asked = intake.ask(
                Request::Cancel(cancellation),
                &own,
                Instant::now() + REPLY_TIME,
            );
            asked.await.map(drop)
        }
    }

    /// A desk that is not the payee's firm hears nothing of the people.
    ///
    /// An authorization lapses after a few seconds. So if just one of two parties is slow, the other is asked once that has answered.
    async fn offer(
        &self,
        plan: &Plan,
        SentTransfer { transfer, bindings }: &SentTransfer,
        reference: Id,
    ) -> Result<(), Objection> {
        let desk = plan.exchange.as_ref().map(|it| it.desk.as_str());
        let deadline = Instant::now() + SILENCE;
        let parties = [Some(plan.firm.as_str()), desk.filter(|it| *it != plan.firm)];
        let parties = parties.map(|firm| firm.filter(|it| *it != self.books.firm()));
        let is_slow = |firm: &&str| {
            self.counterparts(firm)
                .is_ok_and(|it| it.partners.is_slow(firm))
        };
        let (first, first_answered) = (
            parties[0].filter(is_slow).xor(parties[1].filter(is_slow)),
            SetOnce::new(),
        );
        let to = async |firm: Option<&str>| {
            let Some(firm) = firm else {
                return Ok(());
            };
            if first.is_some_and(|it| it != firm) {
                first_answered.wait().await;
            }
            let offer = Offer {
                initiator: self.account,
                append: transfer.append,
                place: transfer.place,
                path: plan.path,
                expires_ms: transfer.terms.expiry_ms,
                binding: Some(plan.binding),
                binding_path: (bindings.as_ref().filter(|_| plan.is_compact))
                    .map(|it| it.path(transfer.place)),
                quote: plan.quote().filter(|_| desk == Some(firm)).cloned(),
                announcement: (firm == plan.firm).then(|| plan.announcement.clone()),
            };
            let partners = &self.counterparts(firm).map_err(Objection::Other)?.partners;
            let answer = plan.conduct.watch(firm, partners.offer(firm, offer));
            let answer = self.metrics.time(Stage::Offer, answer).await;
            if answer.is_ok() {
                let _ = first_answered.set(());
            }
            // A name that comes later could change a webhook that has been sent, so it is left to a recall.
            let heeded = timeout_at(deadline, self.heed(plan, reference, firm, answer));
            heeded.await.unwrap_or(Ok(()))
        };
        tokio::try_join!(to(parties[0]), to(parties[1])).map(drop)
    }

    async fn heed(
        &self,
        plan: &Plan,
        reference: Id,
        firm: &str,
        answer: Reply<Acceptance>,
    ) -> Result<(), Objection> {
        let exchange = plan.exchange.as_ref().filter(|it| it.desk == firm);
        let is_unquoted = exchange.is_some_and(|it| it.quote.is_none());
        let is_about_a_quote =
            |code| matches!(code, ErrorCode::QuoteExpired | ErrorCode::QuoteUsed);
        Err(Objection::Other(match answer {
            Ok(Acceptance::Authorized(_) | Acceptance::NamedOncePaid) if firm != plan.firm => {
                return Ok(());
            }
            Ok(Acceptance::Authorized(payee)) => {
                self.describe(plan, payee).await;
                return Ok(());
            }
            Ok(Acceptance::NamedOncePaid) => {
                tokio::select! {
                    _ = self.describe_once_paid(plan, reference) => {}
                    _ = plan.abandoned.wait() => {}
                }
                return Ok(());
            }
            Ok(Acceptance::PriceChanged) if is_unquoted => return Err(Objection::PriceChanged),
            Ok(Acceptance::PriceChanged) => unavailable(firm, "it did not keep to its quote"),
            // The client never saw that quote, and its next try gets another.
            Err(error)
                if is_about_a_quote(error.code) && !exchange.is_some_and(|it| it.is_chosen) =>
            {
                unavailable(firm, &error.message)
            }
            Err(error) => error,
        }))
    }

    async fn describe_once_paid(&self, plan: &Plan, reference: Id) -> Reply<()> {
        let partners = &self.counterparts(&plan.firm)?.partners;
        let payee = partners.beneficiary(&plan.firm, reference, plan.announcement.id);
        self.describe(plan, payee.await?).await;
        Ok(())
    }

    /// If this fails, or never happens, the payee's firm is asked again once the remittance is posted.
    async fn describe(&self, plan: &Plan, payee: Option<Box<Person>>) {
        if self
            .described
            .keep(plan.details, payee.as_deref())
            .await
            .is_ok()
        {
            plan.note_described(payee);
        }
    }
}
