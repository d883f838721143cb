# One pace

## The problem

`ledger_ms` was the least time between ledgers. From 84 ms on it narrowed the window, from 1,000 it switched slow start off and changed when lanes cut,
and from 2,000 it brought in pings before each slot and another way to find relays. That was a second protocol, which no shipped network used. A payment
that missed a ledger waited a whole `ledger_ms`, so any fault took it over 5 s: bugs [111](bugs/bug-111-slow-ledgers-and-failing-firms.md),
[113](bugs/bug-113-left-out-of-a-slow-ledger.md), [115](bugs/bug-115-a-burst-held-up-other-firms.md), [122](bugs/bug-122-a-proposal-outlasts-its-round.md) and [150](bugs/bug-150-bad-proposals-between-spaced-ledgers.md).

## The decision

A network that has work always sets its own pace. `ledger_ms` is now the longest gap between ledgers, so a charter that says 3,000 still gets one every 3 s or sooner.
Leaders always send outlines. From protocol 2, the window is `max_open_slots`.

| Option for a network that was founded with a narrow window | |
| --- | --- |
| **It keeps that window, and runs its slots back to back** | Chosen. Stored ledgers are judged as before, and the upgrade changes no rule of agreement. Its motion to protocol 2 must name the window as `max_open_slots`, and the refusal says so |
| Its window widens with protocol 2 | Not built. A node with an old disk works out from the window where it may have voted, and would use the old one. The vote journal, the fence and the proof all take the window as fixed |

So a window of one slot is still possible, but has no code of its own, apart from three conditions about seals and blame that hold for any network with no later slot open.

## What went

| Mechanism | Constants |
| --- | --- |
| Pings of the voters before a slot, and skipping leaders that are mute or do not answer (`consensus/readiness.rs`) | `SPACED_LEDGER_MS`, `PROBED_STEPS` |
| Asking for relays before a slot is due, and relays that pass on the batches that are waiting | |
| The record of who was heard directly, and of which proposals were stale | |
| A second way to count the sharers of the relay budget | |
| A second way to set the next slot's start, and the exception for stand-ins | |
| Slots with no interval, no tick and no piggybacking where the window is 1 | |
| A second list of coming leaders, and a forecast for the second round | |
| Early and hurried cuts, and the exception from slow start | `LONG_LEDGER_MS`, `EARLY_CUT_MS`, `HURRIED_CUT_MS` |
| Whole proposals in networks of under 24 nodes | |
| The charter's pace in the API's cutoff, in the trace of slow payments and in the ceilings' rates | `MIN_LEDGER_WAIT_MS` |

## What it cost, and what it showed

- A network with a window of 1 closes at most 33 ledgers a second, like any other, where it closed up to 100.
- A busy network that chose 3 s now closes many more ledgers, and so keeps more headers and seals.
- The second slot after a start used to come 3 s later, when links had been measured. Back to back it ran with the step of an unmeasured network, 400 ms instead of 320, and two lying leaders
  made it take 2.28 s. Nodes now measure their links as the first slot ends.
  That shortens the step under slots that are already open. In one of the 400 runs of `two_lying_leaders_leave_overlapping_slots_within_two_seconds`, a node then left an honest leader's round early,
  and the slot took 2.05 s. That was not mended: the run went another way once writes no longer blocked the replica.
- Admission took a ledger to close each second at the least, unless `ledger_ms` said otherwise. It now goes by the interval between slots where that is longer.

Scenarios that must act between two slots get them 4 s apart from a tuning (`crawling` in the simulator's tests).
