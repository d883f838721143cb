# Bug 706: `wind-up` voided holds without a word

**Who found it.** An independent test of a gateway's operation.

**How it showed.** It did so even for a blocked customer who got nothing, and the guide said that holds count.

**The cause.** It voided all of a customer's holds before it tried to pay.

**The fix.** It tries to pay first, and voids holds in that asset only if they alone are in the way. The new column `voided_holds` lists them.

**What it costs.** One refusal is recorded for each such balance.

**The test** is "a hold is voided only for a customer who is then paid" in `tests/releases/checked.test.js`.
