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
half of that was in the kernel: those machines took 1.8 s of processor to write a gigabyte.

Each host makes the history itself, which took up to 340 s. A load host does so again when `host` starts, so choose a start 90 s ahead; with 50 s
our first attempt lost its load.

## At full size on one machine

One run of `meridian.toml` at `99cc234` **failed**: the latecomer voted after 60.0 s, just as the load ended, and the others' p99 went from 3.87 to 5.17 s,
with 161 refusals. No promise broke. Its logs show two slots whose leader missed its turn. The first leader was held up for 1.0 s in one turn, and thirteen
other nodes for 0.8 to 1.2 s soon after. The latecomer had turns of 2.1 and 2.4 s in the same seconds, and was never the leader. So the machine that they share
stalled, but the logs cannot say whether on its disk, its memory or its cores. With the same network on separate machines, the others' p99 went from 3.74 to 3.75 s.

## Halving the replay

The replica's thread did nearly everything. Each step below was timed on a latecomer alone on two cores, 480 ledgers and 8 million payments behind thirteen idle
peers, with the lab's link delay. The machine was busy (load 14 to 56), so one run can differ from the next by a fifth.

| | seconds until it votes | replica's thread, seconds of processor |
| --- | --- | --- |
| before | 9.6, 10.2, 10.3 | 7.8 to 8.3 |
| short hashes sixteen at a time; fetched log in longer writes, and not cached | 8.1, 9.6, 10.5 | 5.8 to 7.4 |
| ids, outputs and tree on a second thread | 8.3, 10.4 | 4.6, 5.9 |
| twice as many requests | 5.6, 6.2 | 4.2 |
| checksums in runs; a dawdler given up on sooner | 6.4, 6.7 | 3.6, 3.8 |

**Short hashes.** An id takes about 240 ns, and took 70 to 100 in the lanes of AVX-512. The library has
this only behind an unstable interface, and only for whole blocks. We first wrote plain loops for the compiler to vectorize. One form was not vectorized, and
made the replay slower (12.0 s); another took 170 to 185 ns an id. So we spelled the instructions out (`d9d0b24`), and later **took them out again** (`0bbe2e8`): see the end.

**The kernel's share is mostly fresh memory.** Appending a gigabyte in writes of 128 KB took 2.3 s of processor the first time, and 0.56 s later, when the page cache
could reuse what had just been freed. We take that to be a virtual machine getting pages from its host. With writes of 1 MB, dropped from the cache once
synced, it took 0.34 s. Direct writes took 0.1 s, but block, and need aligned buffers and a thread. So a segment of the log that was mostly fetched leaves the cache when
it is finished and synced. Outputs stay, since payments will read them. A node that has just caught up serves that history from its disk.

**The second thread gained nothing at first.** The replica only waited more: one request at each of thirteen distant peers brings about 60 ledgers a second.
A ledger is prepared by whichever thread gets to it first, so the replica never waits for an answer, and its course does not depend on the other.

**More requests made a dawdler dearer.** In the model it took the fetch from 4.8 to 6.1 s, over the test's limit. Calling a request late after 500 ms, once 24 later
ones are answered, made that 5.6 s. But up to three honest peers were then passed over in a run, and asking the quickest (below) made the rule needless. It is gone.

**Checksums.** An output's took 20 ns, and takes 9 when 64 outputs are laid out before the first is read back.

At full size on `small.toml`, `c25ccfd` against `30779be`, by turns, on twelve cores of a busy machine. Every run passed the checker.

| disk | | votes after, s | complete after, s | healthy p99 before / meanwhile, s | most memory, MB |
| --- | --- | --- | --- | --- | --- |
| kept | before | 33.2, 30.2, 30.1 | 30.7, 27.8, 28.0 | 3.64 / 3.69, 3.67 / 3.67, 3.65 / **4.65** | 273 to 280 |
| kept | after | 15.1, 18.1, 12.7 | 12.6, 15.4, 12.0 | 3.65 / 3.65, 3.68 / 3.67, 3.67 / 3.65 | 411 to 473 |
| empty | before | 31.2 | 30.0 | 3.66 / 3.67 | 277 |
| empty | after | 22.2 | 22.0 | 3.67 / 3.83 | 473 |

The 4.65 s is one late slot, during which the latecomer too had a turn of 0.9 s. With the disk kept, the replica's thread went from 24 to 29 s of processor to 10 to 13, and
the whole process from 30 to 36 s to 21 to 26. Memory grew, with the wider window and the prepared ledgers. The largest thing left on the replica's thread is hashing the spent
bits, of which a full ledger touches nearly every page; only another commitment in the header would change that.

Live batches needed nothing: a node that is eight ledgers behind already drops them unchecked.

## Real connections are cold

On 143 machines, with the regions' delays applied outside the lab, `c25ccfd` **missed**: the latecomer of `meridian.toml` voted after 70.0 s. Its log had two
stretches. From 28 s on it replayed 23 ledgers a second, which was its processor. Before that it got 4 to 15, and passed over 90 honest peers as slow.

The lab's own link delay holds whole messages back, so no run with it could have shown why. TCP opens a connection's window by round trips, and a first ledger of 3.6 MB
from another continent takes one to two seconds. Thirteen peers soon warm up. But we drew at random from 129, so nearly every request met a cold connection, and
ledgers apply in order. Now those who have just answered are asked again, the quickest first. All within 300 ms count as equal, or two or three neighbours would carry everything.
One who sends only a part of what was asked loses its place, since a liar could otherwise be quick a ledger at a time. In a model of 129 peers whose cold connections need eight
round trips, 600 ledgers took 38.2 s at random and 13.5 s by the quickest, where replaying alone takes 12.

The later rows had the latecomer alone on two cores, and the other 136 nodes on seven machines of eight, one for each region. One run a row.

| code | disk | votes after | complete after | others' p99 before / meanwhile | latecomer's µs a payment |
| --- | --- | --- | --- | --- | --- |
| `c25ccfd`, a machine for each node | kept | **70.0 s** | 68.0 s | 3.74 / 3.75 s | 2.6 |
| `f23a138`: the replay halved, the quickest asked | kept | 34.2 s | 33.2 s | 3.86 / 3.84 s | 1.7 |
| the same | empty | 43.3 s | 42.0 s | 3.90 / 3.88 s | 1.8 |
| `daa6292`: hashing by the library again | empty | 53.9 s | 51.9 s | 3.90 / 3.87 s | 2.6 |

**Our own vector hashing is out.** It saved about 0.45 µs a payment, and by the threads' times about half of the gap between the last two rows; the rest was a slower machine.
But it was a second BLAKE3, in unsafe code, beneath every header, and the bound holds without it. If joining with an empty disk must have more room than 6 s, start there.

Left: the latecomer's memory peaks at 560 MB, and its log still names 100 or more honest peers as slow, mostly while their connections warm up.
