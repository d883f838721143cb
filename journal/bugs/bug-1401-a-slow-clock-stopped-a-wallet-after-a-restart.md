# Bug 1401: a slow clock stopped the Rust wallet after any restart

**Who found it.** A search for other places with the cause of [bug 1400](bug-1400-a-halt-used-up-a-payments-patience.md).

**How it showed.** With a clock that was a day slow, `trellis wallet pay` told its user to install a restart that was installed.

**The cause.** A node's time that is ahead of the machine's needs seals. The wallet checked them with a new verifier, which had no restarts.

**The fix.** The seals of a restart's survivors prove the time, if they are more firms than may lie.

**The test.** `tests/operating/a-wallet-pays-on-across-a-restart.test.js`, which failed before the fix.
