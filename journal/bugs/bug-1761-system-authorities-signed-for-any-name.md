# Bug 1761: with `verify-ca`, the system's authorities could sign for any name

**Who found it.** An independent test of the mends of bugs 1741 to 1746.

**How it showed.** With `sslmode=verify-ca&sslrootcert=system`, a gateway trusted a server whose certificate was for another name. With `require` it did not. No release had this.

**The cause.** The mend of [bug 1742](bug-1742-sslrootcert-stopped-sockets-and-system.md) raised `prefer` and `require` to a check of the name, and left `verify-ca` as it was.

**The fix.** One rule covers every mode that uses TLS: with `system`, the name is checked.

**The test** is in `tests/gateway/database_setups.test.js`, and failed before the fix.
