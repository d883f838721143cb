# Bug 702: one slow webhook held up others

**Who found it.** An independent test of the books and their webhooks.

**How it showed.** While one call took 9 s, another event's retry came after 9 s in place of 1. In a burst, no call began for 8.8 s.

**The cause.** A round noted its events' fates only when its last call had ended. A round that gave events back was also awaited to its end.

**The fix.** Each renewal of the lease, twice a second, notes the calls that have ended. Events that are given back are noted at once.

**The cost.** A run whose calls end at different times is stored as several rows.

**The test.** `tests/gateway/webhooks.test.js`, "are retried and replayed while a call beside them is still unanswered", which failed before.
