//! The replica's thread writes outputs and index entries itself. If such a write never returns, that thread cannot
//! say that the disk has hung, so the API's thread says it instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;

const TICK: Duration = Duration::from_millis(250);
/// Three seconds. Ticks are counted, and not time, so that a process which was only paused does not blame its disk.
const STUCK_TICKS: u32 = 12;

/// Zero while the replica is between two pieces of work, and otherwise one more than the ticks that this one has taken.
#[derive(Clone)]
pub(crate) struct Watchdog(Arc<AtomicU32>);

impl Watchdog {
    /// Sets `is_disk_hung` while the replica is stuck. The replica clears it. It must be started on the API's runtime.
    pub fn start(is_disk_hung: watch::Sender<bool>) -> Watchdog {
        let ticks = Arc::new(AtomicU32::new(0));
        let watchdog = Watchdog(ticks.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(TICK).await;
                is_disk_hung.send_if_modified(|is_hung| {
                    let seen = ticks.load(Relaxed);
                    let goes_on = seen > 0
                        && ticks
                            .compare_exchange(seen, seen + 1, Relaxed, Relaxed)
                            .is_ok();
                    goes_on && seen >= STUCK_TICKS && !std::mem::replace(is_hung, true)
                });
            }
        });
        watchdog
    }

    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.store(1, Relaxed);
        let outcome = work();
        self.0.store(0, Relaxed);
        outcome
    }
}
