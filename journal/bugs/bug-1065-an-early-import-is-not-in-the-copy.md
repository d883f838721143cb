# Bug 1065: an import before the first start is not in the copy

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** A firm imported customers before its gateway had ever run, and a restore lost their names.

**The cause.** Only a gateway makes the copy.

**The fix.** A command must leave no copy on an administrator's machine, where nothing would erase from it. So one that finds none lists its rows in the table `unspared`. A gateway adds those to its own copy before it opens its ports, and each second after. `import` waits for that, and fails after 30 s without it. At first it reported success if no gateway ran, and a restore then lost what it had confirmed.
Books in an SQLite file show that this is the gateway's machine. There a command makes the copy, and gives it to the file's owner.

**What is left.** The audit entry of another command, such as `reconcile`, if PostgreSQL is restored before any gateway has run. Those commands could wait too, but then nobody could check the books from another machine while the gateways are down.

**What it costs.** A migration, and one small read a second. On PostgreSQL, an import of details from a folder with no copy needs a running gateway.

**The tests** are the one that names this bug and the next two, in `tests/gateway/details_outlast_a_restore.test.js`. The one for a stopped gateway failed before `import` waited. That for what is left is in `tests/gateway/commands_elsewhere.test.js`, and is expected to fail.
