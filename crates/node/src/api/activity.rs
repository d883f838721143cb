//! The last day as this node saw it, minute by minute, for the console's charts. It is kept in memory only; for a
//! record that lasts, there is Prometheus.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use trellis_client::api::{Activity, Minute};
use trellis_ledger::trust::{Firm, TrustMap};

use super::pending::{ConfirmationTimes, summarize};
use crate::handle::Handle;

const SAMPLE_GAP: Duration = Duration::from_secs(5);
const MINUTE_MS: u64 = 60_000;
const KEPT_MINUTES: usize = 24 * 60;

/// What happened between two looks at the node.
pub(super) struct Sample {
    pub end_ms: u64,
    pub length_ms: u64,
    pub payments: u64,
    pub waits_ms: Vec<u64>,
    pub firms_down: Vec<String>,
}

#[derive(Default)]
pub(crate) struct ActivityLog(Mutex<Minutes>);

#[derive(Default)]
struct Minutes {
    minutes: VecDeque<Minute>,
    /// Those of the last minute.
    waits_ms: Vec<u64>,
}

impl ActivityLog {
    /// Samples the node until it stops. While it is not serving, it may be replaying old payments and sees no peers.
    pub(super) async fn record(&self, handle: &Handle, times: &ConfirmationTimes) {
        let mut before: Option<(tokio::time::Instant, u64)> = None;
        while let Ok(status) = handle.status().await {
            let (now, confirmed) = (
                tokio::time::Instant::now(),
                status.counters.payments_confirmed,
            );
            let waits_ms = times.take_new();
            if let Some((then, confirmed_then)) = before.filter(|_| status.serving) {
                let roster = handle.view().borrow().roster.clone();
                self.add(Sample {
                    end_ms: now_ms(),
                    length_ms: (now - then).as_millis() as u64,
                    payments: confirmed - confirmed_then,
                    waits_ms,
                    firms_down: firms_down(roster.map(), &status.present),
                });
            }
            before = status.serving.then_some((now, confirmed));
            tokio::time::sleep(SAMPLE_GAP).await;
        }
    }

    pub(super) fn add(&self, sample: Sample) {
        let Minutes { minutes, waits_ms } = &mut *self.0.lock();
        let start_ms = sample.end_ms - sample.end_ms % MINUTE_MS;
        // Once a clock has been set back, what it dated later would be out of order.
        minutes.retain(|minute| minute.start_ms <= start_ms);
        let mut minute = minutes
            .pop_back_if(|last| last.start_ms == start_ms)
            .unwrap_or_else(|| {
                waits_ms.clear();
                Minute {
                    start_ms,
                    ..Minute::default()
                }
            });
        minute.observed_ms += sample.length_ms;
        minute.payments += sample.payments;
        waits_ms.extend(sample.waits_ms);
        minute.wait = summarize(waits_ms.clone());
        for firm in sample.firms_down {
            *minute.down_ms.entry(firm).or_default() += sample.length_ms;
        }
        minutes.push_back(minute);
        minutes.retain(|minute| start_ms - minute.start_ms < KEPT_MINUTES as u64 * MINUTE_MS);
    }

    pub fn report(&self) -> Activity {
        Activity {
            minutes: self.0.lock().minutes.iter().cloned().collect(),
        }
    }
}

fn firms_down(map: &TrustMap, present: &[String]) -> Vec<String> {
    let is_down = |firm: &&Firm| {
        let up = firm
            .validators()
            .filter(|node| present.contains(&node.name));
        2 * up.count() <= firm.validators().count()
    };
    map.firms
        .iter()
        .filter(is_down)
        .map(|firm| firm.name.clone())
        .collect()
}

fn now_ms() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_millis() as u64
}
