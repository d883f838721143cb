# Bug 728: a restore from another archive needed the lost one

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A firm has lost both its disk and its archive. `archive restore --from OTHER` exits with 2.

**The cause.** A failed search for a snapshot in the node's own archive was fatal. So was a failure to prune.

**The fix.** The restore replays from the genesis, and goes over its budget as a running node would.

**The test.** `tests/operating/archive-tools-succeed-only-for-what-they-checked.test.js`, which fails on release 0.2.0.
