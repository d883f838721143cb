# Full appends, and fetches out of the way

**The problem.** After [posting in memory](posting-in-memory.md), one gateway with a million customers carried 12,000 payments a second at a p99 of 1.6 s. The aims are 1.15 s at that rate, and then 25,000 a second.
Beyond 13,000 it said "overloaded" with most cores idle, and more load made it slower.

**12,000 a second now take 1.10 to 1.15 s. 25,000 are still missed:** queues grow from about 16,000 with uneven traffic, and from between 18,000 and 25,000 with one payee or one payer.

## What was wrong

These were found by reading the code and counting statements. At 1,350 orders a second, the largest firm's open transactions waited for the gateway in 141 of 153 samples, and ran in 11.

| Cause | Change |
| --- | --- |
| The writer took 320 requests for an append, and put those that had to wait back at the head of the queue, since they might only have lacked room. But the copy of an order in flight waits for a whole ledger. At 25,000 a second with 1% sent twice, 250 such copies would leave an append 70 orders. Overload brings retries, and so more copies | `Written::fitted` says where the append was full. Those that waited before that place are parked |
| 128 appends could be in flight. By their records' sizes, the largest firm's burst fills about 130 a second, and each flies for 0.9 s | 256, which is all that the ledger lets an append name |
| Turns began 0.5 ms apart for each append in flight, so up to 64 ms, though full appends gain nothing by that | At most 25 ms |
| All reads by key shared one queue, so one that needed no row from the database waited for two rounds of others' fetches | Those are answered after the check of the promise. The rest share up to three fetches at once |
| An order's phone number was fetched two or three times, all but the first inside a turn | Its holder is remembered for 2 s. Rows read by number in 5 s of the scheme at 3,000 a second fell from 10,659 to 3,591 |
| New transfers' rows were fetched inside the next turn | A task of its own fetches them |
| A full queue names 393,000 rows, and memory was sure to keep 262,144. So the writer could fetch them again, a group at a time | It keeps 524,288 |
| The working set's lock was asynchronous, so it idled until its next holder was scheduled | A blocking lock |

**Only the gain of remembering phone numbers was measured by itself.** One try at timing the first three changes apart was spoiled by compilers on the same eight cores. With 100,000 customers and 20,000 a second in bulk,
the p99 was 1.23 s before and 1.95 s after, and PostgreSQL too took up to 30% more time for the same work. That run also shows that the old writer held 20,000 for 7 s if nothing else held it up.
So shrinking appends probably turn a delay into a collapse, and do not begin it.

## All together

```sh
trellis-lab run --network networks/small.toml --workload workloads/one-gateway.toml --out /dev/shm/one-gateway
```

Its peak was cut to 12 s, and each later step has 8 s. Each row is one run, with its data in memory. Its EPYC cores also ran the 15 nodes, both database servers and the load. No run had a violation.

| The p99 in seconds, at | Cores | Commit | 12,000 a second | 18,000 | 25,000 |
| --- | --- | --- | --- | --- | --- |
| Uneven traffic | 16 | `bc63844d` | 2.25 | 8.4 | 18.5 |
| | 16 | `6818d233` | **1.11** | 3.4 | 11.2 |
| To one payee | 16 | `bc63844d` | 1.42 | 4.7 | 11.7 |
| | 16 | `6818d233` | **1.10** | **1.21** | 5.4 |
| From one payer, in bulk | 8 | `6818d233` | **1.15** | 1.68 | 3.5 |

**What it costs:** under overload the gateway takes 2.1 GB, where it took 1.5. At 12,000 a second it takes about 0.1 GB more.

## How far the limit is

In a profile at 14,000 a second with 100,000 customers, a payment took 180 µs of the gateway. Nothing in it was large:

| | µs |
| --- | --- |
| Its request's middleware and handler | 49 |
| The HTTP/2 connection | 23 |
| Writing and sending two webhooks | 22 |
| Fetching its rows | 13 |
| Deciding, of which hashing, encrypting and signing are under 2 | 11 |
| Decrypting and posting | 9 |
| Saving, without the database's part | 9 |

Deciding and posting exclude each other, and together would allow 50,000 a second. So we neither moved signing out of the lock, nor let the two overlap, as had been planned.

With PostgreSQL's 160 µs, a payment took 410 µs at a million customers, or 250 µs in bulk. So eight cores allow 19,000 a second, and 32,000 in bulk.
The likeliest limit before that is the save, whose one connection stops at 20,000 at best. The waits rise with the number of balances that it must write, and a writer stops once 16,384 answers are unsaved. No profile at 25,000 confirms it.
All these runs are from before saves were encoded beside their statements.

## Not changed

- **The 0.16 s by which a gateway answers later than a wallet.** A posting takes about 15 ms of it. We take most of the rest to be seals crossing the network, which no answer may do without, but did not time that.
- **Following others' payments.** `following.js --rate 2.2 --wallets 0.3` followed 78,000 a second in its first phase, and then the network carried none. Why was not found out, so 115,000 is still the most that was shown, of 500,000.
