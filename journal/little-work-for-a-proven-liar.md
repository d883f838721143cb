# Little work for a proven liar

**It is built, and held back.** [The patch](little-work-for-a-proven-liar.patch) has it, with its tests. The last section says why.

**The problem.** With four top firms flooding among 71 validators, an honest node sent 836 messages a ledger, and not the usual 286. Every node held evidence against every liar, and served it all the same.

| Option | Verdict |
| --- | --- |
| Drop all errands of a node against which the journal has evidence | A prototype sent 358 messages a ledger. But evidence is kept for good, so a node that was mended could never start, catch up or have a broken link bridged under its key |
| Ignore it altogether, or ration its votes | The network may need a mended node's vote at once, as in `who_flooded_and_were_mended_vote_again`. Not built, so its junk is still read |
| **For 30 s after each contradiction, relay nothing to it, and allow it 20 errands a second** | Built. The time limit gives nothing away: a flooder that stops contradicting itself is no worse than one that never began |
| **Also search for no value that only such nodes name** | Built, after the count below showed what the first step had left |

| Messages that an honest node sends, for a ledger | Calm | In a flood, before | With the first step | With both |
| --- | --- | --- | --- | --- |
| `small.toml`, where two firms' seven nodes flood. One run of 25 s each, on crowded cores | 87 | 197 | 118 | 91 |
| The simulator, where 4 of 13 flood | 51 | Not run. On shorter links, 55 became 73 | 68 | Within a tenth of calm |

In the simulator nearly all of the excess was requests for made-up values and their ledgers, sent to the liars who had voted for them. That was not what we had expected, which was relaying.

**What is left.** Ledgers came at 5.8 a second in that flood, against 3.5 before and 8.4 when calm, but the machine was not equally crowded. A flooder that never contradicts itself is bounded only by its firm's shares. Nothing has run at full size.

## Why it is held back

It changes the course of every simulated run in which a node is caught lying, and two scenarios then failed.

- `a_false_outline_costs_as_little_with_other_seeds` allows 1.5 times the calm p99 for each of 32 seeds. Seed 17 took 465 ms, against a bound of 459. Over 96 seeds the mean was 427 ms without the patch and 428 with it, and the five worst were
  455 to 460 and 458 to 467. So the patch makes nothing slower, but a false outline costs so nearly what the bound allows that any change can fail it. The bound and the seeds stay. A false outline should cost less, and then the patch can go in.
- The seed of [bug 1591](bugs/bug-1591-a-payment-stays-pending-behind-cut-links.md) no longer showed that bug, as long as errands were rationed. Whether that mends it or only moves it was not traced.
