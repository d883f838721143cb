# Bug 1203: a statement gave a closing balance for a period that had not ended

**Who found it.** An independent test of the core.

**How it showed.** A node that was cut off gave a `closing` balance for a past day, without the payments that it had missed.

**The cause.** Nothing compared the period's end with the node's last ledger.

**The fix.** If that ledger closed before `to_ms`, the last line is `interim`, with that ledger and its time. `try_later` was rejected, since a statement of the month so far is of use, and only a clock could tell the two cases apart.

**What it costs, and what is left.** A program that gives a `to_ms` in the future must read `interim`, or leave `to_ms` out.

**The test.** `tests/operating/a-node-shows-only-the-present-chain.test.js`.
