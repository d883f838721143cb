# The replica syncs once a turn, and blocks while it does

**The problem.** Nothing may leave a node before what it depends on is durable: a vote needs its body and its own journal
entry, an answer or a seal needs its ledger. The starting design had writes go out of the replica as data, with
completions coming back in.

**What was chosen instead.** The replica calls a `Storage` trait directly, collects its effects, and at the end of
`advance` syncs the log, then the journal, and only then returns them. This was decided by argument, not by building both:

- With completions, every effect needs a note of which write it waits for, and each new path can get that wrong. Here there
  is one place, a few lines long, and between calls the replica holds nothing that is not durable. So reads need no care either.
- Blocking costs little. The node's next statement would have to wait for the same sync anyway, and what arrives in the
  meantime is taken in together, so a slow disk makes fewer and larger steps rather than a queue.

The cost is that admission and pings wait out a sync or an apply. Slow disk work (checkpoints, compaction, serving history,
indexes) is therefore kept off this thread.

**Other departures from the starting design, and why.**

- *Statements name a value by its 32-byte hash*, not by the 176-byte signed value. A statement can name five, so this
  takes the largest usual one from about 1,000 bytes to about 300.
- *Batch numbers come from the clock.* A counter would need a sync for each batch to survive a restart, and a handshake
  to survive a lost disk. Gaps are allowed anyway.
- *Peers show a starting node only its newest statement*, not its seals or batches. A seal is a function of the ledger,
  so it cannot be contradicted by forgetting, and reads are guarded by the quorum's height. Two batches of one number
  harm nobody: a ledger takes one.
- *A header commits to the outputs that its ledger created*, and through its parent to all earlier ones, instead of to
  fixed-size chunks. Apply then keeps no half-filled chunk in memory, and compaction is each node's own business.
- *A seal counts as its signer's EXTERNALIZE.* A lagging node can then finish a slot from peers that have restarted or
  followed it silently, and that have no statement to repeat. It also lets a node skip its last statement.
- *Recent ids sit in one small table for each ledger*, not in one large one. They are inserted 6,000 times a second but
  looked up only when an input turns out to be spent, or by id; and a table of a million entries stalls when it grows.
