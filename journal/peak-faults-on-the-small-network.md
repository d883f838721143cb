# `peak-faults.toml` on the small network

`trellis-lab run --network networks/small.toml --workload workloads/peak-faults.toml --rate 0.25`: 30 million wallets,
1,500 payments a second, ten minutes, all five faults, on one shared 32-core machine with one disk. It was run twice. Both
runs confirmed every payment and broke no promise, but the first missed a bound.

| p99 in seconds; the bound is 5 | calm | top-tier crashes | busiest firm down | region down | disk replaced | calm again |
|---|---|---|---|---|---|---|
| `8e55066`, load on the machine 118 falling to 48: **failed** | 4.01 | 4.54 | 3.74 | **15.07** | 3.74 | 4.40 |
| `841929e`, load 17 to 25: passed | 3.65 | 3.67 | 3.69 | 3.69 | 3.64 | 3.65 |

In the second run, nodes that were killed or paused for up to 45 s caught up in 0.5 to 2.2 s. The one with the empty disk
took 14.2 s, first outputs included. The longest wait, 8.6 s, was in the phase with the pause: a client gives a silent node 5 s.

## Why the first failed

Two ledgers took 5 and 10 s, three quarters of a minute after the region was back, with no fault under way. An unrelated
network of other processes on the same machine stalled over the same 20 s, and came out of it within the same second. Nodes
in different regions logged one ledger within 4 ms of each other, as if one event had released them all. So the cause was
the machine, and most likely its disk, since the load itself was never more than 1.1 s late.

We could not prove that. We guessed at a large deletion on a file system mounted with `discard`, but deleting 9.5 GB
delayed a probe's fsync by only 43 ms. The logs were no help, because a node in a long fsync said nothing, and afterwards
blamed its peers. So a node now warns of any turn over 750 ms. The second run had no such warning, and a probe beside it
that synced ten times a second never waited more than 0.25 s.

The code differs between the runs, mainly by cheaper signature checks, and nothing in it was changed to cure the stall. A
disk that stalls under a whole quorum at once will stall the network again: every vote waits for an fsync.
