# Bug 1047: a desk that hung held up rows that need none

**Found by** an independent test of payouts.

**How it showed.** A payout of 500 plain rows paid 27 in 40 s, while ten others to the same firm waited for a desk.

**The cause.** All rows for one firm shared a window, in which a hung row kept its place for 10 s.

**The fix.** Each pair of a firm and a desk has its own window.

**What it costs.** A firm can have twice as many rows under way, if they do not queue.

**The test** is in `tests/gateway/stuck_payouts.test.js`, and names this bug.
