//! Ledgers by number.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, VARY};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use trellis_client::api::{
    Amount, AssetTotal, HeaderPage, LedgerInfo, LedgerTotals, PACKED_CODING, PaymentInfo,
    PaymentPage,
};
use trellis_ledger::accounts::Payee;
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{AssetId, Ledger, encode};
use utoipa::IntoParams;

use super::{RawBytes, page_size};
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::api::media::{Accepts, BYTES};

/// A page of payments ends early once it has this many inputs and outputs.
const FULL_PAGE_PARTS: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Page {
    /// Where to begin. By default 0.
    from: Option<u64>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// Consecutive headers
#[utoipa::path(get, path = "/v1/ledgers", tag = "ledgers", params(Page),
    responses((status = 200, description = "Oldest first; none if `from` is past the tip", body = HeaderPage)))]
pub(super) async fn headers(
    api: Context,
    InQuery(page): InQuery<Page>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let as_of = view.tip.sequence;
        let sequences = (page.from.unwrap_or(0)..=as_of).take(page_size(page.limit));
        let headers = sequences
            .map(|sequence| api.header(&view, sequence))
            .collect::<Result<_, _>>()?;
        api.download_json(as_of, &HeaderPage { as_of, headers })
    })
    .await
}

/// The newest ledger
#[utoipa::path(get, path = "/v1/ledgers/latest", tag = "ledgers",
    responses((status = 200, description = "Its header", body = LedgerInfo)))]
pub(super) async fn latest_ledger(api: Context) -> Result<Json<LedgerInfo>, Failure> {
    let header = api.served().await?.tip;
    Ok(Json(LedgerInfo {
        as_of: header.sequence,
        hash: header.hash(),
        header,
    }))
}

/// A ledger's header
#[utoipa::path(get, path = "/v1/ledgers/{sequence}", tag = "ledgers", params(("sequence" = u64, Path)),
    responses((status = 200, description = "Its header", body = LedgerInfo)))]
pub(super) async fn ledger(
    api: Context,
    InPath(sequence): InPath<u64>,
) -> Result<Json<LedgerInfo>, Failure> {
    let view = api.served().await?;
    let as_of = view.tip.sequence;
    let header = api.work(move |api| api.header(&view, sequence)).await?;
    Ok(Json(LedgerInfo {
        as_of,
        hash: header.hash(),
        header,
    }))
}

/// The payments that a ledger applied
///
/// The transfers that it settled are among them.
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/payments", tag = "ledgers", params(("sequence" = u64, Path), Page),
    responses((status = 200, description = "In ledger order", body = PaymentPage)))]
pub(super) async fn ledger_payments(
    api: Context,
    InPath(sequence): InPath<u64>,
    InQuery(page): InQuery<Page>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let mut reply = PaymentPage {
            as_of: view.tip.sequence,
            payments: Vec::new(),
            next: None,
        };
        let ledger = (sequence > 0)
            .then(|| api.ledger(&view, sequence))
            .transpose()?;
        let applied = (0..).zip(ledger.iter().flat_map(|ledger| ledger.applied()));
        let mut parts = 0;
        for (index, (payment, first_output)) in
            applied.filter(|(index, _)| Some(u64::from(*index)) >= page.from)
        {
            if reply.payments.len() >= page_size(page.limit) || parts >= FULL_PAGE_PARTS {
                reply.next = Some(index);
                break;
            }
            parts += payment.inputs().len() + payment.outputs().len();
            reply
                .payments
                .push(PaymentInfo::new(&api.network, payment, first_output));
        }
        api.download_json(reply.as_of, &reply)
    })
    .await
}

/// What a ledger's payments come to
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/totals", tag = "ledgers", params(("sequence" = u64, Path)),
    responses((status = 200, description = "For each asset", body = LedgerTotals)))]
pub(super) async fn ledger_totals(
    api: Context,
    InPath(sequence): InPath<u64>,
) -> Result<Json<LedgerTotals>, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let ledger = (sequence > 0)
            .then(|| api.ledger(&view, sequence))
            .transpose()?;
        let totals = ledger.as_ref().map(totals).unwrap_or_default();
        Ok(Json(LedgerTotals {
            as_of: view.tip.sequence,
            totals,
        }))
    })
    .await
}

fn totals(ledger: &Ledger) -> Vec<AssetTotal> {
    let mut totals = BTreeMap::<AssetId, AssetTotal>::new();
    // Only an issuer that issues and redeems again and again within one ledger could reach the limit.
    let add = |total: &mut Amount, amount: u64| total.0 = total.0.saturating_add(amount);
    for (payment, _) in ledger.applied() {
        let joint = payment.joint_owners();
        for output in payment.outputs() {
            let total = totals.entry(output.asset).or_default();
            let is_signer = joint.contains(&output.owner)
                || payment.signers().any(|signer| signer == output.owner);
            add(
                if is_signer {
                    &mut total.to_signers
                } else {
                    &mut total.paid
                },
                output.amount,
            );
        }
        for it in payment.transfer().into_iter().flat_map(|it| it.terms.moves) {
            if matches!(it.to, Payee::Account(_)) {
                add(&mut totals.entry(it.asset).or_default().paid, it.amount);
            }
        }
        for change in payment.supply_changes() {
            let total = totals.entry(change.asset).or_default();
            add(&mut total.issued, change.issued);
            add(&mut total.redeemed, change.redeemed);
        }
    }
    totals
        .into_iter()
        .map(|(asset, total)| AssetTotal { asset, ..total })
        .collect()
}

/// A whole ledger's canonical bytes
///
/// For checkers and auditors: the header, the proposal, every batch and the results.
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/raw", tag = "ledgers", params(("sequence" = u64, Path)),
    responses((status = 200, description = "The ledger", body = RawBytes, content_type = "application/octet-stream")))]
pub(super) async fn ledger_bytes(
    api: Context,
    InPath(sequence): InPath<u64>,
    accepts: Accepts,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        let bytes = encode(&api.ledger(&view, sequence)?);
        let packed = (accepts.can_unpack).then(|| lz4_flex::compress_prepend_size(&bytes));
        let mut packed = packed.filter(|it| it.len() < bytes.len());
        packed.iter_mut().for_each(Vec::shrink_to_fit);
        let coding = (packed.is_some()).then_some([(CONTENT_ENCODING, PACKED_CODING)]);
        let reply = api.download(view.tip.sequence, BYTES, packed.unwrap_or(bytes))?;
        Ok((coding, [(VARY, ACCEPT_ENCODING)], reply).into_response())
    })
    .await
}

/// The trust map that a ledger left
///
/// The next ledger was agreed under it. The header's `trust_map` is its hash.
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/trust-map", tag = "ledgers", params(("sequence" = u64, Path)),
    responses((status = 200, description = "The map", body = TrustMap)))]
pub(super) async fn trust_map_after(
    api: Context,
    InPath(sequence): InPath<u64>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    api.work(move |api| {
        api.download_json(view.tip.sequence, api.roster_after(&view, sequence)?.map())
    })
    .await
}
