# Bugs 1831 and 1832: the gateway trusted servers that psql did not

**Who found them.** An independent test asked for the comparison with psql, which a test now makes on real servers.

**How 1831 showed.** With an authority in `PGSSLROOTCERT` or `~/.postgresql/root.crt`, and `sslmode` at `prefer` or `require`, psql turned down a certificate from another authority, and the gateway connected.
It also passed over revocation lists, service files, `PGCHANNELBINDING`, a misspelt `PGSSLMODE`, and all of a URL after a `#`. `verify-ca` with no authority took any public certificate, for any name.

**The cause.** sqlx reads a part of libpq's environment and ignores the rest. Three earlier mends each added one case to what it had read.

**The fix.** `database/tls.rs` works out the mode and the authority by libpq's rules, and then tells sqlx both. What sqlx cannot check is refused by name.
A TLS connector of our own could check revocation lists, but sqlx takes none.

**What it costs.** Under `prefer`, psql falls back to no TLS when a check fails. The gateway does not, so a user with a `root.crt` and a plain server on loopback must add `sslmode=disable`.

**1832.** rustls reads only certificates of version 3, and OpenSSL 3.0 makes version 1 unless it is given an extension. The error offered `sslrootcert`, which does not help. It now says how to sign the certificate again.

**The second fix.** An independent test found two set-ups that psql takes and the first fix broke. `PGREQUIRESSL=1` demanded TLS on a Unix socket, so a mode from the environment now has no effect there.
And with `sslmode=require`, a missing file in `PGSSLROOTCERT` gave only "No such file or directory". The error now names the file and its source. The gateway still does not go on unverified, as psql does.

**The tests** are in `tests/gateway/no_laxer_than_psql.test.js` and `tls_refusals_name_their_cause.test.js`, and failed before the fixes.
