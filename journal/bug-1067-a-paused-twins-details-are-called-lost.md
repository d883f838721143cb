# Bug 1067: a paused twin's details are called lost (open)

**Found by** an independent test of [the spare copy](the-spare-copy.md).

**How it shows.** During a failover, one twin was paused for 4 s. The other showed `details_lost` for as long, and sent 6 of 13 webhooks without details.

**The cause.** Each twin has only the details that it wrote, and none waits for another.

**What was weighed.** Nothing was built. Waiting for a twin would stop a firm whose twin is gone. Holding back only webhooks for some seconds, as for a partner's details, is left to try.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and is expected to fail.
