# Bug 1460: the first part of an amount passed for a note

**Who found it.** An independent test left it as a lead, and a developer reproduced it.

**How it showed.** A payout's file had the columns `to,note,amount`, and the row `ana,1,200.00`. Ana was paid 200.00, with the note "1".

**The cause.** The check for a comma within an amount looked only at the cell after the amount.

**The fix.** It also looks at the cell before, unless that is the payee. A number there, with or without a currency, is doubted if the amount could be its thousands or its cents.

**The cost.** A file that does mean the reference 17 and the amount 200.00 needs quotes around `"17"`, or another order of columns. A key that has been used keeps its answer.

**The test.** "makes up for a missing note" in `tests/gateway/payout_files.test.js`, which failed before.
