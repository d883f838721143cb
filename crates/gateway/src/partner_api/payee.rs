//! The part of the payee's firm: saying who a payee is, and accepting or declining a remittance before it is paid.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use trellis_ledger::AssetId;

use crate::announcement::{Accepted, Announcement, Sought};
use crate::books::{AnnouncementRow, Books, CustomerRow, Particulars};
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ApiError, ErrorCode};
use crate::ivms101::{Ivms101, Person};
use crate::model::{Payee, Verdict, check_text, is_phone};
use crate::money::Money;
use crate::partners::{Acceptance, MOST_SOUGHT, Partners, Wanted};
use crate::webhooks::Webhooks;

/// Encrypted, that much still fits in a reply. So does any one announcement, as it did in a request.
const RECALLED_BYTES: usize = 16 << 10;
/// The asker's books may be a little ahead of these, which get this many pauses to catch up.
const RECALL_PAUSES: (u32, Duration) = (30, Duration::from_millis(100));

pub struct Payees {
    books: Arc<Books>,
    required_details: Vec<String>,
    unpaid_payees_per_day: u32,
    webhooks: Option<Arc<Webhooks>>,
    partners: Arc<Partners>,
    default_desk: Option<String>,
    /// The last minute in which it warned of a partner over that limit.
    warned: AtomicU64,
}

impl Payees {
    pub fn new(
        books: Arc<Books>,
        settings: &Remittances,
        webhooks: Option<Arc<Webhooks>>,
        partners: Arc<Partners>,
    ) -> Payees {
        Payees {
            books,
            required_details: settings.required_details.clone(),
            unpaid_payees_per_day: settings.limits.unpaid_payees_per_day,
            webhooks,
            partners,
            default_desk: settings.default_desk.clone(),
            warned: AtomicU64::new(0),
        }
    }

    pub(super) async fn look_up(&self, firm: &str, payee: &str) -> Result<Payee, ApiError> {
        Ok(Payee {
            name: self.find(firm, payee).await?.name,
        })
    }

    pub(super) async fn accept(
        &self,
        firm: &str,
        announcement: Announcement,
    ) -> Result<Acceptance, ApiError> {
        let (assets, details) = (self.books.assets(), &announcement.details);
        let received = assets.check(announcement.received)?;
        announcement.check()?;
        let (originator, named) = (&announcement.originator, &announcement.beneficiary);
        if announcement.expires_ms > now_ms() + 2 * self.books.lifetime_ms() {
            return Err(ErrorCode::BadRequest.because("no payment can expire that late"));
        }
        let reference = hex::encode(announcement.reference(firm));
        let refund_of = announcement.refund_of.map(|_| announcement.payee.clone());
        let payee = &announcement.payee;
        let customer = match &announcement.refund_of {
            Some(returned) => self.find_sender(firm, payee, returned, received).await?,
            None => self.find(firm, payee).await?,
        };
        let known = Person::of_customer(&customer.id, customer.name.as_deref());
        if refund_of.is_none() {
            check_beneficiary(&announcement, &customer, known.is_some())?;
        }
        let known = known.filter(|_| named.is_none());
        let particulars = Particulars {
            details: details.clone(),
            ivms101: Some(Ivms101::new(
                (originator.clone(), announcement.payer),
                (named.clone().or(known.clone()), customer.address),
            )),
            ..Particulars::default()
        };
        if refund_of.is_none() {
            let proposal = json!({
                "firm": firm,
                "customer": customer.id,
                "amount": assets.format(received.asset, received.units),
                "asset": assets.code(received.asset),
                "reference": reference,
                "details": details,
                "ivms101": particulars.ivms101,
            });
            self.check_welcome(&announcement, &reference, proposal)
                .await?;
        }
        let row = AnnouncementRow {
            reference,
            firm: firm.into(),
            payer: announcement.payer,
            senders_id: announcement.id.clone(),
            refund_of,
            customer: customer.id,
            asset: received.asset,
            amount: received.units,
            particulars: particulars.encode(),
            expires_ms: announcement.expires_ms,
            ledger: None,
        };
        let moved = || {
            ErrorCode::Declined.because(format!(
                "{payee} has changed hands since that was first announced"
            ))
        };
        Ok(Acceptance {
            address: customer.address,
            beneficiary: known,
            receipt: Some(self.books.accept(&row).await?.ok_or_else(moved)?),
        })
    }

    /// Tells a payee's firm again what this one announced to it.
    pub(super) async fn recall(
        &self,
        firm: &str,
        sought: &[Sought],
    ) -> Result<Vec<Accepted>, ApiError> {
        if sought.len() > MOST_SOUGHT {
            return Err(ErrorCode::BadRequest.because("it asks about too many payments"));
        }
        let last = sought.iter().map(|it| it.ledger).max().unwrap_or(0);
        for _ in 0..RECALL_PAUSES.0 {
            if self.books.progress().await?.ledger >= last {
                let (mut found, mut bytes) = (self.books.announced_to(firm, sought).await?, 0);
                let is_full = |accepted: &Accepted| {
                    bytes += json!(accepted).to_string().len();
                    bytes > RECALLED_BYTES
                };
                let fitting = found.iter().position(is_full);
                found.truncate(fitting.map_or(usize::MAX, |count| count.max(1)));
                return Ok(found);
            }
            tokio::time::sleep(RECALL_PAUSES.1).await;
        }
        Err(ErrorCode::TryLater.because("it has not seen those ledgers yet"))
    }

    /// Refusing a remittance here spares a refund, but decides nothing else: the money is screened again when it
    /// arrives, like any credit.
    async fn check_welcome(
        &self,
        announcement: &Announcement,
        reference: &str,
        proposal: Value,
    ) -> Result<(), ApiError> {
        if let Some(missing) = self
            .required_details
            .iter()
            .find(|name| !has_detail(announcement, name))
        {
            return Err(ErrorCode::Declined.because(format!("it needs the detail {missing}")));
        }
        let Some(webhooks) = self.webhooks.as_ref().filter(|webhooks| webhooks.screens()) else {
            return Ok(());
        };
        let answer = webhooks
            .screen("remittance.proposed", reference, proposal)
            .await;
        match answer.map(|answer| answer.verdict) {
            Some(Verdict::Allow | Verdict::Hold) => Ok(()),
            Some(Verdict::Refuse) => {
                Err(ErrorCode::Declined.because("it does not take this remittance"))
            }
            None => Err(ErrorCode::TryLater.because("it cannot screen remittances now")),
        }
    }

    /// The customer who sent the remittance `id`, and so gets its refund.
    async fn find_sender(
        &self,
        firm: &str,
        id: &str,
        reference: &[u8],
        money: Money,
    ) -> Result<CustomerRow, ApiError> {
        self.books.check_ready(now_ms()).await?;
        check_text("an id", id)?;
        let detail = json!({ "refund_of": id });
        self.books
            .audit(&format!("partner {firm}"), "announced a refund", &detail)
            .await?;
        let fair_price = |price, asset| self.fair_price(price, asset);
        let remittance = self
            .books
            .returnable_remittance(firm, id, reference, money, fair_price)
            .await?;
        let sender = self.books.customer(&remittance.customer).await?;
        sender.ok_or_else(|| ErrorCode::UnknownPayee.because("it no longer has that sender"))
    }

    /// How much of `payee_asset` this firm's own choice of desk gives for `price` today.
    async fn fair_price(&self, price: Money, payee_asset: AssetId) -> Result<u64, ApiError> {
        let unpriced = || {
            ErrorCode::Declined.because(
                "it has no desk's price to check that refund by; refund what the payee got, with no exchange",
            )
        };
        let desk = self.default_desk.as_deref().ok_or_else(unpriced)?;
        let wanted = Wanted::ToPay { price, payee_asset };
        match self.partners.quote(desk, wanted).await {
            Ok(quote) => Ok(quote.received.units),
            Err(error) if error.retry => {
                Err(ErrorCode::TryLater.because("its desk does not answer"))
            }
            Err(_) => Err(unpriced()),
        }
    }

    async fn find(&self, firm: &str, payee: &str) -> Result<CustomerRow, ApiError> {
        self.books.check_ready(now_ms()).await?;
        let (customer, now_ms) = (self.books.customer(payee).await?, now_ms());
        let (id, most) = (
            customer.as_ref().map(|row| row.id.as_str()),
            self.unpaid_payees_per_day,
        );
        if !self
            .books
            .record_inquiry(firm, payee, id, most, now_ms)
            .await?
        {
            let minute = now_ms / 60_000;
            if self.warned.swap(minute, Ordering::Relaxed) != minute {
                tracing::warn!(
                    firm,
                    "a partner has reached unpaid_payees_per_day; see the view `disclosures`"
                );
            }
            return Err(ErrorCode::TryLater
                .because("this firm has asked about too many payees that it has not paid"));
        }
        let detail = json!({ "payee": payee, "customer": id });
        self.books
            .audit(&format!("partner {firm}"), "looked up a payee", &detail)
            .await?;
        match customer {
            None => Err(ErrorCode::UnknownPayee.because(format!("it has no customer {payee}"))),
            // A partner is not told which of the two it is.
            Some(customer)
                if customer.accepts_remittances == 0
                    || self.books.controls(&customer.id).await?.blocked =>
            {
                Err(ErrorCode::Declined.because(format!("{payee} takes no remittances")))
            }
            Some(customer) => Ok(customer),
        }
    }
}

/// Two firms can have one phone number for different people, and a number changes hands. So a sender who says who the
/// money is for must be right. One who does not needs a customer that `can_be_described` by this firm.
fn check_beneficiary(
    announcement: &Announcement,
    customer: &CustomerRow,
    can_be_described: bool,
) -> Result<(), ApiError> {
    let payee = &announcement.payee;
    let why = match (&announcement.beneficiary, &customer.name) {
        (Some(named), Some(name)) if !named.answers_to(name) => {
            format!("{payee} is not the beneficiary that was named; look the payee up")
        }
        (Some(_), None) if is_phone(payee) => {
            format!("it has no name for {payee}, so it cannot tell whether that is the beneficiary")
        }
        (None, Some(_)) if !can_be_described => {
            format!("the name of {payee} is too long for IVMS101; describe the beneficiary")
        }
        _ => return Ok(()),
    };
    Err(ErrorCode::Declined.because(why))
}

/// `name` is one of the configuration's `required_details`.
fn has_detail(announcement: &Announcement, name: &str) -> bool {
    let (party, element) = name.split_once('.').unwrap_or((name, "name"));
    let person = match party {
        "originator" => &announcement.originator,
        "beneficiary" => &announcement.beneficiary,
        _ => return announcement.details.contains_key(name),
    };
    person.as_ref().is_some_and(|person| person.has(element))
}
