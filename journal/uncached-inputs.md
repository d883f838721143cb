# Inputs that are not in memory

## The problem

200 million wallets with two outputs each are 18.4 GB of outputs, and a validator has 16 GB of memory. An input that was not cached was a page fault, and each
waited for the one before, so one thread read about 28,000 a second. Worse, a group of up to 48 signatures was checked on the API's thread, and
left its inputs to the replica, which read them while votes waited.

## The options

A small C program read 8,192 records of 46 bytes at random from 1 GB, in groups of 512, on ext4 in a virtual machine. It ran once. The figures are µs a record.

| | Uncached: time | Uncached: processor | Cached: processor |
| --- | --- | --- | --- |
| One `pread` after another | 35.5 | 12.9 | 0.9 |
| 16 threads | 8.6 | 21.4 | 3.2 |
| `preadv2` with `RWF_NOWAIT` on all, then read | 10.3 | 6.6 | 1.4 |
| **`posix_fadvise(WILLNEED)` on all, then read** | **9.5** | **5.3** | 1.5 |

All three reach this disk's limit of about 110,000 reads a second, and the advice costs least. We did not try `io_uring`, which containers often forbid.

Advice costs 0.4 to 0.6 µs for a record that is cached, which would double the cost of reading inputs on a node that has the memory. Asking `mincore` costs as much, 0.44 µs.
So only one read in 16 is probed, with `RWF_NOWAIT`, and the group is announced if a probe misses. We calculate 0.06 µs a record for that, and did not measure it in a node.

## What each change gains

`scheme-wallets.toml` on a machine of 32 cores and one disk, with `--cores-each 4 --uncached-outputs --own-outputs m01-1`.
Every node dropped its outputs from the page cache every 2 s. One validator had its own files, and so read nearly every input from the disk. The others shared the genesis's, so
only the first of them to read one of those waited. The builds ran in turn, three times each. The host had other work during the first two rounds. No run had a violation.

**`four.toml`, 10 million wallets (0.9 GB), 40,000 wallets' payments a second with bursts of 60,000, for 12 s** (`--cores 16 --wallets 0.05 --time 0.02 --rate 2`):

| | p99, s | Refused | The median validator's µs a payment |
| --- | --- | --- | --- |
| Before | 22.6, 18.1, 5.28 | 363,000, 263,000, 121,000 | 44, 40, 37 |
| Reads announced | 0.84, 1.24, 1.04 | 0 | 28, 31, 30 |
| And entering inputs read by a worker | **0.18, 0.13, 0.13** | 0 | 31, 29, 30 |

**`small.toml`, 20 million wallets (1.9 GB), 20,000 a second with bursts of 30,000, for 20 s** (`--cores 28 --upload top=1000 --upload outer=100 --wallets 0.1 --time 0.034`):

| | p99, s | Refused | The replica's mean turn, ms |
| --- | --- | --- | --- |
| Before | 5.13, 4.76, 3.78 | 15,700, 49,600, 12,800 | 3.2, 3.2, 2.3 |
| Reads announced | 1.16, 1.96, 1.28 | 0, 225, 0 | 2.0, 3.2, 2.0 |
| And entering inputs read by a worker | 5.62, 1.25, 1.10 | 36,600, 0, 0 | 0.9, 0.7, 0.5 |

**So the target of 1 s is missed,** by 0.1 s in the best run. The run of 5.62 s was in a round in which the host withheld 154 processor-seconds, but we have not shown that this was the cause.
Fifteen nodes shared 28 cores and one disk, so each had less than the target's machine. No node archived or pruned in these runs: we had named an archive folder that did not exist,
which only the nodes' logs say. So the figures leave out that work.

The second change sends every group with an input to a worker, and not only those with many. So a lone payment now pays for a trip to another thread, which we did not measure.

## Memory

`four.toml` for 60 s at 5,000 payments a second with a snapshot every 256 ledgers, and one output a wallet, in a memory file system:

| Unspent outputs | A validator's own memory | Page tables | Open files |
| --- | --- | --- | --- |
| 2 million | 50 MB | | |
| 201 million | 206 MB | 18 MB | 448 |

That is 0.8 bytes an output, so we expect 360 MB at 400 million, plus the recent payments' ids, which follow the rate.

Reading the code showed another limit at that size. Workers kept only 256 files of created outputs open, and 400 million unspent outputs take 400 to 1,600. Each older file
would have been opened anew for every group, and a packed one's list of up to 128 KiB read again. They now keep 2,048. No run was large enough to measure that.

## What is left

- A validator still reads the inputs of payments that a watcher hands to it on the replica's thread, one at a time.
- A read of 46 bytes fetches a page of 4 KiB. If nothing is cached, 30,000 payments a second are 41,000 reads and 170 MB a second.
