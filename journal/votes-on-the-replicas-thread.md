# What a slot and a payment cost a node

## The problem

With overlapping slots a validator spent about 33 ms of CPU on each slot, and 137 of them filled a 32-core machine. We profiled a smaller
network: `meridian.toml` with one validator a firm (45), `peak.toml --ledger-ms 0 --rate 0.33 --wallets 0.01`, on 12 otherwise idle cores of a virtual machine with AVX-512.
A slot cost 23 ms for only 219 messages, so the cost was not in the messages' bytes.

- The votes' thread took 43% of it. It woke for nearly every packet, with cold caches, and each sender paid for that wake-up too.
- Clearing huge pages took 15%. The allocator gave them to every thread, and eight checkers took turns at a load that one could carry.

## What we tried

One run each, of 15 to 21 s. The cost is the median validator's whole process, payments included, by the ledgers closed.

| | ms a slot | memory, MB | p50 / p99, s |
| --- | --- | --- | --- |
| A thread for votes (`bcc2c49`) | 23.1 | 123 | 0.64 / 0.83 |
| Votes on the replica's thread, the warmest checker first (`5ed3a07`, with the tables of `43a905d`) | 13.0 | 67 | 0.64 / 0.84 |
| **The same without huge pages** | **11.9** | **27** | 0.64 / 0.83 |

The replica already took its turns by a tick, so a vote that arrived between two ticks woke a thread only to wait in a queue. Now the replica's
thread reads all the votes' sockets before a turn, and writes to each peer once after it. No packet wakes anything. A nap for the votes' thread
was not built again, since it adds its length at both ends of every vote ([`waking-threads.md`](waking-threads.md)).

## What it costs

- Votes are decoded on the one thread that cannot be divided, and none is read or written while that thread waits for the disk. Nothing new could be said then anyway.
- The lab's link delay on one machine now ends at the sender's next tick, which adds about half a tick to each hop. Separate machines are not affected.
- Without huge pages, four validators at 60,000 payments a second used 9.9 µs a payment and not 9.7.

## Other costs that the profiles showed

| | seen | cure |
| --- | --- | --- |
| A table of recent ids for each ledger | 13% of the replica's thread at 120,000 a second, and rising with the number of ledgers remembered | Tables of 57,344 ids, whatever ledgers they come from (`afe1468`) |
| Reading the inputs of a client's payments | 12% of that thread | The workers that check a backlog's signatures read its inputs too (`afe1468`) |
| Filling in outlines | 34% of that thread, with 137 nodes on 12 cores. The slower a node, the more it had to search | A draft keeps what it has found (`eadb237`) |

These three were found by profile, and not timed one by one. The first cure had a fault of its own, which showed only on [separate machines](measurements/earlier-results.md#more-cores): looking up ids took
two thirds of the thread in an overload. We blamed the number of tables and made them larger, which left a half. But every pending payment is looked for in the tip after each
ledger, and that look-up had moved from a small table to a large one. The tip has its own again.

## Left alone

- A ledger hashes again every page of spent bits that it touched. With 60 million outputs that is nearly all of them, 7.5 MB. Less would take another format.
- Each input costs one `pread`, a fifth of the checker's time. Mapping the files would turn a bad sector into a crash rather than a repair.
- Link-time optimization was not tried, since every test program would pay for it.
