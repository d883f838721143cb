# Each later leader names its own ballot

**The problem.** With four top-tier firms lying, p99 was 5.54 s and 5.20 s on separate machines, each through one slot
([`dead-and-lying-leaders.md`](dead-and-lying-leaders.md)). A payment can wait 3.15 s before its slot begins, and in a phase of 45 s the
slowest hundredth is 0.45 s of arrivals. So no slot may take over about 2.2 s. Shorter timeouts had not visibly helped, and a real run shows
too few bad slots to say why.

**So the first step was an instrument.** `crates/lab/examples/slot_times.rs` times hundreds of slots on the simulator's clock, with the shipped
replica. The figures below are from the top tier of `meridian.toml` alone (39 validators, 9 of 13 firms needed, 4 lying), where a good slot takes
520 ms. The simulator has delay but no bandwidth, and its processors cost 2 ms a sync.

## What the slow slots had in common

We had taken them for runs of bad luck, a liar after a liar. Most were our own doing.

1. After a split, nomination confirmed *two* candidates, nodes moved to ballot 2 with whichever they had seen first, and then sat out its 1.2 s.
2. Only the half that an equivocator deceived had seen both proposals. They passed its firm over and the rest did not, so for 64 ledgers the
   halves followed different leaders, and split ballots with no help from anyone.
3. Rounds had to be long, 550 ms and growing, because two honest proposals at once led to case 1.
4. A withheld batch was asked of a random voter. Early on most voters are the liars, and each wrong pick cost 400 ms.

## The design

Ballot `r` belongs to the leader of round `r`, for six rounds, as a view does in other protocols (`scp/src/balloting/succession.rs`). SCP lets a
node raise its counter at any time, with any value until one is confirmed as prepared, so safety is untouched, and the model check already
tried every such move. A round ends early once its ballot is *lost*: those who went another way leave it no quorum. Nomination runs behind as
before, and decides if six leaders fail. A split now costs two message delays, not five or a timeout, so rounds could go down to 400 + 50 ms.

Slowest slot in ms, and in brackets the p99, of 768 slots unless said:

| | equivocate | withhold | garble |
| --- | --- | --- | --- |
| before (`9b9b3d3`) | 4,255 (2,357) | 2,961 (2,571) | 3,992 (2,231) |
| led ballots with the old timeouts, 384 slots | 2,645 (1,523) | 2,834 (2,084) | |
| rounds of 400 + 50 ms | 1,888 (1,440) | 2,234 (1,952) | |
| pass on the proof of two proposals, ask the proposer first, tell later leaders what we hold | 906 (849) | 1,944 (1,418) | |
| as kept (`b9c37f8`) | **1,005** (853) | **2,008** (1,418) | **1,712** (1,641) |
| all of `meridian.toml`, 480 slots, before | 2,891 (1,779) | 3,052 (2,371) | |
| the same, as kept | 1,003 (879) | 2,012 (1,490) | |

What is left under `withhold` is three silent leaders in a row. First rounds of 350 and 300 ms took its p99 to 1,348 and 1,318, and left the
slowest where it was. We kept 400: the farthest leader is 163 ms away, and a busy machine needs the rest.

On real processes (`meridian.toml` on one EPYC, 3 million wallets, 6,000 a second, 45 s a lie), turn about, p99 in seconds:

| | equivocate | withhold |
| --- | --- | --- |
| before (`9b9b3d3`) | 5.42, 4.27, 4.92 | 5.31, 4.74, 4.41 |
| after (`99cc234`) | 3.96, 4.06, 3.91 | 4.91, 4.40, 4.32 |

The gain under `withhold` is within the spread of the old runs. There the worst firm still has 8 to 9.5 s, before and after.

## What went wrong on the way

- **Catching up spoiled the ballot.** Four lying firms and one honest one are a blocking set, and they pulled nodes to a led counter before
  its leader's value had come. Under `garble` a slot took 4.3 s. A node that still has a choice of value now waits for the leader, or its timer.
- **Leaders took a few nodes far ahead**, too few to block the rest and too many to do without, and the rest followed one timeout at a time.
  An old test of all 512 splits caught it: 5,380 ms against its 1,660. Now one timeout joins them, and the test stands as it was.
- **One doubtful validator shifted every round.** Unfit leaders dropped out of one line, so nodes that differed about one differed about all
  after it. A liar that tells half of its peers that it cannot lead (`straddle`) made slots of 4,199 ms. With a share of the schedule for each
  round, the slowest of 960 is 1,943.
- An independent review found four more (`d6ff3e8`, `d2c8914`). A restarted leader proposed twice and convicted its own firm. A liar could get
  an honest lane blamed by listing its old batches, or split the benches with proof against itself. And leaders named fresh values when there
  was a candidate.

## A batch for the leader alone

This was the worst attack that we knew of: everyone must fetch up to 12 MiB from one node, and then the same from the next leader.

| cure | cost | |
| --- | --- | --- |
| Leaders list only acknowledged batches | a message delay for every payment, always | Not built |
| Everyone tells the second leader what it holds, in every slot | 1 MB to one node, just as the first proposal reaches it | Not built |
| **Nodes without a ballot in round 2 tell the next two leaders** | nothing in a good slot; the attack still takes two rounds | Kept |

With every fetch lost, such a slot takes under 1.6 s in the simulator, and took 3.05 s without. It has not been tried with real bandwidth.

## Where it is worse

If nodes disagree about *every* leader and there is no slack at all, led rounds only delay nomination. Among ten nodes with three dead, and the
tests' long timeouts, the slowest of 1,000 slots took 7.6 s against plain SCP's 3.3 with two unrelated schedules. That is why so much of the
above is about keeping schedules alike.

**On separate machines** (`c25ccfd`, one run, 30 million wallets), the p99 under four lying top-tier firms was 3.96 s equivocating, 4.23 s withholding,
3.88 s with bad payments and 3.98 s flooding. The slowest slot took 1.0 s.

**Since then** [leader rotation](leader-rotation.md) has replaced the six led ballots, which one liar could outlast.
