# Bug 106: a node stayed up beside a fork, since the other side had stopped first

**How it showed.** `a_node_that_wakes_beside_a_restored_quorum_stops_and_stays_stopped` failed in CI, and then in 3 of 24 runs side by side. Three of four validators had been put back from images, which is
beyond the safety margin, and had forked. When the fourth woke, their links to it closed within 12 ms. It then stayed up, stalled, and went on serving its own chain.

**The cause.** A node that held the proof of a fork stopped without a word. Each side needs the other's seals, so if all of one side got theirs first, the other had nobody left to ask. We infer that from the
fourth node's log and the code. The other three's logs were not kept.

**The fix.** A node that stops for a fork first sends its peers the seals that it holds on its own side's last ledgers (`Replica::last_words`). Those are checked like any others.

**The test.** That one, unchanged. It passed in 48 of 48 runs side by side. It shows the bug only by a race.

**The cost.** Such a node stops 0.2 s later. If no link carries its last words, the other side still learns of the fork only from its operators.

**What a reader found,** by reading alone: no fault. A running node stops for a fork only in `halt_on`, which syncs the log and the journal first, so no seal leaves on a ledger that could still be lost.
The messages are those that a request for seals would have got, and their receiver stops only on seals that prove another chain by its own rules. It drops those on a ledger that is far from its tip,
unless it has asked for them, so last words that come before the sender's tip may be wasted.
