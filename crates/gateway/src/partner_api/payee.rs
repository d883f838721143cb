//! The part of the payee's firm: saying who a payee is, and accepting or declining a remittance before it is paid.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join;
use serde_json::{Value, json};
use trellis_books::records::{Credit, Source};
use trellis_books::{Id, Premise};

use super::holders::{Found, Holders, Offering};
use super::naming::Naming;
use super::present::Present;
use super::refunds::Refunds;
use crate::books::{Admission, Asker, Books, Inquiries, Inquiry, InquiryRow, OfferRow, Offers};
use crate::clock::{millis, now_ms};
use crate::config::Remittances;
use crate::core_ledger::{CoreLedger, SETTLING_TIME};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::ivms101::{Person, WITHHELD};
use crate::model::{
    CoreOffer, Customer, IntentKind, Particulars, Payee, PayeeToken, RemittanceProposal,
    RequestToPayStatus, ScannedRequest, Verdict, id_or_phone, is_phone, to_text,
};

use crate::partners::{Announcement, ByPartner, Partners, Path};
use crate::typed::masked;
use crate::webhooks::Webhooks;

pub struct Payees {
    books: Arc<Books>,
    required_details: Vec<String>,
    inquiries: ByPartner<Inquiries>,
    webhooks: Option<Arc<Webhooks>>,
    refunds: Refunds,
    offers: Offers,
    pub(super) naming: Naming,
    pub(super) holders: Holders,
    /// The last minute in which it warned of a partner that asks about too many.
    warned: AtomicU64,
}

/// A remittance or a refund that the firm would take.
pub struct Welcome {
    /// As yet without its details.
    pub credit: Credit,
    pub particulars: Particulars,
    /// Who the payee is, if the announcement did not say.
    pub described: Option<Person>,
    /// The name and the number that the payee was taken to have.
    pub premise: Option<Premise>,
    /// The ledger at which those were read.
    pub as_of: u64,
    /// Until when the core takes it, if it has been asked.
    pub settle_by_ms: Option<u64>,
    pub disclosure: Disclosure,
}

/// What must be on record before a partner hears anything of a payee.
#[derive(Default)]
pub struct Disclosure {
    row: Option<InquiryRow>,
    /// For the audit log.
    detail: Option<Value>,
}

impl Payees {
    pub fn new(
        books: &Arc<Books>,
        settings: &Remittances,
        webhooks: Option<Arc<Webhooks>>,
        core: Option<CoreLedger>,
        partners: Arc<Partners>,
    ) -> Payees {
        let (keeper, limits) = (books.clone(), settings.limits.clone());
        let naming = Naming::new(books, settings, partners.policy.clone());
        Payees {
            books: books.clone(),
            required_details: settings.required_details.clone(),
            inquiries: ByPartner::new(move |firm| Inquiries::new(&keeper, firm, &limits)),
            webhooks,
            refunds: Refunds {
                books: books.clone(),
                partners,
                default_desk: settings.default_desk.clone(),
            },
            offers: Offers::new(books),
            naming,
            holders: Holders {
                books: books.clone(),
                core,
            },
            warned: AtomicU64::new(0),
        }
    }

    pub(super) fn can_screen(&self) -> bool {
        self.webhooks.as_ref().is_some_and(|it| it.screens())
    }

    pub(super) async fn look_up(
        &self,
        firm: &str,
        payee: &str,
        sender: Option<String>,
    ) -> Reply<Payee> {
        sender.as_deref().map(id_or_phone).transpose()?;
        let asker = Asker {
            sender,
            ..Asker::default()
        };
        let naming = &self.naming;
        let has_room = || async {
            let look_ups = naming.check_room(firm, &asker.sender);
            tokio::try_join!(look_ups, self.check_room(firm, payee, &asker)).map(drop)
        };
        let found = self.holders.find(firm, payee, has_room, None).await?;
        let token = naming.count_look_up(firm, payee, &found, asker.sender.clone());
        let payee_token = token.await?.filter(|_| is_phone(payee));
        let disclosure = &mut Disclosure::default();
        let found = self
            .admit(firm, payee, found, None, asker, disclosure)
            .await;
        self.record(firm, disclosure, None).await?;
        let (Customer { id, name, .. }, _) = found?;
        let is_whole = name.is_some() && naming.may_name_unpaid(firm, &id).await?;
        Ok(Payee {
            masked_name: name.as_deref().map(masked),
            name: name.filter(|_| is_whole),
            payee_token,
        })
    }

    /// The payee has handed out the request's id, and nobody can guess one, so this counts toward no allowance.
    pub(super) async fn scan(&self, firm: &str, request: Id) -> Reply<ScannedRequest> {
        // An issuer asks this each second of a funding that it has been told of.
        let funding = self.books.treasury_order(request).await?;
        if funding.is_some_and(|it| it.partner.as_str() == firm) {
            return self.books.scan(request).await;
        }
        let mut payee = self.payee_of(firm, request).await?;
        let mut scanned = self.books.scan(request).await?;
        if scanned.status == RequestToPayStatus::Open && scanned.name.is_none() {
            self.holders.name_account(firm, &mut payee, None).await?;
            scanned.name = payee.name;
        }
        Ok(scanned)
    }

    async fn payee_of(&self, firm: &str, request: Id) -> Reply<Customer> {
        let row = self.books.intent(IntentKind::Request, request).await;
        let payee = row.map_err(as_unknown_payee)?.intent.payee;
        let detail =
            json!({ "payment_request": IntentKind::Request.id(request), "customer": payee });
        self.books
            .audit(
                &format!("partner {firm}"),
                "looked up a payment request",
                &detail,
            )
            .await?;
        let gone = || ErrorCode::UnknownPayee.because("it no longer has that payee");
        self.books.customer_of(&payee).await?.ok_or_else(gone)
    }

    /// Commits what is left of the `disclosure`, and the details of an `offer`, side by side.
    pub async fn record(
        &self,
        firm: &str,
        disclosure: &mut Disclosure,
        offer: Option<OfferRow>,
    ) -> Reply<()> {
        let Disclosure { row, detail } = std::mem::take(disclosure);
        let audit = async {
            let Some(detail) = detail else { return Ok(()) };
            let asker = format!("partner {firm}");
            self.books.audit(&asker, "looked up a payee", &detail).await
        };
        tokio::try_join!(self.offers.keep(row, offer), audit).map(drop)
    }

    /// A "no" stands only if the books, once they are present, have no change to the payee since it was judged. The caller must
    /// [record](Self::record) the disclosure of a "yes".
    pub async fn welcome(
        &self,
        firm: &str,
        announcement: &Announcement,
        path: &Path,
        reference: Id,
        present: &Present<'_>,
    ) -> Reply<Welcome> {
        let judged_at = self.books.working.head().last.sequence;
        let judge = || async move {
            let disclosure = &mut Disclosure::default();
            let judged =
                (self.judge(firm, announcement, path, reference, present, disclosure)).await;
            self.record(firm, disclosure, None).await.and(judged)
        };
        match judge().await {
            Err(error)
                if error.code.reason().is_some()
                    && !announcement.is_refund
                    && !announcement.is_request =>
            {
                Box::pin(present.reach()).await?;
                let (_, row) = (self.books)
                    .customer_row(id_or_phone(&announcement.payee)?)
                    .await?;
                match row.is_some_and(|it| it.changed.max(it.controls_changed) > judged_at) {
                    true => Box::pin(judge()).await,
                    false => Err(error),
                }
            }
            judged => judged,
        }
    }

    /// A "yes" takes the `disclosure` along.
    async fn judge(
        &self,
        firm: &str,
        announcement: &Announcement,
        path: &Path,
        reference: Id,
        present: &Present<'_>,
        disclosure: &mut Disclosure,
    ) -> Reply<Welcome> {
        let (assets, senders_id) = (self.books.assets(), Id(announcement.id));
        announcement.check()?;
        let (money, mut request) = (path.received, None);
        let settle_by_ms = now_ms() + millis(SETTLING_TIME);
        let for_core = || CoreOffer {
            amount: assets.format(money.asset, money.units),
            asset: assets.code(money.asset),
            reference: reference.to_string(),
            settle_by_ms,
            originator: announcement.originator.clone(),
            details: announcement.details.clone(),
            payment_request: announcement.is_request.then(|| announcement.payee.clone()),
        };
        let (source, (customer, premise)) = if announcement.is_refund {
            let found = (self.refunds).find_sender(firm, &announcement.payee, path, present);
            let (of, part, sender) = Box::pin(found).await?;
            (
                Source::Refund {
                    of,
                    senders_id,
                    part,
                },
                (sender, None),
            )
        } else if announcement.is_request {
            let id = IntentKind::Request
                .read(&announcement.payee)
                .map_err(as_unknown_payee)?;
            request = Some(id);
            let mut payee = Box::pin(self.payee_of(firm, id)).await?;
            Box::pin(self.holders.name_account(firm, &mut payee, Some(&for_core))).await?;
            (Source::Remittance { senders_id }, (payee, None))
        } else {
            let found = self.find(firm, announcement, &for_core, disclosure);
            (Source::Remittance { senders_id }, found.await?)
        };
        let party = customer.party()?;
        let has_cores_word = party.account().is_some() && !announcement.is_refund;
        let pseudonym = self.books.keys().pseudonym(firm, &customer.id);
        let mut known = Person::of_customer(&pseudonym, customer.known_name()?);
        let mut particulars = announcement.particulars(known.clone());
        if !announcement.is_refund {
            if let Some((name, named)) = customer
                .name
                .as_ref()
                .zip(announcement.beneficiary.as_ref())
            {
                self.naming.admit_guess(firm, &customer.id, name, named)?;
            }
            check_beneficiary(announcement, &customer, known.is_some())?;
            let proposal = || {
                json!(RemittanceProposal {
                    firm: firm.into(),
                    customer: customer.id.clone(),
                    amount: assets.format(money.asset, money.units),
                    asset: assets.code(money.asset),
                    reference: reference.to_string(),
                    details: particulars.details.clone(),
                    ivms101: particulars.ivms101.clone()
                })
            };
            self.check_details(announcement)?;
            if let Some(webhooks) = self
                .webhooks
                .as_ref()
                .filter(|it| it.screens() && !has_cores_word)
            {
                // The service may take seconds, for which the inquiry must count.
                let recorded = self.record(firm, disclosure, None);
                let screened = screen(webhooks, reference, proposal());
                let (recorded, screened) = Box::pin(join(recorded, screened)).await;
                recorded.and(screened)?;
            }
        }
        // A refund's payee has named itself to that firm, and so has whoever hands out a request.
        let would_be_news =
            !announcement.is_refund && request.is_none() && announcement.beneficiary.is_none();
        if would_be_news
            && known.is_some()
            && !self.naming.may_name_in_record(firm, &customer.id).await?
        {
            known = Person::of_customer(&pseudonym, Some(WITHHELD));
            particulars = announcement.particulars(known.clone());
        }
        Ok(Welcome {
            as_of: customer.as_of,
            credit: Credit {
                customer: party,
                money: money.into(),
                firm: to_text("the firm", firm)?,
                source,
                request,
                details: None,
            },
            particulars,
            described: known.filter(|_| announcement.beneficiary.is_none()),
            premise,
            settle_by_ms: has_cores_word.then_some(settle_by_ms),
            disclosure: std::mem::take(disclosure),
        })
    }

    fn check_details(&self, announcement: &Announcement) -> Reply<()> {
        let mut required = self.required_details.iter();
        match required.find(|name| !has_detail(announcement, name)) {
            Some(missing) => {
                Err(ErrorCode::Declined.because(format!("it needs the detail {missing}")))
            }
            None => Ok(()),
        }
    }

    /// The payee of a remittance.
    async fn find(
        &self,
        firm: &str,
        announcement: &Announcement,
        for_core: Offering<'_>,
        disclosure: &mut Disclosure,
    ) -> Reply<(Customer, Option<Premise>)> {
        let (payee, token) = (&announcement.payee, announcement.payee_token.as_ref());
        let asker = Asker {
            is_offer: true,
            is_payout: announcement.is_payout,
            only_checks: false,
            sender: announcement.sender.clone(),
        };
        let has_room = || async {
            match token {
                Some(_) => Ok(()),
                None => self.check_room(firm, payee, &asker).await,
            }
        };
        let found = self
            .holders
            .find(firm, payee, has_room, Some(for_core))
            .await?;
        match (token, &found) {
            (Some(token), Err(refusal)) if refusal.code == ErrorCode::Declined => {
                Box::pin(self.check_token_anew(firm, payee, token)).await?;
                return Err(refusal.clone());
            }
            (Some(token), _) => self.naming.check_token(firm, payee, &found, token)?,
            (None, _) => {}
        }
        (self.admit(firm, payee, found, Some(announcement), asker, disclosure)).await
    }

    /// The core's no names nobody. It shows that somebody has the number, so a false token must not hear it.
    async fn check_token_anew(&self, firm: &str, payee: &str, token: &PayeeToken) -> Reply<()> {
        let found = self.holders.find(firm, payee, || async { Ok(()) }, None);
        self.naming.check_token(firm, payee, &found.await?, token)
    }

    /// A partner that may hear no answer must not keep the core busy.
    async fn check_room(&self, firm: &str, payee: &str, asker: &Asker) -> Reply<()> {
        let admission = self.inquiries.of(firm).check(payee, asker.clone()).await?;
        self.heed(firm, admission, asker.is_payout)
    }

    fn heed(&self, firm: &str, admission: Admission, is_payout: bool) -> Reply<()> {
        let limit = match is_payout {
            true => "unpaid_payout_payees_per_day",
            false => "unpaid_payees_per_day",
        };
        match admission {
            Admission::Admitted => Ok(()),
            Admission::Later => {
                Err(ErrorCode::TryLater.because("this firm has too many offers under way"))
            }
            Admission::Refused => {
                let minute = now_ms() / 60_000;
                if self.warned.swap(minute, Ordering::Relaxed) != minute {
                    tracing::warn!(
                        firm,
                        "a partner or one of its senders has reached {limit}; see the view `disclosures`"
                    );
                }
                Err(ErrorCode::TooManyLookUps.because(format!(
                    "this sender or this firm has named too many payees that were not paid; wait for up to a day, or ask it to raise {limit}")))
            }
        }
    }

    /// Counts the question, and only then says what was `found`. Any token has been checked.
    async fn admit(
        &self,
        firm: &str,
        payee: &str,
        found: Found,
        announcement: Option<&Announcement>,
        asker: Asker,
        disclosure: &mut Disclosure,
    ) -> Reply<(Customer, Option<Premise>)> {
        let inquiry = Inquiry {
            payee: payee.into(),
            customer: found.as_ref().ok().map(|it| it.customer.id.clone()),
        };
        let detail = self.books.has_compliance().then(|| json!(inquiry));
        let is_payout = asker.is_payout;
        let (admission, row) = self.inquiries.of(firm).admit(inquiry, asker).await?;
        // The look-up that gave a token has been counted, and has shown that this is a customer.
        if admission != Admission::Refused || announcement.is_none_or(|it| it.payee_token.is_none())
        {
            self.heed(firm, admission, is_payout)?;
        }
        *disclosure = Disclosure { row, detail };
        let holder = found?;
        // A partner is not told whether it is blocked.
        if !holder.takes_remittances {
            return Err(ErrorCode::Declined.because(format!("{payee} takes no remittances")));
        }
        if let Some(held_ms) = announcement.and_then(|it| it.held_ms)
            && !Box::pin(self.holders.is_same_since(&holder, held_ms)).await?
        {
            return Err(ErrorCode::Declined.because(format!("{payee} may have changed hands since the order was held: its holder's number or name has been changed, or sent again after a loss")));
        }
        holder.customer.known_name()?;
        let premise = holder.premise();
        Ok((holder.customer, premise))
    }
}

/// Refusing a remittance here spares a refund, but decides nothing else: the money is screened again when it arrives, like any
/// credit.
async fn screen(webhooks: &Webhooks, reference: Id, proposal: Value) -> Reply<()> {
    let reference = reference.to_string();
    let answer = webhooks
        .screen("remittance.proposed", &reference, proposal)
        .await;
    match answer.map(|answer| answer.verdict) {
        Some(Verdict::Allow | Verdict::Hold) => Ok(()),
        Some(Verdict::Refuse) => {
            Err(ErrorCode::Declined.because("it does not take this remittance"))
        }
        None => Err(ErrorCode::TryLater.because("it cannot screen remittances now")),
    }
}

fn as_unknown_payee(error: ApiError) -> ApiError {
    match error.code {
        ErrorCode::NotFound => ErrorCode::UnknownPayee.because(error.message),
        _ => error,
    }
}

/// Two firms can have one phone number for different people, and a number changes hands. So a sender who says who the
/// money is for must be right. One who does not needs a customer that `can_be_described` by this firm.
fn check_beneficiary(
    announcement: &Announcement,
    customer: &Customer,
    can_be_described: bool,
) -> Reply<()> {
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
