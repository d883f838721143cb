//! Word of a rush, from node to node.
//!
//! Each node's gauges show a rush at another moment, and some never do, because the others' rations have ended it
//! for them. Such a node would take on all that the others refuse, keep its clients waiting, and then be shunned.
//! Nor do ledgers show what a lane would have taken: one that was held up once looks like one that has no clients.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::shares::span_ms;
use crate::{Alarm, Message, Now, Replica};

/// An alarm stands for a span and this part of one, since rations are not drawn up evenly.
const GRACE_PART: u64 = 2;

/// The last from each validator, ourselves included, and when it lapses.
#[derive(Default)]
pub(super) struct Alarms(BTreeMap<PublicKey, (Alarm, u64)>);

impl Alarms {
    pub fn lapse(&mut self, now: Now) {
        self.0.retain(|_, (_, until_ms)| now.steady_ms <= *until_ms);
    }

    pub fn refused_by(&self, lane: &PublicKey) -> u64 {
        self.0.get(lane).map_or(0, |(alarm, _)| alarm.refused)
    }
}

impl Replica {
    pub(super) fn raise_alarm(&mut self, now: Now, alarm: Alarm) {
        if self.seat.validator().is_some() {
            self.broadcast(Message::Rationing(alarm));
            self.keep_alarm(now, self.key, alarm);
        }
    }

    /// It takes a blocking set, so liars alone cannot make us ration.
    pub(crate) fn on_alarm(&mut self, now: Now, from: PublicKey, alarm: Alarm) {
        if self
            .seat
            .roster
            .id(&from)
            .is_some_and(|node| self.seat.roster.validators().contains(node))
        {
            self.keep_alarm(now, from, alarm);
        }
        if self.is_rationing() {
            return;
        }
        self.allowance.alarms.lapse(now);
        if let Some(pace) = self.common_pace() {
            self.begin_rush(now, pace);
        }
    }

    /// If a blocking set is rationing: the middle of their paces. Liars alone can move neither end of it, unless
    /// they are needed to make up that set.
    pub(super) fn common_pace(&self) -> Option<u64> {
        let mut paces: Vec<u64> = self
            .allowance
            .alarms
            .0
            .values()
            .map(|(alarm, _)| alarm.pace)
            .collect();
        paces.sort_unstable();
        let low = paces.partition_point(|pace| !self.do_alarms_block(|alarm| alarm.pace <= *pace));
        let high = paces
            .partition_point(|pace| self.do_alarms_block(|alarm| alarm.pace >= *pace))
            .checked_sub(1)?;
        Some(paces.get(low)?.midpoint(paces[high]))
    }

    pub(super) fn do_alarms_block(&self, counts: impl Fn(&Alarm) -> bool) -> bool {
        let counted = self
            .allowance
            .alarms
            .0
            .iter()
            .filter(|(_, (alarm, _))| counts(alarm));
        let nodes: NodeSet = counted
            .filter_map(|(key, _)| self.seat.roster.id(key))
            .collect();
        !nodes.is_empty() && self.seat.is_blocking(&nodes)
    }

    fn keep_alarm(&mut self, now: Now, from: PublicKey, alarm: Alarm) {
        let span_ms = span_ms(&self.genesis.charter);
        self.allowance.alarms.0.insert(
            from,
            (alarm, now.steady_ms + span_ms + span_ms / GRACE_PART),
        );
    }
}
