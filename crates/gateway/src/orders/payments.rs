//! The orders that need no partner: payments within the firm and to wallets, and an issuer's freezes.

use std::time::Duration;

use trellis_books::records::Destination;
use trellis_books::{Freezing, Money, Placement, Text};
use trellis_ledger::accounts::{Move, Payee, Terms};
use trellis_ledger::{AssetId, MAX_REFERENCE_BYTES, PublicKey, SecretKey};

use super::Orders;
use super::ordering::{Named, Ordering};
use crate::books::payee_in;
use crate::error::{ErrorCode, Reply};
use crate::model::{
    FreezeRequest, Particulars, Payment, PaymentKind, PaymentRequest, id_or_phone, is_address,
};

impl Orders {
    pub async fn pay(
        &self,
        token: &str,
        key: &str,
        request: &PaymentRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let from = match request.from == Text::suspense().as_str() {
            true => Text::suspense(),
            false => id_or_phone(&request.from)?,
        };
        let reference = request.reference.clone().unwrap_or_default().into_bytes();
        if reference.len() > MAX_REFERENCE_BYTES {
            return Err(ErrorCode::BadRequest.because(format!(
                "a reference has at most {MAX_REFERENCE_BYTES} bytes"
            )));
        }
        let paid = self
            .books
            .with_assets(|assets| assets.parse(&request.amount, &request.asset));
        let paid = Money::from(paid.await?);
        let mut it = self.begin(token, key, PaymentKind::Payment, request, wait)?;
        let mut placement = match self.destination(&request.to).await? {
            Err(wallet) => {
                let Named {
                    ids: [payer],
                    phones,
                } = self.resolve([from]).await?;
                let (from, to, Money { asset, amount }) =
                    (self.books.address(), Payee::Address(wallet), paid);
                let terms = Terms {
                    moves: vec![Move {
                        from,
                        to,
                        asset,
                        amount,
                    }],
                    expiry_ms: u64::MAX,
                    reference: reference.clone(),
                };
                Placement {
                    terms: Some(terms),
                    named: phones,
                    ..it.placement(payer, paid, Destination::Address(wallet))
                }
            }
            Ok(customer) => {
                let Named {
                    ids: [payer, payee],
                    phones,
                } = self.resolve([from, customer]).await?;
                Placement {
                    named: phones,
                    ..it.placement(payer, paid, Destination::Customer(payee))
                }
            }
        };
        placement.order.reference = reference;
        self.make(&it, placement, &request.to).await
    }

    /// A customer's id or phone number, or else a wallet's address. Money for a customer's own address stays in the account.
    async fn destination(&self, to: &str) -> Reply<Result<Text, PublicKey>> {
        if !is_address(to) {
            return id_or_phone(to).map(Ok);
        }
        let address = PublicKey::from_payees_address(to)
            .map_err(|error| ErrorCode::BadRequest.because(error))?;
        if address == self.books.address() {
            return Err(ErrorCode::BadRequest
                .because("that is the address of the firm's own account; name a customer"));
        }
        Ok(self.holder_of(address).await?.ok_or(address))
    }

    async fn holder_of(&self, address: PublicKey) -> Reply<Option<Text>> {
        self.books
            .look(move |rows| Some(rows.tables.addresses.get(&address)?.customer.clone()))
            .await
    }

    /// `to` is the payee as the request names it.
    async fn make(&self, it: &Ordering, mut placement: Placement, to: &str) -> Reply<Payment> {
        let order = &mut placement.order;
        if payee_in(&order.to).as_deref() != Some(to) {
            let told = Particulars {
                to: Some(to.into()),
                ..Particulars::default()
            };
            let whose = order.payee().unwrap_or(&order.payer);
            order.details = Some(self.keep_of_request(it, whose, &told).await?);
        }
        self.answer(it, self.place(it, placement, None).await?)
            .await
    }

    pub async fn freeze(
        &self,
        token: &str,
        key: &str,
        request: &FreezeRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let frozen = request.frozen;
        let kind = if frozen {
            PaymentKind::Freeze
        } else {
            PaymentKind::Thaw
        };
        let mut it = self.begin(token, key, kind, request, wait)?;
        let asset = self
            .books
            .with_assets(|assets| assets.id(&request.asset))
            .await?;
        if let Some(answered) = self.books.settled(it.key.id, it.deadline).await? {
            return self.answer(&it, answered).await;
        }
        let found = async {
            Ok((
                self.addresses_of(&request.owner).await?,
                self.issuer_of(asset).await?,
            ))
        };
        let (owners, (customer, issuer)) = match found.await {
            Ok(found) => found,
            Err(error) => return self.refuse(&it, error).await,
        };
        if frozen && owners.contains(&issuer.public()) {
            return Err(ErrorCode::BadRequest.because("that is the issuer's own address"));
        }
        let owner = owners[owners.len() - 1];
        let placement = Placement {
            freeze: Some(Freezing { issuer, owners }),
            ..it.placement(
                customer,
                Money { asset, amount: 0 },
                Destination::Freeze { owner, frozen },
            )
        };
        self.make(&it, placement, &request.owner).await
    }

    /// A customer has one under each seed, however it is named.
    async fn addresses_of(&self, name: &str) -> Reply<Vec<PublicKey>> {
        let customer = if is_address(name) {
            let key = PublicKey::from_address(name)
                .map_err(|error| ErrorCode::BadRequest.because(error))?;
            match self.holder_of(key).await? {
                Some(holder) => holder.to_string(),
                None => return Ok(vec![key]),
            }
        } else {
            let unknown =
                || ErrorCode::UnknownCustomer.because(format!("there is no customer {name}"));
            self.books.customer(name).await?.ok_or_else(unknown)?.id
        };
        Ok(self
            .books
            .seeds()
            .all()
            .iter()
            .map(|keys| keys.customer(&customer).public())
            .collect())
    }

    /// A customer whose key can freeze the asset by itself.
    async fn issuer_of(&self, asset: AssetId) -> Reply<(Text, SecretKey)> {
        let rulebook = self.books.rulebook();
        let rules = rulebook
            .asset(asset)
            .filter(|it| it.freezable && it.issuer.need == 1);
        let keys = rules.map(|it| it.issuer.keys.clone()).unwrap_or_default();
        let found = self.books.look(move |rows| {
            keys.iter()
                .find_map(|key| rows.tables.addresses.get(key).cloned())
        });
        let holder = found
            .await?
            .ok_or(trellis_books::records::Reason::NotIssuer)?;
        let key = self
            .books
            .seeds()
            .key(holder.seed, holder.customer.as_str());
        let unread =
            || ErrorCode::TryLater.because("this gateway has not read the issuer's seed yet");
        Ok((holder.customer, key.ok_or_else(unread)?))
    }
}
