# Saves that overlap

**The problem.** One transaction saves posted ledgers, on one connection, and so on one of the database's cores. [At full size](the-engine-at-full-size.md) a save took 0.9 s at 15,000 orders a second and 1.7 s at 20,000. Those times fit 0.13 s for a save and 80 to 100 µs for a deal, so about 12,000 deals a second, where the largest firm needs 13,000.

| Option | Verdict |
| --- | --- |
| Part one save among connections, and commit them together | That needs prepared transactions, which PostgreSQL has off by default |
| Commit history ahead of the head | Every query and view would have to leave out rows after the head |
| [Append only, and fold balances later](filling-sql.md) | The quickest, but it changes the layout that all queries read |
| **The next save inserts its new rows on a second connection, and then waits for the head** | Chosen. Each transaction is still whole ledgers, and they commit in order |

**What can go wrong.** A new row of the second save may have the key of one that the first deletes, so the second begins only after the first has deleted. An erasure covers all that the tables name, so a save with one overlaps nothing. A twin that got the head between the two would deadlock with the second, so saves overlap only after 32 in a row that no twin has come between. Twins under load therefore gain nothing. A twin that starts during a run of overlapping saves can still deadlock with one. If PostgreSQL then ends the twin's transaction, that can repeat, at a second each time. No test stages this.

An independent reader found that the first version counted a missing checksum after the new balances were in, and so called sound books forged.

| One run each, at full size | 5,000 | 10,000 | 15,000 | 20,000 |
| --- | --: | --: | --: | --: |
| Mean ms of a save, before | 197 | 375 | 910 | 1,669 |
| After, with its wait for the one before | 138 | 245 | 463 | 640 |
| A payout's p99 in s, before and after | 4.2, 4.8 | 5.1, 4.4 | 9.3, 6.3 | 24, 14 |

**The gain is less than it looks.** The runs had different machines. The second database's host withheld far less, and that alone may explain the columns for 5,000 and 10,000, where few saves can have overlapped. Rows are now also written in the order of their keys, which was not timed by itself.
**The highest rate that holds did not rise.** We had guessed that it would, and overlooked that the door had named the writer three times as often as the database. We kept the change, since the tables would otherwise be the limit again at once.
