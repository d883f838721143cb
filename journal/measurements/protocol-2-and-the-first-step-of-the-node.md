# Protocol 2 and the first step of the node: what was reached

Two redesigns have begun: [settlement accounts](../settlement-accounts.md) for the gateway, and a node that slows down gently. This entry sets what they are to reach beside where they stand at `3c0074b4`.

## The node

Three parts are built: [one pace](../one-pace.md), [writes as effects](../writes-as-effects.md) and [the window of arrivals](../window-of-arrivals.md). The queue of checks and the order of reading are sans-I/O code that the simulator runs.
The fair scheduler, repair by exchange and acknowledged batches are not built, and the crate's layout has not changed. The figures are p99s in seconds on `small.toml`, from a busy machine.

| | Before | To reach | Reached |
| --- | --- | --- | --- |
| Calm | 0.72 | 0.9 | 0.77 at 1,000 a second, and **1.27** at 6,000 |
| All syncs 100 ms | 32 | 3 | 2.4 at both rates |
| All syncs 200 ms | 34 | 5 | 4.15, **5.44**, and **5.07** with refusals at 6,000 |
| One sync in 200 takes 2 s | 25 | 4 | 3.91, **4.20**, **4.51**, and **4.27** at 6,000 |
| One firm's disks slow or hung | 5.7 | 3 | 1.3 to 1.4 |
| Every link gains 300 ms | 8 to 12 | 4 | 2.8, but **5.2** in the simulator if all clients are at a watcher |
| After an overload | Over 5 s for 23 to 43 s | Under 2 s within 5 s | **5.3** in the first 8 s |
| A flood of status checks | | 3 | Not run |
| Calm on `meridian.toml` | | 1.2 times `5c0b2fb9` | **1.9 times,** by the medians of three |
| Faults on `meridian.toml`; 400 validators; 100,000 fresh seeds | | | Not run |
| Lines of `crates/replica/src`, without tests | 23,158 | Fewer | **24,260** |

### A cost at full size

Each run was `peak.toml` on all 137 nodes for 36 s, with 3 million wallets, on an otherwise idle machine with 32 cores. Each pair of rows ran in turn, and the second pair on another such machine. No run broke a promise of safety.

| Build | Seeds | p50 | p99 | p99 of the first 5 s | Worst p99 of any later 5 s |
| --- | --- | --- | --- | --- | --- |
| `5c0b2fb9` | 27801, 30874, 28837 | 0.88, 0.86, 0.87 | 2.29, 1.23, 1.26 | Not kept | Not kept |
| `3c0074b4` | 32297, 1759, 17972 | 1.01, 0.93, 1.08 | 2.69, 1.92, 2.43 | Not kept | Not kept |
| `f37beb45`: one pace and the window, with blocking writes | 23928, 16100, 6186 | 0.89, 0.85, 0.92 | 2.51, 1.23, 1.46 | 3.77, 1.32, 2.26 | 1.62, 1.28, 1.32 |
| `ba9ab840`, with 5 s more patience, so that the window never holds a lane back | 16062, 12470, 30999 | 0.87, 0.97, 0.93 | 1.29, 2.45, 1.81 | 1.43, 2.85, 2.19 | 1.30, 1.43, 1.60 |

- **A wrong guess.** We suspected the window, since the slow runs refused up to 606 tries. Without it the runs were as uneven.
- **Most of the tail is the start of the load,** in a run this short, and the old build had one such run too. Later stretches were at 1.1 to 1.6 s.
- **The median is about 0.04 to 0.14 s higher with the writer.** Each write now passes through other threads, and on a full machine each of those waits for a core. That is a guess, and was not profiled.
- Acknowledgements add about 60 messages to a ledger's 360. Processor time for a payment did not rise.

Longer runs, with the first seconds counted apart, should come next.

## Accounts

The ledger, the nodes' API, the auditor, the SDK's verifier and the Go checker have protocol 2. [Records and posting](../books-on-accounts.md) exist, and nothing serves them. The gateway holds money as it did, so bugs 24, 26, 29, 84, 126 to 131 and 152 are open, and none of its speeds was measured again.
Posting payments within a firm runs at 7,200 a second on PostgreSQL, where a whole gateway is to reach 12,000. Other firms' payments are passed over at 1.15 million a second, without their download and seals.

## Tests that failed on the way

The steps of `scripts/test` first ran in two groups, on a machine with two to six times as many runnable threads as cores.

| Commit | What failed | Why |
| --- | --- | --- |
| `728b7313` | The lab's `who_flooded_and_were_mended_vote_again` | Builds shared its disk, and syncs averaged 107 ms. A node had not passed its fence when the scenario killed two more, so no quorum was left. The test is unchanged, and can fail again if syncs pass about 150 ms |
| `728b7313` | The steps `book`, `clients` and `openapi` | Their Python environments had been made in folders that were gone. With new ones the last two passed, and `book` found links to a journal entry that was not yet written |
| `1973b566` | `new_payments_do_not_wait_for_such_a_backlog_whatever_the_seed`, in one seed of 39 | The new window took its peers' queue of checks for a full link. Mended in `731e6eed` |

`two_lying_leaders_leave_overlapping_slots_within_two_seconds` failed on `f37beb45`, by 52 ms in one of its 400 runs. It passes only because later changes moved the runs. The expected failure of bug 80 holds by 86 ms.
[The outside check](../outside-check.md) has a verdict for each promise, and [the changed tests](../checks/fault-tests-changed.md) have theirs.
