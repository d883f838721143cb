# Bug 134: a mistaken `database` made other books, and a remote one was not verified

**How it showed.** With `host=… dbname=…` or `${DATABASE_URL}`, a gateway made an SQLite file of that name and became ready. Twins then had separate books, and would each pay one key.
A remote PostgreSQL was reached in sqlx's mode `prefer`, which verifies nothing and falls back to clear text.

**The cause.** Whatever was not a URL was a path. sqlx also passes over a URL's unknown parameters, so `ssl=true` looked like a request for TLS and did nothing.

**The mend.** `database/location.rs` says what is allowed. A list of forbidden characters would not have caught `DATABASE_URL` or `db.internal`, so a new file needs a database's ending. A file that exists opens under any name,
since it may be a firm's only books. `gateway move` had the same fault: it made an SQLite file of a mistaken target before it refused it.

Beyond loopback the mode is `verify-full`, unless the URL has an `sslmode`. We weighed a second setting for opting out, as `allow_plain_http` is. But operators know `sslmode`, and two settings could disagree.
`PGSSLMODE` does not count, because an environment is inherited unseen.

New books also refuse a database that is not in UTF8. Books that are in one already still open, and a name that they cannot hold gets `bad_request` and no longer "try again".

**Tests.** `tests/gateway/files.test.js` runs a server without TLS, and one with a certificate of its own. The tests in `location.rs` cover which hosts count as remote.
