# Bug 1027: a void plan still held for a wallet

**Who found it.** An independent test of nodes and their tools.

**How it showed.** A wallet was given a restart that then became void. The same survivors later restarted by a new plan, and the wallet accepted their receipts without that plan.

**The cause.** An installed restart makes its survivors a quorum of its map. A receipt's maps do not say which plan made them.

**The fix.** Whenever `trellis wallet` updates its trust map, it renames to `.void` each plan that a sealed ledger proves void. That ledger must be newer than the plan's file, since one from before the plan looks the same.
Naming the plan in the receipt would not do, since no header commits to it.

**The cost.** One request for each update, while a plan for the present map is installed.

**The test.** `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js`.

**The SDK** took any restart of a map for which it had been given one. It now follows only one that leads to the same map as its own plan does. The same file has that test, which failed before.

**What has no fix.** A wallet that sees no ledger between the two restarts follows the second, if both plans lead to the same map. Take a run in which the first plan took effect. Its survivors seal a header with that
map, just as they do for the second plan, and a receipt holds nothing else that the wallet can read. It must accept the one, so it accepts the other. For the SDK, two such plans are even the same value of `restarts`.
