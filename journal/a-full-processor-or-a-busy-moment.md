# A full processor, or a busy moment

**The problem.** With 137 nodes on a machine of two cores each, ledgers fell from 6.6 to 3.0 a second, though the machines were 70% idle.
The cause is the mend of [bug 1230](bugs/bug-1230-full-machines-had-no-slack.md), which makes the interval 600 times the ticks' mean lateness. A node's own bursts of work
make its ticks late: closing a ledger takes longer than a tick. With `lateness_factor=20` in place of 100, that network kept 7.2 ledgers a second, and the p99 fell by 0.3 s.

| Signal | Verdict |
| --- | --- |
| A lower factor for all | Gives up what bug 1230's mend gained on one full machine |
| The threads' wait for a processor (`schedstat`), or the kernel's pressure files | Not built. Bursts raise these too: on two cores, the checker alone makes the other threads wait |
| **The idle time of the processors that the node may use** | Taken. It is the slack that the mend was meant to keep, whoever uses the rest |

**The decision.** Twice a second the node works out how busy those processors were (`node/src/processors.rs`). A replica's thread that is busier counts in their place,
and a control group that has spent its quota counts as full. So does a system that says nothing.

| Network | A tenth of the lateness counts up to | All of it counts from |
| --- | --- | --- |
| 24 nodes or more | 60% busy | 80% |
| Smaller | 85% | 97% |

From 80% on, a large network paces itself exactly as before. A small one brakes later, since its ledgers take little of a machine: beside gateways, fewer of them free almost nothing.
Timeouts and the prices of peers' work still go by the whole lateness, since a late turn delays a vote whatever made it late.

**Measured.** `small.toml` with `scheme.toml`, on ten cores, in one run: 8.7 ledgers a second while the machine was 10% idle, and 5.1 to 5.4 at 2%.

**Not measured.** The same run before the change, the full size with this rule, and `peak-liars.toml` on one machine. The simulator does not tell its replicas how busy they are, so they count as full.
