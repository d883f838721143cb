# An order's wait

**The problem.** [At full size](the-engine-at-full-size.md) an order took 0.32 s to get into a proposal at 5,000 a second, and 0.5 s at 15,000. A remittance took 0.3 s more than a payment within a firm, and a payout 3.4 to 5.4 s. Nobody had split those times.

## Where a remittance waits

Temporary timers went round each step. These are means in ms at the largest firm, on `small.toml` and ten cores of a crowded machine, with one run a column. Both are from before [the changes](#an-offer) below, and before batches of details overlapped.

| In series | 1,500 orders a second | 4,000 |
| --- | --: | --: |
| The sender clears the order | 15 | 23 |
| It commits the details | 33 | 95 |
| Its writer reads and decides | 29 | 48 |
| The offer travels | 45 to 110 | 45 to 110 |
| The payee's firm checks the partner | 7 | 23 |
| It finds the payee, and reads the contact | 12 and 11 | 27 and 13 |
| It commits the details | 33 | 98 |
| Its writer reads and decides | 26 | 46 |
| From its append until that is posted | 594 | 810 |
| The name travels | 71 | 58 |
| The sender commits the name | 25 | 96 |

**We found no second round trip.** The question about the name already waits at the payee's firm, and no message waited for its turn. Three in a hundred opened a connection, in a run whose rate was still rising. The rest is three commits, and the waits for the engine. Finding the payee and the name's way are differences of other timers.

## A large firm's early share

A leader listed only 128 KiB of a firm [early](early-listing.md). The rest waited until nearly all voters had acknowledged it. The largest firm passes 128 KiB a slot at about 7,000 orders a second, so that is our explanation of why its wait grew with the rate.

| Option | Verdict |
| --- | --- |
| A larger base share | Any firm's burst would then go at the pace of the quickest quorum |
| More, once a few firms have acknowledged it | Calculated to cost 40 to 60 ms, and a liar can serve just those few |
| More for all, until any slot is slow | One slow machine would take it from everybody |
| **Twice the median of what the last nine ledgers took from that firm, up to 768 KiB** | Chosen. A burst earns nothing |

| This change alone: p50 and p99, ms | Before | After |
| --- | --- | --- |
| Simulated `meridian.toml`, outer links of 100 Mbit/s, 10,000 wallets' payments a second at one node, for 3 s | 817, 923 | 620, 737 |
| Simulated, seven firms 200 ms apart, 5,000 a second at one | 1,417, 1,587 | 1,229, 1,419 |
| Real processes on `small.toml`, 12,000 a second, three quarters at one firm: until proposed, two runs each | 218, 323 and 226, 330 | 155, 270 and 150, 268 |

It adds no message and no byte.

**It lets a liar keep more from the voters,** who must then all fetch that from one leader. A leader's own penalty would let it try each leader in turn. So every voter that has had to ask for over 128 KiB of a firm cuts it back to that, for 16 to 1,024 ledgers.
In the first row's network, a second lane of the busy firm then gave each coming leader 230 KB in secret. In each 2 s of that, the firm's own p99 was 1.14, 1.23 and 1.58 s with the cut, and 1.25, 1.42 and 1.87 s without. So the cut softens the attack, and does not end it, since the first penalty lasts only about 2 s. The old share was not attacked for comparison. That is one seed, and is no test in the suite. We did not look whether honest leaders were passed over.
While it was calm, nodes cut the honest firm back 9 times in all, mostly while the load began.

**The cost.** A minority whose links are thinner than a firm's steady flow now lags behind, where it used to slow that firm to its own pace. That begins above 7 Mbit/s, and ends at 44.

## An offer

| Change | Its step, before and after, ms |
| --- | --- |
| Offers, and questions about names, begin while the partner is confirmed. The reply still waits for that, and the writer checks the partner itself | 7 and 0.1, or 23 and 0.1 at 4,000 |
| The payee's contact comes from memory | 11 and 0.0, or 13 and 0.1 |

**Neither showed in the whole wait.** At 1,500 a second an offer was answered 4 to 9 ms sooner, but a remittance's p50 was 0.89 s before and 0.92 after, since commits were slower in the second run.

## A payout

It waited for a ledger that showed the books to be present, for its record's ledger, for two saves before its rows began, and for one before each reply.

- Up to 2,048 rows, the writer now checks each payee's details as a premise, so the first ledger goes. If anything is wrong or has changed, the payout takes the old way. Phone numbers could not be the premises, since memory forgets those after 2 s, and would fetch them one by one.
- The runner hears of a new payout from its request, and reads each payout's state from memory. Replies wait for no save.

Eight payouts of 1,000 rows, at 1,500 orders a second, took 2.45 s at p50 and 3.19 at most. They now take 1.94 and 2.38, in one run each. The two changes were not timed apart: by the ledger's time of 0.6 s, the first is most of it while saves are quick.

## What is left, and what we did not do

Between North America and Southeast Asia, a remittance that just misses a proposal needs about 1.0 s for distance and pace alone: 110 ms for the offer, 80 to the leader, 140 for the next slot, 550 in it, and 110 for the name. So a p99 of 1.3 s leaves 0.3 s for all the steps in the first table, and for posting.

| Not built | Gain, calculated | Why not |
| --- | --- | --- |
| Answer before the name is committed | One commit | A read at a twin could then lack what an answer had |
| Send the offer before the sender's details are committed | One commit | After a crash, only the other firm would have the travel rule's record |
| Let the writer read while the details are committed | 20 to 50 ms | It needs requests that the engine holds back. It is the next thing to try |
| Group the questions about names by the payee's append | Up to 50 ms, for those whose message spans two ledgers | It changes the messages between firms |
| Name a payee at once whom that partner has paid before | 0.1 s for those | It does nothing for the p99 |
| Slots 22% of their latency apart, in place of 30% | 37 ms at the p99 | A quarter more of the nodes' processor time. The lab's `--tune slot_interval_percent=22` tries it |
