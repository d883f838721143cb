# The books in the gateway's folder

**Decision:** the posted books are in an LSM tree (fjall), with what never changes in plain files, and customers in memory as a
cache. Every save updates a tally of all keys and values. The crate is `crates/book-store`.

## The problem

A gateway that reads its books from SQL falls to 2,600 payments a second once the tables outgrow memory. The largest firm needs 20,000
deals a second, with 90 million customers and 1.5 billion idempotency keys on 32 GB.

## The options

A prototype ran the real rules with 9 million customers and 150 million keys, once for each, on a busy machine:

| Option | Result |
| --- | --- |
| RocksDB | 135 to 156 µs a deal. It takes 242 s to build, and needs libclang |
| fjall, which nodes already use | 153 µs |
| **fjall, with customers in a flat array** | **88 µs** |
| LMDB and redb | 22 and 14 kB written for each deal, with only a million customers |
| Whole rows in the tree, and no files | 1,970 bytes written for a deal, in place of 950 |

`FOLDER=/tmp KEYS=10000000 DEALS=1200000 cargo bench -p trellis-book-store` measures the crate alone, without the rules. It has 3 million
customers and 32 MB of cache, and drops its files from the page cache. These are single runs on three crowded cores and a shared disk,
so trust the counts and not the times.

| | Customers in memory | `IN_MEMORY=0` |
| --- | --- | --- |
| Processor time for a deal, merges included | 56 µs | 129 µs |
| Reads for a deal | 0.62 | 2.60 |
| Bytes written for a deal | 1,564 | 1,564 |
| Fetching for 20,000 deals, median and longest | 0.56 s and 8 s | 2 s and 10 s |
| Saving them | 0.41 s and 0.95 s | 0.41 s and 0.98 s |
| Most memory | 1.01 GB | 0.64 GB |
| Opening, which reads the journals again | 4.4 s | 3.3 s |

Loading took 80 s for those 16 million rows, reading customers into memory 9 s, and a scrub 9 s. The cause of the longest fetches was not
traced. Another benchmark was writing to the same disk.

## Noticing a lost key

The ledger knows no idempotency keys, so a store that lost one would pay it again.

- **A tally** is a count, and a sum of hashes of keys with their values. A save changes it by what the books say was there before, which
  takes no read for a new key or a balance. So a lost key fails every later scrub, even once it has been paid again. A count alone would miss
  an old balance that came back.
- **Marks.** fjall cuts a damaged journal short and says nothing, and its keyspaces write their tables at different times. So one can be
  ahead of the head, or lack a save from the middle. Each save leaves its number in every keyspace, and a start checks the last 65,536.
  Without that check, the tests that cut or delete each file in turn fail.
- **Lists of tables** get the node's own check.
- **A snapshot is taken only between saves.** fjall's source shows that a merge which ends during a batch makes the applied part of that batch visible.

A scrub finds a key that the tree itself has dropped only afterwards, so that key could be paid again before the next scrub.

## Smaller choices

- A slot of 160 bytes has a customer and one balance, and holds a UUID as its id. The cache never says that a row is absent, so whatever does
  not fit costs only a read. 90 million take about 16 GB. Phone numbers are not in it, since they are not posted.
- fjall has no checkpoints. Linking its tables would mean closing it, so a checkpoint copies a snapshot's keys into a new tree, and scrubs them
  on the way. Payments go on, but it copies all the files each time.
- A load goes through ordinary saves, because [SQL's backup](filling-sql.md) is a log and is not sorted. At this rate 1.5 billion keys take
  two hours. The prototype loaded sorted rows seven times as fast.

## What is not known

No run had more than 11 million keys, or merged a large last level. Processes were killed and files damaged, but the power was never cut.
Ended transfers stay for ever, with their filters in memory, at 1.25 bytes each. The filter of addresses is filled at each start, which took
the prototype 36 s for 90 million. That, and the journals, stand against a start within 5 s.
