# Reading the gate

A mistake in [the gate](../writes-as-effects.md) is a fork, so a reader who had written none of it tried to make something leave a node before its write was durable. Most of this was reading. It found no fork,
and one way to silence an honest node, [bug 160](../bugs/bug-160-a-vote-that-only-the-log-had.md). It also staged and mended what was left of [bug 38](../bugs/bug-38-a-withheld-seal.md).

| Attack | What happens |
| --- | --- |
| Our statement inside a relay, certificate, piggyback, pledge or recovery response | All wait. The list of what may outrun the disk names its exceptions, and its one kind of statement is another node's. Piggybacked messages pass the gate when they are sent, which is later still. |
| A proposal or batch that a power cut makes us repeat differently | Only statements and seals are evidence. |
| A ledger that is published before its votes are durable | A vote holds back its slot's ledger and all later ones, across writes. Every entry that is not known to be harmless holds back all. |
| Reads, answers, seals, receipts and `Trellis-Tip` | Each waits for the last write, or comes from the published view. A held `unknown` that has gone stale is checked again. `/v1/node` and the metrics show the slot and the counters early, but not the tip. |
| History for peers, the archive, snapshots and the indexes | They read only what is published. Making a damaged output again publishes the log ahead of the journal, as every sync did before. |
| The journal ahead of the log, or the mark ahead of the journal | Each stage waits for the one before. A new generation waits for its mark, so a torn mark falls back on a write that is still there. |
| The log ahead of the journal | The node never votes in those slots again, so this is safe. But their certificates have its lost votes: **bug 160**. |
| A vote before its batches; a checkpoint or outputs before the log | A write names how far the log must be synced. A checkpoint is queued only once it is published. Outputs are written early, but are hidden, and a start writes them again. |
| The proof of a change of the map after its ledger | The commit was first, but the seals were not: **bug 38**. |
| A failed sync, a full disk, a halt or a clean stop | A failure lasts, and its step is never done. A halt drops its own turn's effects. A stop drops only what has not left. |
| A hung disk | Ledgers stop at 64, and the node goes deaf at 15 s or 256 MiB. Reads give up, and queue no more. No cycle of waits was found. |

**An experiment.** The oracle of power cuts looks only at a node's own statements, seals, pledges and ledgers, and not inside certificates, which is why it missed bug 160. For one run it also demanded that each of the node's own
votes in a `Certificate` or `Commits` message was in the journal. After the mend, 711 fresh drawn runs with added slow disks and power cuts held. No control was run, and the check was not kept, since it opens the store for every such message.

**The simulator's disk** loses what a real one can: any part of each unsynced write in any order, unsynced names, and the pages of a failed sync. It differs in three ways. A stage's step is atomic except at a crash, so races between
the real threads are left to the tests with real processes. The mark shares the journal's disk. And a sync on the replica's own thread ends within 5 s, even on a disk that hangs.

**What was seen and left.** A torn write can keep a ledger and lose the one before it. The node may then vote in that later slot again, and afterwards replay its own copy. The value is fixed as long as
another honest node was in the quorum that accepted it. If this node was the only one, it could accept one value and apply another. That was possible before too, within one turn. It was staged and mended later, as [bug 860](../bugs/bug-860-a-stranded-ledger-contradicts-a-vote.md).
