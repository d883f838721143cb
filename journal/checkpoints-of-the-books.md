# Checkpoints of the books

**The problem.** `rebuild` read every ledger since the account's opening twice, once to prove it and once to post it, and said nothing meanwhile. After a year that would stop a large firm for months.

**Decision:** a checkpoint has only the rows that posting reads, and serves only whole books that have saved its ledger themselves.

| Option | Verdict |
| --- | --- |
| Restore a `pg_dump` from before the fork | It works today, and stays the way to replace a lost database. But it loses the later personal details, and the list of what the restart gave up |
| All posted tables, history included, for any database | Our first plan. But a save also erases details, notes lost ones, queues reviews and notes recalls. Books that skip ledgers skip those, and would keep an erased customer's name |
| **The rows that are read by key, the blocks of addresses, and each day's holdings** | Chosen. Entries, events and alarms up to its ledger stay in the database, and later ones are deleted |

- It is read from one snapshot, so it blocks no payment. It holds back PostgreSQL's vacuum meanwhile, as a dump does.
- Before it is written, each of its tables must match its tally, and the balances their keyed checksum. Afterward the file is read again, and only then gets its name.
- Each part has a tag under the first seed, which covers the tag before it. The load is part of the transaction that empties the books, so a damaged file changes nothing.
- Its ledger must be the parent of a proven one. It must also have closed no later than the books' last, which shows that it is from before the two chains parted.

## Not done

- It was not timed at size. A rebuild still copies and compares every keyed row, so its time grows with the books, though no longer with the ledgers.
- An empty, old or damaged database cannot begin at one. Nothing writes them by the clock, or to S3.
- An answer that somebody has changed by hand passes the tallies, and so gets into a checkpoint. Only a rebuild from the opening mends that.
- No test holds a later release to this file's format.
