# Bug 50: a plain restart threw away large, sound indexes

**How it showed.** A node that was restarted during a long merge could not open its indexes, and read all history again.

**The cause.** The feed added a table for each ledger without waiting for merges, and the embedded store counts waiting tables in one byte.

**The fix.** With more than 128 waiting, the next table waits 20 ms for each one too many, and so takes more ledgers. With 240 it waits for the merge.

**The test.** `a_restart_during_a_long_merge_goes_on_from_where_the_indexes_were`, which is no longer ignored. It takes minutes, and had 5 GB of disk when we looked.

**The cost.** During a long merge the indexes are up to 2.2 s behind, and a question to them waits that long. If a merge takes more than about two
minutes, they fall further behind, and the node answers that they are, until it ends. Votes and payments do not wait.

**What lost.** A hard bound alone. At 15 ledgers a second it would stop the indexes nine seconds into every merge.
