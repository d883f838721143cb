# What a dead or lying leader costs

At 3-second ledgers p99 is 3.8 s, so a slot has 1.2 s to spare, and one slow slot in 30 is enough to be the p99.

## Dead leaders cost nothing, mostly

| way | a dead leader costs | |
| --- | --- | --- |
| Wait out a round | 550 ms then, 400 now, each time that its turn comes | The fallback |
| Record absences in the ledger | the same until it is recorded | Not built: a leader could mark others absent |
| Ping the coming leader | nothing | Not built, once we saw the next row |
| **Move it back if its link is down or it has not sealed lately** | nothing | Every validator already sends every node a seal for each ledger |

Only a leader that fell silent within the last two ledgers costs a round. In ten minutes of `peak-faults.toml` on separate machines, with
up to 19 nodes down at once, no gap between close times was over 3.01 s, and p99 stayed within 3.77 to 3.90 s. With real losses of power
and a real partition, which close no connection, two slots in 81 were about half a second late.

## Liars look present

`workloads/peak-liars.toml` has four top-tier firms lie in each of four ways for 45 s. That is 12 validators, about a quarter of all turns,
and every other top-tier firm is needed for a quorum. On separate machines, with 3 million wallets, p99 in seconds:

| | equivocate | withhold | invalid | flood | what had changed |
| --- | --- | --- | --- | --- | --- |
| first run | 5.43 | 4.77 | 5.20 | 11.70 | |
| `2dba82b` | 5.003 | 4.82 | 5.007 | 7.62 | Lanes are told that they are left out. Rounds after a split move up. A firm is passed over whole |
| `fc3bfd9` | 5.54 | 5.20 | 3.89 | 4.42 | Mended lanes come back soon. Shorter rounds and ballots |

No run broke a promise. **The flood was not the flood's fault**, which is what we first assumed. The four firms of the phase *before* had sent
bad signatures, and their lanes stayed out for 64 ledgers after they were mended. They did not know it, so they took payments that no leader
would list, and clients waited 5 s to try elsewhere. Telling them made them refuse at once, but they carried 45% of the traffic, and a client
that backs off by doubling draws four of them in a row often enough for the p99. So a lane now comes back two ledgers after its last bad
signature, and stays out four times as long at each relapse.

An equivocating leader followed by a second liar took 2.4 s, since the third round began at a fixed 1.7 s although the first had been cut short
at 0.3. Rounds went from 700 + 300 ms to 550 + 100, and the first ballot from 1,000 ms to 800. We did not go lower, because a round that ends
while an honest proposal is still on its way makes two proposals, and costs a ballot.

The bound was still missed under the first two lies, each by one slot: 2.7 s for an equivocator, and 2.3 s when two rounds in a row failed under
withholding. Each run draws other liars and turns, so the three rows do not rank the timeouts. It took another design:
[`led-ballots.md`](led-ballots.md).
