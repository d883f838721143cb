# Bug 1480: the simulator drew one of no ledgers

**Who found it.** Fresh seeds at `b1076c98`. It is no fault of a node.

**How it showed.** Seed 2701091388 ended with `panic: cannot sample empty range`.

**The cause.** A run's last check draws one of a node's durable ledgers, and asks for its seals. A watcher with an empty disk had replayed all 37 in that very moment, and none was durable yet.

**The fix.** The check then asks for ledger 1, which the node has applied. No other run changes.

**The test.** `trellis-lab sim --seeds 2701091388`, which failed before.
