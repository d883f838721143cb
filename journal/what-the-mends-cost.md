# What the mends since 0.2.0 cost

**The question.** Several mends lie on a payment's path. A refusal waits for a ledger that closed after its request. Each request's token is checked against the
books. Triggers keep a tally of each table. A remittance's transfer carries a hash of its payee.

**The method.** `2185c953` and `5136dca1` ran in turn, three times each, on a machine of 32 cores that ran nothing else. The load is 5,000 orders a second with
bursts of 7,500, among 100,000 customers of whom a few are far busier than the rest. The lab checked all 139,867 answers of each run, and found none wrong.

```sh
trellis-lab run --network networks/small.toml --workload workloads/scheme.toml --out out/scheme --rate 0.25 --wallets 0.05 --time 0.2
```

| The worst firm's p99 in the phase with bursts, in seconds | `2185c953` | `5136dca1` |
| --- | --- | --- |
| Within a firm | 1.27, 1.04, 1.12 | 1.98, 2.05, 2.19 |
| A remittance | 1.42, 1.22, 1.33 | 1.47, 1.51, 1.63 |
| An exchange | 1.43, 1.22, 1.32 | 1.54, 1.54, 1.59 |
| A refusal | 1.23, 1.00, 1.07 | 2.03, 2.08, 2.20 |
| The worst 5 s at the firm that makes payouts of 1,000 rows | 4.7, 4.3, 4.6 | 4.7, 5.3, 5.5 |
| Cores of the largest firm's database | 2.40, 2.46, 2.28 | 2.92, 2.80, 2.62 |

A refusal takes one more ledger, as intended. **Payments within a firm are also 0.9 s slower at the p99, which was not intended, and is not traced.** Two guesses: they wait behind
a refusal of the same payer, or for an append of their own (bug 416). In two runs, payouts' rows took that firm's p99 past 5 s. The last run waited most for its host's processors.

**Not timed:** payments in a freezable asset, which take one more ledger; the highest rate that a gateway carries; and the mends after `5136dca1`.
