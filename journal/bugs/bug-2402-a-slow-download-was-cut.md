# Bug 2402: a slow download was cut as idle

**Found by** an independent test of operations. `c65f484a` has it.

**How it showed.** A payout's report that was read at 150 kB/s ended after 147,426 of its 200,000 rows.

**The cause.** Only the start of a request marked a connection as in use.

**The fix.** On a connection that has shown the back end's token, every byte that moves does, in either direction. So it does at a node that requires no tokens. Strangers, partners and a node's limited clients get no such leave, since they could hold connections by reading slowly.

Counting a connection as in use until its replies have ended would keep one whose reader has stopped for good.

**The test** is in `crates/net/src/server.rs`.
