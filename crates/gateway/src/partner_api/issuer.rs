//! Taking in the fundings and redemptions that partners order from an issuer.

use std::sync::Arc;

use trellis_books::records::{
    Claim, ReviewState, Source, TreasuryKind, TreasuryOrder, TreasuryState,
};
use trellis_books::{Id, Money, Text};
use trellis_ledger::encode;

use crate::books::Books;
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ErrorCode, Reply, SetupError};
use crate::model::{TreasuryStatus, short_text, to_text};
use crate::orders::Orders;
use crate::partners::{TreasuryNotice, TreasuryReport};

/// Further orders of that partner's wait at their firm.
const OPEN_PER_PARTNER: usize = 100;
const FUNDINGS_PER_REFERENCE: u8 = 16;

pub struct Issuer {
    books: Arc<Books>,
    orders: Arc<Orders>,
    reserve: Option<Text>,
}

impl Issuer {
    pub fn new(
        settings: &Remittances,
        books: Arc<Books>,
        orders: Arc<Orders>,
    ) -> Result<Issuer, SetupError> {
        let reserve = settings
            .reserve_customer
            .as_deref()
            .map(Text::new)
            .transpose();
        let reserve =
            reserve.map_err(|error| SetupError::Config(format!("`reserve_customer`: {error}")))?;
        Ok(Issuer {
            books,
            orders,
            reserve,
        })
    }

    pub fn reserve(&self) -> Reply<&Text> {
        (self.reserve.as_ref()).ok_or_else(|| {
            ErrorCode::Declined.because("it keeps no reserve, and so takes no treasury orders")
        })
    }

    /// Records the order, unless it is known.
    ///
    /// One transfer must not be paid for twice. So a redemption's id follows from its remittance, and a funding's from its bank
    /// reference, and from how many fundings with that have ended unpaid.
    pub async fn hear(&self, firm: &str, notice: &TreasuryNotice) -> Reply<TreasuryReport> {
        for earlier in 0..FUNDINGS_PER_REFERENCE {
            let subject = match notice.kind.into() {
                TreasuryKind::Funding => encode(&(0u8, firm, &notice.bank_reference, earlier)),
                TreasuryKind::Redemption => encode(&(1u8, firm, notice.link)),
            };
            let id = Id::of(self.books.keys().tag("partner's treasury order", &subject));
            let order = match self.books.treasury_order(id).await? {
                Some(order) => order,
                None => {
                    self.orders
                        .record_step(self.take_in(id, firm, notice).await?, None)
                        .await?
                }
            };
            match order.state {
                _ if order.link == Some(Id(notice.link)) => {
                    return Ok(TreasuryReport {
                        status: TreasuryStatus::of(&order.state),
                        note: order.remark.map(|it| it.to_string()),
                    });
                }
                TreasuryState::Rejected | TreasuryState::Cancelled | TreasuryState::Expired => {}
                TreasuryState::Completed | TreasuryState::Failed => break,
                _ => {
                    return Err(ErrorCode::TryLater
                        .because("another order with that bank reference is open"));
                }
            }
        }
        Ok(TreasuryReport {
            status: TreasuryStatus::Rejected,
            note: Some("that bank reference has been used".into()),
        })
    }

    async fn take_in(&self, id: Id, firm: &str, notice: &TreasuryNotice) -> Reply<TreasuryOrder> {
        let (reserve, partner) = (self.reserve()?, to_text("the firm", firm)?);
        let open = self.books.open_treasury_orders().await?;
        let theirs = (open.iter()).filter(|it| it.key.is_none() && it.partner == partner);
        if theirs.count() >= OPEN_PER_PARTNER {
            return Err(ErrorCode::TryLater.because("too many of that firm's orders are open"));
        }
        let (kind, link) = (notice.kind.into(), Id(notice.link));
        let money = match kind {
            TreasuryKind::Funding => self
                .books
                .with_assets(|it| it.check(notice.money))
                .await?
                .into(),
            TreasuryKind::Redemption => {
                self.redeemed(link, partner.clone(), reserve.clone())
                    .await?
            }
        };
        Ok(TreasuryOrder {
            id,
            version: 0,
            kind,
            key: None,
            partner,
            customer: reserve.clone(),
            money,
            bank_reference: short_text("bank_reference", &notice.bank_reference)?,
            created_ms: now_ms(),
            state: TreasuryState::AwaitingIssuer,
            link: Some(link),
            payment: None,
            remark: None,
            problem: None,
        })
    }

    /// What the reserve has kept of that remittance from `firm`, once it may spend it.
    async fn redeemed(&self, reference: Id, firm: Text, reserve: Text) -> Reply<Money> {
        let kept = self.books.look(move |rows| {
            let received = rows.tables.received.get(&reference)?.clone();
            let review = (received.review.as_ref()).and_then(|it| rows.tables.reviews.get(it));
            let is_allowed = review.is_none_or(|it| it.state == ReviewState::Allowed);
            let (credit, amount) = (
                received.credit,
                rows.tables.left_of(Claim::RefundSent(reference)),
            );
            let is_plain =
                credit.request.is_none() && matches!(credit.source, Source::Remittance { .. });
            let counts = is_allowed
                && is_plain
                && amount > 0
                && credit.firm == firm
                && credit.customer == reserve;
            counts.then_some(Money {
                amount,
                ..credit.money
            })
        });
        (kept.await?).ok_or_else(|| {
            ErrorCode::TryLater.because("the reserve does not have that remittance to spend")
        })
    }
}
