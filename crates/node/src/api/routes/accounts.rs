//! Accounts, and what ledgers did to them. None of it needs an index.

use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{
    AccountInfo, AccountPage, AccountReply, Address, EffectInfo, EffectPage, ErrorCode,
    SealedAccountsReply,
};
use utoipa::IntoParams;

use super::page_size;
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::api::seals::{enough_seals, own_firm};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountsQuery {
    /// Only those of firms that have or had this name.
    sponsor: Option<String>,
    /// The first address to list, if it is an account's.
    from: Option<Address>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// The accounts
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", params(AccountsQuery),
    responses((status = 200, description = "In the order of their addresses' bytes", body = AccountPage)))]
pub(super) async fn accounts(
    api: Context,
    InQuery(query): InQuery<AccountsQuery>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let mut wanted = view.accounts.iter().filter(|(address, account)| {
            let sponsor = &account.profile().origin.sponsor;
            query.from <= Some(Address(**address))
                && query.sponsor.as_ref().is_none_or(|it| it == sponsor)
        });
        let page = wanted.by_ref().take(page_size(query.limit));
        let accounts = page.map(|(address, it)| AccountInfo::new(address, it, &view.frozen));
        let reply = AccountPage {
            as_of: view.tip.sequence,
            accounts: accounts.collect(),
            next: wanted.next().map(|(address, _)| Address(*address)),
        };
        api.download_json(reply.as_of, &reply)
    })
    .await
}

/// An account
#[utoipa::path(get, path = "/v1/accounts/{address}", tag = "accounts", params(("address" = Address, Path)),
    responses((status = 200, description = "Its key, balances and log", body = AccountReply)))]
pub(super) async fn account(
    api: Context,
    InPath(Address(address)): InPath<Address>,
) -> Result<Json<AccountReply>, Failure> {
    let view = api.served().await?;
    let message = "no account has that address, as far as this node has come";
    let account = view.accounts.get(&address);
    let account = account.ok_or_else(|| Failure::new(ErrorCode::NotYet, message))?;
    Ok(Json(AccountReply {
        as_of: view.tip.sequence,
        account: AccountInfo::new(&address, account, &view.frozen),
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SealedQuery {
    /// The firm whose quorum set the seals must satisfy. By default the node's own.
    firm: Option<String>,
}

/// All the accounts, with proof
///
/// For whoever takes no node's word for a partner's address, key or URLs. The genesis has no seals.
#[utoipa::path(get, path = "/v1/sealed-accounts", tag = "accounts", params(SealedQuery),
    responses((status = 200, description = "Their bytes, a header that commits to them, and seals", body = SealedAccountsReply)))]
pub(super) async fn sealed_accounts(
    api: Context,
    InQuery(query): InQuery<SealedQuery>,
) -> Result<Response, Failure> {
    let held = api.handle.sealed_accounts().await?;
    let (as_of, mut sealed) = (held.sequence, held.value);
    let firm = query.firm.unwrap_or_else(|| own_firm(&api, &held.roster));
    if as_of > 0 {
        let seals = enough_seals(&api, &sealed.header, &held.roster, &firm);
        sealed.seals = seals.await?.value;
    }
    api.download_json(as_of, &SealedAccountsReply { as_of, sealed })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EffectsQuery {
    /// Only those of this account.
    account: Option<Address>,
    /// Where to begin, counting those of all accounts. By default 0.
    from: Option<u32>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// What a ledger did to accounts
///
/// A ledger that applied no payment can still have effects. To follow a busy account, read the ledgers' bytes instead.
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/effects", tag = "accounts", params(("sequence" = u64, Path), EffectsQuery),
    responses((status = 200, description = "In ledger order", body = EffectPage)))]
pub(super) async fn ledger_effects(
    api: Context,
    InPath(sequence): InPath<u64>,
    InQuery(query): InQuery<EffectsQuery>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let ledger = (sequence > 0).then(|| api.ledger(&view, sequence));
        let ledger = ledger.transpose()?;
        let all = ledger.iter().flat_map(|it| it.effects(&api.network));
        let all = (0..).zip(all.filter_map(|it| EffectInfo::new(&api.network, it)));
        let mut wanted = all.filter(|(place, effect)| {
            query.from <= Some(*place) && query.account.is_none_or(|it| it == effect.account)
        });
        let page = wanted.by_ref().take(page_size(query.limit));
        let reply = EffectPage {
            as_of: view.tip.sequence,
            effects: page.map(|(_, effect)| effect).collect(),
            next: wanted.next().map(|(place, _)| place),
        };
        api.download_json(reply.as_of, &reply)
    })
    .await
}
