# Bug 1361: a wallet looks for its restart only once

**Open in part.**

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** A wallet was opened while only nodes that the restart had left out could be reached. It went on saying `confirmed` for a payment that was given up.

**The cause.** It keeps the result of its first search, even if that found nothing. Until a survivor answers, its plan looks like one that is void.

**The fix.** Nodes that a restart has left out close no ledgers. So while a wallet has a restart that no node has shown, each node that seems stalled makes it search again.
Until then, it confirms an older payment only if the last witness is not stalled.

**The cost.** While a plan has not taken effect, each answer takes one more request, and in a halt an old key waits. The SDK pays that request for as long as it is given a void plan.

**What is left.** If no survivor can be reached, `receipt` still takes one from a node that was left out. If the left-out firms have a quorum and go on, a wallet that
first reached only them takes its plan for void until it is opened again.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix. `a-wallet-forgets-what-a-restart-gave-up.test.js` has one for the receipt, which is expected to fail.
