# Bug 628: a bad sector kept a node down

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** With one unreadable page at the end of `ledger-index-N`, `seal-index-N` or `outputs-N`, every start ended with "the disk failed".

**The cause.** The store wrote the damaged entry again in place. Linux must read a page before it writes a part of it, so that write failed too.

**The fix.** In files that can be made again, a write that fails with `EIO` is repeated as whole pages, with zeros for what cannot be read. Checksums show which entries are gone, and those are repaired as before.

**What it costs, and what is left.** The file may end in up to a page of zeros until later entries fill it.

**The test.** `a_page_that_takes_no_partial_write_stops_no_node_if_the_log_can_fill_it_again`, in `store`. Its disk is a model, and no real one was damaged.
