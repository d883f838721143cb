# Bug 1363: a slow clock stops the SDK after a restart that it lacks

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** Every payment failed with an error that names the restart.

**The cause.** The SDK proves a node's time under its own maps. [Bug 1401](bug-1401-a-slow-clock-stopped-a-wallet-after-a-restart.md) was mended only in Rust.

**The fix.** As in Rust: the seals of more survivors than may lie prove the time.

**The test.** `tests/operating/a-wallet-pays-on-across-a-restart.test.js`, which failed before the fix.
