//! What issuers' orders to freeze and thaw do to the books.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use trellis_ledger::{AssetId, PublicKey};

use super::{Applied, holders_of};
use crate::books::freezes::{knows_freezes, note_all_known};
use crate::books::{Books, Progress, lock_for_posting};
use crate::database::{Result, Session};
use crate::model::FreezeEvent;

impl Books {
    /// Whether the books have the freezes from before they began. Until then they decide nothing.
    pub async fn knows_freezes(&self) -> Result<bool> {
        knows_freezes(&mut self.database.read().await?).await
    }

    /// An asset is freezable from its beginning or never, so under the first rulebook only the genesis has a say.
    pub fn has_never_frozen(&self, progress: &Progress) -> bool {
        !self.genesis.assets.iter().any(|asset| asset.freezable)
            && progress.rulebook == self.genesis.rulebook().hash()
    }

    /// `lists` say who was frozen after some ledger that the books have posted. They have every order since then.
    pub async fn learn_freezes(
        &self,
        lists: &BTreeMap<AssetId, BTreeSet<PublicKey>>,
    ) -> Result<()> {
        let mut session = self.database.transaction().await?;
        lock_for_posting(&mut session).await?;
        if !knows_freezes(&mut session).await? {
            let sql = "INSERT INTO frozen (asset, address) SELECT asset, address FROM given
                WHERE (asset, address) NOT IN (SELECT asset, address FROM thawed) ON CONFLICT DO NOTHING";
            for (asset, owners) in lists {
                let row = |owner: &PublicKey| json!({ "asset": asset, "address": owner.address() });
                let rows = Vec::from_iter(owners.iter().map(row));
                session.execute_given("frozen", &rows, sql).await?;
            }
            note_all_known(&mut session).await?;
        }
        session.commit().await
    }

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
    let note = "INSERT INTO thawed (asset, address) SELECT asset, address FROM given
        WHERE (SELECT knows_freezes FROM progress) = 0 ON CONFLICT DO NOTHING";
    session.execute_given("frozen", &rows(false), note).await?;
    let thaw = "DELETE FROM frozen WHERE (asset, address) IN (SELECT asset, address FROM given)";
    session.execute_given("frozen", &rows(false), thaw).await
}
