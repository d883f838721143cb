# Bug 1150: reconciliation did not check each customer's balance in the view

**Who found it.** Restoring [a loosened test](../checks/gateway-fault-tests-restored.md).

**How it showed.** A wrong amount in the view `balances` was reported with no customer, and two that cancelled out were not reported at all.

**The cause.** Only the sum of that column was checked.

**The fix.** Each customer's is compared with its balance, as `balance in the view`.

**The cost.** One more query for each 1,000 customers.

**The test.** "reconciliation finds each wrong row" in `tests/gateway/books.test.js`.
