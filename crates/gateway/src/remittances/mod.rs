//! Remittances and refunds at the sender's firm, from the request to its answer.
//!
//! A remittance is never answered as `pending`. Until its partners have authorized it, it may be cancelled, and no webhook
//! would then end the wait of a back end that had been told so.

mod best_quote;
mod claims;
mod finding;
mod keeping;
mod offering;
mod owners;
mod planning;
mod polling;
mod prices;
mod qr_payments;
mod requests;
mod sending;
mod standing;

use std::sync::Arc;

pub use self::claims::Claims;
pub use self::keeping::keep_details;
pub use self::prices::KnownPrices;
use self::standing::Standing;
use crate::books::{Books, Described, Orphans};
use crate::config;
use crate::error::{ErrorCode, Reply};
use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::orders::Orders;
use crate::partner_api::{Desk, Payees};
use crate::partners::{AccountTag, Partners};
use crate::policy::InForce;

pub struct Remittances {
    books: Arc<Books>,
    orders: Arc<Orders>,
    intake: Intake,
    policy: InForce,
    counterparts: Option<Counterparts>,
    account: AccountTag,
    described: Described,
    orphans: Orphans,
    metrics: Arc<Metrics>,
}

/// Who plays the other parts of a remittance: partners, or the firm itself.
pub struct Counterparts {
    partners: Arc<Partners>,
    payees: Arc<Payees>,
    desk: Arc<Desk>,
    prices: Arc<KnownPrices>,
    claims: Arc<Claims>,
    standing: Standing,
    is_issuer: bool,
    default_desk: Option<String>,
}

impl Counterparts {
    pub async fn new(
        books: &Books,
        settings: &config::Remittances,
        partners: Arc<Partners>,
        payees: Arc<Payees>,
        desk: Arc<Desk>,
        prices: Arc<KnownPrices>,
        claims: Arc<Claims>,
    ) -> Counterparts {
        Counterparts {
            partners,
            payees,
            desk,
            prices,
            claims,
            standing: Standing::recall(books).await,
            is_issuer: settings.reserve_customer.is_some(),
            default_desk: settings.default_desk.clone(),
        }
    }
}

impl Remittances {
    pub fn new(
        books: &Arc<Books>,
        orders: Arc<Orders>,
        intake: Intake,
        policy: InForce,
        counterparts: Option<Counterparts>,
        metrics: Arc<Metrics>,
        gateway_name: String,
    ) -> Arc<Remittances> {
        Arc::new(Remittances {
            books: books.clone(),
            orders,
            intake,
            policy,
            counterparts,
            account: AccountTag::own(books),
            described: Described::new(books),
            orphans: Orphans::new(books, gateway_name),
            metrics,
        })
    }

    /// For asking `firm`, which must be a partner.
    pub async fn reach(&self, firm: &str) -> Reply<&Partners> {
        self.policy.settled().await?;
        Ok(&self.counterparts(firm)?.partners)
    }

    /// For dealing with `firm`.
    /// Whether `firm` last said that it does not deal with this gateway.
    pub fn is_turned_away_by(&self, firm: &str) -> bool {
        (self.counterparts.as_ref()).is_some_and(|it| it.partners.is_turned_away_by(firm))
    }

    fn counterparts(&self, firm: &str) -> Reply<&Counterparts> {
        self.policy.link_to(firm, self.counterparts.as_ref())
    }

    pub fn desk<'a>(&'a self, named: Option<&'a str>) -> Reply<&'a str> {
        let unknown = || ErrorCode::UnknownFirm.because("this gateway has no partners");
        let desk = named.or(self
            .counterparts
            .as_ref()
            .ok_or_else(unknown)?
            .default_desk
            .as_deref());
        desk.ok_or_else(|| {
            ErrorCode::NoQuote.because("name a desk; this gateway has no default_desk")
        })
    }
}
