# An archive that stands alone, and a disk budget

The first archive held a node's own log segments under names that only its folder knew. It was no backup, nobody else could read it, and it
ran on the maintenance thread, where a slow upload held up checkpoints. At peak a node writes 160 GB a day.

## What is archived

| way | why not, or why |
| --- | --- |
| The node's segments, with an index beside them | They hold batches that no ledger took, in an order and with marks that are one node's own. Two nodes would store everything twice |
| An object for each ledger | Up to 30 requests a second for ever, and most of them tiny |
| A fixed number of ledgers in each object | A ledger may be 48 MB, so an object would have no useful bound |
| **Bundles of up to 16 MB, named for their range and hash** | Chosen. A listing is the whole index. A bundle's links are checked alone, so one trusted header proves all of it |

The others were not built. A bundle is read whole, so one old receipt costs up to 16 MB from the archive. A table at its head would allow ranges.

## What is pruned

Only segments of the log. Headers stay, at 316 bytes a ledger: the replica's thread reads them to seal old ledgers and to find forks, and must never
wait for the archive. They are also what archived ledgers are checked against, so the archive need not be trusted. The API's indexes stay too, since
an owner's holdings are worked out from all its entries. Headers still grow with history, indexes [can now forget](aging.md#indexes), and [`docs/storage.md`](../docs/storage.md) says so.

Nothing records which ledgers a segment holds. A checkpoint already says that every later ledger is past its tail, so the segments below the tail can
go once the ledgers that the node held at that checkpoint are archived. That [turned out not to be enough](pruning-without-loss.md).

## Rebuilding a whole network

Ledgers alone are not enough. A vote journal may bind its node to a proposal for the slot after the last ledger, and if every copy of that proposal is
gone the slot could stay open for good. So a node that is stopped archives its open proposals and batches too.

A restore replays from the genesis. The archive holds no snapshot, since a snapshot is proved by live peers' signatures and those are not kept. That is
the next step if a rebuild of an old network must be quick.

## Measured

`quick.toml` with `peak.toml` for 420 s: 2.5 million payments at 6,000 a second, 1.5 million wallets, a budget of 500 MB, and one folder as the archive of all five nodes.
One run, on eight cores of a busy machine. It passed the checker, which read the pruned ledgers through the nodes.

| | |
| --- | --- |
| A validator's folder | 146 MB after 15 s, and between 377 and 571 MB from the first pruning, at about 200 s, on. So small a budget is overrun, since the last 170 s cannot go |
| The watcher's, with indexes | 1.4 to 1.6 GB at the end, and growing |
| The archive | 670 MB, the genesis included: the five nodes stored about one copy |
| Archiving's processor time | 0.4 µs a payment, of 43 |
| Restoring one validator | 12 s, into a folder of 517 MB |
| Auditing the archive | 30 s on eight cores |
