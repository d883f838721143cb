//! The back end's requests, and their checks. One that is malformed is refused before its idempotency key is looked at.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use trellis_books::records::{Destination, Purpose};
use trellis_books::{Credential, Id};

use super::Remittances;
use super::planning::Remittance;
use super::prices::set_rate;
use crate::error::{ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::{
    Payee, Payment, PaymentKind, Quote, QuoteRequest, Rate, RateRequest, RefundRequest,
    RemittanceRequest, check_details, check_id_or_phone, is_phone, read_id, to_text,
};
use crate::money::{Assets, Money};
use crate::orders::Ordering;
use crate::partners::{DeskQuote, Wanted};

impl Remittances {
    pub async fn remit(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        request: RemittanceRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let it = self
            .orders
            .begin(token, key, PaymentKind::Remittance, &request, wait)?;
        let firm = to_text("the firm", &request.firm)?;
        self.order(it, request, Destination::Remittance { firm })
            .await
    }

    /// A refund is a remittance in the other direction. `reference` is that of a remittance that a customer has received, or else
    /// the id of a payment within the firm.
    pub async fn refund(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        reference: &str,
        request: &RefundRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        (self.send_back(token, key, reference, request, None, wait)).await
    }

    /// The same, and with a `case` it is the return that answers that recall.
    pub async fn send_back(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        reference: &str,
        request: &RefundRequest,
        case: Option<Id>,
        wait: Duration,
    ) -> Reply<Payment> {
        if let Some(of) = read_id("pay_", reference) {
            return self.orders.refund(token, key, of, request).await;
        }
        let (original, senders_id) = self.books.received_remittance(reference).await?;
        let (credit, assets) = (original.credit, self.books.assets());
        // A remittance from before the account has its sender's address, which the hash of a refund's request covered.
        let to = original
            .payer
            .map_or(credit.firm.to_string(), |it| it.address());
        let recall = case.map(|id| format!("rec_{id}"));
        let subject = json!({ "refund_of": reference, "firm": credit.firm, "to": to, "request": request, "recall": recall });
        let mut it = self
            .orders
            .begin(token, key, PaymentKind::Refund, &subject, wait)?;
        it.purpose = case.map(Purpose::Return);
        let whole = || assets.format(credit.money.asset, credit.money.amount);
        let remittance = RemittanceRequest {
            from: credit.customer.customer.to_string(),
            from_account: credit.customer.account().map(ToString::to_string),
            deadline_ms: request.deadline_ms,
            originator: request.originator.clone(),
            firm: credit.firm.to_string(),
            to: format!("pay_{senders_id}"),
            amount: request.amount.clone().unwrap_or_else(whole),
            asset: assets.code(credit.money.asset),
            payee_asset: request.payee_asset.clone(),
            desk: request.desk.clone(),
            min_received: request.min_received.clone(),
            details: request.details(),
            ..RemittanceRequest::default()
        };
        let to = Destination::Refund {
            firm: credit.firm,
            of: original.reference,
        };
        self.order(it, remittance, to).await
    }

    /// It goes on if the back end hangs up, since a transfer that nobody offers or cancels holds its money until it expires.
    pub(super) async fn order(
        self: &Arc<Self>,
        mut it: Ordering,
        request: RemittanceRequest,
        to: Destination,
    ) -> Reply<Payment> {
        it.pay_from(request.from_account.as_deref(), request.deadline_ms)?;
        let remittance = self
            .books
            .with_assets(|assets| check(&request, &to, assets))
            .await?;
        let sending = tokio::spawn(self.clone().send(it, remittance));
        sending.await.expect("no remittance panics")
    }

    pub async fn look_up(
        &self,
        firm: &str,
        payee: &str,
        from: Option<&str>,
        account: Option<&str>,
    ) -> Reply<Payee> {
        check_id_or_phone(payee)?;
        self.policy.settled().await?;
        let sender = self.id_of_asker(from, account).await?;
        let sender = sender.map(|id| self.books.keys().pseudonym(firm, &id));
        let partners = &self.counterparts(firm)?.partners;
        partners.look_up(firm, payee, sender).await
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
        let quote = match &request.desk {
            Some(desk) => {
                self.counterparts(desk)?
                    .partners
                    .quote(desk, wanted)
                    .await?
            }
            None => self.best_quote(wanted).await?,
        };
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

    pub async fn set_rate(
        &self,
        token: &Credential,
        buys: &str,
        sells: &str,
        request: &RateRequest,
    ) -> Reply<Rate> {
        set_rate(
            &self.books,
            &self.intake,
            &self.orders,
            token,
            [buys, sells],
            &request.rate,
            request.fee.as_deref(),
        )
        .await
    }
}

fn check(request: &RemittanceRequest, to: &Destination, assets: &Assets) -> Reply<Remittance> {
    check_id_or_phone(&request.from)?;
    check_id_or_phone(&request.to)?;
    if request.payee_token.is_some() && !is_phone(&request.to) {
        return Err(ErrorCode::BadRequest
            .because("with a payee_token, `to` must be the phone number that was looked up"));
    }
    check_details(&request.details)?;
    let (originator, beneficiary) = (&request.originator, &request.beneficiary);
    originator
        .iter()
        .try_for_each(Person::check_as_originator)?;
    beneficiary.iter().try_for_each(Person::check)?;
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
    if quote.as_ref().is_some_and(|quote| {
        quote.price != price || payee_asset == price.asset || quote.received.asset != payee_asset
    }) {
        return Err(ErrorCode::BadRequest.because("the quote is for another amount or asset"));
    }
    let least = request
        .min_received
        .as_ref()
        .map(|amount| assets.parse(amount, &assets.code(payee_asset)));
    let min_received = least.transpose()?.map_or(0, |money| money.units);
    Ok(Remittance {
        request: request.clone(),
        to: to.clone(),
        price,
        payee_asset,
        min_received,
        quote,
    })
}
