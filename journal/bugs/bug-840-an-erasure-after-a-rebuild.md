# Bug 840: an erasure after a rebuild left the name

**Found by** an independent test of the operator's tools.

**How it showed.** Details were written in a ledger that a restart gave up. A later erasure left them.

**The cause.** Their row had the lost chain's higher ledger, and so seemed newer than the erasure.

**The fix.** A rebuild lowers those to its last ledger. It also deletes the details of customers who existed only in lost ledgers, whom nobody could erase.

**What it costs.** One pass over the details in a rebuild.

**The test** is `an_erasure_covers_details_from_ledgers_that_were_given_up`, in `crates/gateway/src/books/tests.rs`.
