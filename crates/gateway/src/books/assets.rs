//! The network's assets, to which the firms can add while gateways run.
//!
//! Each gateway keeps their names in memory. Another gateway on the same database may learn of one first, so a name or a
//! number that memory lacks is looked for in the database before it counts as unknown.

use trellis_ledger::{AssetId, Rulebook};

use super::{Books, lock_for_posting, save_assets};
use crate::database::{Result, Session};
use crate::error::ApiError;
use crate::money::{AssetName, Assets};

impl Books {
    pub fn assets(&self) -> &Assets {
        &self.assets
    }

    /// For reading a request. If `read` fails, it is tried once more with all the assets that the database has.
    pub async fn with_assets<T>(
        &self,
        read: impl Fn(&Assets) -> std::result::Result<T, ApiError>,
    ) -> std::result::Result<T, ApiError> {
        if let Ok(found) = read(&self.assets) {
            return Ok(found);
        }
        self.reload_assets(&mut self.database.read().await?).await?;
        read(&self.assets)
    }

    /// For showing rows that have been read: makes sure that the assets which they refer to can be named.
    pub(super) async fn load_names(
        &self,
        session: &mut Session,
        assets: Vec<AssetId>,
    ) -> Result<()> {
        if assets.into_iter().all(|asset| self.assets.has(asset)) {
            return Ok(());
        }
        self.reload_assets(session).await
    }

    pub(super) async fn reload_assets(&self, session: &mut Session) -> Result<()> {
        let all = session
            .query("SELECT * FROM assets ORDER BY asset", vec![])
            .await?;
        self.assets.extend_to(all);
        Ok(())
    }

    /// Takes in the new assets, the least amounts and `ledger_ms` of a rulebook that was proved for `ledger` or a later one.
    pub async fn learn_rulebook(&self, rulebook: &Rulebook, ledger: u64) -> Result<()> {
        let mut session = self.database.transaction().await?;
        lock_for_posting(&mut session).await?;
        save_assets(&mut session, rulebook, ledger).await?;
        // As with the assets, a gateway that is behind must not undo what another has learned.
        let sql = "UPDATE progress SET ledger_ms = $1 WHERE NOT EXISTS (SELECT 1 FROM assets WHERE as_of > $2)";
        let ledger_ms = rulebook.charter.ledger_ms.min(i64::MAX.unsigned_abs());
        session
            .execute(sql, vec![ledger_ms.into(), ledger.into()])
            .await?;
        session.commit().await?;
        self.assets.extend_to(AssetName::all_of(rulebook));
        Ok(())
    }
}
