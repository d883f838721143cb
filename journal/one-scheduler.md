# One scheduler

## The problem

A node served its peers in order of arrival, behind token buckets that dropped what was over a limit after it had been read. Each flood that stayed within the limits got a rule
of its own ([bug 79](bugs/bug-79-floods-and-forgeries.md)), and 30 MB a second of useless handoffs still held payments up. [The overload page](../docs/internals/overload.md#the-scheduler) has the rules that replace them.

## What went

| Mechanism | Its constants |
| --- | --- |
| Buckets for each peer, firm and colleague | `TOKENS_PER_SECOND`, `TOKEN_BURST_MS`, `FIRM_DIVIDED_…`, `FIRM_COMMON_…`, `COLLEAGUE_…`, `BYTES_PER_TOKEN`, `PACKED_BYTES_PER_TOKEN`, `MAX_RELAYED_PER_SECOND` |
| Reserves, by four causes of a message | `RESERVED_TOKENS` |
| Bans for forgeries | `MAX_FORGERIES`, `FORGER_MS` |
| A busy node's allowance for each signer, its surcharge, and its rules for relayed batches and handoffs | `CHECKS_PER_SIGNER_AND_SLOT`, `LEAST_CHECKS_PER_SIGNER`, `CHECKS_KEPT_FOR_STATEMENTS`, `BUSY_SURCHARGE` |
| The mode for peers that flood, with its second bucket | `SPARE_TOKENS_PER_SECOND` |

The scheduler has about as many lines and constants as they had. Most of its constants are prices.

## What each change gained

These are from the simulator, with one seed each, and from before batches were acknowledged.

| Change | Before | After |
| --- | --- | --- |
| Bytes are charged, and a full queue is not read: 30 MB a second of handoffs | p99 over 5 s | Under 5 s |
| Packing for another firm is charged by bytes and signatures: handoffs to a weak packer | 6.0 s | Under 5 s |
| Checks by firm in turn, with the rest of the scheduler: seven firms burst; one ignores the limit | 9 s; 15 s, as [recorded earlier](bugs/bug-115-a-burst-held-up-other-firms.md) | 5.2 s; 13.3 s |
| Evidence pays for both its signatures: forged seals | 6.4 s | Under 5 s |
| A dropped errand is charged: messages of honest nodes beside nine flooders, 0.82 million when calm | 5.1 million | 1.37 million |

## On real processes

Three runs each, in turn, with a fresh seed for each run. The three workloads ran side by side on one quiet machine, on their own cores. "After" also has repair by exchange and a draft of acknowledged batches.

| | `7f913fb3` | After | Target |
| --- | --- | --- | --- |
| `overload-threefold.toml`: confirmed a second meanwhile | 7,830; 9,532; 9,650 | 9,050; 9,448; 9,448 | 13,500 |
| Its p99 from 5 s after | 2.3; 1.6; 1.6 s | 2.8; 3.0; 2.5 s | 2 s |
| `overload-tenfold.toml` | Stopped unfinished after 105 s | The same | |
| `status-checks.toml` at 6,000 a second: calm p99 | 0.75; 0.76; 0.77 s | 0.92; 0.89; 0.87 s | 0.9 s |
| With two validators starved | 5.0; 5.4; 5.6 s | 5.1; 5.1; 5.1 s | 3 s |

So those targets are missed, and recovery is slower. The last row is probably the 5 s after which the starved nodes' own clients try elsewhere, which was not traced.

## Choices, and wrong guesses

- **Rounds go by the clock.** Plain deficit round robin would give a flood all the idle time of the replica's thread, which the checker needs. We reasoned so, and did not measure it.
- **Prices are fixed, and not timed.** A thread that loses its core would charge that to an honest peer.
- **We thought that prices alone would do.** They did not: nine flooders still drew 18 times the calm traffic, because errands fill links as well. So errands have a smaller share, a copy costs a whole packet,
  and two fines remain, for a dropped errand and for signing in an impossible slot.
- **The old limits hid a loop.** A false tip draws a request for seals, whose answer brings another tip. It ran 500,000 messages in 16 s, until the tip paid for the checks that it can cause.
- **Order matters in one place.** A start must read a peer's seal before the response that followed it. So a node's errands wait while its votes do.
- **Fines first fell on the whole firm.** On real processes, a validator that flooded then kept its firm's wiped watcher from catching up for 33 s. They now fall on the node.
- **The end of a link overtook that peer's waiting messages,** so an old process's tip could pass for the new one's. Its votes and batches now go first, and its errands are dropped.
- **The oracle of fair service found a fault at once.** In an overload, a watcher's handoffs to another firm used up its own validators' share for batches. Packing is now charged to the node alone. As an errand that is dropped, it left a weak packer at 6.0 s.
- **Another order within a turn changes every seed.** It showed that a slow disk counted as well between two writes, which is mended.

## What is left

- Clients are shared out by the API's own quotas, and not by this round robin.
- By reading, a liar can still spend an honest forwarder's share of batches at a busy node, by sending both the same batches. Each byte costs the liar as much at the forwarder. This has no test.
- The simulator has no status checks. `workloads/status-checks.toml` stages them on real processes.

## What was tried in the place of the admission controller

Commit `bda51ffd` deletes the controller, its reports, shares and quotas, slow start and the widening of windows. The lane window always applies, with an allowance for bursts.
Retries, and whatever a standing queue has made late, wait in a second queue, which may fill only a part of the window. Here machines that confirm 3,000 a second are offered three and ten times that,
and then 1,000. The first row is from before acknowledged batches, which raised the calm p99 there from 1.2 to 1.4 s.

| The backlog's part of the window | Confirmed a second meanwhile | p99 from 5 s after | Confirmed a second then |
| --- | --- | --- | --- |
| The controller | 3,151; 1,151 | 4.4 s; 12.7 s | 3,332; 4,598 |
| The controller, as it is now | 3,013; 2,167 | 4.1 s; 12.8 s | |
| Half | 2,971; 2,730 | 4.5 s; 4.0 s | 3,227; 2,848 |
| 35%, as in that commit | 2,946; 2,807 | 2.6 s; 2.4 s | 2,698; 2,393 |
| A quarter | 2,946; 2,807 | 2.1 s; 2.0 s | 2,218; 1,724 |

The last two rows also give the backlog a smaller first allowance, and move late payments to it sooner. So 2 s on such machines means leaving a third of them idle while the backlog waits.
A first form gave 10 to 12 s in most settings: a packer put its watcher's payments in its backlog, and the watcher's window closed on them. Smaller groups of checks gained nothing.

It was not adopted. With full ledgers that are 4 s apart it refused nothing, which fails two tests of `only_a_rush_is_refused.rs`. A node with a burst did not say that it is overloaded, and a watcher took 8.3 s under sudden delay.
It has had neither the whole suite nor real processes. The next step is to let a queue stand by what full ledgers leave over.
[Admission by the window](admission-by-the-window.md) finished it.
