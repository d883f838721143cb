# Bug 1148: a restart forgives a desk that broke its quote

**Who found it.** A reading of the documents and the journal.

**How it showed.** After a restart, such a desk wins once more. That remittance fails, and moves nothing.

**The cause.** Each gateway kept the penalties only in memory.

**The fix.** It also writes them to the table `desk_penalties`, and reads that as it starts.

**The cost.** A restart no longer ends the penalty of an honest firm that was passed over with a lying desk. A quote that names that desk still gets its price.

**The test.** "a desk that was passed over is still passed over" in `tests/gateway/best_quote.test.js`, which failed before.
