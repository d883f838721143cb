//! Taking in the fundings and redemptions that partners order from an issuer.

use std::sync::Arc;

use trellis_books::records::{TreasuryKind, TreasuryOrder, TreasuryState};
use trellis_books::{Id, Text};
use trellis_ledger::AssetId;

use crate::books::{Books, as_banks_print, issuers_order_id, redemption_id};
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ErrorCode, Reply, SetupError};
use crate::model::{TreasuryStatus, short_text, to_text};
use crate::orders::Orders;
use crate::partners::{TreasuryNotice, TreasuryReport};

/// Further orders of that partner's wait at their firm.
const OPEN_PER_PARTNER: usize = 100;
const FUNDINGS_PER_REFERENCE: u8 = 16;
const USED_REFERENCE: &str = "that bank reference has been used";

pub struct Issuer {
    pub(super) books: Arc<Books>,
    pub(super) orders: Arc<Orders>,
    reserve: Option<Text>,
    assets: Vec<String>,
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
            assets: settings.reserve_assets.clone(),
        })
    }

    pub fn reserve(&self) -> Reply<&Text> {
        (self.reserve.as_ref()).ok_or_else(|| {
            ErrorCode::Declined.because("it keeps no reserve, and so takes no treasury orders")
        })
    }

    /// Why it takes no order in `asset`. The ledger names only the keys that issue an asset, and no firm.
    pub(super) async fn objection_to(&self, asset: AssetId) -> Reply<Option<String>> {
        let (reserve, code) = (self.reserve()?, self.books.assets().code(asset));
        let issues = if self.assets.is_empty() {
            self.books.was_filled(reserve, asset).await?
        } else {
            self.assets.contains(&code)
        };
        Ok((!issues).then(|| format!("it does not issue {code}")))
    }

    /// Records the order, unless it is known.
    ///
    /// One transfer must not be paid for twice. So a redemption's id follows from its remittance, and a funding's from its bank
    /// reference, and from how many fundings with that have ended unpaid.
    pub async fn hear(&self, firm: &str, notice: &TreasuryNotice) -> Reply<TreasuryReport> {
        if TreasuryKind::Redemption == notice.kind.into() {
            let id = redemption_id(self.books.keys(), firm, Id(notice.link));
            return Ok(report_on(&self.find_or_take_in(id, firm, notice).await?));
        }
        let reference = as_banks_print(&notice.bank_reference);
        for earlier in 0..FUNDINGS_PER_REFERENCE {
            let id = issuers_order_id(self.books.keys(), &(0u8, firm, &reference, earlier));
            if self.books.treasury_order(id).await?.is_none() {
                // The ids of orders from earlier releases follow from the reference as it was written.
                let mut alike = self.books.fundings_of(firm, &notice.bank_reference).await?;
                alike.sort_by_key(|it| it.link != Some(Id(notice.link)));
                if let Some(answer) = alike.iter().find_map(|it| answer_beside(it, notice)) {
                    return answer;
                }
                let money = self.books.with_assets(|it| it.check(notice.money)).await?;
                if let Some(note) = self.objection_to(money.asset).await? {
                    return Ok(rejection(&note));
                }
            }
            let order = self.find_or_take_in(id, firm, notice).await?;
            if let Some(answer) = answer_beside(&order, notice) {
                return answer;
            }
        }
        Ok(rejection(USED_REFERENCE))
    }

    async fn find_or_take_in(
        &self,
        id: Id,
        firm: &str,
        notice: &TreasuryNotice,
    ) -> Reply<TreasuryOrder> {
        match self.books.treasury_order(id).await? {
            Some(order) => Ok(order),
            None => {
                (self.orders)
                    .record_step(self.take_in(id, firm, notice).await?, None)
                    .await
            }
        }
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
            TreasuryKind::Funding => notice.money.into(),
            TreasuryKind::Redemption => self.redeemed(firm, notice).await?,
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
}

/// The answer to a funding, if `order` has its bank reference and has not freed that.
fn answer_beside(order: &TreasuryOrder, notice: &TreasuryNotice) -> Option<Reply<TreasuryReport>> {
    use TreasuryState::*;
    Some(match order.state {
        _ if order.link == Some(Id(notice.link)) => Ok(report_on(order)),
        Rejected | Cancelled | Expired => return None,
        Completed | Failed => Ok(rejection(USED_REFERENCE)),
        Placed | Paying { .. } | AwaitingIssuer => {
            Err(ErrorCode::TryLater.because("another order with that bank reference is open"))
        }
    })
}

fn report_on(order: &TreasuryOrder) -> TreasuryReport {
    TreasuryReport {
        status: TreasuryStatus::of(&order.state),
        note: order.remark.as_ref().map(Text::to_string),
    }
}

fn rejection(note: &str) -> TreasuryReport {
    TreasuryReport {
        status: TreasuryStatus::Rejected,
        note: Some(note.into()),
    }
}
