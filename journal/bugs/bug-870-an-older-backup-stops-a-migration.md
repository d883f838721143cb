# Bug 870: a backup from 0.2.0 stopped a migration

**Found by** an independent test of the fix for half-restored books.

**How it showed.** After a `--clean` restore of such a backup, each start failed with `relation "webhook_senders" already exists`. No release had this.

**The cause.** The restore drops only the tables that it knows, and takes back the list of migrations.

**The fix.** Each new migration works when its table exists.

**What it costs.** Nothing.

**The test** is "a gateway that starts while a backup of a release without tallies is loaded founds no books, and waits", in `tests/gateway/half_restored.test.js`.
