//! What issuers' orders to freeze and thaw do to the books.

use std::collections::BTreeMap;

use serde_json::json;
use trellis_ledger::{AssetId, PublicKey};

use super::{Applied, holders_of};
use crate::books::Books;
use crate::database::{Result, Session};
use crate::model::FreezeEvent;

impl Books {
    pub(super) async fn post_freezes(
        &self,
        session: &mut Session,
        payments: &[&Applied],
    ) -> Result<()> {
        let orders = payments.iter().flat_map(|applied| {
            let freezes = applied.payment.view().freezes().into_iter();
            freezes
                .enumerate()
                .map(move |(place, order)| (applied, place, order))
        });
        let orders = Vec::from_iter(orders);
        let last = BTreeMap::from_iter(
            orders
                .iter()
                .map(|(.., it)| ((it.asset, it.owner), it.frozen)),
        );
        save_freezes(session, &last).await?;
        let holders = holders_of(session, last.keys().map(|(_, owner)| *owner).collect()).await?;
        let events = orders.iter().filter_map(|(applied, place, order)| {
            let holder = holders.get(&order.owner)?;
            let kind = if order.frozen {
                "address.frozen"
            } else {
                "address.thawed"
            };
            let data = FreezeEvent {
                customer: holder.id.clone(),
                address: holder.address,
                asset: self.assets.code(order.asset),
                ledger: applied.ledger,
                ledger_payment: applied.id,
            };
            self.event(
                kind,
                &format!("freeze {} {place}", applied.id),
                applied.close_time_ms,
                data,
            )
        });
        session
            .upsert("events", &Vec::from_iter(events), "ON CONFLICT DO NOTHING")
            .await
    }
}

/// `last` says, for each asset and owner, whether the last order about them froze.
pub(super) async fn save_freezes(
    session: &mut Session,
    last: &BTreeMap<(AssetId, PublicKey), bool>,
) -> Result<()> {
    let rows = |frozen: bool| {
        let chosen = last.iter().filter(|(_, is)| **is == frozen);
        Vec::from_iter(
            chosen.map(|((asset, owner), _)| json!({ "asset": asset, "address": owner.address() })),
        )
    };
    session
        .upsert("frozen", &rows(true), "ON CONFLICT DO NOTHING")
        .await?;
    let thaw = "DELETE FROM frozen WHERE (asset, address) IN (SELECT asset, address FROM given)";
    session.execute_given("frozen", &rows(false), thaw).await
}
