# Bug 1365: a wallet that lacks a restart believes the nodes that it left out

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1341](bug-1341-left-out-nodes-rejected-a-payment.md), in a wallet that was not given the restart.

**The cause.** Without the restart, stalled nodes count as witnesses of a failure.
