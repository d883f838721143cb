# A cheap database

**The problem.** An order of the largest firm took PostgreSQL 300 to 630 µs, and may take 100. Saves must keep up with 20,000 deals a second, and a remittance should leave 4,000 bytes in both firms' databases.

**All three are missed.** The cost that came by the second is halved. What is left comes by the row.

## How it was measured

The lab ran the mix of `scheme.toml` between two firms (58:42) and four validators, on ten cores of a Xeon whose other 22 had a load near 100. There the old code took about twice as long as on the EPYC of the first figures.
Each figure is one run of 6 to 8 s, so allow ±20%. An order is one of the larger firm's, with its 0.47 offers. Times are those of all processes of its primary, with `pg_stat_statements` on, which made no difference that showed.

| Build | Orders a second | µs an order |
| --- | --- | --- |
| Before | 1,740 | 1,179 |
| Prepared statements and the cheaper check for erasures, without the digest | 1,740 | 921 |
| With the digest too | 1,740 | 640 |
| Also the engine, details in memory, cheaper offers, and arrays | 4,640 | 297 and 304 |

| Change | Its own statements, in µs an order |
| --- | --- |
| The digest | The guard took 186, and takes 9. A call took 224 µs, and takes 12 |
| Prepared statements | Planning took 120, and takes 36. Each also saves a round trip |
| Details are compared with erasures only if any erasure is later than they are | The trigger and the read after it took 30, and take 3 |
| Names and recalls go as arrays, not as JSON | Recalls took 20, and take 12, but at another rate. Names showed no gain |
| The checksum is summed beside a save, and a late save takes 125,000 rows, not 50,000 | Not timed alone |

## The guard

Each transaction compared 60 tables with the catalog, so that half a restore is noticed.

| Option | Verdict |
| --- | --- |
| Check once for a connection, or every few milliseconds | A restore could come between the check and the read |
| Keep each table's number, and look up less | About 50 µs a call, by our guess |
| **Keep a digest of the catalog as a constant in a cached plan** | Chosen. The plan names every table, so PostgreSQL itself discards it when one is truncated, dropped, renamed, or has a trigger changed. It lives in the server's process, so it works behind a pooler |

The rows of `admission` are still read each time. If the digest does not fit, the old comparison decides, so no doubt is ever settled by the digest. Two gaps were found on paper. A plan that is made under an old snapshot could keep the digest of a trigger that has changed since, so there is none while a trigger's row has an `xmax`. And no plan is discarded when a new table hides an old one, so the schema is compared too.
After a restore that was rolled back, the slow comparison can stay in use until the tables are next checked.

## Prepared statements

sqlx numbers them for each connection, so behind a pooler two clients would use the same names. It does not show the server's process id. So a connection keeps statements only if the server says that three settings came with its login, which a pooler makes for itself. Only PgBouncer was tried.
A search with a single value as a parameter is planned each time, and so is a report.

## What is left

At 4,640 orders a second, by the statements' wall time:

| | µs an order |
| --- | --- |
| The save: answers 34, balances 24, entries 22, transfers 21, recalls 12, the rest 15 | 128 |
| Writing details 53, and payees' names 25 | 78 |
| Reading details | 25 |
| Fetches and phone numbers | 18 |
| Inquiries and offers | 14 |
| Turns | 15 |
| The guard, receipts, webhooks and the rest | 40 |

No function takes over 8% of the profile. The first are comparing keys in indexes, switching tasks and finding buffers. In a loop of its own, with 5,000 rows a statement, the same machine is about twice as fast:

| µs a row | | µs a row | |
| --- | --- | --- | --- |
| A new answer | 10 | New details, with `ON CONFLICT` or without | 16 |
| An answer that ends, by upsert and by `UPDATE` | 15 and 16 | Their payee's name | 18 |
| A balance, by upsert and by `UPDATE` | 9.4 and 8.6 | A new transfer | 4 |
| An entry | 7 | A key that is looked up | 2 |

So even that would give about 120 µs an order. A tally's trigger takes 25 to 30 µs a statement, and no less without its change of the search path.

**Saving.** We held saves up for 2.5 s, three times, with all ten cores busy. The large saves that followed took 11,700 to 15,300 deals a second. At 7,000 a second the tables were under 0.45 s behind.

**Bytes.** A remittance's rows and their index entries take 4,240 bytes in both databases when packed, and about 4,450 with the usual room in indexes. The rest of the 7,400 was dead versions, which a short run never vacuums. Details are 2,100 of the 4,240, and ended transfers 480.

## Not built

| Idea | What it would give, calculated | Why not yet |
| --- | --- | --- |
| Save at most every 500 ms | 38 µs, and most dead versions. Today 62% of a save's answers are written again by the next | A reply whose payee's name is late waits for the save, and so does a payout's runner |
| Keep no row for an ended transfer | 480 bytes, which meets that aim, and about 10 µs | That row is what keeps a transfer from being authorized twice, so the rules must change |
| Payees' names in a table of their own | About 15 µs, and 750 bytes of log | Erasure and every reader of details would change |
