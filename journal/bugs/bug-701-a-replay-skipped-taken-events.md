# Bug 701: a replay skipped events that had been taken

**Who found it.** An independent test of the books and their webhooks.

**How it showed.** While one call took 8 s, a replay left out an event that had been taken 3 s before.

**The cause.** A replay goes by what the database has as taken, and that was [noted late](bug-702-one-slow-webhook-held-up-others.md).

**The fix.** Noting sooner still leaves half a second. So a replay since some point also keeps every leased run due.

**The cost.** Calls that are under way during a replay are made twice.

**The test.** `tests/gateway/webhooks.test.js`, "are retried and replayed while a call beside them is still unanswered", which failed before.
