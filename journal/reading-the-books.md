# Reading the books of an account

**The problem.** With accounts, a gateway's tables follow from the ledgers, hold no personal detail, and can be rebuilt at any time. The API, the webhooks, the SQL views and
the back office had to keep their meanings on those tables. Posting is the gateway's bottleneck, so reads could add almost nothing to it.

They add no index. Posting writes one more column for an entry, one for a ledger's events, and a row for each day and asset.

## Webhooks

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What does posting write? | One row for a ledger's events. Delivery follows with a cursor, and gives each event a row when it first tries it | A row with a body for each event, as before. That is two more rows a payment under the posting's lock, with personal details that an erasure would have to find |
| Strictly in order? | Calls start in order, 64 at once, and ids sort as their events happened | One call at a time carries 100 a second to a back end that takes 10 ms, and one event that is always refused stops all others |
| How is an event found by its id? | The id has its ledger and index, and 64 bits of a hash of the account and that ledger | A plain hash needs a lookup table, and scatters the queue's index |
| How is delivery noted? | A row for each event | Ranges of events take fewer rows, but each failure and each replay splits one |
| What becomes of events before the delivery mark in rebuilt books? | They get rows as taken *now*, if they are under 30 days old | Skipping them. A back end that was restored too would ask for a replay, get nothing, and not know |

**A wrong guess.** A gateway with no `[webhook]` moves the cursor past each event. At first the flag that says so was cleared only when the next event was queued.
So just after a webhook was added, `pending_webhooks` said 0 while events waited. A test caught it, and a start now clears the flag.

## Reconciliation

A node used to know each customer's balance. Now it knows the account and the customers' addresses, so reconciliation makes
[five comparisons](../docs/gateway/office.md#reconciliation) that chain from a node to each entry. Nodes keep no history by account, so the ledgers that a node is
ahead by are downloaded and taken off its balance. That is cheap beside a running gateway, and slow for books that have been stopped for days.

It cannot find a forgery that moves money between two customers and changes their entries to fit. Replaying the log inside reconciliation would, but reads all of history each time.
So that is `trellis audit --view-key`, which already had the sources and the proof of the ledgers. It reads them twice, since finding a base goes back.

Books that are rebuilt after an upgrade have the base's balances and none of the older entries. So a statement's opening balance is the present balance less the entries since,
each balance remembers what the base gave it, and a report on an earlier day is refused. Summing the earlier entries, as before, would have given a wrong opening balance in silence.

## Speed

`node gateway/reads.js` in `tests/` makes a million each of entries, payments and balances. These are the middle of three requests, in ms, on four Xeon cores of a busy machine, so they are rough.

| Read | SQLite | PostgreSQL 15 |
| --- | --- | --- |
| Status, or a customer's balances | 2 | 4 |
| A page of 100 entries or payments | 3 to 6 | 3 to 5 |
| A statement of 10 entries; of 10,000 among a shop's 100,000 | 3; 630 | 7; 450 |
| A search for a key or an id | 1 | 2 |
| A status that no payment has | 470 | 91 |
| A search for a payee that finds nothing | 8,800 | 2,300 |
| Net positions of a day with 100,000 entries | 49 | 41 |
| That day's reconciliation, with 2,000 customers | 1,230 | 410 |
| Webhooks replayed a second, to one Node.js process that checks each signature | 5,500 | 5,600 |

The first runs found three faults:

| Change | By itself |
| --- | --- |
| SQLite used no index for `(created_ms, id) < (…)`, since the index lacks the id. The time is now also compared alone | A page of payments, from 1,900 ms to 3. A search, from over 70 s to 9.5 |
| A search that can only mean a key or an id goes by the primary key, since an id follows from its key | From 9,500 and 2,600 ms to 1 and 2 |
| PostgreSQL's JIT compiler is off for reports | A small statement, from 250 ms to 7. Reconciliation, from 1,020 to 410 |

A search by payee, firm or id on the ledger still decodes every row in its range, at 2 to 9 µs each. Columns for those would bring it near the status's figure, but would add
about 150 bytes to each payment's row. That was not tried. Nor was it measured whether the gateway or the receiver limits the webhooks. 12,000 payments a second within a firm would need 24,000.

## What a stall showed

The back office's test stops every node, and then sends a refund. It found two faults in remittances, and failed until each was mended.

- The request got no reply for as long as the stall lasted, 101 s in that run. It waited for a channel that its append in flight held open. It now gets `try_later` at its deadline.
- The first retry after the stall found the stale transfer, saw it cancelled, and said `partner_unavailable` without having asked the partner. It now makes one attempt of its own.
