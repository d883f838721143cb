# Bug 5: a node with an old disk voted and answered before it had caught up

**How it showed.** A node was restarted from a snapshot of its data, while the one honest peer that had heard it since was out of reach. It
contradicted itself, served an earlier ledger than before, and one liar forked the ledger. After a blackout it went unnoticed even though every
peer answered.

**The cause.** Only peers could expose an old disk, and they save what they hear only with every twelfth write.

**The fix** has two parts.

- The vote mark of [bug 4](bug-4-a-rotten-last-write.md) lies outside the data folder, so a restored folder is behind it, and has amnesia.
- For a machine that is put back whole, peers now also show the node its statements from the certificates in their journals, and its seal on
  their last ledger. It checks each certificate and seal that it receives for its own signature too. So that a damaged log is not taken for an
  old disk, a validator that is not voting records its tip in the journal.

**What no node can notice.** If the mark is put back with the journal, and no peer that holds a later signature answers, the node may vote twice. We
checked the review's argument that no protocol can help, and it stands for a tight map: see "A node has an old disk" in `docs/safety.md`. Waiting longer narrows the gap and does not close it.
The charter now leaves room for such a node: see [the rollback margin](../rollback-margin.md).

**The tests.** `one_liar_and_one_old_disk_…` and both `a_node_with_an_old_disk_…` failed before and pass now. `lost_memory_is_fenced` has two new
ones, for certificates and seals. The simulator's `OldDisk` now leaves the mark, and excuses nothing. `OldMachine` puts both back, and has taken
its place wherever a scenario needs a node that does not notice.

**What a second reader found.** A witness that lost power between the sync of its log and that of its journal answered, held the ledger, and
showed nothing: the node's vote was only in the certificate beside that ledger. A node now reads those certificates at its start, for the
ledgers of its last window whose acceptance its journal lacks. `an_old_machine_is_exposed_by_a_witness_that_kept_the_ledger_…` failed before and
passes now. The blows of `members_change_under_faults` had also stopped testing a disk that only peers can expose, and now include `OldMachine`.

On real processes, `old_disk_among_restarted_peers` and `old_disk_contradicts` held in one run each.

**The cost.** That of bug 4, and a journal write in each turn in which a validator closes ledgers without voting. A quorum that restores its data
folders now halts until its operators override, where it used to go on and lose payments.
