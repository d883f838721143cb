//! Whether old books may become the base. A backup has forgotten keys and blocks, and the base would make that final.

use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use serde_json::json;

use super::context::{IfInDoubt, Upgrade};
use super::tail::Tail;
use super::witness;
use crate::account::new_key_prefix;
use crate::config::{Compliance, Config};
use crate::database::{Result, Session};
use crate::error::SetupError;

/// The old program answered no key until this customer had paid itself, so the ledger shows whether there were later books.
const FUNDED_BEACON: &str = "old_outputs JOIN old_assets USING (asset), old_watch
    WHERE customer = 'trellis.beacon' AND review IS NULL AND amount + 0 >= least_amount AND witnessed = 1";

pub async fn check_owner(
    session: &mut Session,
    upgrade: &Upgrade<'_>,
) -> std::result::Result<(), SetupError> {
    let (config, seeds) = (upgrade.network.config, upgrade.seeds.all());
    let (network, firm): (String, String) = session
        .one("SELECT network, firm FROM old_owner", vec![])
        .await?;
    let sql = "SELECT gateway_key, 0 FROM old_owner UNION ALL SELECT gateway_key, seed FROM old_seeds ORDER BY 2";
    let keys: Vec<(String,)> = session.query(sql, vec![]).await?;
    let has_seeds = keys
        .iter()
        .zip(&seeds)
        .all(|((key,), it)| *key == it.identity().public().to_string());
    let checks = [
        (network == config.network.to_string(), "network"),
        (firm == config.firm, "firm"),
        (has_seeds, "seed"),
    ];
    match checks.into_iter().find(|(is_same, _)| !is_same) {
        Some((_, what)) => Err(SetupError::OtherBooks(what)),
        None if keys.len() > seeds.len() => Err(upgrade.seeds.missing()),
        None => Ok(()),
    }
}

/// Fails if the books are in doubt, and no operator has consented. Books that have lost something get a new key prefix, so
/// that they decide no forgotten key again.
pub async fn settle(
    session: &mut Session,
    upgrade: &Upgrade<'_>,
    tail: &Tail<'_>,
    if_in_doubt: IfInDoubt,
) -> std::result::Result<(), SetupError> {
    let config = upgrade.network.config;
    if config.compliance.is_none() && finds(session, "old_audit").await? {
        return Err(SetupError::RulesRemoved);
    }
    let mut losses = losses(session, tail).await?;
    if if_in_doubt == IfInDoubt::AssumeLoss {
        losses.push("An operator says that they were restored.".into());
    }
    let doubts = [&doubts(session, upgrade).await?[..], &losses].concat();
    if doubts.is_empty() {
        return Ok(());
    } else if if_in_doubt == IfInDoubt::Refuse
        && !finds(session, "old_progress WHERE has_consent = 1").await?
    {
        return Err(SetupError::BooksInDoubt(doubts.join("\n  ")));
    }
    session
        .execute("UPDATE old_progress SET has_consent = 1", vec![])
        .await?;
    if !losses.is_empty() {
        let prefix = new_key_prefix();
        session
            .execute(
                "UPDATE old_progress SET has_lost = 1, key_prefix = $1",
                vec![prefix.as_str().into()],
            )
            .await?;
    }
    Ok(())
}

/// Signs that later books have been in use.
async fn losses(session: &mut Session, tail: &Tail<'_>) -> Result<Vec<String>> {
    let mut signs = Vec::from_iter(tail.unknown_spend.map(|(ledger, payment)| {
        format!("Ledger {ledger} has the payment {payment}, which a customer's key signed and these books did not make.")
    }));
    if witness::has_seen_later_books(session, tail.upgrade).await? {
        signs.push("This gateway has seen later books.".into());
    }
    if finds(session, "old_progress WHERE has_lost = 1").await? {
        signs.push("The books have not been resumed since they were restored.".into());
    }
    Ok(signs)
}

/// Signs that books which have lost nothing can have too.
async fn doubts(session: &mut Session, upgrade: &Upgrade<'_>) -> Result<Vec<String>> {
    let alarms: Vec<(String,)> = session
        .query("SELECT what FROM old_alarms ORDER BY what LIMIT 20", vec![])
        .await?;
    let mut signs = Vec::from_iter(alarms.into_iter().map(|(what,)| what));
    if finds(session, "old_progress WHERE is_inherited = 1").await? {
        signs.push("The books are of version 0.1.0, which kept no sign of a restore.".into());
    }
    let (home,): (Option<String>,) = session.one("SELECT home FROM old_progress", vec![]).await?;
    if home.is_some() && home != Some(identity(session, upgrade.network.config).await?) {
        signs.push("The books are a copy, or a restored backup.".into());
    }
    if witness::find(upgrade).is_none() && !finds(session, FUNDED_BEACON).await? {
        signs.push("The old gateway has not run here since this machine started, and had no funded beacon. So nothing would show a restore from an image.".into());
    }
    if brings_back_a_grant(session, upgrade).await? {
        signs.push(
            "gateway.toml has a token, a partner or rules that a later file had taken away.".into(),
        );
    }
    Ok(signs)
}

/// It differs for a copy of an SQLite file, and for tables that were restored from a dump.
async fn identity(session: &mut Session, config: &Config) -> Result<String> {
    if session.either(true, false) {
        let sql = "SELECT system_identifier || ' ' || 'old_progress'::regclass::oid FROM pg_control_system()";
        return Ok(session.one::<(String,)>(sql, vec![]).await?.0);
    }
    let file = std::fs::metadata(&config.database).map_err(sqlx::Error::Io)?;
    let born = file
        .created()
        .ok()
        .and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!(
        "{} {}",
        file.ino(),
        born.unwrap_or_default().as_nanos()
    ))
}

async fn brings_back_a_grant(session: &mut Session, upgrade: &Upgrade<'_>) -> Result<bool> {
    let (config, keys) = (upgrade.network.config, upgrade.seeds.first());
    let withdrawn: Vec<(String,)> = session
        .query(
            "SELECT digest FROM old_grants WHERE is_in_force = 0",
            vec![],
        )
        .await?;
    let rules = config.compliance.clone().map(|it| {
        let screening_url = it.screening_url.as_ref().map(|_| String::new());
        (
            "rules",
            json!(Compliance {
                screening_url,
                ..it
            }),
        )
    });
    let tokens = config
        .tokens
        .iter()
        .map(|it| ("tokens", json!(it.summary().to_string())));
    let mut grants = tokens
        .chain(config.partners().map(|it| ("partners", json!(it))))
        .chain(rules);
    Ok(grants.any(|(part, it)| {
        withdrawn.contains(&(keys.id("grant", part, it.to_string().as_bytes()),))
    }))
}

async fn finds(session: &mut Session, rows: &str) -> Result<bool> {
    Ok(session
        .first::<()>(&format!("SELECT 1 FROM {rows} LIMIT 1"), vec![])
        .await?
        .is_some())
}
