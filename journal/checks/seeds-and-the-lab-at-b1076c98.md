# Fresh seeds and the lab's tests at `b1076c98`

## The simulator

Of the 8,000 seeds from 2701090000 to 2701097999, three failed. None broke a promise of safety. The aim of 20,000 was not reached.

| Seed | What the trace shows | State |
| --- | --- | --- |
| 2701091388 | The simulator's own last check panicked | Mended: [bug 1480](../bugs/bug-1480-the-simulator-drew-from-no-ledgers.md) |
| 2701093649 | A node fetched 47 ledgers while its disk hung, and then took no turn for 130 s, though the disk was back within half a second. The simulator charges each sync within a turn up to 5 s, and cannot end a turn early. The node was needed, and a ledger closed 0.1 s after it woke | A fault of the simulator, by that trace. Not mended |
| 2701095661 | Silent cuts leave a needed validator with long paths only. Ledgers close, but up to 24 s apart, and payments live for 9 s. Two laggards that need each other hardly move | Open. It looks like [bug 111](../bugs/bug-111-slow-ledgers-and-failing-firms.md) |

Seeds 851 and 64010195 pass at this commit. That does not explain their old failures, since their runs have moved. They were not replayed on their own commits.

## The lab's tests on an overloaded machine

They ran on 32 cores beside several builds, at load averages of 370 to 850, much of it their own: the 18 fault tests start 270 nodes at once.

| Tests | Failed | Why |
| --- | --- | --- |
| `faults`, twice | 16 and 18 of 18 | In most runs the validators' mean sync took 1.5 to 3 s, at which nodes refuse payments ([bug 146](../bugs/bug-145-146-149-slow-disks.md)). The lab called about half of the runs void, since its own load was late. The other misses were bounds of time, such as 30 s to catch up |
| `runs` | 3 of 11 | 24 ledgers in 5 s, gateways that were not ready in time, and a run of `catch-up` that was not traced |
| `trust_edits_under_load` | 2 of 5 | An edit took 12 s, and the p99 was 7 s |

The checker reported no violation. No test was changed, and they can fail so again if the disk is that slow. Such a load would also hide a race, so this does not rule one out.
