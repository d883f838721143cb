# Bug 1743: the upgrade needs the tables' owner

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** A user with all privileges got "must be owner of table inquiries" at the first start. And after one member of the owning role had upgraded the books, another got "permission denied for table admission".

**The cause.** Migrations alter the older tables, which only an owner may do. The new tables belonged to whoever made them.

**What is mended.** A migration gives the new tables and functions to the role that owns `posted_head`. If PostgreSQL does not allow that, they stay the user's, as before.

**What stays open** is a break that we keep. No privilege allows `ALTER TABLE`, and the new columns are needed. The error says what the user needs, and the changelog has the `GRANT`.

**The tests** are in `tests/gateway/database_setups.test.js`, and failed before the fix. One part is expected to fail.
