//! From a partner's offer to the firm's authorization of its transfer.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use trellis_books::records::{Credit, Reason};
use trellis_books::{Authority, Decision, Grounds, Id, Request};

use super::desk::Desk;
use super::payee::{Payees, Welcome};
use crate::books::{Books, Disclosure, Offered, Offers};
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::{Intake, grounds};
use crate::model::{id_or_phone, is_phone, to_text};
use crate::partners::{Acceptance, Offer};

/// How long an offer may wait for the partner's earlier transfers to end.
const PATIENCE: Duration = Duration::from_secs(6);

pub struct Authorizer {
    pub(super) books: Arc<Books>,
    pub(super) payees: Arc<Payees>,
    pub(super) desk: Arc<Desk>,
    intake: Intake,
    offers: Offers,
}

impl Authorizer {
    pub fn new(
        books: &Arc<Books>,
        intake: Intake,
        payees: Arc<Payees>,
        desk: Arc<Desk>,
    ) -> Authorizer {
        Authorizer {
            books: books.clone(),
            payees,
            desk,
            intake,
            offers: Offers::new(books),
        }
    }

    /// Making the same offer again is harmless.
    pub(super) async fn consider(&self, firm: &str, offer: &Offer) -> Reply<Acceptance> {
        let grounds = grounds(Authority::Partner(to_text("a firm", firm)?));
        let (network, me, path) = (self.books.network(), self.books.address(), &offer.path);
        let malformed = || {
            ErrorCode::BadRequest.because("that is no transfer that its account could be party to")
        };
        let transfer = offer.transfer(&network, firm).ok_or_else(malformed)?;
        let id = transfer.id(&network).ok_or_else(malformed)?;
        let is_timely = offer.expires_ms <= now_ms() + 2 * self.books.lifetime_ms();
        if !is_timely
            || (path.to == me) != offer.announcement.is_some()
            || ![path.via, path.to].contains(&me)
        {
            return Err(malformed());
        }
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
            trade = self
                .desk
                .trade(
                    firm,
                    path,
                    offer.quote.as_ref(),
                    Id::of(id),
                    offer.expires_ms,
                )
                .await?;
            match &trade {
                None => return Ok(Acceptance::PriceChanged),
                Some(trade) if is_screened => self.desk.screen(trade, path, Id::of(id)).await?,
                Some(_) => {}
            }
        }
        let welcome = self.welcome(firm, offer, Id::of(id)).await?;
        let (is_desk, credit) = (
            trade.is_some(),
            welcome.as_ref().map(|it| it.credit.clone()),
        );
        let request = Request::Authorize {
            transfer,
            trade,
            credit,
            is_screened,
            phone,
        };
        let deadline = Instant::now() + PATIENCE;
        if let Some(decision) = self.send(request, grounds, deadline).await? {
            return Err(declined(decision, is_desk));
        }
        Ok(match welcome.map(|it| (it.described, it.disclosure)) {
            Some((Some(_), Disclosure::OncePaid)) => Acceptance::NamedOncePaid,
            Some((payee, _)) => Acceptance::Authorized(payee.map(Box::new)),
            None => Acceptance::Authorized(None),
        })
    }

    /// The firm's part as the payee's, with its details committed.
    async fn welcome(&self, firm: &str, offer: &Offer, reference: Id) -> Reply<Option<Welcome>> {
        let Some(announcement) = &offer.announcement else {
            return Ok(None);
        };
        let mut welcome = self
            .payees
            .welcome(firm, announcement, &offer.path, reference)
            .await?;
        let Credit {
            customer, details, ..
        } = &mut welcome.credit;
        let offered = Offered {
            particulars: &welcome.particulars,
            reference,
        };
        let kept = self.offers.keep(
            &self.books,
            offered,
            customer,
            announcement.salt,
            offer.expires_ms,
        );
        *details = Some(kept.await?);
        Ok(Some(welcome))
    }

    /// Returns as soon as the authorization has left, or else with the decision against it. That it has left promises nothing,
    /// since the sender goes by the ledger alone.
    async fn send(
        &self,
        request: Request,
        grounds: Grounds,
        deadline: Instant,
    ) -> Reply<Option<Decision>> {
        let (intake, (tell, mut told)) = (self.intake.clone(), mpsc::unbounded_channel());
        let deciding =
            tokio::spawn(
                async move { intake.ask_telling(request, &grounds, deadline, tell).await },
            );
        if told.recv().await.is_some() {
            return Ok(None);
        }
        let decision = deciding.await.expect("asking does not panic")?.decision;
        Ok(Some(decision)
            .filter(|it| !matches!(it, Decision::Done | Decision::Other | Decision::Ended)))
    }
}

/// The firm's balances, limits, blocks and freezes are its own business.
fn declined(decision: Decision, is_desk: bool) -> ApiError {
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
        Decision::Declined(_) if is_desk => {
            ErrorCode::NoQuote.because("it cannot make this trade now")
        }
        Decision::Declined(_) => ErrorCode::Declined.because("the payee takes no remittances"),
        Decision::Malformed => {
            ErrorCode::BadRequest.because("the transfer's moves are not those of the offer")
        }
        _ => ErrorCode::TryLater.because("it cannot decide that now"),
    }
}
