# Nodes that need each other, and are behind together

**The problem.** History is proved by seals that satisfy the reader's own quorum set. Two nodes that need each other, and were away
together, find none: each lacks the other's seal. They must agree on every missed slot in turn. In seed 1064293 (at `fc3bfd9`) four
such nodes closed 55 ledgers a second while the rest closed 79, and fell further behind for good.

**The cause.** For each slot they asked every peer for its seal, and then two for the body: about 10 of the 500 credits a second
that a peer grants. They ran at 116 slots a second until the credit was gone, and then waited for a timeout. The first guess, that
the round trips alone were too slow, was wrong for that seed, whose links take 1 to 2 ms. It would be right on longer ones.

| Option | |
| --- | --- |
| Charge less for those requests | Not built. It leaves two round trips and a statement for each slot, about what a new ledger takes. |
| Believe any quorum's seals | Unsafe: liars who are a quorum by themselves could fork nodes that are intertwined. |
| Pledge, in one statement, to accept a whole run | Not built. It would be fastest, but a pledge reaches far past the tip. It must be journaled, and the fence after amnesia, which rests on signing only at the tip, would need a new proof. |
| **Lockstep** | Chosen. It changes nothing that a node signs. |

Whoever sealed a header has externalized every value before it. So the seals on the last header of a run count in each of its slots,
and the bodies are fetched ahead, as in a replay. Each slot still goes through SCP and the signature checks, and costs one statement
from each node that is behind.

In `nodes_that_need_each_other_get_level_with_ledgers_back_to_back` two nodes come back 600 ledgers behind. Before, they were at 329
of 1,603 after ten seconds. Now they are level within that time.

## Those ahead make way

A slot still takes one trip between the nodes that need each other. With ledgers back to back, a quorum that is much closer together
is faster than that. Draws were bent toward this (the lopsided graph, ledgers back to back, edits, margins of 0), and 2 of 12,000
runs ended with most firms ever further behind a firm that had made itself its own quorum. In
`a_quorum_that_is_close_together_does_not_outrun_firms_that_need_each_other` they were at 551 of 11,956 after two minutes.

Now ledgers are a second apart while validators lag, are moving, and could not be satisfied by those who are level. The first
version took every validator that was not seen to lag for level, and so missed those that wait for a node out of sight: 2 of the
same 12,000 runs. They, with one firm that they wait for and that is still heard from, must be of more firms than the safety margin, or one liar could slow a
fast network by lagging on purpose. A charter with ledgers a second or more apart never feels this.

With twelve slots open, those ahead first made way at a lag of four windows, just where a laggard stops keeping their statements. It then stalled for seconds at a time.
These are four seeds of `it_does_not_outrun_them_…`, for two minutes each:

| Making way at | Median lag | Greatest lag | Ledgers closed | |
| --- | --- | --- | --- | --- |
| four windows | 49 to 50 | 91 to 99 | 1,058 to 1,229 | |
| **three** | 32 to 37 | 50 to 84 | 1,412 to 1,544 | Kept |
| two | 7 | 43 to 50 | 1,714 to 1,730 | A distant peer tells its tip only once in a window, so a small delay might slow a healthy network. That was not measured |

Validators of no more firms than the margin, who need each other and are further apart than a ledger takes, still could not keep
up. The pledge was built for them after all: see [bug 45](bugs/bug-45-firms-that-need-each-other.md).
