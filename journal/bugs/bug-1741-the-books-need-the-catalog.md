# Bug 1741: the books need to read PostgreSQL's catalogs

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** The first start after the upgrade ended with "permission denied" if the user could not read `pg_stat_activity`, `pg_locks`, `pg_database`, `pg_trigger` or `pg_index`.
New books in a user's own schema did so without `pg_attribute`.

**The cause.** The guards against half a restore and against second books read those. Release 0.2.0 had neither guard.

**What is mended.** `pg_locks` and `pg_database` only tell how long to wait for autovacuum, and are now read only if that is allowed. The search for second books reads
the catalog only if a later schema has a readable table `network`.

**What stays open** is a break that we keep. `pg_stat_activity` shows a `pg_restore` at work, which matters most for a backup of 0.2.0, since that has no tallies. `pg_index` shows that the keys are in, and `pg_trigger`
that no table was replaced. To skip a check that is not allowed would let half a restore pass for books. Saves also read `pg_stat_activity` now and then, to gather the tallies. The error names these rights and `pg_settings` ([bug 1763](bug-1763-the-upgrade-step-named-too-few-catalogs.md)), and the changelog has the `GRANT`.

**The test** is in `tests/gateway/database_setups.test.js`, and failed before the fix. Four parts of it are expected to fail.
