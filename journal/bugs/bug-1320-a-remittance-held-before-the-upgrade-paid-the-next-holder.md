# Bug 1320: a remittance that 0.2.0 had held paid a number's next holder

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** The number changed hands under 0.2.0, and the order was allowed after the upgrade. A stranger got the money.

**The cause.** Contacts of 0.2.0 have no time, and the fix of bug 309 took them for old.

**The fix.** Their row has a ledger. They count as written when the firm's next event happened, or at the upgrade if that was sooner.

**What it costs.** An order that was held before the upgrade is also declined if the payee's firm had no event between the payee's last change and the hold. It moves no money, and can be ordered anew.

**The test** is in `crates/gateway/src/books/tests.rs`, and names this bug.
