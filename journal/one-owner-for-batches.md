# One owner for batches, and fetching that cannot multiply traffic

## The problem

Consensus knew how bytes travel. It held proposals and outlines, read the mempool's pool, and ran a fetcher, and the router had to remember to verify and
authenticate the pool before each read. A review also showed three ways for one liar to do lasting harm: a lane that sent every batch late was never left out, one
overload report lifted a node's quota, and forged pongs merged regions for good.

## What was built

**`availability`** owns proposals, outlines, the pool, spreading and fetching. Consensus tells it which values it wants, and hears which were proposed and which bodies
are here (`replica/src/bodies.rs`). The move changed no scenario.

**A lane is judged by how long it held up a slot**, and no longer by how its batch came in the end. The smaller mend was to blame it only if the fetched copy came
first, but then a liar could send its copy a moment sooner. If the late lanes of one slot are a blocking set, nobody is blamed, since the fault is then the
node's own. Strikes gave way to the backoff that other penalties use, so a lane that comes back to withhold again is out for 4, 16 and then 64 windows.

**Requests wait a measured round trip, doubled each time, and have a budget.** Asking for a batch runs up a debt, which an answer that was needed pays back. So a
node that must fetch everything is not slowed, and requests that bring duplicates or nothing may add an eighth to the batches that come unasked. The oldest slot is
exempt, so the budget can delay a ledger but never stop one. Holders are asked nearest first. The first version broke ties by their order in the map, and two liars
at its head were then always asked first, which took one slot to 2.1 s. Holders at about the same distance are now drawn by lot, and those whose lanes have been late come last.

**A pong must return a tag** that only the sender of the ping can work out, and a region's label must be the key of a linked node nearby. The tag stops a distant
liar. The second rule undoes a merger however it came about.

**Overload reports** can raise a node's capacity above its own estimate only if a blocking set reports that much.

**Repair and snapshots share one resolver** (`recovery/resolver.rs`). Downloads and bodies keep their own. Downloads ask for ranges that are cut as they go, and bodies are
wanted within tens of milliseconds from particular voters, so we expected one type for all four to be longer than the three are. We did not build it to find out.

## What it bought

`meridian.toml` on the simulator's clock, at 600 payments a second for 20 or 30 s, with four faulty top firms. Each cell is p50 / p99 in ms, from **one seed**.

    cargo run --release -p trellis-lab --example traffic -- networks/meridian.toml --rate 600 \
        --warm-up-ms 1000 --measure-ms 20000 --faulty m02,m05,m08,m11 --lie withhold

| | before | after |
| --- | --- | --- |
| No faults* | 675 / 875 | 675 / 875 |
| They lose a fifth of their messages* | 741 / 1,196 | 734 / 972 |
| They flood* | 1,113 / 1,765 | 1,067 / 1,726 |
| They drop what they should forward, and propose what they never supply* | 791 / 1,799 | 831 / 1,800 |
| They drop what they should forward, and lead honestly† | 715 / 923 | 710 / 912 |
| They also withhold their own clients' batches, and lead honestly† (others' waits) | 1,171 / 2,679 | 824 / 2,026 |
| No faults, 6,000 a second over 50 Mbit/s (`--example congestion`) | 750 / 1,040 | 750 / 1,050 |

\* Measured before holders were drawn by lot. † With local changes to the liar and the example, which were not kept.

We had guessed that forwarders who drop batches were what made withholding slow. The fourth and fifth rows show that it is the liars' turns to lead. So nodes still do not
learn to avoid such a forwarder, which would take a new message to save about 40 ms.

## Still weak

- The sixth row is better, and far from calm. A lane is blamed only after it has been asked to send directly, which takes some seconds, and it is let back in after nine.
- A leader goes by what it saw itself. A liar that always serves the same few leaders promptly is not left out of their slots.
- More lanes are asked to send directly than before. In the fifth row the busiest node sent 26 MB in place of 22.
- A flooder that says it is waiting has statements repeated to it each time. With the plan of seed 42 and 60 other streams of chance, 20 runs went over the simulator's
  limit on messages before this work, and 17 after it. Proposals are now repeated with a backoff, but they were the smaller part.

## A node that gets no batches at all

Such a node can still read ledgers from its peers' history. It asked for one at a time, each after two requests for batches had failed, and so fell further and further behind twelve open slots.
Now the oldest slot's request also covers the slots behind it that lack their bodies. A reply ends after 2 MiB, as any does. In `a_forwarder_that_gets_nothing_through_…` the p99 of all clients
is 530 ms without the fault. With it, it was 2,768 ms, and is now 729.

## Large batches on thin links

In drawn seed 1972 a liar stuffs batches of 245 KB into a network with links of 1.4 Mbit/s, and one link stays cut. A node's own small batches then waited up to a minute behind copies of those, and
its payments expired. One cause is that a peer asked again long before such a batch could arrive, and was sent it each time.

We tried ignoring a repeated request for as long as the batch needs at 500 kbit/s. Switched on at the healing, so that the faults stayed the same, it took the large copies from 72 to 40, and the run still failed.
It was dropped. Since then waits follow the batches' delay, and **the case is still not mended**. Any change draws that seed's faults anew: of five builds with or near that change it failed in two, and once took 92 s to recover. We also suspect two outer nodes that were stuck
behind, and kept asking for megabytes of history that never arrived in time.
