# What the mends since 0.2.0 cost

**The question.** Several mends lie on a payment's path. A refusal waits for a ledger that closed after its request. Each request's token is checked against the
books. Triggers keep a tally of each table. A remittance's transfer carries a hash of its payee. Personal details are synced to a spare copy. A read asks a node for its last ledger.

**The method.** Release 0.2.0 (`2185c953`) and the gateway of `0ae6cf61` ran in turn, three times each, on a machine of 32 cores that ran nothing else. The load is 5,000 orders a second with
bursts of 7,500, among 100,000 customers of whom a few are far busier than the rest. The lab checked every answer of each run, and found none wrong.

```sh
trellis-lab run --network networks/small.toml --workload workloads/scheme.toml --out out/scheme --rate 0.25 --wallets 0.05 --time 0.2
```

| The worst firm's p99 in the phase with bursts, in seconds | `2185c953` | `0ae6cf61` | `5136dca1`, on another machine, before the spare copy |
| --- | --- | --- | --- |
| Within a firm | 1.18, 1.09, 1.04 | 1.92, 2.02, 2.08 | 1.98, 2.05, 2.19 |
| A remittance | 1.42, 1.29, 1.23 | 1.36, 1.49, 1.53 | 1.47, 1.51, 1.63 |
| An exchange | 1.42, 1.28, 1.22 | 1.36, 1.49, 1.53 | 1.54, 1.54, 1.59 |
| A refusal | 1.14, 1.06, 0.98 | 1.94, 2.03, 2.09 | 2.03, 2.08, 2.20 |
| The last rows of a payout of 1,000 | 4.65, 4.74, 4.36 | 4.99, 5.40, 5.46 | 4.7, 5.3, 5.5 |

A refusal takes one more ledger, as intended. That also explains the payments within a firm. The lab's back ends send them in bulk, together with the 2% of orders that will be refused, and a
reply waits for its slowest order. Their p99 is that of refusals, and their time until a proposal has grown by only 0.04 s. Two earlier guesses, a wait behind the same payer's refusal and bug 416, are not needed to explain it.
No run without refusals has confirmed this. The workload's own bound of 1.3 s, an aim, is now missed in every run.

A payout's rows give way to other payments by design, and its time counts from the order of all 1,000. No guide bounds it, but it now passes 5 s.

## Again at `93b92b67`

The same command ran in turn with 0.2.0, three times each with fresh seeds, on 32 cores that ran nothing else. No run had a violation, and every order ended as it should. Every run of both missed some aim of the workload.

| The worst firm's p99 in the phase with bursts, in seconds | `2185c953` | `93b92b67` |
| --- | --- | --- |
| Within a firm | 1.38, 1.38, 1.11 | 2.20, 2.04, 2.07 |
| A remittance | 1.56, 1.62, 1.30 | 1.75, 1.53, 1.49 |
| An exchange | 1.55, 1.62, 1.30 | 1.76, 1.55, 1.48 |
| A refusal | 1.17, 1.27, 1.07 | 2.26, 2.06, 2.08 |
| The last rows of a payout of 1,000 | 5.44, 5.78, 5.36 | 5.76, 6.67, 5.34 |
| The same, in the phase without bursts | 5.58, 5.08, 4.42 | 6.24, 5.03, 6.06 |

| Each run | `2185c953` | `93b92b67` |
| --- | --- | --- |
| Seed | 11900, 20260, 18363 | 20817, 12397, 744 |
| Aims missed | 4, 4, 1 | 7, 7, 6 |
| The validators' mean sync, ms | 1.7, 2.3, 1.4 | 1.4, 1.3, 1.3 |
| The whole command, s | 63, 72, 70 | 86, 87, 85 |
| The whole machine's processor time, s | 679, 667, 694 | 1,063, 1,082, 1,067 |
| Processor time that the host withheld, s | 25, 85, 18 | 8, 10, 12 |

Refusals and payments within a firm still cost one more ledger. For remittances, exchanges and payouts the ranges overlap, and 0.2.0's payouts passed 5 s too. The host withheld more from 0.2.0's runs, which may hide some cost.

**The whole command takes 57% more processor time.** That includes loading the customers and the final check, besides 26 s of load. Which part grew was not traced. If it is the orders, the highest rate has fallen.

**Not timed:** payments in a freezable asset, which take one more ledger; the highest rate that a gateway carries; and the mends after `93b92b67`. Wallets have [their own cost](bugs/bug-1101-a-restored-journal-paid-again.md).
