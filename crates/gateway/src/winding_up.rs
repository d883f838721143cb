//! Paying a failed firm's customers out. It takes the seeds, and neither the firm's database nor its nodes.
//!
//! Each payment is an ordinary order for all of a balance that is under no review. So a second run finds nothing to pay twice, and the rules in force hold.

use std::time::Duration;

use futures_util::{Stream, StreamExt, future, stream};

use trellis_books::{Credential, Text};

use crate::books::HoldFilter;
use crate::config::{Config, Scope};
use crate::error::{ApiError, ErrorCode, Reply, SetupError};
use crate::model::{HoldStatus, IntentKind, Payment, PaymentRequest};
use crate::operator::Operator;
use crate::orders::Orders;
use crate::unscreened;

const CUSTOMERS_AT_ONCE: usize = 2_000;
/// For each customer.
const HOLDS_AT_ONCE: usize = 16;
const WAIT: Duration = Duration::from_secs(60);

pub struct WindingUp<'a> {
    operator: &'a Operator,
    orders: Orders,
    token: Credential,
    key_prefix: String,
}

/// A customer's id, and the address that is to get its money.
pub struct Claimant {
    pub id: String,
    pub address: String,
}

pub struct PaidOut<'a> {
    pub claimant: &'a Claimant,
    pub amount: String,
    pub asset: String,
    pub outcome: Result<Payment, ApiError>,
    /// The ids of the holds that were voided for it.
    pub voided: Vec<String>,
}

impl<'a> WindingUp<'a> {
    /// Puts the file's tokens and rules in force, as a gateway's start does.
    pub async fn begin(
        operator: &'a Operator,
        config: &Config,
        token: &str,
    ) -> Result<WindingUp<'a>, SetupError> {
        let mut tokens = config.tokens.iter();
        let may_pay = tokens.any(|it| it.name == token && it.scopes.contains(&Scope::Pay));
        let Some(name) = Text::new(token).ok().filter(|_| may_pay) else {
            let why = format!("it has no token called {token} with the scope `pay`");
            return Err(SetupError::file(&config.path, why));
        };
        let engine = &operator.engine;
        engine.policy.record_file(&engine.intake).await?;
        let key_prefix = engine
            .books
            .look(|rows| rows.tables.key_prefix().to_string());
        let orders = Orders::new(engine.books.clone(), engine.intake.clone(), None);
        (unscreened::hold(&engine.books, &orders).await).map_err(|_| SetupError::NotCaughtUp)?;
        Ok(WindingUp {
            key_prefix: key_prefix.await.map_err(|_| SetupError::NotCaughtUp)?,
            orders,
            operator,
            token: Scope::Pay.held_by(&name),
        })
    }

    /// The place of the first claimant that cannot be paid, and why.
    pub async fn find_mistake(&self, claimants: &[Claimant]) -> Option<(usize, ApiError)> {
        let checks = stream::iter(claimants).map(|it| self.check(it));
        let checked: Vec<_> = checks.buffered(CUSTOMERS_AT_ONCE).collect().await;
        (checked.into_iter().enumerate()).find_map(|(place, it)| Some((place, it.err()?)))
    }

    async fn check(&self, Claimant { id, address }: &Claimant) -> Reply<()> {
        let books = &self.operator.engine.books;
        crate::model::check_id(id)?;
        let key = trellis_ledger::PublicKey::from_payees_address(address);
        let key = key.map_err(|error| ErrorCode::BadRequest.because(error))?;
        let is_ours = books.look(move |rows| rows.tables.addresses.get(&key).is_some());
        if is_ours.await? || key == books.address() {
            return Err(ErrorCode::BadRequest.because("that address is one of this firm's own"));
        }
        let unknown = || ErrorCode::UnknownCustomer.because(format!("there is no customer {id}"));
        books.customer(id).await?.map(drop).ok_or_else(unknown)
    }

    /// In the claimants' order.
    pub fn pay(
        &'a self,
        claimants: &'a [Claimant],
    ) -> impl Stream<Item = Reply<Vec<PaidOut<'a>>>> + 'a {
        let payments = stream::iter(claimants).map(|it| self.pay_one(it));
        payments.buffered(CUSTOMERS_AT_ONCE)
    }

    async fn pay_one(&self, claimant: &'a Claimant) -> Reply<Vec<PaidOut<'a>>> {
        let mut paid = Vec::new();
        for balance in self.operator.office.balances(&claimant.id).await? {
            let (assets, asset) = (self.operator.engine.books.assets(), &balance.asset);
            let locked = assets.parse_or_zero(&balance.under_review, asset)?;
            // A balance is negative only after an alarm.
            let whole = assets
                .parse(&balance.amount, asset)
                .map_or(0, |it| it.units);
            let part = |units: u64, (outcome, voided)| PaidOut {
                claimant,
                amount: assets.format(locked.asset, units),
                asset: asset.clone(),
                outcome,
                voided,
            };
            if let free @ 1.. = whole.saturating_sub(locked.units) {
                let request = PaymentRequest {
                    from: claimant.id.clone(),
                    to: claimant.address.clone(),
                    amount: assets.format(locked.asset, free),
                    asset: asset.clone(),
                    ..PaymentRequest::default()
                };
                paid.push(part(free, self.pay_despite_holds(&request).await?));
            }
            if locked.units > 0 {
                let held = ErrorCode::Held.because("it is under review, or was refused");
                paid.push(part(locked.units, (Err(held), Vec::new())));
            }
        }
        Ok(paid)
    }

    /// With the holds that it has voided.
    async fn pay_despite_holds(
        &self,
        request: &PaymentRequest,
    ) -> Reply<(Reply<Payment>, Vec<String>)> {
        match self.order(request).await {
            Err(error) if error.code == ErrorCode::InsufficientFunds => {
                let voided = self.void_holds(&request.from, &request.asset).await?;
                Ok((self.order(request).await, voided))
            }
            outcome => Ok((outcome, Vec::new())),
        }
    }

    async fn order(&self, request: &PaymentRequest) -> Reply<Payment> {
        let key = format!("{}wind-up-{:032x}", self.key_prefix, rand::random::<u128>());
        self.orders.pay(&self.token, &key, request, WAIT).await
    }

    /// Money on hold is still its payer's, and no back end is left to capture it. Returns their ids.
    async fn void_holds(&self, payer: &str, asset: &str) -> Reply<Vec<String>> {
        let (mut voided, mut cursor) = (Vec::new(), None::<String>);
        let open = HoldFilter {
            from: Some(payer.into()),
            status: Some(HoldStatus::Open),
            ..HoldFilter::default()
        };
        loop {
            let page = self
                .operator
                .engine
                .books
                .search_holds(&open, cursor.as_deref(), HOLDS_AT_ONCE)
                .await?;
            let holds = Vec::from_iter(page.holds.into_iter().filter(|it| it.asset == asset));
            let voids = holds.iter().map(|it| {
                self.orders
                    .end_intent(&self.token, IntentKind::Hold, &it.id)
            });
            future::try_join_all(voids).await?;
            voided.extend(holds.into_iter().map(|it| it.id));
            cursor = page.next;
            if cursor.is_none() {
                return Ok(voided);
            }
        }
    }

    /// What all customers together are still owed, as `12.50 USD`.
    pub async fn still_owed(&self) -> Reply<Vec<String>> {
        let books = &self.operator.engine.books;
        let owed = books.look(|rows| {
            // After a theft, `_suspense` owes what is gone, and the total would hide as much of the customers' claims.
            let owed = rows.head.totals.iter().map(|(&asset, it)| {
                (
                    asset,
                    it.balances - rows.tables.balance(&Text::suspense(), asset).amount.min(0),
                )
            });
            Vec::from_iter(owed.filter(|(_, amount)| *amount != 0))
        });
        let (owed, assets) = (owed.await?.into_iter(), books.assets());
        let amounts = owed.map(|(id, amount)| [assets.format(id, amount), assets.code(id)]);
        Ok(amounts.map(|it| it.join(" ")).collect())
    }
}
