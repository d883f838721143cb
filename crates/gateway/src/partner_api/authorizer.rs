//! From a partner's offer to the firm's authorization of its transfer.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use trellis_books::records::{Breach, Reason};
use trellis_books::{Decision, Grounds, Id, Request};

use super::authorized::{Authorized, Named};
use super::desk::{Desk, Priced};
use super::issuer::Issuer;
use super::payee::{Payees, Welcome};
use super::present::Present;
use super::turns::{Turn, Turns};
use crate::books::{Books, OfferRow, Offered};
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::Intake;
use crate::model::{id_or_phone, is_phone};
use crate::partners::{Acceptance, Offer, Partners, Path};

/// How long an offer may wait for the partner's earlier transfers to end.
const PATIENCE: Duration = Duration::from_secs(6);
/// How often the price of one offer is checked, if the rate keeps changing before the writer has it.
const PRICE_CHECKS: usize = 3;

pub struct Authorizer {
    pub(super) books: Arc<Books>,
    pub(super) payees: Arc<Payees>,
    pub(super) desk: Arc<Desk>,
    pub(super) intake: Intake,
    pub(super) authorized: Authorized,
    pub(super) partners: Arc<Partners>,
    turns: Turns,
}

impl Authorizer {
    pub fn new(
        books: &Arc<Books>,
        intake: Intake,
        payees: Arc<Payees>,
        desk: Arc<Desk>,
        partners: Arc<Partners>,
    ) -> Authorizer {
        Authorizer {
            books: books.clone(),
            payees,
            desk,
            intake,
            partners,
            authorized: Authorized::default(),
            turns: Turns::default(),
        }
    }

    /// Making the same offer again is harmless.
    pub(super) async fn consider(
        &self,
        firm: &str,
        offer: &Offer,
        present: &Present<'_>,
        issuer: &Issuer,
    ) -> Reply<Acceptance> {
        let (network, me, path) = (self.books.network(), self.books.address(), &offer.path);
        let malformed = || {
            ErrorCode::BadRequest.because("that is no transfer that its account could be party to")
        };
        let transfer = offer.transfer(&network, firm).ok_or_else(malformed)?;
        let reference = Id::of(transfer.id(&network).ok_or_else(malformed)?);
        let is_timely = offer.expires_ms <= now_ms() + 2 * self.books.lifetime_ms();
        if !is_timely
            || (path.to == me) != offer.announcement.is_some()
            || ![path.via, path.to].contains(&me)
        {
            return Err(malformed());
        }
        self.partners
            .check_account(firm, transfer.initiator)
            .await?;
        self.books
            .with_assets(|it| it.check(path.price).and(it.check(path.received)))
            .await?;
        // What is read after this is no older, so the desk and the payee's part are screened if this says so.
        let screens = self
            .books
            .look(|rows| rows.tables.rules().is_some_and(|it| it.screens));
        let is_screened = self.payees.can_screen() && screens.await?;
        let named = offer.announcement.as_ref().filter(|it| is_phone(&it.payee));
        let phone = named.map(|it| id_or_phone(&it.payee)).transpose()?;
        let mut trade = None;
        if path.via == me {
            let quote = offer.quote.as_ref();
            let trade =
                trade.insert((self.desk).trade(firm, path, quote, reference, offer.expires_ms)?);
            let has_more_to_ask = is_screened || offer.announcement.is_some();
            if has_more_to_ask && quote.is_none() && self.desk.check_price(path).await?.is_none() {
                return Ok(Acceptance::PriceChanged);
            } else if is_screened {
                Box::pin(self.desk.screen(trade, path, reference)).await?;
            }
        }
        let era = self.books.working.position.era();
        let welcome = self.welcome(firm, offer, reference, present).await?;
        let credit = welcome.as_ref().map(|it| it.credit.clone());
        if let Some(credit) = &credit {
            Box::pin(issuer.note_offer(offer, credit, reference, present)).await?;
        }
        let grounds = (present.grounds).given(welcome.as_ref().and_then(|it| it.premise.clone()));
        let request = Request::Authorize {
            transfer,
            trade,
            credit,
            is_screened,
            phone,
            settle_by_ms: welcome.as_ref().and_then(|it| it.settle_by_ms),
        };
        let sent = match path.via == me && offer.quote.is_none() {
            true => {
                Box::pin(self.send_at_the_present_price(reference, request, &grounds, path)).await?
            }
            false => Some(
                self.send(reference, request, grounds, Instant::now() + PATIENCE)
                    .await?,
            ),
        };
        if let (Some(Decision::Done), Some(request)) =
            (sent, welcome.as_ref().and_then(|it| it.credit.request))
        {
            Box::pin(self.books.see_out_request(request)).await?;
        }
        match (sent, welcome) {
            (None, _) => Ok(Acceptance::PriceChanged),
            (Some(Decision::Done), None) => Ok(Acceptance::Authorized(None)),
            (Some(Decision::Done), Some(welcome)) => Ok(self.accept(firm, reference, welcome, era)),
            // The same offer has come before, when its payee was another person. The recorded credit says who is paid.
            (Some(Decision::Other), Some(_)) => Ok(Acceptance::NamedOncePaid),
            (Some(decision), _) => Err(declined(decision)),
        }
    }

    /// An offer costs nothing, since its transfer need never be initiated. So only a payment buys the payee's name.
    fn accept(&self, firm: &str, reference: Id, welcome: Welcome, era: u64) -> Acceptance {
        let (credit, payee) = (welcome.credit, welcome.described.map(Box::new));
        if let Some(details) = credit.details {
            let person = payee.clone();
            (self.authorized).note_payee(
                reference,
                Named {
                    person,
                    details,
                    era,
                },
            );
        }
        // Whoever has the code of an open request can read the name already.
        match payee.is_none() || credit.request.is_some() || self.payees.naming.trusts(firm) {
            true => Acceptance::Authorized(payee),
            false => Acceptance::NamedOncePaid,
        }
    }

    /// `None` if the amounts are not those of the desk's price.
    async fn send_at_the_present_price(
        &self,
        reference: Id,
        request: Request,
        grounds: &Grounds,
        path: &Path,
    ) -> Reply<Option<Decision>> {
        let patience = Instant::now() + PATIENCE;
        for _ in 0..PRICE_CHECKS {
            let Some(Priced { premise, deadline }) = self.desk.check_price(path).await? else {
                break;
            };
            let sent = self.send(
                reference,
                request.clone(),
                grounds.given([premise]),
                deadline.unwrap_or(patience),
            );
            match sent.await {
                Ok(Decision::Overtaken) => {}
                Err(_) if deadline.is_some() => {}
                sent => return sent.map(Some),
            }
        }
        Ok(None)
    }

    /// The firm's part as the payee's, with its details committed.
    async fn welcome(
        &self,
        firm: &str,
        offer: &Offer,
        reference: Id,
        present: &Present<'_>,
    ) -> Reply<Option<Welcome>> {
        let Some(announcement) = &offer.announcement else {
            return Ok(None);
        };
        let mut welcome = self
            .payees
            .welcome(firm, announcement, &offer.path, reference, present)
            .await?;
        let offered = Offered {
            particulars: &welcome.particulars,
            reference,
            // An earlier release could not give back details with a short hash.
            nonce: (offer.binding_path.as_ref())
                .map(|_| self.books.keys().nonce_of_offer(reference)),
        };
        let row = OfferRow::new(
            welcome.as_of,
            offered,
            welcome.credit.customer.key(),
            announcement.salt,
            offer.expires_ms,
        );
        welcome.credit.details = Some(row.hash());
        (self.payees.record(firm, &mut welcome.disclosure, Some(row))).await?;
        Ok(Some(welcome))
    }

    /// It is `Done` as soon as the authorization has left. That it has left promises nothing,
    /// since the sender goes by the ledger alone.
    async fn send(
        &self,
        reference: Id,
        request: Request,
        grounds: Grounds,
        deadline: Instant,
    ) -> Reply<Decision> {
        let Ok(turn) = timeout_at(deadline, self.turn_for(&request)).await else {
            return Ok(Decision::Wait);
        };
        let (intake, (tell, mut told)) = (self.intake.clone(), mpsc::unbounded_channel());
        let books = self.books.clone();
        let before = books.working.head().last.sequence;
        let deciding = tokio::spawn(async move {
            let outcome = intake.ask_telling(request, &grounds, deadline, tell).await;
            let is_authorized = outcome
                .as_ref()
                .is_ok_and(|it| it.decision == Decision::Done);
            if let Some(turn) = turn.filter(|_| is_authorized) {
                tokio::spawn(hold_while_paying(books, turn));
            }
            outcome
        });
        if told.recv().await.is_some() {
            self.authorized.note_new(reference, before);
            return Ok(Decision::Done);
        }
        Ok(deciding.await.expect("asking does not panic")?.decision)
    }

    async fn turn_for(&self, request: &Request) -> Option<Turn> {
        let Request::Authorize {
            credit: Some(credit),
            ..
        } = request
        else {
            return None;
        };
        Some(self.turns.take(&credit.firm, credit.request?).await)
    }
}

async fn hold_while_paying(books: Arc<Books>, turn: Turn) {
    let _ = timeout(2 * PATIENCE, books.wait_while_paying(turn.request)).await;
}

/// The firm's balances, limits, blocks and freezes are its own business.
fn declined(decision: Decision) -> ApiError {
    match decision {
        Decision::Declined(
            reason @ (Reason::QuoteUsed
            | Reason::QuoteExpired
            | Reason::AlreadyPaid
            | Reason::NoLongerOpen
            | Reason::WrongAmount),
        ) => reason.into(),
        Decision::Declined(Reason::AlreadyRefunded) => {
            ErrorCode::Declined.because("that remittance has been refunded")
        }
        Decision::Declined(Reason::NoQuote) => {
            ErrorCode::NoQuote.because("it cannot make this trade now")
        }
        Decision::Declined(_) => ErrorCode::Declined.because("the payee takes no remittances"),
        // With the reason codes of ISO 20022.
        Decision::OutsideTerms(breach) => ErrorCode::Declined.because(match breach {
            Breach::Asset => "it does not take that asset (AM03); /v1/partners has its terms",
            Breach::Payment => "it takes less in one payment (AM02); /v1/partners has its terms",
            Breach::Day => {
                "it takes no more of that asset today (AM14); its day ends at midnight UTC"
            }
        }),
        Decision::Malformed => {
            ErrorCode::BadRequest.because("the transfer's moves are not those of the offer")
        }
        Decision::Ended => {
            ErrorCode::TryLater.because("its authorization of that transfer has lapsed")
        }
        _ => ErrorCode::TryLater.because("it cannot decide that now"),
    }
}
