# Bug 1333: an erasure missed details in a backup from before a rebuild

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A backup with lost ledgers was restored and rebuilt after an erasure on the new chain. The details of a lost remittance stayed.

**The cause.** Their ledger's number was above the erasure's, and was lowered only after that had been posted.

**The fix.** A rebuild lowers it before it posts.

**The test** is in `crates/gateway/src/books/tests.rs`, and names this bug.
