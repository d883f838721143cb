# Congestion collapse

## The problem, and the loop behind it

With the default pace, 400 validators on one 32-core machine closed three ledgers, at 169,000 messages each. With a ledger every 3 s the same network worked. No simulated run had ever shown this,
because work took no time there: a node could answer trouble with any number of messages and never suffer for it.

### An instrument that can collapse

A plan can now give its machines [hardware](../crates/sim/src/capacity/mod.rs). Each pays simulated time for its turns, packets, messages, signatures, syncs and payments, at
[prices](../crates/sim/src/capacity/cost.rs) taken from this journal's profiles, and its messages wait in sockets and outboxes with a real node's bounds. The `congestion` example runs a network that way,
and counts what each node is sent, by kind. A message is counted as *again* if its receiver was already sent the same bytes, and as *relayed* if it is another node's statement.

| `meridian.toml` | real | simulated |
| --- | --- | --- |
| Two cores each, 6,000 a second: p99; messages a ledger | 0.86 to 0.97 s; 540 | 0.88 s; 539 |
| The same: CPU a payment | 43 µs, or 28 on one machine | 26 µs |
| Eight cores among all, 120 a second: p99 | 2.0 s | 2.05 s |
| Four cores among all, with 3 s ledgers: p99 | 4.3 s | 4.1 s |
| Four cores among all, with the default pace | collapsed | 3.8 s. At three quarters of that it stays overdue for good, at 8 s |
| 400 validators on 32 cores, 600 a second | collapsed: p99 87 s | collapses: p99 18 s after 35 s, and rising |

The first four rows priced a packet at 16 µs, and all else here at 21. So the model is somewhat kinder than real machines, and a design should have a third to spare in it. It gives each node a fixed share of a
shared machine, knows nothing of caches, and prices a message the same whatever the size of the network. TCP is only a window and a fair share of the link.

### What multiplies

Each node gets 0.026 of a core, which is just enough. From 20 s to 30 s it gets a fifth of that. A healthy system would then work off its backlog. This one never does, so the failure is *metastable*: it
outlives its cause.

    congestion networks/meridian.toml --rate 120 --cores 0.026 --starve 0.005 --fault-from-s 20 --fault-for-s 10 --packet-bytes 60000 --until-s 90 --every-s 10

| Messages a second to the median node | before the fault | a minute after it |
| --- | --- | --- |
| New statements | 313 | 296 |
| Statements again | 97 | 241 |
| Relayed statements | under 40 | **262**, and 866 at the busiest node |
| Seals: new; again; relayed | 99; 40; under 40 | 142; 100; 71 |
| All, and their bytes | 806, and 1.5 Mbit/s | 1,397, and 3.9 Mbit/s |
| p99 | 5.4 s | 21.9 s |

We then took out one mechanism at a time, with a throwaway patch on `98c2a3f`. Each row is one seed, and gives the p99 in seconds of the payments confirmed in the 10 s up to that time.

| | 20 s | 40 s | 50 s | 70 s | 90 s |
| --- | --- | --- | --- | --- | --- |
| As it was | 5.4 | 17.9 | 22.4 | 15.1 | 21.9 |
| **No reminders at all** | 5.0 | 14.2 | 5.9 | 4.3 | **4.4** |
| **Reminders, but no relaying** | 5.4 | 17.7 | 8.7 | 5.3 | **4.5** |
| Relaying, but no repeats | 5.4 | 16.8 | 15.0 | 15.7 | 10.8 |
| A slot in trouble does not send to everyone | 5.7 | 18.1 | 16.1 | 26.6 | 26.0 |
| Clients never retry after silence | 5.6 | 18.3 | 17.3 | 22.3 | 32.5 |
| A ledger every 3 s | 4.6 | 16.3 | 16.6 | 10.1 | 4.5 |

**The loop** is in the repair, and not in the ballots, whose new statements did not grow.

1. A node whose processors are full reads its sockets late, so its slot is 2 s overdue though nothing was lost.
2. It reminds every peer, every 2 s, and each repeats its statements and seals for the whole window. All of that is already in the node's sockets. In a network of N it costs each node up to 12 N messages a reminder.
3. The peers that it has not read lately count as unheard, so it asks two others to relay them. Each sends a window of statements for every such peer, and then goes on relaying. A relayed statement needs its
   signature checked, at 45 µs, where a direct one costs 5 µs to handle.
4. That work makes the node later still, so more peers seem unheard, and it makes the relays late too.

The mistake is to take *late* for *lost*. On TCP a message is lost only when its link breaks or its outbox overflows, and a node can know of both.

**Wrong guesses.** We had blamed sending to everyone in a troubled slot, and clients' retries. Taking either out did not help. The fixed 2 s also bites without any fault: with 0.022 of a core every slot is overdue for good,
and the network holds a p99 of 8 s where 3 s ledgers give 5.

### A second loop, on thin links

`small.toml` at 3,000 payments a second needs 5 Mbit/s a node. Left with half of that for 30 s, it should confirm about half of them. It closed **no ledger at all** in the last 25 s.

    congestion networks/small.toml --rate 3000 --throttle 2.5 --fault-from-s 10 --until-s 75

Nothing tells admission that the links are full. Nodes go on cutting batches, and a connection holds 20 MB of them, first in and first out. A batch that a proposal lists, or that a voter asks for, waits behind all of that, so the voter
asks again, and is sent more copies. Nodes were sent up to 12 Mbit/s over links of 2.5. When the links came back, the queues emptied at 67 Mbit/s, and the old p99 returned after 10 s. Without retries after silence it was no better.

Real processes agree. Under `peak-throttled.toml`, `small.toml` confirmed 467 payments a second where the links had room for over 2,000. Over the run a node received 15 times the payments' bytes, and in its worst 5 s one received eight times its calm
messages. The old p99 was not back 45 s after the fault. That was one run on a very busy machine, so its times say little.

### A thousand validators in the simulator

Two earlier tries were stopped at 29 GB. A heap profile at 400 validators showed that the simulated disks took a quarter, and grew without bound: they kept each file twice, a genesis for each machine, and every file that had ever been removed.
They now share pages and free those files. Most of the rest is the replicas' own, and grows as N²: a window of statements from each peer, three windows of seals, and a copy of the trust map.

With overlapping slots on two-core machines, 1,000 validators then ran for 12 s at 500 payments a second: three ledgers a second, p50 0.80 s and p99 1.22 s, with about 6,000 messages a second to the median node. That took 22 core-minutes
and **still 28 GB**, which was growing by about 1 GB a second, probably since 27 ledgers had not yet filled the windows of seals. Only a node that keeps less for each peer will make such runs cheap.

    congestion 1000.toml --rate 500 --load-from-s 3 --until-s 12 --every-s 1

### Drawn runs

A quarter of drawn runs have hardware, and may draw a shortage of processors or of bandwidth. None of seeds 0..2050 failed with that. Their networks are small and their load is light, and they get two minutes to recover, so they check
safety under full queues and do not find the loops above. Only the `congestion` example and the lab's two workloads do.

## The cure

Two things were needed. Slots had to slow down when machines do, and repair had to stop taking *late* for *lost*.

**One controller paces slots and times rounds.** It is TCP's, with a slot for a packet ([`congestion.rs`](../crates/replica/src/consensus/congestion.rs)). A node measures how long slots take.
Slots begin a fixed share of that apart, a round's timeout follows it, and no slot begins while eight rounds are undecided. It takes medians where TCP takes means, since liars lead some of the
slots. A reminder waits for the measured latency and not for 2 s, and a peer gets our statements again at most once a second, however often it asks.

The share decides what is spent on frequent slots. These are simulated runs of `meridian.toml` on two-core machines, at 500 payments a second, one seed each.

| Interval, as a share of the latency | 40% | **30%** | 22% |
| --- | --- | --- | --- |
| p99 | 0.86 s | **0.80 s** | 0.77 s |

At 30% the median node uses a tenth of a core, and is sent 2,400 messages a second. The last 0.03 s would cost a third more of both, so we kept 30%.

The run that showed the loop, with 0.02 of a core and a fifth of that for 10 s, now comes back to a p99 of 4.6 s, where it stayed at 21.9 s. That takes 25 to 30 s, and the aim was 15. With 0.012 of a core, ledgers
go on closing at a p99 of about 23 s. Four hundred simulated validators confirm within 0.82 s, and a thousand within 1.06 s.

On real processes, on one machine with 32 cores, one run each:

| | before | with a ledger every 3 s | now |
| --- | --- | --- | --- |
| 130 validators on four cores: p99 | no end | 4.3 s | 2.6 s |
| 130 validators on two cores: p99 | | | 9.9 s, and ledgers keep closing |
| 400 validators: p99 | 87 s | 5.1 s | 10.7 s |

The last row misses its aim of 1.2 times the 3 s figure.

**What went wrong on the way.** The schedule is worked out from earlier slots, and it could run into the future. A node whose interval was too long moved it on by more than each slot took, took no samples from
slots that it had never released, and so never corrected itself. In another form, a slot that ended before it was due gave a time in the future by which every peer should have been heard. All then
seemed absent, so their rounds were skipped, and the next slot ended early too. A start is now never more than an interval ahead, and only a slot that has begun gives a sample.

We also tried a plainer timer, with two flat steps for any round that has a nomination. Two lying leaders in a row then held a slot for 3.0 s, against 2.0 s.

The eight-minute standstill in [`aging.md`](aging.md) is explained there. Thin links, and recovery from both faults, are taken further in [`late-batches.md`](late-batches.md).

## How hard the brake is

The interval was at least 200 times the lateness of a node's ticks. Machines that were half idle still reached 1.5 ms, so slots came 300 ms apart and every timeout grew by as much. These are p99s in seconds for
`meridian.toml`, one run each. The starved rows are two machines each, at 120 payments a second.

| factor | 200 | **100** | 50 |
| --- | --- | --- | --- |
| Four cores among all | 3.98, 3.77 | 3.86, 3.20 | 5.69, 7.62 |
| Seven cores among all | 2.55, 2.07 | 2.76, 2.05 | 3.27, 2.30 |
| 56 cores among all, at 6,000 a second | 1.07 | not run | 0.97 |

So 100 is the mildest brake that costs nothing when processors are short.
