# What gives out at 20,000

**The question.** [At full size](the-engine-at-full-size.md) the largest firm's door shed at 20,000 orders a second, with half of its cores idle. Which queue stands, and is it for work or for waits?
One machine cannot say, since there all firms share a disk and the cores. Nodes were not the limit, so we used `small.toml`, with the firms' and databases' machines of full size: 74 cores.

**The answer.** For waits. We had guessed the engine's one thread, which was only 38 to 50% busy while the door shed.

| What we saw at the largest firm | What it meant |
| --- | --- |
| Its database's machine was 63 to 73% idle, and nearly all open transactions were waiting for the gateway | The database was not the limit |
| A round trip to the database took about 9 ms, where the network takes 2. A batch of details took about 90 ms, of which the server worked for 12 | A ledger wakes thousands of orders at once, and the task that holds the connection queues behind them, for each of five to seven round trips |
| Turns fell from 28 a second to 7, and requests waited 0.2 to 0.9 s to be decided | A phone number was kept for 2 s, and read again if a request came in its last 125 ms. Once requests queued for longer than that, every turn met an old number and waited for a fetch. That lengthened the queue, so it never ended. This is from reading the code, and we did not count such fetches |

## The changes

1. **Requests have threads of their own.** Saving, fetching, following and group commits keep the first runtime.
2. **Two batches of details, offers or names may be under way at once,** in PostgreSQL. Twins already wrote those side by side.
3. **A number is kept for 4 s, and read again if a request comes in its last 2 s.** The cost is that twins can disagree for 4 s, and not 2, about a number whose details a failover has lost.
4. **A turn takes up to eight appends, and not four.** After the first three changes, turns at 25,000 averaged 985 requests, and over a third of those at 20,000 had all four.

A fifth, to the door, came from [the runs at full size](the-release-at-full-size.md#under-faults).

**They were not timed apart.** The host withheld between 1 and 53% of the gateway's processor time, changing within a run, and that moves every figure more than any one change does.

| One run each | Before | With 1 to 3 | The same, with huge pages |
| --- | --- | --- | --- |
| Customers | 2,000,000 | 600,000 | 600,000 |
| Withheld at 15,000, 20,000 and 25,000, % | 24, 28, 37 | 32, 15, 1 | 42, 25, 17 |
| Requests that m01 decided in a second at those rates | 6,500, 7,100, 4,900 | 9,100, 12,700, 13,800 | 8,100, 9,600, 12,200 |
| A remittance's p50 and p99 at 15,000, s | 2.0, 30 | 1.4, 2.0 | 2.2, 3.5 |
| At 20,000 | 5.5, 30 | 1.5, 2.1 | 3.4, 30 |

## What lost

- **Huge pages** (`MIMALLOC_ALLOW_THP=1`), since allocation is 12% of the profile, nearly all of it misses of the cache. Its share did not fall. That run's host was also the worst, so the waits say nothing.
- **A door that bears a wait of 200 ms, and not 100.** In the door's own simulation, the third second of an overload then confirmed 14,652 orders of 16,000.

## Not built

| Idea | What it would give, calculated |
| --- | --- |
| Promise a ledger while it is being read, and not after | Up to 20 ms of each wait |
| One statement for a fetch, in place of four round trips | 10 ms, twice for a remittance |
| One sync of the spare copy for all batches that wait | Little on these disks. At 10 ms a sync it would be the limit |
