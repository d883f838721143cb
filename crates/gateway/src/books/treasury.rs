//! Treasury orders and thresholds, as the API shows and lists them.

use serde::Deserialize;
use trellis_books::Id;
use trellis_books::records::{Setting, SettingName, Threshold, TreasuryKind, TreasuryOrder};
use utoipa::IntoParams;

use super::Books;
use super::former::NOT_REBUILDING;
use super::paging::Conditions;
use super::tables::{Stored, decode};
use crate::database::{Columns, Result};
use crate::error::{ApiError, Reply};
use crate::model::{self, Day, IntentKind, TreasuryOrderPage, TreasuryStatus, name_of, to_text};

/// An order must meet all that is given.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TreasuryFilter {
    pub kind: Option<model::TreasuryKind>,
    pub status: Option<TreasuryStatus>,
    /// The issuer, or at the issuer the firm.
    pub partner: Option<String>,
    /// The whole of it.
    pub bank_reference: Option<String>,
    /// The first day, in UTC, on which it may have been placed.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

impl Stored for TreasuryOrder {
    const TABLE: &str = "posted_treasury_orders";
    const CHANGING: &[&str] = &["status"];

    fn columns(&self, row: &mut Columns) {
        row.text("kind", name_of(self.kind))
            .text("status", name_of(TreasuryStatus::of(&self.state)))
            .text("partner", &self.partner)
            .text("bank_reference", hex::encode(self.bank_reference.as_str()))
            .integer("created_ms", self.created_ms);
    }
}

impl Books {
    pub async fn treasury_order(&self, id: Id) -> Reply<Option<TreasuryOrder>> {
        self.look(move |rows| rows.tables.treasury_orders.get(&id).cloned())
            .await
    }

    /// As far as they are saved.
    pub async fn open_treasury_orders(&self) -> Result<Vec<TreasuryOrder>> {
        let sql = &format!(
            "SELECT body FROM posted_treasury_orders WHERE status IN ('placed', 'paying', 'awaiting_issuer') AND {NOT_REBUILDING}"
        );
        let mut session = self.database.as_saved().read().await?;
        let bodies: Vec<(String,)> = session.query(sql, vec![]).await?;
        bodies.iter().map(|(body,)| decode(body)).collect()
    }

    pub async fn search_treasury_orders(
        &self,
        filter: &TreasuryFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<TreasuryOrderPage> {
        (filter.partner.iter()).try_for_each(|it| to_text("the partner", it).map(drop))?;
        let mut conditions = Conditions::default();
        conditions.add_any("kind = ?", filter.kind.map(name_of));
        conditions.add_any("status = ?", filter.status.map(name_of));
        conditions.add_any("partner = ?", filter.partner.clone());
        conditions.add_any(
            "bank_reference = ?",
            filter.bank_reference.as_ref().map(hex::encode),
        );
        conditions.add_days("created_ms", filter.first_day, filter.last_day)?;
        let (rows, next) = self
            .page_of(conditions, "created_ms", cursor, limit)
            .await?;
        let orders = rows.iter().map(|it| self.show_treasury_order(it)).collect();
        Ok(TreasuryOrderPage { orders, next })
    }

    pub fn show_treasury_order(&self, row: &TreasuryOrder) -> model::TreasuryOrder {
        let (own, partner, assets) = (self.firm().into(), row.partner.to_string(), self.assets());
        let (firm, issuer) = match row.key {
            Some(_) => (own, partner),
            None => (partner, own),
        };
        let request = row.link.filter(|_| row.kind == TreasuryKind::Funding);
        model::TreasuryOrder {
            id: format!("tre_{}", row.id),
            idempotency_key: row.key.as_ref().map(|it| it.text.to_string()),
            kind: row.kind.into(),
            status: TreasuryStatus::of(&row.state),
            firm,
            issuer,
            customer: row.customer.to_string(),
            amount: assets.format(row.money.asset, row.money.amount),
            asset: assets.code(row.money.asset),
            bank_reference: row.bank_reference.to_string(),
            issuer_note: row.remark.as_ref().map(|it| it.to_string()),
            problem: row.problem.map(|it| ApiError::from(it).code),
            payment: row.payment.map(|it| format!("pay_{it}")),
            payment_request: request.map(|it| IntentKind::Request.id(it)),
            created_ms: row.created_ms,
        }
    }

    /// The books' last ledger, and each threshold with its balance then.
    pub async fn thresholds(&self) -> Reply<(u64, Vec<(Threshold, i128)>)> {
        let found = self.look(|rows| {
            let setting = rows.tables.settings.get(&SettingName::Thresholds);
            let thresholds = match setting.map(|it| &it.setting) {
                Some(Setting::Thresholds(it)) => it.clone(),
                _ => Vec::new(),
            };
            let with_balance = thresholds.into_iter().map(|it| {
                let balance = rows.tables.balance(&it.customer, it.below.asset).amount;
                (it, balance)
            });
            (rows.head.last.sequence, with_balance.collect())
        });
        found.await
    }

    pub async fn show_thresholds(&self) -> Reply<Vec<model::Threshold>> {
        let (_, all) = self.thresholds().await?;
        Ok(Vec::from_iter(
            all.iter()
                .map(|(it, balance)| self.show_threshold(it, *balance)),
        ))
    }

    pub fn show_threshold(&self, threshold: &Threshold, balance: i128) -> model::Threshold {
        let (below, assets) = (threshold.below, self.assets());
        model::Threshold {
            customer: threshold.customer.to_string(),
            asset: assets.code(below.asset),
            below: assets.format(below.asset, below.amount),
            balance: assets.format(below.asset, balance),
            low: balance < below.amount.into(),
        }
    }
}
