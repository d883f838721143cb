# Bug 1323: an erasure wiped the entries of a number's next holder

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** Bea had Ann's former number. Erasing Ann took the payer and the details from the entries of Bea's remittances.

**The cause.** A number stood for the erased customer in all of the log.

**The fix.** The erasure follows who had each number, by the log's imports, and its `PUT`s that were not refused (bug 1377). In doubt it is the erased customer's, and so it is in an entry with all the words of that customer's name. A path still loses the number, since the next entry says whom it named (bug 804).

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
