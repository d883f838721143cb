# Gateways in the lab

**The problem.** The target is 20,000 orders a second with a p99 of 1.3 s, from when an order is due until both ends know. The lab measured only nodes. Gateways had `tests/gateway/load.js`,
which drove one of them with a thread for each 1,000 orders a second. It had no distance between firms and no faults, did not wait for the payee's webhook, and checked no balance.
It reported a p99 of 0.17 s at 1,400 a second. The lab's first run, with regions' delays on a busy machine, gave 2.0 s within a firm and 2.5 s for a remittance, at 400.

[The lab's page](../docs/lab-gateways.md) says what it does now.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What runs as a gateway? | The shipped `trellis` | A gateway linked into the lab, as its nodes are. Those need hooks for lies and slow disks, and gateways need none. This way one lab can time any build |
| How do links get their delay? | A TCP relay at the caller's host | A hook in the gateway's client, which would hide what new connections cost. `tc`, which needs privileges |
| Which webhook is an order's? | The one with its ledger, payee and amount. Equal ones are handed out in any order | A reference or a detail with the order's number. A restore may lose details, and the index of references would be paid for by every payment |
| What adds up the records? | A replay of the lab's own, after the books' `Reader` has decrypted them | The books' `post`, which would agree with every mistake of its own |
| How are final balances read? | From the SQL view `balances`, for every customer. A tenth of the orders also read one through the API, during the run | A request for each of two million customers |
| How are customers loaded? | By `PUT`, 16,000 at a time for each firm | `trellis gateway import`, which then had 4,000 under way and waited a ledger for each lot. Rows written straight into the database would be in no ledger, so no replay would know them |
| Who has money? | A fifth of the customers | All. 400,000 customers who all got a deposit took 65 s on a busy machine, and 200,000 with a fifth took 17 s |
| What bounds a storm of retries? | 40,000 workers for each back end. The queue for them counts in the wait | Nothing. Ten seconds without the largest firm would leave 135,000 orders, each asking every second |
| How do two hosts share a wait? | Each hands back the times of a sample, and all orders are still checked | Every order's times, which are megabytes where a summary may have 440 KB. Histograms of the two ends, from which only an upper bound follows |
| When is a run void? | By the rule of the wallets' load | A rule of its own, of 0.25 s in any 5 s, which was written first. It would have voided wallets' runs on a full machine |

**The mix is partly a guess.** Published figures give the firms' shares. If payers and payees pick their firms independently, 31% of payments stay within one, so most orders are remittances, the dearer kind.
We found no figures for exchanges (5%), payouts (3%), refusals (2%), or the ten merchants at each firm that get a fifth of its payments.

**Outages of a gateway, a link or a receiver last a second at most** in `scheme-faults.toml`. No order can be done while one of those is away, so a longer one would only measure its own length against the bound of 3 s.
The target gives 10 s to a failover and says nothing of a restore, which gets the same. Each firm has one gateway, so twins are not measured.

## Does the check see anything?

Its tests doctor a made-up run in 24 ways. By hand, five customers' balances were raised by a cent in a running gateway's database. The run failed on `balances`, and named one of them.
A load that was frozen for 3 s ended as void 1.6 s after it woke.

One failure was the lab's own. After a restore, 7 of a payout's 10 rows were never paid, since its back end only asked for progress, where the guide says to send a payout with `details_lost` again.

## What it measured

All are single runs on one machine with 32 EPYC cores, which had the 15 nodes, four gateways, eight database servers and the load. No finished run had a violation.
The mix is 30% within a firm, 60% remittances, 5% exchanges, 3% payouts' rows and 2% refusals. A figure is the p99 in seconds of the worst firm or the worst 30 s, whichever is higher.

```sh
trellis-lab run --network networks/small.toml --workload workloads/scheme.toml --out out/scheme --rate 0.15 --wallets 0.05 --time 0.2
```

That has 100,000 customers, 12 s at the peak and 12 s with bursts. At `038f875d`, whose nodes did not yet list batches early:

| Orders a second, and in bursts | Within a firm (bound 1.3) | Remittance (1.3) | Exchange (1.5) | A payout of 1,000 | Verdict |
| --- | --- | --- | --- | --- | --- |
| 2,000 and 3,000 | 1.10 | 1.26 | 1.30 | None fell due | Passed |
| 3,000 and 4,500 | 1.10 | 1.295 | 1.31 | 6.0 | Passed |
| 4,000 and 6,000 | 1.15 | 1.36, and 1.29 before the bursts | 1.37 | 5.7 | Missed |
| 20,000 and 30,000, with two million customers | 30 | 30 | 30 | 70 | Missed: 44% were done, and the rest given up |

**So the target is missed: the waits hold up to 3,000 a second, and not 20,000.** Two million customers took 129 s to load. In that run the machine's processors waited 637 s for their host, and in the others 18 to 70 s.

`scheme-faults.toml`, at its full length with `--rate 0.15 --wallets 0.05`, did every order after the warm-up:

| Under | Bound | Within a firm | Remittance | Exchange |
| --- | --- | --- | --- | --- |
| Faults of nodes, gateways, links and receivers | 3 | 2.0 | 2.7 | 2.2 |
| The largest firm's failover, in a burst | 10 | 4.2 | 8.8 | 8.6 |
| A restore | 10 | 5.5 | **20.5** | **19.6** |
| Nothing, from 15 s after that | 1.3, or 1.5 | 1.06 | 1.22 | 1.25 |

At the full rate it has no verdict: a run of a quarter of its length was stopped after 190 s, on a starved machine.

### What gives out

- **The wait has little room even when calm.** A remittance takes a mean of 0.46 s until its ledger is proposed, 0.57 s until its answer and 0.02 s until its webhook. A wallet's payment on the same network takes 0.31 and 0.41.
- **The largest firm's gateway gives out before the machine does.** At the full rate it said "overloaded" 310,709 times while it kept 2.2 cores busy and its database 2.0. Its partners' remittances then wait for it.
- **A low rate is dear.** Gateways and primaries take 12.3 cores at 2,000 a second, and 13.9 at 4,000.
- **Remittances after a restore take 20 s.** We blamed the 10 s for which a copy of an order waits on an orphaned transfer. That was mended, and the figure stayed. The cause is not known. In the lab's own test, payouts' rows take as long.
- **Not the load.** At the full rate it took 0.98 cores, or 49 µs an order with the links, and was 0.09 s late at p99. But gateways did under half of the orders, so it has never had to take the webhooks of 30,000 a second.

Two earlier builds, for 10 s without payouts or bursts, show what posting in memory and orders in bulk gained together. These are remittances:

| Orders a second | `82817c9d` | With both |
| --- | --- | --- |
| 2,000 | 1.35 | 1.28 |
| 8,000 | 12.1 | 1.67 |
| 20,000 | Stopped after 100 s | 34 |
