# Bug 1833: a stuck log stopped the gateway

**Who found it.** An independent test of operations.

**How it showed.** The reader of the gateway's log stalled. Within seconds, payments, `/ready` and `/metrics` got no reply.

**The cause.** Each thread wrote its own lines. Bug 1022 had mended only the node.

**The fix.** The gateway uses the node's log: one thread writes, and lines beyond 8,192 that wait are dropped.

**The test** is `tests/gateway/a_stuck_log.test.js`, and failed before the fix.
