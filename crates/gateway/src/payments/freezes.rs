//! Freezing and thawing, for a firm that is an asset's issuer.

use std::time::Duration;

use tokio::time::Instant;
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Freeze, PublicKey};

use super::{PATIENCE, Payments, Reply};
use crate::books::{Claim, Freezing, Order};
use crate::error::ErrorCode;
use crate::model::{FreezeRequest, Payment, PaymentKind, check_id_or_phone, is_address};

impl Payments {
    pub async fn freeze(
        &self,
        token: &str,
        key: &str,
        request: &FreezeRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let (deadline, postings) = (Instant::now() + wait, self.feed.subscribe());
        let kind = if request.frozen {
            PaymentKind::Freeze
        } else {
            PaymentKind::Thaw
        };
        let claim = self.claim(token, key, kind, request)?;
        let asset = self
            .books
            .with_assets(|assets| assets.id(&request.asset))
            .await?;
        let order = match self.freezing(claim.clone(), asset, request).await {
            Ok(freezing) => Order::Freeze(freezing),
            Err(error) if error.retry || error.code == ErrorCode::BadRequest => return Err(error),
            Err(error) => Order::Refuse(claim, error),
        };
        let decision = self.intake.decide(order, PATIENCE).await?;
        self.answer(decision, postings, deadline).await
    }

    async fn freezing(
        &self,
        claim: Claim,
        asset: AssetId,
        request: &FreezeRequest,
    ) -> Reply<Freezing> {
        let (customer, owners) = self.addresses_of(&request.owner).await?;
        let issuer = self.books.issuer_of(asset).await?.ok_or_else(|| {
            ErrorCode::NotIssuer
                .because("the asset is not freezable, or no customer's key is enough to freeze it")
        })?;
        if customer.as_ref() == Some(&issuer.id) {
            return Err(ErrorCode::BadRequest
                .because("an issuer that froze itself would have no output to spend on the thaw"));
        }
        let freeze = |owner| Freeze {
            asset,
            owner,
            frozen: request.frozen,
        };
        Ok(Freezing {
            claim,
            issuer,
            asset,
            owner: request.owner.clone(),
            freezes: owners.into_iter().map(freeze).collect(),
        })
    }

    /// A customer has one under each seed, however it is named.
    async fn addresses_of(&self, name: &str) -> Reply<(Option<String>, Vec<PublicKey>)> {
        let customer = if is_address(name) {
            let key = PublicKey::from_address(name)
                .map_err(|error| ErrorCode::BadRequest.because(error))?;
            match self.books.holder_of(Address(key)).await? {
                Some(holder) => holder.id,
                None => return Ok((None, vec![key])),
            }
        } else {
            check_id_or_phone(name)?;
            let unknown =
                || ErrorCode::UnknownCustomer.because(format!("there is no customer {name}"));
            self.books.customer(name).await?.ok_or_else(unknown)?.id
        };
        if self.books.unread_seed().await?.is_some() {
            return Err(
                ErrorCode::TryLater.because("this gateway has not read the newest seed yet")
            );
        }
        let addresses = self.books.seeds().addresses(&customer);
        Ok((Some(customer), addresses))
    }
}
