# Bug 324: a moved archive lost ledgers

**Who found it.** An independent test of a node operator's tools.

**How it showed.** An archive is moved as the guide says, and the node prunes between the copy and the switch. The ledgers that it pruned meanwhile
are in neither the folder nor the archive. The node reports nothing wrong. Only peers still have them.

**The cause.** The node's mark showed that the new place was a copy of its archive, but not that the copy was current. The node trusted its own
catalog for what was there.

**The fix.** `Archiver::take_stock` compares the catalog and the pruned volumes with a listing. It runs after each start, and when the bundle before
the next one is missing, which also catches a backup that is put back under a running node. What is lacking counts as not archived, so pruning stops,
and it is copied again from the folder or from peers. The loss counts as a failure.

**The cost.** One listing of `ledgers/` at each start and for each 65,536 ledgers, on the archiver's thread.

**The test.** `an_earlier_copy_of_the_archive_is_noticed_and_gets_all_that_it_lacks` in the store's tests.
