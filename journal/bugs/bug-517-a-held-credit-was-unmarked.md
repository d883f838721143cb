# Bug 517: a held credit read like an allowed one

**Who found it.** An independent test of the back office.

**How it showed.** A credit that was held or refused looked like any other in the history, under *Merchants* and on its own page.

**The cause.** Pages had only the id of its review, which an allowed credit has too.

**The fix.** All three show the review's state, unless it is allowed.

**The cost.** One more row is read for each reviewed credit.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
