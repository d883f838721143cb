# Posting in memory

**The problem.** One gateway carried 5,600 payments a second, and the largest firm of the target sends 12,000. Each turn of the writer, each posting and each answer read its rows afresh, a table at a time.
An answer also waited for its ledger's transaction, and so for every deposit in that ledger ([bug 184](bugs/bug-180-to-184-gaps-of-the-new-gateway.md)).
[The guide](../docs/internals/books.md#the-working-set) describes the result.

**It now carries 12,000 a second with a million customers, but at a p99 of 1.6 s where the aim is 1.15 s. The later aim of 25,000 is missed by half.**

## The roofline

PostgreSQL 15, inside the server, on one core of a busy 2.1 GHz Xeon. Statements had 2,500 rows, there were a million balances, and all was in memory.

| A payment within the firm needs | µs for one | Times |
| --- | --- | --- |
| An entry, sent as arrays. As JSON it is 13.5, without the index by time 5.5, and with no index 2.0 | 7.2 | 2 |
| An answer, with its three indexes | 10 to 13 | 1 |
| A changed balance. `UPDATE` and an upsert cost the same | 12 to 14 | 2 |
| A read by key | 5.7 | 5 |

Writes share one transaction, and so one core: **about 50 µs, or 20,000 payments a second.** Reads can use other connections. The rules alone decide a payment in 9 µs and post it in 9, under one lock, which would allow 55,000.

## Options

| Option | Verdict |
| --- | --- |
| Cache rows, and still answer after the commit | At 12,000 a second a ledger's rows take at least 60 ms, which is half of what the gateway may add. It leaves bug 184 |
| Commit balances and answers first, and history behind them | Saves 14 of 50 µs. The database would be at two ledgers, and every report would have to know |
| **Post in memory, answer, and save whole ledgers behind** | Chosen. The database is always the books of one ledger, and a failed save is handled as a restore is |
| `COPY` | Not measured. A row with no index costs 2 µs as it is, so little is left to gain. And a server that waits for `COPY` data is not idle, so its timeout would not free the lock of a frozen gateway |

**What it gives up:** the SQL views lag behind answers. And after a crash and then a fork, `rebuild` cannot list an answer that was never saved.

Twins made it harder than it looked. Each of these was found on paper, and is tested in `tests/gateway/saving.test.js`:

- A twin that is a ledger behind would show an old balance, or refuse for good a payment that spends a confirmed credit. So a posting first commits its ledger's number. An unlogged row would spare that flush, but a crash of PostgreSQL would lose it.
- Such a twin would fail to name the appends that the other has seen accepted, and never get one of its own accepted. So their rows stay until the save.

## Each change

`cargo bench -p trellis-gateway --bench posting`, with 300,000 customers, one run each on six busy Xeon cores:

| Payments posted and saved a second | PostgreSQL | SQLite |
| --- | --- | --- |
| Before | 8,100 | 5,500 |
| Rows as arrays, and not as JSON | 10,900 | 12,200 |

| Change | Its gain |
| --- | --- |
| The working set, with orders in bulk and fewer round trips in a turn | `scheme.toml` at 8,000 a second on 32 quiet cores: the worst firm's p99 within the firm fell from 8.6 to 1.46 s. The three were not timed apart |
| Orders in bulk | At 12,000 a second the gateway took 2.3 cores, against 3.3 in two runs without. That run also had one payer |
| One layer of middleware, where there were four | Not timed alone. Each copied all those inside it for every request, and with allocation that was about a quarter of the gateway's profile |
| Phone numbers hold up no posting | Not timed alone. At first every reader of one excluded postings, so look-ups, the writer and posting waited for each other's round trips |
| Fetching beside the writer | Not shown. In turn, at 12,000 a second in bulk with 50,000 customers, the p99 was 1.79, 4.47 and 1.20 s with it, and 4.09, 1.77 and 1.47 s without. That was on 13 Xeon cores, at a machine load of up to 67 |
| 64 customers at once in `reconcile`, where there were 8 | None on six busy cores: 16 s for 100,000, before and after. Each takes a key derivation and a request to a node |
| Reading a save's index pages ahead on eight connections | Removed: see below |

## Where it stands

`trellis-lab run` with `networks/small.toml` and `workloads/one-gateway.toml`, before fetching was moved beside the writer. Each is one run on 16 EPYC cores, which also ran the 15 nodes, the standby and the load.
The other 16 ran another benchmark. Only the first row had its data on a disk. During the last two, the host withheld 278 core-seconds.

| A million customers, 12,000 a second | Confirmed | p50 | p99 | Cores of the gateway and PostgreSQL |
| --- | --- | --- | --- | --- |
| Uneven traffic | All | 1.06 s | 1.57 s | 3.3 + 2.5 |
| From one payer, in bulk | All | 1.11 s | 1.61 s | 2.3 + 2.3 |
| To one payee | All | 1.64 s | 3.00 s | 3.3 + 2.1 |

At 18,000 a second the queue grows, by which the ceiling is about 13,000. The excess wait is before the ledger's proposal. One payer halves the balances to save and was hardly faster, so the writer is the likelier limit.
But both it and the saver were busy all the time, and no profile was taken on that machine. At 360 a second the p99 is 0.96 s.

To reach 25,000, the save must use several connections, since one stops at 20,000. And posting must not exclude deciding.

| Also on that machine, one run each | |
| --- | --- |
| `import` of a million customers with names and phones | 75 s. At the former rate, measured with 100,000, it would be 110 s |
| A deposit for each, swept and with its webhook | 97 s |
| `reconcile` of those | Cut off after about 25 s. From 100,000 on busy cores, it would take 160 s |
| Following wallets' payments, with `following.js` | 115,000 a second on 0.36 + 0.23 cores, and its own requests took at most 0.19 s. The lab's load ended in its next step, so **200,000 is not shown** |

Without downloading, one core checks and passes over 2 million wallets' payments a second, or 580,000 remittances of other firms.

## Tables that do not fit in memory

A million customers and 1.1 million keys take 2.4 GB, so the target's 90 and 100 million take about 210 GB. The benchmark above had those sizes on a shared virtual disk, with `shared_buffers` at 256 MB.
From the millionth payment on, its files were dropped from the page cache every second.

| Payments posted and saved a second | Page cache kept | Dropped |
| --- | --- | --- |
| As it is | 8,800 | **2,600** |
| With index pages read ahead | 9,400 | 3,200 |

A payment goes into three indexes by customer, and one transaction reads its missing pages one at a time. Reading ahead should mend that, but other phases of the same two runs differed by up to 40%.
At this scale one large save also touches more pages than the buffers hold. So it proved nothing, and was removed. **The full target needs those indexes in memory, or that work done.**

## A mistake

A rule that lacks a row gives a void outcome, and is run again. Until now rows always came in the order in which the rules asked for them. With a cache any part can be there, and a payout without its part overflowed a count, which ended the gateway.
The tests of `trellis-books` now rehearse every posting and decision with random parts of its rows.
