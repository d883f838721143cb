# Bug 114: a hole in a pruned volume was never fetched

**Mended.**

**How it showed.** In `outside-check -mishaps -seed 3595062262 -hold 3s -snapshot-every 128 -rate 200 -outputs 30000`, one node answered "still fetching ledger N" for three ledgers until the run ended, through three restarts.
It fetched nothing, though all its peers had them. No answer was wrong, and nothing was lost. It took three faults on that node: its archive was lost after it had pruned a volume, its new `archive-identity` rotted,
so that it refused the new archive, and bits flipped in that volume's `ledger-index`.

**The cause.** A missing entry of a pruned volume is no damage, since the header is in the archive. If it is not there either, readers left the matter to the archiver, which makes the headers again or turns the volume into a gap.
But the archiver does neither in an archive that it does not know for its own. So nobody noted the ledger.

**The fix.** If neither the index nor the archive has a header, and the volume's index file is still in the folder, `SharedStore::header` notes the hole as damage, up to the next header that it knows.
The entries are made again from the log, or else the ledgers are fetched from peers, newest first, each checked against the one after it. `ledger` and `seals` had the same silence, and go through `header`.
The readers that end in `_at_hand` never ask the archive, so they cannot tell a hole from a header that is archived, and stay as they were.

**The test.** `headers_that_rot_in_a_pruned_volume_are_mended_though_the_archive_is_lost` failed before with "ledger 5 is still not served", and passes. It has one entry, a run, and a run that ends the volume,
each with and without the ledgers in the log, and asks for a header or for a ledger. The run on real processes was not repeated.

**The cost.** In that state a read looks at up to 1,024 more entries, and a new hole has the log read once. No format changed.

**What still waits for the operator.** A volume whose files have left the folder, or a hole of more than 1,024 entries, is not fetched while the node refuses its archive. That archive may only be unmounted, and the node says every few seconds
what to do. We did not note every such ledger: thousands whose hashes are unknown would fill the list of damage, and keep out what can be mended.
This breaks no promise, so it is no known issue. Those ledgers were pruned, and their home is the archive. That a lost archive takes the operator's word is [the documented rule](../../docs/operating/archive.md#moving-or-losing-an-archive),
and the two tests whose names begin with `a_new_archive` show that they then come back from peers. Meanwhile the node votes, and its peers serve them.

**A second reading,** in which nothing was run, found no wrong answer and no halt. The new code only notes damage, in a list that is bounded, and the mending is the old one.
It does not tell rot from an entry that was never there. So if a fetched ledger has brought a pruned volume's file back while the archive lacks its headers, readers can have the node fetch more of that volume, up to 1,024 ledgers at a time.
