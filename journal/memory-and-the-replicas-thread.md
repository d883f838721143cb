# Memory, and the replica's thread, at 100,000 payments a second

## The problem

Under `summit.toml` a validator's memory reached 1.3 GB, and the replica's thread kept eight cores from doing much more than two. All times here are
from an EPYC with AVX-512 whose cores were crowded with other work. They compare one build with another, and are no absolute figures.

[Later work](more-from-each-machine.md) found another limit, and took up the mapped files after all.

## Memory

Two things grew with the rate of payments.

**Recent ids.** A node remembers 170 s of confirmations, which is 17 million. We pushed ledgers of 20,000 payments, five a second, through that table alone.

| | after 66 s, as in `summit.toml` | at most, in 400 s | ns an id |
| --- | --- | --- | --- |
| The id and its first output in 40 bytes, and 8 in an index | 341 MB | 1,010 MB | 97 |
| **A keyed fingerprint and an offset in 16 bytes, and 4 in an index** | **151 MB** | **459 MB** | 78 |

A prefix of the id would be simpler, but whoever found two payments with the same 96 bits, at a cost of about 2^48 hashes, could have a node confirm one for the other.
Under a secret key nobody can search, and what is left is a chance of about 2^-72 for each question. Keeping only a position, and reading the id back from
the log, would take less again, but the replica's thread would then wait for the disk at a client's word.
The first form hashed by multiply-shift. That lets an id with the top bit of each half flipped collide under every key, so anyone could have had a made-up id called confirmed. It is now keyed BLAKE3,
which costs more than the table shows.

**The last ledgers.** Thirty-six stayed in memory for peers that lack a batch. That is 150 MB at this rate. Under overload slots grow long and ledgers large, up to 1.2 GB
in all. They are now bounded by 64 MiB as well. A peer that needs more fetches history, as it must from a node that has just started.

**No run of whole nodes has shown these savings yet.** The machine could not carry enough payments. Side by side on the same eight cores, old and new had 172 and 179 MB after 0.9 million
payments. Offered far more than they could take, both fell to a p99 of 35 s, with 396 and 480 MB. So something else holds hundreds of megabytes in an overload, and we have not found what.
In one pair of runs turn about at 40,000 a second, the new build was overloaded (p99 60 s, 585 MB) and the old was not (5.7 s, 305 MB). Other work on the cores is the likely reason, since
neither pair that ran side by side showed it.

## Settling pending payments

After each ledger, every pending payment was looked for in that ledger, and each of its inputs among the spent bits. Those are several cache misses, so a queue slowed the thread that had to
drain it. Now the ledger's inputs are looked up among those of the pending payments. One pass in order remains, for payments that were lost.
These are milliseconds to settle a ledger of 10,000 payments, half of them the node's own, among 60 million outputs:

| pending | before | after |
| --- | --- | --- |
| 15,000 | 2.0 | 2.5 to 3.1 |
| 100,000 | 11.6 to 13.6 | **6.4 to 7.2** |

So it is a little slower when all is calm, and it was kept for what it does to a queue. Whole nodes at 25,000 a second showed no difference beyond the noise.

## Where the time goes

We had hoped for one large cost, and the profile is flat. This is a validator of `four.toml` at 30,000 a second, with 9 million wallets, which took nearly half of the payments.

| | share of the node |
| --- | --- |
| Signatures' arithmetic and hashes | about a quarter |
| A `pread` for each input | 10% |
| The API's thread, in which no function has more than a fifteenth | 26% |
| The replica's thread: the kernel | 7% |
| The replica's thread: testing spent bits; the Merkle tree; hashing pages, outputs and batches | 3.6%; 1.5%; 1.6% |
| The rest of that thread | 13% |

## Tried, and not kept

| | result | |
| --- | --- | --- |
| Touching a batch's spent bits in one short loop, so that the cache misses overlap | Applying 10,000 payments took 5.8 ms and not 6.1, which is a hundredth of the thread | Too little for its lines. In the profile, much of the cost only moved to the first reading of the payments |
| Letting the API wait 4 ms for groups of 256 signatures, not 24 | No gain that showed | On a crowded machine groups are large anyway, and one bad signature costs more in a larger group |
| Mapping the outputs' files, and having the kernel gather 250 records with one `writev` to a pipe. A bad sector is then an error and not a crash | In a probe on a cached file of 1 GB, **40 to 60 ns** a record against 700 to 1,200 for `pread`, and up to 2,300 while pages are first mapped | It would save a tenth of a node's time, and is the largest gain that we found. But it needs `unsafe`, every file that is read shows as resident memory, and the lab's `--uncached-outputs` cannot drop mapped pages, so it would no longer test a cold disk |
| `O_NOATIME` | A tenth of each `pread` | A hundredth of the node, and it fails on a file of another owner |

## Not built

- **Hashing spent bits less.** With 60 million outputs a ledger hashes nearly all 7.5 MB again. Applying 1,200 payments took 1.5 ms, most of it that. On paper smaller pages gain nothing, because BLAKE3
  is fast only on long inputs. The cure is to commit to the bits only now and then, and in between to the inputs spent since. That changes the header's meaning, snapshots and every independent checker.
- **Taking the log's and the outputs' writes off the replica's thread**, which is what 400,000 a second would need first.
- **Checking a client's groups without a barrier.** The API checks three groups of 512 and waits for all, and a group with a bad signature takes four times as long. On paper that bounds one client near 200,000 a second.
- **Link-time optimization.** The profile's largest entries are vector code, the kernel and cache misses, which it would not change. It was not measured.
