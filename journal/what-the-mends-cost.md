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

**Not timed:** payments in a freezable asset, which take one more ledger; the highest rate that a gateway carries; and the mends after `0ae6cf61`. Wallets have [their own cost](bug-1101-a-restored-journal-paid-again.md).
