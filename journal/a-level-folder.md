# A folder that stays level

A budget pruned only the log. A validator with a budget of 1.07 GB ended a run at 1.9, and a watcher at 3.6. Headers grew by 150 GB a year at 15 ledgers a second, the catalog was all in memory, and a restore
replayed from the genesis.

## Headers, the places of seals, and the catalog

| way | why not, or why |
| --- | --- |
| Punch holes in the three files | The test disk would need a new call, and a start would still pass over the whole catalog |
| Keep nothing, and read headers from the bundles | A search by time or by output would download thirty bundles, and a lost bundle would leave nothing to check its replacement against |
| Turn pruned ledgers into a gap | One lost bundle would hide all the ledgers before it, at every node that shares the archive |
| **One table type, with a file for each volume of 65,536 ledgers** | Chosen. The three files of a volume go together. Its headers become one object, and the node keeps the last |

Only the last was built. The list of pruned volumes is in the checkpoint, beside the gaps, so there is no new file to order against a crash. The files go only when both checkpoints list the volume. A pruned
volume has no catalog: one listing of the archive finds its bundles. A search halves at round numbers, so it meets the kept headers first and downloads one volume.

Headers had stayed because the replica's thread seals old ledgers, and must not wait for the archive. It now gets no header the first time, and the disk keeper fetches the volume for the next request. That
thread also no longer notices a fork from a peer's header in a pruned volume, just as it does not in a gap.

## What proves a snapshot in the archive

| way | why not, or why |
| --- | --- |
| Seals on its ledger | They prove the spent bits, but no header commits to the contents of the unspent outputs |
| A quorum's signatures on the snapshot | Nodes would have to gather them all the time, and a restore would have to follow the trust map first |
| **The node's own signature** | Chosen. The node trusted that snapshot when it was on its own disk. It signs the list of volumes too, so a restore reads no old header |

The price is that a node with a new key, or with only another firm's archive, still replays from the genesis.

## A snapshot's cost

Chunks were cut by rank, so one spent output moved every later boundary. They are now cut by number, and one that has lost no output keeps its hash. That helps a network at rest, and outputs that lie dormant.
**It does not help under the workloads**, whose senders are spread over all wallets: two million payments spend about 6% of the outputs, and touch every chunk. On paper nothing else does much better.

| way | why not |
| --- | --- |
| Smaller leaves under a tree | With eight outputs in a leaf, 40% of the leaves are touched, and their hashes take 240 MB |
| A lattice hash, changed by each output spent or made | About a microsecond an output. Eight million changes cost more than hashing all 60 million at 90 ns, and whoever fetches the snapshot pays a minute to check it |
| Chunks that keep their spent outputs until a quarter are | The layout would depend on earlier snapshots, so a node that missed one would sign other bytes from then on |

The file gave the state's length in 32 bits, twice, which is why a state over 4 GiB stopped the node. It needs no length. A store has since fetched, installed, made and served a snapshot of 4.36 GB. That takes
13 GB of memory and as much disk, so it was tried once and is not among the tests.

## The indexes

Under a budget of 100 MB, their folder swung between 87 and 520. [Our guess](aging.md#measured) had been a long iterator. The cause was the embedded store's first level, which is as large as 64 merged tables, or 4 GB. So
every merge rewrote all the tables, and the old copies stayed until the next merge had ended. Tables are now sized so that this level is a sixteenth of the budget. Indexes also get a share of the folder's budget by default,
since a budget that leaves out the largest part is none.

## The workload

With eight currencies, no mix of shapes stayed level in a model of the wallets. A payment of the lab has one currency, so outputs spread until few wallets hold two of a kind, and the run went void after
about three payments a wallet. Having senders sweep all that they held of a currency still left 0.2 more outputs a payment. `steady.toml` has one currency instead.

## Measured

[`earlier-results.md`](measurements/earlier-results.md#with-headers-pruned-and-snapshots-in-the-archive) has the table. Five nodes and the load shared four cores with other work, on a machine at a load of 50 to 200.

    trellis-lab run --network networks/quick.toml --workload workloads/steady.toml --wallets 0.1 --rate 1.235 --time 0.081 \
        --ledger-ms 0 --archive FOLDER --disk-budget-mb 2048 --out OUT

- **The budget was a fifth, not a tenth.** The log that must stay does not shrink with the wallets, and the watcher needed up to 1.7 GB while its indexes forgot. A validator needed 0.7 GB.
- **A watcher will probably not fit 10 GB at full size.** Its indexes swung up to 1.1 GB here, since what owners hold is written anew beside the old copy. The outputs need 6.9 GB at full size.
- **The run had 77,063 ledgers**, so only the watcher came to prune a volume. The checker then read its headers through the archive.
- **The archive** took 4.6 GB of ledgers, 2.2 GB of snapshots and 0.1 GB of headers.
- **The restore** replayed 3,378 ledgers, in 7 s of CPU for each node. The watcher's indexes started from a snapshot, and served 14 s after it did.
- **There was one stall**, of 3.5 s, at about the time of the highest load on the machine. Its cause was not found.
- **A year's volumes were invented**, by writing 6,875 of them into the checkpoints of an aged network in the place of its gap. `--age-days` itself still leaves a gap.

In a first form the simulator's nodes had volumes of 16 ledgers, and a checkpoint synced only the files that had changed. The simulator charges time for each sync, so every scenario took another course, and three of 234 failed:
`no_override_is_advised_that_could_replace_a_confirmed_ledger`, `a_dead_leader_holds_up_the_window_…` and `a_liar_can_neither_get_its_own_snapshot_…`. The first fails on 6 of 120 seeds with the earlier store too, each time with
two ledgers that only one node has. The other two were not looked into further. None was changed, and they pass with the shipped size of a volume and two syncs.

## What an attack found

A reader who had written none of this found four faults. Each has a test that failed before its mend.

- **An archive could prove one chain and have another restored.** A restore reads each ledger twice, and took whichever bundle was sound at the time. A bundle now keeps its first verdict.
- **A restore from a snapshot dropped the seals on a change of the map** if the node had skipped that ledger, although the archive held them.
- **A restore point could count ledgers as archived** that had filled a gap while its snapshot was being copied.
- **A new archive never got the ledgers of a pruned volume whose files had yet to go.** The node put the headers there from those files, and took that for a mend. It now needs the ledgers.

Two more were seen by reading, and tests then showed both.

- **A ledger that was fetched again for a pruned volume left the log unarchived** if that volume had become a gap meanwhile. It could have been the last copy. Any ledger that no catalog covers is now copied before it goes.
- **A restore that stopped just after its snapshot left a folder that could not start without the archive.** Passing over recent snapshots had only made that rare. The restore now copies the ledgers that a start reads
  before the snapshot counts, and so may take the newest.

## The outputs of the genesis

They took 2.8 GB for good, beside the later outputs that replace them. They cannot simply be compacted, since a node that joins checks each chunk against the genesis, spent outputs included. So they go only into an archive, and only
when the log cannot free enough, because indexes then need the archive to answer for the genesis' addresses. Reading those answers from the packed file would avoid that, but a damaged entry would look like a spent one, and give a wrong balance.

## The indexes again

At a tenth of the size and 20,000 payments a second, tables with a budget of 205 MB reached 806, beside a copy of 200. We first suspected tables that were merged and not yet removed. The files showed otherwise: the feed was behind, and went on
adding ledgers for as long as a fold took, all of which was then thrown away. It now stops at an eighth over the limit. That brought the peak of both together from about 990 MB to 533, at 15,000 a second.

What owners hold came to about 75 bytes a wallet, which is more than the indexes' share. Tables that may grow by a quarter between folds then peak at three times that, and with an eighth at 2.4 to 2.6 times. The price is about twice as many folds.
Letting the feed catch up before the next fold would waste less, but on a long history each fold would then leave the tables larger than the last.

## What raised the p99 during a snapshot

A snapshot still reads every unspent output, for the reasons above: 61 million take 6 to 7 s of a background thread. But that was not what clients felt. The p99 rose only at the *end* of a snapshot, and not of the first, whose
predecessor was a hard link. An old network's state is 133 MB. In a trial, five writers of that much held up another file's sync for 70 to 185 ms, and five removals for 57 to 148 ms, on a file system that discards freed blocks.
With a sync after each megabyte, and a megabyte freed at a time, the worst sync mostly took 7 to 19 ms.

| `measure_growth.py 1 OUT --only snapshots`, three runs on a quiet machine | p99 during snapshots, over that between them |
| --- | --- |
| Before | 1.07, 1.19 and 1.41 |
| After | **1.04, 1.02 and 1.04**, at about 82 ms |

The five nodes shared one disk and ten cores. Machines with two cores each were not tried.

## An old network's memory

Of the 271 MB after a start, 115 were spare copies of the lists, which the allocator kept. Lists are now shared as they are decoded. **The goal of being within 25% of a new network is still missed**, at full size on a quiet machine:

| | disk | memory after a start | memory at 6,000 a second | time to vote |
| --- | --- | --- | --- | --- |
| New | 2,834 MB | 22 MB | 28 to 34 MB | 1.6 and 1.7 s, and once 9.7 |
| A year old | 3,363 MB | 157 MB | 176 MB | 2.2 to 2.3 s |

No encoding can meet it: saying which 61 million of 99 billion numbers are unspent takes at least 12 bits each, or 92 MB. The lists would have to stay on the disk, at one more read for each input, on the replica's thread.
These runs have a gap where a real network would have a year's pruned volumes, which add 2 MB.

## The long run again

`measure_growth.py SCALE OUT --only level`, on six cores of a machine at a load of 50 to 100, so no time here is a figure. The budget is 1 GiB for what does not shrink with the wallets, and 9 GiB times the scale. Neither run broke a promise,
and after each the audit passed and the first payment's receipt verified.

| | budget | most disk: validators; watcher | a validator's memory in the last two quarters | voting again from the archive |
| --- | --- | --- | --- | --- |
| A twentieth: 10 million payments at 14,000 a second | 1,557 MB | 1,402; 1,400 MB | 127 to 148, and 136 to 155 MB | 7 s |
| A tenth at 15,000 a second, which **collapsed** after 14 million | 2,041 MB | 1,865; 1,859 MB | 164 to 174, and 164 to 187 MB | 12 s |

The collapse began just as the trial of large writes above began on the same disk, which was also 97% full. The load then ran 29 s late and the run went void. That looks like [the standstill](aging.md#the-standstill), but we have not shown it.

Neither run was short enough of room to pack the genesis. An earlier one, which we stopped, was: its watcher's 268 MB became 38. In a small run where every node had packed it, a validator lost its disk and caught up through the others. **The full size has not been run.** By these figures a watcher would peak at 5.4 GB of indexes, 3.7 of outputs and about
1 of the rest, which leaves little of 10 GiB. It would also warn that its budget is tight.

## At two fifths of the size

`measure_growth.py 0.4 OUT --only level --rate 30000` at `90190b1f` put 80 million payments through in 44 minutes, with 12 million wallets and a budget of 4,939 MB. The five nodes and the load had ten cores
to themselves, but shared the disk with builds and tests. The full size needs 120 GB of disk, which the machine did not have. Every payment was confirmed, with a p99 of 0.19 s, and no promise broke.

| | most disk | disk in the last two quarters | memory in the last two quarters |
| --- | --- | --- | --- |
| The four validators | 4,455 MB | 4,350 to 4,364, and 4,344 to 4,361 MB | 253 to 266, and 259 to 274 MB |
| The watcher with indexes | 4,514 MB | 4,019 and 3,984 MB | **370 and 445 MB** |

![Disk, memory and p99 at two fifths of the size](../docs/images/level-two-fifths.png)

- **Every disk was level and within its budget.** The watcher warned twice that what it cannot prune takes over three quarters of that.
- **The watcher's memory was not level.** It rose by a fifth in the second half, and stayed near 450 MB for the last ten minutes. We have not found what holds it, or whether it would rise again. The validators' rose by 3%.
- **The slowest payment took 2.8 s,** shortly after the validators first reached their budgets.
- **From the archive, all validators voted again after 58.5 s.** In proportion that would be 146 s at full size, where the aim is 120, though five restores shared those ten cores.
  The audit passed, in about a quarter of an hour, and the first payment's receipt verified.

## Left

The lanes of retired keys and the history of the trust map still grow. A restore downloads one object at a time, which will be slow from S3. A node that joins by a snapshot fetches the
skipped ledgers from peers even if it shares an archive that has them. It also fetches all of the genesis, however much is spent. Segments of the log and of outputs are still removed all at once.
