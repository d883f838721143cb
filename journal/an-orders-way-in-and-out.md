# An order's way in and out of the gateway

## The problem

An order of the largest firm may take 250 µs of its gateway. Outside the books it paid for a query for each name, a second reading of its details for each webhook,
and a transaction every 8 ms in each of five batchers. The door shed orders with a third of the machine idle, and a payout of 1,000 rows took over 5 s.

## How it was measured

`workloads/scheme.toml` with two firms (58:42) and 28,000 customers, at 3,000 orders a second for 14 s, on `small.toml` and ten cores of a machine with a load average of 60 to 100.
The µs are `perf`'s samples of m01 with their stacks, for each of its own 1,700 orders a second. **All are single runs, so allow ±20%.** At this rate much of the cost is by the second.
"Before" and "after" both have the old working set. The changes were built together, and each row counts only the samples in the code that it changed.

| Change | Before | After |
| --- | --- | --- |
| Details in memory: the task that reads details for orders | 23 µs | 10 |
| Webhooks' bodies from the news and those details, with no query | 64 | 16 |
| Their signature, with the processor's SHA-256 | 9 | 0.6 |
| All of webhooks, with those two | 85 | 30 |
| The bulk route: one box for an order, no copy of a remittance, the reply written in one buffer | 40 | 38, which is noise |
| The batchers that write: 16 ms apart once several share a batch | 73 | 64 |
| A payout of 1,000 rows, to its last | 5.1 s | 4.2, and 3.8 with the engine |
| Loading 28,000 customers in the lab | 9 s | 5 |
| **m01's gateway and primary, in cores** | **1.45 + 1.69** | **1.19 + 1.27** |

## The decisions

**Details in memory.** They never change under their hash, so only erasures and payees' names need care. Dropping one customer's would need an index, and a jump to the database's head may pass over an erasure, so all are dropped at either.
Between an erasure's posting and its save the database still has the details, so nothing is kept meanwhile. A firm that erases several customers a second therefore reads as it did before.
A remittance's details are served only once they have their payee, which a twin may add. Changes of customers and payouts' rows still ask the database, since they put back what it has lost.

**Webhooks.** A payee is named only once it is paid, so nearly every sender's event was written, found to lack a name, polled for in SQL, and written again. It now waits for the name in memory.
The lease stays before the call: without it, twins would both send every event. A round begins only for a ledger with events, or after one read has found work.

**The gap between batches.** With the engine, 16 ms took 2.32 cores at m01 and 8 ms took 2.44, with the standby. At m02 it was 2.26 and 2.48. A remittance's p50 was 0.99 and 1.00 s.

**Threads.** At 6,000 orders a second, four of tokio's threads took 1.33 cores and eight took 1.60, but a remittance's p99 was 1.90 s against 1.44. So a gateway has eight at most. The cause of the longer wait was not traced.

**The door** goes by the least wait of 0.3 s, as CoDel does. In its model, one slow commit a second no longer moves the horizon. That let all of a payroll in, and the line behind it then passed for an overload:
3,576 orders were refused. So a line now counts as growing only if it and those inside grow together. No real overload has been run since.

**Payouts.** A window began at 64 rows and grew fourfold, so 450 rows for one firm took three rounds of a second. It now begins at a row for each millisecond that the payout's own record took, up to 512.

**Customers.** The lab's seeds lacked the note that `init` leaves, so each new customer cost a question to every node and a commit. They have it now, and upgraded firms' customers share their commit.

## What is missed

- At 250 orders a second, m01 and its databases take 1.3 cores with the engine. That was 3.0, and should be 0.4. Few orders share a batch at that rate, so each still pays for about three commits with the spare copy.
- 210,000 customers took 13 s on those ten cores, or 16,000 a second. The goal is 50,000.
- The request's hash still goes through `serde_json::Value`. A second writer of that stored format would save a few µs, by estimate, and was not worth its risk.
- By count of the loops, an idle gateway still makes about ten transactions a second.
