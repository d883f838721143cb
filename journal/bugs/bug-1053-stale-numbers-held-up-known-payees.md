# Bug 1053: stale numbers held up the rows for known payees

**Found by** an independent test of payouts.

**How it showed.** 400 stale numbers used up the day's look-ups, and ten rows behind them, for a known payee, waited too.

**The cause.** After 64 rows that came to nothing, a lane sent one at a time, in order, with up to 30 s between.

**The fix.** A lane sets aside the rows that get `too_many_look_ups`, and tries one of those in each pass. The others go on.

**What it costs.** Each such row is offered once more after a restart.

**The test** is in `tests/gateway/stuck_payouts.test.js`, and names this bug.
