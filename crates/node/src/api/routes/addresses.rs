//! Outputs, and what an address holds and has done.

use std::str::FromStr;

use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{
    Address, Amount, Balance, Balances, ErrorCode, HistoryEntry, HistoryPage, Holders,
    HoldersQuery, LargestOutputs, MAX_PAGE, Movement, OutputInfo, OutputPage, OutputReply,
    OutputStatus,
};
use trellis_ledger::AssetId;
use trellis_ledger::accounts::Account;
use trellis_replica::OutputState;
use trellis_store::index::{BySize, Cursor, Entry, Holdings, Order, OwnedOutput};
use utoipa::{IntoParams, ToSchema};

use super::page_size;
use crate::api::body::Upload;
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::handle::View;

/// An output, by its number
#[utoipa::path(get, path = "/v1/outputs/{number}", tag = "addresses", params(("number" = u64, Path)),
    responses((status = 200, description = "Whether it can be spent, and if so what it is", body = OutputReply)))]
pub(super) async fn output(
    api: Context,
    InPath(number): InPath<u64>,
) -> Result<Json<OutputReply>, Failure> {
    let output = api.handle.output(number).await?;
    let as_of = output.sequence;
    let status = match output.value {
        OutputState::Unspent(output) => OutputStatus::Unspent {
            output: (number, output).into(),
        },
        OutputState::Spent => OutputStatus::Spent,
        OutputState::NotYet => OutputStatus::NotYet,
    };
    Ok(Json(OutputReply { as_of, status }))
}

/// An address's balances
///
/// Those of its unspent outputs, and of its account if it is one.
#[utoipa::path(get, path = "/v1/addresses/{address}/balances", tag = "addresses", params(("address" = Address, Path)),
    responses((status = 200, description = "One for each asset that it holds", body = Balances)))]
pub(super) async fn balances(
    api: Context,
    InPath(owner): InPath<Address>,
) -> Result<Json<Balances>, Failure> {
    let view = api.served().await?;
    let as_of = view.tip.sequence;
    let mut held = api
        .read_index(view.tip, move |_, reader| {
            reader.holdings(&owner.0, Holdings::balances)
        })
        .await?;
    for (asset, amount) in view
        .accounts
        .get(&owner.0)
        .into_iter()
        .flat_map(Account::balances)
    {
        let total = &mut held.entry(*asset).or_default().amount;
        *total = total.saturating_add(*amount);
    }
    let balances = held.into_iter().map(|(asset, held)| Balance {
        asset,
        amount: Amount(held.amount),
        outputs: held.outputs,
        frozen: view.frozen.contains(asset, &owner.0),
    });
    Ok(Json(Balances {
        as_of,
        balances: balances.collect(),
    }))
}

/// Which of many addresses have unspent outputs
#[utoipa::path(post, path = "/v1/holders", tag = "addresses", request_body = HoldersQuery,
    responses((status = 200, description = "Those that do", body = Holders)))]
pub(super) async fn holders(api: Context, upload: Upload) -> Result<Response, Failure> {
    let (tip, _share) = (api.served().await?.tip, upload.share.clone());
    let HoldersQuery { addresses } = api.work(move |_| upload.json()).await?;
    if addresses.len() > MAX_PAGE as usize {
        let message = format!("ask about at most {MAX_PAGE} addresses at once");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    let found = api.read_index(tip.clone(), move |_, reader| {
        let mut holders = Vec::new();
        for address in addresses {
            if !reader.holdings(&address.0, Holdings::balances)?.is_empty() {
                holders.push(address);
            }
        }
        Ok(holders)
    });
    let (as_of, holders) = (tip.sequence, found.await?);
    api.download_json(as_of, &Holders { as_of, holders })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OutputsQuery {
    /// Only outputs of this asset.
    #[param(value_type = Option<u16>, maximum = 65535)]
    asset: Option<AssetId>,
    /// The lowest number to list. By default 0.
    from: Option<u64>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// An address's unspent outputs
#[utoipa::path(get, path = "/v1/addresses/{address}/outputs", tag = "addresses",
    params(("address" = Address, Path), OutputsQuery),
    responses((status = 200, description = "By rising number", body = OutputPage)))]
pub(super) async fn outputs(
    api: Context,
    InPath(owner): InPath<Address>,
    InQuery(query): InQuery<OutputsQuery>,
) -> Result<Response, Failure> {
    let tip = api.served().await?.tip;
    let as_of = tip.sequence;
    let page = move |holdings: &Holdings| {
        let mut wanted = (holdings.from(query.from.unwrap_or(0)))
            .filter(|output| query.asset.is_none_or(|wanted| wanted == output.asset))
            .map(
                |OwnedOutput {
                     number,
                     asset,
                     amount,
                 }| OutputInfo {
                    number,
                    owner,
                    asset,
                    amount: Amount(amount),
                },
            );
        let outputs = wanted.by_ref().take(page_size(query.limit)).collect();
        OutputPage {
            as_of,
            outputs,
            next: wanted.next().map(|output| output.number),
        }
    };
    api.read_index(tip, move |api, reader| {
        Ok(api.download_json(as_of, &reader.holdings(&owner.0, page)?))
    })
    .await?
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LargestQuery {
    #[param(value_type = u16, maximum = 65535)]
    asset: AssetId,
    /// The `next` of the page before. It means the same on every node.
    #[param(pattern = "^[0-9]{1,19}-[0-9]{1,19}$")]
    cursor: Option<String>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// An address's largest unspent outputs
///
/// Anyone can send an address any number of tiny outputs. A wallet that reads this listing need never read those.
#[utoipa::path(get, path = "/v1/addresses/{address}/outputs/largest", tag = "addresses",
    params(("address" = Address, Path), LargestQuery),
    responses((status = 200, description = "From the largest down", body = LargestOutputs)))]
pub(super) async fn largest_outputs(
    api: Context,
    InPath(owner): InPath<Address>,
    InQuery(query): InQuery<LargestQuery>,
) -> Result<Response, Failure> {
    let after = query.cursor.as_deref().map(parse_pair).transpose()?;
    let after = after.map(|(amount, number)| BySize { amount, number });
    let (asset, limit) = (query.asset, page_size(query.limit));
    let tip = api.served().await?.tip;
    let as_of = tip.sequence;
    api.read_index(tip, move |api, reader| {
        let page = reader.holdings(&owner.0, |held| held.largest(asset, after, limit))?;
        let last = page.outputs.last().filter(|_| page.remaining > 0);
        let outputs = page.outputs.iter().map(|output| OutputInfo {
            number: output.number,
            owner,
            asset,
            amount: Amount(output.amount),
        });
        let reply = LargestOutputs {
            as_of,
            outputs: outputs.collect(),
            remaining: Amount(page.remaining),
            next: last.map(|last| format!("{}-{}", last.amount, last.number)),
        };
        Ok(api.download_json(as_of, &reply))
    })
    .await?
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum First {
    Newest,
    Oldest,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryQuery {
    /// Which entries come first. By default the newest; to follow an address, the oldest.
    #[param(inline)]
    order: Option<First>,
    /// The cursor of the last entry that you have.
    #[param(pattern = "^[0-9]{1,19}-[0-9]{1,9}$")]
    cursor: Option<String>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// An address's history
#[utoipa::path(get, path = "/v1/addresses/{address}/history", tag = "addresses",
    params(("address" = Address, Path), HistoryQuery),
    responses((status = 200, description = "An entry for each payment that it signed or got", body = HistoryPage)))]
pub(super) async fn history(
    api: Context,
    InPath(owner): InPath<Address>,
    InQuery(query): InQuery<HistoryQuery>,
) -> Result<Response, Failure> {
    let after = query.cursor.as_deref().map(without_time);
    let after = after.map(parse_pair).transpose()?;
    let after = after.map(|(ledger, index)| Cursor { ledger, index });
    let order = if let Some(First::Oldest) = query.order {
        Order::OldestFirst
    } else {
        Order::NewestFirst
    };
    let view = api.served().await?;
    check_has_history(&view, owner)?;
    let (as_of, tip) = (view.tip.sequence, view.tip);
    // Going back from a ledger that this node has yet to reach would skip what lies between.
    if let Some(Cursor { ledger, .. }) =
        after.filter(|after| order == Order::NewestFirst && after.ledger > as_of)
    {
        return Err(Failure::new(
            ErrorCode::NotYet,
            format!("this node has yet to reach ledger {ledger}; ask again"),
        ));
    }
    api.read_index(tip, move |api, reader| {
        let (entries, more) = reader.history(&owner.0, order, after, page_size(query.limit))?;
        Ok(api.download_json(
            as_of,
            &HistoryPage {
                as_of,
                entries: entries.into_iter().map(entry).collect(),
                more,
            },
        ))
    })
    .await?
}

/// The indexes follow outputs, so what they have of an account would leave out nearly all that it did.
pub(super) fn check_has_history(view: &View, owner: Address) -> Result<(), Failure> {
    let message = "that address is an account's, and nodes keep no history by account; read each ledger's effects";
    match view.accounts.get(&owner.0) {
        Some(_) => Err(Failure::new(ErrorCode::NotFound, message)),
        None => Ok(()),
    }
}

/// The libraries that follow an address add a close time to its cursors.
fn without_time(cursor: &str) -> &str {
    match cursor.rsplit_once('-') {
        Some((pair, ms)) if pair.contains('-') && ms.parse::<u64>().is_ok() => pair,
        _ => cursor,
    }
}

/// A cursor is two numbers joined by a dash.
fn parse_pair<A: FromStr, B: FromStr>(cursor: &str) -> Result<(A, B), Failure> {
    let parse = |(first, second): (&str, &str)| first.parse().ok().zip(second.parse().ok());
    let message = "that is no cursor; use one that a reply gave";
    let pair = cursor.split_once('-').and_then(parse);
    pair.ok_or_else(|| Failure::new(ErrorCode::BadRequest, message))
}

fn entry(
    Entry {
        cursor,
        close_time_ms,
        payment,
        reference,
        movements,
    }: Entry,
) -> HistoryEntry {
    let movements = movements.into_iter().map(|(asset, moved)| Movement {
        asset,
        spent: Amount(moved.spent),
        received: Amount(moved.received),
    });
    HistoryEntry {
        cursor: format!("{}-{}", cursor.ledger, cursor.index),
        ledger: cursor.ledger,
        close_time_ms,
        payment,
        reference: hex::encode(reference),
        movements: movements.collect(),
    }
}
