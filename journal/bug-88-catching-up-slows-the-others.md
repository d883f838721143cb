# Bug 88: a node that caught up an hour nearly doubled the others' p99

**Still open. No fix has been tried.**

**How it showed.** In one run of `trellis-lab catch-up` with 1,200 ledgers and 20 million payments, the healthy nodes' p99 was 0.73 s before the latecomer started, and 1.33 s while it caught up.

**The cause** is not traced. The nodes shared one disk, so it may be the machine. Three runs with the latecomer's folder on another disk would tell.
