//! Seals that prove a ledger to a reader: verified here, and gathered from peers where the node holds too few.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_client::api::ErrorCode;
use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, Seal};

use super::context::{Api, Context};
use super::failure::Failure;
use crate::command::AsOf;

/// How long a request waits for seals that the node has to ask its peers for.
const SEALS_WAIT: Duration = Duration::from_secs(5);
const SEALS_GAP: Duration = Duration::from_millis(200);

/// The name of this node's firm. A node that is not in the map has none, and is convinced by any quorum.
pub(super) fn own_firm(api: &Api, current: &Roster) -> String {
    let own = current.id(&api.key);
    own.map(|own| current.firm(own).name.clone())
        .unwrap_or_default()
}

/// The valid seals on `header` by validators of `roster`, once they convince a reader who relies on `firm`.
pub(super) async fn enough_seals(
    api: &Context,
    header: &Header,
    roster: &Arc<Roster>,
    firm: &str,
) -> Result<AsOf<Vec<Seal>>, Failure> {
    let (sequence, deadline) = (header.sequence, Instant::now() + SEALS_WAIT);
    let mut valid = api.verified_seals.on(sequence);
    loop {
        let mut held = api.seals(sequence).await?;
        let mut seals = std::mem::take(&mut held.value);
        seals.retain(|seal| {
            roster.validator(&seal.signer).is_some()
                && !valid.iter().any(|held| held.signer == seal.signer)
        });
        let header = header.clone();
        let check = move |api: &Api| {
            Ok(Vec::from_iter(
                seals
                    .into_iter()
                    .filter(|seal| seal.is_for(&api.network, &header)),
            ))
        };
        valid.extend(api.work(check).await?);
        api.verified_seals.keep(sequence, valid.clone());
        let sealers = valid
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer));
        if roster.convinces(firm, &sealers.collect()) {
            valid.retain(|seal| roster.validator(&seal.signer).is_some());
            return Ok(AsOf {
                value: valid,
                ..held
            });
        }
        if Instant::now() >= deadline {
            let message = format!(
                "this node holds too few seals on ledger {sequence}, and has asked its peers for more"
            );
            return Err(Failure::new(ErrorCode::TryLater, message));
        }
        api.handle.request_seals(sequence, roster.clone()).await?;
        sleep(SEALS_GAP).await;
    }
}
