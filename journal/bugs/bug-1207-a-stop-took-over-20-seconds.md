# Bug 1207: a node took over 20 s to stop

**Who found it.** A benchmark of [the cost of a payment](../a-payments-cost.md).

**How it showed.** All 15 nodes of a run with a large genesis took over 20 s to stop on SIGTERM.

**The cause.** By reading, there are two. A stopping node archived for 20 s after it had closed its store. And it began an unfinished copy of the genesis again from the first chunk.

**The fix.** It archives for 17 s at most, and writes no chunk that the archive already gives back.

**What it costs, and what is left.** A stopping node has 3 s less for its archive. That benchmark was not run again.

**The test.** `a_copy_of_the_genesis_that_was_interrupted_writes_no_chunk_again`, in `store`.
