//! Handing out the proof of a fork, for a node that will not run again on its folder.
//!
//! A peer that was cut off has missed the node's last words. So each start that the fork refuses first tells whoever links.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use trellis_ledger::{Header, MAX_WINDOW, Seal};
use trellis_replica::{Fork, History, Input, Message, Now};

use crate::inbox::Item;
use crate::links::Links;

/// Long enough for links to come up across the world.
const TELLING: Duration = Duration::from_secs(3);
/// By then the firms may have chosen a chain, and a node that was forgotten in a loop of restarts must not stop them again.
const NEWS_MS: u64 = 3_600_000;

pub(crate) fn is_news(fork: &Fork, tip: &Header, now: Now) -> bool {
    let last_closed_ms = tip.close_time_ms.max(fork.theirs.close_time_ms);
    now.wall_ms.abs_diff(last_closed_ms) < NEWS_MS
}

pub(crate) fn tell_peers(fork: &Fork, history: &dyn History, links: Links) {
    let (end, mut told, mut entries) = (Instant::now() + TELLING, BTreeSet::new(), Vec::new());
    while Instant::now() < end && links.receive(end, &mut entries) {
        for entry in entries.drain(..) {
            if let Item::Input(Input::Message {
                from,
                message: Message::Closed { header, .. },
            }) = entry.item
                && told.insert(from)
            {
                let theirs = vec![(fork.theirs.clone(), fork.seals.clone())];
                let chains = [theirs, our_ledgers_near(history, header.sequence)];
                for message in chains.into_iter().flat_map(show) {
                    links.table.send(vec![from], message);
                }
            }
        }
        links.flush();
    }
}

/// Newest first. The newest may lack some seals.
fn our_ledgers_near(history: &dyn History, their_tip: u64) -> Vec<(Header, Vec<Seal>)> {
    let sequences = (1..=their_tip.min(history.tip())).rev();
    let sealed = |it| {
        Some((
            history.header_at_hand(it).ok()??,
            history.seals_at_hand(it).ok()?,
        ))
    };
    sequences
        .take(MAX_WINDOW as usize + 1)
        .filter_map(sealed)
        .collect()
}

/// A peer takes seals from far before its tip only once it has been told of a rival ledger there.
fn show(chain: Vec<(Header, Vec<Seal>)>) -> impl Iterator<Item = Message> {
    let tip = chain.first().map(|(header, _)| Message::Closed {
        header: header.clone(),
        seal: None,
    });
    let seals = (chain.into_iter()).map(|(header, seals)| Message::Seals { header, seals });
    tip.into_iter().chain(seals)
}
