# Leaders list only acknowledged batches

## The problem

A leader listed every batch that it held, but a vote needs them all, and applying needs them all checked. So one slow lane delayed everybody, and nodes had to work out whom to blame.
Each rule of blame needed another, and [bug 81](bugs/bug-81-a-liar-frames-a-leader.md) stayed open. [The book](../docs/internals/batches.md#acknowledgements) has the three rules that replace them.

## Two forms

The *strict* form lists only what a quorum has acknowledged. The *early* form also lists up to 64 KiB of each firm's newest batches at once, unless that leader has lately listed a batch of the lane that no
quorum then acknowledged. It is commit `cf873202`, and the next commit takes it out. That commit also wants one good batch of a lane first, which the figures below did not.

These are p99s in milliseconds from `waits_under_load`, on `small.toml` at 1,000 payments a second, for the seeds 0 to 3.

| | Before | Strict | Early |
| --- | --- | --- | --- |
| Calm | 717, 720, 728, 721 | 889, 881, 882, 881 | 719, 719, 741, 726 |
| A firm withholds | 737, 981, 727, 724 | 865, 1,168, 895, 903 | 741, 972, 730, 721 |
| It forks its lane | 734, 723, 733, 718 | 905, 902, 898, 883 | 736, 726, 731, 729 |
| It sends bad signatures | 736, 750, 739, 718 | 880, 926, 889, 889 | 772, 762, 749, 764 |
| Syncs take 100 ms | 2,335, 2,434, 2,489, 2,371 | 2,577, 2,573, 2,632, 2,536 | 2,443, 2,444, 3,164, 2,419 |
| Syncs take 200 ms | 5,260, 5,141, 5,396, 5,449 | 4,473, 5,352, 5,748, 4,582 | 5,891, 8,642, 5,147, 5,478 |

On `meridian.toml` at 2,000 a second, one seed of a draft of the strict form took the calm p99 from 792 to 1,043. The early form was not measured there.

On real processes, with `meridian.toml` at 6,000 a second on 32 cores, a draft of the strict form had p99s of 1.85, 2.41 and 1.77 s. In turn with it, `5c0b2fb9` had 2.68, 1.15 and 1.18 s.
The median time until a payment was proposed rose from 0.23 to 0.6 s. Voters have since been made to check at least every 30 ms, in place of 100, and the first mistake below was mended. Three runs of the final form, in turn with `5c0b2fb9`, broke no promise, but their p99s were not kept.
In two, over 4% of ledgers took a second ballot, where none did before. A validator got about 470 messages a ledger in place of 360, and one calm run refused a payment as `overloaded`.

**The early form gains 160 ms, and these liars did not take that back.** But it trusts a lane that it has never seen. Once it wanted a good batch first, its calm p99s were 805, 807, 803 and 787, perhaps because
runs of 15 s still include that learning. It then failed two of the scenarios that the strict form passes: one of bug 81's, and the one that wants no withheld batch listed. It is also worse with slow disks.
So the strict form is in. Its cost at full size is high, and so [another early form](early-listing.md) has followed.

## Four mends that it called for

The added delay took three scenarios over their limits of 5 s, and slow disks were over theirs already. Each figure is for that change alone.

| Scenario | Change | Before, s | After, s |
| --- | --- | --- | --- |
| Every link gains 300 ms, and only a watcher has clients | Voters ping each other while rounds fail in three slots. With no clients they had not, so five rounds in a row were too short | 6.3 | 3.9 |
| Every sync takes 200 ms, six seeds | The step counts a slow write twice | 4.6 to 6.1 | 4.6 to 4.9 |
| [A shortage of bandwidth](bugs/bug-80-slow-after-a-shortage-of-bandwidth.md), four seeds | A handoff that has not come back in a batch is lost after a time, and not only after two windows | 3.9 to 5.3 | 3.6 to 4.5 |
| Three needed firms lose one packet in twenty | Leaders are told sooner while slots are slower than the pace allows for | 5.1 | Under 5 |

On links that were too thin, those pings cut the payments confirmed in the worst 4 s to 93. With none while batches queue, it is 1,765.
Shorter intervals on slow disks gained nothing: 4.6 to 6.1 s.

## What went

| Mechanism | Its constants |
| --- | --- |
| Reports of hold-ups, and excuses for leaders | `MAX_HOLD_UPS` |
| Holdings after a failed round | `MAX_LISTED_HOLDINGS` |
| Penalties for late lanes, and distrust of them as forwarders and holders | `LATE_LANE_WINDOWS`, `MISSES_APART_WINDOWS` |
| Penalties for bad signatures, with spot checks and shunned batches | `bad_signature_windows`, `SPOT_CHECK_PAYMENTS` |
| Asking for batches directly | `DIRECT_WINDOWS`, `IN_FLIGHT_WINDOWS` |
| Notices of exclusion | `EXCLUSION_NOTICE_WINDOWS` |
| Handoffs by validators | `PACKING_MS` |
| Blame for leaving too much out | `SURELY_ARRIVED_MS` |
| Orphans sent ahead of a proposal | `MAX_SENT_ORPHANS` |
| The wary wait | `WARY_MS`, `WARY_WAIT_MS`, `LONG_QUEUE_MS`, `BACKLOG_MS`, `BACKLOG_WARINESS` |

## Mistakes and wrong guesses

- **The early form first seemed to lose,** with calm p99s of 0.83 to 1.2 s, and 2.4 s under a withholder. The end of a check did not wake the vote that waited for it. The strict form seldom waits there, which hid the bug.
- **That the measure of queueing on links could go.** Without it, a sudden shortage of bandwidth failed six rounds of one slot, and nothing was confirmed for over 4 s. It blames nobody, and stays.
- **That a failed forwarder costs only a fetch.** Its group can block a quorum, and then no proposal shows what is missing. So neighbours get acknowledgements too.
- **That every node should spread late batches.** They then gave a liar's batches the quorum that it had kept from them. Only an author names its own.
- **That only a late nomination need count as slow.** A leader that held back its vote to commit took the p99 from 362 to 575 ms. That counts too. At first a lane could make it seem so,
  which the oracle found with `--lie Frame`, so the leader is allowed a round trip more.
- **That it matters much when a lane cuts.** With a lead of anything from half a round trip to one and a quarter, the p99 was 0.88 to 0.90 s. Eight checks an interval, in place of four, gained nothing.
- **That one message could serve authors and leaders.** An author's can wait for a packet. A leader's cannot, is for one slot, and may need a signature.
