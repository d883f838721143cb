# Bug 1027: a void plan still held for a wallet

**Who found it.** An independent test of nodes and their tools.

**How it showed.** A wallet was given a restart that then became void. The same survivors later restarted by a new plan, and the wallet accepted their receipts without that plan.

**The cause.** An installed restart makes its survivors a quorum of its map. A receipt's maps do not say which plan made them.

**The fix.** Whenever `trellis wallet` updates its trust map, it renames to `.void` each plan that a sealed ledger proves void. That ledger must be newer than the plan's file, since one from before the plan looks the same.
Naming the plan in the receipt would not do, since no header commits to it.

**The cost.** One request for each update, while a plan for the present map is installed.

**The test.** `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js`.

**What is left.** A wallet that does not update its map between the two restarts keeps the first plan. So does the SDK, whose caller gives it restarts without their occasions. Neither has a test.
