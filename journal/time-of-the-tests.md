# The time that the tests take

At `c65f484a`, `scripts/test` took 3,281 s from a fresh clone on 32 cores. Four runs in a row had failed in CI, three for real faults that nobody had had time to see first.
It should take 25 minutes, with no test dropped, no retry, no skipped sync, and no change to a test's limits, timing, workload or seed.

## Where the time went

An independent review took these from the logs of CI. Those with a ~ are its estimates.

| Part | Seconds | How it ran |
| --- | --- | --- |
| Clippy and the other linters | ~250 | In turn |
| Building the programs, and then the tests | ~570 | In turn. A clean build kept fewer than 9 cores busy |
| Rust's tests without networks | ~620 | 33 binaries in turn, each waiting for its slowest test |
| PostgreSQL's tests, the proof and the simulator's campaign | 90 | In turn |
| `upgrade`, `lab` and `timed` | 102, ~480, ~460 | In turn, each alone on the machine |
| All other tests of real processes | 695 | In four *lanes*, side by side |

So the machine mostly waited. Each test that had [failed by chance](checks/tests-that-failed-by-chance.md) had been moved to where it ran alone, and lanes could not be added, since their tests had to keep to ranges of ports.

## What changed

The gains are the review's estimates, each on top of the rows above it. None was measured by itself.

| Change | Expected gain, s |
| --- | --- |
| The programs under test come from the tests' own build. That, the build of `install`, Clippy and the store's long test run side by side | 440 |
| Each test that only computes is a job in one pool. The simulator's 11 binaries are one, with mimalloc, and 18 loops of 16 seeds or more take four threads. Its campaign is 41 jobs | 400 |
| Each job has namespaces of its own, and one queue replaces the lanes | 250 |
| The lab has 24 cores while the timed tests have the other 8 | 560 |
| The pool runs at idle priority throughout, off the timed tests' cores | 300 |

**No test was dropped.** Each Rust job was asked for its list of tests. All 1,851 tests of the old binaries were there, each once. The two under `under_load::` had run twice.
Each of the 149 files in `tests/` has a job. The outside check's four trials of the SDK now run too.

**The programs under test are still not quite those that ship.** They had the simulator's feature `memo`, and now also tokio's `test-util`. Neither acts unless it is called. Only `install` runs the shipped build.

## Measured

Both runs were from a fresh clone, on 32 cores.

| Run | Seconds | Result |
| --- | --- | --- |
| With other builds beside it | 1,531 | Five jobs failed, each for a real fault. Two PostgreSQL servers had met at the file of a socket, which namespaces do not part. The other four came from that day's changes to the product |
| On a quiet machine | **1,349** | All passed |

In the second, the builds and the store's long test took the first 7 minutes, the shared jobs the next 8, and the lab and the timed tests the last 7. The simulator fitted in beside them.
The builds take about 8,000 seconds of processor time, so splitting the gateway's crate is what is left. The selection `for-gateway` was not timed, and cannot take ten minutes from a fresh clone.

## The numbers in `scripts/runner/schedule.py`

| Number | Why |
| --- | --- |
| Shared jobs keep the processors under 70% | A campaign had failed at 80 to 93%. Both the table of times and the measured load must allow a start, since a table misses new tests, and a measurement misses a job that is still starting |
| At most 16 shared jobs, and 8 while a sync takes over 10 ms | A judgement. The four lanes had up to 17 files and trials at once. Calm syncs take about 1 ms, and took 12 to 65 when the lab's tests starved each other |
| The lab gets 24 cores | Its load takes at most half of the cores, and its back ends a quarter. At 24 they still get their 12 and 6 threads. The review's 16 would have made the workload lighter |
| Timed jobs share 8 cores, and a heavy one has them alone | The review proposed 4 each. But `faults_and_restores` took 477 CPU seconds in 183 s even when starved. On 7 cores with two other files and compilers, it confirmed 935 of 1,066 remittances, and needs 960 |
| Networks wait for the store's long test | It writes 5 GB, and takes 293 CPU seconds on one core. So it starts as soon as its own binary is built |

The table of times is from the first of those runs, and serves to order the jobs.

## Options that lost

| Option | Why not |
| --- | --- |
| `cargo-nextest` | It would be a second queue, blind to the JavaScript and Go jobs, and it starts only when all is built. Listing a binary's tests and running one are two lines of shell |
| The build of `install` for all JavaScript tests | It compiles every crate anew for each change to any file, so running one failed job again would take five minutes |
| Rayon for the loops of seeds | The simulator counts signatures in a thread's own variables, and a thread that waits in Rayon takes up other work |
| All of the store's tests during the builds | Tried. `memory_is_given_back` needs 10 CPU seconds, but took 311 s while other work held syncs at 35 to 90 ms, and every network waited for it |
| A session for each job | Where the kernel groups processes by session, a low priority counts only within one. Jobs get process groups |
| Deleting the allocators of ports | The tests of one file still run side by side, and a file must also run without namespaces. Only the rule that kept their ranges apart is gone |
| Files in memory, or no syncs | That changes the timing of fault tests |

Two traps: Python ignores `SIGPIPE` and `SIGXFSZ`, and its children would inherit that. And `faketime` names its files in `/dev/shm` by process id, which namespaces repeat, so each job has its own `/dev/shm`.

## The first attempt

Lanes came from an earlier run of 25 minutes, in which real processes took 852 s in turn. In that run, one scenario also spent 91% of its time in the simulated disk, which searched every name for every open file.
The first lock on a lane held nothing, because the `tail` that kept it ended when its reader did. The steps passed all the same, and only their times gave it away. So the runner now has tests of its own.
