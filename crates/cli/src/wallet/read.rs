//! `balance`, `history` and `frozen`. They need no passphrase, and work for anyone's address.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::timeout;
use trellis_client::api::{ErrorCode, HistoryEntry, MAX_PAGE};
use trellis_client::wallet::Nodes;
use trellis_client::{Client, ClientError};
use trellis_ledger::MAX_FROZEN_OWNERS;

use super::home::Money;
use super::reply::readable;
use super::{Home, Reply};
use crate::status::STALL_MS;

/// How long a read looks for a node that is not stalled.
const SECOND_OPINION: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// An address, or the name of a key
    owner: String,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PAGE)))]
    limit: u32,
    /// Go on from where an earlier listing ended
    #[arg(long, value_name = "CURSOR")]
    before: Option<String>,
}

/// A node's indexes trail its ledgers. Waiting for them lets a user see a payment that was just confirmed.
async fn up_to_date<T>(
    node: &Client,
    read: impl Future<Output = Result<T, ClientError>>,
    as_of: impl Fn(&T) -> u64,
) -> Result<T, ClientError> {
    let (tip, reply) = (node.latest_ledger().await?.as_of, read.await?);
    if as_of(&reply) >= tip {
        Ok(reply)
    } else {
        Err(ErrorCode::NotYet
            .because("the node's indexes lag; try again")
            .into())
    }
}

/// A node that is cut off, or that a restart left out, serves its last ledger for ever. So its reply is taken only if
/// no node whose ledgers still close gives one soon.
async fn from_a_live_node<T, F>(nodes: &Nodes, read: impl Fn(Client) -> F) -> Result<T, ClientError>
where
    F: Future<Output = Result<T, ClientError>>,
{
    let read = async |node: Client| {
        let is_stalled = node.node_status().await?.slot.open_ms > STALL_MS;
        Ok((is_stalled, read(node).await?))
    };
    let (is_stalled, reply) = nodes.ask(&read).await?;
    if !is_stalled {
        return Ok(reply);
    }
    let unless_stalled = async |node| match read(node).await? {
        (true, _) => Err(ErrorCode::NotYet.because("the node is stalled").into()),
        (false, reply) => Ok(reply),
    };
    let newer = timeout(SECOND_OPINION, nodes.ask(&unless_stalled)).await;
    Ok(newer.ok().and_then(Result::ok).unwrap_or(reply))
}

pub async fn balance(home: &Home, owner: &str) -> Result<Reply> {
    let (mut connection, address) = (home.connection()?, home.keyring().resolve(owner)?);
    let ask = |node: Client| async move {
        up_to_date(&node, node.balances(&address.0), |reply| reply.as_of).await
    };
    let reply = from_a_live_node(&connection.nodes, ask).await?;
    connection
        .learn_of(reply.balances.iter().map(|balance| balance.asset))
        .await?;
    let held = reply
        .balances
        .iter()
        .map(|balance| Money::new(&connection.rulebook, balance.asset, balance.amount.0));
    let held = held.collect::<Vec<_>>();
    let marks = reply.balances.iter().map(|it| {
        if it.frozen {
            "  frozen by its issuer"
        } else {
            ""
        }
    });
    let lines = held
        .iter()
        .zip(marks)
        .map(|(money, mark)| format!("\n{money:>24}{mark}"));
    let lines: String = lines.collect();
    let frozen = held.iter().zip(&reply.balances).filter(|(_, it)| it.frozen);
    let frozen = Vec::from_iter(frozen.map(|(money, _)| money));
    let text = format!(
        "As of ledger {}, {owner} holds{}",
        reply.as_of,
        if held.is_empty() { " nothing" } else { &lines }
    );
    Reply::new(
        text,
        json!({ "address": address, "as_of": reply.as_of, "balances": held, "frozen": frozen }),
    )
}

pub async fn frozen(home: &Home, code: &str) -> Result<Reply> {
    let mut connection = home.connection()?;
    let asset = connection.parse_asset(code).await?;
    let (mut owners, mut from) = (Vec::new(), None);
    loop {
        let ask = |node: Client| async move { node.frozen_owners(asset, from, MAX_PAGE).await };
        let page = from_a_live_node(&connection.nodes, ask).await?;
        let is_advancing = page.next.is_none() || page.owners.len() == MAX_PAGE as usize;
        owners.extend(page.owners);
        ensure!(
            is_advancing && owners.len() <= MAX_FROZEN_OWNERS,
            "a node's list of frozen addresses does not end; ask another node"
        );
        from = page.next;
        if from.is_none() {
            break;
        }
    }
    let freezable = connection.rulebook.assets[usize::from(asset)].freezable;
    let text = match (freezable, owners.len()) {
        (false, _) => format!("{code} was not declared freezable, and can never be frozen"),
        (true, 0) => format!("The issuer of {code} can freeze it, and has frozen nobody"),
        _ => Vec::from_iter(owners.iter().map(ToString::to_string)).join("\n"),
    };
    Reply::new(text, json!({ "freezable": freezable, "owners": owners }))
}

pub async fn history(home: &Home, args: &HistoryArgs) -> Result<Reply> {
    let (mut connection, address) = (home.connection()?, home.keyring().resolve(&args.owner)?);
    let ask = |node: Client| async move {
        up_to_date(
            &node,
            node.history(&address.0, args.before.as_deref(), args.limit),
            |page| page.as_of,
        )
        .await
    };
    let page = from_a_live_node(&connection.nodes, ask).await?;
    let movements = page.entries.iter().flat_map(|entry| &entry.movements);
    connection
        .learn_of(movements.map(|movement| movement.asset))
        .await?;
    let (mut text, mut entries) = (
        format!("{:>9} {:>22}  payment and reference", "ledger", "change"),
        Vec::new(),
    );
    for HistoryEntry {
        ledger,
        close_time_ms,
        payment,
        reference,
        movements,
        ..
    } in &page.entries
    {
        let changes = movements
            .iter()
            .map(|movement| Money::new(&connection.rulebook, movement.asset, movement.net()));
        let changes = changes.collect::<Vec<_>>();
        let reference = readable(&hex::decode(reference)?);
        let id = payment.map_or("genesis".into(), |id| id.to_string());
        // A stranger chose the reference, so its control characters must not reach the terminal.
        text.extend(changes.iter().map(|money| {
            format!(
                "\n{ledger:>9} {money:>22}  {id} {}",
                reference.escape_debug()
            )
        }));
        entries.push(json!({
            "ledger": ledger, "close_time_ms": close_time_ms, "payment": payment, "reference": reference, "changes": changes,
        }));
    }
    let next = page
        .entries
        .last()
        .filter(|_| page.more)
        .map(|entry| &entry.cursor);
    text.extend(next.map(|cursor| format!("\nThere is more: --before {cursor}")));
    Reply::new(
        text,
        json!({ "address": address, "as_of": page.as_of, "entries": entries, "next": next }),
    )
}
