# The switch to the engine, over SQL's tables

**The problem.** Every order passed one mutex, each turn was a transaction of five round trips that held a lock, and each pending remittance was looked up again at every ledger. At 10,000 orders a second a gateway fell behind for good.

[The design](one-owner-and-a-private-log.md) had four parts: one thread that owns the books, an embedded store, a private log for personal details, and SQL's tables filled behind. All four were built as crates, which are in commit `0b3c781c`.

**The decision.** The gateway runs on the one thread. SQL's tables stay the only store, and the spare copy stays. The other three parts were taken out.

## The first switch, which had all but the filling

It was built and measured, and **its code was then lost** with the machine that had the branch. So these figures come from the notes of that day, and cannot be repeated.

| | `0b3c781c` | The first switch |
| --- | --- | --- |
| A remittance's p99 at 10,000 orders a second, on 32 cores, three runs each | 24 to 30 s, on a host that withheld more of its time | 1.28 to 1.39 s |
| At 15,000, one run | | 1.70 s |
| At 20,000 | | Overloaded |
| The largest firm's gateway, µs an order | About 600 | About 650 |
| Its cores at 250 orders a second | 3.0 | 1.6 |
| At full size, one run: p99 within a firm and of remittances, at 5,000, 10,000 and 15,000 a second | | 1.45 and 1.90 s; 1.48 and 1.91 s; 2.29 and 3.09 s |
| At full size and 20,000 | | 8% were given up |

So it carried three times as much, and no order got cheaper. Its parts were not timed one by one. What it showed of each:

| Part | What it cost |
| --- | --- |
| The private log | The documented views, searches and erasures need details in SQL as plain text. So each was written twice, and the log added its encryption and its folder to every order. Offers' details, the audit log and allowances still needed the spare copy, so there were two ways to keep a thing, and two to erase it |
| The embedded store | It was a cache of SQL's tables that could not go back. After a restore of any depth, and for every command, all books were loaded into a folder first. A twin needed its own nodes. Twins that shared a folder ended in a hang, which kept that switch from landing |
| The filling | It was never linked. It changes the layout that 88 files of queries read, and had no place for details or the audit log |

Most of an order's time was in HTTP, JSON, tasks, partners' messages and PostgreSQL's guard, which none of the three touches.

## The second switch

| In the engine of `0b3c781c` | Now | Why |
| --- | --- | --- |
| Rows come from the gateway's own store | From the tables that twins share. Each fetch brings their head, and memory starts again if it has not passed that | A restore, a failover and a command then cost no loading. A twin that lags loses its cache, as it did before |
| A turn commits a page | It commits only its appends, to unlogged tables, if the last turn's random token is the one it knew | No sync, and nothing that grows |
| Each twin calls every 100 ms, and notes that it runs | No heartbeat. A twin watches all appends in flight, and sends those that no node has | An idle gateway asks nothing |
| Blocks are in pages | Each exchange carries all that are owed | A restored database gets them back, and one that the reply lacks is over. There is no third state |
| A start and a new incarnation take a witness | They wait for a ledger that closed since, by the clock, as before | Reads of SQL need that rule anyway, and one rule is enough |
| Each request has a deadline and a ticket | It has an asker, and is withdrawn once that has gone | Callers already drop requests that they no longer want |

The switch changed one test: the Rust test of twins' turns now plays two exchanges, of which one loses. No test of real processes changed. [At full size](the-engine-at-full-size.md) it carries what the first did, with a p99 at 15,000 that is 0.3 to 1.1 s shorter, though other changes share in that.

## Old against new

`c65f484a` and the second switch, before saves overlapped, ran in turn on one machine of 32 cores, each with its own lab: `scheme.toml` with `--rate 0.5 --wallets 0.05 --time 0.2`, which is 10,000 orders a second with bursts of 15,000. No run broke a promise of safety, and all missed the aim. A wait of 30 s is an order that was given up.

| Pair | | Within a firm, p99 at peak and in bursts | Remittance | Processor seconds | Seconds that the host withheld |
| --- | --- | --- | --- | --: | --: |
| 1 | Old | 10.9, 21.9 | 30, 29.2 | 1,621 | 6 |
| | New | 1.12, 1.73 | 1.56, 2.33 | 679 | 49 |
| 2 | Old | 30, 30 | 30, 30 | 1,870 | 1,297 |
| | New | 8.6, 1.33 | 11.2, 1.75 | 642 | 159 |
| 3 | Old | 30, 30 | 30, 30 | 1,663 | 1,160 |
| | New | 3.9, 13.5 | 11.1, 15.4 | 722 | 136 |

The new build ended every order, and the old one left some in each run. **Two of the new runs had a p99 of 11 s or more.** The host was busy in those, but we did not find the cause. A median of 1.5 s beside such a tail looks like the door, which refuses a few orders and then serves them last.

## What that leaves undone

Books beyond memory. The tables are still keyed by random ids, so saving slows once their indexes outgrow the database's memory. [The filling](filling-sql.md) is the design for that.
