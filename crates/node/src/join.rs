//! Fetching the genesis from the seeds, for a node whose folder has none.

use std::time::{Duration, Instant};

use trellis_ledger::{Genesis, Hash};
use trellis_replica::{Effect, Joining};

use crate::clock::Clock;
use crate::inbox::Item;
use crate::links::Links;

const WARNING_GAP: Duration = Duration::from_secs(10);

/// `None` if the inbox is closed first.
pub(crate) fn fetch_genesis(network: Hash, links: Links) -> Option<Genesis> {
    let (mut joining, clock, mut entries) = (Joining::new(network), Clock::start(), Vec::new());
    let mut warn_at = Instant::now() + WARNING_GAP;
    while links.receive(clock.instant(joining.deadline()).min(warn_at), &mut entries) {
        for entry in entries.drain(..) {
            if let Item::Input(input) = entry.item
                && let Some(genesis) = joining.handle(input)
            {
                return Some(genesis);
            }
        }
        if let Some(Effect::Send { to, message }) = joining.advance(clock.now()) {
            links.table.send(to, message);
        }
        if warn_at <= Instant::now() {
            warn_at += WARNING_GAP;
            tracing::warn!(
                "no seed has sent the genesis yet; check that one is up, and has this key in its trust map"
            );
        }
    }
    None
}
