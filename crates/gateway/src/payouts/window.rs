//! How many rows may be under way to one firm: delay-based congestion control, as in TCP Vegas and LEDBAT.
//!
//! Rows share every queue with other payments, in this gateway, at the nodes, and at partners that it cannot see into. Whatever
//! a row waits there, another payment would wait too. So the window shrinks whenever rows take longer than they do unhindered.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::clock::millis;

const LEAST_ROWS: usize = 64;
/// A new window lets rows go at this rate for the time of one ledger, as a paced initial window in TCP...
const FIRST_ROWS_PER_MS: u64 = 1;
/// ...up to this many. From the least size, 1,000 rows would take three rounds.
const MOST_FIRST_ROWS: u64 = 512;
/// Half of the open transfers that a partner allows this firm.
const MOST_ROWS: usize = 4_096;
/// In one round. It bounds the queue that a wrong guess causes.
const MOST_NEW_ROWS: usize = 1_024;
/// The queueing delay that rows may cause, unless a quarter of their time is more. With none at all, they would leave the gateway idle between ledgers.
const TARGET_DELAY: Duration = Duration::from_millis(150);
/// If the fewest rows are slow for this long, the network has become so. Any sooner, it may be another firm's rows that queue.
const PATIENCE: Duration = Duration::from_secs(10);
/// A full window hides that the network has become quicker. So after this many rounds it starts small again, as in BBR.
const ROUNDS_BETWEEN_PROBES: u64 = 64;

/// The payees' firm, and the desk if there is one. Rows that a desk holds up keep their places, so they share none with others.
type Firms = (String, Option<String>);

/// All payouts share them, and one that no lane uses is forgotten.
#[derive(Default)]
pub struct Windows {
    open: Mutex<HashMap<Firms, Weak<Window>>>,
    ledger_ms: AtomicU64,
}

impl Windows {
    /// How long the ledger has just taken for a record.
    pub fn note_ledger_time(&self, time: Duration) {
        self.ledger_ms.store(millis(time), Ordering::Relaxed);
    }

    pub fn of(&self, firms: Firms) -> Arc<Window> {
        let first = MOST_FIRST_ROWS.min(FIRST_ROWS_PER_MS * self.ledger_ms.load(Ordering::Relaxed));
        let mut windows = self.open.lock();
        let window = windows
            .get(&firms)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| Window::new(LEAST_ROWS.max(first as usize)).into());
        windows.insert(firms, Arc::downgrade(&window));
        window
    }
}

pub struct Window {
    places: Semaphore,
    state: Mutex<State>,
}

struct State {
    size: usize,
    /// Places that are in use, and beyond `size`.
    excess: usize,
    /// How long a row takes when it waits in no queue.
    unhindered: Duration,
    /// How long it has had its least size.
    time_at_least: Duration,
    rounds: u64,
    /// The rows that have been paid in this round, which ends after a window's worth, and the sum of their times.
    rows: usize,
    time: Duration,
}

/// One row's place in a window.
pub struct Place(Arc<Window>);

impl Window {
    fn new(size: usize) -> Window {
        Window {
            places: Semaphore::new(size),
            state: Mutex::new(State { size, ..State::NEW }),
        }
    }

    /// Payouts take turns at it.
    pub async fn place(self: &Arc<Self>) -> Place {
        self.places
            .acquire()
            .await
            .expect("it is never closed")
            .forget();
        Place(self.clone())
    }
}

impl Place {
    pub fn paid_after(self, time: Duration) {
        let new_places = self.0.state.lock().note(time);
        self.0.places.add_permits(new_places);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        match &mut self.0.state.lock().excess {
            0 => self.0.places.add_permits(1),
            excess => *excess -= 1,
        }
    }
}

impl State {
    const NEW: State = State {
        size: LEAST_ROWS,
        excess: 0,
        unhindered: Duration::MAX,
        time_at_least: Duration::ZERO,
        rounds: 0,
        rows: 0,
        time: Duration::ZERO,
    };

    /// Returns how many places that adds.
    fn note(&mut self, time: Duration) -> usize {
        (self.rows, self.time) = (self.rows + 1, self.time + time);
        if self.rows < self.size {
            return 0;
        }
        let mean = std::mem::take(&mut self.time) / std::mem::take(&mut self.rows) as u32;
        self.time_at_least = match self.size {
            LEAST_ROWS => self.time_at_least + mean,
            _ => Duration::ZERO,
        };
        if mean < self.unhindered || self.time_at_least > PATIENCE {
            self.unhindered = mean;
        }
        let places = self.size + self.excess;
        self.rounds += 1;
        let wanted = match self.rounds % ROUNDS_BETWEEN_PROBES {
            0 => LEAST_ROWS,
            _ => (self.size as f64 * self.factor(mean)) as usize,
        };
        self.size = wanted.clamp(LEAST_ROWS, MOST_ROWS.min(self.size + MOST_NEW_ROWS));
        self.excess = places.saturating_sub(self.size);
        self.size.saturating_sub(places)
    }

    /// On a full path, a row's time is in proportion to the window. Far from full, that rule would take dozens of slow rounds to
    /// open the window, so there it is the delay that is taken to be in proportion.
    fn factor(&self, mean: Duration) -> f64 {
        let target = TARGET_DELAY.max(self.unhindered / 4);
        let if_full = (self.unhindered + target).div_duration_f64(mean);
        let if_free = (target / 2).div_duration_f64(mean - self.unhindered);
        if_full.max(if_free).clamp(0.5, 4.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate of rows and their delay in milliseconds, after many rounds on a path that takes `base_ms` and carries `capacity` a second.
    fn settle(state: &mut State, base_ms: f64, capacity: f64) -> (f64, f64) {
        let time_ms = |state: &State| base_ms.max(1_000.0 * state.size as f64 / capacity);
        for _ in 0..200_000 {
            state.note(Duration::from_secs_f64(time_ms(state) / 1_000.0));
        }
        (
            1_000.0 * state.size as f64 / time_ms(state),
            time_ms(state) - base_ms,
        )
    }

    #[test]
    fn the_first_window_is_the_larger_the_slower_the_ledger_is() {
        let sizes = [20, 300, 9_000].map(|ledger_ms| {
            let windows = Windows::default();
            windows.note_ledger_time(Duration::from_millis(ledger_ms));
            windows.of(Firms::default()).places.available_permits()
        });
        assert_eq!(sizes, [64, 300, 512]);
    }

    #[test]
    fn a_slow_and_empty_path_is_filled_within_six_rounds() {
        let mut state = State::NEW;
        for _ in 0..6 {
            (0..state.size).for_each(|_| _ = state.note(Duration::from_secs(1)));
        }
        assert_eq!(state.size, MOST_ROWS);
    }

    #[test]
    fn rows_fill_a_path_and_queue_for_no_longer_than_the_target_as_it_changes() {
        let mut state = State::NEW;
        for (base_ms, capacity) in [
            (40.0, 10_000.0),
            (40.0, 2_000.0),
            (600.0, 3_000.0),
            (40.0, 5_000.0),
        ] {
            let (rate, delay_ms) = settle(&mut state, base_ms, capacity);
            assert!(
                rate > 0.99 * capacity && delay_ms < 1.0 + f64::max(150.0, base_ms / 4.0),
                "{rate} a second, {delay_ms} ms late, at {base_ms} ms"
            );
        }
    }
}
