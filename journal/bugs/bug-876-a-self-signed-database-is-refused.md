# Bug 876: a database's self-signed certificate is refused

**Found by** an independent test of the fix for bug 423.

**How it showed.** With `sslmode=require&sslrootcert=server.crt` and a certificate from `openssl req -x509`, 0.2.0 and `psql` connect, and the gateway does not.

**The cause.** 0.2.0 verified nothing there. rustls never takes an authority's certificate as a server's, and sqlx lets us give it no verifier.

**The fix.** None. The error now says how to make a certificate that works. We kept the fix for bug 423, since an unverified database is worse.

**What it costs.** Such a firm needs a new certificate before it upgrades.

Version 0.9 of sqlx takes no socket of ours either. What is left to try is a TLS relay within the gateway, or a change to sqlx.

**The test** is `tests/open-bugs/databases/bug_876_a_self_signed_database_is_refused.py`, which is expected to fail.
