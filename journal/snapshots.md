# Snapshots: catching up at the cost of what is unspent

A node that is far behind replayed every ledger. That took 54 to 70 s for 20 million payments on separate machines, and would take a day
and a half after a year. [`catching-up.md`](catching-up.md) tried state first and kept replay, for three reasons: recent ids, restarts,
and changes of the map. This is how each was settled.

## What proves a snapshot

| way | why not, or why |
| --- | --- |
| Each header commits to the unspent outputs, by a lattice hash or a tree | Work in every ledger, at up to 30 ledgers a second. A replay would have to read each spent output, which it now never does |
| The header's hashes of created outputs, with Merkle paths | The paths for a thinned-out range are larger than its outputs |
| A root that is hashed in the background, and put in a later header | Agreement would wait for the slowest quorum's hashing, or need a rule for a root that is late |
| **The same root, signed apart from the ledgers** | Chosen. Nothing is added to applying a ledger, to headers or to receipts, and a node whose snapshot is late harms nobody |

None of the first three was built. The price of the last is that nodes must share a schedule, which the charter does not enforce. If they do
not, no snapshot is proved and the replay runs as before.

## No copy of the outputs

Outputs never change, so a snapshot needs only that compaction keeps those which were unspent at its ledger. Compaction therefore works from the
oldest of the two snapshots that a node holds. Making one reads and hashes the outputs and writes nothing but the state. The genesis outputs are
left out: they are a fixed amount, proved by the genesis, and fetched beside the snapshot as before.

Chunks are cut by rank among the unspent outputs, not by number, so a sparse range costs no more requests than a dense one. A packed segment is
addressed by rank too, so each chunk is written straight to its final place, in any order.

## Installing is a restart

Moving a running replica to a distant tip would touch every component: open slots, the pool, pending payments, seals, the handshake. Instead the
store writes one file that says the snapshot is whole, the replica stops, and the node opens the store again. Every start is already treated as
a start from an unknown disk, so nothing new had to be shown about votes or reads. It costs new links and one more handshake.

## The skipped ledgers are fetched afterwards

Backward from the snapshot, each checked by its child's `parent`, one request at a time. That one mechanism settles four things. Recent ids come
first, so final answers return within seconds. A damaged output can be made again. The indexes go on. And a network whose nodes have each
skipped something at some time still holds all its history.

## Measured

`trellis-lab catch-up` on `small.toml`, with 3 million wallets. All 15 nodes and the load shared eight cores of a **busy** machine (load 35 to 100), so the
latecomer's two cores were not its alone. One run a row; each passed the checker. Nothing was measured at full size, or on separate machines.

| behind | traffic | disk | snapshot fetched in | votes after | has all history after | others' p99 before / meanwhile |
| --- | --- | --- | --- | --- | --- | --- |
| 5 million payments | 300 a second | empty | 1.7 s | 8.0 s | 51 s | 1.17 / 1.21 s |
| 10 million | 600 a second | empty | 7.4 s | 15.6 s | 92 s | 0.78 / 0.84 s |
| 10 million | 600 a second | kept | 4.5 s | 9.2 s | 70 s | 0.91 / 0.77 s |

About half of the wait is the replay from the snapshot to the tip. The skipped ledgers come at 25 to 30 MB a second, since one request is out at a time. Raising a
reply from 2 MB to 6 MB between the first row and the others hardly changed that. So all history takes longer than a plain replay did, and at 20 million payments
it will be near the lab's bound of 180 s.

## Left

The spent bits still grew with every output ever created. [`aging.md`](aging.md) settles that, and has these figures at full size.

## Wrong guesses

- We first answered `unknown` for a spent input while the recent ledgers were missing. That is not final, but the simulator's oracle rightly failed it: a
  confirmed payment must not look unknown before it expires. It is `try_later` now, as for a damaged ledger.
- After a crash, the gap was narrowed by the index alone. A torn write can leave a ledger's record without its batches, so it is narrowed by reading the ledgers.
- The search for a snapshot ran beside the replay from the first moment. In small networks the replay always won, and the tests tested nothing. In large ones
  it wrote ledgers that were about to be skipped. The search now has a head start of two seconds, once in a run.
- In one drawn run a distant node fetched 79 snapshots in a row and never served, since each restart left it a snapshot behind again. After a start from a
  snapshot a node now replays for ten minutes, unless that is stuck.
