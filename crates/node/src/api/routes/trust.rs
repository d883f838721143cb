//! The trust map, its changes, and edits to it.

use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{
    EditInfo, EditList, EditState, EditSubmitted, ErrorCode, MapChangePage, MotionsReply,
    TrustMapReply,
};
use trellis_ledger::trust::{Follower, Motion, Roster, SignedEdit, Stage, Verdict};
use trellis_replica::EditNotTaken;
use utoipa::IntoParams;

use crate::api::body::Upload;
use crate::api::context::Context;
use crate::api::failure::{Failure, InQuery};
use crate::api::seals::{an_honest_seal, own_firm, prove_change};

/// Each comes with a seal of every validator.
const CHANGES_IN_A_PAGE: usize = 32;

/// The trust map in force
#[utoipa::path(get, path = "/v1/trust/map", tag = "trust",
    responses((status = 200, description = "The map", body = TrustMapReply)))]
pub(super) async fn trust_map(api: Context) -> Result<Response, Failure> {
    let view = api.served().await?;
    let as_of = view.tip.sequence;
    api.download_json(
        as_of,
        &TrustMapReply {
            as_of,
            hash: view.roster.hash(),
            map: view.roster.map().clone(),
        },
    )
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ChangesQuery {
    /// The ledger that left the map which the reader holds. By default the genesis.
    after: Option<u64>,
}

/// Changes of the trust map
///
/// For a reader with an old map. Check each change's seals under the map in hand, apply its edit, and compare the
/// result's hash with the header's `trust_map`.
#[utoipa::path(get, path = "/v1/trust/changes", tag = "trust", params(ChangesQuery),
    responses((status = 200, description = "The next few", body = MapChangePage)))]
pub(super) async fn map_changes(
    api: Context,
    InQuery(query): InQuery<ChangesQuery>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    let as_of = view.tip.sequence;
    let read = api.work(move |api| {
        Ok(api
            .maps
            .lock()
            .changes(query.after.unwrap_or(0), as_of, CHANGES_IN_A_PAGE)?)
    });
    let mut changes = read.await?;
    // Seals reach the disk after their ledger, so a crash can leave too few. A change without them proves nothing.
    for change in &mut changes {
        let (served, before) = (view.clone(), change.header.sequence - 1);
        let roster = api
            .work(move |api| api.roster_after(&served, before))
            .await?;
        let reader = Follower {
            network: api.network,
            firm: own_firm(&api, &view.roster),
            sequence: 0,
            roster,
            restarts: view.restarts.clone(),
        };
        prove_change(&api, reader, &view.roster, change).await?;
    }
    api.download_json(as_of, &MapChangePage { as_of, changes })
}

/// Submit a trust edit
///
/// The node checks only that a ledger would take it as pending. Whether it is safe is then up to every validator.
/// Sending the same edit again does no harm.
#[utoipa::path(post, path = "/v1/trust/edits", tag = "trust", request_body = SignedEdit,
    responses((status = 200, description = "The node has taken it on", body = EditSubmitted)))]
pub(super) async fn submit_edit(
    api: Context,
    upload: Upload,
) -> Result<Json<EditSubmitted>, Failure> {
    let (view, _share) = (api.served().await?, upload.share.clone());
    // Forgeries are stopped here, where they cost the replica nothing.
    let verified = api.work(move |_| {
        let signed: SignedEdit = upload.json()?;
        signed
            .verify(&view.roster, &view.rulebook)
            .map_err(EditNotTaken::from)?;
        Ok((signed.edit.id(), signed))
    });
    let (id, signed) = verified.await?;
    let taken = api.handle.submit_edit(signed).await?;
    let as_of = taken.sequence;
    taken.value?;
    Ok(Json(EditSubmitted { as_of, id }))
}

impl From<EditNotTaken> for Failure {
    fn from(why: EditNotTaken) -> Failure {
        let code = if matches!(why, EditNotTaken::Invalid(_) | EditNotTaken::Restart) {
            ErrorCode::BadEdit
        } else {
            ErrorCode::TryLater
        };
        Failure::new(code, why)
    }
}

/// Each firm's latest trust edit
///
/// One that this node refuses comes with the witness.
#[utoipa::path(get, path = "/v1/trust/edits", tag = "trust",
    responses((status = 200, description = "The edits", body = EditList)))]
pub(super) async fn edits(api: Context) -> Result<Response, Failure> {
    let held = api.handle.edits().await?;
    let (as_of, roster, close_time_ms) = (held.sequence, held.roster, held.close_time_ms);
    let edits = held
        .value
        .into_iter()
        .map(|(motion, verdict)| describe(&motion, verdict, &roster, close_time_ms))
        .collect();
    api.download_json(as_of, &EditList { as_of, edits })
}

/// What a new edit must follow, with proof
///
/// For an admin who takes no node's word for its firm's last serial, or for the firms' last decision. The seals are those of
/// any quorum, or of all that two quorums share, since the firm may be editing because its set has failed. The genesis has none.
#[utoipa::path(get, path = "/v1/trust/motions", tag = "trust",
    responses((status = 200, description = "The edits' bytes, a header that commits to them, and seals", body = MotionsReply)))]
pub(super) async fn motions(api: Context) -> Result<Response, Failure> {
    let held = api.handle.motions().await?;
    let (as_of, mut sealed) = (held.sequence, held.value);
    if as_of > 0 {
        let seals = an_honest_seal(&api, &sealed.header, &held.roster);
        sealed.seals = seals.await?.value;
    }
    api.download_json(as_of, &MotionsReply { as_of, sealed })
}

fn describe(
    motion: &Motion,
    verdict: Option<Verdict>,
    roster: &Roster,
    close_time_ms: u64,
) -> EditInfo {
    let (state, enacted_in) = match (motion.stage, &verdict) {
        (Stage::Enacted { ledger }, _) => (EditState::Enacted, Some(ledger)),
        (Stage::Lapsed, _) => (EditState::Lapsed, None),
        (Stage::Pending, None) => (EditState::Checking, None),
        (Stage::Pending, Some(Verdict::Unknown)) => (EditState::Undecided, None),
        (Stage::Pending, Some(Verdict::Refuse(_))) => (EditState::Refused, None),
        (Stage::Pending, Some(Verdict::Endorse)) => (EditState::Endorsed, None),
    };
    let refusal = if let Some(Verdict::Refuse(refusal)) = verdict {
        Some(refusal)
    } else {
        None
    };
    EditInfo {
        id: motion.id,
        edit: (*motion.edit).clone(),
        state,
        taken_in: motion.taken_in,
        lapses_ms: motion.lapses_ms,
        rate_limited: motion.is_rate_limited(close_time_ms),
        enacted_in,
        endorsers: roster.names(&motion.endorsers()),
        reason: refusal.as_ref().map(ToString::to_string),
        refusal,
    }
}
