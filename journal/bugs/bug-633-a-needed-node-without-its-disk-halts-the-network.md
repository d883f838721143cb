# Bug 633: a needed node without its disk halts a network that has room for it

**Open.** A mend was built and undone. It is at the tag `tried/voting-again`.

**Who found it.** An independent test of nodes under faults.

**How it showed.** Of seven firms that need six, one was down and another lost its disk. No ledger closed until an operator overrode that node's amnesia.

**The cause.** Such a node may have voted already, so it was silent on every map. On a tight map that is the only safe course ([bug 46](bug-46-a-needed-node-with-amnesia.md)), and it still halts there.

**The attempt.** If the network waits for it, the node votes again in a slot once it has found room. Its *suspects* are itself and every validator that has not told its handshake that it accepted nothing in that slot. The solver must find the map safe if all of those vote twice, on top of both of the charter's margins.
A node that has lost its votes never gives that word, so of all who vote again in a slot, the last to lose its votes counts the others among its suspects. `proof/voting_again.py` proves that, with three controls.
Where a responder has accepted a value, the node only accepts what has a commit certificate.

| Option | |
| --- | --- |
| Flagged votes, of which a quorum counts one | Not built. It needs the same room, and changes every certificate, proof and reader |
| An automatic override that spends the rollback margin | Not built. Nothing would bound how many nodes spend it at once |
| **Bound the suspects by the handshake** | Built. No message or stored format changes |

Two first guesses were wrong. A peer counted as gone after 4 s of silence, which is usual in a resting network. And peers that restarted meanwhile got no height from the node, and so never heard a quorum (seeds 215, 602 and 745). One such peer now uses the same room. To count the word of several was a third wrong guess, and [forked](bug-1073-exposed-nodes-took-each-others-word.md).

**What it cost.** **Beyond the margins, the map bears fewer liars in those slots.** Six of seven bear four liars otherwise, and only two if both suspects do vote twice. Any mend must pay that, flagged votes too.
The node first waits 6 s for responses. It waits for good if the solver has no answer in 50,000 steps, or if a restart of the map is installed. It may contradict a vote that no peer has shown it, and so appear in `GET /v1/evidence`.

**Why it was undone.** Six of seven went on, on real processes too. But an independent test [forked it](bug-1073-exposed-nodes-took-each-others-word.md) at once, through an assumption of the model that the code did not meet, and found bugs 1075 to 1077.
Three of those four were then mended, but nobody else had checked those mends. A halt is the smaller bug. Another attempt must also keep the simulator's oracle of consistency strict outside the very slots in which a node votes again.

**The test.** `six_of_seven_go_on_though_one_firm_is_down_and_another_has_lost_its_disk`, in `sim`, which is expected to fail.
