//! The network's trust map, rulebook and assets, which the firms can change while gateways run.
//!
//! Each gateway keeps them in memory. Another gateway on the same database may learn of an asset first, so a name or a
//! number that memory lacks is looked for in the database before it counts as unknown.

use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{AssetId, Rulebook};

use super::Books;
use super::memory::Trust;
use super::tables::{decode, encode};
use crate::database::{Result, Session};
use crate::error::ApiError;
use crate::money::{AssetName, Assets};

impl Books {
    pub fn roster(&self) -> Arc<Roster> {
        self.proven.roster.read().clone()
    }

    pub(crate) fn set_roster(&self, roster: Arc<Roster>) {
        *self.proven.roster.write() = roster;
    }

    pub fn rulebook(&self) -> Arc<Rulebook> {
        self.proven.rulebook.read().clone()
    }

    /// How long after the last posted ledger an append or a transfer expires: half of what the charter allows.
    pub fn lifetime_ms(&self) -> u64 {
        self.rulebook().charter.max_lifetime_ms / 2
    }

    pub fn assets(&self) -> &Assets {
        &self.proven.assets
    }

    /// For reading a request. If `read` fails, it is tried once more with all the assets that the database has.
    pub async fn with_assets<T>(
        &self,
        read: impl Fn(&Assets) -> std::result::Result<T, ApiError>,
    ) -> std::result::Result<T, ApiError> {
        if let Ok(found) = read(self.assets()) {
            return Ok(found);
        }
        self.reload_rulebook(&mut self.database.read().await?)
            .await?;
        read(self.assets())
    }

    /// For showing rows that have been read: makes sure that the assets which they refer to can be named.
    pub(crate) async fn load_names(
        &self,
        session: &mut Session,
        assets: Vec<AssetId>,
    ) -> Result<()> {
        if !assets.into_iter().all(|asset| self.assets().has(asset)) {
            self.reload_rulebook(session).await?;
        }
        Ok(())
    }

    /// Returns the trust map that is stored beside it.
    pub(super) async fn reload_rulebook(&self, session: &mut Session) -> Result<Trust> {
        let (trust, rulebook) = read_proven(session).await?;
        self.proven.set_rulebook(rulebook);
        Ok(trust)
    }

    /// Takes in a rulebook that was proved for `ledger` or a later one.
    pub(crate) async fn learn_rulebook(&self, rulebook: &Rulebook, ledger: u64) -> Result<()> {
        let mut session = self.database.transaction().await?;
        // A gateway that is behind must not undo what another has learned.
        let sql =
            "UPDATE network SET rulebook = $1, rulebook_ledger = $2 WHERE rulebook_ledger <= $2";
        let params = vec![encode(rulebook).as_str().into(), ledger.into()];
        session.execute(sql, params).await?;
        save_assets(&mut session, rulebook).await?;
        self.reload_rulebook(&mut session).await?;
        session.commit().await
    }
}

pub async fn read_proven(session: &mut Session) -> Result<(Trust, Rulebook)> {
    let sql = "SELECT trust, rulebook FROM network";
    let (trust, rulebook): (String, String) = session.one(sql, vec![]).await?;
    Ok((decode(&trust)?, decode(&rulebook)?))
}

pub async fn save_assets(session: &mut Session, rulebook: &Rulebook) -> Result<()> {
    let names = AssetName::all_of(rulebook);
    session
        .upsert("assets", &names, "ON CONFLICT DO NOTHING")
        .await
}
