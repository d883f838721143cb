# Probing slow slots

## The problem

`peak-tails.toml` on `small.toml` had passed six seeds of ten. Three missed the lossy phase's bound of 2 s, and one the late phase's. The guess was that one lost vote holds up a slot, and all behind it, until the
reminder 2 s later.

## What was tried

In `9911cc02`, a slot that takes half a step longer than most asks two peers for what it lacks, at gaps that double, like TCP's tail loss probe.

It was timed turn about against `16b38c0e` on a quiet machine of 32 cores without AVX-512, with seeds 7200 to 7204 and 7210 to 7214. Five runs went at a time, on six cores each and one disk, and kept 22 cores busy.

    trellis-lab run --network networks/small.toml --workload workloads/peak-tails.toml --wallets 0.1 --seed 7200 --out out/tails

| p99 in seconds: the median run, and the worst | bound | without | with the probe |
| --- | --- | --- | --- |
| Calm | 1.0 | 0.75; 0.76 | 0.75; 0.76 |
| The busiest firm frozen | 2.5 | 2.06; 2.10 | 2.04; 2.08 |
| A region cut off | 2.5 | 1.55; 1.64 | 1.53; 1.54 |
| Four firms lossy | 2.0 | 1.48; 1.96 | 1.50; 1.93 |
| Four firms late | 2.0 | 1.41; 1.51 | 1.44; 1.87 |
| Four firms lying | 2.0 | 1.21; 1.26 | 1.24; 1.81 |
| Calm again | 1.0 | **1.28; 1.79** | **1.04; 1.60** |
| Runs that passed | 10 | **1** | **5** |

## The decision

**The probe was taken out.** The two phases that it was meant for met their bounds in every run without it, and were no better with it. It did better in the last phase on eight seeds of ten, but we cannot say why, and
we have not measured what it does to the number of messages in a shortage.

## Five runs at a time

**Every miss above is in the calm phase at the end.** The liars alone do not cause it: after the same lies at 2,000 payments a second, three runs were back at 0.75 to 0.78 s within 5 s.
Seed 7204, the worst at 1.79 s, passed without the probe when it was the only run on six cores of another machine, with 0.79 s. That does not count as a pass. It suggests that five runs in step get in each other's way,
perhaps on the disk, but that is a guess. Its lossy phase took 1.97 s, so that bound has no margin either.

## Two runs at a time

At `90190b1f`, with no probe, ten fresh seeds ran two at a time, on six cores each. **All ten passed.** These are the last six, on a machine with AVX-512 whose other cores ran the simulator. The reports of the first four were not kept.

| Seed | Calm | Frozen | Cut off | Lossy | Late | Lying | Calm again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 217517 | 0.73 | 2.01 | 1.51 | 1.21 | 1.49 | 1.33 | 0.78 |
| 244426 | 0.75 | 2.01 | 1.51 | 1.33 | 1.33 | 1.25 | 0.82 |
| 262233 | 0.73 | 2.06 | 1.50 | 1.62 | 1.49 | 1.04 | 0.80 |
| 266868 | 0.73 | 2.08 | 1.50 | 1.25 | 1.32 | 1.11 | 0.79 |
| 351198 | 0.73 | 2.05 | 1.50 | 1.36 | 1.17 | 0.74 | 0.75 |
| 865032 | 0.73 | 2.06 | 1.50 | 1.05 | 1.31 | 1.21 | 0.78 |

So the misses went with the sharing of one machine by five runs. What they contended for is still not known.
