# Bug 544: an archive without its ledgers was called sound

**Who found it.** An independent test of a node operator's tools.

**How it showed.** An archive has lost its folder `ledgers/`. The audit checks 0 ledgers, says "sound" and exits with 0, though the archive's headers
name 100.

**The cause.** The audit ran up to the last bundle that was listed.

**The fix.** It runs up to the last ledger that the archive's headers or a stopped node's open slots name. Nothing in an archive names the newest
bundles of a running node, so only the node, or an audit with its folder, misses those.

**The test.** `tests/operating/archive-tools-succeed-only-for-what-they-checked.test.js`, which fails on release 0.2.0.
