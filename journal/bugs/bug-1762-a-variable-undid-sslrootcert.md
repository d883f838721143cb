# Bug 1762: `PGSSLMODE` undid `sslrootcert` on loopback

**Who found it.** An independent test of the mends of bugs 1741 to 1746.

**How it showed.** The URL named an authority and no mode, and `PGSSLMODE` was `disable` or `allow`. The gateway then spoke to a server on loopback in clear text. Other hosts were not affected.

**The cause.** A local URL takes its mode from that variable. The mend of [bug 1742](bug-1742-sslrootcert-stopped-sockets-and-system.md) stopped refusing those modes beside an authority, wherever they came from.

**The fix.** If the URL names an authority, only the URL can turn TLS off.

**The test** is in `tests/gateway/database_setups.test.js`, and failed before the fix.
