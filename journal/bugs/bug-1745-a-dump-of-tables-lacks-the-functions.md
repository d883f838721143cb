# Bug 1745: a dump of the tables alone lacks the books' functions

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** A backup by `pg_dump -t 'public.*'` was restored into an empty database. The gateway waited for ever for triggers, and `rebuild` failed with "function books_tally() does not exist".

**The cause.** Such a dump has the triggers, but not the functions that they call. Release 0.2.0 had neither.

**What is mended.** `rebuild` makes the functions and their triggers again, from the migrations' own text.

**What stays open** is a break that we keep. A start does not do so by itself, since a missing trigger is also how it knows that a restore has not ended. The changelog says to dump with `-n`.

**The test** is in `tests/gateway/database_setups.test.js`, and failed before the fix. One part is expected to fail.
