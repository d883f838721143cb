# Bug 1363: a slow clock stops the SDK after a restart that it lacks

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** Every payment failed with an error that names the restart.

**The cause.** The SDK proves a node's time under its own maps. [Bug 1401](bug-1401-a-slow-clock-stopped-a-wallet-after-a-restart.md) was mended only in Rust.
