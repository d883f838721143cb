# Bug 713: a reason of spaces was accepted

**Who found it.** An independent test of the back office.

**How it showed.** A refund with a reason of spaces was paid, and a verdict with such a note was recorded.

**The cause.** Only the browser checked that the fields were filled, and it lets spaces pass.

**The fix.** The gateway trims both, and refuses an empty one.

**The cost.** None.

**The test.** `tests/compliance/forms_pay_once.test.js`, which failed before.
