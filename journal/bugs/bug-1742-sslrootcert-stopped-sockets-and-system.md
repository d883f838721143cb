# Bug 1742: `sslrootcert` stopped Unix sockets, and `system` was taken for a file

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** With `sslrootcert` in its URL, a gateway did not start on a Unix socket, or with `sslmode=disable` or `allow`. With `sslrootcert=system` it waited for ever for a file of that name.

**The cause.** The mend of [bug 423](bug-423-the-databases-authority-is-not-pinned.md) made any `sslrootcert` demand verified TLS, and refused it beside modes that have none.

**The fix.** As for `psql`, it has no effect on a socket or with those two modes. `system` means the system's authorities. They sign for anyone, so `prefer` and `require` then check the server's name too.

**What we keep.** Release 0.2.0 ignored `sslrootcert` with `prefer` and `require`. A server that the named authority has not signed is still refused, and so is one on TCP without TLS. That includes two of the tester's
six URLs, which gave `system` for a server with a private authority. To take them would bring bug 423 back, so the changelog has the step. For the same reason, `PGSSLROOTCERT` replaces the system's authorities, where 0.2.0 added it to them.

**The tests** are in `tests/gateway/database_setups.test.js`, and failed before the fix.
