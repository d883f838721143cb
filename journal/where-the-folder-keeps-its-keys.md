# Where a gateway's folder keeps its keys

**The problem.** [The private log](one-owner-and-a-private-log.md) encrypts each item under a key of its customer's, and an erasure must take that key and the customer's phone number out of the folder's files.
Fjall keeps a deleted value until it next merges that table, which in its last level may be never. Yet each turn reads a key for each of its items, and the largest firm has 20,000 items a second.

`cargo bench -p trellis-page-store -- URL 300000 500 10` gives 300,000 customers a contact, and then offers 20,000 items of 700 bytes a second, in pages of 500. PostgreSQL 15 ran beside it, with syncs on.
These are single runs on 32 cores with a load average of 75 to 100, so only large differences count.

| Keys and numbers in | Contacts a second | Items a second | µs an item, here and in PostgreSQL | A turn's exchange, p50 |
| --- | --- | --- | --- | --- |
| SQLite with `secure_delete`, as the design's review advised ([patch](where-the-folder-keeps-its-keys.patch)) | 9,100 | 5,900 | 102; 14 | 61 ms |
| **A flat file that is overwritten in place,** with the index of numbers in memory | 25,600; 30,900 | 17,000; 19,700 | 36; 13 | 23 to 26 ms |
| The same, with memtables of 4 MB for lockers and the index of items | 30,200 | 19,900 | 32; 12 | 23 ms |

SQLite wrote two random pages for each new key, twice over. With its default cache, a million contacts were not done in eight minutes on that machine. The first row also had the system's allocator, which took 7% of its time.
The smaller memtables gained nothing that could be told from noise, and were left out.

One later run on eight quiet cores kept up with the 20,000 items a second, at 30 µs each here and 11 in PostgreSQL. An exchange took 19 ms of the 25 between turns, or 36 at p99. One without a page took 0.36 ms. Contacts came at 30,300 a second.

An index of numbers in fjall, by keyed hashes, was not built. Whoever has the seed could try every number against the deleted entries.

## What stands in the way

An exchange is serial, and a third of its processor time is in fjall's skip lists: reading lockers, and indexing items. Neither need be on a turn's path. Lockers can be read when a request comes, with its rows,
and the index can be written after the reply. With 90 million customers they must, since 500 reads from disk in a row take 50 ms. A start then also reads 9 GB of keys to index the numbers, which should go on in the background.
