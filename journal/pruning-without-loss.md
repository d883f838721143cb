# Pruning without loss, and a list of changes that cannot be short

A review found five ways in which history was lost, hidden or never pruned. Each has a test in
`crates/store/tests/store/pruning_loses_nothing_and_never_stops.rs`, and all five failed before this change.

## The catalog was trusted for ever

The catalog said that the archive had once given a ledger back, and pruning asked nothing more. Changing `location` or moving the folder away was
therefore enough to prune ledgers that no archive held. With every firm's archive moved, all eight nodes pruned ledger 20, and none could serve it.

| way | why not, or why |
| --- | --- |
| Remember the location | A moved folder and an unmounted disk keep their location |
| One identity object for each archive | Nodes that share a new archive start together, and would overwrite each other's. Not every store has a conditional write |
| **Each node leaves a mark with a random name** | Chosen. There is no race, and a copy of the archive is the same archive wherever it is put |
| Before pruning, list the archive or ask for sizes | It misses an object that has rotted |
| **Before pruning, download the segment's ledgers** | Chosen. It costs one more download of each bundle, in the background |

Only the chosen ones were built. Both are needed. The download protects what is about to be pruned, and the mark tells the operator that what was pruned
earlier is out of reach. A missing mark stops archiving too, since the node would otherwise fill the disk under an empty mount point.

Nothing records which ledgers depend on a segment, so the node reads the segment to find out. A ledger's batches may lie in earlier segments than its record,
so it reads on until no later ledger could have taken one of them. That is usually one segment more. Checking every ledger up to the checkpoint would be simpler,
but after a restart it would download the whole folder again for each segment.

## The changes of the map were worked out from old ledgers

A node found a change by comparing headers, and then searched the ledgers before it for the edit. A node that had skipped those ledgers could not, and it
stopped at that change without saying so. It served wallets a shortened list, and made no snapshot and pruned nothing from then on. Two causes were known: an edit
that was taken before a snapshot and enacted after it, and a damaged snapshot file, which held the only copy of the earlier list.

Fetching the missing ledgers would have mended each case separately. Instead the list is now part of the ledger state, which appends to it when a ledger changes the map.
Checkpoints, snapshots and replays all carry the state, so whoever has a state has the whole list. The search is gone, and so is the snapshot's own copy.
The price is about half a kilobyte a change in each checkpoint. No header commits to the list; each entry is proved by its seals, as before.

## Seals that came late

A bundle never changes, and has the seals that the node held when it was written. That does for most ledgers, since a later ledger's seals prove them.
A change of the map is proved only by its own, so a restore stopped there. Holding the bundle back until a quorum has sealed would stall archiving for good at a restart by
survivors, which has no such quorum. So those seals are also stored as small objects of their own, whenever the node has more of them.

## A proposal for a slot that never comes

The log is not pruned past a proposal whose slot is open. A restore kept any signed proposal that it found in the archive, and anyone can sign one for the last
slot there will ever be. It now keeps only those within the eight windows for which batches are kept.
