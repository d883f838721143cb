# Bug 624: revoking the last token kept a node from starting

**Who found it.** An independent test of a node operator's tools.

**How it showed.** The last token is revoked, beyond loopback. Then any restart. The validator exits with 2, which systemd does not retry.

**The cause.** The check at a start wanted a listed client, though an API that requires tokens and has none refuses everyone.

**The fix.** It asks whether tokens are required.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0.
