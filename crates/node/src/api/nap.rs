//! In a rush, the API's thread rests a moment whenever it runs out of work, rather than waking for each request.
//!
//! Most of what a request costs is the waking, with cold caches. A rush brings the most requests just when processors
//! are scarcest, and a tenth of a second in all is little to clients who are being told to try later.

use std::cell::Cell;
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(40);
/// Naps go on for this long after the last call for them.
const DROWSY: Duration = Duration::from_millis(300);

thread_local! {
    static DROWSY_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) fn call_for_naps() {
    DROWSY_UNTIL.set(Some(Instant::now() + DROWSY));
}

/// For the API's thread to call before it waits.
pub(crate) fn nap_if_called_for() {
    if DROWSY_UNTIL
        .get()
        .is_some_and(|until| Instant::now() < until)
    {
        std::thread::sleep(NAP);
    }
}
