# Bug 804: an erasure left a number in a threshold's entry

**Found by** an independent test of a recorded cluster.

**How it showed.** `PUT /v1/treasury/thresholds/+33…/USD` kept the number in the audit log.

**The cause.** The erasure looked only after `customers/`.

**The fix.** It looks at every part of a path.

**What it costs.** Nothing.

**The test** is "takes a number out of any path, and gives the erased customer no other's entries", in `tests/gateway/erasure.test.js`.
