# Bug 633: a needed node without its disk halted a network that had room for it

**Who found it.** An independent test of nodes under faults.

**How it showed.** Of seven firms that need six, one was down and another lost its disk. No ledger closed until an operator overrode that node's amnesia.

**The cause.** Such a node may have voted already, so it was silent on every map. On a tight map that is the only safe course ([bug 46](bug-46-a-needed-node-with-amnesia.md)), and it still halts there.

**The fix.** If the network waits for it, the node votes again in a slot once it has found room. Its *suspects* are itself and every validator that has not told its handshake that it accepted nothing in that slot. The solver must find the map safe if all of those vote twice, on top of both of the charter's margins.
A node that has lost its votes never gives that word, so of all who vote again in a slot, the last to lose its votes counts the others among its suspects. `proof/voting_again.py` proves that, with three controls.
Where a responder has accepted a value, the node only accepts what has a commit certificate.

| Option | |
| --- | --- |
| Flagged votes, of which a quorum counts one | Not built. It needs the same room, and changes every certificate, proof and reader |
| An automatic override that spends the rollback margin | Not built. Nothing would bound how many nodes spend it at once |
| **Bound the suspects by the handshake** | Chosen. No message or stored format changes |

Two first guesses were wrong. A peer counted as gone after 4 s of silence, which is usual in a resting network. And peers that restarted meanwhile got no height from the node, and so never heard a quorum (seeds 215, 602 and 745). One such peer now uses the same room. To count the word of several was a third wrong guess, and [forked](bug-1073-exposed-nodes-took-each-others-word.md).

**What it costs, and what is left.** **Beyond the margins, the map bears fewer liars in those slots.** Six of seven bear four liars otherwise, and only two if both suspects do vote twice. Any mend must pay that, flagged votes too.
The node first waits 6 s for responses. It waits for good if the solver has no answer in 50,000 steps, or if a restart of the map is installed. It may contradict a vote that no peer has shown it, and so appear in `GET /v1/evidence`.

**The test.** `amnesia_costs_no_more_than_it_must.rs`, in `sim`, with controls that must halt. A new oracle checks the margins against those who really voted again, and `quorum` compares the check for room with brute force.
