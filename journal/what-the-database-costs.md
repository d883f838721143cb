# What the database costs

**The problem.** One gateway should carry 25,000 payments a second. A payment took PostgreSQL [about 50 µs of writes](posting-in-memory.md) on one connection, and the save reached only half of what that allows.
A low rate was dear too: gateways and primaries took 12.3 cores at 2,000 orders a second.

**Books now post and save 18,800 payments a second, so 25,000 is missed. A low rate costs nearly what it did.**
Every figure here is one run of PostgreSQL 15 on a busy Xeon, with its files in memory.

## A low rate

`pg_stat_statements` at the largest firm, under `scheme.toml --rate 0.05 --wallets 0.02`, showed about 930 transactions a second, for 1,000 orders a second at all four firms. Polls were a few of those.
The rest came from about ten loops, each of which began its next batch as soon as the last had ended, with 2 to 11 rows. Planning took as long as executing.
The primary spent over 0.7 ms for each transaction, where one more row takes 5 to 10 µs.

| Change | Its gain |
| --- | --- |
| Keys go as an array, and not as JSON rows | Planning a read of personal details: 153 to 77 µs |
| A snapshot's first query has no `\|\|` on numbers, for which the planner parses an SQL function | Its planning: 108 to 58 µs. That was measured with casts. SQLite has no such casts, so it is now `concat` |
| That query leaves out the promise, if the reader does not wait for it | 58 to 34 µs |
| Batches of personal details, offers, inquiries and audit entries begin 8 ms apart | None shown. It adds a mean of up to 4 ms to each such step under load |

Together, the four primaries went from 2.64 to 2.44 cores. **We had expected the gap to halve that.** But the six cores were nearly full, batches stayed as small as before, and the loops that fetch rows had no gap then.
It bounds each loop to 125 transactions a second, which should matter where cores are idle. That was not measured.

**Prepared statements** would end the planning, and one round trip in each statement. They were not built. PgBouncer 1.18 gives each transaction another connection, and sqlx gives
statements the same names on every connection. A wrong guess about whether there is a pooler could so run another statement than was meant.

## A payment's rows

Inside the server, in 60 statements of 2,500 rows among 300,000 customers:

| Row | µs | Bytes of WAL | Verdict |
| --- | --- | --- | --- |
| An entry, in the order of customers | 5.5 | 416 | Chosen. Unsorted, an earlier run gave 7.2 |
| With an index that is not unique, or has only two columns | 5.8 to 6.6 | 390 to 416 | No gain |
| With no index | 1.5 | 233 | A customer's history needs one |
| A balance with a body of 212 characters, by upsert | 10.3 | 1,032 | As it was |
| By `UPDATE` | 8.9 | 979 | It is a join, which stale statistics have made quadratic elsewhere |
| By `UPDATE`, with 50 characters | 6.4 | 428 | So amounts lost their leading zeros. A body now has about 68, and is still upserted |
| An answer with three indexes | 7.0 | 712 | Kept |
| With only its key, as text or as `uuid` | 4.1 or 3.3 | 592 or 491 | Lists of payments need the other two |

That makes about 34 µs a payment, or 29,000 a second on one connection.

The database also stood idle while the gateway encoded each statement. Another thread now does that. `cargo bench -p trellis-gateway --bench posting -- 300000 0 postgres://…` on six cores gives
18,800 payments within the firm a second, and 26,000 remittances sent. The last figure on record was 10,900 payments. **The two were not timed in turn, and the thread, the order and the narrow balances were not timed apart.**
The benchmark fetches and posts each ledger in one task, and no profile shows whether that or the save is now its limit.

## A start

It read a row for each address. The filter now uses only an address's first 6 bytes, and a save writes those of each 1,024 addresses to one row. For 300,000 addresses, `psql` reads the rows in 306 and 376 ms, and the blocks in 5.
So 90 million would take about 2 s of reading and not 100, beside filling the filter. No whole start was timed. Saving the filter itself would rewrite 250 MB now and then, and freeze its library's hash.

## What is left

- **One connection still saves everything.** The next step would be to save a ledger's entries as one row, with the head. Other connections would then move them into their table, each in one transaction, and views would read both.
  That keeps the books of one ledger in every snapshot, and would take 11 of the 34 µs off the save. Two-phase commit would not do, since PostgreSQL has it off by default.
- **Tables that do not fit in memory** were not measured again. The same step would overlap the reads of two of the three indexes by customer.
- **Personal details cost more than the save.** In 5 s of the scheme, before these changes, writing and reading them took 1.09 s, and the save's eight largest statements 0.62 s.
- **Half to two thirds of remittances are saved twice,** as pending and as confirmed. Saving less often would merge those, but reads of history would wait longer.
- **Webhooks are unchanged.** Their library signs without the processor's SHA instructions, which takes 2% of a gateway's time.
