# A network that is a year old

Snapshots and the archive bounded the log and the replay. Making the lab's `--age-days 365` showed, on paper, what was left. With 61 million unspent outputs among 99 billion numbers, the spent bits would be
12 GB, every ledger would hash a list of 760,000 pages, and the outputs would lie in 95,000 files, each of which a node that joins would sync.

## Spent bits

| way | why not, or why |
| --- | --- |
| Compressed pages, under the same hash | Old headers stay right, but each ledger still hashes 24 MB of page hashes, and 16 KiB for nearly every input |
| A tree over sparse pages | Spending changes a page, so a checkpoint and two snapshots soon each hold a copy of nearly all 130 MB |
| A running hash of the inputs spent | Cheapest, but a header would no longer check a checkpoint or a snapshot |
| **Merge thin neighbours into a fixed list with a bit for each entry** | Chosen. Copies share the lists and own 8 MB of bits, and a list is hashed once |

Only the last was built. Its price is that the layout is part of the protocol, so it came with version 3. A page without a list hashes as before, so the upgrade rewrites nothing. The ledger that
brings version 3 in must not merge: older programs still apply that one.

## Files, and skipped history

Packed files merge four into one by the same idea, in aligned spans, so that a reader finds the file for a number by trying at most eight names. A segment is now packed at a half, not a quarter: `peak.toml` leaves about
a third of its outputs unspent for good, so under the old rule its segments were never packed at all.

A node fetched every ledger that a snapshot had skipped, which after a year is 10 TB. `fetch_history_from` bounds that. It is not the default, since a network whose nodes all skip soon has its history only in archives.

## Indexes

They only grew, by about 130 bytes a payment. Deleting in place needs each owner's old entries and the spent bits as of the cut, and frees room only when tables next merge. Instead one pass copies the tables, and replaces each owner's
old entries by entries of the same form that list what it still held. Reading holdings did not change. This has its own budget, and is off by default, because an operator should choose to refuse old statements.

## The price of junk

A leaky bucket for each firm, filled by outputs less inputs, and a least amount for each asset. The bucket is enforced when a ledger is applied, so a firm that lies is bound too, and a node turns away what its own firm's bucket would not take.

We first meant to add fields to the charter. But a motion carries the charter, and an older program must decode the motion that stops it. A flag in the version number would be read one way by old programs and another by new ones.
So the rules are a new kind of amendment, which every older program refuses, and which new ones keep out of ledgers until version 3 is in force. They cannot be set in a genesis.

A payment below a least amount is not rejected for good, since a motion may lower that. Exempting change, or payments that add no output, would let anyone make dust in two steps.

## Measured

[`earlier-results.md`](measurements/earlier-results.md#when-the-network-is-old) has the table. On separate machines each node had two cores and 8 GB, and the lab added the link delays. A year cost a validator 423 MB there, against 256.

**The long run** was a tenth of the size that was asked for: 3 million wallets, 7,500 payments a second, a budget of 1 GiB and 200 MiB for the indexes. It kept all 2,000 businesses. Its processors were shared with other work, at a load of 50 to 160 on
20 cores. The nodes' folders were in memory, because the disk had held up syncs for over 10 s; the archive was on the disk. So its p99 says little. Two earlier tries at 18,000 a second collapsed within two minutes.

- **The log stayed level**, at about 210 MB, and the archive took 4.5 GB.
- **The folder did not**, and with this workload it cannot. `peak.toml` makes 0.73 more outputs a payment than it spends. At full size those and the genesis are 9.5 GB before any slack, against a budget of 10. At the end a validator had 1,290 MB of created outputs,
  of which 950 were in segments not yet half spent, and 310 MB of the genesis. A workload with a steady number of unspent outputs was not run.
- **For eight minutes it closed about 150 ledgers**, with turns of up to 39 s, and 2.7 million payments were given up. It recovered by itself. See [below](#the-standstill).
- **Memory** rose from 180 to about 250 MB before that, and stayed near 400 MB after it.
- **The indexes' folder swung between 0.7 and 4 GB.** Our guess is that a fold's one long iterator kept every table that was merged meanwhile, and at 30 ledgers a second tables merge every two seconds.
  A fold now uses short iterators. Over 1.35 million payments that made no clear difference (at most 286 and 278 MB, under a budget of 60), and the long run was not repeated.

**A kept disk at full size** (`6ccf12e`; 30 million wallets, 20 million payments behind, 15 nodes on 12 cores of a busy machine) voted 22.9 s after its start, against a goal of 15. It took 13.0 s to fetch the snapshot, 0.7 s to reopen,
and 9.2 s to replay the 1,243 ledgers after it. It fell behind once more for 2 s, and voted steadily from 26.3 s. These times are from its log: a time limit ended the run after the load and before the check, so there is no p99, no time for the
whole history and no verdict.

## The standstill

The likeliest cause is that the lab's own clients starved the nodes of processors, on a machine that had none to spare. The run kept no scheduler figures, so this rests on its report and on a reproduction.

- **The replicas were waiting, not computing.** In those minutes one validator's slow turns added up to 300 s. Its replica thread used 205 s of CPU in the whole run, about what the healthy part alone takes. All five nodes slowed together.
- **Nothing points to the store.** The last snapshot was done on every node 20 s before the standstill began, and the disk keeper went on with its rounds throughout. The catalog and the kept seals are not locked
  while they are saved or synced. A second network on other cores of the same machine had no slow turn in its first five minutes.
- **The clients' work grew with the stall.** Each unanswered payment is sent again every 5 s for 120 s, so 7,500 new payments a second became 57 million retries, and up to 330,000 refusals a second. The load ran at niceness -10, and the nodes at 5 and above:
  28 times the weight or more. Even the load was 2.2 s late at p99.

To reproduce it, at `6ccf12e` with no archive and no budget, the five nodes were stopped for 40 s under the same load. They shared five cores with it and with other work. Each column is one run.

| the load's priority | as usual, above the nodes | the nodes' own |
| --- | --- | --- |
| Cores after the pause: the load; the five replicas together | 1.2 to 1.8; 0.04 to 0.11 | 0.5 to 0.7; 0.34 to 0.55 |
| Confirmed a second | 2,600 at best, **falling to about 300 until the load ended**, 156 s later | 13,000 to 17,000, and **7,500 again after 30 s** |
| Never confirmed, of 1.62 million | 1.33 million | 0.08 million |

In the first minute of the left column, the replicas spent about 70% of their time ready to run and waiting for a processor. With more to spare, three runs of `fdb5db9` recovered from that pause within 10 to 40 s, at either priority.

**What this does not show.** The reproduction's turns took up to 1.2 s, and 5 s in another run on two cores, not 39. A background thread that is starved while it holds a lock could explain the rest, and was not ruled out. The right column is also helped by
slower retries. After a pause of 80 s, with the load's two threads on other cores than the nodes, one run was back to its usual use of processors in 30 s, and in another ledgers were quick again but the load was still busy with retries when it was ended, after 45 s. On two shared cores neither priority recovered:
the load spent itself on its own timers. Clients on machines of their own were not tried.

**With clients on machines of their own,** in the simulator [with processors that fill](congestion-collapse.md), the standstill does not last. `small.toml` at 7,500 a second was all but stopped for 40 s, with 0.001 of a core for each node.
The clients retried by the same rules, up to 90,000 times a second. Back on two cores, the network confirmed 200,000 payments in the first 5 s, and p99 was 1.2 s after 15 s.

    congestion networks/small.toml --rate 7500 --starve 0.001 --fault-from-s 10 --fault-for-s 40 --until-s 90 --packet-bytes 60000

So the loop ran through the shared processors. A stall of t seconds leaves 7,500 t payments waiting, and each is sent again every 5 s, which after two minutes is 24 times the load. The clients spent the nodes' processors on that, the nodes
confirmed less than came in, and so the backlog stayed. Retries do cost the nodes something of their own: each node that is tried packs the payment again, and in those first 5 s a node was sent 57 times its usual bytes.

Without its priority the load would time payments late in every other run, and fewer retries would make the fault tests easier. So it keeps both, but where it shares cores with nodes, its threads are now at most half of those cores.
A lane's [window](lane-window.md) also bounds what a stalled node packs again.

We then paused the five nodes for 39 s under 7,500 payments a second, on four cores of a busy machine that they shared with the load. They confirmed 19,400 a second in the next 20 s, and the p99 was 1.1 s from then on. A sixth of the
pause's payments had expired by then. But a run without the bound on threads recovered as well, so **the standstill no longer shows, and we have not shown which change ended it**.

## Left

[`a-level-folder.md`](a-level-folder.md) has since settled several of these.

Headers are not pruned: 316 bytes a ledger is 150 GB a year at 15 ledgers a second. The archive holds no snapshots, so a restore replays from the genesis, at about 7 µs a payment. Indexes cannot start from a snapshot. The outputs of the genesis are kept
and fetched however many are spent. Each snapshot reads every unspent output. Wallets do not know of least amounts, and neither the simulator, the lab's checker nor the outside check knows the junk rules. The simulator's plans run version 2, so it met merged files only in one campaign of 1,200 seeds.
