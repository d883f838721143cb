# Bug 1002: a late cancellation left reviews open

**Found by** an independent test of a recorded cluster.

**How it showed.** An erasure got `try_later` in a stall, and its cancellation of a payout was recorded later. The rows' reviews stayed `held`.

**The cause.** Only the request that cancelled ended them.

**The fix.** Each gateway looks every 2 s for cancelled payouts with open reviews, and refuses those.

**What it costs.** A verdict needs a token's name, so these have that of the token which ordered the payout. If that is revoked, a person must refuse them.

**The test** is in `tests/gateway/stuck_payouts.test.js`, and names this bug.
