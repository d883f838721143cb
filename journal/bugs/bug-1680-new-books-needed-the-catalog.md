# Bug 1680: new books needed the right to read PostgreSQL's catalog

**Who found it.** An independent attempt to break the mend of bug 1640, which had caused it.

**How it showed.** A first start ended with "permission denied", if the gateway's user could not read `pg_class`, `pg_namespace` or `pg_attribute`.

**The cause.** The search for the same books in a later schema read the catalog even if there was no later schema.

**The fix.** It searches only if the search path has several schemas. With several, the user still needs that right, which PostgreSQL gives by default.

**The test** is in `tests/gateway/shared_database.test.js`, and failed before the fix.
