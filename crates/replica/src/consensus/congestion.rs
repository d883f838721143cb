//! The congestion controller. It is TCP's, with a slot in the place of a packet.
//!
//! | TCP | Here |
//! | --- | --- |
//! | The round-trip time | The *latency*: how long a slot takes from its start until we externalize it |
//! | Pacing | Slots begin an *interval* apart, which is a fixed share of the latency |
//! | The retransmission timeout | The *step* by which rounds are timed: half the latency, and a margin for its spread |
//! | The congestion window | No slot begins while too many rounds are undecided, so each timeout leaves room for one slot fewer |
//! | Explicit congestion notification | A node that is short of processors sees that in how late its ticks are while they have no time to spare, and full links in how late batches come |
//!
//! So whatever slows slots down makes them fewer and their timeouts longer. Where TCP takes means, this takes medians,
//! since some of the samples come from slots that liars led.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use trellis_quorum::NodeSet;

use super::limits::{
    AVERAGED_TICKS, CROWDED_INTERVAL_MS, FEW_FIRMS, FILLING_PERCENT, FILLING_PERCENT_IF_LARGE,
    FIRST_LATENCY_MS, IDLE_LATENESS_PERCENT, LARGE_NETWORK_WEIGHT, LATENCY_SAMPLES,
    MAX_INTERVAL_MS, MAX_STEP_MS, MIN_INTERVAL_MS, MOST_COUNTED_LATENESS_US, SLICE_MEASURE_MS,
};
use crate::context::View;

pub(super) struct Congestion {
    /// The latencies of the last few slots, newest first.
    samples_ms: VecDeque<u64>,
    /// For as many slots, the firm whose first round failed, if one did.
    failed: VecDeque<Option<usize>>,
    /// Their median, and their median distance from that.
    latency_ms: u64,
    spread_ms: u64,
    /// The median round trip to the voting firms that answer. Each counts once, or one with many validators could set it.
    round_trip_ms: u64,
    /// The round trip to the slowest peer that we cannot do without, and when we worked that out.
    slice_round_trip_ms: u64,
    slice_measured_ms: u64,
    /// A running mean of how late our ticks are.
    lateness_us: u64,
    /// How busy our processors have lately been. They count as full until the driver says otherwise.
    busy_percent: u64,
    /// How much longer than usual a body may take, because batches are queueing on their way to us.
    queue_ms: u64,
    /// When they last were.
    queued_ms: Option<u64>,
}

fn median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = values.len().saturating_sub(1) / 2;
    values.get(middle).copied().unwrap_or(0)
}

impl Congestion {
    pub fn new() -> Congestion {
        Congestion {
            samples_ms: VecDeque::new(),
            failed: VecDeque::new(),
            latency_ms: FIRST_LATENCY_MS,
            spread_ms: 0,
            round_trip_ms: 0,
            slice_round_trip_ms: 0,
            slice_measured_ms: 0,
            lateness_us: 0,
            busy_percent: 100,
            queue_ms: 0,
            queued_ms: None,
        }
    }

    /// The most that a slot which opens now will count for. Several slots may sit out one partition, and that says little
    /// about the next. So like TCP's timeout, the step about doubles for each window that outlasts it.
    pub fn longest_sample_ms(&self, view: &View) -> u64 {
        3 * self.step_ms(view)
    }

    /// Notes the firm, if any, whose first round `failed` in a slot that was just decided. Returns whether one did, and so few
    /// have lately that all may be liars. Their rounds must not count, or they would lengthen the very step that they waste.
    pub fn could_be_liars(&mut self, view: &View, failed: Option<usize>) -> bool {
        self.failed.push_front(failed);
        self.failed.truncate(LATENCY_SAMPLES);
        let firms = BTreeSet::from_iter(self.failed.iter().flatten());
        let nodes = firms.iter().map(|firm| view.roster().nodes_of(**firm));
        let nodes = nodes.fold(NodeSet::EMPTY, |all, it| all | it);
        failed.is_some()
            && firms.len() <= view.charter().safety_margin.max(FEW_FIRMS) as usize
            && !view.membership.is_blocking(&nodes)
    }

    /// Firms have other numbers now.
    pub fn on_map_change(&mut self) {
        self.failed.clear();
    }

    pub fn on_decided(&mut self, sample_ms: u64) {
        self.samples_ms.push_front(sample_ms);
        self.samples_ms.truncate(LATENCY_SAMPLES);
        let samples = self.samples_ms.iter();
        self.latency_ms = median(samples.clone().copied());
        self.spread_ms = median(samples.map(|ms| ms.abs_diff(self.latency_ms)));
    }

    /// Slots teach us of slow links only once they end, and with too short a step that takes many rounds. Pings are quicker.
    pub fn measure_links(&mut self, view: &View) {
        let (roster, voters) = (view.roster(), view.membership.federation.voters());
        let firms = (0..roster.map().firms.len()).map(|firm| roster.nodes_of(firm) & voters);
        let measured = |node| match view.key_of(node) {
            key if key == view.key => Some(0),
            key => view.peers.round_trip_ms(&key),
        };
        let nearest = |firm: NodeSet| firm.iter().filter_map(measured).min();
        self.round_trip_ms = median(firms.filter_map(nearest));
        if self.samples_ms.is_empty() && self.round_trip_ms > 0 {
            self.latency_ms = 2 * self.round_trip_ms;
        }
    }

    /// A few peers that begin to lag do not move the median, but if every slice has one, each round waits for it. A peer
    /// that we can do without has no say in this, however it answers.
    pub fn measure_slice(&mut self, view: &View) {
        if view.now.steady_ms < self.slice_measured_ms + SLICE_MEASURE_MS {
            return;
        }
        let mut rest = view.membership.trusted() - view.membership.only_me();
        let measured = |node| Some((view.peers.round_trip_ms(&view.key_of(node))?, node));
        let mut nearest = Vec::from_iter((rest & view.peers.linked()).iter().filter_map(measured));
        nearest.sort_unstable();
        let mut slowest_ms = 0;
        for (ms, node) in nearest {
            if !view.membership.is_blocking(&rest) {
                break;
            }
            (slowest_ms, rest) = (ms, rest.without(node));
        }
        let has_slice = !view.membership.is_blocking(&rest);
        self.slice_round_trip_ms = if has_slice { slowest_ms } else { 0 };
        self.slice_measured_ms = view.now.steady_ms;
    }

    pub fn latency_ms(&self) -> u64 {
        self.latency_ms
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.max(self.slice_round_trip_ms)
    }

    pub fn on_queueing(&mut self, view: &View, extra_wait_ms: u64) {
        self.queue_ms = extra_wait_ms;
        if self.are_links_full() {
            self.queued_ms = Some(view.now.steady_ms);
        }
    }

    pub fn links_full_ms(&self) -> Option<u64> {
        self.queued_ms
    }

    pub fn are_links_full(&self) -> bool {
        self.queue_ms > 0
    }

    pub fn lateness_us(&self) -> u64 {
        self.lateness_us
    }

    pub fn on_tick(&mut self, late: Duration) {
        let late_us = late.as_micros().min(u128::from(MOST_COUNTED_LATENESS_US)) as u64;
        self.lateness_us = (self.lateness_us * (AVERAGED_TICKS - 1) + late_us) / AVERAGED_TICKS;
    }

    pub fn on_busy_percent(&mut self, percent: u64) {
        self.busy_percent = percent;
    }

    /// Ticks are also late after a burst of our own work, or on a noisy host. Fewer slots mend neither, so that lateness
    /// counts in full only as the processors fill.
    fn lateness_percent(&self, view: &View) -> u64 {
        let (from, to) = match view.spreads() {
            true => FILLING_PERCENT_IF_LARGE,
            false => FILLING_PERCENT,
        };
        let filled = self.busy_percent.clamp(from, to) - from;
        IDLE_LATENESS_PERCENT + (100 - IDLE_LATENESS_PERCENT) * filled / (to - from)
    }

    /// Full processors delay each tick many times over before they add much to a slot among distant firms.
    fn load_ms(&self, view: &View) -> u64 {
        let weight = if view.spreads() {
            LARGE_NETWORK_WEIGHT
        } else {
            1
        };
        self.lateness_us * view.config.tuning.lateness_factor * weight / 1_000
    }

    /// The interval that our processors call for. In a small network, one longer than a slot takes would leave them idle.
    /// In a large one they have batches to check meanwhile, and each slot that is saved spares them a thousand messages.
    fn relief_ms(&self, view: &View, latency_ms: u64) -> u64 {
        let load_ms = self.load_ms(view) * self.lateness_percent(view) / 100;
        let crowded_ms = u64::from(view.spreads()) * (2 * load_ms).min(CROWDED_INTERVAL_MS);
        load_ms.min(latency_ms).max(crowded_ms)
    }

    /// The interval that we advise. It goes by the quickest of the newest slots: a standing queue slows them all, and a
    /// failed leader only one.
    pub fn aim_ms(&self, view: &View) -> u64 {
        let newest = self.samples_ms.iter().take(LATENCY_SAMPLES / 2);
        let latency_ms = newest.copied().min().unwrap_or(self.latency_ms);
        let share_ms = latency_ms * view.config.tuning.slot_interval_percent / 100;
        // A disk that has stalled for longer than a whole slot may do so at any sync, and fewer slots need fewer syncs.
        let stall_ms = view.stall_ms.saturating_sub(latency_ms).min(latency_ms);
        let strain_ms = self.relief_ms(view, latency_ms).max(stall_ms);
        // Slots that a narrow window cannot hold would only bunch up behind it.
        let aim_ms = (share_ms.max(latency_ms / view.window())).max(strain_ms);
        aim_ms.clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS)
    }

    /// The interval to keep. Following the `advised` one keeps nodes in step. But that is several ledgers old, so like a
    /// sender that sees congestion begin or end, we do not wait for it once it is far from our own aim.
    pub fn interval_ms(&self, view: &View, advised_ms: Option<u64>) -> u64 {
        let aim_ms = self.aim_ms(view);
        let interval_ms = advised_ms.unwrap_or(aim_ms).clamp(aim_ms / 2, 2 * aim_ms);
        interval_ms.clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS)
    }

    /// A slot takes four message delays, so this is two, and a margin.
    pub fn step_ms(&self, view: &View) -> u64 {
        let spread_ms = (4 * self.spread_ms).min(self.latency_ms / 4);
        self.step_for(view, self.latency_ms, spread_ms)
    }

    /// The step that links, disks and processors explain. Lost messages make slots longer, but not this.
    pub fn lossless_step_ms(&self, view: &View) -> u64 {
        self.step_for(view, 0, 0)
    }

    fn step_for(&self, view: &View, latency_ms: u64, spread_ms: u64) -> u64 {
        let margin_ms = view.config.tuning.timeout_margin_ms.max(spread_ms);
        // Each delay includes a write. If our disk has become slow, others' may have too, and slots would show that too late.
        let two_delays_ms = (latency_ms / 2).max(self.round_trip_ms + 2 * view.write_ms);
        // The margin is there to cover a needed peer that is only a little further off than most.
        let two_delays_ms = match self.slice_round_trip_ms {
            ms if ms > two_delays_ms + margin_ms => ms,
            _ => two_delays_ms,
        };
        (two_delays_ms + margin_ms.max(self.load_ms(view)) + self.queue_ms).min(MAX_STEP_MS)
    }

    /// Whether a slot took clearly longer than most, though no round of it need have timed out. The first few after a start
    /// never did, since there is nothing to judge them by.
    pub fn is_slow(&self, view: &View, took_ms: u64) -> bool {
        self.samples_ms.len() == LATENCY_SAMPLES
            && took_ms > self.latency_ms + self.step_ms(view) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    const LATENCY_MS: u64 = 600;

    fn aim_ms(node: &TestNode, lateness_us: u64) -> u64 {
        aim_ms_at(100, node, lateness_us)
    }

    fn aim_ms_at(busy_percent: u64, node: &TestNode, lateness_us: u64) -> u64 {
        let mut congestion = Congestion::new();
        congestion.on_busy_percent(busy_percent);
        congestion.on_decided(LATENCY_MS);
        (0..1_000).for_each(|_| congestion.on_tick(Duration::from_micros(lateness_us)));
        congestion.aim_ms(&node.view())
    }

    #[test]
    fn a_large_network_on_full_machines_keeps_slots_further_apart_than_they_take() {
        let (small, mut large) = (TestNode::new(), TestNode::new());
        large.use_forwarders();
        assert!(aim_ms(&large, 1_500) > LATENCY_MS);
        assert_eq!(aim_ms(&large, 20_000), CROWDED_INTERVAL_MS);
        assert_eq!(aim_ms(&small, 20_000), LATENCY_MS);
        assert_eq!(aim_ms(&large, 150), aim_ms(&small, 150));
    }

    #[test]
    fn late_ticks_slow_no_slots_while_processors_have_time_to_spare() {
        let (small, mut large) = (TestNode::new(), TestNode::new());
        large.use_forwarders();
        let usual_ms = aim_ms(&large, 0);
        assert_eq!(aim_ms_at(30, &large, 1_500), usual_ms);
        assert_eq!(aim_ms_at(85, &small, 5_000), usual_ms);
        assert!(aim_ms_at(70, &large, 1_500) > usual_ms);
        assert_eq!(aim_ms_at(80, &large, 1_500), aim_ms(&large, 1_500));
    }
}
