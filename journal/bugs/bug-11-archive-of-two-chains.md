# Bug 11: a node that gave up a chain left its archive a mixture of two

**How it showed.** After a rival restart, a node began again with an empty folder and its old archive. The archive then failed its audit, and the node said nothing.

**The cause.** The node put its bundles beside the old ones, and a reader took whichever began nearest before a ledger.

**The fix.** Whenever a node archives ledgers, it reads every other bundle that overlaps them. If a sound one contradicts its headers, it
logs a warning and leaves a note under `abandoned/`, for that bundle and for all that follow from it, also past its own tip. Readers pass
those over. Notes are numbered, so a node whose chain it is can take one back. Nothing is deleted.

**The tests.** `an_archive_serves_one_chain`, and "pass an audit after their node has given up a chain" in
`tests/operating/an-archive-stands-alone-after-a-restart.test.js`.

**The cost.** One more listing for each bundle, and a new kind of object, which version 0.1.0 ignores. Until the node holds the
first ledger at which the chains differ, the archive still serves the old chain whole ([bug 142](bug-142-a-restored-node-serves-an-earlier-ledger.md)). Two nodes on different chains that share an archive set each other's bundles aside.

**What lost.** Refusing to archive, and telling the operator to begin a new archive. That leaves the node unarchived until someone reads its log.

**What an attack on the fix found.** A bundle that is set aside may begin before the chains part. If the new node left those ledgers to its archive, by `fetch_history_from`,
no reader got them any more. They now get a bundle of their own, which `what_both_chains_share_is_still_served_if_the_new_node_leaves_it_to_the_archive` shows.

**The split could also lie before the node's first ledger.** With `fetch_history_from` past the split, the node had no header to compare with the earlier bundles. It was worse than
we had thought from reading: readers still got the other chain's ledgers between the split and the node's first. Now the archiver compares the archive with the hash of the last ledger
that is left out. If readers would get another, or none although a bundle has one, the node fetches back to the start of that bundle, and compares again.
`a_node_that_would_leave_the_split_to_the_archive_fetches_back_to_it_and_no_further` failed before with "ledger 9 is of another chain", and passes.

That costs reading one bundle at each start, and fetching the ledgers from the split on, whatever `fetch_history_from` says. If the archive ends before the last ledger that is left out,
there is nothing to compare. It then has a hole, at which an audit fails.
