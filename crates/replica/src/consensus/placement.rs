//! Giving each slot's first round to a validator near the middle of the network.
//!
//! A payment travels to the leader, and the proposal from there to everyone, so a remote leader delays it twice. Each
//! validator measures its mean distance to the others, and tells them. Those among the nearest call themselves
//! *central*. Later rounds go to anyone, so losing the central region costs one round, and a validator that lies
//! about its place gains only first turns, which it loses as soon as it wastes one.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::limits::{CENTRAL_WITHIN_PERCENT, REMOTE_FROM_PERCENT};
use crate::context::{Context, View};
use crate::{Message, Place};

#[derive(Default)]
pub(super) struct Placement {
    /// The newest report of each validator, this one included.
    places: BTreeMap<PublicKey, Place>,
}

impl Place {
    fn is_central_in(&self, slot: u64) -> bool {
        if slot >= self.from_slot {
            self.is_central
        } else {
            !self.is_central
        }
    }
}

impl Placement {
    pub fn on_report(&mut self, view: &View, from: PublicKey, place: Place) {
        if view.roster().validator(&from).is_some() {
            self.places.insert(from, place);
        }
    }

    pub fn central(&self, view: &View, slot: u64) -> NodeSet {
        let central = self
            .places
            .iter()
            .filter(|(_, place)| place.is_central_in(slot));
        central
            .filter_map(|(key, _)| view.roster().validator(key))
            .collect()
    }

    pub fn tell(&self, cx: &mut Context, peer: PublicKey) {
        if let Some(place) = self.places.get(&cx.key) {
            cx.send(peer, Message::Place(*place));
        }
    }

    /// Works out our place from the latest round trips, and tells everyone.
    pub fn report(&mut self, cx: &mut Context) {
        self.places
            .retain(|key, _| cx.roster().validator(key).is_some());
        let others = cx.present() - cx.membership.only_me();
        let is_wanted = cx.window() > 1 && cx.config.tuning.central_firms_percent > 0;
        if !is_wanted || !cx.membership.is_validator() || others.is_empty() {
            return;
        }
        let total_ms: u64 = others
            .iter()
            .map(|node| cx.peers.one_way_ms(&cx.key_of(node)))
            .sum();
        let distance_ms = (total_ms / others.len() as u64) as u32;
        let before = self.places.get(&cx.key).copied().unwrap_or_default();
        let is_central = is_central(distance_ms, before.is_central, self.benchmark_ms(cx));
        // A change holds from a slot that nobody has begun, so that all nodes follow the same leader in each.
        let place = match is_central == before.is_central || cx.tip() < before.from_slot {
            true => Place {
                distance_ms,
                ..before
            },
            false => Place {
                distance_ms,
                is_central,
                from_slot: cx.tip() + cx.window(),
            },
        };
        self.places.insert(cx.key, place);
        cx.broadcast(Message::Place(place));
    }

    /// The distance within which the nearest firms lie: a share of those present, and more than may be lying.
    fn benchmark_ms(&self, view: &View) -> Option<u32> {
        let (roster, present) = (view.roster(), view.present());
        let mut by_firm = BTreeMap::new();
        for (key, place) in &self.places {
            if let Some(node) = roster.validator(key).filter(|node| present.contains(*node)) {
                by_firm
                    .entry(roster.firm_index(node))
                    .or_insert(place.distance_ms);
            }
        }
        let mut distances: Vec<u32> = by_firm.into_values().collect();
        distances.sort_unstable();
        let share = distances.len() * view.config.tuning.central_firms_percent as usize / 100;
        distances
            .get(share.max(2 * view.charter().safety_margin as usize + 1))
            .copied()
    }
}

/// Between the two bounds a validator stays what it was, so that noise changes nothing.
fn is_central(distance_ms: u32, was_central: bool, benchmark_ms: Option<u32>) -> bool {
    let percent = if was_central {
        REMOTE_FROM_PERCENT
    } else {
        CENTRAL_WITHIN_PERCENT
    };
    benchmark_ms.is_some_and(|benchmark_ms| {
        u64::from(distance_ms) * 100 <= u64::from(benchmark_ms) * percent
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_near_the_benchmark_does_not_change_who_is_central() {
        assert!(is_central(100, false, Some(100)));
        assert!(!is_central(108, false, Some(100)));
        assert!(is_central(108, true, Some(100)));
        assert!(!is_central(130, true, Some(100)));
    }

    #[test]
    fn a_change_holds_only_from_the_slot_that_it_names() {
        let place = Place {
            distance_ms: 60,
            is_central: true,
            from_slot: 30,
        };
        assert!(!place.is_central_in(29) && place.is_central_in(30));
        assert!(!Place::default().is_central_in(1));
    }
}
