# Catching up: replay, against state first

A validator 1,200 ledgers and 20 million payments behind must vote within 60 s on two cores, hold all history within 180 s, and cost
the others no more than 10% of their p99.

All figures are from `trellis-lab catch-up` on `small.toml` with `peak.toml`, with its link delays. The healthy nodes share the
prepared history by hard link, and it was in the page cache. **The machine was busy throughout** (load 60 to 160 on 32 cores), and the
latecomer's two cores were not its alone. One run a row; every run passed the checker.

## Replay, at full size

| disk | votes after | complete after | healthy p99 before / meanwhile |
| --- | --- | --- | --- |
| kept (before the change to slow peers below) | 47.3 s, from its log | 44.8 s | 3.90 / 3.83 s |
| kept, again at `e067a1e`, on a quieter machine | 26.1 s | 24.3 s | 3.65 / 3.66 s |
| empty: 2.5 GB of first outputs as well | 29.8 s | 28.9 s | 3.79 / 3.67 s |

The run with the empty disk was cut to 135 s, and had three restarts after the latecomer was done. Its latecomer used 1.9 µs of CPU a payment and
at most 279 MB. In a profile of a smaller replay, a third of the time went to BLAKE3 on short inputs: ids and the tree of confirmations.

The first run's report said that it voted after 0.5 s. It had: in slot 1, before it knew how far behind it was. That harms nobody, but
it is not what was asked, so the lab now counts only a vote cast after catching up. The table has the time at which it closed its first ledger with
the others.

## State first

Each header commits to the state that its ledger leaves and to the outputs that it creates. So a node can take a peer's checkpoint,
fetch the outputs of each ledger, vote, and fetch the ledgers afterwards. Commit `9366f87` does that, far enough to be timed
(`--tune state_first=true`). At a fifth of the size, with 6 million wallets, 240 ledgers, 4 million payments and 600 payments a second:

| disk | | votes after | complete after |
| --- | --- | --- | --- |
| kept | replay | 6.1 s | 5.9 s |
| kept | state first | 3.1 s | 7.4 s |
| empty | replay | 9.2 s | 8.1 s |
| empty | state first | 6.1 s | 8.5 s |

State first votes in half to two thirds of the time, and is complete later. That is about what the bytes allow: outputs are 42% of the
ledgers' size, spent ones included, since a header has one hash for all of them, and they then come a second time inside the ledgers.

**Replay stays.** It meets the bound with room to spare. State first would add a node that votes with holes in its history, cannot
recognise a copy of a recent payment until those are filled, and must come through a restart or a change of the trust map in that
state; the experiment does none of that. It becomes worth it when joining takes hours, and then headers should commit to the
*unspent* outputs, so that its cost follows those and not history.

## Slow peers

Ledgers apply in order, so a peer that answers just inside its timeout holds up the whole window each time that it is asked. In a model of
13 peers and 600 ledgers (`no_peer_sets_the_pace.rs`), one such peer took the fetch from 9.4 s to 43.7 s, and was never named. Calling
a request late after 750 ms, once twelve later ones have been answered, brought that to 10.6 s.

That rule was too harsh on real nodes. In the first run above it passed over seven honest peers at once, for 30 s each, and the node
replayed about 20 ledgers a second until they were back, and about 40 afterwards. Now a first offence costs 1 s, and each further one four times as much.
In the second run nobody was passed over.

## On separate machines

`small.toml` on 15 machines of two cores and seven for the load, with the lab's link delay, at `b9c37f8`: the latecomer kept its disk, **voted after 45.5 s**
and was complete after 45.1 s. The others' p99 was 3.67 s both before and meanwhile. Its replica thread was the limit, at 1.8 µs a payment, and
half of that was in the kernel: those machines took 1.8 s of processor to write a gigabyte. Working out ids on the thread that decodes history
is the next thing to try.

Each host makes the history itself, which took up to 340 s. A load host does so again when `host` starts, so choose a start 90 s ahead; with 50 s
our first attempt lost its load.

## At full size on one machine

One run of `meridian.toml` at `99cc234` **failed**: the latecomer voted after 60.0 s, just as the load ended, and the others' p99 went from 3.87 to 5.17 s,
with 161 refusals. No promise broke. We have not found the cause. All 137 nodes share one disk there, which the latecomer also writes 5.7 GB to, and
that is our first guess; only separate machines can tell.
