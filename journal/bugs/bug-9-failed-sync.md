# Bug 9: after a failed sync, a node served as durable a ledger that its disk lacked

**How it showed.** A sync of the log failed, the node stopped, and its supervisor started it again. It read the ledger from the
cache and served it. After a power cut the ledger was gone.

**The cause.** Linux counts the pages of a failed sync as written, keeps them in its cache, and lets the next sync succeed. A start only synced again.

**The fix.** A start drops the log's tail from the cache after syncing it, and so reads the disk. It does the same for the other files that
it would trust without writing them again: the indexes of ledgers and seals, and a snapshot that is being fetched.

**The tests.** `a_failed_sync_is_not_forgotten`. The simulator now draws failed syncs, on a disk that models that cache, and has the
scenario `a_failed_sync_and_a_later_power_cut_lose_nothing`. We did not make a real disk fail.

**The cost.** A start reads up to about 256 MB from the disk that it could take from the cache before. We did not time that.

**What an attack on the fix found.** The vote journal and its mark were still read from the cache. A start could so mark a write that the disk lacked, or overwrite the one
that the disk's mark named. A power cut during that start then caused amnesia, though nothing was lost. Both are now dropped from the cache too, which costs a cold read of 2 MB.
`a_failed_sync_of_the_journal_or_its_mark_and_a_power_cut_in_the_next_start_cause_no_amnesia` fails without either.
