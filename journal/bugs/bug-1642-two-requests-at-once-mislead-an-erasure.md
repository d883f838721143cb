# Bug 1642: after two requests at once, an erasure wipes another customer's entries (open)

**Found by** an independent test of the fix of [bug 1377](bug-1377-a-refused-request-made-an-erasure-wipe-anothers-entries.md). It is what is left of that bug.

**How it showed.** One `PUT` gave Bea Ann's former number, while another for Bea, by the same token, was refused. Erasing Ann then wiped the audit entry of a payment that named Bea by that number.
It did so in 5 of 8 tries, in 6 of 8 before that fix, and in none of 8 when the requests came one after the other.

**The cause.** A failure's entry does not name its request. `pair` in `books/erasures/outcomes.rs` gives it to the latest open request, which may be the one that succeeded. The erasure then takes the number to be still Ann's.

**Why it is open.** No fix was tried. A failure's entry would have to name its request, which changes what the audit log holds and does not help with old entries.

**The test** is the last in `tests/gateway/erasure_spares_others.test.js`, and is expected to fail. No client can choose the order of the log's entries, so it tries up to 20 times and is marked `racy`.
