# Bug 1520: the upgrade dropped tables that were not its own

**Found by** an independent test of upgrades. No release had it.

**How it showed.** Two gateways of 0.2.0 shared a PostgreSQL database, one in `public` and one in its user's schema. The second to upgrade dropped 15 tables of the first. A firm's own table named `tallies` or `spares` was dropped too.

**The cause.** Migrations drop what a restore of an older backup leaves behind, by name alone, and PostgreSQL looks for a name in every schema of the search path.

**The fix.** Migrations run with only the current schema in that path, and the gateway looks for its tables only there. Each table that a migration may drop or take over gets a comment. If one of that name lacks it, the gateway stops before it changes anything, and names the table. See `database/own_tables.rs`.

**What it costs.** A firm that has such a table in the books' schema must rename it before the upgrade.

**The tests** are in `tests/gateway/shared_database.test.js`, and both failed before the fix.
