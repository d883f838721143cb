# Bug 1069: a large spare copy was never put back

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** After 100,000 remittances with long details and a failover, a gateway on a third of a core made no payment in 156 s. On three cores it took 32 s and 4.4 GB.

**The cause.** One transaction took 256 batches, however large. PostgreSQL ended it as idle while those were parsed.

**The fix.** A step takes about 32 MB at most. Payments still wait until all is back.

**The test** is `a_step_takes_few_large_batches_but_never_none`, in `crates/gateway/src/database/spare/tests.rs`.
