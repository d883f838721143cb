# What the rules cost for a deal

**The problem.** One thread owns a gateway's books. The largest firm has 20,000 deals a second, and one gateway is to take 50,000 payments a second within its firm. So the rules may take about 15 µs of that thread for each.

## With all rows in memory

The first benchmark decided, read and posted 240,000 deals of a firm with 100,000 customers. The builds below ran in turn, six times each, on three cores of a machine with a load above 100. Differences under 2 µs may be noise.

| µs a deal, each row on top of the last | Median | Best | Worst |
| --- | --- | --- | --- |
| Version 2 of the records | 23.1 | 22.2 | 25.3 |
| Texts of up to 23 bytes held in place | 21.9 | 19.8 | 25.1 |
| An append's leaves hashed sixteen at a time | 17.8 | 16.5 | 20.4 |
| One buffer for those leaves, and no pass over all partners' shares for each transfer | 18.5 | 18.0 | 19.5 |

## With books that fetch their rows

That benchmark left out half of the cost. `cargo bench -p trellis-books --bench rules` now has the largest firm's mix, 300,000 customers, 40 appends in flight, 10,000 open transfers and ten very busy payees.
Its memory starts empty and evicts rows, and each ledger has a deposit whose rows are lacking. Reading ledgers is left out, since another thread does that.

| µs a deal | Fetching | Deciding | Posting | All, with eviction |
| --- | --- | --- | --- | --- |
| Before, three runs beside builds | 4.3 to 4.9 | 6.9 to 7.1 | 14.8 to 15.5 | 26.1, 26.9 and 27.6 |
| **After,** at the same times | 2.3 to 2.8 | 5.2 to 6.5 | 6.5 to 8.5 | **14.3, 16.3 and 18.0** |
| Before, three runs among eight side by side, beside builds | 7.0 to 7.7 | 9.2 | 20.1 to 20.5 | 36.5 to 37.7 |
| **After,** the same | 3.3 to 3.6 | 7.4 to 8.9 | 10.7 to 11.4 | **22.1 to 24.1** |

Among those eight, payments within the firm alone went from 42.4 µs to 21.0. Nearly all of the time waits for memory, and so it rises by half on a crowded machine.

The changes were made together, so each is given with its share of the profile before.

| Change | What it was for |
| --- | --- |
| A row is behind an `Arc` | Rows of up to 400 bytes lay in hash tables, which also gave that much room to each key without a row. Copying them took 22%, and page faults 12% |
| A posting first finds the rows that it lacks | Nearly every ledger lacks some, and so was posted two or three times in full |
| Rows are found 64 at a time, in short loops | Finding balances and customers one by one took 14% |
| Memory knows that the transfers of a new append have no rows | A deal fetched 3.24 keys, and now 2.76. Each posting waited for that fetch |
| Reservations are lists that appends share, and rare subjects have a table of their own | Sorted trees, a copy for each holder, and ten lookups for each deal among 20,000 keys |
| The reader finds each authorization's step | Posting searched all steps for each deal |

Prefetching the sums of reservations in the same way gained nothing: 17.4 and 18.8 µs beside 16.3 and 18.5 without.

## What stands in the way

| Share | Of |
| --- | --- |
| 21% | Finding rows ahead, and taking in those that were fetched |
| 16% | Finding them again to decide and to post, and committing them. The program uses no huge pages, so each visit misses the TLB |
| 12% | Encoding, hashing, encrypting and signing. An append's id must be known before the next can name it |
| 11% | Adding up and taking out what appends in flight reserve |

Each order also fetches the key of a review, which nearly none has. Memory could know that, if the head counted the reviews of orders.
