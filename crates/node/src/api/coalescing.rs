//! Coalescing the wake-ups of the API's thread under overload.
//!
//! Most of what a request costs is waking the thread, with cold caches. Overload brings the most requests just when
//! processors are scarcest. So then the thread sleeps briefly whenever it runs out of work, and handles what has arrived
//! meanwhile together. That adds about a tenth of a second to a request, at a time when many are told to try later.

use std::cell::Cell;
use std::time::{Duration, Instant};

const SLEEP: Duration = Duration::from_millis(40);
/// Coalescing goes on for this long after the last call to [`coalesce_wake_ups`].
const DURATION: Duration = Duration::from_millis(300);

thread_local! {
    static COALESCING_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) fn coalesce_wake_ups() {
    COALESCING_UNTIL.set(Some(Instant::now() + DURATION));
}

/// For the API's thread to call before it waits.
pub(crate) fn sleep_if_coalescing() {
    if COALESCING_UNTIL
        .get()
        .is_some_and(|until| Instant::now() < until)
    {
        std::thread::sleep(SLEEP);
    }
}
