# Crowded networks, and what a ledger costs

## The problem

On one 32-core machine, `meridian.toml` at 6,000 payments a second had a calm p99 of 2.3 to 6.8 s, with `overloaded` refusals, where `5c0b2fb9` has 1.2 s ([the runs](early-listing.md#on-real-processes)).
We also wanted a top-tier validator's time for a ledger to fall from 27 ms to 12.

**Both aims are missed.** The collapse is milder, but the calm p99 is still about twice that of `5c0b2fb9`. A ledger costs about what it did. The 27 ms, which is taken at 600 payments a second, was not measured again.

## Where the time goes

These are shares of all samples on the machine, at `bc63844d`, in the first run of the table below. It had AMD EPYC processors without AVX-512.

| Thread | Share | Of which |
| --- | --- | --- |
| Replica | 35% | Kernel 9, signatures 5. No other function has over 1.3 |
| Checker | 30% | Signatures 21 |
| Lanes | 12% | Kernel 5 |
| Writer | 5% | Filling the page cache 3.4, wake-ups 0.1 |
| API, indexes, the load, and idle | 18% | |

Within the replica's thread, among 60 validators on six Intel cores, sockets, TLS and their runtime take 31%. Taking in messages takes 16%, acknowledging batches 10% (6 of it their authors' signatures), agreement 8%, and applying ledgers 7%.

**A wrong guess.** We blamed the writer's wake-ups. Its time is that of the kernel's writes, which the replica's thread used to make.

## Why a starved network refused

The slowest payments had waited 20 s in their lane's queue, and then 1 s for agreement. We read the code as having two loops.

1. A payment was late after an interval and a second. On full machines the cut, the forwarder, the checks and the returning `Have` take about that long, whatever the lane sends. The window is what has arrived in that time, so it stopped growing.
2. A late lane is paced, and cuts a batch every 100 ms. Outer validators cut 2.1 batches a ledger in the collapse, and 1.2 otherwise. Each is a signature and a message for every node.

So a busy node in a network with forwarders now allows 1.5 s more, does not pace, and cuts early twice in an interval in place of six times (`9765ef58`). The three were measured only together.
The price is that such a network, when it is truly overloaded, holds up to 1.5 s more of payments before it refuses. That was not measured. Networks of under 24 nodes are unchanged.

In the simulator, with nine of Meridian's firms at 600 a second, these are the p99s of two seeds, in seconds:

| Thousandths of a core for each node | 50 | 40 | 32 | 26 | 20 |
| --- | --- | --- | --- | --- | --- |
| Before | 1.64, 1.61 | 2.01, 2.05 | 2.59, 2.52 | 3.51, 3.67 | 13.53, 13.70 |
| After | 1.64, 1.60 | 1.94, 2.04 | 2.47, 2.53 | 3.13, 3.35 | **4.96, 4.99** |

## On real processes

`peak.toml --time 0.04 --wallets 0.02` on two 32-core machines, one run a row, in order. None had a violation. `7ed063f9` also hashes in vector lanes, so its lower cost is not this change's alone.

| Machine | Commit | Variant | p50 and p99, s | Refused | µs a payment, median validator | Messages a ledger |
| --- | --- | --- | --- | --- | --- | --- |
| A | `bc63844d` | First run, profiled | 2.52, **16.94** | 21,278 | 32.7 | 540 |
| A | `bc63844d` | Data in memory | 1.06, 1.84 | 0 | 29.7 | 463 |
| A | `bc63844d` | `lateness_factor=200,ticks_per_slot=12` | 1.15, 1.80 | 0 | 26.0 | 554 |
| B | `7ed063f9` | First run | 1.43, **5.51** | 7,923 | 30.3 | 395 |
| B | `5c0b2fb9` | | 0.84, **1.23** | 0 | 31.3 | 357 |
| B | `7ed063f9` | | 1.15, **2.58** | 0 | 28.8 | 438 |
| B | `7ed063f9` | The lanes' thread naps 15 ms, not 5 | 1.08, 2.25 | 0 | 28.1 | 431 |
| B | `7ed063f9` | `lateness_factor=170` | 0.98, 1.92 | 0 | 27.5 | 440 |

Each machine's first run was its worst, probably because a virtual machine must get fresh memory from its host: page faults were 6% of the samples. The first 5 s set the 2.58 s, and later ones had 1.5 to 1.8.

`peak-liars` at `--time 0.35` had p99s of 3.18, 3.31, 4.75 and 9.05 s in one run, with 9,375 refusals in the flood. `91ae2aeb` had 5.71, 4.52, 30.72 and 26.80 on another machine. The aim is 3 s. The other fault workloads were not run.

## Not taken

- **A harder brake** (`lateness_factor=170`). Its two good runs each came last on their machine. Two pairs with 60 validators, beside compilers, gave 2.07 and 26.25 s with it, and 5.38 and 5.92 without, which shows only that deep starvation still ends in refusals.
- **A longer nap** saves a quarter of the lanes' thread, or 3% of a node. But it adds up to 10 ms at each end of each hop on idle machines too.

`7ed063f9` compresses no message of under 40 bytes, and stops counting firms once they are too many to be liars. Those two places were under 2% of the replica's thread, which is too little to measure.

## How far the limit is

A top-tier validator here reads 600 messages for a ledger and sends 760. If sockets, TLS and their runtime cost nothing, the replica's thread would still keep two thirds of its time, and the rest is flat.
So 12 ms needs about half the messages, which is a change of the protocol: votes to commit, acceptances and seals would reach outer nodes through forwarders, and voters would not tell each author of each batch.
