# Bug 523: the list of webhooks had wrong amounts

**Who found it.** An independent test of the back office.

**How it showed.** `hold.captured` showed 200.00 for a capture of 164.50. `payout.completed` showed 30.00, of which 10.00 was paid.

**The cause.** The page printed `data.amount` for every type.

**The fix.** It prints what has moved for a capture, and for a payout that has ended or paused.

**The cost.** None.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
