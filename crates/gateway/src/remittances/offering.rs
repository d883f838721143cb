//! Initiating a transfer, offering it to its other parties, and cancelling it unless they authorize it.
//!
//! What a partner answers can lead to a cancellation, and to nothing else. Only the transfer's result in a ledger ends it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use trellis_books::Placement;
use trellis_books::Request;
use trellis_books::Text;
use trellis_books::records::{Answer, Cancellation};
use trellis_books::rows::Answered;
use trellis_ledger::Hash;
use trellis_ledger::accounts::Transfer;

use super::Remittances;
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::orders::Ordering;
use crate::partners::{Acceptance, Announcement, DeskQuote, Offer, Path, unavailable};

/// A transfer is cancelled by any copy of its request that has seen it stay open for this long.
const SILENCE: Duration = REPLY_TIME;

pub struct Exchange {
    pub desk: String,
    /// Without one, it is offered at the price that the desk last gave.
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
    pub exchange: Option<Exchange>,
    /// The order's.
    pub details: Hash,
    objection: Mutex<Option<Objection>>,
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
        Plan {
            firm: firm.into(),
            path,
            announcement,
            exchange,
            details: Hash::default(),
            objection: Mutex::default(),
        }
    }

    pub fn quote(&self) -> Option<&DeskQuote> {
        self.exchange.as_ref()?.quote.as_ref()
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
    ) -> Reply<Option<Answered>> {
        let (payer, (tell, mut initiated)) =
            (placement.order.payer.clone(), mpsc::unbounded_channel());
        // If an append is given up, the order is decided again, and that is another transfer.
        let offer_each = async {
            while let Some(transfer) = initiated.recv().await {
                tokio::spawn(
                    self.clone()
                        .offer_or_cancel(plan.clone(), transfer, payer.clone()),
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
            Some(answered) => self.await_result(it, answered).await?,
            None => None,
        };
        match (answered, plan.objection.lock().clone()) {
            (None, Some(Objection::Other(error))) if error.retry => Err(error),
            (answered, _) => Ok(answered),
        }
    }

    /// Waits while the key's transfer is open, and cancels it after a silence. The copy that initiated it may have died.
    pub(super) async fn await_result(
        &self,
        it: &Ordering,
        answered: Answered,
    ) -> Reply<Option<Answered>> {
        let open_transfer = |answered: &Answered| match &answered.answer {
            Answer::Order(order, progress)
                if answered.answer.is_pending() && order.key.request == it.key.request =>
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
        let mut found = self
            .books
            .settled(answered.id, Instant::now() + SILENCE.min(left / 2))
            .await?;
        if found.as_ref().and_then(open_transfer) == Some(progress) {
            self.cancel(Cancellation {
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

    async fn offer_or_cancel(
        self: Arc<Self>,
        plan: Arc<Plan>,
        transfer: Transfer,
        payer: Text,
    ) -> Reply<()> {
        let Err(objection) = self.offer(&plan, &transfer).await else {
            return Ok(());
        };
        *plan.objection.lock() = Some(objection.clone());
        let (mut reason, mut details) = (None, None);
        if let Objection::Other(error) = objection
            && !error.retry
        {
            reason = error.code.reason();
            details = self.books.keep_details(&payer, error.message).await.ok();
        }
        let transfer = transfer
            .id(&self.books.network())
            .expect("the writer has checked it");
        self.cancel(Cancellation {
            transfer,
            reason,
            details,
        })
        .await
    }

    async fn cancel(&self, cancellation: Cancellation) -> Reply<()> {
        let asked = self
            .intake
            .ask(Request::Cancel(cancellation), Instant::now() + REPLY_TIME);
        asked.await.map(drop)
    }

    /// A desk that is not the payee's firm hears nothing of the people.
    async fn offer(&self, plan: &Plan, transfer: &Transfer) -> Result<(), Objection> {
        let desk = plan.exchange.as_ref().map(|it| it.desk.as_str());
        let to = async |firm: Option<&str>| {
            let Some(firm) = firm.filter(|it| *it != self.books.firm()) else {
                return Ok(());
            };
            let offer = Offer {
                initiator: self.account,
                append: transfer.append,
                place: transfer.place,
                path: plan.path,
                expires_ms: transfer.terms.expiry_ms,
                quote: plan.quote().filter(|_| desk == Some(firm)).cloned(),
                announcement: (firm == plan.firm).then(|| plan.announcement.clone()),
            };
            let partners = &self.counterparts(firm).map_err(Objection::Other)?.partners;
            self.heed(plan, firm, partners.offer(firm, offer).await)
                .await
        };
        tokio::try_join!(to(Some(&plan.firm)), to(desk.filter(|it| *it != plan.firm))).map(drop)
    }

    async fn heed(
        &self,
        plan: &Plan,
        firm: &str,
        answer: Reply<Acceptance>,
    ) -> Result<(), Objection> {
        let exchange = plan.exchange.as_ref().filter(|it| it.desk == firm);
        let is_unquoted = exchange.is_some_and(|it| it.quote.is_none());
        if let (true, Ok(acceptance)) = (is_unquoted, &answer) {
            let market = (
                firm.to_owned(),
                plan.path.price.asset,
                plan.path.received.asset,
            );
            self.prices
                .note_offer(&market, matches!(acceptance, Acceptance::Authorized(_)));
        }
        let is_about_a_quote =
            |code| matches!(code, ErrorCode::QuoteExpired | ErrorCode::QuoteUsed);
        Err(Objection::Other(match answer {
            Ok(Acceptance::Authorized(payee)) => {
                if firm == plan.firm {
                    // If this fails, the payee's firm is asked again once the remittance is posted.
                    let _ = self.described.keep(plan.details, payee.as_deref()).await;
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
}
