# Quorum analysis: count first, then search

## The problem

Every validator runs the gate on every edit, so "can k firms split this map?" has to take milliseconds, and
`trellis trust check` has to find exact minima. Both are NP-hard. Early probes showed where a SAT solver sinks: not on
size, but on counting. That two sets of 9 among 13 share 5 is a pigeonhole argument, and resolution is bad at those.

## What was built

**Splitting** (`crates/quorum/src/analysis/`). Equal quorum sets and inner sets are one gate of a circuit. `prices.rs` gives
a lower bound on the liars needed to satisfy two gates from opposite sides, for any nesting. `opponents.rs` strikes out the
pairs of quorum sets that cost too much, then those whose possible allies cannot satisfy them, until nothing changes. If no
pair is left the network is safe, and no solver runs. Otherwise batsat gets the exact question, node by node, with the
struck pairs as lemmas and with symmetry broken between the sides and among interchangeable nodes.

The first plan was one variable for each firm. It is not exact: two validators of one firm can be the two sides, when the
liars alone satisfy their quorum set, and counted in nodes a firm has more states than two. Node variables with an order
on twins need no such special cases.

**Blocking** is not given to the solver. A cascade of failures is awkward to encode and takes 1.6 µs to run. Every cascade
must start with someone blocked outright, which has a price, and a branch and bound on that price is enough.

**Minima** close in from both ends with a doubling effort, so a search that is cut short still reports two bounds.

## Figures

Seconds of wall time for the whole program, one run each, on a shared 32-core Xeon whose load average rose from 6 to 30
during the runs; the last four rows had the worst of it. The `.toml` networks were converted to stellarbeat JSON, without
watchers, for both tools. "Solver alone" is this code with the two striking rules turned off. "All four" are the smallest
splitting and blocking sets, in nodes and in firms, on four threads. fbas_analyzer 0.7.4 ran with
`--alternative-quorum-intersection-check`, and then with `-b -s`, which lists every minimal set in nodes: more than we find,
but its way to the minimum.

| network | intersection | `--margin 2` | the same, solver alone | all four | fbas_analyzer: intersection | its sets |
| --- | --- | --- | --- | --- | --- | --- |
| MobileCoin 2021 | 0.004 | 0.002 | 0.005 | 0.020 | 0.003 | 0.004 |
| Stellar 2019 | 0.004 | 0.004 | 0.005 | 0.008 | 0.004 | over 60 |
| Stellar 2020, edited | 0.008 | 0.005 | 0.004 | 0.007 | 0.005 | 0.012 |
| Stellar 2025 | 0.006 | 0.007 | 0.008 | 0.009 | 0.005 | over 60 |
| 9 of 13 for all | 0.005 | 0.004 | 0.008 | 0.016 | 0.009 | over 60 |
| three regions with hubs | 0.008 | 0.007 | 0.009 | 0.014 | 0.005 | over 60 |
| random mesh | 0.008 | 0.007 | over 20 | over 20 | over 60 | over 60 |
| three regions, broken | 0.008 | 0.007 | 0.006 | 0.015 | 45.1 | over 60 |
| `small.toml` | 0.005 | 0.003 | 0.005 | 0.004 | 0.005 | 0.033 |
| `meridian.toml` | 0.008 | 0.005 | 0.102 | 2.6 | over 60 | over 60 |
| `meridian-mesh.toml` | 0.011 | 0.007 | over 20 | over 20 | over 60 | over 60 |

`pip` found no package called python-fbas, so that tool was not run beside these.

With a load average of 7, all four on `meridian.toml` took 1.5 s. It was 4.5 s at first (`a752080`), nearly all of it to prove that six
lying *nodes* are too few. Pricing a firm at its whole majority when its validators cannot be on both sides did almost
nothing for it (4.4 s, `4472f34`), against the guess that it would, though it raised the meshes' lower bounds in nodes from 8 to 11 and
from 12 to 18. Ordering twins by side, and not only by who lies, gave the factor of three.

## What is not solved

On the two meshes the blocking sets are found exactly, but the splitting sets stay bounds: after 5 s, 10 to 20 firms for
`meridian-mesh.toml` and 6 to 10 for the random mesh. A charter's margin is far below that, and at a margin of 4 both
take 0.01 s. An edit whose check does not finish is not endorsed.

## The tests that consensus asks

The same circuit answers them (`cargo bench -p trellis-quorum`; 135 nodes, a quiet machine, no popcnt instruction assumed):

| | walking the quorum sets | circuit |
| --- | --- | --- |
| one node satisfied? | 454 ns | 87 ns |
| greatest quorum within a set | 50,705 ns | 1,582 ns |
