//! From a request to its outcome: checking it, making it an order, and waiting for the ledger.
//!
//! A request that is malformed is refused before its idempotency key is looked at, and changes nothing. Any other final
//! answer, a refusal too, is recorded under the key, and every copy of the request gets the same.

mod freezes;
mod refunds;

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::broadcast;
use tokio::time::{Instant, timeout_at};
use trellis_ledger::{AssetId, Hash, MAX_REFERENCE_BYTES, PublicKey};

use crate::announcement::{Accepted, Announcement};
use crate::books::{
    Books, Claim, Decision, Order, Origin, Particulars, Pay, PaymentRow, Recipient, Reservation,
    Reserve,
};
use crate::clock::{millis, now_ms};
use crate::error::{ApiError, ErrorCode};
use crate::follower::{Feed, Posting};
use crate::intake::Intake;
use crate::ivms101::{Ivms101, Person};
use crate::keys::Keys;
use crate::model::*;
use crate::money::{Assets, Money};
use crate::partners::{DeskQuote, LEASE_TIME, Partners, Wanted};
use crate::watch::Watch;

/// How long a payment waits for its payer's outputs to come back from earlier ones.
const PATIENCE: Duration = Duration::from_secs(10);
/// The least time for which an answer waits for its decision to be released, however little the request would wait.
const RELEASE_TIME: Duration = Duration::from_secs(4);

type Reply<T> = Result<T, ApiError>;
type Postings = broadcast::Receiver<Arc<Posting>>;

pub struct Payments {
    books: Arc<Books>,
    keys: Arc<Keys>,
    intake: Intake,
    watch: Arc<Watch>,
    feed: Feed,
    partners: Option<Arc<Partners>>,
    default_desk: Option<String>,
}

/// A remittance request that is well formed.
struct Remittance<'a> {
    request: &'a RemittanceRequest,
    price: Money,
    payee_asset: AssetId,
    min_received: u64,
    quote: Option<DeskQuote>,
}

impl Payments {
    pub fn new(
        books: Arc<Books>,
        keys: Arc<Keys>,
        intake: Intake,
        watch: Arc<Watch>,
        feed: Feed,
        partners: Option<Arc<Partners>>,
        default_desk: Option<String>,
    ) -> Payments {
        Payments {
            books,
            keys,
            intake,
            watch,
            feed,
            partners,
            default_desk,
        }
    }

    pub async fn pay(
        &self,
        token: &str,
        key: &str,
        request: &PaymentRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let (deadline, postings) = (Instant::now() + wait, self.feed.subscribe());
        check_id_or_phone(&request.from)?;
        let recipient = if is_address(&request.to) {
            let address = PublicKey::from_payees_address(&request.to);
            Recipient::Address(address.map_err(|error| ErrorCode::BadRequest.because(error))?)
        } else {
            check_id_or_phone(&request.to).map(|()| Recipient::Customer)?
        };
        let reference = request.reference.clone().unwrap_or_default().into_bytes();
        if reference.len() > MAX_REFERENCE_BYTES {
            return Err(ErrorCode::BadRequest.because(format!(
                "a reference has at most {MAX_REFERENCE_BYTES} bytes"
            )));
        }
        let price = self
            .books
            .with_assets(|assets| assets.parse(&request.amount, &request.asset))
            .await?;
        let order = Order::Pay(Pay {
            claim: self.claim(token, key, PaymentKind::Payment, request)?,
            from: request.from.clone(),
            price,
            recipient,
            payee: request.to.clone(),
            firm: None,
            reference,
            agreed_expiry_ms: None,
            exchange: None,
            reservation: None,
            particulars: None,
        });
        let decision = self.intake.decide(order, PATIENCE).await?;
        self.answer(decision, postings, deadline).await
    }

    pub async fn remit(
        &self,
        token: &str,
        key: &str,
        request: &RemittanceRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let (deadline, postings) = (Instant::now() + wait, self.feed.subscribe());
        let claim = self.claim(token, key, PaymentKind::Remittance, request)?;
        let decision = self.order_remittance(claim, request).await?;
        self.answer(decision, postings, deadline).await
    }

    /// Sends the request of a payment that was held, just as its back end could.
    pub async fn send_again(&self, review: &Review) -> Reply<Payment> {
        fn read<T: DeserializeOwned>(value: &Value) -> Reply<T> {
            T::deserialize(value).map_err(|error| ErrorCode::BadRequest.because(error))
        }
        let token = review.token.as_deref().unwrap_or_default();
        let key = review.idempotency_key.as_deref().unwrap_or_default();
        let (subject, wait) = (&review.proposal.subject, Duration::ZERO);
        match read(&review.proposal.kind.as_str().into())? {
            PaymentKind::Remittance => self.remit(token, key, &read(subject)?, wait).await,
            PaymentKind::Refund => {
                let reference: String = read(&subject["refund_of"])?;
                self.refund(token, key, &reference, &read(&subject["request"])?, wait)
                    .await
            }
            _ => self.pay(token, key, &read(subject)?, wait).await,
        }
    }

    async fn order_remittance(&self, claim: Claim, request: &RemittanceRequest) -> Reply<Decision> {
        let remittance = self.books.with_assets(|_| self.check(request)).await?;
        let reserve = Order::Reserve(Reserve {
            claim: claim.clone(),
            from: request.from.clone(),
            price: remittance.price,
            duration_ms: millis(LEASE_TIME),
        });
        match self.intake.decide(reserve, LEASE_TIME / 2).await? {
            Decision::Reserved(reservation) => {
                self.pay_reserved(claim, remittance, &reservation).await
            }
            decision => Ok(decision),
        }
    }

    pub async fn find(&self, id: &str, wait: Duration) -> Reply<Payment> {
        let (deadline, postings) = (Instant::now() + wait, self.feed.subscribe());
        check_text("an id", id)?;
        self.outcome(self.read(id).await?, postings, deadline).await
    }

    pub async fn look_up(&self, firm: &str, payee: &str) -> Reply<Payee> {
        check_id_or_phone(payee)?;
        self.partners()?.look_up(firm, payee).await
    }

    pub async fn quote(&self, request: &QuoteRequest) -> Reply<Quote> {
        let assets = self.books.assets();
        let read = |assets: &Assets| match (&request.amount, &request.received_amount) {
            (Some(amount), None) => Ok(Wanted::ToPay {
                price: assets.parse(amount, &request.asset)?,
                payee_asset: assets.id(&request.payee_asset)?,
            }),
            (None, Some(amount)) => Ok(Wanted::ToReceive {
                asset: assets.id(&request.asset)?,
                received: assets.parse(amount, &request.payee_asset)?,
            }),
            _ => Err(ErrorCode::BadRequest.because("give either amount or received_amount")),
        };
        let wanted = self.books.with_assets(read).await?;
        let quote = self
            .partners()?
            .quote(self.desk(request.desk.as_deref())?, wanted)
            .await?;
        let (price, received) = (quote.price, quote.received);
        let units = price.units - quote.fee;
        Ok(Quote {
            quote: quote.encode(),
            amount: assets.format(price.asset, price.units),
            asset: assets.code(price.asset),
            fee: assets.format(price.asset, quote.fee),
            rate: assets.rate_between(Money { units, ..price }, received),
            received_amount: assets.format(received.asset, received.units),
            received_asset: assets.code(received.asset),
            expires_ms: quote.expires_ms,
            desk: quote.desk,
        })
    }

    fn claim(
        &self,
        token: &str,
        key: &str,
        kind: PaymentKind,
        request: &impl Serialize,
    ) -> Reply<Claim> {
        check_text("the header Idempotency-Key", key)?;
        // Without its absent fields, so that adding an optional one to the API changes no old request's hash.
        let mut fields = serde_json::json!(request);
        fields
            .as_object_mut()
            .into_iter()
            .for_each(|fields| fields.retain(|_, value| !value.is_null()));
        let origin = Origin::new(Some(token), kind, fields);
        Ok(Claim::new(&self.keys, key, origin))
    }

    fn check<'a>(&self, request: &'a RemittanceRequest) -> Reply<Remittance<'a>> {
        check_id_or_phone(&request.from)?;
        check_id_or_phone(&request.to)?;
        check_text("the firm", &request.firm)?;
        check_details(&request.details)?;
        let (originator, beneficiary) = (&request.originator, &request.beneficiary);
        originator
            .iter()
            .try_for_each(Person::check_as_originator)?;
        beneficiary.iter().try_for_each(Person::check)?;
        let assets = self.books.assets();
        let price = assets.parse(&request.amount, &request.asset)?;
        let quote = request
            .quote
            .as_deref()
            .map(DeskQuote::decode)
            .transpose()?;
        let quoted = quote
            .as_ref()
            .map(|quote| assets.check(quote.received))
            .transpose()?;
        let payee_asset = match &request.payee_asset {
            Some(code) => assets.id(code)?,
            None => quoted.unwrap_or(price).asset,
        };
        if quote
            .as_ref()
            .is_some_and(|quote| quote.price != price || quote.received.asset != payee_asset)
        {
            return Err(ErrorCode::BadRequest.because("the quote is for another amount or asset"));
        }
        let least = request
            .min_received
            .as_ref()
            .map(|amount| assets.parse(amount, &assets.code(payee_asset)));
        let min_received = least.transpose()?.map_or(0, |money| money.units);
        Ok(Remittance {
            request,
            price,
            payee_asset,
            min_received,
            quote,
        })
    }

    /// Ends the reservation, by paying or by giving up.
    async fn pay_reserved(
        &self,
        claim: Claim,
        remittance: Remittance<'_>,
        reservation: &Reservation,
    ) -> Reply<Decision> {
        let has_quote = remittance.quote.is_some();
        let error = match self.negotiate(&claim, remittance, reservation).await {
            // The client never saw that quote, and its next try gets another.
            Err(error) if error.code == ErrorCode::QuoteExpired && !has_quote => {
                ErrorCode::PartnerUnavailable
                    .because("the partners took too long to agree it; send the same request again")
            }
            // A key that has waited in a review is bound to its request, which therefore needs a final answer.
            Err(error)
                if error.code == ErrorCode::BadRequest
                    && self.books.review(&claim.id).await.is_ok() =>
            {
                ErrorCode::Declined.because(error)
            }
            // The desk's lease must last until the desk has signed too.
            Ok(order) => return self.intake.decide(Order::Pay(order), LEASE_TIME / 2).await,
            Err(error) => error,
        };
        self.books.release(reservation).await?;
        if error.retry || error.code == ErrorCode::BadRequest {
            return Err(error);
        }
        self.intake
            .decide(Order::Refuse(claim, error), Duration::ZERO)
            .await
    }

    /// Agrees the remittance with the desk and the payee's firm. Nothing is signed yet, and whatever they set aside
    /// lapses by itself, so it can be abandoned at any point.
    async fn negotiate(
        &self,
        claim: &Claim,
        remittance: Remittance<'_>,
        reservation: &Reservation,
    ) -> Reply<Pay> {
        let (request, partners) = (remittance.request, self.partners()?);
        let sender = reservation.sender.clone();
        let quote = self.price(&remittance).await?;
        let received = quote
            .as_ref()
            .map_or(remittance.price, |quote| quote.received);
        if received.units < remittance.min_received {
            let amount = self.books.assets().format(received.asset, received.units);
            return Err(ErrorCode::RateTooLow.because(format!("the payee would get only {amount}")));
        }
        let mut details = request.details.clone();
        if let Some(phone) = sender.phone {
            details.entry("sender_phone".into()).or_insert(phone);
        }
        let known = Person::of_customer(&sender.id, sender.name.as_deref());
        let known = known.filter(|person| person.check_as_originator().is_ok());
        let originator = request.originator.clone().or(known);
        // A refund cannot be given an originator, and both firms have the record of the remittance that it returns.
        if originator.is_none() && sender.name.is_some() && claim.refund_of().is_none() {
            return Err(ErrorCode::BadRequest.because(
                "IVMS101 has room for 50 characters of an id and 100 of a name, and the sender's are longer; give an originator",
            ));
        }
        check_details(&details)?;
        // A desk cannot make the sender's money wait longer than any payment would.
        let expires_ms = quote
            .as_ref()
            .map_or(u64::MAX, |quote| quote.expires_ms)
            .min(now_ms() + self.books.lifetime_ms());
        let announcement = Announcement {
            nonce: Hash(rand::random()),
            payer: sender.address,
            payee: request.to.clone(),
            id: Some(claim.id.clone()),
            refund_of: claim
                .refund_of()
                .and_then(|reference| hex::FromHex::from_hex(reference).ok()),
            received,
            originator: originator.clone(),
            beneficiary: request.beneficiary.clone(),
            details: details.clone(),
            expires_ms,
        };
        let reference = announcement.reference(partners.own_firm());
        let terms = Announcement {
            details: Details::default(),
            ..announcement.clone()
        };
        let payee = partners.announce(&request.firm, announcement).await?;
        (payee.address.0.needing_a_secret()).map_err(|error| ErrorCode::Declined.because(error))?;
        let beneficiary = request.beneficiary.clone().or(payee.beneficiary);
        let particulars = Particulars {
            details,
            ivms101: Some(Ivms101::new(
                (originator, sender.address),
                (beneficiary, payee.address),
            )),
            fee: quote.as_ref().map(|quote| quote.fee),
            announced: payee.receipt.map(|receipt| Accepted { terms, receipt }),
        };
        let exchange = match &quote {
            Some(quote) => Some(partners.lease(quote).await?),
            None => None,
        };
        Ok(Pay {
            claim: claim.clone(),
            from: sender.id,
            price: remittance.price,
            recipient: Recipient::Address(payee.address.0),
            payee: request.to.clone(),
            firm: Some(request.firm.clone()),
            reference,
            agreed_expiry_ms: Some(expires_ms),
            exchange,
            reservation: Some(reservation.clone().into()),
            particulars: Some(particulars.encode()),
        })
    }

    /// The quote that the remittance goes by, unless it needs no exchange.
    async fn price(&self, remittance: &Remittance<'_>) -> Reply<Option<DeskQuote>> {
        if remittance.quote.is_some() || remittance.payee_asset == remittance.price.asset {
            return Ok(remittance.quote.clone());
        }
        let desk = self.desk(remittance.request.desk.as_deref())?;
        let wanted = Wanted::ToPay {
            price: remittance.price,
            payee_asset: remittance.payee_asset,
        };
        self.partners()?.quote(desk, wanted).await.map(Some)
    }

    /// A final refusal is not told before a restore that lost it would be noticed, nor anything while it is withheld.
    async fn answer(
        &self,
        decision: Decision,
        postings: Postings,
        deadline: Instant,
    ) -> Reply<Payment> {
        let released_by = deadline.max(Instant::now() + RELEASE_TIME);
        let (withheld, decision) = match decision {
            Decision::Withheld(id, decision) => (Some(id), *decision),
            decision => (None, decision),
        };
        if matches!(&decision, Decision::Refused(error) if error.unpaid) {
            self.watch.secure().await?;
        }
        let answer = match payment_of(decision) {
            Ok(row) => self.outcome(row, postings, deadline).await,
            Err(error) => Err(error),
        };
        let is_applied = (answer.as_ref()).is_ok_and(|it| it.status == PaymentStatus::Confirmed);
        if let (Some(id), false) = (withheld, is_applied) {
            self.watch.await_release(&id, released_by).await?;
        }
        answer
    }

    /// Waits until the payment is settled, or until `deadline`. `postings` must be older than `row`.
    async fn outcome(
        &self,
        mut row: PaymentRow,
        mut postings: Postings,
        deadline: Instant,
    ) -> Reply<Payment> {
        while row.status == PaymentStatus::Pending {
            let Ok(posting) = timeout_at(deadline, postings.recv()).await else {
                break;
            };
            match posting.as_deref() {
                Ok(Posting::Ledgers { applied, .. })
                    if applied.contains_key(&row.ledger_payment) =>
                {
                    (row.status, row.ledger) = (
                        PaymentStatus::Confirmed,
                        applied.get(&row.ledger_payment).copied(),
                    );
                }
                Ok(Posting::Ledgers { close_time_ms, .. }) if *close_time_ms <= row.expires_ms => {}
                // It has expired, or the feed has a gap.
                _ => row = self.read(&row.id).await?,
            }
        }
        if row.status == PaymentStatus::Expired {
            self.watch.secure().await?;
        }
        Ok(row.show(self.books.assets()))
    }

    async fn read(&self, id: &str) -> Reply<PaymentRow> {
        self.books
            .payment(id)
            .await?
            .ok_or_else(|| ErrorCode::NotFound.because("there is no payment with that id"))
    }

    fn partners(&self) -> Reply<&Partners> {
        self.partners
            .as_deref()
            .ok_or_else(|| ErrorCode::UnknownFirm.because("this gateway has no partners"))
    }

    fn desk<'a>(&'a self, named: Option<&'a str>) -> Reply<&'a str> {
        let desk = named.or(self.default_desk.as_deref());
        desk.ok_or_else(|| {
            ErrorCode::NoQuote.because("name a desk; this gateway has no default_desk")
        })
    }
}

fn payment_of(decision: Decision) -> Reply<PaymentRow> {
    match decision {
        Decision::Payment(row) => Ok(*row),
        Decision::Refused(error) => Err(error),
        _ => Err(ErrorCode::FundsInUse.because(
            "the outputs that it needs are in use by earlier payments; send the same request again",
        )),
    }
}
