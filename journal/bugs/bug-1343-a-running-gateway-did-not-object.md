# Bug 1343: a running gateway never objected to a notice

**Found by** an independent test of keys and their recovery.

**How it showed.** It listed a near node that was cut off, and a live one 200 ms away. After 31 days the recovery passed, and its account was emptied.

**The cause.** A survey of the accounts gave the other nodes 500 ms after the first proof, so the stale one always won.

**The fix.** A survey that is too old counts as a failure, and so starts no such wait.

**The test** is in `tests/gateway/lost_and_replaced_keys.test.js`, and names this bug.
