# Bug 1065: an import before the first start is not in the copy

**Found by** an independent test of [the spare copy](the-spare-copy.md). No release had the copy.

**How it showed.** A firm imported customers before its gateway had ever run, and a restore lost their names.

**The cause.** Only a gateway makes the copy.

**The fix.** A command must leave no copy on an administrator's machine, where nothing would erase from it. So one that finds none lists its rows in the table `unspared`. A gateway adds those to its own copy before it opens its ports, and each second after. `import` waits for that if a gateway runs.
Books in an SQLite file show that this is the gateway's machine. There a command makes the copy, and gives it to the file's owner.

**What is left.** PostgreSQL that is restored after such an import, before any gateway has run. No store but the database was then within an erasure's reach. The firm still has its file.

**What it costs.** A migration, and one small read a second.

**The tests** are the one that names this bug and the next two, in `tests/gateway/details_outlast_a_restore.test.js`.
