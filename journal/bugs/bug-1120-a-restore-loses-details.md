# Bug 1120: a restore lost personal details that were answered

**Found by** reading the guide, which admitted it.

**How it showed.** After a restore, the names, numbers, notes, held requests, payouts' rows and audit entries from after the backup were gone.

**The cause.** They must be erasable, so they are not in the ledger, and the database was their only store.

**The fix.** Each gateway also writes them to a [spare copy](../the-spare-copy.md) in its folder before it answers, and puts them back by itself.

**What it costs.** A second sync beside each commit of details, up to 2 GB of disk, and a folder that the gateway must be able to write.

**What is left.** An image of the whole machine takes the copy back too. No store on that machine can outlast that, so put the copy on a volume that the image leaves out. One test shows it, and is expected to fail. And while a twin with its own folder is down or paused, its part counts as lost (bug 1067).

**The test** is "names, notes, held requests, payouts' rows and the audit log outlast…", in `tests/gateway/details_outlast_a_restore.test.js`.
