# Bug 64: a gateway that started under a fast clock stayed stopped

**How it showed.** The clock was an hour ahead at the start, and was then put right. The gateway took no payment for an hour.

**The cause.** It waits for a ledger that closed after its start, and read that time from the clock once.

**The fix.** `clock::Moment` compares the clock with the monotonic one, and moves the start by as much as the clock has been set. That also
holds for a clock that was behind.

**The test.** `tests/gateway/outages.test.js` failed before and passes now.

**What it cost.** Nothing.

**Attempts that failed.** None.
