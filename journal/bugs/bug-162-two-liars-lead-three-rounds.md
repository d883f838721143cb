# Bug 162: two liars lead three rounds in a row (open)

**How it showed.** [Repair by exchange](../repair-by-exchange.md) changed the timing of runs. In `two_lying_leaders_leave_overlapping_slots_within_two_seconds`, seed 64 then had a slot of 2.5 s beside two equivocating firms of seven.

**The bound had never held for every seed.** The test plays 100. These runs play more, of that lie alone:

| Node | Seeds | With a slot of 2 s or more | Slowest |
| --- | --- | --- | --- |
| `7f913fb3`, before repair by exchange | 3,000 | 11, of which the first is 679 | 2,104 ms |
| `44602262`, with it | 1,000 | 2 | 2,528 ms |
| With the scheduler and acknowledged batches too | 2,000 | 0 | Under 2 s |

So misses are old, and became no more common. But only that one seed took over 2.2 s, and the old misses were not traced.

**The cause.** The later rounds go through all firms, whoever led the first. So one liar led rounds 1 and 3, and the other round 2. Each round kept within its two steps. That order is the same in all three nodes.

**What failed.** Counting the first leader as absent from round 3 on changed nothing. Its nomination probably arrives with the certificate that takes nodes into the round, and then it no longer counts as absent.

**Why the order stays.** If later rounds depended on the first leader, a node that lacks recent ledgers could differ from the others in those too. That would trade a rare half second for a slot that may never end.

**The test** was marked as expected to fail. It passes again, with its bound and seeds unchanged, because runs have moved. No test now shows the three rounds.
