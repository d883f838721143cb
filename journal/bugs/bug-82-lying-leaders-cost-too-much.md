# Bug 82: lying leaders cost more than was promised

**How it showed.** A batch for each leader alone held a slot for up to 3.5 s, two lying leaders held one for up to 2.2 s, and a leader that listed only its own lane took the p99 from 69 to 107 ms on short links.
The bounds are 2 s, 2 s and one and a half times.

**The causes, and the fixes.**

- **A batch for each leader.** The honest leaders were blamed ([bug 81](bug-81-a-liar-frames-a-leader.md)) and skipped. What nodes hold was told only to the next two leaders, and only in the first three rounds, so whoever did come to lead had not been told.
  It is now told in every round, to all who may take over and to the leader that is failing, which keeps those batches out of its other proposals too.
- **Two lying leaders.** The proposal of a failed slot's second round moved the due times of the slots after it, which were already under way, and so put their timers back. It no longer does. Failed rounds also counted toward the latency, and so
  lengthened the step that the liars wasted. While few firms fail, only the last round counts. And a round whose votes a leader has split now ends after one step.
- **A leader that lists only its own lane.** Two turns in a row made 2% of the payments wait two intervals. An odd slot now avoids the firms that lead the slots beside it.

**Tests.** The three in `strict_forms_hold.rs` were expected to fail, and now pass with their seeds and bounds. In 100 seeds the slowest slots took 1.6 s and 1.8 s, and the p99 went from about 76 to at most 103 ms. Those figures are from before the last changes to the timers.

**Cost.** The first leaders of odd slots are drawn otherwise, which evens the firms' shares of turns out a little. An odd slot takes three draws.

**An attempt that failed.** The new draw at first often gave a slot's first two rounds to one validator, so that a faulty one cost two. It now avoids the second leader's firm as well.
