//! Fetching the genesis from the seeds, for a node whose folder has none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_ledger::{Genesis, Hash};
use trellis_replica::{Effect, Joining};

use crate::clock::Clock;
use crate::inbox::{Inbox, Item};
use crate::links::Links;

const COMPLAINT_GAP: Duration = Duration::from_secs(10);

/// `None` if the inbox is closed first.
pub(crate) fn fetch_genesis(network: Hash, links: Links, inbox: Arc<Inbox>) -> Option<Genesis> {
    let (mut joining, clock, mut entries) = (Joining::new(network), Clock::start(), Vec::new());
    let mut complain_at = Instant::now() + COMPLAINT_GAP;
    while inbox.take(
        clock.instant(joining.deadline()).min(complain_at),
        &mut entries,
    ) {
        for (item, _place) in entries.drain(..) {
            if let Item::Input(input) = item
                && let Some(genesis) = joining.handle(input)
            {
                return Some(genesis);
            }
        }
        if let Some(Effect::Send { to, message }) = joining.advance(clock.now()) {
            links.switchboard.send(to, message);
        }
        if complain_at <= Instant::now() {
            complain_at += COMPLAINT_GAP;
            tracing::warn!(
                "no seed has sent the genesis yet; check that one is up, and has this key in its trust map"
            );
        }
    }
    None
}
