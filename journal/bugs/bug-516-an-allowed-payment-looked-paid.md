# Bug 516: an allowed payment that failed looked paid

**Who found it.** An independent test of the back office.

**How it showed.** A payer spent its money while a payment was held. *Allow* ended as if done, and the card said only "It was allowed".

**The cause.** A card never looked up its key's answer.

**The fix.** It says whether the order was paid, is not paid yet, or was refused and why. The form waits for that, and shows the card if nothing was paid.

**The cost.** *Allow* waits for one more ledger, and at most 3 s.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
