# Bug 423: the database's authority was not pinned

**Found by** an independent test of connectors.

**How it showed.** With `sslmode=require`, `sslrootcert` was ignored. With `verify-full`, all of the system's authorities counted too.

**The cause.** sqlx always adds a built-in list, and has no way to take a TLS configuration or a socket.

**The fix.** The crate `no-roots` stands in for that list. The gateway passes the URL's authority, or else the system's. A tunnel of our own would have copied every byte, and a probe before each connection could be answered by another server than the connection.

**What it costs.** With `require` and `sslrootcert`, a self-signed certificate with `CA:TRUE` is now refused, though `psql` takes it (bug 876).

**The test** is "an authority that the URL names is the only one", in `tests/gateway/files.test.js`.
