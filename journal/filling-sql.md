# Filling SQL's tables behind the payments

**Decision:** a fill only appends, in one statement on one connection. The backup is two values for each fill, history is
partitioned so that its indexes stay in memory, and balances are appended as versions and folded later. The crate is `crates/filling`.

## The problem

The gateway's books move to [a store in its folder](book-store.md), and SQL keeps the documented views, staff's searches and
`pg_dump`. That works only if the tables keep up. Today's saver does 2,600 payments a second once its tables outgrow memory.

A **deal** is an order, or a credit from a partner. The largest firm has 20,000 a second in a burst, of which 13,500 are orders. The need
was that rate with the tables at most 3 s behind, at most 100 µs of PostgreSQL for an order (aim: 50), and under 4,000 bytes for a
remittance in both firms' databases.

## How it was measured

`FOLDER=/tmp cargo bench -p trellis-filling` starts PostgreSQL 15 with 512 MB of buffers and 9 million balances, which is a tenth of the
firm. It drops the server's files from the page cache twice a second, and has a checkpoint every 30 s. It then writes fills of 20,000
deals as fast as they are taken. Keys are fresh and random, and customers follow Zipf's law. The rows are made directly, not by posting.
Processor time is that of all of the server's processes.

[This patch](filling-sql-options.patch) adds the options that lost. These ran on eight cores of a quiet EPYC machine, once each but for the
first. The three marked † shared a disk, so their rates are too low.

| Option | Deals a second | µs an order | Bytes kept a deal | Logged |
| --- | --- | --- | --- | --- |
| **Arrays in one statement, with versions of balances** (three runs) | 39,100 to 45,800 | 60 to 70 | 954 | 2,370 |
| Binary `COPY` in one transaction (`COPY=1`) | 42,700 | 64 | 954 | 2,210 |
| Binary `COPY` on four connections (`COPY=4`) | 90,900 | 56 | 954 | 1,940 |
| Balances updated in place (`IN_PLACE=1`) | **8,600** | 121 | 840 | 3,820 |
| The same, with all in memory (2 GB of buffers, and the page cache) | 29,200 | 58 | 839 | 2,860 |
| No index by customer on any appended table † | 58,000 | 46 | 851 | 1,870 |
| A row for each answer, transfer and credit, in place of one value (`AS_ROWS=1`) † | 33,900 | 67 | 1,122 | 2,530 |
| The same with an index of their ids, after 20 million older ones † | **9,100** | 97 | 1,134 | 5,360 |

**The runs with versions count only one fold,** for about half of their versions, and the last row counts none. That hid a fault. With
every fold counted, on three cores of a crowded machine:

| | Deals a second | µs an order | Bytes kept a deal | A fold took | Median and longest fill |
| --- | --- | --- | --- | --- | --- |
| The fold as one statement (one run) | 28,600 | 88 | 956 | 95 s and 50 s | 0.66 s and 1 s |
| **With an analysed temporary table** (three runs) | 29,600 to 32,900 | **54 to 56** | 930 | 16 to 30 s | 0.55 s and 1 to 4 s |

PostgreSQL has no statistics of a `WITH` query's rows. So it had hashed the whole table of balances, and wrote its pages in random
order, which the fold exists to avoid. The chosen design was not run again on the quiet machine.

A remittance is two deals, and so leaves about 1,900 bytes before its personal details. Preparing a fill takes the gateway 7 µs a deal on
the quiet machine.

## What follows from that

- **One random page for each deal stops a connection near 9,000 a second,** whether it is a balance's or an id's. So neither is written. The
  store finds a payment by its id.
- **`COPY` is no cheaper than arrays,** if `unnest` is in the select list. We had guessed that it would save a third. Arrays make the whole fill
  one statement, which commits by itself, so a frozen gateway holds no lock. Since `COPY` gains nothing, sqlx stays, and
  tokio-postgres was not tried.
- **Several connections double the rate, and we left them out.** The design had assumed them. But rows would commit before the cursor, so
  every view would have to hide those past it, a start would have to delete them, and a twin's late commit would need a fence. The
  measured option had none of that. One connection has half to spare or more at 20,000. Beyond about 40,000, this is the step to take.
- **The three indexes by customer take about 14 µs an order.** They stay, or a firm's query for one customer would read all of history. A **part** has
  2²⁵ consecutive entries, so it covers a span of time, and its indexes take about 1 GB. Parts by day would be too large for a large firm,
  and too many for a small one.
- **The backup is a log.** Each fill's changes are one compressed value, and its history another. A checksum in the cursor covers them all
  in order. It names no table, so a new table of the books needs no SQL. The price is that a restore reads every version of every row.

A test of `pg_restore --clean` showed that it cannot drop a partition's primary key, so partitioned tables have plain indexes. The scripts
that fold and add parts are not functions, since [a dump of tables lacks those](bugs/bug-1745-a-dump-of-tables-lacks-the-functions.md).

## What is not done, or not known

- **Personal details and audit entries** are not among these figures. `personal_details` has a random key and two more indexes, so as it is
  today it would stop near 9,000 a second too. It needs parts, and the view `history` must then find a row by its part.
- **The tables that staff search** for refusals, requests, holds, reviews, payouts, treasury orders and customers have columns with the
  API's names. The gateway must add those rows with `Fill::add`.
- **The lag** was not measured at a steady rate. One fill in a crowded run took 4 s, which is more than the 3 s allowed.
- **At full size** a fold is a transaction of some minutes, which holds back vacuuming in other tables. It needs the right to make a
  temporary table. No run was long enough to begin a second part.
- **`filled_addresses` has a random key,** so a large import will be slower than 50,000 a second.
- **SQLite** took 12,200 deals a second with a million customers in memory, or 82 ms for 1,000. A fill is one transaction, so it holds
  the one writer for over 20 ms once it has more than 250 deals.
- **Old parts cannot be archived yet.** A load and the check of counts both ask for all of them.
