//! One set of compliance rules for all of a firm's gateways.
//!
//! Each gateway reads `[compliance]` from its own file, and only when it starts. A twin that had not been restarted would
//! be a way around a new limit. So the gateway that starts last puts its rules in force, and one with other rules
//! neither decides an order nor enters a credit.

use serde_json::json;

use super::{Books, lock_for_posting};
use crate::clock::now_ms;
use crate::config::Compliance;
use crate::database::Result;

impl Books {
    pub async fn put_rules_in_force(&self, config: Option<&Compliance>) -> Result<()> {
        let rules = config.map(Compliance::common);
        let id = (self.keys).id("rules", "rules", json!(rules).to_string().as_bytes());
        let mut session = self.database.transaction().await?;
        lock_for_posting(&mut session).await?;
        self.lock_for_signing(&mut session, now_ms()).await?;
        let sql = "UPDATE progress SET rules = $1";
        session.execute(sql, vec![id.as_str().into()]).await?;
        session.commit().await?;
        self.rules.get_or_init(|| id);
        Ok(())
    }

    pub(super) fn has_other_rules(&self, in_force: Option<&String>) -> bool {
        (self.rules.get().zip(in_force)).is_some_and(|(own, in_force)| own != in_force)
    }
}
