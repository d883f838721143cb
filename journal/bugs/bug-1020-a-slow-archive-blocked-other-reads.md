# Bug 1020: a slow archive blocked other reads

**Who found it.** An independent test of nodes under faults.

**How it showed.** S3 took 2.5 s for each request, and one client read pruned ledgers. Balances, new ledgers and receipts then got 503.

**The cause.** The fix of [bug 625](bug-625-a-hung-archive-blocks-other-reads.md) bounded only waits of over 3 s, so shorter ones held all four of the API's workers.

**The fix.** Work that comes to need the archive gives its worker back, and takes one of four places of the archive's readers. Up to 64 more wait for a place, for 5 s at most.

**What it costs, and what is left.** Up to eight reads run at once, in place of four. A client with a token still waits behind its own reads of the archive.

**The test.** `an_archive_that_is_slow_or_hangs_holds_none_of_the_apis_workers`, in `node`.
