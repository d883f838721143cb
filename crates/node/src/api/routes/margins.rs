//! How much the network can take, as this node sees it now.

use std::time::{Duration, Instant};

use axum::Json;
use trellis_client::api::{FirmMargin, Margin, Margins};
use trellis_ledger::trust::Roster;
use trellis_quorum::NodeSet;
use trellis_quorum::analysis::{find_split, halting_outages};

use crate::api::caches::CachedMargins;
use crate::api::context::Context;
use crate::api::failure::Failure;

/// For each of the two searches. What they have not settled by then is given as a lower bound.
const SEARCH_TIME: Duration = Duration::from_secs(1);
/// How long a request waits for another's search, which may itself have waited five seconds for a thread.
const SEARCH_WAIT: Duration = Duration::from_secs(10);

/// The margins of safety and liveness
///
/// How many firms could lie without splitting the network; and for each firm, how many others could go down, on top of
/// the validators that this node misses now, without stopping it.
#[utoipa::path(get, path = "/v1/trust/margins", tag = "trust",
    responses((status = 200, description = "Counted in firms", body = Margins)))]
pub(super) async fn margins(api: Context) -> Result<Json<Margins>, Failure> {
    let api = api.free_of_charge();
    let held = api.handle.present_validators().await?;
    let (as_of, roster, names) = (held.sequence, held.roster, held.value);
    let present: NodeSet = roster
        .validators()
        .iter()
        .filter(|id| names.contains(&roster.node(*id).name))
        .collect();
    drop(names);
    let trust_map = roster.hash();
    // The request itself waits, so that one which is given up leaves nothing behind.
    let waited = tokio::time::timeout(SEARCH_WAIT, api.margins.clone().lock_owned()).await;
    let mut last = waited.map_err(|_| Failure::busy())?;
    // The one search goes on if its client leaves, so that clients who come and go cannot start one after another.
    let search = tokio::spawn(async move {
        let margins = match last.take_if(|cached| cached.trust_map == trust_map) {
            Some(cached) if cached.present == present => cached.margins,
            cached => {
                let liars = cached.map(|cached| cached.margins.liars);
                let liars = move |roster: &Roster| liars.unwrap_or_else(|| safety(roster));
                api.work(move |_| {
                    Ok(Margins {
                        as_of,
                        liars: liars(&roster),
                        firms: liveness(&roster, &present),
                    })
                })
                .await?
            }
        };
        *last = Some(CachedMargins {
            trust_map,
            present,
            margins: margins.clone(),
        });
        Ok(Json(Margins { as_of, ..margins }))
    });
    search.await.map_err(|_| Failure::busy())?
}

fn safety(roster: &Roster) -> Margin {
    let (began, parties, mut margin) = (Instant::now(), roster.parties(), Margin::default());
    for liars in 0..=parties.count() {
        let Ok(split) = find_split(roster.fbas(), &parties, liars, &|| {
            began.elapsed() < SEARCH_TIME
        }) else {
            break;
        };
        margin.broken_by = split.map(|split| roster.firm_names(&split.liars));
        if margin.broken_by.is_some() {
            break;
        }
        margin.takes = Some(liars as u32);
    }
    margin
}

fn liveness(roster: &Roster, present: &NodeSet) -> Vec<FirmMargin> {
    let (began, parties) = (Instant::now(), roster.parties());
    let mut margins = vec![Margin::default(); parties.count()];
    for failures in 0..parties.count() {
        let keep_going = || failures == 0 || began.elapsed() < SEARCH_TIME;
        let Ok(outages) = halting_outages(roster.fbas(), &parties, present, failures, &keep_going)
        else {
            break;
        };
        for (margin, outage) in margins
            .iter_mut()
            .zip(outages)
            .filter(|(margin, _)| margin.broken_by.is_none())
        {
            match outage {
                Some(down) => margin.broken_by = Some(roster.firm_names(&down)),
                None => margin.takes = Some(failures as u32),
            }
        }
        if margins.iter().all(|margin| margin.broken_by.is_some()) {
            break;
        }
    }
    let firms = roster.map().firms.iter().zip(margins);
    firms
        .map(|(firm, outages)| FirmMargin {
            firm: firm.name.clone(),
            outages,
        })
        .collect()
}
