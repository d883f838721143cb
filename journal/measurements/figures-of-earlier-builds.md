# Figures of earlier builds

No decision. The book's page on speed had gathered the nodes' figures from a dozen commits. It now keeps one set, and these are the others as they stood.
Waits are p99s in seconds, figures in bold miss their aim, and each is one run unless several are given.

## At nodes

These are wallets' payments, each with its signature: 6,000 a second among 1.5 million wallets, on the 130 validators of `networks/meridian.toml`. The nodes shared fourteen virtual machines of eight cores, and kept them
half busy. Such machines differ in speed by up to two times, and their hosts withheld up to a third of their time. [The journal](meridian-with-room.md) has each run, and [the lab's page](../../docs/lab.md#separate-machines) the method.

| Calm, for 40 s, in turn | p99 | µs of processor time a payment, at the median validator |
| --- | --- | --- |
| `575e9fdb` | 1.13, 0.92, 0.91 | 50, 47, 46 |
| `5c0b2fb9` | 1.42, 1.11, 0.87 | 44, 39, 42 |

| Workload, at `575e9fdb` | The worst phase's p99 (aim 3) | p99.9 |
| --- | --- | --- |
| `peak-liars`: four top firms lie or flood | 2.23 | 5.53 |
| `peak-cuts`: a region or firms are cut off | 2.67 | 4.67 |
| `peak-rebuilds`: nodes rebuild their disks among liars | 1.12 | 1.72 |
| `peak-flood-rebuilds`: the same in a flood | 1.89 | 4.74 |
| `peak-blackout`: once all nodes are back. While they start, the p99 is 14.5 | 1.35 | 2.14 |

**Short of processors, it is much slower.** With all 137 nodes on one machine of 32 cores, `7ed063f9` had **2.58 and 5.51** when calm, the latter with refusals, and `5c0b2fb9` 1.23.
Among liars it had [**3.2 to 9.1**](../crowded-networks.md). With all 30 million wallets on one such machine, [these ran in turn](full-size-on-one-machine.md):

| The worst phase's p99 (bound 5) | `303143b2` | `2185c953` |
| --- | --- | --- |
| `peak-liars`, before the flood | 4.2, 3.2, 2.4 | **12.5, 5.8, 15.8** |
| `peak-liars`, in the flood | **9.0**, 4.3, **18.1** | **45.2, 25.6, 10.7** |
| `peak-faults`, with `--time 0.17` | **5.02**, 4.40, 4.79 | **7.98, 15.26, 11.94** |

With 20 million wallets whose outputs are not in memory, `workloads/scheme-wallets.toml` had **5.62, 1.25 and 1.10** at 20,000 a second, where the aim is 1 ([how](../uncached-inputs.md)).

## Slow disks and overload

These are on `networks/small.toml`.

| Fault | Reached | Aim | Where |
| --- | --- | --- | --- |
| None | 0.77 | 0.9 | Processes at `91ae2aeb`, by `workloads/slow-disks.toml`, at 1,000 a second |
| All syncs take 100 ms; 200 ms | 2.38; 4.59 | 3; 5 | The same |
| One sync in 200 takes 2 s | **5.39** | 4 | The same |
| One firm's disks are slow; hang | 1.58; 1.34 | 3 | The same |
| Every link gains 300 ms | 2.9 to 3.3 | 4 | [The simulator](../late-slots-lengthen-rounds.md) |
| Three and ten times the capacity: the share of it that is confirmed | **69%; 22%** | 90% | [Processes](../admission-by-the-window.md#on-real-processes), at `af8cd877` |
| From 5 s after those | **3.2; 3.6** | 2 | The same |
| Eight status checks a payment, with two validators starved | 0.95 | 3 | The same |

## Beside the limits and a peer

| [A wallet's payment at a high rate](../a-payments-cost.md), at `2beecf33` | Reached | Aim |
| --- | --- | --- |
| µs of a validator's processor time, on a busy Xeon. In turn, `5c0b2fb9` took 9.24, 10.40 and 10.57 | **8.88, 9.16, 9.04** | 3.5 |
| Payments a second on four EPYC cores without AVX-512 | **200,000** | 650,000 |

The rest are from [`90190b1` and `1fb6e87`](results-of-the-first-target.md), and have not been repeated. Four validators with eight cores each confirmed 192,000 wallets' payments a second with a p99 of 0.21.

| Four validators of four cores, 2,000 a second, a ledger every 3 s | p99 | µs a payment |
| --- | --- | --- |
| stellar-core 27.1, lightly tuned, which also keeps accounts and fees | 7.6, 9.5, 16.2 | 330 to 339 |
| Trellis | 3.08, 3.04, 3.05 | 57 to 59 |

## Parts of a gateway, before it ran on the engine

Each is one run on a few shared cores, and so is rough.

| What | Took | By |
| --- | --- | --- |
| A balance or a page of history, with a million payments in the books | Under 10 ms | `tests/gateway/reads.js` |
| Net positions, for a day with 100,000 entries | 50 ms | The same |
| That day's page Reconciliation | 0.4 s on PostgreSQL, 1.2 s on SQLite | The same |
| A search of all payments for a payee | 2.3 s and 9 s | The same |
| Reconciling a million customers without payments | 20 s | `trellis gateway reconcile` |
| A search of a million audit entries; among decisions only | 0.3 to 0.5 s; under 10 ms | `tests/gateway/audit_searches.js` |
| Upgrading 100,000 customers with a million outputs | 29 s and 680 MB | `tests/releases/large.js` |
| Other payments' p99, while a wallet paid 10,000 customers once each | 407 ms, from 103 | `tests/gateway/abuse.js --seconds 7 payroll burst spray` |
| The same, while it paid one customer 508,000 times | 114 ms, from 105 | The same |
| The same, while it paid 10,000 customers 508,000 times in all | 989 ms, from 107 | The same |
| Posting payments within the firm: the rules alone; fetched and saved too | 82,000 a second; 8,800 | `cargo bench -p trellis-gateway --bench posting` |

A node applied a remittance between two accounts in 3 to 4 µs, or about 10 while 60,000 other entries were open (`cargo bench -p trellis-ledger --bench accounts`).

## One gateway, before it ran on the engine

One gateway on PostgreSQL carries about 16,000 payments a second within the firm. A second one on the same database adds nothing to that.

```sh
trellis-lab run --network networks/small.toml --workload workloads/one-gateway.toml --out out/one-gateway
```

That has a million customers, and validators in seven regions. A wait ends with the answer and the payee's webhook. Each row is one run on 16 EPYC cores (8 for the second), which also ran the nodes and the load, with all data in memory.

| 12,000 a second | p50 | p99 | Cores of the gateway and PostgreSQL |
| --- | --- | --- | --- |
| Uneven traffic | 0.95 s | 1.11 s | 3.6 + 2.5 |
| From one payer, [in bulk](../../docs/gateway/payments.md#orders-in-bulk) | 0.96 s | 1.15 s | 1.9 + 2.0 |
| To one payee | 0.92 s | 1.10 s | 3.0 + 1.9 |

The gateway then takes 1.1 to 1.3 GB. At 360 a second the p99 is 0.96 s, nearly all of which is the network's.

With only a tenth of the database in memory, it saved 2,600 payments a second. Importing a million customers took 75 s on PostgreSQL.

## Through gateways, before they ran on the engine

These are from one machine.

| `scheme-faults.toml` at `038f875d` and 3,000 a second | Aim | Within a firm | Remittance | Exchange |
| --- | --- | --- | --- | --- |
| Nodes, gateways, links and webhook receivers fail | 3 | 2.0 | 2.7 | 2.2 |
| The largest firm's database fails over in a burst | 10 | 4.2 | 8.8 | 8.6 |

After a database is restored, remittances take [6.1](../bugs/bug-240-slow-recalls.md) at 2,000 a second, where the aim is 10.

| One part alone | Reached | Aim |
| --- | --- | --- |
| [One gateway](../../docs/gateway/running.md#how-much-it-carries), within the firm, with a million customers | At `6818d233`, 12,000 a second at 1.11, 18,000 at **3.4** and 25,000 at **11** | 1.15 |
| One desk, by `workloads/desk.toml` | 5,000 exchanges a second at 1.29 | 1.4 |
| A payout of 50,000 rows to three firms with no distance, by `tests/gateway/payout_load.js` | 5.9 | 10 |
