# Bug 123: a needed node that had started anew found every proposal too early

**Mended.**

**How it showed.** The simulator's seed 70010945 has 13 nodes and a ledger a second. When the faults end, its four liars are down for good, one validator has silently lost its links to three others,
and a needed validator has amnesia, which its operator overrides 15 s later. Two minutes after the healing the nodes were at ledger 5, and the oracle demands 7. Nothing forked, and no answer was wrong.

**The cause.** We first suspected the cut or the amnesia, and it was neither. Wrong clocks had put ledger time 34 minutes ahead. It then runs on from the tip by each node's steady clock, at seven eighths of real time.
A node that starts cannot know how old its tip is, and counts from zero. So the needed node, started again for its override, found all nine fresh proposals 33 to 45 s too early. It gains on the others by only an eighth of real time.

**The fix.** From round 5 on, a leader proposes the later of its wall clock and the tip's close time plus 1 ms. No node finds that too early unless its wall clock is behind. Which values a node votes for has not changed, so the proofs have not either.
Ledger time then stands still for that one ledger, if it is ahead of the wall clocks. Otherwise nothing changes.

| Option | |
| --- | --- |
| Store when the tip closed | Not built. A steady clock does not outlast a reboot, and the wall clock is the one that was wrong. |
| Propose that time in every round | Not built. Payments would not expire while ledger time is ahead. |
| **Propose it once the quick rounds have failed** | Chosen. |

**The tests.** `a_bare_quorum_with_a_silent_cut_goes_on_after_an_override` is that seed. `a_needed_node_that_starts_during_a_stall_need_not_wait_for_its_own_turn` is directed, and fails without the fix.
Small scenarios hide the bug in two ways: the stall ends when the restarted node itself leads, and a proposal that was made before the stall is soon acceptable. So that test has 13 firms, with the first leader down and the restarted node last.
