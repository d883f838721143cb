# A leader names every ballot

**The problem.** One liar that watched the timers kept a slot open for 30 simulated minutes, at 3 of 4, 5 of 7 and 9 of 13
(`review_one_liar_halts.rs`). It completed a ballot just before each timeout, so that a few nodes confirmed it in time and the rest
too late, and the two groups swapped values at every counter. [Led ballots](led-ballots.md) did not help: there were only six, one node's
word could skip them, and a value confirmed as prepared outranked the leader's.

## Options

| | | |
| --- | --- | --- |
| Secret jitter in the timeouts | cut that script's stall to 8 s | No argument against a liar that adapts. Not built |
| Led ballots for ever, and nothing else | | The liar still completes the old ballot just as the leader speaks. Not built |
| Keep the six led ballots, then a careful mode | | Their timeouts alone add up to 7.8 s, and it is two mechanisms. Not built |
| Rounds by the ballot timers alone, with no new field | | A node without a value cannot say that it has given up. Not built |
| **Requests for rounds, locks that stand still, and a leader that waits when in doubt** | below | Kept |

It is the pattern of HotStuff-2 and TetraBFT, with SCP's cascade in place of certificates. [`safety.md`](../docs/safety.md) has the argument.
A statement gained four bytes, the round that its sender requests. A good slot sends no request, and takes the same five statements.

In `crates/scp/tests/network/delays.rs` (110 ms a message) every figure is as it was: a good slot 550 ms, a dead leader one timeout and
five delays, an even split seven delays, and the worst of 512 splits 1,660 ms. Ballot timeouts now grow by 100 ms a round, not 200.

## What went wrong on the way

- **The worst split took 5,980 ms.** The second leader saw ballot 1 as lost and named a fresh value, while six nodes were locked on the old one
  and waited for a word that they could follow. A lock in the round before is the highest there can be, so now it stands in for the leader.
- **A slow body cost three rounds** (2,559 ms under `withhold`, against the test's 2,000). It came just after nodes had requested round 2, and they left
  a ballot that was about to win. Now a node that has voted in round 1 stays until that ballot fails. Only there: in every round, nodes would
  drift apart as fast as the timeouts grow.
- **In a small network one doubtful validator still shifted every round** (2,069 ms under `straddle`), since a share of the schedule with no fit
  leader dropped out. It now gets a stand-in, and a small network has fewer shares, or the stand-ins repeat the liars (3,053 ms).
- **A lock can be crowded out.** With three values, liars can have nodes accept two higher ballots each, and then no quorum shows the locked one.
  Two accepted ballots abort everything below the second, so a statement now counts for those too, if the value's body is at hand.
- **Four liars in a row took 8.7 s** on `meridian.toml`, too near the 10 s allowed, since each could use all the time that an honest leader may wait
  and then a whole ballot. Time past the wait now comes out of the ballot's.

## What it costs against liars that do not adapt

Seven firms that need five, 100 ms apart, two of them lying; 800 slots for each lie in the simulator. In ms, p97 and the slowest:

| | equivocate | withhold | bad proposal | straddle |
| --- | --- | --- | --- | --- |
| six led ballots | 773, 1,100 | 1,397, 2,567 | 958, 1,409 | 1,062, 2,214 |
| rotation | 885, 1,816 | 1,505, 2,439 | 957, 1,513 | 960, 1,618 |

Equivocation costs more than it did, because a leader now sometimes waits. The slowest slots under `withhold` were spent asking a liar for a batch, and
now and then broke the test's 2,000 ms, with either design. A small request now goes to two peers, which took that column to 1,288 and 1,612.

## Liars that adapt

The simulator's adversary sees every ballot and timer, and its own messages arrive at once. It took three tries to make it halt published SCP: the
few must lack the lesser value's body so that they confirm the greater first, and must get the liars' acceptance last, since that is also a vote.
It then halts 5 of 7 and 9 of 13 in about one seed of twelve. It does not halt 3 of 4 at equal distances, where it loses a race every second counter.

| | |
| --- | --- |
| `meridian.toml`, four top firms, one slot at a time; 24 seeds, half with the liars leading in a row | slowest slot 6,653 ms |
| The same with twelve slots open; 4 seeds | 4,904 ms |
| Drawn runs with rotation taken out (`led_rounds = 0`) and no wrong clocks: the 903 of 6,000 seeds that have such liars | 3 halted by them, at counters 22 to 42 |

Seven more of those 903 stalled at counter 0 or 1, for reasons that were not looked into. All ten pass with rotation. So `led_rounds = 0` is
a control, and no setting to run a network on.
