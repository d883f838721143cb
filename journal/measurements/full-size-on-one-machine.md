# Full size on one machine, beside 0.2.0

**The question.** The mend of [bug 1230](../bugs/bug-1230-full-machines-had-no-slack.md) was timed with 3% of the wallets. Does the p99 stay under 5 s with all 30 million?

**The answer.** Not always. `303143b2` missed it in two runs of three among liars, both times in the flood, and in one of three among crashes. Release 0.2.0 (`2185c953`) missed it in all six. No run had a violation.

**The method.** The two ran in turn, with a fresh seed each time, at 6,000 payments a second. All 137 nodes and the load shared one virtual machine of 32 cores that ran nothing else.
Its host had other tenants. "Withheld" is how long the machine's processors waited for the host's, in all. Every run is listed, in its order. Waits are in seconds, and those in bold miss the bound.

## Among liars

This is the whole workload, of 180 s. Sync times were not recorded.

```sh
trellis-lab run --network networks/meridian.toml --workload workloads/peak-liars.toml --seed SEED --out out/liars
```

| Commit | Seed | p99: equivocate | withhold | invalid | flood | Refused in the flood | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2185c953` | 27016 | **10.2** | **8.7** | **12.5** | **45.2** | 149,609 | 107 |
| `303143b2` | 2379 | 3.1 | 4.2 | 3.0 | **9.0** | 34,845 | 39 |
| `2185c953` | 31625 | 4.0 | 5.0 | **5.8** | **25.6** | 139,541 | Not noted |
| `303143b2` | 2687 | 2.4 | 2.3 | 3.2 | 4.3 | 1,897 | Not noted |
| `2185c953` | 11380 | **5.8** | **5.4** | **15.8** | **10.7** | 79,092 | Not noted |
| `303143b2` | 27776 | 2.3 | 2.4 | 2.1 | **18.1** | 57,415 | Not noted |

Only the run with seed 2687 passed. The 5.0 is rounded, and may lie on either side of the bound. Why the flood costs so much more than in the shorter runs with fewer wallets was not traced.

## Among crashes

This is 102 s of the workload's 600, so a killed node is away for at most 8 s, and has less to catch up on.

```sh
trellis-lab run --network networks/meridian.toml --workload workloads/peak-faults.toml --time 0.17 --seed SEED --out out/faults
```

| Commit | Seed | p99: calm | top tier crashes | busiest firm down | region down | disk replaced | calm again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2185c953` | 4781 | **7.98** | **5.28** | **5.24** | **7.17** | **7.05** | 2.56 |
| `303143b2` | 6576 | 3.63 | 2.55 | **5.02** | 2.73 | 4.17 | 2.11 |
| `2185c953` | 15581 | 3.30 | 1.96 | 4.62 | **5.16** | 4.52 | **15.26** |
| `303143b2` | 3176 | 2.90 | 2.32 | 2.73 | 2.37 | 4.40 | 2.30 |
| `2185c953` | 1036 | 3.63 | **5.03** | **5.80** | **11.94** | **7.15** | 2.60 |
| `303143b2` | 20867 | 3.49 | 2.21 | 2.26 | 4.79 | 2.94 | 3.81 |

| Commit | Seed | The worst firm's p99 in any phase | Refused | The empty disk caught up after | Mean sync, ms | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| `2185c953` | 4781 | 8.7 | 42,182 | 32 | 65 | 33 |
| `303143b2` | 6576 | 7.2 | 5,962 | 24 | 29 | 132 |
| `2185c953` | 15581 | 16.1 | 13,841 | 30 | 27 | 41 |
| `303143b2` | 3176 | 6.3 | 9,183 | 26 | 18 | 41 |
| `2185c953` | 1036 | 12.8 | 86,379 | 30 | 38 | 27 |
| `303143b2` | 20867 | 5.2 | 4,895 | 23 | 18 | 80 |

The runs with seeds 3176 and 20867 passed, though in each some firm's p99 was over 5 s. The figures in bold are the only misses. All five faults were done in each run, and every valid payment was confirmed.
Syncs were slower than the 7 to 8 ms of bug 1230's runs, and slower for the old release in each pair. All nodes share one disk, so that may be an effect of the build as well as a cause of the waits.

## Not run

- `catch-up` with 1,200 ledgers and 20 million payments, for lack of time. [Its last figures](../bugs/bug-88-catching-up-slows-the-others.md#the-run-again) are from `583df5c8` on `small.toml`.
- `peak.toml` and `peak-faults.toml` for their whole ten minutes. A run writes about 16 GB a minute, and the disk had 80.
- Any commit after `303143b2`, and separate machines.
