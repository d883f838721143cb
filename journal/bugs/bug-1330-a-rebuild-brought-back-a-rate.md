# Bug 1330: a rebuild brought back an old rate

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A rate was halved in a lost ledger. After `rebuild` the desk traded at the old one, before its operator could set it.

**The cause.** A lost rate was only listed.

**The fix.** `rebuild` records it again, unless the new chain has a newer one. It does the same with a lost key prefix.

**The test** is in `crates/gateway/src/rebuild/stops.rs`, and names this bug.
