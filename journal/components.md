# The replica as components

**The problem.** `Replica` was one struct of 39 fields, 37 of them open to the crate, with 206 methods in 35 files. By calls, 24 of those files were
one cycle. The files were small, but any could touch any field, so no part could be read, tested or changed alone. Overlapping slots were about to change nearly all of them.

**What was built** (`3ef5150`). Nine components with private fields, and a router of three files that alone syncs the disk and lets effects out.
[architecture.md](../docs/architecture.md#inside-a-node) has the picture. Only this design was built; the others were set aside by argument, not by measurement.

| Option | Why, or why not |
| --- | --- |
| Keep one struct, and group its fields | Nothing would stop a method from reaching into another group |
| An actor and a mailbox for each part | The order of sync before send would be spread over tasks, and the simulator would need a scheduler to repeat a run |
| Components that return one general list of events, for a loop to route | Every read of another's state, such as the pool, becomes a request and a reply |
| **Components that read a shared view, queue effects, and return typed results to a router** | The borrow checker says what each may touch, and the order of a turn is one function |

**How we knew that nothing changed.** `trellis-lab sim --seeds 0..2000` kept its digest across the commit, so every message and write of those runs stayed the same.
The full-size run was not timed against the commit before, so the cost of the change by itself is not known.

**Where it departs from the plan.**

- Seals were to be part of the chain. They have timers, requests and relays of their own, so they became a component.
- Components were to share nothing but the view. Three structures are too large to pass as events, and are lent read-only instead: the mempool's pool,
  the seal book, and consensus's vote journal. Recovery returns the journal entries that it wants written.
- The router is not short. Its three files have about 1,100 lines, of which a third is the list of message types and whom each concerns.
- The replica keeps a token bucket and a seeded generator of its own, under 40 lines each. Its bucket runs on the replica's clock and takes its rate at each refill.

**What keeps it so.** `crates/replica/tests/components_stay_apart.rs` fails if a fourth file names `Replica`, a component shows a field or uses another, or anything but
the router syncs. Components are tested alone on `crates/replica/src/test_node`, which gives one a view and a context over a store in memory.

## Timed against the commit before

`3ef5150` and `826308e` took turns on one 32-core machine, with 3 s ledgers and `peak.toml --time 0.1`. The p99 was 3.82, 3.85 and 3.84 s against 3.85, 3.83 and 3.82, so it is no slower. But
a payment cost the median validator 19.6, 20.5 and 20.1 µs against 19.0, 19.9 and 19.1, which is **3 to 5% dearer**. The host held the machine up for longer in two of its three runs, which may be part of that.
