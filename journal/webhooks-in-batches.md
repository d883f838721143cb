# Webhooks in batches, and from memory

**The problem.** A firm with 45% of 20,000 payments a second has over 25,000 events a second in a burst, and a payment is done only when its payee's back end has heard.
A gateway sent about 5,500 a second. Each event had a call, a row that was written twice with three indexes, and rows that were read back to write its body. A round began only when the last
one's slowest reply had come.

**The limit.** A body has 500 to 1,200 bytes, so 25,000 a second are 20 MB/s, and writing and signing one should take about 10 µs: a quarter of a core. The database needs to do nothing for an event
but give its personal details, if it has any, which takes about 12 µs.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How do many events travel? | A batch in one signed call, for a back end that sets `batch_size` | A feed that the back end pulls. It needs no queue, but is a second way to deliver, with a cursor that every back end must keep |
| What does the database keep? | A row for each *run:* up to 500 consecutive events that have fared alike. A failure or a replay splits it | Only a cursor: one refused event then holds up all later ones. A log of overlapping ranges: the list and the count of a replay would need to merge them |
| Where do bodies come from? | The last 64 ledgers' events stay in memory with the rows that they name. Older ones are read from the database | Always the database. With ledgers saved behind, the payee then waits for the save: a mean of 0.16 s at 8,000 payments a second |
| How do twins share events that are not saved yet? | Whichever first inserts a ledger's runs sends them. The cursor passes a ledger only once it is saved | Moving the cursor at once. If a restart of the network gave up that ledger, nothing in the database would show it, and the next chain's events of that number would be lost |
| How long is a lease? | 2.5 s, renewed every 0.5 s | 15 s, which outlasts any call. After a gateway was killed, its events had a p99 of 17 s |
| What about one event that is refused for good? | The delivery mark lists up to 128 exceptions. 413 or 422 halves a batch | Giving up on it after some days, which breaks "at least once". Halving after any failure: an outage of ten minutes would turn every batch into single events |
| What about an event whose details are still on their way? | It follows the rest of its run within the same round | Putting it back in the queue. When a tenth of the events wait for a payee's name, that cuts each run into a hundred rows and calls |

## What each gains

These ran on six cores of a machine whose load was over 70, with PostgreSQL, the nodes and a receiver in Node.js on the same cores. So they are rough.

| | One event a call | `batch_size = 500` |
| --- | --- | --- |
| Events a second in a replay of 100,000, from the database, in two runs | 18,300 and 17,200 | 75,500 and 67,200 |
| Webhooks that still waited after 10 s at 4,000 payments a second | 15,910 and 12,488 | 0 to 1,036 in five runs |

Both columns have runs and overlapping rounds. The 5,500 of before was measured beside payments, and so compares only with the second row.

In the lab, a remittance's webhook came a mean of 0.11 s after its answer while it waited for the save, at 600 orders a second. From memory it came after 0.03 s, at 300 a second.

## What went wrong on the way

- The first version noted each round's outcome in a task of its own. All of them waited for the cursor's lock, each with one of the four connections that write. They now take turns within the process.
- A short lease also runs out when the database is slow, and a gateway would then send its own events twice, just when it can least afford to. It now knows which it has under way.
