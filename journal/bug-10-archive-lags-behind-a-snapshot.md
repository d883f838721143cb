# Bug 10: no ledger was archived while a snapshot was copied

**How it showed.** Beside a snapshot of many parts, a ledger took 23 s to reach an archive that should lag by 11 s at most. At full size that would be 12 minutes.

**The cause.** A round of archiving fixed its last ledger when it began, and lasted until the snapshot was copied too.

**The fix.** Rounds now begin on time. A snapshot's copy goes on across them, and each round's ledgers go first.

**The test.** `the_archive_lags_by_little`.

**The cost.** A snapshot's copy is longer by the time that those ledgers take.

**What is left.** Parts are still copied one at a time, and a copy is given up when the node drops that snapshot. By reading, a network at its
peak with a distant archive may therefore get no restore point. No ledger is lost by that, but a restore replays from further back.
`an_archive_that_keeps_up_with_the_ledgers_gets_a_snapshot_however_slowly` shows that with a small store, and is expected to fail.
