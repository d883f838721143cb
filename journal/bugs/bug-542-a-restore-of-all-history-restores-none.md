# Bug 542: `archive restore --all-history` restored none

**Who found it.** An independent test of a node operator's tools.

**How it showed.** `archive restore --all-history` on a pruned folder. It says "now has the ledgers up to N" and exits with 0. It has copied none.

**The cause.** The option only hid the node's own archive. The replay still began at the folder's last ledger.

**The fix.** It reads every ledger that it did not copy, and fails with the first that is lacking and the remedy.

**The test.** `tests/operating/archive-tools-succeed-only-for-what-they-checked.test.js`, which fails on release 0.2.0.
