# Bug 2400: a clock that was ahead emptied the spare copy

**Found by** an independent test of operations. `c65f484a` has it.

**How it showed.** A gateway's clock was 60 days ahead for 15 s. After a later restore, all ten newer customers lacked their details, and the audit log was cut short.

**The cause.** The spare copy keeps 30 days, and went by the machine's clock alone.

**The fix.** Whatever is deleted for its age now goes by the earlier of that clock and the last ledger's close time. That covers the spare copy, webhooks that are kept for a replay, and the note that a twin sends webhooks.

**The test** is in `tests/gateway/wrong_clocks.test.js`, and failed before the fix. It tries only the spare copy.
