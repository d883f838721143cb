# Bug 1364: a restored journal pays again if the wallet lacks the restart

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1340](bug-1340-a-backup-from-lost-ledgers-paid-again.md), in a wallet that was not given the restart.

**The cause.** A journal reads its history again only at restarts that the wallet was given.
