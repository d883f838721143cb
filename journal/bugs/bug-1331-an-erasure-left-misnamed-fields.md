# Bug 1331: an erasure left misnamed fields

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A `PUT` with `full_name` and `phone_number` got `bad_request`, and stayed whole in the audit log after the erasure.

**The cause.** Only fields of known names were erased.

**The fix.** A body that is not a customer's details goes whole.

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
