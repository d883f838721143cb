//! Making a request into an order: finding its price, and playing those of its parts that are the firm's own.

use std::time::Duration;

use tokio::time::timeout;
use trellis_books::records::{Destination, Key, Purpose, Reason};
use trellis_books::{Decision, Id, Placement};
use trellis_ledger::{AssetId, Hash};

use super::Remittances;
use super::offering::{Exchange, Plan, SILENCE};
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::{Customer, Details, RemittanceRequest, check_details, id_or_phone, is_phone};
use crate::money::Money;
use crate::orders::unrecorded;
use crate::partner_api::Present;
use crate::partners::{Announcement, DeskQuote, Path, Wanted, bound_to, unavailable};

/// The detail that statements show.
const REFERENCE: &str = "reference";

/// A request that is well formed.
pub struct Remittance {
    pub request: RemittanceRequest,
    pub to: Destination,
    pub price: Money,
    pub payee_asset: AssetId,
    pub min_received: u64,
    pub quote: Option<DeskQuote>,
}

impl Remittances {
    /// Hears the other parties' greetings, unless they are known. Only their silence fails this: [`Self::plan`] refuses the rest.
    pub(super) async fn greet(&self, remittance: &Remittance) -> Reply<()> {
        let Remittance { request, quote, .. } = remittance;
        let desk =
            (quote.as_ref().map(|it| it.desk.as_str())).or(self.desk(request.desk.as_deref()).ok());
        let desk = desk.filter(|_| remittance.payee_asset != remittance.price.asset);
        let greet = async |firm: &str| {
            let account = async { self.counterparts(firm)?.partners.account(firm).await };
            match unless_silent(firm, account).await {
                Err(error) if error.code == ErrorCode::PartnerUnavailable => Err(error),
                _ => Ok(()),
            }
        };
        tokio::try_join!(greet(&request.firm), greet(desk.unwrap_or(&request.firm))).map(drop)
    }

    /// Completes `placement`. Nothing is set aside yet, so it can be abandoned at any point.
    pub(super) async fn plan(
        &self,
        remittance: &Remittance,
        sender: Customer,
        placement: &mut Placement,
        needs_quote: bool,
        may_have_waited: bool,
        present: &Present<'_>,
    ) -> Reply<Plan> {
        let (firm, order, me) = (
            &remittance.request.firm,
            &mut placement.order,
            self.books.address(),
        );
        order.purpose = (order.purpose).or(remittance.request.pays_request.map(Purpose::Request));
        let unowned = self.check_owner(order).await?;
        let as_of = sender.as_of;
        let announcement = self
            .announce(remittance, sender, &order.key, may_have_waited)
            .await?;
        let partners = &self.counterparts(firm)?.partners;
        let (to, (received, fee, exchange)) = tokio::try_join!(
            partners.account(firm),
            self.price(remittance, needs_quote, present)
        )?;
        if received.units < remittance.min_received {
            let amount = self.books.assets().format(received.asset, received.units);
            return Err(ErrorCode::RateTooLow.because(format!("the payee would get only {amount}")));
        }
        let via = match &exchange {
            Some(it) => {
                self.counterparts(&it.desk)?
                    .partners
                    .account(&it.desk)
                    .await?
            }
            None => me,
        };
        let mut plan = Plan::new(
            firm,
            Path {
                price: remittance.price,
                via,
                received,
                to,
            },
            announcement,
            exchange,
        );
        let desk = plan
            .exchange
            .as_ref()
            .map(|it| &it.desk)
            .filter(|it| *it != firm);
        let places = desk
            .into_iter()
            .chain([firm])
            .map(|it| partners.place_at(it));
        plan.places = places.collect::<Reply<_>>()?;
        (order.received, order.fee) = (received.into(), fee);
        order.quote = remittance.quote.as_ref().map(|it| Id::of(it.nonce));
        plan.premises.extend(unowned);
        let own = self.books.firm();
        let payee = match firm == own || plan.exchange.iter().any(|it| it.desk == own) {
            true => Box::pin(self.play_own_parts(&mut plan, placement, present, as_of)).await?,
            false => None,
        };
        if firm == own {
            plan.note_described(payee.clone().map(Box::new));
        }
        let desk = plan.exchange.as_ref().map_or(firm, |it| &it.desk);
        plan.is_compact =
            partners.is_up_to_date(firm).await? && partners.is_up_to_date(desk).await?;
        let (order, told) = (&mut placement.order, plan.announcement.particulars(payee));
        let own_payee = placement.credit.as_ref().map(|it| it.customer.key());
        plan.details = self
            .books
            .keep_of_both(
                order.payer.key(),
                own_payee,
                plan.announcement.salt,
                told.encode(),
                as_of,
                plan.is_compact.then_some(order.key.id),
            )
            .await?;
        order.details = Some(plan.details);
        let expires_ms = plan.quote().map_or(u64::MAX, |it| it.expires_ms);
        // The client never saw that quote, so its expiry must not use up the key.
        if remittance.quote.is_none() && expires_ms < now_ms() + self.least_quote_life_ms() {
            return Err(ErrorCode::PartnerUnavailable
                .because("the partners took too long to agree it; send the same request again"));
        }
        placement.terms = (plan.path).terms(self.books.firm(), me, Some(plan.binding), expires_ms);
        placement.binding = (plan.is_compact).then(|| bound_to(self.books.firm(), plan.binding));
        Ok(plan)
    }

    async fn announce(
        &self,
        remittance: &Remittance,
        sender: Customer,
        key: &Key,
        may_have_waited: bool,
    ) -> Reply<Announcement> {
        let request = &remittance.request;
        let is_refund = matches!(remittance.to, Destination::Refund { .. });
        let pseudonym = self.books.keys().pseudonym(&request.firm, &sender.id);
        let given = request
            .originator
            .clone()
            .map(|it| it.with_account(&pseudonym));
        let originator = match given {
            None => Person::of_customer(&pseudonym, sender.known_name()?),
            given => given,
        };
        // Both firms have the record of the remittance that a refund returns.
        if originator.is_none() && !is_refund && sender.name.is_some() {
            return Err(ErrorCode::BadRequest.because("IVMS101 has room for 100 characters of a name, and the sender's is longer; give an originator"));
        }
        let mut details = request.details.clone();
        if !details.contains_key("sender_phone")
            && let Some(phone) = sender.known_phone()?
        {
            details.insert("sender_phone".into(), phone.into());
        }
        self.name_owner(key.text.as_str(), &mut details).await?;
        check_details(&details)?;
        self.add_reference(request, &mut details).await?;
        let held_ms =
            match may_have_waited && is_phone(&request.to) && request.payee_token.is_none() {
                true => self.books.held_since_ms(key).await?,
                false => None,
            };
        Ok(Announcement {
            salt: Hash(rand::random()),
            id: key.id.0,
            payee: request.to.clone(),
            payee_token: request.payee_token.clone(),
            held_ms,
            is_refund,
            is_request: request.pays_request.is_some(),
            sender: Some(pseudonym),
            is_payout: key.payout_row().is_some(),
            originator,
            beneficiary: request
                .beneficiary
                .clone()
                .map(|it| it.with_account(&request.to)),
            details,
        })
    }

    /// Only the books that have a payment request have its reference, and the payer's statement needs it too.
    async fn add_reference(&self, request: &RemittanceRequest, details: &mut Details) -> Reply<()> {
        let firm = request.firm.as_str();
        let is_wanted = !details.contains_key(REFERENCE);
        let Some(id) = request.pays_request.filter(|_| is_wanted) else {
            return Ok(());
        };
        let scanned = match firm == self.books.firm() {
            true => self.books.scan(id).await,
            false => unless_silent(firm, self.counterparts(firm)?.partners.scan(firm, id)).await,
        };
        let reference = match scanned {
            Ok(scanned) => scanned.reference,
            Err(error) if error.retry => return Err(error),
            // Only the answer to the offer can refuse the payment.
            Err(_) => None,
        };
        details.extend(reference.map(|it| (REFERENCE.into(), it)));
        if check_details(details).is_err() {
            details.remove(REFERENCE);
        }
        Ok(())
    }

    /// What the payee gets, the desk's fee, and the exchange, if it takes one.
    async fn price(
        &self,
        remittance: &Remittance,
        needs_quote: bool,
        present: &Present<'_>,
    ) -> Reply<(Money, u64, Option<Exchange>)> {
        let Remittance {
            price, payee_asset, ..
        } = *remittance;
        let by_quote = |quote: DeskQuote, is_chosen| {
            let (received, fee, desk) = (quote.received, quote.fee, quote.desk.clone());
            Ok((
                received,
                fee,
                Some(Exchange {
                    desk,
                    quote: Some(quote),
                    is_chosen,
                }),
            ))
        };
        if let Some(quote) = &remittance.quote {
            // The writer goes by the last ledger, which on an idle network is seconds old.
            if quote.expires_ms <= now_ms() {
                return Err(Reason::QuoteExpired.into());
            }
            return by_quote(quote.clone(), true);
        } else if payee_asset == price.asset {
            return Ok((price, 0, None));
        }
        let desk = self.desk(remittance.request.desk.as_deref())?;
        let (counterparts, wanted) = (
            self.counterparts(desk)?,
            Wanted::ToPay { price, payee_asset },
        );
        let is_own = desk == self.books.firm();
        let known = match is_own {
            true => counterparts.desk.price(wanted).await.ok().map(|it| it.0),
            false => counterparts.prices.tariff(desk, price.asset, payee_asset),
        };
        if !needs_quote
            && let Some(tariff) = known
            && let Some((_, received)) = wanted.amounts(tariff, self.books.assets())
            && received.units >= remittance.min_received
        {
            return Ok((
                received,
                tariff.fee,
                Some(Exchange {
                    desk: desk.into(),
                    quote: None,
                    is_chosen: false,
                }),
            ));
        }
        let quote = match is_own {
            true => counterparts.desk.quote(desk, wanted, present).await,
            false => unless_silent(desk, counterparts.partners.quote(desk, wanted)).await,
        };
        by_quote(quote?, false)
    }

    /// If the firm is the desk or the payee's, those parts go in the same record as the order. Returns who its payee is.
    async fn play_own_parts(
        &self,
        plan: &mut Plan,
        placement: &mut Placement,
        present: &Present<'_>,
        as_of: u64,
    ) -> Reply<Option<Person>> {
        // Its reference follows from its append, so the screening service gets another.
        let (own, reference) = (self.books.firm(), Id(rand::random()));
        if plan.exchange.as_ref().is_some_and(|it| it.desk == own) {
            let desk = &self.counterparts(own)?.desk;
            let trade = desk.trade(own, &plan.path, plan.quote(), reference, 0)?;
            desk.screen(&trade, &plan.path, reference).await?;
            if plan.quote().is_none() {
                let priced = desk.check_price(&plan.path).await?;
                let priced = priced.filter(|it| it.deadline.is_none());
                (plan.premises).push(
                    priced
                        .ok_or_else(|| unrecorded(Decision::Overtaken))?
                        .premise,
                );
            }
            placement.trade = Some(trade);
        }
        if plan.firm != own {
            return Ok(None);
        }
        let payees = &self.counterparts(own)?.payees;
        let mut welcome = payees
            .welcome(own, &plan.announcement, &plan.path, reference, present)
            .await?;
        payees.record(own, &mut welcome.disclosure, None).await?;
        plan.premises.extend(welcome.premise);
        let kept = self.books.keep_of_both(
            welcome.credit.customer.key(),
            Some(placement.order.payer.key()),
            Hash(rand::random()),
            welcome.particulars.encode(),
            as_of,
            Some(placement.order.key.id),
        );
        welcome.credit.details = Some(kept.await?);
        if is_phone(&plan.announcement.payee) {
            let phone = id_or_phone(&plan.announcement.payee)?;
            placement
                .named
                .push((phone, welcome.credit.holder().cloned()));
        }
        placement.settle_by_ms = welcome.settle_by_ms;
        placement.credit = Some(welcome.credit);
        Ok(welcome.described)
    }
}

/// It waits long enough for one of the firm's gateways to hang, and for its twin to answer promptly.
async fn unless_silent<T>(firm: &str, answer: impl Future<Output = Reply<T>>) -> Reply<T> {
    let answer = timeout(SILENCE + Duration::from_secs(1), answer).await;
    answer.map_err(|_| unavailable(firm, "it did not answer in time"))?
}
