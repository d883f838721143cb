# Bug 119: large payments could keep a node's indexes from ever catching up

**Mended.**

**How it showed.** It was found by reading. A valid payment with 255 inputs, 16 signers and 32 joint addresses adds 50 KB to the indexes' next table, since each of those 48 gets all the inputs in its entry.
In a trial, 95,000 of them in one table took 4.8 GB of memory, and writing it panicked, since its offsets have 32 bits. The feed answers a panic by making the indexes again, and would meet the same ledgers.
That was not run on a real node. Only a feed that is behind, as on a new node or after damage, puts so many ledgers in one table.

**The cause.** A table was full at 100,000 payments or 4,096 ledgers, whatever their size.

**The fix.** It also takes no further ledger once its owners' entries have 16 MiB.

**The test.** `a_feed_that_is_behind_gathers_only_so_many_bytes_for_one_table` failed before, and passes.

**The cost.** None for plain payments, of which 100,000 come to a few MB. No format changed. Large payments still take several times their own size in the indexes.

**An attack on that,** by reading, found no other such overflow. One ledger has at most 48 MiB, so it adds some 600 MB at worst, which fits the offsets but is still held in memory.
Seeding writes a table for each million outputs. Merges are the embedded store's, and were not read. A fold holds one owner's outputs at a time, at 24 bytes each, and the outputs of the genesis that it spent, so only the state bounds that.
