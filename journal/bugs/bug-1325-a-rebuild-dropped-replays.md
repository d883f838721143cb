# Bug 1325: a rebuild dropped replays of webhooks

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A replay was answered while the back end was down. After `rebuild` it never came.

**The cause.** The rebuild deleted the queue, and the delivery mark counted those events as taken.

**The fix.** It first notes them as owed, as the spare copy does after a restore.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
