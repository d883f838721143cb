# Bug 1644: the books' own tables are called foreign once their comments are gone

**Open.** No release had it.

**Found by** an independent test of the fix of bug [1520](bug-1520-the-upgrade-dropped-tables-of-others.md), which brought it in.

**How it shows.** A new dump is restored with `pg_restore --clean --no-comments`, and later a dump of 0.2.0 is restored over that. The gateway stops: "the books need the name owed_blocks, which a table that is not theirs has". It changes nothing.

**The cause.** The books know their newer tables by a comment, and `own_tables::mark` writes it only with a migration.

**The fix** has not been tried, since the bug was found too late to test one. The comments could be written at each admission. Until then, restore into an empty database.

**The test** is in `tests/gateway/shared_database.test.js`, and is expected to fail. It takes the comments away and sets the books back with SQL, as those two restores do.
