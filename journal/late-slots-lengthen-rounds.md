# A round allows for the lateness of earlier slots

**The problem.** When every link suddenly gains 300 ms, a round times out after a step of 300 ms, and the first late batch or ping comes only after 375. So one or two rounds failed, each cost over a second,
and their honest leaders were passed over, which cost later slots a round too. The p99 was over its 4 s in four seeds of twelve.

**The options.** These are p99s in seconds from `waits_under_load --delay-ms 300`, on `small.toml` at 1,000 a second with twelve seeds. The first row's runs lasted 20 s, and the others' 12.

| | Least | Median | Worst |
| --- | --- | --- | --- |
| Before | 3.0 | 3.6 | 6.1 |
| The step keeps the peak of the batches' delay for 2 s | 2.9 | 3.4 | 4.8 |
| **The step grows by twice the lateness of earlier slots** | 2.9 | 3.0 | 3.3 |
| Both | 2.9 | 3.0 | 3.3 |

Slots that are under way are the earliest sign there is, and cost no message. With `broken_links`, the longest wait of a needed firm with one link left fell from a median of 4.4 s to 2.1.
At a loss of one packet in twenty it went from 3.9 to 3.4, with a worst of 5.5 in place of 4.9. At one in ten it rose from 4.9 to 6.1.

## What went

| Mechanism | Its constants | Without it |
| --- | --- | --- |
| Pings while rounds fail in three slots | `FAILING_SLOTS`, `FAILING_PING_MS` | The same figures at 300 and 600 ms more, in all 24 runs |
| The memory of a hard-won round | `HARD_WON_ROUND` | The same |
| Counting a slow write twice | `QUICK_WRITE_MS` | 4.2 to 4.7 s at 200 ms a sync, as with it |

## Disks that stall

If one sync in 200 takes 2 s, a node's time in stalls goes by how often it syncs. So a node whose write has outlasted a whole slot now advises fewer slots.
At 200 payments a second and with twelve seeds, that alone took the median wait from 1.66 to 1.36 s, and the median p99 from 4.3 to 4.05. With the rule above they are 1.24 and 3.8,
but the p99 ranges from 3.3 to 5.9, and four seeds miss the 4 s. A payment that meets two stalls takes that long, and about one in a hundred does.

Blaming no leader while the node's own disk stalls made it worse: a median p99 of 4.8 s against 4.1. An interval of one and a half slots gained nothing.

On real processes, one run of `slow-disks.toml` at `4ab592d4`, with the seed 12838 on nine busy cores, had these p99s: 0.77 s when calm, 2.38 at 100 ms, 4.59 at 200 ms, and **5.39 with stalls**.
With one firm's disk at 2 s it had 1.58, and with that disk hung 1.34. An [earlier run](writes-as-effects.md#on-real-processes) had 3.91 with stalls, so real processes have not borne that gain out.
