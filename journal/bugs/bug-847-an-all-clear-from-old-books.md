# Bug 847: `alarms` and `reconcile` gave the all-clear from books that were behind

**Who found it.** An independent test of the operators' tools.

**How it showed.** A stranger had spent a deposit of 500. After a restore, or while the gateway was down, both commands exited with 0.

**The cause.** They read the books as they were, and followed no ledgers.

**The fix.** They first post every ledger up to the newest that a node proves. They do not wait for a later one, so they still work in a stall.

**What it costs.** `alarms` now needs a node. Without one it fails after 30 s.

**The test** is "no command gives the all-clear from a backup that is older than the alarm" in `tests/gateway/alarms.test.js`.
