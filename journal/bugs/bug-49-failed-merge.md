# Bug 49: a failed merge of the indexes went unnoticed

**How it showed.** After a merge met a flipped bit, the indexes' files and the node's memory grew with the square of the ledgers.

**The cause.** The embedded store's one worker ends at its first error. Tables can still be added, each with a new copy of the list of all
tables, and only a merge frees those.

**The fix.** Before it adds a table, the feed asks the store whether it has failed. If so, the indexes are made again. The number of
waiting tables has a bound too ([bug 50](bug-50-too-many-tables.md)).

**The test.** `tables_go_on_being_merged_after_a_merge_has_met_damage`.

**The cost.** A merge that fails for a passing reason also costs a rebuild.
