# Bug 735: an audit took a damaged archive for bad input

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** An archive has lost `genesis-outputs/`. The audit exits with 2, and calls it "no node's data folder".

**The cause.** It knew an archive only by the folder `genesis-outputs`.

**The fix.** `ledgers` or `marks` will do too, so the loss is reported as a flaw.

**The test.** `tests/operating/archive-tools-succeed-only-for-what-they-checked.test.js`, which fails on release 0.2.0.
