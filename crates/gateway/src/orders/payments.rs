//! The orders that need no partner: payments within the firm and to wallets, and an issuer's freezes.

use std::time::Duration;

use trellis_books::records::{Destination, Reason};
use trellis_books::{Credential, Freezing, Money, Placement, Premise, Text};
use trellis_ledger::accounts::{Move, Payee, Terms};
use trellis_ledger::{AssetId, MAX_REFERENCE_BYTES, PublicKey, SecretKey};

use super::Orders;
use super::ordering::{Named, Ordering};
use crate::books::payee_in;
use crate::error::{ErrorCode, Reply};
use crate::model::{
    FreezeRequest, Particulars, Payment, PaymentKind, PaymentRequest, id_or_phone, is_address,
    is_phone, party_of,
};

/// Whom a request names.
enum Whom {
    /// By an id or a phone number. An address of a customer's stands for its id, so that money for it stays in the account.
    Customer(Text),
    Outside(PublicKey),
}

impl Orders {
    pub async fn pay(
        &self,
        token: &Credential,
        key: &str,
        request: &PaymentRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let from = match request.from == Text::suspense().as_str() {
            true => Text::suspense(),
            false => id_or_phone(&request.from)?,
        };
        let reference = read_reference(&request.reference)?;
        let paid = self.read_money(&request.amount, &request.asset).await?;
        let mut it = self.begin(token, key, PaymentKind::Payment, request, wait)?;
        it.pay_from(request.from_account.as_deref(), request.deadline_ms)?;
        let mut placement = match self
            .party(&request.to, PublicKey::from_payees_address)
            .await?
        {
            Whom::Outside(address) if address == self.books.address() => {
                return Err(ErrorCode::BadRequest
                    .because("that is the address of the firm's own account; name a customer"));
            }
            Whom::Outside(_) if request.to_account.is_some() => {
                return Err(ErrorCode::BadRequest.because("with to_account, `to` must be the pool"));
            }
            Whom::Outside(wallet) => {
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
            Whom::Customer(customer) => {
                let Named {
                    ids: [payer, payee],
                    phones,
                } = self.resolve([from, customer]).await?;
                let payee = party_of(payee, request.to_account.as_deref())?;
                Placement {
                    named: phones,
                    ..it.placement(payer, paid, Destination::Customer(payee))
                }
            }
        };
        placement.order.reference = reference;
        self.make(&it, placement, &request.to).await
    }

    pub(super) async fn read_money(&self, amount: &str, asset: &str) -> Reply<Money> {
        let read = self.books.with_assets(|assets| assets.parse(amount, asset));
        Ok(read.await?.into())
    }

    /// That `amount` in the asset of `whole`, or else all of that.
    pub(super) fn read_part(&self, amount: Option<&str>, whole: Money) -> Reply<Money> {
        let assets = self.books.assets();
        amount.map_or(Ok(whole), |it| {
            Ok(assets.parse(it, &assets.code(whole.asset))?.into())
        })
    }

    async fn party<E: ToString>(
        &self,
        name: &str,
        read_address: fn(&str) -> Result<PublicKey, E>,
    ) -> Reply<Whom> {
        if !is_address(name) {
            return id_or_phone(name).map(Whom::Customer);
        }
        let address = read_address(name).map_err(|error| ErrorCode::BadRequest.because(error))?;
        let holder = self
            .books
            .look(move |rows| Some(rows.tables.addresses.get(&address)?.customer.clone()));
        Ok(holder.await?.map_or(Whom::Outside(address), Whom::Customer))
    }

    /// `to` is the payee as the request names it.
    async fn make(&self, it: &Ordering, mut placement: Placement, to: &str) -> Reply<Payment> {
        let order = &mut placement.order;
        if let Some(payee) = order.payee()
            && self
                .books
                .has_new_owner(&it.key, &payee.customer, to)
                .await?
        {
            let refused = self.refuse(it, Reason::NotAsReviewed.into()).await?;
            return self.answer(it, refused).await;
        }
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

    /// An order about a customer covers its address under each seed, however it is named.
    pub async fn freeze(
        &self,
        token: &Credential,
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
        // No append brings a change of issuer, and an address may just have become a customer's.
        (self.intake.await_the_present(&it.grounds, it.patience())).await?;
        let (mut owners, mut named) = (Vec::new(), Vec::new());
        match self.party(&request.owner, PublicKey::from_address).await? {
            Whom::Outside(address) => owners.push(address),
            Whom::Customer(name) => {
                let Some(customer) = self.books.customer(name.as_str()).await? else {
                    it.grounds.premises.push(match is_phone(name.as_str()) {
                        true => Premise::Holder {
                            phone: name,
                            customer: None,
                        },
                        false => Premise::NoCustomer(name),
                    });
                    let refused = self.refuse(&it, Reason::UnknownCustomer.into()).await?;
                    return self.answer(&it, refused).await;
                };
                owners.extend(
                    self.books
                        .seeds()
                        .all()
                        .iter()
                        .map(|keys| keys.customer(&customer.id).public()),
                );
                named.extend(
                    is_phone(name.as_str()).then_some((name, Some(id_or_phone(&customer.id)?))),
                );
            }
        }
        let (customer, issuer) = match self.issuer_of(asset).await {
            Ok(found) => found,
            Err(error) => return self.answer(&it, self.refuse(&it, error).await?).await,
        };
        if frozen && owners.contains(&issuer.public()) {
            return Err(ErrorCode::BadRequest.because("that is the issuer's own address"));
        }
        let owner = owners[owners.len() - 1];
        let placement = Placement {
            freeze: Some(Freezing { issuer, owners }),
            named,
            ..it.placement(
                customer,
                Money { asset, amount: 0 },
                Destination::Freeze { owner, frozen },
            )
        };
        self.make(&it, placement, &request.owner).await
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
        let holder = found.await?.ok_or(Reason::NotIssuer)?;
        let key = self
            .books
            .seeds()
            .key(holder.seed, holder.customer.as_str());
        let unread =
            || ErrorCode::TryLater.because("this gateway has not read the issuer's seed yet");
        Ok((holder.customer, key.ok_or_else(unread)?))
    }
}

pub(super) fn read_reference(reference: &Option<String>) -> Reply<Vec<u8>> {
    let bytes = reference.clone().unwrap_or_default().into_bytes();
    match bytes.len() <= MAX_REFERENCE_BYTES {
        true => Ok(bytes),
        false => Err(ErrorCode::BadRequest.because(format!(
            "a reference has at most {MAX_REFERENCE_BYTES} bytes"
        ))),
    }
}
