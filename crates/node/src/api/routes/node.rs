//! The node itself, for its operator.

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use trellis_client::api::{
    Activity, EvidenceInfo, EvidenceKind, EvidenceList, NodeStatus, RecoveryInfo,
};
use trellis_ledger::encode;
use trellis_ledger::trust::{RESTART_SPONSOR, Roster};
use trellis_replica::{Evidence, TryLater};

use crate::api::context::Context;
use crate::api::failure::Failure;
use crate::api::from_replica;
use crate::api::media::Accepts;
use crate::api::min_ledger::MinLedger;

/// The node's status
///
/// It is given even while the node is not serving, or is behind the client, but then without a tip.
#[utoipa::path(get, path = "/v1/node", tag = "node",
    responses((status = 200, description = "Its account of itself", body = NodeStatus)))]
pub(super) async fn node_status(
    api: Context,
    MinLedger(seen): MinLedger,
) -> Result<Json<NodeStatus>, Failure> {
    let status = api.handle.status().await?;
    let applied = status.tip.sequence;
    Ok(Json(NodeStatus {
        network: api.network,
        version: env!("CARGO_PKG_VERSION").into(),
        name: status.name,
        firm: status.firm,
        stage: from_replica::stage(status.stage),
        serving: status.serving,
        tip: (status.serving && applied >= seen).then_some(status.tip),
        applied,
        slot: from_replica::slot(status.slot),
        catch_up: status.catch_up.map(from_replica::catch_up),
        missing_pieces: status.missing_pieces,
        lacks: status.gaps.iter().map(from_replica::ledger_range).collect(),
        snapshots: status.snapshots,
        fence: status.fence,
        lost_up_to: status.lost_up_to,
        linked: status.linked,
        silent: status.silent,
        present: status.present,
        restart: status.restart,
        newest_protocol: status.newest_protocol,
        upgraded: status.upgraded,
        passed_over: status.passed_over,
        wrong_clocks: status
            .wrong_clocks
            .into_iter()
            .map(from_replica::wrong_clock)
            .collect(),
        pending_payments: status.pending_payments,
        slow_disk: status.is_disk_slow,
        wait: api.confirmation_times.summary(),
        counters: from_replica::counters(status.counters),
        index: api.indexes.status(applied),
        disk: *api.handle.metrics().disk.lock(),
    }))
}

/// What it takes to plan a restart
///
/// For `trellis recover`, when the network has halted. It is given even while the node is not serving.
#[utoipa::path(get, path = "/v1/node/recovery", tag = "node",
    responses((status = 200, description = "The trust map on its disk", body = RecoveryInfo)))]
pub(super) async fn recovery_info(api: Context) -> Result<Response, Failure> {
    let (applied, governance) = api.handle.governance().await?;
    let taken = governance.motions().get(RESTART_SPONSOR);
    let info = RecoveryInfo {
        network: api.network,
        applied,
        map: governance.roster().map().clone(),
        safety_margin: governance.rulebook().charter.safety_margin,
        rollback_margin: governance.rulebook().charter.rollback_margin,
        last_restart: taken.map_or(0, |motion| motion.edit.serial),
        last_decision: governance.last_decision(),
        occasion: Some(governance.occasion()),
    };
    api.download_json(0, &info)
}

/// The last day, minute by minute
///
/// The rate, the wait and which firms were down, as this node saw them. It forgets them when it stops.
#[utoipa::path(get, path = "/v1/activity", tag = "node",
    responses((status = 200, description = "Up to 1,440 minutes", body = Activity)))]
pub(super) async fn activity(api: Context) -> Result<Response, Failure> {
    let as_of = api.served().await?.tip.sequence;
    api.work(move |api| api.download_json(as_of, &api.activity.report()))
        .await
}

/// Proof that validators lied
#[utoipa::path(get, path = "/v1/evidence", tag = "node",
    responses((status = 200, description = "All that this node has seen", body = EvidenceList)))]
pub(super) async fn evidence(api: Context) -> Result<Response, Failure> {
    let held = api.handle.evidence().await?;
    let as_of = held.sequence;
    let evidence = held
        .value
        .iter()
        .map(|evidence| describe(evidence, &held.roster))
        .collect();
    api.download_json(as_of, &EvidenceList { as_of, evidence })
}

fn describe(evidence: &Evidence, roster: &Roster) -> EvidenceInfo {
    let (kind, said) = match evidence {
        Evidence::Statements(pair) => (
            EvidenceKind::Statements,
            pair.iter()
                .map(|said| format!("#{} {:?}", said.serial, said.statement))
                .collect(),
        ),
        Evidence::Seals(pair) => (
            EvidenceKind::Seals,
            pair.iter()
                .map(|(header, _)| format!("sealed {}", header.hash()))
                .collect(),
        ),
    };
    let name = roster
        .id(&evidence.liar())
        .map(|id| roster.node(id).name.clone());
    EvidenceInfo {
        liar: evidence.liar(),
        name,
        slot: evidence.slot(),
        kind,
        said,
        proof: hex::encode(encode(evidence)),
    }
}

/// Whether the node is alive
///
/// It is if its replica takes turns. A stalled network is no reason to restart a node, so that does not count here.
#[utoipa::path(get, path = "/health", tag = "node", security(()),
    responses((status = 200, description = "It is", body = String, content_type = "text/plain")))]
pub(super) async fn health(api: Context) -> Result<&'static str, Failure> {
    api.check_health().await?;
    Ok("alive\n")
}

/// Whether to send clients here
///
/// Yes if the node is alive, is serving, and keeps up, and its disk does too. One that is only overloaded is still ready.
#[utoipa::path(get, path = "/ready", tag = "node", security(()),
    responses((status = 200, description = "Yes", body = String, content_type = "text/plain")))]
pub(super) async fn ready(api: Context) -> Result<&'static str, Failure> {
    api.check_health().await?;
    api.check_not_in_doubt()?;
    match api.served().await?.refusal {
        None | Some(TryLater::Overloaded) => Ok("ready\n"),
        Some(why) => Err(why.into()),
    }
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = 200, description = "Metrics", content((String = "application/openmetrics-text"), (String = "text/plain")))))]
pub(super) async fn metrics(api: Context, accepts: Accepts) -> Result<Response, Failure> {
    let media_type =
        accepts.or_plain_text("application/openmetrics-text; version=1.0.0; charset=utf-8");
    let status = api.handle.status().await?;
    Ok((
        [(CONTENT_TYPE, media_type)],
        api.handle.metrics().text(status),
    )
        .into_response())
}
