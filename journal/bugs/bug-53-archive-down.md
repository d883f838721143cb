# Bug 53: while its archive was down or unmounted, a node stopped or could not start

**How it showed.** A node did not start if its archive's folder was missing. With one damaged ledger or output and an archive that was down, it stopped, or could not start.

**The cause.** The folder's path was resolved at the start. And where a start or the replica read the archive to mend damage, its error ended the process.

**The fix.** The folder is looked for at each request until it is found. A start and the replica take an archive that is down for one that lacks the ledger, and ask peers.
If the header is pruned too, they fetch backward from the last header of its volume, which checks each ledger. They wait 3 s for an archive that hangs, and then leave it alone for a minute.

**The tests.** `a_node_starts_without_its_archive`, `a_folder_that_is_mounted_late_is_used_from_then_on`, `a_node_with_a_damaged_ledger_starts_while_its_archive_is_down_…`,
`a_payment_that_spends_it_does_not_stop_the_node_…`, `peers_mend_it_while_the_archive_is_down_…` and `a_start_and_the_replica_wait_only_once_for_an_archive_that_hangs`.

**The cost.** A mistyped folder no longer stops a start. It shows in the log, and in `trellis_archive_failures_total`. Mending an output without the archive may fetch up to a volume of ledgers,
and `while_the_archive_is_down_no_more_than_the_outputs_own_volume_is_fetched` holds it to that.
