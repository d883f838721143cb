//! Seals that prove a ledger to a reader: verified here, and gathered from peers where the node holds too few.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use trellis_client::api::ErrorCode;
use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, Seal};

use super::context::{Api, Context};
use super::failure::Failure;

/// How long a request waits for seals that the node has to ask its peers for.
const SEALS_WAIT: Duration = Duration::from_secs(5);
const SEALS_GAP: Duration = Duration::from_millis(200);
/// With 130 validators, that is 3 MB.
const MOST_VERIFIED_LEDGERS: usize = 256;

/// The seals that have been found valid, on the ledgers that were asked about last. Every reader who follows the trust
/// map asks about the same ones.
#[derive(Default)]
pub(crate) struct VerifiedSeals(Mutex<VecDeque<(u64, Vec<Seal>)>>);

impl VerifiedSeals {
    fn on(&self, sequence: u64) -> Vec<Seal> {
        self.0
            .lock()
            .iter()
            .find(|(held, _)| *held == sequence)
            .map(|(_, seals)| seals.clone())
            .unwrap_or_default()
    }

    fn keep(&self, sequence: u64, seals: Vec<Seal>) {
        let mut ledgers = self.0.lock();
        ledgers.retain(|(held, _)| *held != sequence);
        ledgers.push_front((sequence, seals));
        ledgers.truncate(MOST_VERIFIED_LEDGERS);
    }
}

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
) -> Result<(u64, Vec<Seal>), Failure> {
    let (sequence, deadline) = (header.sequence, Instant::now() + SEALS_WAIT);
    let mut valid = api.verified_seals.on(sequence);
    loop {
        let (as_of, mut seals) = api.seals(sequence).await?;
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
            return Ok((as_of, valid));
        }
        if Instant::now() >= deadline {
            let message = format!(
                "this node holds too few seals on ledger {sequence}, and has asked its peers for more"
            );
            return Err(Failure::new(ErrorCode::TryLater, message));
        }
        let roster = roster.clone();
        api.ask(move |replica, now| replica.want_seals(now, sequence, roster))
            .await?;
        sleep(SEALS_GAP).await;
    }
}
