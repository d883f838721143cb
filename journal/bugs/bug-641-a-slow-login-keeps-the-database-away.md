# Bug 641: a slow login kept the database away

**Found by** an independent test of connectors.

**How it showed.** Each login took 2.5 s, and the gateway never connected.

**The cause.** It gave up after 2 s, so that a host that hangs hides no new primary.

**The fix.** The request still gives up then, but up to eight logins go on for 15 s, and serve later requests.

**What it costs.** A start waits up to 15 s for a host that hangs, if no other can be written to.

**The test** is "it pays though each login takes 2.5 s", in `tests/gateway/connections.test.js`.
