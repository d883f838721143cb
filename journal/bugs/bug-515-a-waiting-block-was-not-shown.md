# Bug 515: a block that waited was shown as no block

**Who found it.** An independent test of the back office.

**How it showed.** After a block in a stall, the page said "is not blocked", and its form said "allowed". The block was recorded later all the same.

**The cause.** The page read only the posted controls.

**The fix.** It also reads the blocks that wait, says "is being blocked", and sets its form to "blocked".

**The cost.** One more query for the page.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
