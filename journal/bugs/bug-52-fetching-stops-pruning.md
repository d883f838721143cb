# Bug 52: a node that fetched skipped history stopped pruning

**How it showed.** A node that fetched as fast as its archive took ledgers kept nearly all of them in its folder, whatever its budget.

**The cause.** The archiver took the lowest ledger first, which was the one fetched last. Pruning needs those that came first. And nothing slowed the fetch.

**The fix.** The archiver takes the newest run first. While the folder is over its budget, the fetch waits if more than 2,048 fetched ledgers are
unarchived, and the archiver then begins a round at once. Ledgers that the node needs for an output or for final answers never wait.

**The test.** `a_node_that_fetches_old_history_as_fast_as_its_archive_takes_it_goes_on_pruning`. It ended when the store asked for nothing, which a pause would
have satisfied. It now goes on until the gap is closed.

**The cost.** Over its budget, a node fetches old history no faster than its archive takes it, and not at all while that is down.
