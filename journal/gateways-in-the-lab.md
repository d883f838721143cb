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
