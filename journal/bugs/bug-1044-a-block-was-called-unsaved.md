# Bug 1044: a block that held was called unsaved

**Who found it.** An independent test of the back office.

**How it showed.** In a stall, one clerk saved a limit and another a block. The second page said that nothing was saved, and the customer was blocked.

**The cause.** A block is owed from the moment it is asked for, also if its form then proves to be out of date.

**The fix.** That is right, so the page now says that the block holds, and that the limits were not saved.

**The cost.** None.

**The test.** "a form whose block holds" in `tests/compliance/pages_say_what_happened.test.js`.
