# Admission by the window

The sequel to [one rule for overload](one-rule-for-overload.md), and to the attempt at the end of [one scheduler](one-scheduler.md#what-was-tried-in-the-place-of-the-admission-controller).
It eases [bug 147](bugs/bug-147-new-payments-wait-behind-a-backlog.md), and mends bugs [115](bugs/bug-115-a-burst-held-up-other-firms.md) and [175](bugs/bug-175-176-watchers-handoffs.md).

## The problem

The controller kept processors full for as long as refused clients tried again, and on full processors every payment takes 4 s, in whatever order it is checked. It also measured the same queue as the lane
window, once that went by voters' acknowledgements, and several rules only kept the two from upsetting each other. [The overload page](../docs/internals/overload.md) has the rules that are left.

## What went

| Mechanism | Its constants |
| --- | --- |
| The rate controller, and its meter | `SAMPLE_MS`, `INTERVAL_MS`, `RATE_WINDOW_MS`, `TARGET_MS`, `SETTLING_MS`, `MIN_GAIN_PERCENT`, `MIN_RATE` |
| Its model of the queue of checks, with excuses for pauses | `MAX_PAUSE_MS`, `MEMORY_MS` |
| Its virtual queues for the two ceilings | `FULL_PERCENT` |
| Reports between nodes (`Message::Overload`) | `LEAST_TARGET_MS` |
| Shares by firm and node, and each node's quota | |
| The quota for a stall's backlog, with its gentler growth and its severe mode | `LONG_STALL_MS`, five `BACKLOG_…`, three `HEAVY_…`, `SEVERE_GAIN_PERCENT`, `MAX_SEVERE_MS` |
| Slow start, its floor for the window, and its limit on the queue | `FIRST_SIGNATURES`, `QUEUED_ALLOWANCES` |
| Widening the window for handoffs, and after a start | `WIDENING_GAIN`, `JUST_STARTED_MS` |
| A busy node's longer patience | `BUSY_CHECKS_MS` |

In their place came the window's burst and floor, the backlog, the bound by full ledgers, and a rest between a flooding firm's checks. They have 17 constants, where 27 went.

## How fast the backlog may drain

All figures are from the simulator, with one seed each, on machines that can confirm 3,000 payments a second. *Threefold* offers 9,000 for 12 s, and then 1,000; it shows the p99 from 5 s after.
*Blackout* has 1,500 a second after an outage of 25 s, and its backlog must be gone in 39 s. So the first needs the machines to run at about 2,200 a second, and the second at 2,600 or more.

| The backlog gets | Threefold | Blackout |
| --- | --- | --- |
| A quota from the controller | 4.1 s | Passes |
| 35% of the window, as in the first attempt | 11.9 s | p99 of 11.4 s |
| What was confirmed in the last 1.2 s, by Little's law, and at least 75% of the new payments' rate | 2.9 s | Passes |
| The same with 1.0 s | 3.0 s | |
| Credit for each confirmed payment, by how long it took | 1.9 s | Passes |
| That, after leaders began to list early | 2.05 s | Passes |
| **That, with credit that lapses, and 0.9 s for prompt in place of 1.0** | 1.7 s | Passes |

The second row lacks the mends for watchers and for shunned nodes, below. The last two have the simulator's new price for a refusal, and the last also has the rules against a flooding firm.

## Wrong guesses, and what failed

- **That an average would react in time.** Little's law shrinks the allowance only by the ratio of the target to the wait, and ledgers were 0.7 s apart. The machines stayed full for 15 s.
- **That a small backlog is no overload.** Its clients then waited 5 s with no word, took the node for dead, and all went to the one watcher.
- **That whatever a standing queue has made late should go into the backlog.** On thin links the window swings, and new payments went there too: 6.6 to 8.0 s, from 15 s after a shortage. With only a queue of three windows going there,
  and the backlog held to half the window, it was 2.2 to 2.9 s. On a later build one seed of six took 6.2 s, probably at a node that lagged while the backlog kept links full. So the backlog now gets two fifths.
- **That a queue which shrinks may stay ahead of new payments.** After ten times the capacity it took 20 s to do so.
- **That a lane which takes no new payments has none to make way for.** It may be refusing them. That gave 2.7 s.
- **That full ledgers should close the window.** Their tests refused nothing. A plain bound on what is pending does it: at 1.5 times a firm's share too little was refused, and at 1.3 enough.

## The simulator's price for a refusal

The simulator charged a signature check for every payment that reached a node, about 6 µs. A real node that is overloaded refuses first. After ten times the capacity, those checks took a third of each machine.
The simulator now runs the real screen, and charges 2 µs. That is an estimate, from a profile in which the API's threads spent under 5 µs for each try, with all their requests and accepted payments included.

| | Confirmed a second meanwhile | p99 from 5 s after |
| --- | --- | --- |
| Tenfold, at the old price | 2,500 | 2.8 s |
| Tenfold, at the new | 2,911 | 1.8 s |

So the tenfold test passes only with the new price.

## Status checks

With eight status checks for each payment and two validators on a tenth of a core, the p99 was 5.1 s. We had blamed [bug 83](bugs/bug-83-a-cut-was-found-late.md). But the starved nodes applied each ledger
within 0.9 s. It was their API's thread that fell behind, by 8 s, and the queue was in the sockets, where no scheduler sees it.

Quick refusals were weighed and not built: at 6,000 payments a second such a node has 18 µs for each check. So it ends the connection (`api/head_of_line.rs`). The cost is that all of that
connection's requests break, and a client with only one node must send them again.

## On real processes

One run each at `af8cd877`, with fresh seeds, side by side on 32 cores of an EPYC whose host was not quite quiet. No run broke a promise. In the overloads the 15 nodes shared 3 cores,
on which they confirmed up to 13,300 payments a second. The figures from before are those of [one scheduler](one-scheduler.md#on-real-processes).

| | Before | Now | Target |
| --- | --- | --- | --- |
| `overload-threefold.toml`: confirmed a second meanwhile | 9,050 to 9,448 | 9,135 | 12,000 |
| Its p99 from 5 s after | 2.5 to 3.0 s | 3.2 s | 2 s |
| `overload-tenfold.toml`: confirmed a second meanwhile | Never finished | 2,960 | 12,000 |
| Its p99 from 5 s after | | 3.6 s | 2 s |
| `status-checks.toml` with two validators starved, at 1,000 and 6,000 a second | 5.1 s at 6,000 | 0.87 s; 0.95 s | 3 s |

**So real nodes miss the targets that the simulator meets, and threefold is no better than it was.** The backlogs drained at over 9,000 a second, which beside the refusals probably kept the cores full.
A smaller `PROMPT_CREDIT_PERCENT` is the next thing to try. In the rush, the first three seconds confirmed 2,000, 4,000 and 7,000, and later ones about 11,000. At ten times, refusing probably takes most of the cores. Neither was traced.

The seed picks the starved validators. With the workload's own, which picks two busy ones, the p99 went from 5.2 to 2.0 s on a busy machine.

## What is left

- On `meridian.toml` at 6,000 a second, 32 cores refused 2,068 payments in one calm run. With a third to a half of those cores taken away, it confirmed 445 and 1,683 a second, where `5c0b2fb9` confirmed 2,027 to 5,386.
  That build also lists early, so the cause is not known. The loss of a busy node's longer patience is one suspect.
- A node that is short of processor time, in a network where payments take over 0.9 s, drains its backlog at two thirds of its new payments' rate. With few new payments that is slow, until half of each payment's life is over.
- The window waits for all voters but `safety_margin` firms. In an overload one node was seen 7 s behind, and its clients waited that much longer.
- The window counts bytes, where slow start counted signatures.
