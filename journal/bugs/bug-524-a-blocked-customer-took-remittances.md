# Bug 524: the directory said that a blocked customer takes remittances

**Who found it.** An independent test of the back office.

**How it showed.** The directory said "Yes", while a remittance was `declined`.

**The cause.** The page ignored blocks.

**The fix.** It says "No, blocked".

**The cost.** One more row is read for each customer.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
