//! What the gateway has learnt of its partners, and must still know after a restart.

use std::collections::HashMap;

use crate::books::Books;
use crate::database::Result;

/// A time for which a desk's quotes are passed over.
#[derive(Clone, Copy, Default)]
pub struct Penalty {
    pub length_ms: u64,
    pub until_ms: u64,
}

impl Books {
    /// The address of the account with which `firm` first dealt, if it has.
    pub async fn account_of(&self, firm: &str) -> Result<Option<String>> {
        let sql = "SELECT address FROM partner_accounts WHERE firm = $1";
        let mut session = self.database.as_saved().read().await?;
        let first: Option<(String,)> = session.first(sql, vec![firm.into()]).await?;
        Ok(first.map(|it| it.0))
    }

    /// The address of the account with which `firm` first dealt. That is `named`, if it has had none so far.
    pub async fn first_account_of(&self, firm: &str, named: &str) -> Result<String> {
        let sql = "INSERT INTO partner_accounts VALUES ($1, $2)
            ON CONFLICT (firm) DO UPDATE SET address = partner_accounts.address RETURNING address";
        let mut session = self.database.transaction().await?;
        let first: Option<(String,)> = session.first(sql, vec![firm.into(), named.into()]).await?;
        session.commit().await?;
        Ok(first.expect("it returns the row in both cases").0)
    }

    /// By desk.
    pub async fn penalties(&self) -> Result<HashMap<String, Penalty>> {
        let sql = "SELECT desk, length_ms, until_ms FROM desk_penalties";
        let mut session = self.database.even_if_behind().read().await?;
        let rows: Vec<(String, i64, i64)> = session.query(sql, vec![]).await?;
        let read = |(desk, length_ms, until_ms)| {
            let [length_ms, until_ms] = [length_ms, until_ms].map(i64::unsigned_abs);
            (
                desk,
                Penalty {
                    length_ms,
                    until_ms,
                },
            )
        };
        Ok(rows.into_iter().map(read).collect())
    }

    pub async fn keep_penalty(&self, desk: &str, penalty: Penalty) -> Result<()> {
        let sql = "INSERT INTO desk_penalties VALUES ($1, $2, $3)
            ON CONFLICT (desk) DO UPDATE SET length_ms = $2, until_ms = $3 WHERE desk_penalties.until_ms < $3";
        let params = vec![
            desk.into(),
            penalty.length_ms.into(),
            penalty.until_ms.into(),
        ];
        let mut session = self.database.transaction().await?;
        session.execute(sql, params).await?;
        session.commit().await
    }
}
