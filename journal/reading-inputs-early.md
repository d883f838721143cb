# Inputs are read when a batch arrives

**The problem.** On separate machines every node decided a ledger 0.53 to 0.66 s after it was proposed, yet in every ledger some
clients heard only after 1.2 to 1.9 s. The worst firm's p99 was 4.7 to 5.05 s, against 3.8 for most.

**Wrong guesses.** First, that batches were arriving late over cold TCP connections and being fetched: the counters showed no
fetch at all. Then, that the API's answers were being paced by TCP or by HTTP/2's windows.

**What it was.** Comparing when each node *logged* a ledger with when it had *decided* it showed a few nodes, different ones in
each run, taking 0.3 to 1.7 s to apply where the median took 0.05. Their outputs were not in the page cache, and apply read 25,000
of them one after another. Nothing that was measured on one machine could show this, since 137 nodes kept one copy warm.

**Options.** Prefetching with a hint to the kernel leaves the read in apply, and doubles the calls. But an output never changes, so
whether a payment's inputs fund it is as timeless as its signature. The checker now reads them too, and apply only tests spent
bits. If an input cannot be read ahead (it is not there yet, or is damaged), apply judges the payment in full as before.

| separate machines | payments a ledger | slowest node's apply, over the fastest's (its median, its worst) | replica thread, µs a payment |
| --- | --- | --- | --- |
| reads in apply | 18,000 | 547 ms, 1,670 ms | 6.4 |
| reads on arrival | 54,000 | 74 ms, 217 ms | 3.1 |

The two runs differ in rate as well, to the disadvantage of the second. The cost moved to the checker, which went from 3.9 to 7.1 µs.
