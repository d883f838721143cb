//! Confirmed payments: what they did, and proof of it.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use serde::Deserialize;
use trellis_client::api::{
    Address, Amount, ErrorCode, OutputInfo, PaymentInfo, PaymentReply, PaymentStatus, ReceiptReply,
    SpentOutput,
};
use trellis_ledger::trust::{Change, Roster};
use trellis_ledger::{Hash, ReceiptMaker};
use trellis_store::index::{IndexError, Origin, Reader};
use utoipa::IntoParams;

use crate::api::context::{Api, Context};
use crate::api::failure::{Failure, InPath, InQuery};
use crate::api::payment_request::PaymentRequest;
use crate::api::seals::{enough_seals, own_firm};

/// Receipts from older ledgers do not push those that wallets are waiting for out of the cache.
const RECENT_LEDGERS: u64 = 64;
use crate::handle::View;

/// A confirmed payment, decoded
#[utoipa::path(get, path = "/v1/payments/{id}/details", tag = "payments", params(("id" = Hash, Path)),
    responses((status = 200, description = "The payment", body = PaymentReply)))]
pub(super) async fn payment_details(
    api: Context,
    InPath(id): InPath<Hash>,
) -> Result<Json<PaymentReply>, Failure> {
    let sequence = ledger_of(&api, id).await?;
    let view = api.served().await?;
    let tip = view.tip.clone();
    let decoded = api.work(move |api| {
        let ledger = api.ledger(&view, sequence)?;
        let found = ledger
            .applied()
            .find(|(payment, _)| payment.id(&api.network) == id);
        let (payment, first_output) = found.ok_or_else(|| not_in(sequence))?;
        let spenders = payment.signers().chain(payment.joint_owners());
        let spenders = Vec::from_iter(spenders.chain(payment.account()).map(Address));
        let reply = PaymentReply {
            as_of: view.tip.sequence,
            ledger: sequence,
            close_time_ms: ledger.header.close_time_ms,
            payment: PaymentInfo::new(&api.network, payment, first_output),
            spent: None,
        };
        Ok((reply, spenders))
    });
    let (mut reply, spenders) = decoded.await?;
    let inputs = reply.payment.inputs.clone();
    reply.spent = api
        .read_index(tip, move |_, reader| spent_by(&spenders, &inputs, reader))
        .await
        .ok();
    Ok(Json(reply))
}

/// Each input belonged to one of the `spenders`: a signer, a joint address or an account.
fn spent_by(
    spenders: &[Address],
    inputs: &[u64],
    reader: &Reader,
) -> Result<Vec<SpentOutput>, IndexError> {
    let (mut spent, mut unknown) = (Vec::new(), inputs.to_vec());
    for &owner in spenders {
        for Origin { output, payment } in reader.origins(&owner.0, &unknown)? {
            unknown.retain(|number| *number != output.number);
            spent.push(SpentOutput {
                output: OutputInfo {
                    number: output.number,
                    owner,
                    asset: output.asset,
                    amount: Amount(output.amount),
                },
                created_by: payment,
            });
        }
    }
    if !unknown.is_empty() {
        reader.check_remembers(0)?;
    }
    spent.sort_by_key(|spent| {
        inputs
            .iter()
            .position(|number| *number == spent.output.number)
    });
    Ok(spent)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReceiptQuery {
    /// The ledger that confirmed the payment. With it, a node needs no index however old the payment is.
    ledger: Option<u64>,
    /// The firm whose quorum set the seals must satisfy. By default the node's own.
    firm: Option<String>,
    /// The seals are to count under the trust map that this ledger left: name the newest that you have verified. By
    /// default the ledger before the payment's.
    map_after: Option<u64>,
}

/// A receipt
///
/// Proof, checkable offline, that a ledger took the payment. Its seals are valid, and contain a quorum that satisfies
/// the firm's quorum set.
#[utoipa::path(get, path = "/v1/payments/{id}/receipt", tag = "payments", params(("id" = Hash, Path), ReceiptQuery),
    responses((status = 200, description = "The receipt", body = ReceiptReply)))]
pub(super) async fn receipt(
    api: Context,
    InPath(id): InPath<Hash>,
    InQuery(query): InQuery<ReceiptQuery>,
) -> Result<Json<ReceiptReply>, Failure> {
    let sequence = if let Some(sequence) = query.ledger {
        sequence
    } else {
        ledger_of(&api, id).await?
    };
    let view = api.served().await?;
    let own_firm = own_firm(&api, &view.roster);
    let unsealed = api.work(move |api| {
        let make = || (api.ledger(&view, sequence)).map(|it| ReceiptMaker::new(&api.network, it));
        let receipt = match view.tip.sequence.checked_sub(sequence) {
            Some(..RECENT_LEDGERS) => api.receipt_makers.of(sequence, make)?.make(&id, Vec::new()),
            _ => make()?.make(&id, Vec::new()),
        };
        Ok((
            receipt.ok_or_else(|| not_in(sequence))?,
            api.roster_after(&view, query.map_after.unwrap_or(sequence - 1))?,
            query
                .map_after
                .is_none()
                .then(|| roster_of_restart(api, &view, sequence))
                .flatten(),
        ))
    });
    let (mut receipt, mut roster, restarted) = unsealed.await?;
    if let Some(firm) = query
        .firm
        .as_ref()
        .filter(|firm| roster.map().firm(firm).is_none())
    {
        let message = format!("{firm:?} is not a firm of that trust map");
        return Err(Failure::new(ErrorCode::NotFound, message));
    }
    let firm = query.firm.unwrap_or(own_firm);
    let mut seals = enough_seals(&api, &receipt.header, &roster, &firm).await;
    let restarted = restarted.filter(|it| it.map().firm(&firm).is_some());
    if let (Err(_), Some(restarted)) = (&seals, restarted) {
        roster = restarted;
        seals = enough_seals(&api, &receipt.header, &roster, &firm).await;
    }
    let seals = seals?;
    let as_of = seals.sequence;
    receipt.seals = seals.value;
    Ok(Json(ReceiptReply {
        as_of,
        receipt,
        trust_map: roster.hash(),
    }))
}

/// The map that a restart left, if that was the next change after this ledger's map. The survivors close the last ledgers
/// of the old map, in which they are no quorum.
fn roster_of_restart(api: &Api, view: &View, sequence: u64) -> Option<Arc<Roster>> {
    let changes = api.history().map_changes(view.tip.sequence).ok()?;
    let (header, edit) = changes.iter().find(|it| it.0.sequence >= sequence)?;
    matches!(edit.change, Change::Restart(_))
        .then(|| api.roster_after(view, header.sequence).ok())?
}

async fn ledger_of(api: &Context, id: Hash) -> Result<u64, Failure> {
    match PaymentRequest::look_up(api, id, Duration::ZERO)
        .await
        .only()
        .await?
        .status
    {
        PaymentStatus::Confirmed { ledger, .. } => Ok(ledger),
        PaymentStatus::TryLater { message, .. } => Err(Failure::new(ErrorCode::TryLater, message)),
        PaymentStatus::Unknown { .. } if api.indexes.are_off() => Err(Failure::new(
            ErrorCode::NoIndex,
            "this node knows only recent payments, and not that one; ask a watcher",
        )),
        PaymentStatus::Unknown { .. } if api.indexes.may_forget() => Err(Failure::new(
            ErrorCode::NoIndex,
            "no ledger in this node's indexes took that payment, but they forget old ones; ask a node that keeps all history",
        )),
        _ => Err(Failure::new(
            ErrorCode::NotYet,
            "no ledger has taken that payment, as far as this node has come",
        )),
    }
}

fn not_in(sequence: u64) -> Failure {
    Failure::new(
        ErrorCode::NotFound,
        format!("ledger {sequence} did not apply that payment"),
    )
}
