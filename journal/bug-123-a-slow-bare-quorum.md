# Bug 123: a bare quorum with a silent cut made too little progress after an override

**Open, and not traced.**

**How it showed.** The simulator's seed 70010945 has 13 nodes and a ledger a second. When the faults end, its four liars are down for good, one validator has silently lost its links to three others,
and a needed validator has amnesia, which its operator overrides 15 s later. Two minutes after the healing the nodes were at ledger 5, and the oracle demands 7. Nothing forked, and no answer was wrong.

**What is known.** The run has the same digest at `bba411b8`, so the fixes since did not cause it. It resembles [bug 111](bug-111-slow-ledgers-and-failing-firms.md) and [bug 46](bug-46-a-needed-node-with-amnesia.md), but that is a guess. No mend was tried.

**The test.** `a_bare_quorum_with_a_silent_cut_goes_on_after_an_override` is expected to fail. It is only that seed, so any change to the node can give it another course.
