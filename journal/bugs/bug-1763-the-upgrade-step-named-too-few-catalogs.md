# Bug 1763: the upgrade step named too few catalogs

**Who found it.** An independent test of the mends of bugs 1741 to 1746.

**How it showed.** With all catalogs hidden, and the changelog's `GRANT` run, a start still ended with "permission denied for view pg_settings". Restoring a backup of 0.2.0 with `--clean` also needed `pg_description` and `pg_class`.

**The cause.** The list for [bug 1741](bug-1741-the-books-need-the-catalog.md) came from hiding only the catalogs that its first case had named.

**The fix.** The changelog and the manual name all of these, and the error names `pg_settings`. That the rights are needed at all is bug 1741, which stays open.

**The test** of `pg_settings` is in `tests/gateway/database_setups.test.js`, and failed before the fix. The rights for that restore have no test.
