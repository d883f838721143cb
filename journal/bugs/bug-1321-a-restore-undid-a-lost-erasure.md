# Bug 1321: a restore undid an erasure that a restart had given up

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** After `rebuild` the customer still looked erased. The next restore brought back her name and number.

**The cause.** Only the erasure's record makes restored books erase again, and that was lost.

**The fix.** `rebuild` records it again.

**What is left.** It does not for a customer who has been given new details since, as that would erase those too.

| Way, weighed and not built | What stands against it |
| --- | --- |
| Record the erasure, and then her new details again | It also takes the details of her later payments, and her later audit entries, which nothing can give back |
| Date those later rows after the new erasure | A spare copy puts them back with their first dates, and the erasure then keeps them out |
| A record that erases up to an earlier ledger | The lost ledgers' numbers are used again, and the audit log has no ledgers to go by |

**The test** is in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`, and names this bug. The next, for what is left, is expected to fail.
