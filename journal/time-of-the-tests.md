# The time that the tests take

`scripts/test` took 20.6 minutes on 32 quiet cores with a warm build, and a fresh clone added 4.5. It should take under 20 from a fresh clone, with no test removed or weakened.

| Where the time went | Seconds | Cores in use |
| --- | --- | --- |
| Compiling what had changed, three times over: for Clippy, for the programs and for the tests | 95 | Many |
| The simulator's scenarios | 178 | For about the last two minutes, one |
| Other Rust tests without real processes, the proof, and the simulator's campaign | 105 | Some |
| Tests of real processes, one after another: Rust's 340, the gateway's 141, the outside check's 139, and 232 of smaller steps | 852 | Few |

**One scenario held up the rest.** `perf` put 91% of `a_firm_that_dumps_its_whole_budget_gets_no_payment_of_another_refused` in the simulated disk, which
searched every name for every open file. With that made linear, it is no longer among the twelve slowest, and takes under 18 s on a busy machine.

**Steps that wait now run side by side**, in four lanes, after the steps that compute. They install their tools while the compiler runs. Below 24 cores
everything runs in turn, as before. By the figures above, the longest lane is about 300 s, so a fresh clone should take about 15 minutes. That is a sum, and no measurement.

| Option | Why not |
| --- | --- |
| `cargo-nextest` | It starts a process for each test. The five tests of `trust_edits_under_load` share one run of a minute, and would make five. It also does nothing for the steps outside Rust |
| Real processes beside the compiler or the simulator | Those take every core, and a starved node looks like a failed one |
| One lane for each step | Devnets choose the first free ports, so two that start together would choose the same |

Two things were in the way. `cargo build` and `cargo test` each put their own build of `trellis` in `target/release`, so steps now run a copy.
And the first lock on a lane held nothing, because the `tail` that kept it ended when its reader did. The steps passed all the same, and only their times gave it away.
